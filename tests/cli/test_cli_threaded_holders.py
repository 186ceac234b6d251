"""A Python program has a renewer keep its locks, for as long as it is running."""

import os
import signal
import sys

import pytest
from cli.renewers import await_renewals, renewer_of, renewers
from support.shell import PATIENCE_S, until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="there is a renewer only on Linux")

# A call that keeps the GIL stands in for any number of busy threads.
HOLDER = """
import ctypes, os, sys, threading, time
import bucketlog

def start_threads(count):
    for _ in range(int(count)):
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()

def wait_for_byte(library):
    library(None).read(pipe, ctypes.create_string_buffer(1), 1)

before, after, in_fork = sys.argv[1:]
pipe = os.open("gate", os.O_RDWR)
start_threads(before)
with bucketlog.open() as db, db.lease("x", ttl=9):
    start_threads(after)
    if int(in_fork) and os.fork() == 0:
        start_threads(in_fork)
        open("forked", "w").close()
        wait_for_byte(ctypes.CDLL)
        os._exit(0)
    open("held", "w").close()
    wait_for_byte(ctypes.CDLL)
    wait_for_byte(ctypes.PyDLL)
"""
BUSY_THREADS = """
import contextlib, ctypes, os, threading, time
import bucketlog

def take_turns_as_on_a_crowded_machine():
    busy.wait()
    while time.monotonic() < end:
        ctypes.PyDLL(None).usleep(100_000)

busy = threading.Event()
db, stack = bucketlog.open(), contextlib.ExitStack()
lease = stack.enter_context(db.lease("x", ttl=6))
*first, last = [threading.Thread(target=take_turns_as_on_a_crowded_machine) for _ in range(16)]
for thread in first:
    thread.start()
end = time.monotonic() + 8
busy.set()
last.start()
last.join()
print("lost" if lease.is_lost else "kept", flush=True)
os._exit(0)
"""
ONE_LONG_CALL = """
import ctypes, bucketlog
with bucketlog.open() as db, db.lease("x", ttl=3):
    ctypes.{library}(None).sleep(4)
    db.put("k", 1)
print("kept")
"""
UNDER_GEVENT = "from gevent import monkey; monkey.patch_all()" + ONE_LONG_CALL.format(library="CDLL")


def start(cli, before=0, after=0, in_fork=0):
    os.mkfifo(cli.folder / "gate")
    holder = cli.start(command=[sys.executable, "-c", HOLDER, str(before), str(after), str(in_fork)])
    until((cli.folder / "held").exists)
    return holder


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_lock_outlives_the_gil_if_many_threads_were_started(cli, store, url, when):
    holder = start(cli, **{when: 16})
    await_renewals(store, url, 3)
    (cli.folder / "gate").write_text("x")
    await_renewals(store, url)
    (cli.folder / "gate").write_text("x")
    assert holder.wait(PATIENCE_S) == 0
    until(lambda: not renewers(cli))


def test_a_stopped_program_loses_the_lock_that_its_renewer_kept(cli):
    holder = start(cli, after=16)
    renewer_of(cli)
    holder.send_signal(signal.SIGSTOP)
    cli("lock", "x", "-w", "100", "--", "true")


def test_a_fork_does_not_keep_its_dead_parents_lock(cli):
    holder = start(cli, after=8, in_fork=16)
    until((cli.folder / "forked").exists)
    renewer_of(cli)
    holder.kill()
    try:
        cli("lock", "x", "-w", "100", "--", "true")
        assert not renewers(cli)
    finally:
        (cli.folder / "gate").write_text("xxx")


@pytest.mark.parametrize(
    "program",
    [BUSY_THREADS, ONE_LONG_CALL.format(library="PyDLL"), UNDER_GEVENT],
    ids=["busy threads", "a call that keeps the GIL", "a greenlet that does not yield"],
)
def test_a_lock_outlives_work_that_starves_every_other_thread_from_the_start(cli, program):
    if "gevent" in program:
        pytest.importorskip("gevent")
    said, errors = cli.start(command=[sys.executable, "-c", program]).communicate(timeout=PATIENCE_S)
    assert said == b"kept\n", errors
