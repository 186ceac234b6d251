"""Nothing that cannot be undone follows from one reading of a clock. Virtual time begins at 2027-01-15T08:00:00Z."""

import asyncio

import pytest
from msgspec.structs import replace
from support.job_world import apply_and_start, start_runner, until
from support.schedule_world import ScheduleWorld
from support.upkeep import at_amazon

from bucketlog import JobDefinition, Unavailable
from bucketlog.bucket.timekeeping import SURE_SHARE
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.protocol.proposals import Request
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.environment import EPOCH_S
from bucketlog_lab.simulation.world import World

MONTH_S = 30 * 86_400


async def wrong_dates(world, error_s, seconds):
    world.bucket.clock_error_s = error_s
    await asyncio.sleep(seconds)
    world.bucket.clock_error_s = 0


@pytest.mark.parametrize("error_s", [MONTH_S, -MONTH_S])
@pytest.mark.parametrize(("is_new", "seconds"), [(False, 1.5), (False, 12), (False, 100), (True, 1.5), (True, 12)])
@virtual
async def test_wrong_dates_move_no_slot_or_delay_and_forget_no_id(starts, error_s, is_new, seconds):
    with ScheduleWorld(tuning=Tuning(job_prune_interval_s=5)) as world:
        definition = starts.definition(schedule="*/2 * * * *")
        runner = await apply_and_start(world, "a", definition)
        await runner.db.jobs.submit("job", "finished")
        await runner.db.jobs.submit("job", "tomorrow", delay=86_400)
        await asyncio.sleep(10)
        spell = asyncio.create_task(wrong_dates(world, error_s, seconds))
        if is_new:
            runner.crash()
            runner = await start_runner(world, "a", definition)
        await spell
        await asyncio.sleep(250 - true_time())
        assert not (await runner.db.jobs.submit("job", "finished")).created
        assert starts.ids == ["finished", "job@2027-01-15T08:02:00Z", "job@2027-01-15T08:04:00Z"]


@virtual
async def test_a_mark_that_a_long_spell_moved_ahead_is_moved_back(starts):
    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        definition = starts.definition(schedule="*/2 * * * *")
        runner = await apply_and_start(world, "a", definition)
        await runner.db.jobs.submit("job", "finished")
        await asyncio.sleep(10)
        runner.crash()
        world.bucket.clock_error_s = MONTH_S
        runner = await start_runner(world, "a", definition)
        await wrong_dates(world, MONTH_S, 60)
        await asyncio.sleep(250 - true_time())
        assert starts.ids[-2:] == ["job@2027-01-15T08:02:00Z", "job@2027-01-15T08:04:00Z"]
        assert not (await runner.db.jobs.submit("job", "finished")).created


@pytest.mark.parametrize("error_s", [MONTH_S, -MONTH_S])
@virtual
async def test_a_jump_of_the_machines_date_moves_nothing(starts, error_s):
    with ScheduleWorld(tuning=Tuning(job_prune_interval_s=5)) as world:
        runner = await apply_and_start(world, "a", starts.definition(schedule="* * * * *"))
        await asyncio.sleep(70)
        runner.machine.clock.wall_error_s = error_s
        await asyncio.sleep(60)
        assert [job.id[-9:] for job in await runner.db.jobs.list()] == ["08:01:00Z", "08:02:00Z"]


@pytest.mark.parametrize("error_s", [MONTH_S, -MONTH_S])
@virtual
async def test_wrong_dates_as_a_job_ends_move_neither_its_retry_nor_its_pruning(starts, error_s):
    async def fails_once(job):
        await starts.run(job)
        assert job.attempt > 1

    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        definition = starts.definition(retries=1, backoff=100)["job"]
        runner = await start_runner(world, "a", {"job": replace(definition, function=fails_once)})
        await runner.db.jobs.submit("job", "j", {"seconds": 50})
        await wrong_dates(world, error_s, 60)
        await until(lambda: len(starts) == 2)
        await wrong_dates(world, error_s, 60)
        await asyncio.sleep(60)
        assert 150 <= starts[1][2] - starts[0][2] < 155
        assert (await runner.db.jobs.show("j")).state == "done"


@virtual
async def test_a_job_keeps_its_id_though_its_runner_has_only_ever_heard_an_old_date(starts):
    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        spell = asyncio.create_task(wrong_dates(world, -MONTH_S, 12))
        runner = await start_runner(world, "a", starts.definition())
        await runner.db.jobs.submit("job", "finished")
        await spell
        assert starts.ids == ["finished"]
        await asyncio.sleep(100)
        assert not (await runner.db.jobs.submit("job", "finished")).created


