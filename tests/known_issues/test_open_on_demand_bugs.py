"""Open bugs in what a checkout on demand fetches."""

from open_bugs import expect, open_bug
from support.on_demand_stores import on_demand

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink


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
