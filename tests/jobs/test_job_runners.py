"""The roll call, drains, paused queues, and why a job waits."""

import asyncio
from importlib.metadata import version

from support.job_world import start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.loop import run


def test_a_roll_call_tells_the_living_from_the_dead_and_costs_nothing_until_it_is_made(world, starts):
    def answers():
        return [key for key in world.bucket.objects if key.startswith("runners/")]

    async def scenario():
        db = (await world.start("user")).db
        assert await db.runners.list() == []
        busy = await start_runner(world, "busy", starts.definition(), concurrency=2)
        dead = await start_runner(world, "dead", starts.definition(queue="gpu"), queues=["gpu"])
        await db.jobs.submit("job", "a", {"seconds": 1000}, queue="default")
        await asyncio.sleep(100)
        assert answers() == []
        dead.crash()
        up, silent = await db.runners.list()
        assert (up.state, up.version, up.concurrency, up.running) == ("up", version("bucketlog"), 2, ["a"])
        assert (up.queues, up.definitions) == (["default"], ["job"])
        assert 0 <= up.lag_s < 2
        assert (silent.state, silent.version, silent.lag_s, silent.queues) == ("silent", None, None, ["gpu"])

        assert await db.runners.drain("nobody") == []
        assert await db.runners.drain(up.name.rpartition("/")[0]) == [up.name]
        await asyncio.sleep(3)
        await db.jobs.submit("job", "b", queue="default")
        assert (await db.runners.list())[0].state == "draining"
        assert len(answers()) == 1
        assert (await busy.working).done == 1
        assert starts.ids == ["a"]

    run(scenario())


def test_no_job_of_a_paused_queue_starts_even_on_a_runner_that_has_not_heard(world, starts):
    async def scenario():
        db = (await world.start("user")).db
        jobs = starts.definition(queue="ci") | {"other": JobDefinition(function=starts.run)}
        await start_runner(world, "r", jobs, queues=["ci", "default"])
        await db.jobs.submit("job", "a", delay=10)
        await asyncio.sleep(9.5)
        assert [await db.queues.pause("ci"), await db.queues.pause("ci")] == [True, False]
        await db.jobs.submit("other", "b")
        await asyncio.sleep(60)
        assert starts.ids == ["b"]
        assert (await db.jobs.show("a")).reason == "The queue 'ci' is paused."
        ci, default = await db.queues.list()
        assert (ci.is_paused, ci.ready, ci.runners, round(ci.oldest_wait_s, -1)) == (True, 1, 1, 60)
        assert (default.is_paused, default.ready, default.oldest_wait_s) == (False, 0, 0)
        assert await db.queues.resume("ci")
        await until(lambda: starts.ids == ["b", "a"], seconds=5)

    run(scenario())


def test_a_pending_job_says_why_it_waits(world, starts):
    async def scenario():
        db = (await world.start("user")).db
        await start_runner(world, "r", starts.definition())
        await db.jobs.submit("job", "running", {"seconds": 100})
        await until(lambda: starts)
        await db.jobs.submit("job", "behind")
        await db.jobs.submit("job", "elsewhere", queue="gpu")
        await db.jobs.submit("jbo", "misspelt")
        await db.jobs.submit("job", "delayed", delay=100)
        await db.jobs.submit("job", "next", after=["running"], when="ended")
        reasons = {job.id: job.reason for job in await db.jobs.list()}
        assert reasons.pop("delayed").startswith("It waits for its delay, in ")
        assert reasons == {
            "running": None,
            "behind": "It waits for a free runner.",
            "elsewhere": "No runner that defines 'job' serves the queue 'gpu'.",
            "misspelt": "No runner that is up can start 'jbo'.",
            "next": "It waits for 'running' to end.",
        }

    run(scenario())


def test_a_roll_call_waits_for_a_fleet_that_polls_slowly(world, starts):
    async def scenario():
        owner = checkout_of((await world.start("owner")).db)
        slow = Polling(budget=1, machines=20, checkouts=20, counted_at=owner.client.time())
        await owner.update(lambda view: slow.replacing(view, ""))
        for number in range(6):
            await start_runner(world, f"r{number}", starts.definition())
        await asyncio.sleep(45)
        asker = await world.start("asker", follow=False)
        calls = [await asker.db.runners.list() for _ in range(3)]  # one may come just before every runner's poll
        assert [runner.state for runners in calls for runner in runners] == ["up"] * 18
        assert max(runner.lag_s for runners in calls for runner in runners) > 5

    run(scenario())


@virtual
async def test_the_last_runner_notices_in_time_that_a_host_of_runners_is_dead(world, starts):
    host = await world.start("host")
    await host.db.jobs.submit("job", args={"seconds": 600})
    for _ in range(60):
        host.spawn(host.db.work(starts.definition(), ttl=5))
    await asyncio.sleep(10)
    await start_runner(world, "last", starts.definition(), ttl=5)
    await asyncio.sleep(16)
    assert len(starts) == 1
    host.crash()
    crashed_at = true_time()
    await until(lambda: len(starts) == 2, 600)
    assert true_time() - crashed_at < 5 + 5 + 2
