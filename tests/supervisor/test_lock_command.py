"""`bucketlog lock` with real processes: a command ends with its lease, whatever happens to its parent."""

import json
import os
import pty
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from support.waiting import readable, until

import bucketlog
from bucketlog_lab.store import Fault

BUCKETLOG = str(Path(sys.executable).with_name("bucketlog"))
TTL = 3
# It ignores SIGTERM, and so does a grandchild, which notes the time until it is killed.
STUBBORN = 'trap "" TERM; echo $$ > pid; (while :; do echo tick >> ticks; sleep 0.02; done) & wait'
PATIENT = 'trap "echo term > got; exit 0" TERM; echo $$ > pid; while [ ! -e go ]; do sleep 0.02; done; exit 7'


class Shell:
    def __init__(self, folder):
        self.folder = folder
        self.started = []

    def lock(self, script, *options, name="x", ttl=TTL, **popen):
        command = [BUCKETLOG, "lock", name, "--ttl", str(ttl), *options, "--", "sh", "-c", script]
        process = subprocess.Popen(command, cwd=self.folder, text=True, process_group=0, **popen)
        self.started.append(process)
        return process

    @contextmanager
    def at_terminal(self, script):
        ours, theirs = pty.openpty()
        attach = "import os, signal, sys; os.login_tty(0); signal.signal(signal.SIGINT, signal.SIG_DFL)\n"
        attach += "os.execvp('bash', ['bash', '-c', sys.argv[1]])"
        self.started.append(subprocess.Popen([sys.executable, "-c", attach, script], stdin=theirs, cwd=self.folder))
        try:
            yield self.started[-1], ours
        finally:
            os.close(ours), os.close(theirs)

    def read(self, name):
        path = self.folder / name
        until(lambda: path.exists() and path.read_text().endswith("\n"))
        return path.read_text().strip()

    def require_no_ticks_once_taken_over(self):
        with bucketlog.open(self.folder) as db, db.lease("x", wait=60):
            ticks = self.read("ticks")
            time.sleep(0.3)
            assert self.read("ticks") == ticks