@virtual
async def test_a_cancel_under_a_wrong_date_keeps_the_id(starts):
    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        engineer = await world.start("engineer")
        await engineer.db.jobs.submit("other", "j")
        world.bucket.clock_error_s = -7 * 86_400
        engineer = await world.start("engineer", follow=False)
        await engineer.run(engineer.db.jobs.cancel("j"))
        world.bucket.clock_error_s = 0
        runner = await start_runner(world, "a", starts.definition())
        await asyncio.sleep(30)
        assert (await runner.db.jobs.show("j")).state == "cancelled"


DOOMED = {"name": "job", "id": "skipped", "after": ["cancelled"]}
DOOMED_SUBMITTERS = {
    "submit": lambda db: db.jobs.submit(**DOOMED),
    "commit": lambda db: db.commit(submit=[DOOMED]),
    "transact": lambda db: db.transact(lambda tx: tx.submit(**DOOMED)),
}


@pytest.mark.parametrize("submit", DOOMED_SUBMITTERS.values(), ids=DOOMED_SUBMITTERS)
@virtual
async def test_a_job_that_is_skipped_as_it_is_submitted_under_an_old_date_keeps_its_id(starts, submit):
    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        engineer = await world.start("engineer")
        await engineer.db.jobs.submit("job", "cancelled")
        await engineer.db.jobs.cancel("cancelled")
        world.bucket.clock_error_s = -MONTH_S
        engineer = await world.start("engineer", follow=False)
        await engineer.run(submit(engineer.db))
        world.bucket.clock_error_s = 0
        runner = await start_runner(world, "a", starts.definition())
        await asyncio.sleep(30)
        assert (await runner.db.jobs.show("skipped")).state == "cancelled"


@virtual
async def test_a_job_that_a_failure_skips_under_an_old_date_keeps_its_id(starts):
    async def fails(job):
        raise ValueError

    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        spell = asyncio.create_task(wrong_dates(world, -MONTH_S, 12))
        runner = await start_runner(world, "a", {"job": replace(starts.definition(retries=0)["job"], function=fails)})
        await runner.db.commit(submit=[{"name": "job", "id": "j"}, {"name": "job", "id": "skipped", "after": ["j"]}])
        await spell
        await asyncio.sleep(100)
        assert (await runner.db.jobs.show("skipped")).state == "cancelled"


SUBMITTERS = {
    "submit": lambda db: db.jobs.submit("job", delay=300),
    "commit": lambda db: db.commit(put={"k": 1}, submit=[{"name": "job", "delay": 300}]),
    "transact": lambda db: db.transact(lambda tx: tx.submit("job", delay=300)),
}


@pytest.mark.parametrize("submit", SUBMITTERS.values(), ids=SUBMITTERS)
@pytest.mark.parametrize(("machine_s", "bucket_s"), [(-600, 0), (-45, 0), (MONTH_S, 0), (0, MONTH_S), (0, -600)])
@virtual
async def test_a_delay_depends_on_neither_the_submitters_clock_nor_a_wrong_date(
    world, starts, submit, machine_s, bucket_s
):
    await start_runner(world, "a", starts.definition())
    await world.start("engineer", follow=False)
    world.machine("engineer").clock.wall_error_s = machine_s
    spell = asyncio.create_task(wrong_dates(world, bucket_s, 12))
    other = await world.start("other", follow=False)
    await other.run(other.db.put("dated", "by the same clock"))
    engineer, began_at = await world.start("engineer", follow=False), true_time()
    await engineer.run(submit(engineer.db))
    saved_at = true_time()
    await spell
    await until(lambda: starts, 400)
    assert began_at + 299 <= starts[0][2] < saved_at + 303
    assert saved_at - began_at < (15 if bucket_s else 1)


@pytest.mark.parametrize("error_s", [600, -600])
@virtual
async def test_a_change_from_a_machine_with_a_wrong_clock_starts_from_now(world, starts, error_s):
    await apply_and_start(world, "a", starts.definition())
    world.machine("engineer").clock.wall_error_s = error_s
    engineer = await world.start("engineer", follow=False)
    await engineer.run(engineer.db.schedules.apply(starts.definition(schedule="* * * * *", missed="all")))
    await asyncio.sleep(70)
    assert starts.ids == ["job@2027-01-15T08:01:00Z"]


