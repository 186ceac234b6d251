"""Any checkout can finish a move."""

import asyncio

from support.job_outputs import outputs, run_job
from support.on_demand_stores import TUNING, on_demand
from support.places import NEW, open_places
from support.upkeep import until

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_checkout_whose_snapshot_was_collected_finishes_an_interrupted_move():
    with World(tuning=TUNING) as world:
        mover = await world.start("mover", follow=False)
        await run_job(world, "one")
        for number in range(100):
            await mover.db.jobs.submit("waiting", args={"pad": mover.env.random.randbytes(500).hex(), "n": number})
        await mover.db.snapshot(full=True)
        heir = await on_demand(world, "heir", follow=False)
        await run_job(world, "two")
        await mover.db.snapshot(full=True)
        await mover.db.gc(keep_history=0)
        world.bucket.on_write = lambda *_: open_places(world) or mover.crash()
        mover.spawn(mover.db.move(NEW))
        await until(lambda: mover.crashed)
        world.bucket.on_write = None
        await asyncio.sleep(1)
        await heir.run(heir.db.move(NEW))
        await heir.run(heir.db.put("k", 1))
        assert outputs(world.bucket.place(NEW)) == outputs(world.bucket) != {}
