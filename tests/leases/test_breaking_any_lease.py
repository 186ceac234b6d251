"""An operator can break a lease by what `leases` shows of it."""

import asyncio

from lease_stage import TTL

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_regained_lock_is_shown_and_broken_by_the_generation_that_its_holder_has():
    with World() as world:
        runner, admin = await world.start("runner"), await world.start("admin")
        held = asyncio.Future()

        async def job(_):
            async with runner.db.lease("x") as lease:
                held.set_result(lease)
                await asyncio.sleep(1000)

        await admin.run(admin.db.jobs.submit("j", "j"))
        runner.spawn(runner.db.work({"j": job}))
        lease = await held
        world.bucket.inject("internal")
        await asyncio.sleep(2 * TTL)
        world.bucket.heal()
        await asyncio.sleep(TTL)
        assert lease._lease.generation > lease.generation
        shown = await admin.run(admin.db.leases())
        assert [it.generation for it in shown if it.name == "x"] == [lease.generation]
        assert (await admin.run(admin.db.break_lease("x", generation=lease.generation))).state == "broken"
