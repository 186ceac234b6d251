"""Open bugs of jobs whose Python code blocks its runner."""

import os
import sys
import time

import pytest
from cli.shell import until
from namespaces import in_namespaces
from open_bugs import comes_true, expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault

RUNNER = """
import asyncio, ctypes, pathlib
import bucketlog

def keeps_the_gil(job):
    pathlib.Path("started").touch()
    while True:
        ctypes.PyDLL(None).sleep(job.args)  # as a long sort or regular expression does

async def main():
    async with bucketlog.aio.open() as db:
        async def neighbour(job):
            await db.jobs.submit("job", id="x", args=300)
            await asyncio.sleep(300)

        job = bucketlog.JobDefinition(function=keeps_the_gil, timeout=3600)
        await db.work({"job": job, "neighbour": neighbour}, ttl=3, concurrency=2)

asyncio.run(main())
"""
LOCKING_RUNNER = """
import ctypes, pathlib
import bucketlog

def keeps_the_gil(job):
    with db.lease("x", ttl=3):
        pathlib.Path("started").touch()
        ctypes.PyDLL(None).sleep(300)

with bucketlog.open() as db:
    db.work({"job": keeps_the_gil})
"""
WAITING_RUNNER = """
import contextlib, os, pathlib
import bucketlog

def waits(job):
    pathlib.Path("started").touch()
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()

with bucketlog.open() as db:
    db.work({"job": waits})
"""
# It renews nothing, but is not silent, as between calls that keep the GIL.
STARVED_RUNNER = """
import asyncio, pathlib, time
import bucketlog
from bucketlog.leases.heartbeat import Heartbeat

async def job(job):
    pathlib.Path("started").touch()
    time.sleep(300)

async def main():
    async with bucketlog.aio.open() as db:
        await db.work({"job": job}, ttl=48)

Heartbeat.renew = lambda *_: asyncio.sleep(300)
asyncio.run(main())
"""
TWIN_RUNNER = """
import ctypes, pathlib, sys, time
import bucketlog

def locks(job):
    with db.lease("x", ttl=9):
        pathlib.Path("locks").touch()
        time.sleep(300)

def hogs(job):
    pathlib.Path("hogs").touch()
    ctypes.PyDLL(None).sleep(300)

with bucketlog.open() as db:
    db.work({sys.argv[1]: globals()[sys.argv[1]]}, ttl=3)
"""


@pytest.fixture
def db(cli):
    with bucketlog.open(cli.folder) as db:
        yield db


@open_bug("job-10", always_shows=False)
def test_a_call_that_keeps_the_gil_beside_another_callable_costs_no_lease(cli, db):
    db.jobs.submit("neighbour")
    cli.start(command=[sys.executable, "-c", RUNNER])
    until((cli.folder / "started").exists)
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["touch", "again"]\n')
    cli.start("work")
    expect(not comes_true(90, (cli.folder / "again").exists), "the job started again beside its first run")


@open_bug("shift-01", always_shows=False)
def test_a_call_that_keeps_the_gil_costs_a_job_no_lock_with_a_shorter_ttl(cli, db):
    db.jobs.submit("job")
    cli.start(command=[sys.executable, "-c", LOCKING_RUNNER])
    until((cli.folder / "started").exists)
    expect(cli.start("lock", "x", "-w", "30", "--", "true").wait() != 0, "another took the lock during the job's block")


@open_bug("relief-05", always_shows=False)
def test_an_outage_shorter_than_the_ttl_costs_a_starved_runner_no_job(cli, db, store):
    db.jobs.submit("job")
    cli.start(command=[sys.executable, "-c", STARVED_RUNNER])
    until((cli.folder / "started").exists)
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["touch", "again"]\n')
    cli.start("work", env=os.environ | store.environ("spare"))
    time.sleep(33)
    store.set_faults([Fault("outage", client="test")])
    expect(not comes_true(38, (cli.folder / "again").exists), "the job started again beside its first run")


@open_bug("relief-03", always_shows=False)
def test_a_stand_in_keeps_no_lock_of_a_dead_runner_that_had_the_same_process_id(cli, db):
    def start(how):
        db.jobs.submit(how)
        runner = cli.start(command=[*in_namespaces("--pid", "--kill-child"), sys.executable, "-c", TWIN_RUNNER, how])
        until((cli.folder / how).exists)
        return runner

    locker, _ = start("locks"), start("hogs")
    locker.kill()
    expect(cli.start("lock", "x", "-w", "50", "--", "true").wait() == 0, "the dead runner's lock was kept")


@open_bug("relief-04", always_shows=False)
def test_a_job_can_wait_for_all_children_of_a_runner_that_is_process_1(cli, db):
    db.jobs.submit("job", "one")
    cli.start(command=[*in_namespaces("--pid", "--kill-child"), sys.executable, "-c", WAITING_RUNNER])
    until((cli.folder / "started").exists)
    expect(db.jobs.wait("one", 20).state == "done", "it waits for the stand-in")
