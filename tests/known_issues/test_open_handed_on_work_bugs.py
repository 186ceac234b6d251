"""Open bugs in how a lease's block fences the work that it hands on."""

import os
import subprocess
import sys
import textwrap

import pytest
from open_bugs import comes_true, expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault

KEPT_SYSTEM = """
import functools, os, sys, bucketlog
put = functools.partial(os.system, f"{sys.executable} -m bucketlog put k 1")
with bucketlog.open() as db, db.lease("x"):
    db.break_lease("x")
    put()
"""


@open_bug("fences-08")
def test_a_program_that_is_started_by_a_system_kept_in_an_object_is_fenced(cli):
    _, errors = cli.start("-c", KEPT_SYSTEM, command=[sys.executable]).communicate(timeout=200)
    assert b"LeaseLost" in errors
    with bucketlog.open(cli.folder, max_staleness=0) as db:
        expect(not db.get("k").exists, "it saved a write after the lease was lost")


# Each program tries to put `k`, and prints how that ended.
PROGRAM = """
import asyncio, contextlib, gc, multiprocessing.pool, os, subprocess, sys, threading, bucketlog, bucketlog.aio

def put(_=None):
    try:
        with bucketlog.open() as db:
            db.put("k", 1)
        print("saved", flush=True)
    except bucketlog.LeaseLost:
        print("refused", flush=True)

if sys.argv[1:] == ["put"]:
    put()
elif __name__ == "__main__":
    db = bucketlog.open()
"""
CLEARED_VARIABLE = """
with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
    db.break_lease("x")
    orphan = f"while kill -0 $$; do sleep 0.1; done; exec env -u BUCKETLOG_FENCES {sys.executable} program.py put"
    os.system(f"({orphan}) &")
"""
TASK_AFTER_A_BREAK = """
async def items(db, closed):
    try:
        async with db.lease("x"):
            yield
    finally:
        closed.set()

async def later():
    put()

async def main():
    async with bucketlog.aio.open() as db:
        async for _ in items(db, closed := asyncio.Event()):
            break
        await closed.wait()
        await asyncio.create_task(later())

asyncio.run(main())
"""
UNFENCED_THREAD = """
if sys.argv[1:]:
    sys.stdin.read()
    with db.unfenced():
        (thread := threading.Thread(target=put)).start()
        thread.join()
else:
    with contextlib.suppress(ValueError), db.lease("x"):
        child = subprocess.Popen([sys.executable, "program.py", "child"], stdin=subprocess.PIPE)
        raise ValueError
    child.communicate()
"""
BOUND_EARLY = """
plain_map = multiprocessing.pool.Pool.map
multiprocessing.pool.Pool.map = lambda *args: plain_map(*args)
with multiprocessing.get_context("spawn").Pool(1) as pool:
    run = pool.map
    gc.freeze()
    with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
        db.break_lease("x")
        run(put, [1])
"""
FAKED_SYSTEM = """
os.system = lambda command: print("unchanged" if command == "make" else "changed")
with db.lease("x"):
    os.system("make")
"""
REUSED_WORKERS = """
import joblib
with contextlib.suppress(ValueError), db.lease("first"):
    joblib.Parallel(2)(joblib.delayed(abs)(n) for n in range(2))
    raise ValueError
with db.lease("second"):
    joblib.Parallel(2)([joblib.delayed(put)()])
"""


@pytest.fixture
def outcome(cli):
    def run(main, right, wrong):
        (cli.folder / "program.py").write_text(PROGRAM + textwrap.indent(main, "    "))
        printed, errors = cli.start("program.py", command=[sys.executable]).communicate(timeout=200)
        assert printed.decode().strip() in (right, wrong), errors
        expect(printed.decode().strip() == right, f"it was {wrong}")

    return run


@open_bug("handed-03")
def test_an_orphaned_program_that_clears_the_variable_is_fenced(outcome):
    outcome(CLEARED_VARIABLE, right="refused", wrong="saved")


@open_bug("handed-04")
def test_a_task_that_starts_after_a_break_out_of_a_generator_with_a_lease_can_write(outcome):
    outcome(TASK_AFTER_A_BREAK, right="saved", wrong="refused")


@open_bug("handed-05")
def test_a_thread_that_a_blocks_program_starts_unfenced_can_write(outcome):
    outcome(UNFENCED_THREAD, right="saved", wrong="refused")


@open_bug("handed-06")
def test_a_patched_method_that_was_looked_up_before_gc_freeze_and_the_first_lease_fences_its_work(outcome):
    outcome(BOUND_EARLY, right="refused", wrong="saved")


@open_bug("handed-08")
def test_a_faked_os_system_gets_the_command_as_given(outcome):
    outcome(FAKED_SYSTEM, right="unchanged", wrong="changed")


@open_bug("handed-11")
def test_joblibs_workers_can_write_after_an_earlier_block_has_raised(outcome):
    outcome(REUSED_WORKERS, right="saved", wrong="refused")


CLOSED_IN_ITS_RELEASE = """
import signal, subprocess, sys, bucketlog
db = bucketlog.open(follow=False)
signal.signal(signal.SIGTERM, lambda *_: db.close())
with db.lease("x"):
    late = "import bucketlog; open('gate').read(); bucketlog.open().put('k', 'old holder')"
    subprocess.Popen([sys.executable, "-c", late])
    print("held", flush=True)
    sys.stdin.read()
"""


@open_bug("coda-02", always_shows=False)
def test_a_release_that_close_overtakes_does_not_let_the_program_of_a_broken_lease_go(cli, store, url, tmp_path):
    os.mkfifo(gate := cli.folder / "gate")
    bucketlog.join(url, tmp_path / "other")
    options = {"command": [sys.executable], "stdin": subprocess.PIPE, "env": store.environ("holder")}
    holder = cli.start("-c", CLOSED_IN_ITS_RELEASE, **options)
    holder.stdout.readline()
    with bucketlog.open(tmp_path / "other", max_staleness=0) as other:
        store.set_faults([Fault("hang", client="holder")])
        other.break_lease("x")
        holder.stdin.close()
        comes_true(30, lambda: any(store.fired()))
        holder.terminate()
        holder.wait(120)
        store.clear_faults()
        gate.write_text("")
        holder.stdout.read()  # until the program has ended too
        expect(not other.get("k"), "the block's program wrote after its lease was broken")