@virtual
async def test_a_delay_is_refused_while_the_buckets_dates_keep_changing(world):
    async def drift():
        while True:
            world.bucket.clock_error_s += MONTH_S
            await asyncio.sleep(5)

    await world.start("engineer", follow=False)
    drifting = asyncio.create_task(drift())
    engineer = await world.start("engineer", follow=False)
    with pytest.raises(Unavailable, match="dates keep changing"):
        await engineer.run(engineer.db.jobs.submit("job", delay=300))
    drifting.cancel()
    assert await engineer.db.jobs.list() == []


@virtual
async def test_old_history_does_not_bear_out_a_date_that_is_behind(world):
    engineer = await world.start("engineer", follow=False)
    await asyncio.sleep(650)
    await engineer.db.put("k", 1)
    spell = asyncio.create_task(wrong_dates(world, -600, 12))
    engineer = await world.start("engineer", follow=False)
    job = await engineer.run(engineer.db.jobs.submit("job", delay=300))
    await spell
    assert job.due_at >= EPOCH_S + 950


@pytest.mark.parametrize("error_s", [MONTH_S, -MONTH_S])
@virtual
async def test_a_change_under_wrong_dates_starts_from_now(world, starts, error_s):
    await world.start("engineer", follow=False)
    spell = asyncio.create_task(wrong_dates(world, error_s, 12))
    engineer = await world.start("engineer", follow=False)
    [added] = await engineer.run(engineer.db.schedules.apply(starts.definition(schedule="* * * * *")))
    await spell
    assert added.after.next_at == EPOCH_S + 60


@virtual
async def test_pruning_sees_through_times_that_0_1_0_took_from_a_wrong_date(starts):
    with at_amazon() as world:
        engineer = await world.start("engineer")
        changes = {keys.PRUNED: ledger.encode(int(EPOCH_S + MONTH_S))}
        changes |= ledger.store("just ended", ledger.JobRecord("job", EPOCH_S).ended("done", EPOCH_S - MONTH_S))
        changes |= ledger.store("old", ledger.JobRecord("job", EPOCH_S - MONTH_S).ended("done", EPOCH_S - MONTH_S))
        await engineer.db._checkout.commit(Request(ledger.writes_of(changes)))
        runner = await start_runner(world, "a", starts.definition())
        await asyncio.sleep(10)
        assert [job.id for job in await runner.db.jobs.list()] == ["just ended"]


async def start_a_month_ahead(world, name, definitions=None):
    """Its machine bears the bucket's wrong date out, so it has no reason to doubt it."""
    await world.start(name, follow=False)
    world.bucket.clock_error_s = world.machine(name).clock.wall_error_s = MONTH_S
    return await (start_runner(world, name, definitions) if definitions else world.start(name, follow=False))


@pytest.mark.parametrize("limit", [None, 1])
@pytest.mark.parametrize("runners_error_s", [0, 3600, -3600, MONTH_S])
@virtual
async def test_a_delay_that_was_dated_a_month_ahead_lasts_as_long_as_was_asked(world, starts, limit, runners_error_s):
    world.machine("a").clock.wall_error_s = runners_error_s
    runner = await apply_and_start(world, "a", starts.definition(limit=limit))
    await asyncio.sleep(40)
    engineer, began_at = await start_a_month_ahead(world, "engineer"), true_time()
    job = await engineer.run(engineer.db.jobs.submit("job", "late", delay=300))
    assert job.due_at > EPOCH_S + MONTH_S
    await asyncio.sleep(12)
    world.bucket.clock_error_s = 0
    await runner.db.jobs.submit("job", "next", after=["late"])
    await until(lambda: len(starts) == 2, 400)
    assert began_at + 299 <= starts[0][2] < began_at + (300 / SURE_SHARE if runners_error_s else 300) + 5


@virtual
async def test_a_misdated_delay_is_put_right_for_runners_that_never_stay_for_all_of_it(world, starts):
    engineer, began_at = await start_a_month_ahead(world, "engineer"), true_time()
    await engineer.run(engineer.db.jobs.submit("job", delay=300))
    world.bucket.clock_error_s = 0
    for _ in range(4):
        runner = await start_runner(world, "a", starts.definition())
        await asyncio.sleep(100)
        runner.crash()
    assert starts and began_at + 299 <= starts[0][2] < began_at + 330


