"""Open bugs of moves and recoveries."""

import asyncio
from contextlib import suppress

from copies.places import BACKUP, contents, recover_to, start_at
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST

from bucketlog import Conflict, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("hull-11")
@virtual
async def test_a_recovery_that_is_killed_and_run_again_drops_erased_history():
    with World(tuning=ON_REQUEST) as world:
        a, backup = await world.start("a", follow=False), world.bucket.place(BACKUP)
        await a.db.put("secret", "hunter2")
        await a.db.snapshot()
        await a.db.backup(BACKUP)
        await a.db.delete("secret")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        backup.faults = []
        swap, first = backup.inject("hold", "PUT", "head", count=1), a.machine.new_node()
        first.spawn(aio.recover(a.machine.path, to=BACKUP, environment=first.env, bucket=first.bucket))
        await swap.reached()
        before = backup.read("head")
        backup.heal(swap)
        while backup.read("head") == before:
            await asyncio.sleep(0.001)
        first.crash()
        with suppress(Conflict):
            await recover_to(a, BACKUP)
        await (await start_at(world, "c", BACKUP)).db.gc()
        expect(not any(b"hunter2" in body for body in contents(backup).values()), "the erased value is still there")
