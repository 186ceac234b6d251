"""A live runner's job starts once, and nothing of it goes on without a lease. Times here are virtual."""

import asyncio
from contextlib import nullcontext, suppress
from unittest.mock import patch

import pytest
from jobs.running_job import TTL, Steps, fail_for, one_running_job
from support.job_world import outcomes, outcomes_of_a_job_that_writes_while_nobody_can_commit, start_runner, until
from support.upkeep import recover

from bucketlog import Error, JobDefinition, LeaseLost
from bucketlog.api.database import checkout_of
from bucketlog.checkout import Holds
from bucketlog.job_clock import current_clock, on_clock
from bucketlog.leases.holding.keeper import Holdings
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

FINISH_WAIT_S = 10 * 30  # for which a finished job waits for its runner, at the default TTL


@pytest.fixture
def steps():
    return Steps()


async def cut_off_until_noticed(world, db):
    """A watcher that cannot do the job itself closes the holder's grant."""
    fault = world.bucket.inject("outage", client="holder")
    await start_runner(world, "watcher", {"other": Steps().run})
    async with asyncio.timeout(120):
        while (await db.jobs.show("one")).state == "running":
            await asyncio.sleep(1)
    return fault


@pytest.mark.parametrize(("kind", "method"), [("outage", None), ("slow_down", None), ("internal", "PUT")])
@virtual
async def test_jobs_that_end_during_an_outage_keep_their_results(world, starts, kind, method):
    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "job", "id": str(n), "args": {"seconds": 3}} for n in range(4)])
    await start_runner(world, "holder", starts.definition(attempts=1), concurrency=4)
    await until(lambda: len(starts) == 4)
    await fail_for(world, 32, kind, method)
    assert [outcomes(await db.jobs.wait(str(n), timeout=60)) for n in range(4)] == [["done"]] * 4
    assert (len(starts), (await db.get("total")).value) == (4, 4)


@virtual
async def test_a_job_is_frozen_through_outages_that_use_neither_attempts_nor_timeout(world, steps):
    db, _ = await one_running_job(world, steps, 100, attempts=1, timeout=110)
    for _ in range(3):
        began_at = true_time()
        await fail_for(world, 100)
        assert steps[-1][1] < began_at + TTL
        await asyncio.sleep(15)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert len(steps) == len(steps.times(1)) == 100


@virtual
async def test_the_timeout_adds_up_the_time_under_each_lease(world, steps):
    db, _ = await one_running_job(world, steps, 100, timeout=30)
    await fail_for(world, 100)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["timeout"]
    assert 29 <= len(steps) <= 32


@virtual
async def test_a_write_that_meets_an_outage_is_saved_once_under_the_next_lease(world):
    db, is_down = (await world.start("director")).db, asyncio.Event()

    async def job(_):
        await is_down.wait()
        await holder.db.commit(add={"count": 1})

    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": job}, ttl=TTL)
    await asyncio.sleep(3)
    asyncio.get_running_loop().call_later(1, is_down.set)
    await fail_for(world, 100)
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]
    assert (await db.get("count")).value == 1


@pytest.mark.parametrize("outage_s", [3, 100])
@pytest.mark.parametrize("neighbour_fails", [False, True])
@virtual
async def test_a_job_that_ends_does_not_refuse_a_write_that_borrowed_its_fence(world, outage_s, neighbour_fails):
    db, is_down = (await world.start("director")).db, asyncio.Event()

    async def neighbour(_):
        await is_down.wait()
        await asyncio.sleep(1)
        assert not neighbour_fails

    async def unrelated():
        await is_down.wait()
        await holder.db.commit(add={"count": 1})

    await db.jobs.submit("job", "one")
    holder = await world.start("holder", timeout=300)
    holder.spawn(holder.db.work({"job": neighbour}, ttl=TTL))
    writing = holder.spawn(unrelated())
    await asyncio.sleep(3)
    asyncio.get_running_loop().call_later(0.1, is_down.set)
    await fail_for(world, outage_s)
    await writing
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["failed" if neighbour_fails else "done"]
    assert (await db.get("count")).value == 1


