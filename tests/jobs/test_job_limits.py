"""Limits on how many jobs run at once, and schedules that skip a slot."""

import asyncio
from collections import Counter
from functools import partial
from itertools import pairwise

import pytest
from support.job_world import apply_and_start, end_as_old_runner, holds_left, start_runner, until
from support.noted import noted_on
from support.upkeep import cut_off_after_a_swap

from bucketlog import InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger, limits
from bucketlog.jobs.ledger.holds import Limit
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation.loop import run, true_time


class Deploys:
    """Notes the most that ran at once, for each site and in all."""

    def __init__(self):
        self.now, self.most, self.order = Counter(), Counter(), []

    async def run(self, job):
        self.order.append(job.id)
        self.now.update(groups := [job.args["site"], "all"])
        self.most |= self.now
        try:
            await asyncio.sleep(job.args["seconds"])
        finally:
            self.now.subtract(groups)

    def definition(self, **settings):
        return {"deploy": JobDefinition(function=self.run, **settings)}


def deploy(id, site="a", seconds=3, **more):
    return {"name": "deploy", "id": str(id), "args": {"site": site, "seconds": seconds}, **more}


def claimable(db):
    return [
        keys.waiting_id(key) for key, _, _ in checkout_of(db).local.view().scan(keys.WAITING, prefix_end(keys.WAITING))
    ]


@pytest.mark.parametrize("is_known_first", [True, False])
@pytest.mark.parametrize(
    ("settings", "most"), [({"limit": 3}, {"all": 3}), ({"limit": 2, "limit_by": "site"}, {"a": 2, "b": 2, "all": 4})]
)
def test_a_limit_holds_across_the_fleet_and_is_used_in_full(world, settings, most, is_known_first):
    deploys = Deploys()

    async def scenario():
        users = [(await world.start(f"user{n}")).db for n in range(4)]
        if is_known_first:
            await users[0].work(deploys.definition(**settings), until_idle=True)
        await asyncio.gather(*(users[n % 4].commit(submit=[deploy(n, "ab"[n % 2])]) for n in range(24)))
        for n in range(4):
            await start_runner(world, f"r{n}", deploys.definition(**settings), concurrency=3)
        for n in range(24):
            assert (await users[0].jobs.wait(str(n))).state == "done"
        assert {group: deploys.most[group] for group in most} == most
        assert len(deploys.order) == 24

    run(scenario())


def test_a_held_job_takes_no_slot_and_keeps_its_priority_delay_and_order(world, starts):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        await start_runner(world, "r", deploys.definition(limit=1) | starts.definition(), concurrency=2)
        await asyncio.sleep(2)
        began_at = true_time()
        for job in deploy("later", delay=100), deploy("z", seconds=20), deploy("y"), deploy("gone"), deploy("x"):
            await db.commit(submit=[job])
        await db.commit(submit=[deploy("urgent", priority=1), {"name": "job", "id": "other"}])
        await db.jobs.cancel("gone")
        await db.jobs.wait("other")
        assert deploys.order == ["z"]
        assert (await db.jobs.show("y")).reason == "It waits for its turn under the limit of 1 at once."
        assert [(queue.ready, queue.held, queue.running) for queue in await db.queues.list()] == [(0, 4, 1)]
        assert claimable(db) == []
        later = await db.jobs.wait("later")
        assert deploys.order == ["z", "urgent", "y", "x", "later"]
        assert later.state == "done"
        assert true_time() - began_at > 100
        assert holds_left(db) == [keys.limit_key("deploy"), keys.permits_key("deploy\x01")]

    run(scenario())


def test_a_limit_counts_running_jobs_binds_other_definitions_and_can_be_lifted(world):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        await start_runner(world, "old branch", deploys.definition(), concurrency=4)
        await db.commit(submit=[deploy("first", seconds=60)])
        await until(lambda: deploys.order)
        await start_runner(world, "limited", deploys.definition(limit=1))
        await asyncio.sleep(2)
        await db.commit(submit=[deploy(n, seconds=10) for n in range(3)])
        unheld = ledger.JobRecord("deploy", 1.0, ledger.msgspec.Raw(b'{"site":"a","seconds":10}'))
        await checkout_of(db).commit(Request(ledger.writes_of(ledger.store("from 0.1.0", unheld))))
        await asyncio.sleep(20)
        assert deploys.order == ["first"]
        await apply_and_start(world, "lifted", deploys.definition(limit="none"))
        await until(lambda: deploys.most["all"] == 5, seconds=10)

    run(scenario())


def test_a_new_limit_is_set_at_the_first_try_and_counts_a_job_that_started_meanwhile(world):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        await start_runner(world, "old branch", deploys.definition(), concurrency=4)
        await db.commit(submit=[deploy("ending", seconds=10)])
        await until(lambda: deploys.order)
        setting = await checkout_of(db).read(partial(limits.setting, "deploy", Limit(1, None, 0)), 0)
        await db.jobs.wait("ending")
        await db.commit(submit=[deploy("first", seconds=60)])
        await until(lambda: "first" in deploys.order)
        await checkout_of(db).commit(setting)
        await db.commit(submit=[deploy("second")])
        assert (await db.jobs.wait("second", 100)).state == "done"
        assert deploys.most["all"] == 1

    run(scenario())


