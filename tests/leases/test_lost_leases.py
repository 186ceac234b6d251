"""Once a process has lost a lease, its unlabelled writes are refused for good, and later blocks go on."""

import asyncio
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import aclosing, suppress

import pytest
from support.lost_leases import in_new_thread, is_saved, unlabelled
from support.waiting import until

import bucketlog
import bucketlog.aio
from bucketlog import LeaseLost
from bucketlog.leases.fencing.blocks import losses
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0) as db:
        yield db


def lose(db, name="x"):
    with pytest.raises(LeaseLost), db.lease(name):
        db.break_lease(name)


@virtual
async def test_a_worker_that_is_fed_through_a_queue_saves_nothing_once_the_lease_is_lost():
    with World() as world:
        a, b, queue = await world.start("a"), await world.start("b", max_staleness=0), asyncio.Queue()

        async def work():
            value = await queue.get()
            await asyncio.sleep(120)
            with suppress(LeaseLost):
                await a.db.put("site", value)

        async def hold():
            async with a.db.lease("deploy") as lease:
                queue.put_nowait("old")
                world.bucket.inject("outage", client="a")
                await lease.lost()

        worker = a.spawn(work())
        with pytest.raises(LeaseLost):
            await a.run(hold())
        world.bucket.heal()

        async def take_over():
            async with b.db.lease("deploy", wait=60):
                await b.db.put("site", "new")
                await worker
                return (await b.db.get("site")).value

        assert await b.run(take_over()) == "new"


def test_a_loss_refuses_every_checkout_of_its_store(db, url, tmp_path_factory):
    bucketlog.join(url, same := tmp_path_factory.mktemp("same"))
    bucketlog.init(f"{url}-2", other := tmp_path_factory.mktemp("other"))
    with bucketlog.open(same) as same_store, bucketlog.open(other) as other_store:
        lose(db)
        with pytest.raises(LeaseLost, match=r"lost the lease 'x'.*under a lease or in `db\.unfenced\(\)`"):
            unlabelled(db.put, "k", 1)
        assert [unlabelled(is_saved, it) for it in (same_store, other_store)] == [False, True]


def test_the_thread_that_left_the_block_is_refused_with_all_that_it_starts(db):
    with ThreadPoolExecutor(1) as pool:
        lose(db)
        assert not (is_saved(db) or in_new_thread(is_saved, db) or pool.submit(is_saved, db).result())


def test_a_later_block_and_its_threads_are_clear_of_a_loss(db):
    unlabelled(lose, db)
    for block in db.lease("y"), db.unfenced():
        with block:
            assert is_saved(db) and in_new_thread(is_saved, db)
    assert not is_saved(db)


def test_a_thread_that_was_started_unfenced_is_under_later_losses(db):
    is_lost, saved = threading.Event(), []
    with db.unfenced():
        (shared := threading.Thread(target=lambda: is_lost.wait() and saved.append(is_saved(db)))).start()
    lose(db)
    is_lost.set()
    shared.join()
    assert saved == [False]


def test_a_later_blocks_thread_is_clear_of_a_lost_block_that_runs_on(db):
    def later():
        with db.lease("y"):
            return in_new_thread(is_saved, db)

    with pytest.raises(LeaseLost), db.lease("x"):
        db.break_lease("x")
        until(lambda: (None, db._inner._checkout.store_id.hex()) in losses)
        assert unlabelled(later)
        assert not (is_saved(db) or in_new_thread(is_saved, db) or unlabelled(is_saved, db))


def test_a_later_jobs_thread_is_clear_of_a_cancelled_job_that_runs_on(db):
    is_over, saved = threading.Event(), []

    def cancelled(job):
        with db.unfenced():
            db.jobs.cancel(job.id)
        is_over.wait(120)

    db.jobs.submit("cancelled"), db.jobs.submit("later")
    db.work({"cancelled": cancelled}, until_idle=True)
    db.work({"later": lambda _: saved.append(in_new_thread(is_saved, db))}, until_idle=True)
    is_over.set()
    assert saved == [True]


