"""A name has one schedule, which the store holds. Virtual time begins at 2027-01-15T08:00:00Z."""

import asyncio
import json

import pytest
from msgspec import Raw
from msgspec.structs import replace
from support.job_world import apply_and_start, start_runner

from bucketlog import InvalidInput
from bucketlog.jobs import cron
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.schedules import schedules
from bucketlog.jobs.schedules.schedules import ScheduleEntry, ScheduleTerms
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import EPOCH_S

DIFFERS = "differs from the store's"


def times(starts):
    return [id[-9:-4] for id in starts.ids]


async def actions(changing):
    return [(change.name, change.action) for change in await changing]


@virtual
async def test_a_restart_with_another_time_that_has_passed_runs_nothing(world, starts, caplog):
    first = await apply_and_start(world, "a", starts.definition(schedule="1 8 * * *"))
    await asyncio.sleep(70)
    first.crash()
    await asyncio.sleep(120)
    await start_runner(world, "a", starts.definition(schedule="2 8 * * *"))
    await asyncio.sleep(30)
    assert times(starts) == ["08:01"]
    assert caplog.text.count(DIFFERS) == 1


@virtual
async def test_two_files_with_different_times_fire_once(world, starts):
    await apply_and_start(world, "a", starts.definition(schedule="1 8 * * *"))
    await asyncio.sleep(5)
    await start_runner(world, "b", starts.definition(schedule="2 8 * * *"))
    await asyncio.sleep(150)
    assert times(starts) == ["08:01"]


@pytest.mark.parametrize("stale", [{"schedule": "* * * * *", "args": "old"}, {}], ids=["old args", "no schedule"])
@virtual
async def test_a_runner_on_an_old_branch_submits_the_stores_slots(world, starts, caplog, stale):
    current = await apply_and_start(world, "a", starts.definition(schedule="* * * * *", args={"new": 1}))
    await asyncio.sleep(5)
    current.crash()
    runner = await start_runner(world, "b", starts.definition(**stale))
    await asyncio.sleep(130)
    assert [(job.args, job.state) for job in await runner.db.jobs.list()] == [({"new": 1}, "done")] * 2
    assert caplog.text.count(DIFFERS) == 1


@virtual
async def test_another_spelling_is_the_same_schedule(world, starts, caplog):
    runner = await apply_and_start(world, "a", starts.definition(schedule="@daily", args={"a": 1, "b": 2}))
    await asyncio.sleep(5)
    respelled = starts.definition(schedule="0 0  0 * * *", args={"b": 2, "a": 1})
    await start_runner(world, "b", respelled)
    await asyncio.sleep(5)
    assert await actions(runner.db.schedules.apply(respelled)) == [("job", "unchanged")]
    assert DIFFERS not in caplog.text


@pytest.mark.parametrize(
    ("change", "run", "next_s"),
    [
        ({"schedule": "2 8 * * *", "missed": "all"}, ["08:01"], 86_400 + 120),
        ({"schedule": "4 8 * * *"}, ["08:01", "08:04"], 240),
        ({"schedule": "1 8 * * *", "timezone": "America/New_York"}, ["08:01"], 86_400 + 5 * 3600 + 60),
    ],
    ids=["past", "to come", "the same local time"],
)
@virtual
async def test_a_change_takes_effect_from_now_with_no_restart(world, starts, change, run, next_s):
    runner = await apply_and_start(world, "a", starts.definition(schedule="1 8 * * *"))
    await asyncio.sleep(150)
    [changed] = await runner.db.schedules.apply(starts.definition(**change))
    assert (changed.action, changed.after.next_at) == ("changed", EPOCH_S + next_s)
    await asyncio.sleep(120)
    assert times(starts) == run


@virtual
async def test_new_args_leave_a_missed_slot_owed(world, starts):
    engineer = await world.start("engineer")
    await engineer.db.schedules.apply(starts.definition(schedule="1 8 * * *"))
    await asyncio.sleep(100)
    await engineer.db.schedules.apply(starts.definition(schedule="1 8 * * *", args={"n": 2}))
    runner = await start_runner(world, "a", starts.definition(), until_idle=True)
    await runner.working
    assert [(job.id[-9:], job.args) for job in await runner.db.jobs.list()] == [("08:01:00Z", {"n": 2})]


