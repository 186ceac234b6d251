"""A callable that keeps the GIL or blocks its event loop does not start twice, and harms no job beside it."""

import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from cli.renewers import HUNG_AFTER_ITS_COMMANDS, lapse_leases, renewers
from cli.runners import define, outcomes, script
from support.namespaces import in_namespaces
from support.shell import PATIENCE_S, until

from bucketlog.supervisor.watchdog.family import read_process
from bucketlog_lab.store import Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")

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
        job = bucketlog.JobDefinition(function=function, timeout=timeout, limit=limit, **globals().get("MORE", {}))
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
# Its job `hog` reads a named pipe in one call, on the loop, once the command `small` is under way.
HUNG_RUNNER = """
import asyncio, ctypes, os, sys
import bucketlog

async def hog(job):
    while not os.path.exists("steps"):
        await asyncio.sleep(0.05)
    pipe = os.open("gate", os.O_RDWR)
    open("hogging", "w").close()
    getattr(ctypes, sys.argv[1])(None).read(pipe, ctypes.create_string_buffer(1), 1)

async def main():
    small = bucketlog.JobDefinition(command=["sh", "-c", "while echo >> steps; do sleep 0.05; done"])
    async with bucketlog.aio.open() as db:
        await db.work({"hog": hog, "small": small}, ttl=4, concurrency=2, max_jobs=2)

asyncio.run(main())
"""
# A block starts its thread, and ends once `hog` has blocked the loop. Then its command ends.
HUNG_IN_A_BLOCKS_THREAD = """
import asyncio, contextlib, os, sys, threading, time
import bucketlog

is_hung = threading.Event()

async def hog(job):
    while not os.path.exists("started"):
        await asyncio.sleep(0.05)
    is_hung.set()
    time.sleep(600)

async def main():
    small = bucketlog.JobDefinition(command=["sh", "-c", "touch started; until [ -e left ]; do sleep 0.05; done"])
    async with bucketlog.aio.open() as db:
        await db.work({"hog": hog, "small": small}, ttl=4, concurrency=2)

with bucketlog.open() as db:
    with contextlib.suppress(bucketlog.LeaseLost), db.lease("startup"):
        threading.Thread(target=lambda: asyncio.run(main())).start()
        is_hung.wait()
        if sys.argv[1] == "lost":
            db.break_lease("startup")
    open("left", "w").close()
    time.sleep(600)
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
# Its loop runs late.
SLOW_RUNNER = """
import asyncio, time
import bucketlog

async def task(job):
    for _ in range(55):
        time.sleep(0.5)
        await asyncio.sleep(0.01)

