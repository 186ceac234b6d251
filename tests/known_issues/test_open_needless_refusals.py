"""Open bugs in which a sound request is refused, or is answered a little wrongly."""

from bucket.conftest import front, serve  # noqa: F401
from on_demand.on_demand_stores import TUNING, on_demand, varied_store
from open_bugs import expect_no, open_bug

import bucketlog
from bucketlog import DiskError, Unavailable
from bucketlog_lab.simulation import virtual


@open_bug("other-49")
def test_a_source_of_replication_on_s3_can_be_joined_through_a_proxy(cli, url, front, tmp_path, monkeypatch):  # noqa: F811
    for name, endpoint in front({}, Server="envoy", x_amz_replication_status="COMPLETED").items():
        monkeypatch.setenv(name, endpoint)
    with expect_no(Unavailable, "is replicated"):
        bucketlog.join(url, tmp_path / "laptop", timeout=5)


@open_bug("stalls-11")
@virtual
async def test_a_sound_checkout_on_demand_can_be_verified_on_a_full_disk(world):
    world.tuning = TUNING
    await varied_store(world)
    node = await on_demand(world, keep=["flags/"])
    await node.run(node.db.sync())
    node.machine.set_free_bytes(0)
    with expect_no(DiskError):
        await node.run(node.db.verify())
