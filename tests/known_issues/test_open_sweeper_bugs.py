"""Open bugs in how runners notice a dead holder."""

import asyncio
import itertools

from open_bugs import expect, open_bug
from support.lease_stage import TTL, open_names, take

from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@open_bug("job-40")
@virtual
async def test_a_dead_holders_lease_ends_in_time_though_no_runner_lives_from_one_renewal_to_the_next():
    async def job(_):
        await asyncio.sleep(2)

    with World() as world:
        await take(holder := await world.start("holder"))
        holder.crash()
        died_at = true_time()
        for number in itertools.count():
            runner = await world.start(f"ci{number}")
            await runner.db.jobs.submit("job")
            await runner.run(runner.db.work({"job": job}, max_jobs=1))
            if not await open_names(runner):
                break
            assert true_time() < died_at + 2 * TTL
        expect(true_time() <= died_at + TTL + 5, "the dead holder's lease ended late")
