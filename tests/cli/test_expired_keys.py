"""Every wait ends, and says why, once keys have expired that nothing can renew. Other keys are waited for."""

import json
import subprocess
import sys
import time

import pytest
from support.shell import COMMAND, PATIENCE_S, until

from bucketlog_lab.store import SECRET_KEY, Fault

TIMEOUT_S = 2
BLOCKING = f"import bucketlog\nwith bucketlog.open(timeout={TIMEOUT_S}) as db: "
ASYNC = f"""import asyncio, bucketlog.aio
async def main():
    async with await bucketlog.aio.open(timeout={TIMEOUT_S}) as db: %s
asyncio.run(main())"""
WAITS = {
    "work": ["work", "--until-idle", "--ttl", "3"],
    "follow": ["follow"],
    "watch": ["watch"],
    "job wait": ["job", "wait", "later"],
    "lock": ["lock", "x", "--", "true"],
    "lock -w": ["lock", "x", "-w", "3600", "--", "true"],
    "db.watch": BLOCKING + "list(db.watch('k'))",
    "db.follow": BLOCKING + "list(db.follow())",
    "db.lease": BLOCKING + "db.lease('x', wait=3600).__enter__()",
    "async watch": ASYNC % "[_ async for _ in db.watch()]",
    "async jobs.wait": ASYNC % "await db.jobs.wait('later')",
    "async work": ASYNC % "await db.work(ttl=3)",
}


@pytest.fixture
def start(cli, teammate, store, monkeypatch):
    """Starts a wait as the client `waiter`, and returns once it has settled into polling."""
    (cli.folder / "bucketlog.toml").write_text('[jobs.j]\ncommand = ["sleep", "600"]\n')
    teammate.jobs.submit("j", id="later", delay=3600)

    def start(wait):
        if isinstance(wait, str):
            process = cli.start(command=[sys.executable, "-c", wait])
        else:
            process = cli.start("--timeout", str(TIMEOUT_S), *wait, command=COMMAND)
        until(lambda: process.poll() is not None or requests(store) > 15)
        assert process.poll() is None, process.stderr.read()
        return process

    with teammate.lease("x", ttl=300):
        for name, value in store.environ("waiter").items():
            monkeypatch.setenv(name, value)
        yield start


def requests(store):
    return store.stats("waiter").requests()


@pytest.mark.parametrize("name", WAITS)
def test_a_wait_ends_when_the_keys_in_its_variables_expire(start, store, teammate, name):
    if name.endswith("work"):
        teammate.jobs.submit("j")
    process = start(WAITS[name])
    began_at = time.monotonic()
    store.set_faults([Fault("expired_token", client="waiter")])
    said = process.communicate(timeout=PATIENCE_S)[1].decode()
    assert time.monotonic() - began_at >= TIMEOUT_S
    assert process.returncode == (1 if isinstance(WAITS[name], str) else 7), said
    assert "expired" in said.splitlines()[-1]


@pytest.mark.parametrize("name", ["watch", "lock"])
def test_a_wait_outlasts_keys_that_could_be_renewed(start, store, tmp_path, monkeypatch, name):
    (keys := tmp_path / "keys").write_text(f"[default]\naws_access_key_id=waiter\naws_secret_access_key={SECRET_KEY}\n")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(keys))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    process = start(WAITS[name])
    store.set_faults([Fault("expired_token", client="waiter")])
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(3 * TIMEOUT_S)


# As if its program had been failing for an hour, so that the first pause is five minutes.
# It leaves no note, so no other process that gets keys can end that pause.
RUNNER_AFTER_A_LONG_WAIT = """import bucketlog
from bucketlog.bucket.credentials.login_wait import LoginWait
def note(self, note=LoginWait.note_no_new_keys):
    self._began_at = self._env.now() - 3600
    note(self)
LoginWait.note_no_new_keys = note
LoginWait._note = lambda self: None
with bucketlog.open() as db: db.work(ttl=3, until_idle=True)"""


def test_a_suspended_job_does_not_wait_out_the_pause_of_a_login_program(cli, teammate, store, tmp_path, monkeypatch):
    """Other runners wait only one TTL after an outage, which the program may have shared."""

    def log_in(key_id):
        keys.write_text(json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": SECRET_KEY}))

    keys, started, may_end = tmp_path / "keys", tmp_path / "started", tmp_path / "may-end"
    script = f"echo >> {started}; until [ -e {may_end} ]; do sleep 0.1; done"
    (cli.folder / "bucketlog.toml").write_text(f"[jobs.j]\ncommand = {json.dumps(['sh', '-c', script])}\n")
    teammate.jobs.submit("j")
    (config := tmp_path / "config").write_text(f"[default]\ncredential_process = cat {keys}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    log_in("old")
    runner = cli.start(command=[sys.executable, "-c", RUNNER_AFTER_A_LONG_WAIT])
    until(started.exists)
    keys.unlink()
    store.set_faults([Fault("expired_token", client="old")])
    assert any(b"is suspended" in line for line in runner.stderr)
    log_in("new")
    may_end.touch()
    assert runner.wait(PATIENCE_S) == 0 and started.read_text() == "\n"
