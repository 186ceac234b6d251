"""A fleet of brief runners does all that a steady one does. Times here are virtual."""

import asyncio
import itertools

import pytest
from support.job_world import outcomes, start_runner, until
from support.lease_stage import checkout_of, open_names, take

from bucketlog import JobDefinition
from bucketlog.errors import CannotStart
from bucketlog.jobs.ledger import pruning
from bucketlog.jobs.runner.execution import Executor
from bucketlog.leases.grants import MAX_TTL_S, recovery_writes
from bucketlog.leases.watching.election import SweeperElection
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import true_time, virtual

TTL = 30


class ThrowAways:
    """Each runner has a new machine, and does at most one job."""

    def __init__(self, world, definitions):
        self._world, self._definitions, self._numbers = world, definitions, itertools.count()
        self.lives_s = []

    async def run_one(self):
        node, began_at = await self._world.start(f"ci{next(self._numbers)}"), true_time()
        await node.run(node.db.work(self._definitions, max_jobs=1, until_idle=True))
        self.lives_s.append(true_time() - began_at)
        await node.run(node.db.close())

    async def run_for(self, seconds, lanes):
        """Those that are still up by then are left running."""

        async def lane(number):
            await asyncio.sleep(number * 0.7)
            while True:
                await self.run_one()

        self.lanes = [asyncio.create_task(lane(number)) for number in range(lanes)]
        await asyncio.sleep(seconds)


@pytest.fixture
def unlucky(monkeypatch):
    """The name of a steady runner that draws the last rank among the sweepers."""

    def draw(election, checkout, *rest, init=SweeperElection.__init__):
        init(election, checkout, *rest)
        if checkout.env.author() == "unlucky":
            election._rank = 0.999

    monkeypatch.setattr(SweeperElection, "__init__", draw)
    return "unlucky"


async def with_backlog(world, count, seconds):
    director = await world.start("director", max_staleness=0)
    await director.db.commit(submit=[{"name": "job", "args": {"seconds": seconds}}] * count)
    return director


@pytest.mark.parametrize("lanes", [1, 2, 5])
@virtual
async def test_a_dead_runners_job_starts_again_though_no_runner_would_live_for_a_ttl(world, starts, lanes):
    db = (await with_backlog(world, 24 * lanes, seconds=4)).db
    await db.jobs.submit("job", "victim", {"seconds": 20}, priority=1)
    dead = await start_runner(world, "dead", starts.definition(), max_jobs=1)
    await until(lambda: starts)
    await (fleet := ThrowAways(world, starts.definition())).run_for(19, lanes)
    dead.crash()
    await until(lambda: starts.ids.count("victim") == 2, TTL / 3 + TTL + 5 + 4)  # a runner comes free in the last 4 s
    assert outcomes(await db.jobs.wait("victim", timeout=60)) == ["lost", "done"]
    assert len(starts) == len(set(starts.ids)) + 1
    assert sum(life_s > 25 for life_s in fleet.lives_s) == 1


@virtual
async def test_the_survivor_of_a_fleet_that_dies_at_once_ends_every_lease_in_time(world, starts, unlucky):
    director = await with_backlog(world, 20, seconds=1000)
    runners = [await start_runner(world, f"r{n}", starts.definition()) for n in range(20)]
    await until(lambda: len(starts) == 20)
    await start_runner(world, unlucky, {"other": starts.run})
    await asyncio.sleep(60)
    for runner in runners:
        runner.crash()
    await asyncio.sleep(TTL + 5)
    assert await open_names(director) == []


@virtual
async def test_nobody_stays_for_a_holder_that_is_alive(world, starts):
    director = await with_backlog(world, 100, seconds=1)
    await take(director)
    await (fleet := ThrowAways(world, starts.definition())).run_for(60, lanes=1)
    assert max(fleet.lives_s) < 2


@virtual
async def test_a_drain_ends_the_stay_for_a_dead_holder(world, starts):
    await take(holder := await world.start("holder"))
    holder.crash()
    await asyncio.sleep(TTL)
    runner = await start_runner(world, "runner", starts.definition(), until_idle=True)
    await asyncio.sleep(10)
    assert not runner.working.done()
    runner.control.drain()
    await until(runner.working.done, 1)


