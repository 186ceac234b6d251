"""A bucket with a twin at another site is refused, since each would accept writes that the other overwrites."""

import pytest
from support.minio_server import end_replication, replicate, running_minio, s3_client
from support.scripted_server import KEYS, reply
from support.waiting import until

import bucketlog
from bucketlog.bucket.doctor.checks import Severity, diagnose
from bucketlog.bucket.interface import Fetched
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment

URL = "s3://bucketlog/store"


class Sites:
    """Two real MinIO servers. A store is made at the first, and then they replicate to each other."""

    def __init__(self, first, second, folder, monkeypatch):
        self.first, self.second, self.folder, self._monkeypatch = first, second, folder, monkeypatch
        self.use(first)
        bucketlog.init(URL, folder)
        self.put("before", 1)
        replicate(first, second)
        until(lambda: (self.mark(first), self.mark(second)) == ("COMPLETED", "REPLICA"), limit_s=300)

    def use(self, site, vouched=""):
        for name, value in (site.environ() | {"BUCKETLOG_REPLICATION": vouched}).items():
            self._monkeypatch.setenv(name, value)

    def put(self, key, value):
        with bucketlog.open(self.folder, follow=False, timeout=10) as db:
            db.put(key, value)

    def mark(self, site):
        client = s3_client(site.environ())
        try:
            return client.head_object(Bucket=site.bucket, Key="store/head").get("ReplicationStatus")
        except client.exceptions.ClientError:
            return "absent"


@pytest.fixture
def sites(shared_minio, tmp_path_factory, tmp_path, monkeypatch):
    with running_minio(tmp_path_factory.mktemp("a")) as first, running_minio(tmp_path_factory.mktemp("b")) as second:
        yield Sites(first, second, tmp_path, monkeypatch)


@pytest.mark.parametrize("which", ["first", "second"])
async def test_neither_of_two_sites_passes_doctor(sites, which):
    for url in URL, f"{URL}-new":
        findings = await diagnose(url, Environment(), 60, getattr(sites, which).environ())
        errors = [finding.summary for finding in findings if finding.severity is Severity.ERROR]
        assert errors and all("Replication" in error for error in errors)


@pytest.mark.parametrize("which", ["first", "second"])
def test_neither_of_two_sites_can_be_used(sites, which, tmp_path_factory):
    sites.use(getattr(sites, which))
    with pytest.raises(bucketlog.JoinRefused, match="Replication"):
        bucketlog.init(f"{URL}-new", tmp_path_factory.mktemp("new"))
    with pytest.raises(bucketlog.Unavailable, match="Replication"):
        bucketlog.join(URL, tmp_path_factory.mktemp("joining"))
    with pytest.raises(bucketlog.Unavailable, match=r"Nothing was written.*Replication"):
        sites.put("after", 2)


def test_a_source_can_be_vouched_for_and_its_replica_only_once_that_has_ended(sites, tmp_path_factory):
    sites.use(sites.second, "one-way")
    with pytest.raises(bucketlog.Unavailable, match="is a replica"):
        bucketlog.join(URL, tmp_path_factory.mktemp("refused"))
    sites.use(sites.first, "one-way")
    bucketlog.join(URL, tmp_path_factory.mktemp("source"))

    end_replication(sites.second)
    sites.use(sites.second, "ended")
    with pytest.raises(bucketlog.NotLive):
        sites.put("after", 2)
    with pytest.raises(bucketlog.NotLive, match="may still be live"):
        bucketlog.recover(sites.folder, to=(new := f"{URL}-recovered"))
    bucketlog.recover(sites.folder, to=new, force=True, failover=True)
    sites.put("after", 2)
    sites.use(sites.second)
    bucketlog.join(new, fresh := tmp_path_factory.mktemp("fresh"))
    with bucketlog.open(fresh, follow=False) as db:
        assert [(record.key, record.value) for record in db.scan()] == [("after", 2), ("before", 1)]


@pytest.mark.parametrize(("status", "is_usable"), [("PENDING", True), ("COMPLETED", True), ("REPLICA", False)])
async def test_on_amazon_only_a_replica_is_refused(scripted, status, is_usable):
    bucket, _ = scripted(reply(body=b"x", etag='"e"', server="AmazonS3", x_amz_replication_status=status))
    assert isinstance(await bucket.get("head", timeout_s=60), Fetched) is is_usable


def test_a_misspelt_setting_vouches_for_nothing():
    with pytest.raises(bucketlog.InvalidInput, match="one-way or ended"):
        S3Bucket(URL, Environment(), KEYS | {"BUCKETLOG_REPLICATION": "no"})
