"""Open bugs in what a checkout on demand fetches."""

from on_demand.on_demand_stores import TUNING, on_demand, rows, varied_store
from open_bugs import expect, expect_no, open_bug

from bucketlog import Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


@open_bug("fetch-21")
@virtual
async def test_a_read_on_demand_does_without_a_lost_layer():
    with World(tuning=TUNING) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        older = set(world.bucket.keys("lineages/"))
        await full.db.commit(put=(written := rows("k/", range(20), 7)))
        await full.db.snapshot()
        [table] = [key for key in world.bucket.keys("lineages/") if "/parts/" in key and key not in older]
        world.bucket.delete(table)
        assert (await (await world.start("newcomer")).db.get("k/0010")).value == written["k/0010"]
        runner = await on_demand(world, timeout=5)
        with expect_no(Unavailable, table):
            assert (await runner.db.get("k/0010")).value == written["k/0010"]


@open_bug("fetch-22")
@virtual
async def test_a_join_on_demand_does_not_grow_with_the_waiting_jobs(world):
    full, downloaded = await world.start("full", follow=False), []
    for name, thousands in ("early", 1), ("late", 4):
        for _ in range(thousands):
            ids = [world.bucket.random.randbytes(16).hex() for _ in range(1000)]
            await full.db.commit(submit=[{"name": "note", "id": id} for id in ids])
        await full.db.snapshot(full=True)
        link = world.bucket.downlinks[name] = Downlink(1e9)
        await (await on_demand(world, name)).db.close()
        downloaded.append(link.carried_bytes)
    expect(downloaded[1] < 1.5 * downloaded[0], f"joins beside 1,000 and 5,000 jobs took {downloaded} bytes")
