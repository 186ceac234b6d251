"""Open bugs that take real processes, signals or users."""

import fcntl
import json
import os
import pty
import shutil
import signal
import subprocess
import sys
import termios
import time

import pytest
from cli.shell import COMMAND, until
from open_bugs import comes_true, expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault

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
RUNNER_WITH_A_FULL_PIPE = """
import fcntl, os
import bucketlog

os.write(2, bytes(fcntl.fcntl(2, fcntl.F_GETPIPE_SZ)))
with bucketlog.open() as db:
    db.work()
"""
BUSY_UNTIL_TOLD = """
import os
open("started-" + os.environ["BUCKETLOG_JOB_ID"], "w")
while not os.path.exists("go"):
    pass
"""


@open_bug("hang-16", always_shows=False)
def test_a_traced_job_goes_on_after_an_outage(cli, store):
    if not shutil.which("strace") or subprocess.run(["strace", "-o", os.devnull, "true"]).returncode:
        pytest.skip("strace is missing, or may not trace")
    command = ["strace", "-o", os.devnull, "nice", sys.executable, "-c", BUSY_UNTIL_TOLD]
    (cli.folder / "bucketlog.toml").write_text(f"[jobs.job]\ncommand = {json.dumps(command)}\n")
    with bucketlog.open(cli.folder) as db:
        db.commit(submit=[{"name": "job", "id": str(n)} for n in range(4)])
        cli.start("work", "-j", "4", "--ttl", "4")
        until(lambda: len(list(cli.folder.glob("started-*"))) == 4)
        store.set_faults([Fault("outage")])
        time.sleep(6)
        store.clear_faults()
        (cli.folder / "go").touch()
        expect(comes_true(20, lambda: not db.jobs.list(state="running")), "a job was never woken")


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


@open_bug("job-11")
def test_a_module_that_acts_and_then_fails_at_an_import_has_had_its_start(cli):
    (cli.folder / "mailer.py").write_text("open('sent', 'a').write('mail\\n')\nimport nowhere\n")
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\nfunction = "mailer:main"\nattempts = 1\n')
    cli("job", "submit", "job")
    for _ in range(2):
        cli.start("work", "--until-idle").communicate(timeout=120)
    runs = len((cli.folder / "sent").read_text().split())
    expect(runs == 1, f"at attempts = 1 the module ran {runs} times")


@open_bug("final-01", always_shows=False)
def test_ctrl_c_keeps_the_result_of_a_job_whose_output_is_still_being_read(cli):
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["sh", "-c", "seq 20000; touch ended"]\n')
    cli("job", "submit", "job", "--id", "x")
    runner = cli.start(command=[sys.executable, "-c", RUNNER_WITH_A_FULL_PIPE])
    until((cli.folder / "ended").exists)
    time.sleep(0.5)
    runner.send_signal(signal.SIGINT)
    runner.communicate(timeout=120)
    state = cli.json("job", "show", "x")["state"]
    expect(state == "done", f"a job that had exited 0 is {state}")


@open_bug("final-02", always_shows=False)
def test_a_slow_credential_process_that_fails_is_reported_before_the_timeout(cli, tmp_path, monkeypatch):
    (tmp_path / "config").write_text("[default]\ncredential_process = sh -c 'sleep 1; exit 1'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    began_at = time.monotonic()
    cli("get", "k", "--timeout", "20", code=bucketlog.Unavailable.exit_code)
    expect(time.monotonic() - began_at < 15, "it was tried until the timeout")


@open_bug("final-03", always_shows=False)
def test_ctrl_c_ends_a_command_under_two_locks_whose_output_is_redirected(cli):
    ours, theirs = pty.openpty()
    terminal = {"stdin": theirs, "start_new_session": True, "preexec_fn": lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0)}
    script = "touch started; until [ -e go ]; do sleep 0.1; done"
    with os.fdopen(ours), os.fdopen(theirs):
        lock = cli.start("lock", "a", "--", *COMMAND, "lock", "b", "--", "sh", "-c", script, **terminal)
        until((cli.folder / "started").exists)
        os.write(ours, b"\x03")
        has_ended = comes_true(5, lambda: lock.poll() is not None)
        (cli.folder / "go").touch()
        lock.communicate(timeout=120)
    expect(has_ended, "the command ran on")