def test_cancelling_one_job_refuses_only_the_bare_threads_that_may_have_had_its_work(db):
    started, cancelled, saved = threading.Barrier(2, timeout=120), threading.Event(), {}

    def load(_):
        (early := threading.Thread(target=lambda: cancelled.wait() and saved.update(early=is_saved(db)))).start()
        started.wait()
        db.jobs.cancel("idle")
        is_over.set()
        early.join()
        with ThreadPoolExecutor() as pool:
            saved.update(own=is_saved(db), pool=pool.submit(is_saved, db).result(), late=in_new_thread(is_saved, db))

    def idle(_):
        started.wait()
        is_over.wait(120)

    def listen(event):
        if event.kind == "cancelled":
            saved.update(listener=is_saved(db))
            cancelled.set()

    is_over = threading.Event()
    db.commit(submit=[{"name": name, "id": name} for name in ("idle", "load")])
    db.work({"idle": idle, "load": load}, concurrency=2, until_idle=True, on_event=listen)
    assert saved == {"early": False, "own": True, "pool": True, "late": True, "listener": True}
    assert db.jobs.show("load").state == "done"
    assert not is_saved(db)


@pytest.mark.parametrize("ending", ["timeout", "stop"])
def test_the_caller_of_a_runner_is_refused_like_a_job_whose_thread_outlasts_it(db, ending):
    control, is_over, saved = bucketlog.WorkControl(), threading.Event(), Future()

    def job(_):
        if ending == "stop":
            control.stop()
        is_over.wait(120)
        saved.set_result(is_saved(db))

    db.jobs.submit("slow")
    slow = bucketlog.JobDefinition(function=job, timeout=1 if ending == "timeout" else None)
    db.work({"slow": slow}, control=control, on_event=lambda event: event.kind == "started" or control.stop())
    assert not is_saved(db)
    is_over.set()
    assert not saved.result() and not is_saved(db)


@pytest.mark.parametrize("ending", ["cancel", "stop"])
async def test_the_caller_of_an_async_runner_is_refused_like_a_job_whose_thread_outlasts_it(db, tmp_path, ending):
    control, is_over = bucketlog.WorkControl(), threading.Event()

    def job(job):
        with db.unfenced():
            control.stop() if ending == "stop" else db.jobs.cancel(job.id)
        is_over.wait(120)

    async with bucketlog.aio.open(tmp_path) as runner:
        await runner.jobs.submit("slow")
        try:
            await runner.work({"slow": job}, control=control, until_idle=True)
            with pytest.raises(LeaseLost):
                await runner.put("k", 1)
        finally:
            is_over.set()


@virtual
async def test_a_task_that_is_cancelled_in_its_release_loses_nothing():
    with World() as world:
        db, is_leaving = (await world.start("a", max_staleness=0)).db, asyncio.Event()

        async def hold():
            async with db.lease("x"):
                is_leaving.set()

        holding = asyncio.create_task(hold())
        await is_leaving.wait()
        holding.cancel()
        await db.put("k", 1)
        await asyncio.sleep(0.02)  # for the spare of its release
        assert holding.cancelled() and await db.leases() == []


@virtual
async def test_a_task_that_starts_after_a_break_out_of_a_generator_writes_only_if_that_was_closed():
    with World() as world:
        db, closed = (await world.start("a")).db, asyncio.Event()

        async def items():
            try:
                async with db.lease("x"):
                    yield
            finally:
                closed.set()

        async with aclosing(items()) as closing:
            async for _ in closing:
                break
        await asyncio.create_task(db.put("k", 1))
        closed.clear()
        async for _ in items():
            break
        await closed.wait()
        with pytest.raises(LeaseLost):
            await asyncio.create_task(db.put("k", 1))
