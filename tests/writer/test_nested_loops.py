"""`nest_asyncio` replaces `run_until_complete` for the whole process, so each program here has its own."""

import subprocess
import sys

import pytest

import bucketlog

pytestmark = pytest.mark.skipif(sys.version_info >= (3, 14), reason="nest_asyncio loses the current task")

SETUP = """
import asyncio, signal, sys
import bucketlog, nest_asyncio
from bucketlog import aio
from bucketlog.replica.replica import Replica

async def held(*arguments, swap=Replica.swap):
    if asyncio.get_running_loop() is loop and at_first_swap:
        loop.call_soon(at_first_swap.pop())
        await resumed.wait()
    return await swap(*arguments)

async def opened():
    return await aio.open(sys.argv[1])

def ctrl_c_in(work):
    at_first_swap.append(lambda: signal.raise_signal(signal.SIGINT))
    try:
        loop.run_until_complete(task := loop.create_task(work))
    except KeyboardInterrupt as error:
        resumed.set()
        return task, error

def report(task):
    loop.run_until_complete(asyncio.wait([task]))
    print(type(task.exception() or task.result()).__name__, blocking.get("k").value)

async def in_a_cell():
    main()

signal.signal(signal.SIGINT, signal.default_int_handler)
asyncio.set_event_loop(loop := asyncio.new_event_loop())
nest_asyncio.apply()
Replica.swap, at_first_swap, resumed = held, [], asyncio.Event()
db, blocking = loop.run_until_complete(opened()), bucketlog.open(sys.argv[1], max_staleness=0)
blocking.put("k", "old")
blocking.put("k", "before")
"""
PROGRAMS = {
    "a later write overtakes an interrupted rewind": (
        """
def main():
    task, _ = ctrl_c_in(db.rewind(1))
    blocking.put("k", "later")
    report(task)
""",
        "Unavailable later",
    ),
    "a write on its loop waits for it": (
        """
def main():
    task, _ = ctrl_c_in(db.rewind(1))
    loop.run_until_complete(db.put("k", "later"))
    report(task)
""",
        "Saved later",
    ),
    "the handle of an interrupted write settles it": (
        """
def main():
    handle = db.write()
    task, _ = ctrl_c_in(handle.put("k", "running"))
    is_saved = loop.run_until_complete(handle.settle()).saved
    loop.run_until_complete(asyncio.wait([task]))
    print(is_saved == (blocking.get("k").value == "running") == (not task.exception()))
""",
        "True",
    ),
    "a rewind that was only blocked goes on, in a nested run too": (
        """
async def block_it():
    is_held = asyncio.Event()
    at_first_swap.append(is_held.set)
    task = loop.create_task(db.rewind(1))
    await is_held.wait()
    blocking.put("k", "beside")
    resumed.set()
    report(task)

def main():
    loop.run_until_complete(block_it())
""",
        "Saved old",
    ),
    "a write does not wait for a call of the run around it": (
        """
async def write_inside():
    async def add_once_resumed(tx):
        await resumed.wait()
        tx.add("n", 1)

    transaction = loop.create_task(db.transact(add_once_resumed))
    await asyncio.sleep(0)
    report(loop.create_task(db.put("k", "inside")))
    resumed.set()
    await transaction

def main():
    loop.run_until_complete(write_inside())
""",
        "Saved inside",
    ),
}


@pytest.mark.parametrize("start", ["main()", "loop.run_until_complete(in_a_cell())"], ids=["script", "notebook"])
@pytest.mark.parametrize(("program", "expected"), PROGRAMS.values(), ids=PROGRAMS)
def test_writes_stay_in_order_under_nest_asyncio(url, tmp_path, program, expected, start):
    bucketlog.init(url, tmp_path)
    source = f"{SETUP}{program}\n{start}\nloop.run_until_complete(db.close())"
    ended = subprocess.run([sys.executable, "-c", source, tmp_path], capture_output=True, text=True, check=False)
    assert (ended.returncode, ended.stdout.strip()) == (0, expected), ended.stderr
