"""Open bugs in which a sound request is refused, or is answered a little wrongly."""

from bucket.conftest import front, serve  # noqa: F401
from open_bugs import expect_no, open_bug

import bucketlog
from bucketlog import Unavailable


@open_bug("other-49")
def test_a_source_of_replication_on_s3_can_be_joined_through_a_proxy(cli, url, front, tmp_path, monkeypatch):  # noqa: F811
    for name, endpoint in front({}, Server="envoy", x_amz_replication_status="COMPLETED").items():
        monkeypatch.setenv(name, endpoint)
    with expect_no(Unavailable, "is replicated"):
        bucketlog.join(url, tmp_path / "laptop", timeout=5)