@pytest.mark.parametrize(("attempts", "state_meanwhile"), [(3, "pending"), (1, "lost")])
@virtual
async def test_a_job_that_a_watcher_only_gave_up_on_goes_on(world, steps, attempts, state_meanwhile):
    db, _ = await one_running_job(world, steps, attempts=attempts)
    fault = await cut_off_until_noticed(world, db)
    assert (await db.jobs.show("one")).state == state_meanwhile
    world.bucket.heal(fault)
    await until(lambda: len(steps) == 40)
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]
    assert len(steps.times(1)) == 40


@virtual
async def test_a_job_that_another_runner_has_had_is_never_woken(world, steps):
    db, holder = await one_running_job(world, steps)
    fault = world.bucket.inject("outage", client="holder")
    heir = await start_runner(world, "heir", steps.definition(), ttl=TTL)
    await until(lambda: steps.times(2))
    heir.control.stop()
    await heir.working
    holder.control.drain()
    world.bucket.heal(fault)
    assert (await holder.working).lost == 1
    assert max(steps.times(1)) < min(steps.times(2))
    job = await db.jobs.show("one")
    assert (job.state, outcomes(job)) == ("pending", ["lost", "stopped"])


@pytest.mark.parametrize("attempts", [1, 3])
@virtual
async def test_a_frozen_job_that_is_cancelled_is_never_woken(world, steps, attempts):
    db, holder = await one_running_job(world, steps, attempts=attempts)
    fault = await cut_off_until_noticed(world, db)
    await db.jobs.cancel("one")
    count = len(steps)
    world.bucket.heal(fault)
    holder.control.drain()
    await holder.working
    assert (len(steps), (await db.jobs.show("one")).state) == (count, "cancelled")


@virtual
async def test_a_runner_that_is_stopped_does_not_sit_out_an_outage(world, steps):
    _, holder = await one_running_job(world, steps)
    world.bucket.inject("outage")
    await asyncio.sleep(20)
    count = len(steps)
    holder.control.stop()
    async with asyncio.timeout(60):
        await holder.working
    assert len(steps) == count


@pytest.mark.parametrize("is_paused", [False, True])
@virtual
async def test_nothing_is_saved_after_a_cancel(world, is_paused):
    db, saved, refusals = (await world.start("director", max_staleness=0)).db, [], []

    async def stubborn(_):
        while not refusals:
            try:
                saved.append((await holder.db.put("k", len(saved))).commit)
            except asyncio.CancelledError:
                pass
            except LeaseLost as error:
                refusals.append(error)

    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": stubborn}, until_idle=True)
    await until(lambda: saved)
    if is_paused:
        holder.pause()
    cancelled = await db.jobs.cancel("one")
    if is_paused:
        holder.resume()
    assert (await holder.working).cancelled == 1
    assert refusals and (await db.get("k")).version < cancelled.commit


@virtual
async def test_a_task_that_outlives_its_timeout_is_not_joined_by_its_retry(world):
    db, spans = (await world.start("director")).db, []

    async def stubborn(job):
        spans.append([true_time()])
        while job.attempt == 1 and true_time() < spans[0][0] + 60:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)
        spans[job.attempt - 1].append(true_time())

    await db.jobs.submit("job", "one")
    jobs = {"job": JobDefinition(function=stubborn, timeout=2, retries=1, backoff=0.1)}
    await db.work(jobs, concurrency=2, until_idle=True)
    assert outcomes(await db.jobs.show("one")) == ["timeout", "done"]
    assert spans[0][1] <= spans[1][0]


@virtual
async def test_what_a_callable_raised_stays_with_its_runner_and_goes_with_the_job():
    async def leaking(job):
        raise ValueError("a secret")

    with World(tuning=Tuning(job_prune_interval_s=60)) as world:
        db = (await world.start("director", max_staleness=0)).db
        await db.commit(submit=[{"name": name, "id": name} for name in ("private", "shared")])
        jobs = {
            name: JobDefinition(function=leaking, keep_days=0.001, share_output=name == "shared")
            for name in ("private", "shared")
        }
        holder = await start_runner(world, "holder", jobs)
        errors = [(await db.jobs.wait(id)).attempts[0].error for id in jobs]
        assert errors == ["It raised ValueError.", "ValueError: a secret"]
        assert (await holder.run(holder.db.jobs.show("private"))).attempts[0].error == "ValueError: a secret"
        kept = holder.machine.path / ".bucketlog/output"
        assert (len(world.bucket.keys("output/")), len(list(kept.iterdir()))) == (1, 2)
        await asyncio.sleep(300)
        assert (world.bucket.keys("output/"), list(kept.iterdir())) == ([], [])