@virtual
async def test_runners_that_have_left_keep_no_steady_one_from_sweeping(world, starts, unlucky):
    director = await with_backlog(world, 300, seconds=2.5)
    await ThrowAways(world, starts.definition()).run_for(12, lanes=3)
    await start_runner(world, unlucky, {"other": starts.run})
    await take(holder := await world.start("holder"))
    await asyncio.sleep(10.5)
    holder.crash()
    await asyncio.sleep(TTL + 5)
    assert "lock/x" not in await open_names(director)


@virtual
async def test_the_wait_after_a_recovery_ends(world, starts):
    checkout = checkout_of(await with_backlog(world, 1, seconds=0))
    await checkout.commit(Request(await checkout.read(recovery_writes, 0)))
    await asyncio.wait_for(ThrowAways(world, starts.definition()).run_one(), MAX_TTL_S + 15)
    assert len(starts) == 1


@pytest.mark.parametrize("seconds", [0, 60])
@virtual
async def test_a_dead_idle_runner_does_not_starve_the_most_urgent_job(world, starts, seconds):
    dead = await start_runner(world, "dead", starts.definition(), concurrency=3)
    await asyncio.sleep(5)
    dead.crash()
    await (await with_backlog(world, 20, seconds)).db.jobs.submit("job", "urgent", priority=100)
    fleet = ThrowAways(world, starts.definition())
    for _ in range(2):
        await fleet.run_one()
    assert starts.ids[0] == "urgent" and max(fleet.lives_s) < seconds + 3


@pytest.mark.parametrize(("dead_slots", "live_slots"), [(1, 1), (3, 3), (3, 8), (8, 3)])
@virtual
async def test_later_jobs_do_not_take_the_slots_that_a_dead_runners_urgent_ones_need(
    world, starts, dead_slots, live_slots
):
    db = (await world.start("director")).db
    dead = await start_runner(world, "dead", starts.definition(), concurrency=dead_slots)
    await asyncio.sleep(5)
    await start_runner(world, "live", starts.definition(), concurrency=live_slots)
    await asyncio.sleep(5)
    dead.crash()
    job, urgent = {"name": "job", "args": {"seconds": 600}}, {f"urgent{n}" for n in range(min(dead_slots, live_slots))}
    await db.commit(submit=[job] * 20 + [job | {"id": id, "priority": 1} for id in sorted(urgent)])
    await until(lambda: urgent <= set(starts.ids), 3)
    await until(lambda: len(starts) == live_slots, 3)


@virtual
async def test_a_dead_idle_runner_does_not_starve_the_first_of_equal_jobs(world, starts):
    dead = await start_runner(world, "dead", starts.definition())
    await asyncio.sleep(5)
    dead.crash()
    await (await world.start("director")).db.commit(submit=[{"name": "job", "id": str(n)} for n in range(9)])
    fleet = ThrowAways(world, starts.definition())
    for _ in range(2):
        await fleet.run_one()
    assert "0" in starts.ids


@virtual
async def test_a_job_that_is_handed_back_does_not_count_towards_max_jobs(world, starts, monkeypatch):
    async def run(self, definition, job, *rest, run=Executor.run):
        if job.name == "train":
            raise CannotStart("It lacks a library.")
        await run(self, definition, job, *rest)

    monkeypatch.setattr(Executor, "run", run)
    await (await with_backlog(world, 2, seconds=0)).db.jobs.submit("train", priority=1)
    await ThrowAways(world, starts.definition() | {"train": starts.run}).run_one()
    assert len(starts) == 1


async def with_schedule(world, starts, schedule):
    db = (await world.start("director", max_staleness=0)).db
    await db.apply(jobs := starts.definition() | {"tick": JobDefinition(function=starts.run, schedule=schedule)})
    return db, jobs


