"""Open bugs in which a slow link costs more than its speed explains."""

import asyncio
import os

from open_bugs import expect, expect_no, open_bug
from support.lease_stage import take

import bucketlog
from bucketlog import Unavailable
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.store import SiteLink


@open_bug("extra-03")
@virtual
async def test_one_long_download_does_not_cost_its_holder_a_lease(world):
    writer, far = await world.start("writer"), await world.start("far")
    lease = await take(far)
    await asyncio.sleep(15)
    world.bucket.downlinks["far"] = Downlink(18_000)
    await writer.run(writer.db.commit(put={k: world.bucket.random.randbytes(400_000).hex() for k in "abcd"}))
    await asyncio.sleep(120)
    expect(not lease.is_lost, "only the holder's own downloads were on its link")


@open_bug("stalls-14")
def test_a_join_gets_through_a_link_that_its_connections_share(cli, store, url, tmp_path, monkeypatch):
    with bucketlog.open(cli.folder, environment=Environment(Tuning(part_records=100))) as db:
        db.commit(put={f"k{n:05}": os.urandom(1400).hex() for n in range(1200)})
        db.snapshot(full=True)
    store.set_links({"far": SiteLink(round_trip_s=0.05, bytes_per_s=30_000)})
    for name, value in (store.environ("far.laptop") | {"BUCKETLOG_CACHE": "off"}).items():
        monkeypatch.setenv(name, value)
    with expect_no(Unavailable, "Could not"):
        bucketlog.join(url, tmp_path / "laptop", timeout=5)
