"""A callable that keeps the GIL or blocks its event loop does not start twice, and harms no job beside it."""

import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from namespaces import in_namespaces
from shell import PATIENCE_S, until
from test_cli_runners import define, outcomes, script

from bucketlog.jobs.stand_in import _WAITING
from bucketlog_lab.store import Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a stand-in only on Linux")

# Its job reads a named pipe, in one call.
RUNNER = """
import asyncio, contextlib, ctypes, os, sys
import bucketlog

def block(library):
    pipe = os.open("gate", os.O_RDWR)
    with open("starts", "a") as starts:
        print("blocking", file=starts)
    library(None).read(pipe, ctypes.create_string_buffer(1), 1)
    return {"add": {"total": 1}}

async def blocks_the_loop(job):
    return block(ctypes.CDLL)

def keeps_the_gil(job):
    return block(ctypes.PyDLL)

async def blocks_the_loop_and_runs_on(job):
    block(ctypes.CDLL)
    while not os.path.exists("end"):
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(0.05)

def keeps_the_gil_again_and_again(job):
    with open("starts", "a") as starts:
        print("blocking", file=starts)
    while not os.path.exists("end"):
        ctypes.PyDLL(None).usleep(500_000)
    return {"add": {"total": 1}}

def forks_and_execs(job):
    if os.fork() == 0:
        block(ctypes.CDLL)
        os._exit(0)
    os.execvp("sleep", ["sleep", "600"])

async def main():
    async with bucketlog.aio.open() as db:
        function, timeout, limit = globals()[sys.argv[1]], float(sys.argv[2]), int(sys.argv[3]) or None
        job = bucketlog.JobDefinition(function=function, timeout=timeout, limit=limit)
        await db.work({"task": job, "ping": lambda job: None}, ttl=6, concurrency=2)

asyncio.run(main())
"""
# Its job `small` is under way when `hog` keeps the GIL, for that many seconds.
CROWDED_RUNNER = """
import ctypes, os, sys, threading, time
import bucketlog

has_hogged = threading.Event()

def hog(job):
    while not os.path.exists("started"):
        time.sleep(0.05)
    open("hogging", "w").close()
    ctypes.PyDLL(None).sleep(int(sys.argv[2]))
    has_hogged.set()

def small(job):
    open("started", "w").close()
    has_hogged.wait()

code = {"function": small} if sys.argv[1] == "callable" else {"command": ["sh", "-c", "touch started; sleep 600"]}
with bucketlog.open() as db:
    db.work({"hog": hog, "small": bucketlog.JobDefinition(**code, timeout=int(sys.argv[3]))}, ttl=4, concurrency=2)
"""
# Its job `victim` needs only one more turn of the loop when `culprit` blocks that.
CROWDED_LOOP = """
import asyncio, sys
import bucketlog

async def main():
    has_started, has_blocked = asyncio.Event(), asyncio.Event()

    async def block():
        await has_started.wait()
        has_blocked.set()
        open("gate").read()

    async def culprit(job):
        await (asyncio.create_task(block()) if sys.argv[1] == "in a task" else block())

    async def victim(job):
        has_started.set()
        await has_blocked.wait()

    jobs = {job.__name__: bucketlog.JobDefinition(function=job, timeout=8) for job in (culprit, victim)}
    async with bucketlog.aio.open() as db:
        await db.work(jobs, ttl=4, concurrency=2)

asyncio.run(main())
"""
# Its job `writer` blocks the loop with writes, while `locker` holds a lock.
WRITING_LOOP = """
import asyncio
import bucketlog

async def main():
    async with bucketlog.aio.open() as db:
        async def writer(job):
            with bucketlog.open() as blocking:
                while True:
                    blocking.put("k", 1)
                    open("started", "w").close()

        async def locker(job):
            async with db.lease("x", ttl=3):
                await db.jobs.submit("writer", "writer")
                await asyncio.sleep(600)

        jobs = {"writer": bucketlog.JobDefinition(function=writer, timeout=25, retries=1), "locker": locker}
        await db.work(jobs, ttl=3, concurrency=2)

asyncio.run(main())
"""
# Its loop runs late, and each renewal is slow but in time.
SLOW_RUNNER = """
import asyncio, time
import bucketlog
from bucketlog.leases.heartbeat import Heartbeat

async def renew_slowly(*arguments, renew=Heartbeat.renew):
    await asyncio.sleep(7)
    return await renew(*arguments)

async def task(job):
    for _ in range(55):
        time.sleep(0.5)
        await asyncio.sleep(0.01)

async def main():
    async with bucketlog.aio.open() as db:
        await db.work({"task": task}, ttl=24, max_jobs=1)

Heartbeat.renew = renew_slowly
asyncio.run(main())
"""
# It renews and regains nothing, but is not silent, as between calls that keep the GIL.
STARVED_RUNNER = """
import asyncio, contextlib, sys, time
import bucketlog
from bucketlog.leases.heartbeat import Heartbeat

async def main():
    async with bucketlog.aio.open() as db:
        async def task(job):
            async with db.lease("x", ttl=32) if sys.argv[1:] else contextlib.nullcontext():
                open("started", "w").close()
                time.sleep(600)

        await db.work({"task": task}, ttl=48)

Heartbeat.renew = lambda *_: asyncio.sleep(600)
asyncio.run(main())
"""
# A thread that is no job keeps the GIL.
HOSTED_RUNNER = """
import ctypes, threading
import bucketlog

def task(job):
    (hog := threading.Thread(target=ctypes.PyDLL(None).sleep, args=[27])).start()
    hog.join()

with bucketlog.open() as db:
    db.work({"task": bucketlog.JobDefinition(function=task, timeout=10)}, ttl=4)
"""
WITHOUT_SETSID = """
import os

def posix_spawn(*arguments, setsid=False, spawn=os.posix_spawn, **options):
    if setsid:
        raise NotImplementedError("posix_spawn: setsid unavailable on this platform")
    return spawn(*arguments, **options)

os.posix_spawn = posix_spawn
"""
# It adopts orphans, as a container's first process does.
BRIEF_RUNNER = """
import ctypes, os, time
import bucketlog

ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
with bucketlog.open() as db:
    db.jobs.submit("task")
    db.work({"task": lambda job: None}, max_jobs=1)
try:
    while True:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        time.sleep(0.05)
except ChildProcessError:
    pass
"""