@pytest.mark.parametrize("is_drained", [False, True])
@virtual
async def test_a_runner_submits_slots_during_its_last_job(world, starts, is_drained):
    db, jobs = await with_schedule(world, starts, "* * * * *")
    await db.jobs.submit("job", args={"seconds": 310})
    runner = await start_runner(world, "runner", jobs, max_jobs=None if is_drained else 1)
    await until(lambda: starts)
    if is_drained:
        runner.control.drain()
    await runner.working
    assert len(await db.jobs.list(name="tick")) == 5


@pytest.mark.parametrize("obstacle", ["a wrong clock", "a dead idle runner"])
@virtual
async def test_a_runner_does_not_leave_while_a_slot_is_due(world, starts, obstacle):
    db, jobs = await with_schedule(world, starts, "*/5 * * * *")
    if obstacle == "a wrong clock":
        world.machine("ci0").clock.wall_error_s = -6
    else:
        dead = await start_runner(world, "dead", {"tick": jobs["tick"]})
        await asyncio.sleep(5)
        dead.crash()
    await asyncio.sleep(310)
    await db.jobs.submit("job")
    await ThrowAways(world, jobs).run_one()
    assert len(await db.jobs.list(name="tick")) == 1


@virtual
async def test_a_runner_that_starts_just_after_a_slots_time_runs_it(world, starts):
    _, jobs = await with_schedule(world, starts, "* * * * *")
    await (fleet := ThrowAways(world, jobs)).run_one()
    await asyncio.sleep(60.05 - true_time())
    await fleet.run_one()
    assert len(starts) == 1


@virtual
async def test_a_slot_for_every_second_does_not_keep_an_idle_runner(world, starts):
    db, jobs = await with_schedule(world, starts, "* * * * * *")
    await asyncio.wait_for(db.work(jobs, until_idle=True), 10)


@pytest.mark.parametrize("is_drained", [False, True])
@virtual
async def test_a_runner_finishes_the_pruning_that_it_has_begun(world, starts, monkeypatch, is_drained):
    async def slowly(*arguments, read=pruning.read_off_the_loop):
        await asyncio.sleep(100)
        return await read(*arguments)

    db = (await with_backlog(world, 2, seconds=1)).db
    await db.work(starts.definition(keep_days=0), max_jobs=1)
    await asyncio.sleep(3700)
    monkeypatch.setattr(pruning, "read_off_the_loop", slowly)
    runner = await start_runner(world, "runner", starts.definition(), max_jobs=1)
    await until(lambda: len(starts) == 2)
    if is_drained:
        runner.control.drain()
    await runner.working
    assert [job.id for job in await db.jobs.list()] == starts.ids[1:]


@pytest.mark.parametrize(
    ("awaited", "failing", "longest_s"), [("lease", None, TTL + 8), ("lease", "PUT", TTL + 8), ("chore", None, 15)]
)
@virtual
async def test_an_outage_does_not_keep_a_runner_that_has_finished(world, starts, awaited, failing, longest_s):
    dead = await world.start("dead")
    if awaited == "lease":
        await take(dead, "x", TTL)
    else:
        dead.spawn(dead.db.work(starts.definition()))
        await asyncio.sleep(5)
    dead.crash()
    await asyncio.sleep(TTL / 2)
    db = (await with_backlog(world, 2, seconds=0)).db
    brief = await start_runner(world, "brief", starts.definition(), max_jobs=1)
    while not (await db.get("total")).exists:
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.4)
    assert not brief.working.done()
    world.bucket.inject("outage", failing)
    await until(brief.working.done, longest_s)
    await brief.working


@pytest.mark.parametrize("seconds", [13, 13.5, 14])
@virtual
async def test_a_job_that_ends_just_before_its_next_slot_lets_a_runner_be_idle(world, seconds):
    async def tick(_):
        await asyncio.sleep(seconds)

    jobs = {"tick": JobDefinition(function=tick, schedule="*/15 * * * * *")}
    await (await world.start("director")).db.apply(jobs)
    await asyncio.sleep(16.5 - true_time() % 15)
    await until((await start_runner(world, "brief", jobs, until_idle=True)).working.done, 50)
