"""A callable that keeps the GIL or blocks its event loop costs no job its lease, and still times out."""

import os
import signal
import sys
from pathlib import Path

import pytest
from shell import PATIENCE_S, until
from test_cli_runners import define, outcomes, script

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a stand-in only on Linux")

# Its job reads a named pipe, in one call.
RUNNER = """
import asyncio, ctypes, os, sys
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

async def main():
    async with bucketlog.aio.open() as db:
        job = bucketlog.JobDefinition(function=globals()[sys.argv[1]], timeout=float(sys.argv[2]))
        await db.work({"task": job}, ttl=6)

asyncio.run(main())
"""


def start_blocked(cli, teammate, function, timeout_s=3600):
    """Gives the blocked runner, and starts another beside it."""
    os.mkfifo(cli.folder / "gate")
    teammate.jobs.submit("task", "one")
    runner = cli.start(command=[sys.executable, "-c", RUNNER, function, str(timeout_s)])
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


def test_a_call_that_keeps_the_gil_costs_no_job(cli, teammate):
    runner = start_blocked(cli, teammate, "keeps_the_gil")
    assert teammate.jobs.wait("one", 25).state == "running"  # a takeover would have come by then
    unblock(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert (starts(cli), teammate.get("total").value, len(stand_ins(cli))) == (["blocking"], 1, 1)
    runner.kill()
    until(lambda: not stand_ins(cli))


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_stand_in_keeps_no_job_for_a_runner_that_is_paused_or_dead(cli, teammate, number):
    start_blocked(cli, teammate, "keeps_the_gil").send_signal(number)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]


def test_a_job_that_keeps_the_gil_can_be_cancelled(cli, teammate):
    start_blocked(cli, teammate, "keeps_the_gil")
    teammate.jobs.cancel("one")
    until(lambda: outcomes(teammate.jobs.show("one")) == ["lost"])


@pytest.mark.parametrize("function", ["blocks_the_loop", "keeps_the_gil"])
def test_a_job_that_blocks_its_runner_times_out_and_its_retry_waits_for_it(cli, teammate, function):
    start_blocked(cli, teammate, function, timeout_s=1)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["timeout"]
    teammate.jobs.retry("one")
    teammate.jobs.submit("other", "behind")
    assert teammate.jobs.wait("behind", PATIENCE_S).state == "done"
    assert starts(cli) == ["blocking"] and not teammate.get("total").exists
    unblock(cli)
    until(lambda: len(starts(cli)) == 2)
    assert not teammate.get("total").exists