@virtual
async def test_a_retry_that_was_dated_a_month_ahead_waits_only_for_its_backoff(world, starts):
    async def fails_once(job):
        await starts.run(job)
        assert job.attempt > 1

    definitions = {"job": replace(starts.definition(retries=1, backoff=100)["job"], function=fails_once)}
    wrong = await start_a_month_ahead(world, "wrong", definitions)
    await wrong.db.jobs.submit("job", "j")
    await asyncio.sleep(10)
    assert (await wrong.db.jobs.show("j")).due_at > EPOCH_S + MONTH_S
    wrong.crash()
    world.bucket.clock_error_s = 0
    await start_runner(world, "a", definitions)
    await until(lambda: len(starts) == 2, 200)
    assert 100 <= starts[1][2] - starts[0][2] < 130


@virtual
async def test_a_runner_whose_dates_are_all_behind_shortens_no_delay(world, starts):
    engineer = await world.start("engineer", follow=False)
    await engineer.run(engineer.db.jobs.submit("job", delay=300))
    world.machine("a").clock.wall_error_s, world.bucket.clock_error_s = -MONTH_S, -3600
    wrong = await start_runner(world, "a", starts.definition())
    await asyncio.sleep(100)
    wrong.crash()
    world.bucket.clock_error_s = 0
    await start_runner(world, "b", starts.definition())
    await until(lambda: starts, 400)
    assert 299 <= starts[0][2] < 305


@virtual
async def test_a_mark_that_two_wrong_dates_moved_ahead_is_moved_back(world, starts):
    definition = starts.definition(schedule="*/2 * * * *")
    (await apply_and_start(world, "a", definition)).crash()
    wrong = await start_a_month_ahead(world, "wrong", definition)
    await until(lambda: starts)
    wrong.crash()
    world.bucket.clock_error_s = 0
    await start_runner(world, "a", definition)
    await asyncio.sleep(250 - true_time())
    assert starts.ids[-2:] == ["job@2027-01-15T08:02:00Z", "job@2027-01-15T08:04:00Z"]


@virtual
async def test_a_bucket_whose_date_is_behind_until_it_settles_prunes_no_job(world, starts):
    me = await world.start("me")
    world.bucket.clock_error_s = -MONTH_S
    await start_runner(world, "runner", starts.definition())
    await asyncio.sleep(36)
    await me.db.jobs.submit("job", id="payroll")
    await asyncio.sleep(4)
    world.bucket.clock_error_s = 0
    await asyncio.sleep(60)
    assert not (await me.db.jobs.submit("job", id="payroll")).created
    assert len(starts) == 1


@pytest.mark.parametrize("error_s", [600, 86_400, MONTH_S])
@virtual
async def test_a_date_that_is_ahead_of_the_machine_and_the_log_moves_no_delay_or_slot(world, starts, caplog, error_s):
    definition = starts.definition(schedule="*/2 * * * *")
    me = await world.start("me", follow=False)
    await me.db.schedules.apply(definition)
    await me.db.jobs.submit("job", "delayed", delay=200)
    world.bucket.clock_error_s = error_s
    await start_runner(world, "runner", definition)
    await asyncio.sleep(250)
    assert starts.ids == ["job@2027-01-15T08:02:00Z", "delayed", "job@2027-01-15T08:04:00Z"]
    assert all(due <= start[2] < due + 5 for due, start in zip((120, 200, 240), starts, strict=True))
    assert "The bucket's date is ahead of this machine's" in caplog.text


@pytest.mark.parametrize("idle_s", [0, 600, 6000])
@virtual
async def test_a_runner_whose_own_date_is_behind_counts_a_delay_out(world, starts, idle_s):
    me = await world.start("me", follow=False)
    await asyncio.sleep(idle_s)
    world.machine("runner").clock.wall_error_s, began_at = -600, true_time()
    await me.db.jobs.submit("job", delay=10)
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 700)
    assert 10 <= starts[0][2] - began_at < 15


@pytest.mark.parametrize(("silent_s", "error_s"), [(65, 120), (0, 120), (0, 20), (900, 600)])
@virtual
async def test_a_date_that_is_ahead_shortens_no_delay_in_a_quiet_store(world, starts, silent_s, error_s):
    me, began_at = await world.start("me", follow=False), true_time()
    await me.db.jobs.submit("job", delay=1000)
    await asyncio.sleep(silent_s)
    world.bucket.clock_error_s = error_s
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 1100)
    assert 999 <= starts[0][2] - began_at < 1005