@pytest.fixture
def shell(url, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{Path(BUCKETLOG).parent}:{os.environ['PATH']}")
    bucketlog.init(url, tmp_path)
    yield (shell := Shell(tmp_path))
    for process in shell.started:
        process.kill()
        process.communicate()


def test_the_command_gets_its_generation_input_and_environment_and_gives_its_status(shell, monkeypatch):
    script = "cat; echo $BUCKETLOG_GENERATION; exit 42"
    process = shell.lock(script, ttl=30, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.communicate("in\n")[0] == "in\n1\n"
    assert process.returncode == 42
    assert shell.lock("kill -USR1 $$", "-n", ttl=30).wait() == 128 + signal.SIGUSR1
    monkeypatch.setenv("dotted.name", "a b")
    lock = [sys.executable, "-m", "bucketlog", "-C", shell.folder, "lock", "x", "-n", "--"]
    assert subprocess.check_output([*lock, "printenv", "dotted.name"]) == b"a b\n"
    assert subprocess.check_output([*lock, "printf", "%s|", "$HOME *", ""]) == b"$HOME *||"
    assert subprocess.check_output(["bash", "-c", '"$@" cat <(echo passed on)', "-", *lock]) == b"passed on\n"
    assert subprocess.call([*lock, "no-such-program"]) == 127
    assert list((shell.folder / ".bucketlog/leases").glob("deadline-*")) == []


def test_a_held_lease_runs_nothing_and_a_waiter_follows_the_holder(shell):
    holder = shell.lock(PATIENT, ttl=30)
    shell.read("pid")
    assert shell.lock("echo no > ran", "-n").wait() == 5
    waiter = shell.lock("test -e go")
    (shell.folder / "go").touch()
    assert (holder.wait(), waiter.wait()) == (7, 0)
    assert not (shell.folder / "ran").exists()


@pytest.mark.parametrize("blow", [signal.SIGSTOP, signal.SIGKILL])
def test_promise_2_the_group_dies_in_time_without_its_parent(shell, blow):
    holder = shell.lock(STUBBORN)
    shell.read("ticks")
    os.killpg(holder.pid, blow)
    shell.require_no_ticks_once_taken_over()
    if blow == signal.SIGSTOP:
        holder.send_signal(signal.SIGCONT)
        assert holder.wait() == 6


def test_promise_2_the_group_dies_in_time_when_cut_off(shell, store):
    holder = shell.lock(STUBBORN, env=os.environ | store.environ("holder"))
    shell.read("ticks")
    store.set_faults([Fault("hang", client="holder")])
    shell.require_no_ticks_once_taken_over()
    assert holder.wait() == 6


def test_promise_2_a_command_that_exits_0_on_sigterm_is_no_success(shell, store):
    holder = shell.lock(f"sh -c '{PATIENT}'; true")  # the outer shell dies at once, and the inner gets its grace
    shell.read("pid")
    store.set_faults([Fault("slow_down")])
    assert holder.wait() == 6
    assert shell.read("got") == "term"


def test_a_first_sigint_drains_and_a_second_signal_stops(shell):
    for signals, status in (1, 7), (2, 130):
        holder = shell.lock(PATIENT, "-n", ttl=30, stderr=subprocess.PIPE)
        shell.read("pid")
        holder.send_signal(signal.SIGINT)
        assert "signal again" in holder.stderr.readline()
        holder.terminate() if signals == 2 else (shell.folder / "go").touch()
        assert holder.wait() == status
        assert (shell.folder / "got").exists() == (signals == 2)
        for name in "pid", "go":
            (shell.folder / name).unlink(missing_ok=True)
    with bucketlog.open(shell.folder) as db:
        assert db.leases() == []


def test_a_second_hangup_does_not_stop_the_command(shell):
    script = "trap 'echo hup > got' HUP; echo $$ > pid; until [ -e go ]; do sleep 0.02; done; bucketlog put k 1; exit 7"
    holder = shell.lock(script, ttl=30)
    shell.read("pid")
    holder.send_signal(signal.SIGHUP)
    assert shell.read("got") == "hup"
    holder.send_signal(signal.SIGHUP)
    (shell.folder / "go").touch()
    assert holder.wait() == 7


def test_what_a_command_leaves_running_is_killed_before_the_release(shell):
    assert shell.lock(STUBBORN.removesuffix("wait") + "until [ -e ticks ]; do sleep 0.01; done", ttl=30).wait() == 0
    shell.require_no_ticks_once_taken_over()


def test_promise_2_a_childs_writes_are_fenced_without_its_asking(shell):
    holder = shell.lock(f'bucketlog put inside 1 && echo "$BUCKETLOG_FENCES" > fences; {PATIENT}', ttl=30)
    fences = shell.read("fences")
    path = Path(json.loads(fences)[0]["deadline_file"])
    stamp = json.loads(path.read_text())

    def put(key, fences=fences):
        environ = os.environ | {"BUCKETLOG_FENCES": fences}
        return subprocess.call([BUCKETLOG, "put", key, "1"], cwd=shell.folder, env=environ)

    def put_with_file(key, content):
        (copy := shell.folder / "deadline").write_text(content)
        return put(key, fences.replace(str(path), str(copy)))

    distant = stamp | {"deadline": stamp["deadline"] + 1e6}
    assert put_with_file("copied", json.dumps(distant)) == 0
    assert put_with_file("another boot", json.dumps(distant | {"boot_id": "another"})) == 6
    assert put_with_file("passed", json.dumps(stamp | {"deadline": 0})) == 6
    assert put_with_file("unreadable", "") == 6
    assert put("damaged variable", fences[:-3]) == 6
    (shell.folder / "go").touch()
    assert holder.wait() == 7
    assert put("after") == 6
    assert put_with_file("frozen clock", json.dumps(distant)) == 6  # only the log can refuse this one
    with bucketlog.open(shell.folder, max_staleness=0) as db:
        assert [record.key for record in db.scan()] == ["copied", "inside"]


def test_promise_2_a_nested_lock_ends_with_the_outer_lease(shell):
    (shell.folder / "inner").write_text(f'echo "$BUCKETLOG_FENCES" > fences; {STUBBORN}')
    outer = shell.lock("bucketlog lock inner --ttl 60 -- sh inner")
    assert [fence["name"] for fence in json.loads(shell.read("fences"))] == ["lock/x", "lock/inner"]
    time.sleep(TTL)  # the inner command outlives the deadline that it started with
    ticks = shell.read("ticks")
    until(lambda: shell.read("ticks") != ticks)
    outer.send_signal(signal.SIGSTOP)
    shell.require_no_ticks_once_taken_over()


def test_a_lock_inside_itself_is_refused(shell):
    assert shell.lock("bucketlog lock x -- true", ttl=30).wait() == 5


@pytest.mark.parametrize("redirection", ["", "> log"])
@pytest.mark.parametrize("outer", ["", "bucketlog lock a --", "bucketlog lock a -- bucketlog lock b --"])
def test_ctrl_c_ends_the_command_and_the_script_that_called_lock(shell, redirection, outer):
    (shell.folder / "deploy").write_text(
        "import sys, time; print(file=open(sys.argv[1], 'w'), flush=True); time.sleep(60)"
    )
    script = f"for site in eu us; do {outer} bucketlog lock x -- {sys.executable} deploy $site {redirection}; done"
    with shell.at_terminal(script) as (bash, keyboard):
        shell.read("eu")
        os.write(keyboard, b"\x03")
        assert bash.wait(50) == -signal.SIGINT
    with bucketlog.open(shell.folder) as db:
        assert db.leases() == [] and not (shell.folder / "us").exists()


@pytest.mark.parametrize("redirection", ["", "| cat"])
def test_the_command_can_use_the_terminal_and_be_suspended(shell, redirection):
    ours, theirs = pty.openpty()
    attach = "import os, sys; os.login_tty(0); os.execvp('bash', ['bash', '--norc', '-o', 'pipefail', '-i'])"
    bash = subprocess.Popen([sys.executable, "-c", attach], stdin=theirs, cwd=shell.folder)
    shell.started.append(bash)
    screen = b""

    def type_and_see(keys, expected):
        def is_shown():
            nonlocal screen
            with suppress(OSError):
                screen += os.read(ours, 4096) if readable([ours], 0) else b""
            return expected in screen

        os.write(ours, keys)
        until(is_shown)

    script = 'echo ready$((1+1)); while read line; do echo "<$line>"; done'
    try:
        type_and_see(f"bucketlog lock x -- sh -c '{script}' {redirection}\n".encode(), b"ready2")
        type_and_see(b"one\n", b"<one>")
        type_and_see(b"\x1a", b"Stopped")
        type_and_see(b"echo shell$((1+1))\n", b"shell2")
        screen = b""
        type_and_see(b"fg\n", b"while read")
        type_and_see(b"two\n", b"<two>")
        type_and_see(b"\x03", b"^C")
        with bucketlog.open(shell.folder) as db:
            until(lambda: not db.leases())
        type_and_see(b"echo status $?\n", b"status 130")
    finally:
        os.close(ours), os.close(theirs)


@pytest.mark.parametrize("command", ["sh -c 'exit 130'", "sh -c 'kill -INT $$' > log"])
def test_a_status_of_130_without_ctrl_c_is_only_returned(shell, command):
    (shell.folder / "caller").write_text("import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))")
    with shell.at_terminal(f"{sys.executable} caller bucketlog lock x -- {command}") as (bash, _):
        assert bash.wait(50) == 130


def test_ctrl_c_spares_a_command_that_a_script_put_in_the_background(shell):
    script = f"trap : INT; bucketlog lock x -- sh -c '{PATIENT}' 2> told & wait $!; wait $!"
    with shell.at_terminal(script) as (bash, keyboard):
        shell.read("pid")
        os.write(keyboard, b"\x03")
        assert "waiting for the command" in shell.read("told")
        (shell.folder / "go").touch()
        assert bash.wait(50) == 7


def test_a_command_has_the_limit_on_open_files_that_lock_was_given(shell):
    limited = ["sh", "-c", 'ulimit -Sn 200; exec "$@"', "sh", BUCKETLOG, "lock", "x", "--", "sh", "-c", "ulimit -Sn"]
    assert subprocess.check_output(limited, cwd=shell.folder, text=True) == "200\n"
