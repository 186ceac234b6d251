"""Where processes are found with `ps`, as on macOS, no freeze waits for it."""

import os
import signal
import subprocess

import pytest
from command_stage import is_stopped
from support.waiting import until

from bucketlog.supervisor.watchdog import family


@pytest.fixture
def command(monkeypatch):
    """A command's family, and a process in its group and one that has left it. `ps` has shown both."""
    monkeypatch.setattr(family, "has_proc", lambda: False)
    monkeypatch.setattr(family, "Tripwire", lambda _: None)
    processes = [subprocess.Popen(["sleep", "600"], process_group=0) for _ in range(2)]
    listed = [family._Listed(0, it.pid, os.getpid(), it.pid, b"S", b"sleep") for it in processes]
    monkeypatch.setattr(family, "_list", lambda *_: listed)
    (members := family.Family(processes[0].pid)).lay_tripwires()
    yield members, [it.pid for it in processes]
    for process in processes:
        process.send_signal(signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("step", ["freeze", "kill"])
def test_known_processes_are_stopped_before_ps_is_asked(command, monkeypatch, step):
    members, pids = command
    asked = []

    def hung_ps(*_):
        until(lambda: all(map(is_stopped, pids)), limit_s=20)
        asked.append(True)
        return []

    monkeypatch.setattr(family, "_list", hung_ps)
    getattr(members, step)()
    assert asked


def test_ps_is_waited_for_only_until_the_freeze_is_due(command, monkeypatch):
    (members, _), timeouts_s = command, []
    monkeypatch.setattr(family, "_list", lambda timeout_s: timeouts_s.append(timeout_s) or [])
    for in_s in 600, 1, 0:
        members.expect_freeze(in_s)
        members.lay_tripwires()
    assert timeouts_s[0] == 2 and len(timeouts_s) <= 2 and all(each <= 1 for each in timeouts_s[1:])
