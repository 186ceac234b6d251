"""A runner takes no more jobs than it has the CPU to keep leased. Times here are virtual, and so is the one core."""

import asyncio

from job_world import outcomes, start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import true_time, virtual

SLOTS, SAFE_JOBS = 64, 16


class Core:
    """The runner uses a hundredth of it, and waits as long again for each rival."""

    def __init__(self, env, rivals):
        self.rivals, self._waited_s, self._asked_at = rivals, 0.0, true_time()
        env.cores, env.cpu_s, env.cpu_wait_s = lambda: 1, lambda: true_time() / 100, self._wait_s

    def _wait_s(self):
        self._waited_s += self.rivals() * (true_time() - self._asked_at) / 100
        self._asked_at = true_time()
        return self._waited_s


async def start_on_one_core(world, starts, rivals, jobs=SLOTS, seconds=60):
    node = await world.start("runner")
    core = Core(checkout_of(node.db).env, rivals)
    await node.db.commit(submit=[{"name": "job", "id": str(n), "args": {"seconds": seconds}} for n in range(jobs)])
    node.spawn(node.db.work(starts.definition(), concurrency=SLOTS, ttl=3))
    await until(lambda: starts)
    return node.db, core


@virtual
async def test_jobs_that_compute_are_taken_a_safe_number_at_a_time(world, starts, caplog):
    db, _ = await start_on_one_core(world, starts, rivals=lambda: len(starts), seconds=10)
    await asyncio.sleep(5)
    for wave in range(1, 5):
        assert len(starts) == wave * SAFE_JOBS
        await asyncio.sleep(10)
    assert [outcomes(await db.jobs.wait(str(n))) for n in range(SLOTS)] == [["done"]] * SLOTS
    assert caplog.text.count("takes 16 jobs at once, not 64") == 1


@virtual
async def test_jobs_that_only_wait_soon_fill_every_slot(world, starts, caplog):
    await start_on_one_core(world, starts, rivals=lambda: 1)
    await asyncio.sleep(5)
    assert len(starts) == SLOTS and "short of CPU" not in caplog.text


@virtual
async def test_every_slot_is_filled_once_the_core_is_free_again(world, starts):
    _, core = await start_on_one_core(world, starts, rivals=lambda: 20)
    await asyncio.sleep(20)
    assert len(starts) == SAFE_JOBS
    core.rivals = lambda: 0
    await asyncio.sleep(5)
    assert len(starts) == SLOTS


@virtual
async def test_no_job_waits_for_the_slots_of_a_runner_that_is_short_of_cpu(world, starts):
    db, _ = await start_on_one_core(world, starts, rivals=lambda: len(starts), jobs=SAFE_JOBS)
    await start_runner(world, "idle", starts.definition())
    await asyncio.sleep(10)
    await db.jobs.submit("job", "next")
    await asyncio.sleep(1.4)  # a slot that lets its turn pass holds a job up for longer
    assert "next" in starts.ids
