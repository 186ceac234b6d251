"""Open bugs in which a sound job fails, is started again, or runs beside itself."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from open_bugs import comes_true, expect, open_bug
from support.job_world import (
    Starts,
    outcomes,
    outcomes_of_a_job_that_writes_while_nobody_can_commit,
    start_runner,
    until,
)

import bucketlog
from bucketlog import DiskError
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import true_time, virtual

BESIDE_A_HOG = """
import ctypes, threading
import bucketlog

def hog():
    started.wait()
    ctypes.PyDLL(None).sleep(300)

def task(job):
    started.set()
    threading.Event().wait(0.5)

started = threading.Event()
threading.Thread(target=hog).start()
with bucketlog.open() as db:
    db.work({"task": bucketlog.JobDefinition(function=task, timeout=5)}, ttl=3)
"""

WITHOUT_A_RENEWER = """
import ctypes
import bucketlog

def task(job):
    input()
    (libc := ctypes.PyDLL(None)).write(1, b"started\\n", 8)
    libc.sleep(300)

with bucketlog.open() as db:
    db.work({"task": task}, ttl=3)
"""


@open_bug("standin-02")
@pytest.mark.parametrize("after", ["a closed database", "a lost lease"])
@virtual
async def test_a_job_does_not_start_beside_its_code_that_cannot_be_stopped(world, after):
    starts = []

    async def stubborn(_):
        starts.append(true_time())
        while true_time() < starts[0] + 200:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)

    db, jobs = (await world.start("director", max_staleness=0)).db, {"job": stubborn}
    holder = await start_runner(world, "holder", jobs, ttl=10)
    await db.jobs.submit("job", "one")
    await until(lambda: starts)
    await start_runner(world, "other", jobs, ttl=10)
    if after == "a lost lease":
        world.bucket.inject("outage", client="holder")
    else:
        await db.jobs.cancel("one")
        await asyncio.sleep(15)
        await db.jobs.retry("one")
        holder.control.drain()
        await holder.working
        holder.spawn(holder.db.close())
    await asyncio.sleep(250)
    expect(starts[1] >= starts[0] + 200, "two starts of one job ran at once")


@open_bug("hang-15")
@virtual
async def test_a_job_that_has_ended_on_a_disk_that_stays_full_is_not_started_again(world, monkeypatch):
    def refuse(*_, **__):
        raise DiskError("The disk is full.")

    db, starts = (await world.start("director", max_staleness=0)).db, Starts()
    await db.jobs.submit("job", "one", {"seconds": 10})
    holder = await start_runner(world, "holder", starts.definition(), ttl=10)
    await until(lambda: starts)
    await start_runner(world, "heir", starts.definition(), ttl=10)
    with monkeypatch.context() as patch:
        patch.setattr(checkout_of(holder.db)._local, "append", refuse)
        await db.put("k", 1)
        await asyncio.sleep(300)
    assert (await db.jobs.wait("one", timeout=60)).state == "done"
    expect(len(starts) == 1, "it ran twice")


@open_bug("wraps-02")
@pytest.mark.skipif(sys.platform != "linux", reason="only there has a runner a renewer")
def test_a_job_is_not_timed_out_for_another_thread_that_keeps_the_gil_for_ten_ttls(cli):
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("task", "one")
        cli.start(command=[sys.executable, "-c", BESIDE_A_HOG])
        expect("timeout" not in outcomes(db.jobs.wait("one", 120)), "a job of half a second was timed out")


def renewers(cli):
    """The ids of those that run in its folder."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cwd").samefile(cli.folder) and b"renewer.serving" in (process / "cmdline").read_bytes():
                found.append(int(process.name))
    return found


@open_bug("renewer-03")
@pytest.mark.skipif(sys.platform != "linux", reason="only there has a runner a renewer")
def test_a_job_that_keeps_the_gil_is_not_started_again_if_its_renewer_is_killed(cli):
    (cli.folder / "runner.py").write_text(WITHOUT_A_RENEWER)
    (cli.folder / "bucketlog.toml").write_text('[jobs.task]\ncommand = ["touch", "again"]\n')
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("task", "one")
    runner = cli.start("runner.py", command=[sys.executable], stdin=subprocess.PIPE, bufsize=0)
    assert comes_true(120, lambda: len(renewers(cli)) == 1)
    runner.stdin.write(b"go\n")
    assert runner.stdout.readline()
    for renewer in renewers(cli):
        with suppress(ProcessLookupError):
            os.kill(renewer, signal.SIGKILL)
    cli.start("work")
    is_started_again = comes_true(25, (cli.folder / "again").exists)
    assert runner.poll() is None
    expect(not is_started_again, "it started beside its first run")


@open_bug("spell-02")
@virtual
async def test_a_jobs_write_sits_out_any_outage_of_commits_alone(world):
    ended = await outcomes_of_a_job_that_writes_while_nobody_can_commit(world, "internal", 900)
    expect(ended == ["done"], f"its attempts ended as {ended}")
