"""Defines jobs, and runs `work` on them as real processes."""

import json
import sys
from pathlib import Path

import pytest
from support.shell import COMMAND, PATIENCE_S, until


def define(shell, **jobs):
    tables = [
        f"[jobs.{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        for name, settings in jobs.items()
    ]
    (shell.folder / "bucketlog.toml").write_text("".join(tables))


def script(text, **settings):
    return {"command": ["sh", "-c", text], **settings}


def outcomes(job):
    return [attempt.outcome for attempt in job.attempts]


def family_of(pid):
    children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in _words(task / "children")]
    return [pid, *(member for child in children for member in family_of(child))]


def _words(path):
    try:
        return path.read_text().split()
    except OSError:
        return []


def work_until_idle(shell, code=0):
    """Its output and its log, which may hold a job's traceback."""
    runner = shell.start("work", "--until-idle")
    out, err = (text.decode() for text in runner.communicate(timeout=PATIENCE_S))
    assert runner.returncode == code, err
    return out, err


def wait_for_warning(runner, text):
    assert any(text.encode() in line for line in runner.stderr)


GATED = "echo $$ >> starts; until [ -e open ]; do sleep 0.05; done"
needs_proc = pytest.mark.skipif(sys.platform != "linux", reason="it looks at processes through /proc")


def keys_that_hold(store, url, text):
    return [key for key in store.list(url + "/") if text.encode() in store.read(key)]


BUCKETLOG = " ".join(COMMAND)
TIMEOUT_S = 6


def start_gated(cli, teammate, words, ttl):
    """The job runs those words once there is a file named `go`."""
    gate = "touch started; until [ -e go ]; do sleep 0.05; done"
    define(cli, task=script(f"{gate}; {BUCKETLOG} --timeout {TIMEOUT_S} {words}", attempts=1))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--until-idle", "--ttl", str(ttl))
    until((cli.folder / "started").exists)
    return runner
