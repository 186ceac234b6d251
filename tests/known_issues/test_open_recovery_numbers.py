"""An open bug in which a recovery goes back behind the numbers of two that were lost."""

import asyncio

from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST, recover

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("recover-22")
@virtual
async def test_a_recovery_starts_above_the_numbers_of_two_that_were_just_lost_whole():
    with World(tuning=ON_REQUEST) as world:

        async def recover_and_write(node):
            await asyncio.sleep(1)  # for the last write's spare
            world.bucket.objects.clear()
            await recover(node)
            return (await node.db.put("k", node.name)).commit

        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("shared", 1)
        await b.db.put("later", 1)
        lost = [await recover_and_write(a) for _ in range(2)][-1]
        given = await recover_and_write(b)
        expect(given > lost, f"commit {given} came after commit {lost}")
