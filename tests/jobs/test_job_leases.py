"""A callable's job has its lease's methods, which work from any thread."""

import asyncio
import pickle
import threading
from contextvars import Context

import pytest

import bucketlog
import bucketlog.aio
from bucketlog import LeaseLost


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0) as db:
        yield db


def test_a_jobs_thread_writes_through_it_after_another_job_is_cancelled(db):
    started, cancelled, is_over = threading.Barrier(2, timeout=120), threading.Event(), threading.Event()
    jobs = {}

    def load(job):
        (thread := threading.Thread(target=lambda: cancelled.wait(120) and job.put("k", "sound"))).start()
        started.wait()
        db.jobs.cancel("idle")
        thread.join()
        job.check()
        assert (job.is_lost, jobs["idle"].is_lost) == (False, True)
        for refused in jobs["idle"].check, lambda: jobs["idle"].put("k", "stale"):
            with pytest.raises(LeaseLost):
                refused()
        jobs["load"] = job

    def idle(job):
        jobs["idle"] = job
        started.wait()
        is_over.wait(120)

    db.commit(submit=[{"name": name, "id": name} for name in ("idle", "load")])
    listen = lambda event: event.kind == "cancelled" and cancelled.set()  # noqa: E731
    db.work({"idle": idle, "load": load}, concurrency=2, max_jobs=2, on_event=listen)
    is_over.set()
    with pytest.raises(LeaseLost):
        jobs["load"].put("k", "late")
    assert (db.jobs.show("load").state, db.get("k").value) == ("done", "sound")


async def test_they_are_async_on_the_runners_loop_and_blocking_elsewhere(db, tmp_path):
    async def on_the_loop(job):
        await job.held()
        await job.add("n")
        assert await asyncio.to_thread(job.add, "n") == 2

    def in_a_thread(job):
        Context().run(job.transact, lambda tx: tx.add("n", 1))

    async with bucketlog.aio.open(tmp_path) as runner:
        for function in on_the_loop, in_a_thread:
            await runner.jobs.submit(function.__name__)
            assert (await runner.work({function.__name__: function}, until_idle=True)).done == 1
    assert db.get("n").value == 3


def test_a_thread_that_outlasts_the_runners_loop_is_refused(db, tmp_path):
    jobs = []

    async def run():
        async with bucketlog.aio.open(tmp_path) as runner:
            await runner.work({"job": jobs.append}, until_idle=True)

    db.jobs.submit("job")
    asyncio.run(run())
    with pytest.raises(LeaseLost):
        jobs[0].put("k", 1)


def test_the_job_can_still_go_to_a_process_but_without_them(db):
    jobs = []
    db.jobs.submit("job", args=[1])
    db.work({"job": jobs.append}, until_idle=True)
    copy = pickle.loads(pickle.dumps(jobs[0]))
    assert copy == jobs[0] and jobs[0].name == "job"
    with pytest.raises(AttributeError, match="Only a callable's"):
        copy.put("k", 1)