@virtual
async def test_a_bucket_that_stays_far_ahead_cuts_no_delay_short(world, starts):
    await (await world.start("me", follow=False)).db.jobs.submit("job", delay=5 * 3600)
    world.bucket.clock_error_s, began_at = 86400, true_time()
    await start_runner(world, "runner", starts.definition())
    await asyncio.sleep(5 * 3600 - 10)
    await until(lambda: starts, 100)
    assert 5 * 3600 - 1 < starts[0][2] - began_at < 5 * 3600 + 5


@virtual
async def test_two_dates_that_stay_ahead_prune_nothing_until_its_age_is_counted(starts):
    with World(tuning=Tuning(job_prune_interval_s=600)) as world:
        me = await world.start("me", follow=False)
        await me.db.jobs.submit("job", "payroll")
        await me.run(me.db.work(starts.definition(keep_days=0.1), until_idle=True))
        runner = await start_a_month_ahead(world, "a", starts.definition())
        await asyncio.sleep(8600)
        assert len(await runner.db.jobs.list()) == 1
        await asyncio.sleep(1100)
        assert await runner.db.jobs.list() == []


@virtual
async def test_a_backoff_is_not_cut_short_by_the_rounding_of_dates(world, monkeypatch):
    times = []

    async def failing(_):
        times.append(true_time())
        return {"fail": "on purpose"}

    me, job = await world.start("me"), {"job": JobDefinition(function=failing, retries=1, backoff=10)}
    await me.db.jobs.submit("job")
    for name, rounding_s in ("down", -0.9), ("up", 0.9):
        runner = await world.start(name)
        monkeypatch.setattr(
            runner.bucket, "time", lambda exact=runner.bucket.time, by=rounding_s: exact() and exact() + by
        )
        await runner.run(runner.db.work(job, max_jobs=1))
    assert times[1] - times[0] >= 10


@virtual
async def test_a_retry_from_a_machine_that_is_ahead_keeps_the_delay(world):
    me = await world.start("me", follow=False)
    job = await me.db.jobs.submit("job", "j", delay=3600)
    await me.db.jobs.cancel("j")
    world.machine("ahead").clock.wall_error_s = MONTH_S
    ahead = await world.start("ahead", follow=False)
    await ahead.run(ahead.db.jobs.retry("j"))
    assert (await ahead.db.jobs.show("j")).due_at == job.due_at


@pytest.mark.parametrize(("machine_s", "bucket_s"), [(0, -MONTH_S), (0, MONTH_S), (MONTH_S, 0), (-MONTH_S, 0)])
@virtual
async def test_a_new_runners_doubt_of_the_date_moves_no_delay_that_it_sets(world, starts, machine_s, bucket_s):
    async def fails_once(job):
        await starts.run(job)
        if job.id == "first":
            return {"submit": [{"name": "job", "id": "later", "delay": 300}]}
        assert job.id == "later" or job.attempt > 1

    me = await world.start("me", follow=False)
    await me.db.commit(submit=[{"name": "job", "id": id} for id in ("first", "failing")])
    world.machine("a").clock.wall_error_s = machine_s
    spell = asyncio.create_task(wrong_dates(world, bucket_s, 5))
    await start_runner(world, "a", {"job": JobDefinition(function=fails_once, retries=1, backoff=300)})
    await spell
    await until(lambda: len(starts) == 4, 400)
    assert all(300 <= start[2] - starts[0][2] < 340 for start in starts[2:])


@pytest.mark.parametrize("error_s", [-40, -600, -MONTH_S])
@virtual
async def test_a_delay_that_is_submitted_while_the_buckets_date_is_behind_the_logs_is_kept(world, starts, error_s):
    await start_runner(world, "runner", starts.definition())
    await (await world.start("user", follow=False)).db.close()
    await asyncio.sleep(5)
    user, began_at = world.machine("user").new_node(), true_time()
    world.bucket.inject("wrong_date", client=user.name, seconds=error_s)
    await (await user.open(follow=False)).jobs.submit("job", delay=540)
    await until(lambda: starts, 600)
    assert starts[0][2] - began_at >= 540


@virtual
async def test_a_runner_whose_date_is_fast_adds_nothing_to_a_backoff_once_the_buckets_has_settled(world, starts):
    async def fails_once(job):
        await starts.run(job)
        assert job.attempt > 1

    world.machine("a").clock.wall_error_s = 50
    runner = await start_runner(world, "a", {"job": JobDefinition(function=fails_once, retries=1, backoff=5)})
    await asyncio.sleep(60)
    await runner.db.jobs.submit("job")
    await until(lambda: len(starts) == 2, 100)
    assert 5 <= starts[1][2] - starts[0][2] < 10


