"""A broken runner does little harm, and jobs that fail everywhere bench nobody. Times here are virtual."""

import asyncio
from random import Random

import pytest
from support.job_world import outcomes, until

from bucketlog import InvalidInput, JobDefinition, WorkControl
from bucketlog.api.database import checkout_of
from bucketlog.checkout.fetching import Fetching
from bucketlog.jobs.ledger import keys
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation import true_time, virtual


class Fleet:
    """Machines whose jobs take `seconds`, or fail at once if the machine is broken or the job is "bad"."""

    def __init__(self, world, seconds=2, **settings):
        self.world, self.seconds, self.settings = world, seconds, settings
        self.broken, self.starts = {"broken"}, []

    def definitions(self, machine):
        async def run(job):
            self.starts.append((machine, job.id, true_time()))
            if machine in self.broken or job.args == "bad":
                raise OSError("no")
            await asyncio.sleep(self.seconds)

        return {name: JobDefinition(function=run, **self.settings) for name in ("test", "lint")}

    async def start(self, machine, checkout=None, on_demand=False, **options):
        node = self.world.machine(checkout or f"{machine}-{len(self.world.machines)}").new_node()
        node.env.name, node.control = machine, WorkControl()
        await node.run(node.join(on_demand=on_demand))
        await node.run(node.open())
        node.working = node.spawn(node.db.work(self.definitions(machine), control=node.control, **options))
        return node

    async def start_all(self, *machines, **options):
        nodes = [await self.start(machine, **options) for machine in machines]
        await asyncio.sleep(3)
        return nodes

    async def keep_throwing_away(self, machine):
        while True:
            node = await self.start(machine, on_demand=True, max_jobs=1, idle_timeout=20)
            await node.working
            await node.run(node.db.close())

    def on(self, machine):
        return [id for where, id, _ in self.starts if where == machine]


async def director(world):
    return (await world.start("director", max_staleness=0)).db


async def submit(db, count, prefix="j", name="test", args=None):
    await db.commit(submit=[{"name": name, "id": f"{prefix}{n}", "args": args} for n in range(count)])


async def ended(db, seconds=900):
    for _ in range(seconds):
        if all(job.has_ended for job in await db.jobs.list()):
            return await db.jobs.list()
        await asyncio.sleep(1)
    raise AssertionError("The jobs did not end.")


def tracks(db):
    return [key for key, _, _ in checkout_of(db).local.view().scan(keys.TRACKS, prefix_end(keys.TRACKS))]


@pytest.mark.parametrize("seconds", [0.1, 2, 180])
@virtual
async def test_beside_sound_ones_it_fails_at_most_five_and_is_shown(world, seconds, caplog):
    db, fleet = await director(world), Fleet(world, seconds)
    await fleet.start_all("broken", "a", "b")
    await submit(db, 400 if seconds < 1 else 60)
    await asyncio.sleep(30)
    assert 3 <= len(fleet.on("broken")) <= 5
    [aside] = await db.runners.aside()
    assert (aside.machine, aside.job, aside.by) == ("broken", "test", None)
    assert {it.name.partition("/")[0]: it.state for it in await db.runners.list()} == {
        "broken": "aside",
        "a": "up",
        "b": "up",
    }
    assert "This runner leaves 'test' jobs to others" in caplog.text
    await submit(db, 1, "lint", "lint")
    await until(lambda: "lint0" in [id for _, id, _ in fleet.starts], 10)


@virtual
async def test_an_earlier_failure_on_each_sound_one_does_not_shield_it(world):
    db, fleet = await director(world), Fleet(world, 180)
    await fleet.start_all("a", "b")
    await submit(db, 2, "earlier", args="bad")
    await ended(db)
    assert fleet.on("a") and fleet.on("b")
    await fleet.start_all("broken")
    await submit(db, 60)
    await asyncio.sleep(30)
    assert 3 <= len(fleet.on("broken")) <= 5


@pytest.mark.parametrize(("seconds", "count"), [(0, 27), (2, 27), (60, 8)])
@virtual
async def test_it_fails_no_job_that_has_a_retry(world, seconds, count):
    db, fleet = await director(world), Fleet(world, seconds, retries=1, backoff=0)
    await fleet.start_all("broken", "a", "b")
    await submit(db, count)
    assert {job.state for job in await ended(db)} == {"done"}
    assert fleet.on("broken")


@virtual
async def test_it_tries_one_job_now_and_then_and_comes_back_once_mended(world):
    db, fleet = await director(world), Fleet(world, 20)
    await fleet.start("broken", concurrency=3)
    await fleet.start_all("a")
    await submit(db, 80)
    await asyncio.sleep(20)
    before = len(fleet.on("broken"))
    await asyncio.sleep(190)
    assert before <= 6 and len(fleet.on("broken")) == before + 2
    fleet.broken.clear()
    await asyncio.sleep(320)
    assert await db.runners.aside() == [] and len(fleet.on("broken")) > before + 10