@pytest.mark.parametrize("ending", ["old runner", "crash", "cancel"])
def test_a_permit_comes_back_however_its_job_ends(world, ending):
    deploys = Deploys()

    async def scenario():
        db, definition = (await world.start("user")).db, deploys.definition(limit=1, attempts=1)
        await db.work(definition, until_idle=True)
        await db.commit(submit=[deploy("a", seconds=1000, queue="first"), deploy("b")])
        await start_runner(world, "second", definition)
        if ending == "old runner":
            await end_as_old_runner(db, "a", "done")
        else:
            first = await start_runner(world, "first", definition, queues=["first"], ttl=3)
            await until(lambda: deploys.order)
            first.crash() if ending == "crash" else await db.jobs.cancel("a")
        assert (await db.jobs.wait("b", 60)).state == "done"

    run(scenario())


def test_a_lost_job_does_not_go_on_once_its_permit_is_anothers(world):
    deploys = Deploys()

    async def scenario():
        db, definition = (await world.start("user")).db, deploys.definition(limit=1, attempts=1)
        first = await start_runner(world, "first", definition, ttl=3)
        await db.commit(submit=[deploy("a", seconds=100), deploy("b", seconds=100)])
        await until(lambda: deploys.order)
        await start_runner(world, "second", definition, ttl=3)
        first.pause()
        await until(lambda: len(deploys.order) == 2)
        first.resume(0)
        await asyncio.sleep(20)
        assert [job.state for job in await db.jobs.list()] == ["lost", "running"]

    run(scenario())


@pytest.mark.parametrize(("overlap", "gap_s"), [("allow", 60), ("skip", 180)])
def test_a_schedule_can_skip_slots_while_the_last_one_runs(world, starts, overlap, gap_s):
    async def scenario():
        definition = starts.definition(schedule="* * * * *", overlap=overlap, args={"seconds": 150})
        runner = await apply_and_start(world, "r", definition, concurrency=4)
        await until(lambda: len(starts) == 3, seconds=500)
        assert [round(b[2] - a[2], -1) for a, b in pairwise(starts)] == [gap_s] * 2
        assert [schedule.overlap for schedule in await runner.db.schedules.list()] == [overlap]

    run(scenario())


@pytest.mark.parametrize(
    "settings",
    [{"limit": 0}, {"limit": True}, {"limit": "2"}, {"limit_by": "site"}, {"overlap": "no"}, {"secrets": "A"}],
)
def test_bad_settings_are_refused_by_name(settings):
    with pytest.raises(InvalidInput, match=f"`{next(iter(settings))}`"):
        JobDefinition(command=["true"], **settings)


def test_an_apply_that_is_saved_says_so_though_it_cannot_line_up_the_waiting_jobs(world):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        await db.commit(submit=[deploy(n) for n in range(6)])
        with cut_off_after_a_swap(world, skip=1):
            assert [change.setting for change in await db.apply(deploys.definition(limit=2))] == ["limit"]
        await db.work(deploys.definition(), concurrency=6, until_idle=True)

    run(scenario())
    assert (len(deploys.order), deploys.most["all"]) == (6, 2)


def test_an_apply_that_is_interrupted_after_its_commit_names_it_and_runners_keep_to_the_limit(world, monkeypatch):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        submitted = await db.commit(submit=[deploy(n) for n in range(6)])
        with monkeypatch.context() as stall:
            stall.setattr(limits, "enforce", lambda *_: asyncio.Event().wait())
            with pytest.raises(TimeoutError) as interrupted:
                await asyncio.wait_for(db.apply(deploys.definition(limit=2)), 5)
        assert [(await db.outcome(id)).commit for id in noted_on(interrupted.value)] == [submitted.commit + 1]
        await db.work(deploys.definition(), concurrency=6, until_idle=True)

    run(scenario())
    assert (len(deploys.order), deploys.most["all"]) == (6, 2)


@pytest.mark.parametrize("is_new", [True, False], ids=["submitted anew", "retried"])
def test_a_cancelled_job_gives_up_its_place_in_line(world, is_new):
    deploys = Deploys()

    async def scenario():
        db = (await world.start("user")).db
        await db.apply(deploys.definition(limit=1))
        await db.commit(submit=[deploy(id) for id in ("first", "x", "next")])
        await db.jobs.cancel("x")
        if is_new:
            await db.jobs.delete("x")
        await (db.commit(submit=[deploy("x")]) if is_new else db.jobs.retry("x"))
        await db.work(deploys.definition(limit=1), until_idle=True)
        assert deploys.order == ["first", "next", "x"]

    run(scenario())
