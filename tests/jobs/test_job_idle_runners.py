"""The idle runners of one machine sleep through commits that are not theirs, and still start jobs on time."""

import asyncio
from unittest import mock

import pytest
from support.job_world import start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog.jobs.runner.runner import Runner
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World


async def idle_machine(world, starts, count):
    db, runners = (await world.start("user")).db, []
    for number in range(count):
        if number:
            world.machine(f"r{number}").beside(world.machine("r0"))
        world.machine(f"r{number}").with_cache()
        runners.append(await start_runner(world, f"r{number}", starts.definition()))
        await asyncio.sleep(0.5)
    await asyncio.sleep(20)
    return db, runners


@pytest.mark.parametrize("value_bytes", [10, 2000])
def test_they_neither_wake_nor_poll_for_each_commit_of_others(starts, value_bytes):
    async def scenario():
        db, _ = await idle_machine(world, starts, 20)
        began = true_time()
        with mock.patch.object(Runner, "_step", autospec=True, side_effect=Runner._step) as steps:
            for _ in range(100):
                await db.put("k", world.bucket.random.randbytes(value_bytes).hex())
                await asyncio.sleep(0.3)
        assert steps.call_count < 20 * 100 / 3
        polls = [r for r in world.bucket.requests if r.time > began and r.key == "head" and r.client != "user"]
        assert len(polls) < 1.2 * (true_time() - began) / 0.3
        for number in range(20):
            await db.jobs.submit("job", f"j{number}", {"seconds": 1000})
            began = true_time()
            await until(lambda number=number: len(starts) > number)
            assert starts[-1][2] - began < 1

    with World(tuning=Tuning(upkeep_check_s=1e6)) as world:  # upkeep reads `head` too
        run(scenario())


def test_the_last_of_them_steps_in_for_all_the_rest(world, starts):
    async def scenario():
        db, runners = await idle_machine(world, starts, 12)
        for runner in runners[:-1]:
            runner.crash()
        await db.jobs.submit("job", "a")
        await until(lambda: starts.ids == ["a"], seconds=12)

    run(scenario())


def test_one_that_is_read_sees_every_commit_at_once(world, starts):
    async def scenario():
        db, runners = await idle_machine(world, starts, 6)
        for number, runner in enumerate(runners):
            await runner.db.get("k")
            saved = await db.put("k", number)
            await asyncio.sleep(0.5)
            assert checkout_of(runner.db).position.commit == saved.commit

    run(scenario())


def test_one_that_is_watched_takes_no_step_for_users_records(world, starts):
    async def watch(db):
        async for _ in db.follow():
            pass

    async def scenario():
        db, runners = await idle_machine(world, starts, 12)
        for runner in runners:
            runner.spawn(watch(runner.db))
        with mock.patch.object(Runner, "_step", autospec=True, side_effect=Runner._step) as steps:
            for number in range(50):
                await db.put("k", number)
                await asyncio.sleep(0.1)
        assert steps.call_count < 5 * len(runners)
        await db.jobs.submit("job", "a")
        await until(lambda: starts.ids == ["a"], seconds=1)

    run(scenario())
