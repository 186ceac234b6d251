"""Open bugs that take real processes, signals or users."""

import sys
import time

from cli.shell import until
from open_bugs import comes_true, expect, open_bug

import bucketlog

BLOCKING_RUNNER = """
import asyncio, pathlib, time
import bucketlog

async def job(_):
    pathlib.Path("started").touch()
    time.sleep(300)

async def main():
    async with bucketlog.aio.open() as db:
        await db.work({"job": bucketlog.JobDefinition(function=job, timeout=1)}, ttl=3)

asyncio.run(main())
"""
RUNNER_THAT_KEEPS_THE_GIL = """
import ctypes, pathlib
import bucketlog

def job(_):
    pathlib.Path("started").touch()
    ctypes.PyDLL(None).sleep(300)  # as a long sort or regular expression does

with bucketlog.open() as db:
    db.work({"job": job}, ttl=3)
"""


@open_bug("hang-17", always_shows=False)
def test_an_async_job_that_blocks_its_loop_times_out(cli):
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", id="x")
        cli.start(command=[sys.executable, "-c", BLOCKING_RUNNER])
        until((cli.folder / "started").exists)
        (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["true"]\n')
        cli.start("work", "--ttl", "3")
        expect(comes_true(20, lambda: db.jobs.show("x").has_ended), "20 s into a timeout of 1 s, it is still running")


@open_bug("job-10", always_shows=False)
def test_a_call_that_keeps_the_gil_costs_no_lease(cli):
    cli("job", "submit", "job")
    cli.start(command=[sys.executable, "-c", RUNNER_THAT_KEEPS_THE_GIL])
    until((cli.folder / "started").exists)
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["touch", "again"]\n')
    cli.start("work", "--ttl", "3")
    expect(not comes_true(40, (cli.folder / "again").exists), "the job started again beside its first run")


@open_bug("final-02", always_shows=False)
def test_a_slow_credential_process_that_fails_is_reported_before_the_timeout(cli, tmp_path, monkeypatch):
    (tmp_path / "config").write_text("[default]\ncredential_process = sh -c 'sleep 1; exit 1'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    began_at = time.monotonic()
    cli("get", "k", "--timeout", "20", code=bucketlog.Unavailable.exit_code)
    expect(time.monotonic() - began_at < 15, "it was tried until the timeout")