@virtual
async def test_a_date_that_is_ahead_shortens_no_delay_though_it_has_dated_commits(world, starts):
    me, began_at = await world.start("me", follow=False), true_time()
    await me.db.jobs.submit("job", delay=200)
    world.bucket.clock_error_s = 60
    await start_runner(world, "first", starts.definition())
    await asyncio.sleep(35)
    await start_runner(world, "second", starts.definition())
    await until(lambda: starts, 300)
    assert 199 <= true_time() - began_at < 205


@virtual
async def test_a_delay_is_counted_out_where_every_machine_finds_the_bucket_ahead(world, starts):
    await (await world.start("me", follow=False)).db.close()
    world.bucket.clock_error_s = 600
    writer = await world.start("writer", follow=False)
    for number in range(65):
        await writer.db.put("k", number)
        await asyncio.sleep(60)
    await writer.db.jobs.submit("job", delay=60)
    began_at = true_time()
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 700)
    assert 59 <= true_time() - began_at < 60 / SURE_SHARE + 5


@virtual
async def test_a_date_that_is_ahead_shortens_no_delay_though_a_writer_has_only_just_seen_it_jump(world, starts):
    me, began_at = await world.start("me", follow=False), true_time()
    await me.db.jobs.submit("job", delay=200)
    await asyncio.sleep(10)
    world.bucket.clock_error_s = 60
    await (await world.start("writer", follow=False)).db.put("k", 1)
    await asyncio.sleep(35)
    await me.db.put("k", 2)
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 300)
    assert 199 <= true_time() - began_at < 205


@virtual
async def test_a_delay_that_is_submitted_to_a_silent_log_under_a_date_that_is_behind_is_kept(world, starts):
    await (await world.start("user", follow=False)).db.close()
    await asyncio.sleep(700)
    user, began_at = world.machine("user").new_node(), true_time()
    world.bucket.inject("wrong_date", client=user.name, seconds=-600)
    await (await user.open(follow=False)).jobs.submit("job", delay=540)
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 700)
    assert starts[0][2] - began_at >= 540


@virtual
async def test_a_delay_is_counted_out_though_the_date_of_the_only_machine_is_behind(world, starts):
    await (await world.start("first", follow=False)).db.put("k", 0)
    await asyncio.sleep(10)
    world.machine("slow").clock.wall_error_s = -60
    db = (await world.start("slow", follow=False)).db
    for number in range(15):
        await db.put("k", number)
        await asyncio.sleep(5)
    await db.jobs.submit("job", delay=60)
    began_at = true_time()
    await start_runner(world, "slow", starts.definition())
    await until(lambda: starts, 300)
    assert 60 <= starts[0][2] - began_at < 66


@virtual
async def test_a_date_that_is_ahead_moves_no_slot_though_it_has_dated_commits(world, starts):
    definition = starts.definition(schedule="*/5 * * * *")
    await (await world.start("me", follow=False)).db.schedules.apply(definition)
    world.bucket.clock_error_s = 60
    for _ in range(3):
        await (await world.start("writer", follow=False)).db.put("k", 1)
        await asyncio.sleep(35)
    await start_runner(world, "runner", definition)
    await until(lambda: starts, 300)
    assert 300 <= starts[0][2] < 305


@pytest.mark.parametrize("rate", [0.96, 1.04])
@virtual
async def test_a_boot_clock_that_drifts_cuts_no_delay_short(world, starts, rate):
    world.machine("runner", rate).clock.wall_error_s = -MONTH_S
    runner = await start_runner(world, "runner", starts.definition())
    began_at = true_time()
    await runner.db.jobs.submit("job", delay=1000)
    await until(lambda: starts, 1200)
    assert 1000 <= starts[0][2] - began_at < 1095


@virtual
async def test_right_dates_end_a_delay_with_no_commit(world, starts):
    runner = await start_runner(world, "runner", starts.definition())
    await runner.db.commit(submit=[{"name": "job", "delay": seconds} for seconds in (0.1, 1, 5, 60)])
    await until(lambda: len(starts) == 4, 100)
    assert not [commit for commit in await runner.db.log(system=True) if "correct delays" in commit.message]