@virtual
async def test_a_pause_outlasts_restarts_and_changes_and_owes_nothing(world, starts):
    definition = starts.definition(schedule="* * * * *", missed="all")
    runner, engineer = await apply_and_start(world, "a", definition), await world.start("engineer")
    schedules = engineer.db.schedules
    await asyncio.sleep(70)
    assert [(await schedules.pause("job")).action for _ in range(2)] == ["paused", "unchanged"]
    runner.crash()
    await start_runner(world, "a", definition)
    await schedules.apply(starts.definition(schedule="* * * * *", missed="all", args={}))
    await asyncio.sleep(130)
    assert [(each.state, each.next_at) for each in await schedules.list()] == [("paused", None)]
    assert [(await schedules.resume("job")).action for _ in range(2)] == ["resumed", "unchanged"]
    await asyncio.sleep(60)
    assert times(starts) == ["08:01", "08:04"]


@virtual
async def test_only_apply_brings_back_a_removed_schedule(world, starts, caplog):
    definition, schedules = starts.definition(schedule="* * * * *"), (await world.start("engineer")).db.schedules
    await schedules.apply(definition)
    assert await actions(schedules.apply(starts.definition(), allow_removal=True)) == [("job", "removed")]
    await start_runner(world, "a", definition)
    await asyncio.sleep(130)
    assert (starts, await schedules.list(), await schedules.resume("job")) == ([], [], None)
    assert DIFFERS in caplog.text
    assert await actions(schedules.apply(definition)) == [("job", "added")]
    await asyncio.sleep(60)
    assert times(starts) == ["08:03"]


@virtual
async def test_a_schedule_that_the_file_does_not_know_is_removed_only_on_request(world, starts):
    db, job = (await world.start("engineer")).db, starts.definition(schedule="@daily")["job"]
    await db.schedules.apply(dict.fromkeys("abc", job))
    commit = db.position.commit
    assert await actions(db.schedules.apply({"a": job})) == [("a", "unchanged"), ("b", "kept"), ("c", "kept")]
    assert ("b", "removed") in await actions(db.schedules.apply({"a": job}, prune=True, dry_run=True))
    for names in ["typo"], "b", ["\x01b"]:
        with pytest.raises(InvalidInput):
            await db.schedules.apply({"a": job}, names=names)
    assert (await db.sync()).commit == commit
    assert await actions(db.schedules.apply({"a": job}, names=["b"], allow_removal=True)) == [("b", "removed")]
    assert await actions(db.schedules.apply({"a": job}, prune=True, allow_removal=True)) == [
        ("a", "unchanged"),
        ("c", "removed"),
    ]


async def leave_as_0_1_0(world, through_s, *slots_s):
    """The whole-number mark and the ended slots of a runner of that release."""
    checkout = (await world.start("old")).db._checkout
    changes = {keys.MARK + b"job": ledger.encode(int(EPOCH_S + through_s))}
    for slot in (int(EPOCH_S + slot_s) for slot_s in slots_s):
        changes |= ledger.store(cron.slot_id("job", slot), ledger.JobRecord("job", slot).ended("done", slot))
    await checkout.commit(Request(ledger.writes_of(changes)))
    return checkout


@pytest.mark.parametrize(
    ("settings", "ran_s", "run"),
    [
        ({"schedule": "0 7 * * *"}, -3600, []),
        ({"schedule": "0 7 * * *"}, -3600 - 86_400, ["07:00"]),
        ({"schedule": "30 7 * * *"}, -3 * 3600, []),
        ({"schedule": "1 0 * * *", "timezone": "America/Los_Angeles"}, 60 - 3600, []),
    ],
    ids=["it ran", "it was missed", "the file has changed", "other zone data"],
)
@virtual
async def test_an_upgrade_goes_on_from_the_mark_of_0_1_0(world, starts, settings, ran_s, run):
    await leave_as_0_1_0(world, ran_s + 1, ran_s)
    runner = await apply_and_start(world, "a", starts.definition(**settings))
    await asyncio.sleep(90)
    [schedule] = await runner.db.schedules.list()
    assert times(starts) == run
    assert 80_000 < schedule.next_at - EPOCH_S < 90_000