async def until_state(db, state):
    async with asyncio.timeout(120):
        while (await db.jobs.show("one")).state != state:
            await asyncio.sleep(1)


@pytest.mark.parametrize("rival", ["is still at it", "has lost it too"])
@virtual
async def test_a_runner_does_not_take_anothers_attempt_for_its_own(world, steps, rival):
    db, _ = await one_running_job(world, steps, count=200, attempts=2)
    cut = world.bucket.inject("outage", client="holder")
    other = await start_runner(world, "rival", steps.definition(attempts=2), ttl=TTL)
    await until(lambda: steps.times(2))
    if rival == "has lost it too":
        other.crash()
        await start_runner(world, "watcher", {"other": Steps().run})
        await until_state(db, "lost")
    before = await db.jobs.show("one")
    world.bucket.heal(cut)
    await asyncio.sleep(20)
    assert await db.jobs.show("one") == before
    assert steps.times(1)[-1] < true_time() - 10


@virtual
async def test_a_retry_starts_anew_and_does_not_wake_the_lost_attempt(world, steps):
    db, _ = await one_running_job(world, steps, count=100, attempts=1)
    cut = await cut_off_until_noticed(world, db)
    await db.jobs.retry("one")
    world.bucket.heal(cut)
    assert outcomes(await db.jobs.wait("one", timeout=200)) == ["lost", "done"]


@virtual
async def test_no_attempt_goes_on_across_a_recovery(steps):
    with World(tuning=Tuning(max_ttl_s=TTL)) as world:
        db, holder = await one_running_job(world, steps, count=100, attempts=1)
        keeper = await world.start("keeper", follow=False)
        await keeper.db.close()
        del world.bucket.objects["head"]
        await recover(keeper)
        await asyncio.sleep(150)
        assert not holder.working.done()
        assert outcomes(await db.jobs.show("one")) == ["lost"]


@pytest.mark.parametrize("outage_s", range(40, 50))
@virtual
async def test_a_runner_that_starts_as_an_outage_ends_waits_for_requests_that_still_hang(world, steps, outage_s):
    db = (await world.start("director")).db
    await world.start("heir")
    await db.jobs.submit("job", "one", 40)
    await start_runner(world, "holder", steps.definition(), ttl=3)
    await asyncio.sleep(4)
    await fail_for(world, outage_s, "hang")
    await start_runner(world, "heir", steps.definition(), ttl=3)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]


@virtual
async def test_a_claim_that_is_heard_of_too_late_uses_no_attempt(world, steps):
    db = (await world.start("director")).db
    holder = await world.start("holder", timeout=60)
    holder.spawn(holder.db.work(steps.definition(attempts=1), ttl=TTL))
    await asyncio.sleep(5)
    unrenewed = world.bucket.inject("outage", "PUT", "leases/")
    late = world.bucket.inject("drip_body", "PUT", "head", client="holder", count=1, seconds=TTL + 5)
    await db.jobs.submit("job", "one", 3)
    await asyncio.sleep(TTL + 4)
    assert late.fired and not steps
    world.bucket.heal(unrenewed)
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]
    assert len(steps) == 3


@virtual
async def test_a_runner_drains_in_an_outage_that_began_just_after_its_first_sync(world, starts):
    runner = await start_runner(world, "runner", starts.definition())
    await world.bucket.inject("outage", skip=3).reached()
    await asyncio.sleep(1)
    runner.control.drain()
    ended, _ = await asyncio.wait([runner.working], timeout=20)
    assert ended


@pytest.mark.parametrize("outage_s", [305, FINISH_WAIT_S + 305])
@virtual
async def test_a_lone_runner_saves_a_job_that_has_ended_while_nobody_could_commit(world, starts, outage_s):
    db = (await start_runner(world, "holder", starts.definition())).db
    await db.jobs.submit("job", "one", {"seconds": 20})
    await until(lambda: starts)
    world.bucket.inject("internal", "PUT", "head")
    await asyncio.sleep(outage_s)
    world.bucket.heal()
    assert (outcomes(await db.jobs.wait("one", 100)), starts.ids) == (["done"], ["one"])


