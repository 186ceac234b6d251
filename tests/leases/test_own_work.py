"""Nothing that a checkout does itself costs it a lease."""

import asyncio
import contextlib
import io
import json
import logging
import sys
import threading
import time

import pytest
from support.lease_stage import TTL, take, wait_for
from support.waiting import until

import bucketlog
from bucketlog import aio
from bucketlog.leases.heartbeat import Heartbeat
from bucketlog.supervisor.renewer import handle
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.store import Fault

SHORT_TTL = 5
LONG_S = 2.5 * SHORT_TTL  # past the time for which one reading of `head` is trusted


@pytest.fixture
def no_renewer(monkeypatch):
    """As on other systems than Linux, where a thread renews."""
    monkeypatch.setattr(handle, "_is_real", lambda checkout: False)


def test_a_lease_outlives_a_blocked_event_loop(url, tmp_path, no_renewer):
    """As while a huge commit is judged. A rival watches all the time."""

    async def hold():
        async with await aio.open(tmp_path) as db, db.lease("x", ttl=SHORT_TTL) as lease:
            with bucketlog.open(tmp_path) as rival, pytest.raises(bucketlog.LeaseHeld), rival.lease("x", wait=LONG_S):
                pytest.fail("it was taken from a live holder")
            await lease.put("k", 1)

    bucketlog.init(url, tmp_path)
    asyncio.run(hold())


def test_a_lease_outlives_a_blocked_log_handler(url, store, tmp_path, caplog, no_renewer):
    is_read, was_blocked = threading.Event(), threading.Event()

    class Unread(logging.Handler):
        def emit(self, record):
            was_blocked.set()
            is_read.wait()

    bucketlog.init(url, tmp_path)
    caplog.set_level(logging.DEBUG, "bucketlog")
    with bucketlog.open(tmp_path) as db, db.lease("x", ttl=SHORT_TTL) as lease:
        logging.getLogger("bucketlog").addHandler(handler := Unread())
        try:
            store.set_faults([Fault("slow_down", method="PUT", prefix=f"{url}/leases/", count=2)])
            time.sleep(LONG_S)
        finally:
            is_read.set()
            logging.getLogger("bucketlog").removeHandler(handler)
        assert was_blocked.is_set()
        lease.put("k", 1)


def test_leases_outlive_busy_threads_and_leave_the_interpreter_as_it_was(url, tmp_path):
    def spin(end):
        while time.monotonic() < end:
            sum(range(1000))

    bucketlog.init(url, tmp_path)
    interval_s = sys.getswitchinterval()
    with bucketlog.open(tmp_path) as db, contextlib.ExitStack() as stack:
        leases = [stack.enter_context(db.lease(f"x{n}")) for n in range(16)]
        threads = [threading.Thread(target=spin, args=(time.monotonic() + TTL + 5,)) for _ in range(48)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        assert [lease.name for lease in leases if lease.is_lost] == []
    until(lambda: sys.getswitchinterval() == interval_s)


def test_a_thread_that_renews_shortens_the_others_turns_only_meanwhile(url, tmp_path, monkeypatch, no_renewer):
    def note_interval(*arguments, renew=Heartbeat.renew):
        intervals_s.append(sys.getswitchinterval())
        return renew(*arguments)

    bucketlog.init(url, tmp_path)
    usual_s, intervals_s = sys.getswitchinterval(), []
    monkeypatch.setattr(Heartbeat, "renew", note_interval)
    with bucketlog.open(tmp_path) as db, db.lease("x"):
        until(lambda: intervals_s, limit_s=4 * TTL)
        until(lambda: sys.getswitchinterval() == usual_s, limit_s=4 * TTL)
    assert intervals_s[0] < usual_s / 10


async def stall_behind_an_import(world, a, b):
    """The import forces a restore on `a`, whose link is slow."""
    slow_link = world.bucket.inject("drip_body", "GET", "lineages/", client="a", seconds=10 * TTL)
    lines = "".join(json.dumps({"key": f"k{n}", "value": n}) + "\n" for n in range(500))
    await b.run(b.db.import_file(io.BytesIO(lines.encode())))
    await slow_link.reached()


@virtual
async def test_a_lease_outlives_a_slow_restore():
    with World(tuning=Tuning(import_commit_bytes=100)) as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        rival = wait_for(b)
        await stall_behind_an_import(world, a, b)
        await asyncio.sleep(5 * TTL)
        assert a.db.position.commit < b.db.position.commit
        assert not lease.is_lost and not rival.done()
        world.bucket.heal()
        await asyncio.sleep(10 * TTL)
        await a.run(lease.release())
        await rival


@pytest.mark.parametrize(("reset", "is_kept"), [("rewind", True), ("recover", False)])
@virtual
async def test_a_holder_that_is_restoring_still_tells_a_recovery_from_a_rewind(reset, is_kept):
    with World(tuning=Tuning(import_commit_bytes=100)) as world:
        a, b = await world.start("a"), await world.start("b")
        saved = await b.run(b.db.put("k", 1))
        lease = await take(a)
        await stall_behind_an_import(world, a, b)
        if reset == "rewind":
            await b.run(b.db.rewind(saved.commit))
        else:
            world.bucket.write("head", b"damaged")
            await b.run(aio.recover(b.machine.path, environment=b.env, bucket=b.bucket))
        await asyncio.sleep(2 * TTL)
        assert lease.is_lost != is_kept