@pytest.mark.parametrize("second", [0, 30], ids=["this schedule", "another"])
@virtual
async def test_an_upgrade_revives_a_schedule_that_a_wrong_date_silenced(world, starts, second):
    await leave_as_0_1_0(world, 30 * 86_400 + 40, 30 * 86_400 + second)
    await apply_and_start(world, "a", starts.definition(schedule="* * * * *"))
    await asyncio.sleep(70)
    assert times(starts) == ["08:01"]


@pytest.mark.parametrize(
    ("mark", "state", "next_at"),
    [
        (b"%d.2060" % (EPOCH_S + 59), "active", EPOCH_S + 60),
        (b"32503679999.2000", "paused", None),
    ],
)
@virtual
async def test_marks_of_format_1_are_read_and_then_stored_as_structs(world, starts, mark, state, next_at):
    runner = await world.start("engineer")
    checkout, terms = runner.db._checkout, ScheduleTerms("1 9 * * *", "Europe/Paris", "latest", Raw(b"null"))
    record = schedules.ScheduleRecord(terms, state, int(EPOCH_S), int(EPOCH_S + 60))
    changes = {schedules.mark_key("job"): mark, schedules.record_key("job"): ledger.encode(record)}
    await checkout.commit(Request(ledger.writes_of(changes)))
    assert [(each.state, each.next_at) for each in await runner.db.schedules.list()] == [(state, next_at)]
    await start_runner(world, "a", starts.definition())
    await asyncio.sleep(70)
    assert times(starts) == ["08:01"] * (state == "active")
    await runner.db.schedules.resume("job")
    assert json.loads(checkout.local.view().get(schedules.mark_key("job"))[0]) == [EPOCH_S + 86_460, 3600]
    await runner.db.schedules.pause("job")
    assert checkout.local.view().get(schedules.mark_key("job"))[0] == b"null"


@virtual
async def test_a_runner_that_lacks_the_zone_leaves_the_schedule_to_others(world, starts, caplog):
    runner = await start_runner(world, "a", starts.definition())
    checkout = runner.db._checkout
    progress = schedules.started(ScheduleTerms("* * * * *", "UTC", "latest", Raw(b"null")), EPOCH_S)
    record = replace(progress.record, terms=replace(progress.record.terms, timezone="America/Newer"))
    await checkout.commit(ScheduleEntry("job", None, None, 0).saving(replace(progress, record=record)))
    await asyncio.sleep(70)
    await runner.db.jobs.submit("job", "by hand")
    assert (await runner.db.jobs.wait("by hand")).state == "done"
    assert starts.ids == ["by hand"]
    assert "leaves the schedule of 'job' to others" in caplog.text
    assert [each.timezone for each in await runner.db.schedules.list()] == ["America/Newer"]
    with pytest.raises(InvalidInput, match="zone data"):
        await runner.db.schedules.pause("job")


@virtual
async def test_a_paused_schedule_that_is_removed_comes_back_paused(world, starts):
    db = (await apply_and_start(world, "a", jobs := starts.definition(schedule="* * * * *"))).db
    await db.schedules.pause("job")
    await db.apply(starts.definition(), allow_removal=True)
    await db.apply(jobs)
    await asyncio.sleep(130)
    assert ([each.state for each in await db.schedules.list()], starts) == (["paused"], [])
    await db.schedules.resume("job")
    await db.apply(starts.definition(), allow_removal=True)
    await db.apply(jobs)
    await asyncio.sleep(60)
    assert len(starts) == 1


@pytest.mark.parametrize("is_paused", [False, True])
@virtual
async def test_another_zone_does_not_silence_a_schedule_that_runs_all_day(world, starts, is_paused):
    db = (await apply_and_start(world, "a", starts.definition(schedule="* */1 * * *", timezone="Asia/Tokyo"))).db
    await asyncio.sleep(70)
    if is_paused:
        await db.schedules.pause("job")
    await db.apply(starts.definition(schedule="* */1 * * *"))
    await db.schedules.resume("job")
    await asyncio.sleep(120)
    assert times(starts) == ["08:01", "08:02", "08:03"]
