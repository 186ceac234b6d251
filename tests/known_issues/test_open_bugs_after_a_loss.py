"""Open bugs after the bucket has lost data."""

from on_demand.on_demand_stores import TUNING, on_demand
from on_demand.test_lost_snapshots import with_a_new_snapshot
from open_bugs import expect_no, open_bug

from bucketlog import Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("fetch-21")
@virtual
async def test_an_open_view_on_demand_does_without_a_lost_layer():
    with World(tuning=TUNING) as world:
        full, files = await with_a_new_snapshot(world)
        world.bucket.delete(next(key for key in files if "/parts/" in key))
        view = await (await on_demand(world)).db.view()
        with expect_no(Unavailable, "Read again"):
            await view.fetch(prefix="k/")
        assert view.get("k/0010").value == (await full.db.get("k/0010")).value