@pytest.mark.parametrize("concurrency", [1, 5])
@virtual
async def test_a_bad_commit_benches_nobody(world, concurrency):
    db, fleet = await director(world), Fleet(world)
    await fleet.start_all("a", "b", "c", concurrency=concurrency)
    await submit(db, 6, "good")
    await ended(db)
    await submit(db, 100, args="bad")
    await ended(db, 30)
    assert await db.runners.aside() == []
    fleet.starts.clear()
    await submit(db, 30, "next")
    await ended(db, 30)
    assert all(map(fleet.on, "abc"))


@virtual
async def test_runners_that_are_busy_with_other_work_are_no_sign_that_a_job_is_sound(world):
    db, fleet = await director(world), Fleet(world, 1000)
    await fleet.start_all("a", "b")
    await submit(db, 2, "lint", "lint")
    await fleet.start_all("c", "d")
    await submit(db, 20, args="bad")
    await until(lambda: len(fleet.on("c") + fleet.on("d")) == 20, 20)


@pytest.mark.parametrize(("machine", "args", "most_failed"), [("broken", None, 5), ("sound", "bad", 40)])
@virtual
async def test_the_only_one_to_fail_waits_for_those_that_are_busy_with_other_names(world, machine, args, most_failed):
    db, fleet = await director(world), Fleet(world, 170)
    await fleet.start_all("a", "b")
    await submit(db, 2, "lint", "lint")
    await fleet.start_all(machine)
    await submit(db, 40, args=args)
    await asyncio.sleep(30)
    fleet.seconds = 1
    assert len(fleet.on(machine)) == 3 and [it.machine for it in await db.runners.aside()] == [machine]
    assert sum(job.state == "failed" for job in await ended(db, 170)) <= most_failed
    assert bool(await db.runners.aside()) == (machine == "broken")


@virtual
async def test_a_lone_runner_retries_at_once_and_never_stands_aside(world):
    db, fleet = await director(world), Fleet(world, retries=2, backoff=0)
    await fleet.start_all("broken")
    await submit(db, 6)
    assert [outcomes(job) for job in await ended(db, 30)] == [["failed"] * 3] * 6


@virtual
async def test_a_retry_prefers_another_runner_of_a_lone_machine(world):
    db, fleet = await director(world), Fleet(world, 10, retries=1, backoff=0)
    await fleet.start_all("a", "a")
    await db.commit(submit=[{"name": "test", "id": "long"}, {"name": "test", "id": "bad", "args": "bad"}])
    await ended(db)
    assert len({it.runner for it in (await db.jobs.show("bad")).attempts}) == 2


@pytest.mark.parametrize(("other", "least_s", "most_s"), [("busy", 300, 310), ("killed", 0, 60)])
@virtual
async def test_a_retry_falls_back_and_holds_up_no_other_job(world, other, least_s, most_s):
    db, fleet = await director(world), Fleet(world, 1000, retries=1, backoff=0)
    [node] = await fleet.start_all("a")
    await submit(db, other == "busy", "long")
    await fleet.start_all("b")
    if other == "killed":
        node.crash()
    await submit(db, 2, args="bad")
    await until(lambda: len(fleet.on("b")) == 4, 400)
    times = [at for machine, _, at in fleet.starts if machine == "b"]
    assert times[1] - times[0] < 10 and least_s <= times[3] - times[1] < most_s


@virtual
async def test_it_is_counted_across_throw_away_runners(world):
    db, fleet = await director(world), Fleet(world, 3, retries=1)
    await submit(db, 16)
    loops = [asyncio.create_task(fleet.keep_throwing_away(machine)) for machine in ("broken", "a", "b")]
    assert {job.state for job in await ended(db)} == {"done"}
    assert 3 <= len(fleet.on("broken")) <= 5
    for loop in loops:
        loop.cancel()


@virtual
async def test_a_sound_fleet_writes_no_track_record_and_old_ones_are_pruned(world):
    db, fleet = await director(world), Fleet(world)
    [node] = await fleet.start_all("a")
    await submit(db, 3)
    await ended(db)
    assert tracks(db) == []
    await submit(db, 1, "bad", args="bad")
    await ended(db)
    assert len(tracks(db)) == 1
    node.control.drain()
    await node.working
    await node.run(node.db.close())
    await db.gc(by_dates=True)
    assert len(tracks(db)) == 1
    await asyncio.sleep(3700)
    await db.gc(by_dates=True)
    assert tracks(db) == []


