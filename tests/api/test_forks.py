"""A forked child inherits no lock from bucketlog's threads, such as OpenSSL's while a connection is being secured."""

import asyncio
import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import pytest

import bucketlog
from bucketlog import aio
from bucketlog.api.database import checkout_of

FORK = multiprocessing.get_context("fork")
in_a_library = threading.Lock()


def write_unless_locked(path):
    with bucketlog.open(path) as db:
        return not in_a_library.locked() and db.put("k", 1).commit > 0


def test_a_fork_waits_until_the_databases_thread_holds_no_lock(url, tmp_path):
    def work():
        with in_a_library:
            is_inside.set()
            time.sleep(0.3)

    is_inside = threading.Event()
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, ProcessPoolExecutor(2, FORK) as pool:
        db._thread.loop.call_soon_threadsafe(work)
        is_inside.wait()
        assert list(pool.map(write_unless_locked, [tmp_path] * 2)) == [True, True]
        assert db.put("k", 2).commit == 3


def test_a_forked_child_sends_nothing_through_its_parents_async_database(url, tmp_path):
    def child():
        with pytest.raises(bucketlog.Error, match="before a fork"):
            asyncio.run(db.put("k", "child"))
        assert "before a fork" in asyncio.run(client.get("head")).detail

    async def opened():
        return await aio.open(tmp_path, follow=False)

    bucketlog.init(url, tmp_path)
    with asyncio.Runner() as runner:
        db = runner.run(opened())
        client = checkout_of(db).client
        runner.run(db.put("k", "parent"))
        (process := FORK.Process(target=child)).start()
        process.join()
        assert process.exitcode == 0
        assert runner.run(db.put("k", "again")).commit == 2
        runner.run(db.close())


@pytest.mark.parametrize("use", ["log", "watch", "lost"])
def test_a_forked_child_does_not_wait_on_its_parents_async_stream_or_lease(url, tmp_path, use):
    async def child(wait):
        with pytest.raises(bucketlog.Error, match="Open it again"):
            await asyncio.wait_for(wait(), 60)

    async def parent():
        async with aio.open(tmp_path, follow=False) as db, db.lease("deploy") as lease:
            await db.put("k", 1)
            waits = {"log": db.log().__anext__, "watch": (await db.watch(after=0)).__anext__, "lost": lease.lost}
            (process := FORK.Process(target=lambda: asyncio.run(child(waits[use])))).start()
            await asyncio.to_thread(process.join)
            assert process.exitcode == 0

    bucketlog.init(url, tmp_path)
    asyncio.run(parent())
