"""The timeouts of jobs that share a runner with code that keeps the GIL or blocks the loop."""

import sys

import pytest

RUNNER = """
import ctypes, threading, time
import bucketlog

has_started, has_hogged = threading.Event(), threading.Event()

def hog(job):
    has_started.wait()
    ctypes.PyDLL(None).sleep(14)
    has_hogged.set()

def small(job):
    has_started.set()
    has_hogged.wait()
    time.sleep(1)

with bucketlog.open() as db:
    db.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    jobs = {"hog": hog, "small": bucketlog.JobDefinition(function=small, timeout=12)}
    db.work(jobs, ttl=4, concurrency=2, until_idle=True)
    print(db.jobs.show("small").state)
"""
BLOCKED_RUNNER = """
import asyncio, os, sys, time
from bucketlog import JobDefinition, aio

def ended(job):
    open(job.id, "w").close()
    time.sleep(2)

def thread(job):
    open(job.id, "w").close()
    while not os.path.exists("end"):
        time.sleep(0.1)

async def held_up(job):
    open(job.id, "w").close()
    await is_free.wait()

async def block(job):
    while not os.path.exists("one"):
        await asyncio.sleep(0.05)
    time.sleep(int(sys.argv[3]))
    for _ in range(25):  # turns in which the runner sees what time it is
        await asyncio.sleep(0.1)
    is_free.set()
    open("end", "w").close()

async def main():
    functions = {"thread": thread, "ended": ended, "held_up": held_up, "wrapped": lambda job: held_up(job)}
    jobs = {name: JobDefinition(function=function, timeout=12) for name, function in functions.items()}
    script = "touch one; until [ -e end ]; do sleep 0.1; done"
    jobs["command"] = JobDefinition(command=["sh", "-c", script], timeout=12)
    async with aio.open() as db:
        await db.jobs.submit(sys.argv[1], "one")
        if sys.argv[2] == "a job":
            await db.jobs.submit("block")
            working = asyncio.create_task(db.work(jobs | {"block": block}, ttl=4, concurrency=2))
        else:
            working = asyncio.create_task(db.work(jobs, ttl=4))
            await block(None)
        print((await db.jobs.wait("one")).attempts[0].outcome, flush=True)
        os._exit(0)

is_free = asyncio.Event()
asyncio.run(main())
"""


def blocked_for(seconds, cli, *arguments):
    return cli.start(command=[sys.executable, "-c", BLOCKED_RUNNER, *arguments, str(seconds)]).communicate(timeout=200)


@pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")
def test_a_job_with_a_second_of_work_left_is_not_timed_out_for_a_neighbour_that_kept_the_gil(cli):
    printed, errors = cli.start(command=[sys.executable, "-c", RUNNER]).communicate(timeout=200)
    assert printed == b"done\n", errors


@pytest.mark.parametrize(
    ("kind", "outcome"), [("thread", b"timeout"), ("command", b"timeout"), ("ended", b"done"), ("held_up", b"done")]
)
@pytest.mark.parametrize("blocker", ["a job", "the program"])
def test_time_with_a_blocked_loop_counts_only_to_the_timeouts_of_jobs_that_ran_on(cli, blocker, kind, outcome):
    printed, errors = blocked_for(16, cli, kind, blocker)
    assert printed.strip() == outcome, errors


@pytest.mark.parametrize("kind", ["held_up", "wrapped"])
def test_a_sole_async_job_is_not_timed_out_for_a_task_of_the_program_that_blocks_the_loop(cli, kind):
    printed, errors = blocked_for(25, cli, kind, "the program")
    assert printed.strip() == b"done", errors