async def main():
    async with bucketlog.aio.open() as db:
        await db.work({"task": task}, ttl=24, max_jobs=1)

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
# Its job keeps the GIL until it reads from a named pipe, and then outlives the call of `work`.
RETURNING_RUNNER = """
import ctypes, os, time
import bucketlog

def task(job):
    ctypes.PyDLL(None).read(os.open("gate", os.O_RDWR), ctypes.create_string_buffer(1), 1)
    while not os.path.exists("end"):
        time.sleep(0.05)

with bucketlog.open() as db:
    db.work({"task": bucketlog.JobDefinition(function=task, timeout=1, limit=1)}, ttl=4, max_jobs=1)
    open("returned", "w").close()
    time.sleep(600)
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


@pytest.mark.parametrize("prelude", ["", "import os; del os.memfd_create"], ids=["plain", "as on conda"])
def test_a_call_that_keeps_the_gil_costs_no_job(cli, teammate, prelude):
    runner = start_blocked(cli, teammate, "keeps_the_gil", prelude=prelude)
    assert teammate.jobs.wait("one", 25).state == "running"  # a takeover would have come by then
    unblock(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert (starts(cli), teammate.get("total").value, len(renewers(cli))) == (["blocking"], 1, 1)
    runner.kill()
    until(lambda: not renewers(cli))


def test_a_runner_has_a_renewer_where_proc_shows_another_namespaces_ids(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil", before=in_namespaces("--pid", "--kill-child"))
    assert teammate.jobs.wait("one", 25).state == "running"  # a takeover would have come by then
    unblock(cli)
    assert (outcomes(teammate.jobs.wait("one", PATIENCE_S)), starts(cli)) == (["done"], ["blocking"])


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_renewer_keeps_no_job_for_a_runner_that_is_paused_or_dead(cli, teammate, number):
    start_blocked(cli, teammate, "keeps_the_gil").send_signal(number)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]


def test_a_job_that_keeps_the_gil_can_be_cancelled(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil")
    teammate.jobs.cancel("one")
    teammate.jobs.submit("other", "behind")
    assert teammate.jobs.wait("behind", PATIENCE_S).state == "done"
    unblock(cli)
    until(lambda: outcomes(teammate.jobs.show("one")) == ["cancelled"])
    assert starts(cli) == ["blocking"] and not teammate.get("total").exists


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


def test_a_job_that_blocks_its_runner_saves_nothing_though_it_has_a_retry(cli, teammate):
    start_blocked(cli, teammate, "blocks_the_loop", timeout_s=1, prelude="MORE = dict(retries=1, backoff=3600)")
    until(lambda: outcomes(teammate.jobs.show("one")) == ["timeout"])
    assert teammate.jobs.show("one").due_at
    teammate.jobs.retry("one")  # which ends its backoff
    teammate.jobs.submit("other", "behind")
    assert teammate.jobs.wait("behind", PATIENCE_S).state == "done" and starts(cli) == ["blocking"]
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)
    assert not teammate.get("total").exists


def test_a_job_that_blocks_its_runner_times_out_and_keeps_its_turn_under_a_limit(cli, teammate):
    start_blocked(cli, teammate, "blocks_the_loop", timeout_s=1, limit=1)
    teammate.jobs.submit("task", "two")
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    assert teammate.jobs.wait("two", 8).state == "pending" and starts(cli) == ["blocking"]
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


def test_a_sole_job_that_blocks_the_loop_is_timed_out_though_an_outage_has_cost_its_lease(cli, teammate, store):
    start_blocked(cli, teammate, "blocks_the_loop", timeout_s=8)
    lapse_leases(store, ttl_s=6)
    assert outcomes(teammate.jobs.wait("one", 45)) == ["timeout"]  # before ten TTLs are up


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


def test_renewals_that_are_slow_but_in_time_cost_no_lease(cli, teammate, store, url):
    store.set_faults([Fault("latency", method="PUT", prefix=f"{url}/leases/", seconds=7)])
    teammate.jobs.submit("task", "one")
    assert cli.start(command=[sys.executable, "-c", SLOW_RUNNER]).wait(PATIENCE_S) == 0
    assert outcomes(teammate.jobs.show("one")) == ["done"]
    assert "resume job one" not in [commit.message for commit in teammate.log(system=True)]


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


@pytest.mark.parametrize("library", ["PyDLL", "CDLL"], ids=["with the GIL", "in its loop"])
def test_the_commands_of_a_runner_that_hangs_are_taken_over_and_never_woken(cli, teammate, library):
    os.mkfifo(cli.folder / "gate")
    teammate.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    runner = cli.start(command=[sys.executable, "-c", HUNG_RUNNER, library])
    until((cli.folder / "hogging").exists)
    define(cli, hog=script("touch again"), small=script("cp steps steps-before"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == ["lost", "done"]
    unblock(cli)
    assert runner.wait(PATIENCE_S) == 0 and outcomes(teammate.jobs.show("hog")) == ["done"]
    assert (cli.folder / "steps").read_text() == (cli.folder / "steps-before").read_text()


@pytest.mark.parametrize("library", ["PyDLL", "CDLL"], ids=["with the GIL", "in its loop"])
def test_commands_that_have_ended_in_a_runner_that_hangs_are_saved_and_start_no_more(cli, teammate, library):
    os.mkfifo(cli.folder / "gate")
    results = {
        "sound": {"add": {"total": 1}, "submit": [{"name": "next", "id": "next"}]},
        "failing": {"fail": "swordfish is wrong"},
        "refused": {"add": {"text": 1}},
    }
    small = [{"name": "small", "id": id, "args": result} for id, result in results.items()]
    teammate.commit(put={"text": "a"}, submit=[{"name": "hog"}, *small])
    runner = cli.start(command=[sys.executable, "-c", HUNG_AFTER_ITS_COMMANDS, library])
    until((cli.folder / "hogging").exists)
    define(cli, small=script("touch again"), next=script("true"))
    cli.start("work")
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in results] == [["done"], ["failed"], ["failed"]]
    assert teammate.jobs.show("failing").attempts[0].error == "*** is wrong"
    assert teammate.jobs.wait("next", PATIENCE_S).state == "done"
    unblock(cli)
    assert b"done=2, failed=2, lost=0" in runner.communicate(timeout=PATIENCE_S)[0]
    assert teammate.get("total").value == 1 and not (cli.folder / "again").exists()


@pytest.mark.parametrize(("ending", "expected"), [("held", ["done"]), ("lost", ["lost", "done"])])
def test_a_hung_runners_result_is_saved_unless_the_block_that_started_it_was_lost(cli, teammate, ending, expected):
    teammate.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    cli.start(command=[sys.executable, "-c", HUNG_IN_A_BLOCKS_THREAD, ending])
    until((cli.folder / "left").exists)
    define(cli, small=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == expected


def start_timed_out_under_a_limit(cli, teammate):
    runner = start_blocked(cli, teammate, "blocks_the_loop", timeout_s=1, limit=1)
    teammate.jobs.submit("task", "two")
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    return runner


def test_a_job_that_was_timed_out_from_outside_keeps_its_turn_though_the_renewer_dies(cli, teammate):
    start_timed_out_under_a_limit(cli, teammate)
    [renewer] = renewers(cli)
    os.kill(int(renewer.name), signal.SIGKILL)
    assert teammate.jobs.wait("two", 15).state == "pending" and starts(cli) == ["blocking"]
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_job_that_was_timed_out_from_outside_keeps_no_turn_for_a_paused_or_dead_runner(cli, teammate, number):
    start_timed_out_under_a_limit(cli, teammate).send_signal(number)
    assert teammate.jobs.wait("two", PATIENCE_S).state == "done"


def test_a_job_that_was_timed_out_from_outside_is_marked_again_after_a_pause(cli, teammate):
    runner = start_blocked(cli, teammate, "blocks_the_loop", timeout_s=1, limit=1)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    runner.send_signal(signal.SIGSTOP)
    teammate.jobs.submit("task", "meanwhile")
    assert teammate.jobs.wait("meanwhile", PATIENCE_S).state == "done"
    runner.send_signal(signal.SIGCONT)
    until(lambda: [lease.name for lease in teammate.leases()] == ["code of job one"])
    until(lambda: "count the code of job one" in [commit.message for commit in teammate.log(system=True)])
    teammate.jobs.submit("task", "two")
    assert teammate.jobs.wait("two", 5).state == "pending"
    unblock(cli)
    assert teammate.jobs.wait("two", PATIENCE_S).has_ended


def test_a_signal_to_a_hung_runners_whole_service_fails_no_command(cli, teammate):
    os.mkfifo(cli.folder / "gate")
    teammate.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    service = [cli.start(command=[sys.executable, "-c", HUNG_RUNNER, "CDLL"]).pid]
    until((cli.folder / "hogging").exists)
    processes = list(filter(None, (read_process(int(path.name)) for path in Path("/proc").glob("[0-9]*"))))
    for pid in service:
        service += [process.pid for process in processes if process.parent == pid]
    for pid in service[1:]:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    define(cli, small=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == ["stopped", "done"]


def test_a_thread_that_was_timed_out_from_outside_keeps_its_turn_once_work_has_returned(cli, teammate):
    os.mkfifo(cli.folder / "gate")
    teammate.jobs.submit("task", "one")
    cli.start(command=[sys.executable, "-c", RETURNING_RUNNER])
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    teammate.jobs.submit("task", "two")
    define(cli, task=script("true"))
    cli.start("work")
    unblock(cli)
    until((cli.folder / "returned").exists)
    assert teammate.jobs.wait("two", 10).state == "pending"
    (cli.folder / "end").touch()
    assert teammate.jobs.wait("two", PATIENCE_S).state == "done"


def test_a_call_that_keeps_the_gil_for_over_ten_ttls_starts_no_callable_again(cli, teammate):
    start_crowded(cli, teammate, "callable", hog_s=600, timeout_s=600)
    define(cli, hog=script("touch again"), small=script("touch again"))
    cli.start("work")
    assert teammate.jobs.wait("small", 55).state == "running"
    assert not (cli.folder / "again").exists()


def test_a_timeout_ends_a_callable_whose_runner_hangs_with_the_gil_and_no_job_beside_it(cli, teammate):
    start_crowded(cli, teammate, "callable", hog_s=600, timeout_s=12)
    assert outcomes(teammate.jobs.wait("small", PATIENCE_S)) == ["timeout"]
    assert outcomes(teammate.jobs.show("hog")) == ["running"]


def test_a_runner_that_calls_exec_loses_its_job_though_its_fork_lives(cli, teammate):
    start_blocked(cli, teammate, "forks_and_execs")
    try:
        assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]
    finally:
        unblock(cli)


def test_a_runner_that_adopts_its_renewer_leaves_no_zombie(cli, teammate):
    assert cli.start(command=[sys.executable, "-c", BRIEF_RUNNER]).wait(PATIENCE_S) == 0
