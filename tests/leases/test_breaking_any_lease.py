"""An operator can break a lease by what `leases` shows of it."""

import asyncio
import threading

import pytest
from support.lease_stage import TTL, checkout_of, open_names, sweep, take

import bucketlog
from bucketlog import Conflict, InvalidInput, Unfinished
from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import MAINTENANCE
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_regained_lock_is_shown_and_broken_by_the_generation_that_its_holder_has():
    with World() as world:
        runner, admin = await world.start("runner"), await world.start("admin")
        held = asyncio.Future()

        async def job(_):
            async with runner.db.lease("x") as lease:
                held.set_result(lease)
                await asyncio.sleep(1000)

        await admin.run(admin.db.jobs.submit("j", "j"))
        runner.spawn(runner.db.work({"j": job}))
        lease = await held
        world.bucket.inject("internal")
        await asyncio.sleep(2 * TTL)
        world.bucket.heal()
        await asyncio.sleep(TTL)
        assert lease._lease.generation > lease.generation
        shown = await admin.run(admin.db.leases())
        assert [it.generation for it in shown if it.name == "x"] == [lease.generation]
        assert (await admin.run(admin.db.break_lease("x", generation=lease.generation))).state == "broken"


@virtual
async def test_the_lease_for_upkeep_is_broken_only_by_its_kind():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        lease = await holder.run(acquire(checkout_of(holder), MAINTENANCE))
        assert await admin.run(admin.db.break_lease("upkeep")) is None
        assert await admin.run(admin.db.break_lease("other", kind="upkeep")) is None
        with pytest.raises(InvalidInput):
            await admin.run(admin.db.break_lease("upkeep", kind="any"))
        assert (await admin.run(admin.db.break_lease("upkeep", kind="upkeep"))).state == "broken"
        await admin.run(acquire(checkout_of(admin), MAINTENANCE, wait_s=TTL + 5))
        assert lease.is_lost


@pytest.mark.parametrize("wakes", [False, True])
@virtual
async def test_a_jobs_lease_is_broken_once_it_is_cancelled_and_no_retry_overlaps_it(wakes):
    with World() as world:
        runner, admin = await world.start("runner"), await world.start("admin")
        started = asyncio.Event()

        async def job(_):
            started.set()
            await asyncio.sleep(1000)

        await admin.run(admin.db.jobs.submit("j", "j"))
        runner.spawn(runner.db.work({"j": job}))
        await started.wait()
        runner.machine.freeze()
        with pytest.raises(Conflict, match="Cancel the job first"):
            await admin.run(admin.db.break_lease("j", kind="job"))
        await admin.run(admin.db.jobs.cancel("j"))
        assert (await admin.run(admin.db.break_lease("j", kind="job"))).state == "broken"
        with pytest.raises(Conflict):
            await admin.run(admin.db.jobs.retry("j"))
        runner.machine.thaw() if wakes else sweep(admin)
        await asyncio.sleep(3 * TTL)
        assert await open_names(admin) == []
        assert (await admin.run(admin.db.jobs.show("j"))).state == "cancelled"


@virtual
async def test_a_run_of_breaks_costs_a_far_holder_no_other_lease():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        kept, *others = await asyncio.gather(*(take(holder, str(n)) for n in range(120)))
        world.bucket.inject("latency", prefix="leases/", client="holder", seconds=0.8)
        for n in range(len(others)):
            assert await admin.run(admin.db.break_lease(str(n + 1)))
            await asyncio.sleep(0.25)
        assert not kept.is_lost


@virtual
async def test_a_regained_job_is_shown_by_the_generation_that_it_was_given():
    with World() as world:
        runner, admin = await world.start("runner"), await world.start("admin")

        async def job(_):
            await asyncio.sleep(1000)

        await admin.run(admin.db.jobs.submit("j", "j"))
        runner.spawn(runner.db.work({"j": job}))
        await asyncio.sleep(TTL)
        [before] = await admin.run(admin.db.leases())
        world.bucket.inject("internal")
        await asyncio.sleep(2 * TTL)
        world.bucket.heal()
        await asyncio.sleep(TTL)
        [after] = await admin.run(admin.db.leases())
        assert after.granted_at > before.granted_at and after.generation == before.generation


def test_a_runner_does_not_take_back_a_broken_job_whose_thread_hangs(url, tmp_path):
    next_has_started, was_in_time = threading.Event(), []

    def job(running):
        if running.id == "next":
            return next_has_started.set()
        with db.unfenced():
            db.jobs.submit("j", "next")
            db.jobs.cancel("hung")
            db.break_lease("hung", kind="job")
        was_in_time.append(next_has_started.wait(60))

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("j", "hung")
        db.work({"j": bucketlog.JobDefinition(function=job, limit=1)}, ttl=10, concurrency=2, max_jobs=2)
    assert False not in was_in_time and next_has_started.is_set()


@virtual
async def test_an_unfinished_break_is_finished_by_the_generation_that_its_holder_has():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        lease = await take(holder)
        world.bucket.inject("internal", "PUT", "leases/", client="admin")
        with pytest.raises(Unfinished):
            await admin.run(admin.db.break_lease("x", generation=lease.generation))
        world.bucket.heal()
        assert await admin.run(admin.db.break_lease("x", generation=lease.generation + 9)) is None
        assert (await admin.run(admin.db.break_lease("x", generation=lease.generation))).state == "broken"


@virtual
async def test_a_cancelled_job_is_broken_by_the_generation_that_it_was_given():
    with World() as world:
        runner, admin = await world.start("runner"), await world.start("admin")
        generation = asyncio.get_running_loop().create_future()

        async def job(running):
            generation.set_result(running.generation)
            await asyncio.sleep(1000)

        await admin.run(admin.db.jobs.submit("j", "j"))
        runner.spawn(runner.db.work({"j": job}))
        await generation
        runner.machine.freeze()
        await admin.run(admin.db.jobs.cancel("j"))
        assert await admin.run(admin.db.break_lease("j", generation=generation.result(), kind="job"))