@virtual
async def test_its_jobs_can_be_listed_and_retried_and_its_failures_forgiven(world):
    db, fleet = await director(world), Fleet(world)
    await fleet.start_all("broken", "brokenness")
    await submit(db, 8)
    await ended(db)
    failed = await db.jobs.list("failed")
    assert failed == await db.jobs.list(runner="broken") == await db.jobs.list(runner=failed[0].attempts[0].runner)
    assert await db.jobs.list(limit=2, runner="broken") == failed[-2:]
    assert await db.jobs.retry_many(runner="brokenness") == []
    assert await db.runners.resume("broken") and await db.runners.aside() == []
    assert len(await db.jobs.retry_many(runner="broken")) == len(failed) >= 3
    assert {job.state for job in await ended(db)} == {"done"}
    with pytest.raises(InvalidInput):
        await db.jobs.retry_many(runner="")


@virtual
async def test_a_pause_outlasts_a_restart_and_a_rewind(world):
    db, fleet = await director(world), Fleet(world, 10)
    [first] = await fleet.start_all("a")
    before = (await db.put("key", 1)).commit
    await submit(db, 2)
    await until(lambda: fleet.starts)
    [runner] = await db.runners.list()
    assert await db.runners.pause(runner.name, "disk") and not await db.runners.pause("a")
    await db.put("key", 2)
    await db.rewind(before)
    first.control.drain()
    assert (await first.working).done == 1
    await fleet.start_all("a")
    await asyncio.sleep(60)
    [runner] = await db.runners.list()
    assert (fleet.on("a"), runner.state, runner.aside[0].by) == (["j0"], "paused", "director")
    assert "director paused it: disk" in (await db.jobs.show("j1")).reason
    assert await db.runners.resume("a") and not await db.runners.resume("a")
    assert {job.state for job in await ended(db, 20)} == {"done"}


@virtual
async def test_no_job_starts_after_the_commit_that_pauses_its_runner(world):
    db, fleet = await director(world), Fleet(world, 0)
    await fleet.start_all("a", concurrency=4)
    await submit(db, 300)
    await until(lambda: len(fleet.starts) > 10)
    await db.runners.pause("a")
    await asyncio.sleep(10)
    [pause] = [it.commit async for it in db.log(system=True) if it.message == "pause runner a"]
    assert max(it.generation for job in await db.jobs.list() for it in job.attempts) < pause


@virtual
async def test_an_idle_timeout_counts_from_its_last_job_whatever_runs_elsewhere(world):
    db, fleet = await director(world), Fleet(world, 1000)
    await fleet.start_all("a")
    await submit(db, 1, "long")
    await until(lambda: fleet.starts)
    fleet.seconds, node = 45, await fleet.start("b", idle_timeout=30)
    await asyncio.sleep(20)
    await submit(db, 1)
    assert (await node.working).done == 1
    assert 75 <= true_time() - fleet.starts[-1][2] < 80


@virtual
async def test_an_outage_is_not_idleness(world):
    await director(world)
    node = await Fleet(world).start("a", idle_timeout=30)
    await asyncio.sleep(10)
    world.bucket.inject("outage", client=node.name)
    await asyncio.sleep(300)
    assert not node.working.done()
    world.bucket.heal()
    began = true_time()
    await node.working
    assert 15 < true_time() - began < 60


@virtual
async def test_status_tells_a_failing_runner_from_failing_jobs(world):
    async def problems():
        return [(it.kind, it.subject) for it in (await db.status()).problems]

    db, fleet = await director(world), Fleet(world)
    await fleet.start_all("broken")
    await submit(db, 3)
    await ended(db)
    assert await problems() == [("failing jobs", "test")]
    await fleet.start_all("a", "b")
    await db.runners.pause("b")
    assert await problems() == [("paused runner", "b"), ("failing runner", "broken")]


@virtual
async def test_a_runner_on_demand_takes_no_job_while_it_fetches_what_decides_its_standing(world, monkeypatch):
    db, fleet = await director(world), Fleet(world, 1000)
    [first, _] = await fleet.start_all("broken", "a")
    noise = Random(0)
    await db.commit(submit=[{"name": "test", "id": f"j{n}", "args": noise.randbytes(45_000).hex()} for n in range(40)])
    await asyncio.sleep(5)
    first.control.drain()
    await first.working
    await db.snapshot()
    before, fetch = fleet.on("broken"), Fetching.fetch

    async def slow_fetch(self, miss):
        """Only the first is slow, which is for the job that runs elsewhere."""
        monkeypatch.undo()
        await asyncio.sleep(5)
        await fetch(self, miss)

    monkeypatch.setattr(Fetching, "fetch", slow_fetch)
    await (await fleet.start("broken", on_demand=True, max_jobs=1, idle_timeout=10)).working
    assert fleet.on("broken") == before
