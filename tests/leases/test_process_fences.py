"""While a process has a lease's block open, all its writes to that store are fenced, unless they opt out."""

import asyncio
import contextlib
import contextvars
import multiprocessing
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.lease_stage import checkout_of

import bucketlog
from bucketlog import LeaseLost
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.leases.grants import closing
from bucketlog.protocol.documents import build_request
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

PAUSED_HOLDER = """
import sys, bucketlog
from concurrent.futures import ThreadPoolExecutor

def work(job=None):
    print("holding", flush=True)
    sys.stdin.readline()
    with ThreadPoolExecutor() as pool, bucketlog.open() as second:
        for write in pool.submit(db.put, "k", "stale"), pool.submit(second.put, "k", "stale"):
            print(type(write.exception()).__name__, flush=True)
        try:
            print(second.put("k", "stale"), flush=True)
        except bucketlog.LeaseLost:
            print("LeaseLost", flush=True)

with bucketlog.open() as db:
    if sys.argv[1] == "lease":
        with db.lease("x", ttl=3):
            work()
    else:
        db.jobs.submit("j", "1")
        db.work({"j": work}, ttl=3)
"""


def close_behind_its_back(db, lease):
    db._thread.run(db._inner._checkout.commit(closing(lease._lease.grant)))


@pytest.mark.parametrize("form", ["lease", "job"])
def test_a_replaced_holder_saves_nothing_from_any_thread_or_handle(form, url, tmp_path):
    bucketlog.init(url, tmp_path)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", PAUSED_HOLDER, form], cwd=tmp_path, **pipes) as holder:
        try:
            assert holder.stdout.readline() == "holding\n"
            holder.send_signal(signal.SIGSTOP)
            with bucketlog.open(tmp_path, max_staleness=0) as db:
                if form == "lease":
                    with db.lease("x", wait=60):
                        db.put("k", "new")
                else:
                    control = bucketlog.WorkControl()
                    db.work({"j": lambda job: control.drain() or {"put": {"k": "new"}}}, control=control)
                holder.send_signal(signal.SIGCONT)
                print(file=holder.stdin, flush=True)
                assert [holder.stdout.readline() for _ in range(3)] == ["LeaseLost\n"] * 3
                assert db.get("k").value == "new"
        finally:
            holder.kill()


def test_a_lost_lease_fences_its_own_work_on_any_store_but_not_another_block_nor_what_follows(url, tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
        bucketlog.init(f"{url}/{name}", tmp_path / name)
    with bucketlog.open(tmp_path / "a") as db, bucketlog.open(tmp_path / "b") as other, ThreadPoolExecutor() as pool:

        def under_its_own_lease():
            with db.lease("y"):
                db.put("own block", 1)

        with pytest.raises(LeaseLost), db.lease("x") as lease:
            other.put("in time", 1)
            close_behind_its_back(db, lease)
            with pytest.raises(LeaseLost):
                pool.submit(db.put, "k", 1).result()
            for put in other.put, lambda *record: pool.submit(other.put, *record).result():
                with pytest.raises(LeaseLost):
                    put("k", 1)
            assert subprocess.call([sys.executable, "-m", "bucketlog", "put", "k", "1"], cwd=tmp_path / "b") == 6
            contextvars.Context().run(other.put, "unrelated", 1)
            for either in db, other:
                with either.unfenced():
                    other.put("opted out", 1)
            with pytest.raises(LeaseLost):
                pool.submit(under_its_own_lease).result()
            contextvars.Context().run(pool.submit, under_its_own_lease).result()  # as from another thread
            with db.unfenced():
                db.put("opted out", 1)
                with pytest.raises(LeaseLost):
                    lease.put("k", 1)
        with db.lease("z"):
            pool.submit(db.put, "afterwards", 1).result()
        assert list(db.scan().keys()) == ["afterwards", "opted out", "own block"]


def put_in_child(folder, key):
    with bucketlog.open(folder) as db:
        db.put(key, 1)


def test_a_forked_pool_is_fenced_until_its_block_ends_well(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0) as db, contextlib.ExitStack() as pools:
        with db.lease("x"):
            pool = pools.enter_context(multiprocessing.get_context("fork").Pool(1))
            pool.apply(put_in_child, (tmp_path, "inside"))
        pool.apply(put_in_child, (tmp_path, "afterwards"))
        with pytest.raises(LeaseLost), db.lease("x") as lease:
            pool = pools.enter_context(multiprocessing.get_context("fork").Pool(1))
            close_behind_its_back(db, lease)
            with pytest.raises(LeaseLost):
                pool.apply(put_in_child, (tmp_path, "stale"))
        assert list(db.scan().keys()) == ["afterwards", "inside"]


@virtual
async def test_a_block_that_ends_refuses_no_write_that_only_borrowed_its_fence():
    with World() as world:
        a, b = (await world.start("a")).db, (await world.start("b")).db

        async def write_on():
            for n in range(100):
                await a.put("n", n)

        writing = asyncio.create_task(write_on())
        while not writing.done():
            async with a.lease("x"):
                await b.put("contending", 1)
        await writing


@virtual
async def test_a_write_that_a_block_ended_too_soon_to_wait_for_is_not_refused():
    with World() as world:
        a = await world.start("a")
        async with a.db.lease("x"):
            fences = contextvars.Context().run(ambient_fences, checkout_of(a))  # as on another thread
        assert fences
        await checkout_of(a).commit(build_request(put={"k": 1}), fences)