def start_blocked(cli, teammate, function, timeout_s=3600, limit=0, prelude="", before=()):
    """Gives the blocked runner, and starts another beside it."""
    os.mkfifo(cli.folder / "gate")
    teammate.jobs.submit("task", "one")
    runner = cli.start(command=[*before, sys.executable, "-c", prelude + RUNNER, function, str(timeout_s), str(limit)])
    until(lambda: (cli.folder / "starts").exists() and starts(cli))
    define(cli, task=script("echo again >> starts"), other=script("true"))
    cli.start("work")
    return runner


def starts(cli):
    return (cli.folder / "starts").read_text().split()


def unblock(cli):
    (cli.folder / "gate").write_text("x")


def stand_ins(cli):
    def words(process):
        try:
            return (process / "cmdline").read_bytes() if (process / "cwd").samefile(cli.folder) else b""
        except OSError:
            return b""

    return [process for process in Path("/proc").glob("[0-9]*") if b"api.stand_in" in words(process)]


@pytest.mark.parametrize("prelude", ["", WITHOUT_SETSID], ids=["plain", "as on conda"])
def test_a_call_that_keeps_the_gil_costs_no_job(cli, teammate, prelude):
    runner = start_blocked(cli, teammate, "keeps_the_gil", prelude=prelude)
    assert teammate.jobs.wait("one", 25).state == "running"  # a takeover would have come by then
    unblock(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert (starts(cli), teammate.get("total").value, len(stand_ins(cli))) == (["blocking"], 1, 1)
    runner.kill()
    until(lambda: not stand_ins(cli))


def test_a_runner_has_a_stand_in_where_proc_shows_another_namespaces_ids(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil", before=in_namespaces("--pid", "--kill-child"))
    assert teammate.jobs.wait("one", 25).state == "running"  # a takeover would have come by then
    unblock(cli)
    assert (outcomes(teammate.jobs.wait("one", PATIENCE_S)), starts(cli)) == (["done"], ["blocking"])


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_stand_in_keeps_no_job_for_a_runner_that_is_paused_or_dead(cli, teammate, number):
    start_blocked(cli, teammate, "keeps_the_gil").send_signal(number)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]


def test_a_job_that_keeps_the_gil_can_be_cancelled(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil")
    teammate.jobs.cancel("one")
    until(lambda: outcomes(teammate.jobs.show("one")) == ["lost"])


def test_a_job_that_is_cancelled_as_it_keeps_the_gil_keeps_its_turn_under_a_limit(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil", limit=1)
    teammate.jobs.submit("task", "two")
    teammate.jobs.cancel("one")
    assert teammate.jobs.wait("two", 25).state == "pending"  # a takeover would have come by then
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)
    assert outcomes(teammate.jobs.show("one")) == ["cancelled"]


def test_a_job_that_blocks_its_runner_times_out_and_its_retry_waits_for_it(cli, teammate):
    start_blocked(cli, teammate, "blocks_the_loop", timeout_s=1)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    teammate.jobs.retry("one")
    teammate.jobs.submit("other", "behind")
    assert teammate.jobs.wait("behind", PATIENCE_S).state == "done"
    assert starts(cli) == ["blocking"] and not teammate.get("total").exists
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)
    assert not teammate.get("total").exists


def test_a_retry_still_waits_once_the_blocked_runner_has_woken(cli, teammate):
    start_blocked(cli, teammate, "blocks_the_loop_and_runs_on", timeout_s=1)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    teammate.jobs.retry("one")
    unblock(cli)
    teammate.jobs.submit("ping", "awake")
    assert teammate.jobs.wait("awake", PATIENCE_S).state == "done"
    assert teammate.jobs.wait("one", 8).state == "pending" and starts(cli) == ["blocking"]
    (cli.folder / "end").touch()
    until(lambda: len(starts(cli)) == 2)


@pytest.mark.parametrize("where", ["itself", "in a task"])
def test_of_several_jobs_only_the_one_that_blocks_the_loop_is_timed_out(cli, teammate, where):
    os.mkfifo(cli.folder / "gate")
    teammate.commit(submit=[{"name": name, "id": name} for name in ("victim", "culprit")])
    cli.start(command=[sys.executable, "-c", CROWDED_LOOP, where])
    assert outcomes(teammate.jobs.wait("culprit", PATIENCE_S)) == ["timeout"]
    assert teammate.jobs.wait("victim", 5).state == "running"
    unblock(cli)
    assert outcomes(teammate.jobs.wait("victim", PATIENCE_S)) == ["done"]


def lapse_leases(store, ttl_s):
    store.set_faults([Fault("outage")])
    time.sleep(ttl_s + 1)
    store.clear_faults()


def test_a_sole_job_that_blocks_the_loop_is_timed_out_though_an_outage_has_cost_its_lease(cli, teammate, store):
    start_blocked(cli, teammate, "blocks_the_loop", timeout_s=8)
    lapse_leases(store, ttl_s=6)
    assert outcomes(teammate.jobs.wait("one", 45)) == ["timeout"]  # before ten TTLs are up


def start_stuck(cli, teammate, store):
    teammate.jobs.submit("locker", "locker")
    cli.start(command=[sys.executable, "-c", WRITING_LOOP])
    until((cli.folder / "started").exists)
    lapse_leases(store, ttl_s=3)


def test_a_job_whose_blocking_write_hangs_its_loop_after_an_outage_is_taken_over(cli, teammate, store):
    start_stuck(cli, teammate, store)
    define(cli, writer=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("writer", PATIENCE_S)) == ["lost", "done"]


def test_a_stand_in_lets_go_of_a_lock_along_with_the_job_that_holds_it(cli, teammate, store):
    start_stuck(cli, teammate, store)
    cli("lock", "x", "-w", "100", "--", "true")


def test_a_job_that_keeps_the_gil_past_its_timeout_times_out_and_its_retry_waits_for_it(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil", timeout_s=3)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    teammate.jobs.retry("one")
    assert teammate.jobs.wait("one", 15).state == "pending" and starts(cli) == ["blocking"]
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)
    assert not teammate.get("total").exists


def test_a_series_of_calls_that_keep_the_gil_costs_no_job(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil_again_and_again")
    assert teammate.jobs.wait("one", 40).state == "running"  # a takeover would have come by then
    (cli.folder / "end").touch()
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert (starts(cli), teammate.get("total").value) == (["blocking"], 1)


def test_a_stand_in_leaves_renewals_alone_that_are_slow_but_in_time(cli, teammate):
    teammate.jobs.submit("task", "one")
    assert cli.start(command=[sys.executable, "-c", SLOW_RUNNER]).wait(PATIENCE_S) == 0
    assert outcomes(teammate.jobs.show("one")) == ["done"]
    assert "resume job one" not in [commit.message for commit in teammate.log(system=True)]


def start_starved(cli, teammate, *words):
    teammate.jobs.submit("task", "one")
    cli.start(*words, command=[sys.executable, "-c", STARVED_RUNNER])
    until((cli.folder / "started").exists)


def test_a_stand_in_does_not_leave_a_job_to_the_last_seconds_of_its_ttl(cli, teammate, store):
    start_starved(cli, teammate)
    define(cli, task=script("touch again"))
    cli.start("work", env=os.environ | store.environ("spare"))
    time.sleep(43)
    store.set_faults([Fault("slow_down", method="PUT", client="test")])
    time.sleep(25)  # a takeover would have come by then
    assert not (cli.folder / "again").exists()


def test_a_stand_in_keeps_a_jobs_lock_that_would_expire_before_the_job(cli, teammate):
    start_starved(cli, teammate, "with a lock")
    cli("lock", "x", "-w", "42", "--", "true", code=5)


def test_a_sole_job_is_not_timed_out_for_another_thread_that_keeps_the_gil(cli, teammate):
    teammate.jobs.submit("task", "one")
    cli.start(command=[sys.executable, "-c", HOSTED_RUNNER])
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]


def start_crowded(cli, teammate, kind, hog_s, timeout_s):
    teammate.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    cli.start(command=[sys.executable, "-c", CROWDED_RUNNER, kind, str(hog_s), str(timeout_s)])
    until((cli.folder / "hogging").exists)


def test_a_job_is_not_timed_out_for_a_neighbour_that_keeps_the_gil(cli, teammate):
    start_crowded(cli, teammate, "callable", hog_s=22, timeout_s=12)
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == ["done"]


def test_a_call_that_keeps_the_gil_beside_another_callable_costs_neither_job(cli, teammate):
    start_crowded(cli, teammate, "callable", hog_s=22, timeout_s=600)
    define(cli, hog=script("touch again"), small=script("touch again"))
    cli.start("work")
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in ("hog", "small")] == [["done"], ["done"]]
    assert not (cli.folder / "again").exists()


@pytest.mark.parametrize("kind", ["callable", "command"])
def test_the_other_jobs_of_a_runner_that_hangs_with_the_gil_are_taken_over(cli, teammate, kind):
    start_crowded(cli, teammate, kind, hog_s=600, timeout_s=600)
    define(cli, small=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == ["lost", "done"]


def test_a_runner_that_calls_exec_loses_its_job_though_its_fork_lives(cli, teammate):
    start_blocked(cli, teammate, "forks_and_execs")
    try:
        assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]
    finally:
        unblock(cli)


def test_a_runner_that_adopts_its_stand_in_leaves_no_zombie(cli, teammate):
    assert cli.start(command=[sys.executable, "-c", BRIEF_RUNNER]).wait(PATIENCE_S) == 0


def test_a_stand_in_that_is_dismissed_at_once_loads_nothing():
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs:
        ours.send(b"tick")
        first_stage = [sys.executable, "-ISc", _WAITING, "/bin/sh", "-c", "exit 7"]
        assert subprocess.run(first_stage, stdin=theirs).returncode == 7
        ours.shutdown(socket.SHUT_RDWR)
        assert subprocess.run(first_stage, stdin=theirs).returncode == 0
