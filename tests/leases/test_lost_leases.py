"""Once a process has lost a lease, its unlabelled writes are refused until it forgets the loss."""

import asyncio
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import aclosing, suppress
from contextvars import Context

import pytest

import bucketlog
import bucketlog.aio
from bucketlog import LeaseLost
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


def is_saved(db):
    with suppress(LeaseLost):
        return bool(db.put("k", 1))
    return False


def unlabelled(function, *args):
    """As on a thread that was already running."""
    return Context().run(function, *args)


def in_new_thread(function, *args):
    results = []
    (thread := threading.Thread(target=lambda: results.append(function(*args)))).start()
    thread.join()
    return results[0]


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
        a.db.forget_lost_leases()
        await a.run(a.db.put("site", "unrelated"))


def test_a_loss_refuses_every_checkout_of_its_store_until_it_is_forgotten(db, url, tmp_path_factory):
    bucketlog.join(url, same := tmp_path_factory.mktemp("same"))
    bucketlog.init(f"{url}-2", other := tmp_path_factory.mktemp("other"))
    with bucketlog.open(same) as same_store, bucketlog.open(other) as other_store:
        lose(db)
        with pytest.raises(LeaseLost, match=r"lost the lease 'x'.*db\.unfenced\(\).*db\.forget_lost_leases\(\)"):
            unlabelled(db.put, "k", 1)
        assert [unlabelled(is_saved, it) for it in (same_store, other_store)] == [False, True]
        other_store.forget_lost_leases()
        assert not unlabelled(is_saved, db)
        same_store.forget_lost_leases()
        assert unlabelled(is_saved, db)


def test_the_thread_that_left_the_block_goes_on_with_what_it_starts_but_not_past_anothers_loss(db):
    with ThreadPoolExecutor(1) as pool:
        lose(db, "first"), lose(db, "second")
        assert is_saved(db) and in_new_thread(is_saved, db) and pool.submit(is_saved, db).result()
        assert not unlabelled(pool.submit, is_saved, db).result()
        unlabelled(lose, db, "anothers")
        lose(db, "third")
        assert not is_saved(db) and not in_new_thread(is_saved, db)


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


def test_forgetting_frees_nothing_while_the_lost_block_is_open_and_no_later_loss(db):
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        db.break_lease("x")
        lease._lease.stop("it was broken")
        db.forget_lost_leases()
        assert not is_saved(db) and not unlabelled(is_saved, db)
    assert unlabelled(is_saved, db)
    with pytest.raises(LeaseLost), db.lease("y"):
        db.forget_lost_leases()
        db.break_lease("y")
    assert not unlabelled(is_saved, db)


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
    assert is_saved(db) and not unlabelled(is_saved, db)


@pytest.mark.parametrize("ending", ["timeout", "stop"])
def test_the_caller_of_a_runner_is_clear_of_a_job_whose_thread_outlasts_it(db, ending):
    control, is_over, saved = bucketlog.WorkControl(), threading.Event(), Future()

    def job(_):
        if ending == "stop":
            control.stop()
        is_over.wait(120)
        saved.set_result(is_saved(db))

    db.jobs.submit("slow")
    slow = bucketlog.JobDefinition(function=job, timeout=1 if ending == "timeout" else None)
    db.work({"slow": slow}, control=control, on_event=lambda event: event.kind == "started" or control.stop())
    assert is_saved(db)
    is_over.set()
    assert not saved.result() and is_saved(db)


@pytest.mark.parametrize("ending", ["cancel", "stop"])
async def test_the_caller_of_an_async_runner_is_clear_of_a_job_whose_thread_outlasts_it(db, tmp_path, ending):
    control, is_over = bucketlog.WorkControl(), threading.Event()

    def job(job):
        with db.unfenced():
            control.stop() if ending == "stop" else db.jobs.cancel(job.id)
        is_over.wait(120)

    async with bucketlog.aio.open(tmp_path) as runner:
        await runner.jobs.submit("slow")
        try:
            await runner.work({"slow": job}, control=control, until_idle=True)
            assert await runner.put("k", 1)
        finally:
            is_over.set()


@virtual
async def test_an_async_runners_caller_is_clear_of_its_jobs_losses():
    with World() as world:
        db = (await world.start("a")).db

        async def job(job):
            with db.unfenced():
                await db.jobs.cancel(job.id)
            await asyncio.sleep(60)

        await db.commit(submit=[{"name": "job"}] * 2)
        await db.work({"job": job}, until_idle=True)
        await db.put("k", 1)
        with pytest.raises(LeaseLost):
            await asyncio.create_task(db.put("k", 1), context=Context())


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
async def test_a_release_that_gets_no_answer_counts_as_a_loss():
    with World() as world:
        db = (await world.start("a")).db
        async with db.lease("x"):
            world.bucket.inject("outage", client="a")
        world.bucket.heal()
        await db.put("k", 1)
        with pytest.raises(LeaseLost):
            await asyncio.create_task(db.put("k", 1), context=Context())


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