@pytest.mark.parametrize("failed_puts", [6, 6 + FINISH_WAIT_S // 30, 30])
@virtual
async def test_on_minio_no_job_that_has_ended_starts_again_though_nobody_could_store_spares(world, starts, failed_puts):
    """`head` then takes one more round, which is not saved."""
    world.bucket.is_like_minio = True
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 20})
    await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    await start_runner(world, "other", starts.definition())
    await asyncio.sleep(10)  # so that the rounds of its first chores have their spares
    world.bucket.inject("internal", "PUT", "lineages/")
    world.bucket.inject("internal", "PUT", "head", client="holder")
    await asyncio.sleep(50)  # until its first trial is under way
    for number in range(failed_puts):
        with pytest.raises(Error):
            await db.put("k", number)
    world.bucket.heal()
    assert (outcomes(await db.jobs.wait("one", 100)), starts.ids) == (["done"], ["one"])


@virtual
async def test_on_minio_a_runner_that_can_neither_commit_nor_read_spares_gives_up_a_finished_job(world, starts):
    world.bucket.is_like_minio = True
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 20})
    await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    await start_runner(world, "other", starts.definition())
    world.bucket.inject("internal", None, "lineages/", client="holder")
    for prefix in "head", "inbox/":
        world.bucket.inject("internal", "PUT", prefix, client="holder")
    for number in range(100 + FINISH_WAIT_S // 2):
        await db.put("k", number)
        await asyncio.sleep(2)
    assert len(starts) == 2


@virtual
async def test_a_runner_that_alone_cannot_commit_gives_up_a_job_that_has_ended(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 20})
    await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    await start_runner(world, "other", starts.definition())
    world.bucket.inject("internal", None, "lineages/", client="holder")
    for prefix in "head", "inbox/":
        world.bucket.inject("internal", "PUT", prefix, client="holder")
    for number in range(150 + FINISH_WAIT_S // 2):
        await db.put("k", number)
        await asyncio.sleep(2)
    assert outcomes(await db.jobs.wait("one", 2)) == ["lost", "done"]


@pytest.mark.parametrize("outage_s", [141, 173, 305, *(FINISH_WAIT_S + more_s for more_s in (141, 173, 305))])
@virtual
async def test_no_job_starts_again_though_nobody_could_commit_while_leases_were_renewed(world, starts, outage_s):
    db = (await start_runner(world, "other", {"x": starts.run})).db
    await db.jobs.submit("x", "x", {"seconds": 1000})  # so that it is the one that watches leases
    await asyncio.sleep(60)
    await db.jobs.submit("job", "one", {"seconds": 20})
    await start_runner(world, "holder", starts.definition())
    await until(lambda: len(starts) == 2)
    await start_runner(world, "third", starts.definition())
    await asyncio.sleep(5)
    world.bucket.inject("internal", "PUT", "head")
    await asyncio.sleep(outage_s)
    world.bucket.heal()
    assert (outcomes(await db.jobs.wait("one", 100)), starts.ids) == (["done"], ["x", "one"])


@pytest.mark.parametrize("kind", ["internal", "hang", "slow_down"])
@virtual
async def test_a_jobs_write_waits_for_commits_to_work_though_its_lease_is_renewed(world, kind):
    assert await outcomes_of_a_job_that_writes_while_nobody_can_commit(world, kind, 300) == ["done"]


@virtual
async def test_a_jobs_write_does_not_wait_for_ever_if_its_runner_alone_cannot_commit(world):
    raised = []

    async def job(_):
        for prefix in "head", "inbox/":
            world.bucket.inject("internal", "PUT", prefix, client="holder")
        try:
            await holder.db.put("k", 1)
        except Error as error:
            raised.append(error)

    await (await world.start("director")).db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": job})
    await until(lambda: raised, 700)


@virtual
async def test_a_runner_that_alone_cannot_commit_gives_up_all_its_ended_jobs_together(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await db.commit(submit=[{"name": "job", "id": str(number), "args": {"seconds": 20}} for number in range(16)])
    await start_runner(world, "holder", starts.definition(), concurrency=16)
    await until(lambda: len(starts) == 16)
    await start_runner(world, "other", starts.definition(), concurrency=16)
    world.bucket.inject("internal", None, "lineages/", client="holder")
    for prefix in "head", "inbox/":
        world.bucket.inject("internal", "PUT", prefix, client="holder")
    for number in range(100 + FINISH_WAIT_S // 2):
        await db.put("k", number)
        await asyncio.sleep(2)
    assert len(starts) == 32


@virtual
async def test_a_runner_that_alone_cannot_commit_gives_up_a_finished_job_in_a_quiet_store(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 20})
    await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    await start_runner(world, "other", starts.definition())
    world.bucket.inject("internal", None, "lineages/", client="holder")
    await db.put("k", 0)
    assert outcomes(await db.jobs.wait("one", 300 + FINISH_WAIT_S)) == ["lost", "done"]


@pytest.mark.parametrize("has_lost_a_lease", [False, True])
@pytest.mark.parametrize("call", ["add", "transact", "delete_prefix", "submit"])
@virtual
async def test_a_write_that_may_be_a_jobs_waits_in_line_through_an_outage(world, call, has_lost_a_lease):
    """A task that the job did not start uses the database's line. Only a loss may refuse it, and as `LeaseLost`."""
    db, holder = (await world.start("director")).db, await world.start("holder", timeout=5)
    is_down, clocks, endings = asyncio.Event(), [], []
    calls = {
        "add": lambda: holder.db.add("count"),
        "transact": lambda: holder.db.transact(lambda transaction: transaction.put("count", 1)),
        "delete_prefix": lambda: holder.db.delete_prefix("old/"),
        "submit": lambda: holder.db.jobs.submit("other", "two"),
    }

    async def lose_a_lease():
        with suppress(LeaseLost):
            async with holder.db.lease("lock", ttl=TTL) as lease:
                await db.break_lease("lock")
                await asyncio.sleep(TTL)
                lease.check()

    async def write_behind_another():
        await is_down.wait()
        ahead = asyncio.create_task(revert_unfenced())
        await asyncio.sleep(0.1)
        endings.extend(await asyncio.gather(calls[call](), ahead, return_exceptions=True))

    async def revert_unfenced():
        with on_clock(clocks[0]), holder.db.unfenced():  # so that it outlasts the outage
            await holder.db.revert(saved.commit)

    async def job(_):
        clocks.append(current_clock())
        await until(lambda: endings)

    saved = await db.put("key", 1)
    if has_lost_a_lease:
        await holder.spawn(lose_a_lease())
    await db.jobs.submit("job", "one")
    holder.spawn(holder.db.work({"job": job}, ttl=TTL))
    writing = holder.spawn(write_behind_another())
    await until(lambda: clocks)
    is_down.set()
    await fail_for(world, 40)
    await writing
    assert [type(it) for it in endings if isinstance(it, Exception)] == ([LeaseLost] if has_lost_a_lease else [])


@virtual
async def test_a_write_that_may_be_a_jobs_outwaits_a_long_call_ahead_of_it(world):
    db, holder = (await world.start("director")).db, await world.start("holder", timeout=5)
    has_started, is_written = asyncio.Event(), asyncio.Event()

    async def job(_):
        has_started.set()
        await is_written.wait()

    async def long_call():
        with checkout_of(holder.db).begin_call(Holds.UNTIL_RETURN):
            await asyncio.sleep(60)

    await db.jobs.submit("job", "one")
    holder.spawn(holder.db.work({"job": job}, ttl=TTL))
    await has_started.wait()
    ahead = holder.spawn(long_call())
    assert await holder.spawn(holder.db.put("k", 1))
    assert ahead.done()
    is_written.set()


@pytest.mark.parametrize("has_own_lease", [False, True])
@virtual
async def test_a_write_that_learns_of_the_loss_before_its_runner_waits_for_the_next_lease(world, has_own_lease):
    """The machine's clocks stand still, so only the log can tell the runner that its lease has ended."""
    db, is_thawed = (await world.start("director", max_staleness=0)).db, asyncio.Event()

    async def job(_):
        async with holder.db.lease("own", ttl=100) if has_own_lease else nullcontext():
            await is_thawed.wait()
            await holder.db.commit(add={"count": 1})

    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": job}, ttl=TTL)
    await asyncio.sleep(3)
    holder.machine.freeze()
    frozen_at = true_time()
    world.bucket.heal(await cut_off_until_noticed(world, db))
    holder.machine.clock.wall_error_s = frozen_at - true_time()
    with patch.object(Holdings, "_look_at_log", return_value=0.0):  # as while its poll has more to fetch
        holder.machine.thaw()
        is_thawed.set()
        await asyncio.sleep(1)
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"]
    assert (await db.get("count")).value == 1
