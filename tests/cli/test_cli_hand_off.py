"""A command that the checkout's open process runs must be told from one that runs by itself only by its speed."""

import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cli.hand_off_hosts import CALLER, PATIENT, run, start_host
from cli.runners import define, outcomes, script
from support.shell import PATIENCE_S, until

import bucketlog
from bucketlog.handoff.line import Request, address_of
from bucketlog_lab.chaos.scenarios.commands import BY_ITSELF, TELLING_COMMAND
from bucketlog_lab.machine import is_paused
from bucketlog_lab.store import Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="commands are handed off only on Linux")

# It hangs up on a silent host as usual, but not on one that is only slow to reach the step at which it stops.
UNTIL_PAUSED = """
from bucketlog.handoff.caller import Call
from bucketlog_lab.machine import is_paused
hang_up = Call._hang_up
Call._hang_up = lambda call: is_paused({pid}) and hang_up(call)
"""
STEPS = {
    "before it reads the call": ("handoff.host.is_equal", "after"),
    "before it has an id": ("cli.handed_off.parse", "after"),
    "before it tells the id": ("handoff.host.Caller.tell_write_id", "before"),
    "before it sends": ("handoff.host.Caller.tell_write_id", "after"),
    "before it answers": ("handoff.host.Caller.print", "before"),
    "before it gives the exit code": ("handoff.host.Caller.exit", "before"),
}


def messages(teammate):
    return [commit.message for commit in teammate.log(oldest_first=True)]


LINES = [  # with standard input, and whether a host takes it
    ("get a", b"", True),
    ("put a 1", b"", True),
    ("--json get a", b"", True),
    ("get --offline a", b"", True),
    ("put a 2 --if-absent", b"", True),
    ("--json put a 2 --if-version 7", b"", True),
    ("-q add a 4", b"", True),
    ("add a 1 --at-most 3", b"", True),
    ("put -s -- -é 'two\nlines'", b"", True),
    ("get -r -- -é", b"", True),
    ("patch b -", b'{"x": 1}', True),
    ("txn -m why", b'{"add": {"a": 1}, "put": {"c": "\\u0000"}}', True),
    ("put large -", json.dumps("x" * 700_000).encode(), False),
    ("get large", b"", True),
    ("del c", b"", True),
    ("put a -", b"", False),
    ("put a {", b"", False),
    ("txn", b'{"delete_prefix": ["b"]}', False),
    ("txn", b'{"submit": [{"name": "n", "id": "i"}]}', False),
    ("del --prefix l", b"", False),
    ("get a --at 1", b"", False),
    ("get --help", b"", False),
    ("scan get", b"", False),
]


def test_each_line_prints_and_exits_as_it_does_with_no_host(cli, shells, url):
    alone = shells("alone")
    lineage = bucketlog.init(f"{url}-other", alone.folder).lineage.encode()
    own_lineage = cli.json("status")["lineage"].encode()
    start_host(cli)
    for line, stdin, is_taken in LINES:
        (code, *printed), _ = run(alone, *shlex.split(line), stdin=stdin)
        expected = code, *(text.replace(lineage, own_lineage) for text in printed)
        assert run(cli, *shlex.split(line), stdin=stdin) == (expected, is_taken), line


def test_a_read_is_current(cli, teammate):
    start_host(cli)
    for number in range(3):
        teammate.put("a", number)
        assert run(cli, "-q", "get", "a") == ((0, b"%d\n" % number, b""), True)


def test_the_checkout_is_the_one_that_the_line_means(cli, shells, url):
    inner = shells("mine/inner")
    bucketlog.init(f"{url}-inner", inner.folder)
    cli("put", "a", "1")
    start_host(cli)
    assert run(cli, "get", "a", "-Cinner")[0][0] == run(cli, "get", "a", "--directory=inner")[0][0] == 3
    assert run(inner, "-q", "get", "a", env={"BUCKETLOG_DIR": ".."}) == ((0, b"1\n", b""), True)
    assert run(cli, "-q", "get", "a", cwd="/", env={"BUCKETLOG_WORKSPACE": str(cli.folder)}) == ((0, b"1\n", b""), True)


def test_output_that_cannot_be_written_ends_it_as_usual(cli, teammate):
    start_host(cli)
    with open("/dev/full", "wb") as full:
        (code, _, complaint), _ = run(cli, "add", "n", stdout=full)
        assert code == 0 and b"Cannot write to standard output" in complaint and teammate.get("n").value == 1
        assert run(cli, "get", "n", stdout=full)[0][0] == 1


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize("step", STEPS)
def test_a_write_lands_once_if_the_host_is_struck(cli, teammate, step, fault):
    host = start_host(cli, STEPS[step], fault)
    command = [*TELLING_COMMAND[:-1], UNTIL_PAUSED.format(pid=host.pid) * (fault == "SIGSTOP") + TELLING_COMMAND[-1]]
    assert run(cli, "-q", "add", "n", "5", "-m", "once", command=command) == ((0, b"5\n", b""), False)
    until(lambda: is_paused(host.pid) or host.poll() is not None)
    assert run(cli, "-q", "add", "n", "-m", "next") == ((0, b"6\n", b""), False)
    if fault == "SIGSTOP":
        host.send_signal(signal.SIGCONT)
        assert run(cli, "-q", "add", "n", "-m", "last") == ((0, b"7\n", b""), True)
    assert messages(teammate) == ["once", "next", "last"][: 2 + (fault == "SIGSTOP")]


def held_at_its_swap(cli, store, url, hold, command=CALLER):
    store.set_faults([Fault(hold, method="PUT", prefix=f"{url}/head", count=1)])
    caller = cli.start("--json", "--timeout", "3600", "add", "n", "5", "-m", "once", command=command)
    store.wait_until_held()
    return caller


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
@pytest.mark.parametrize("hold", ["hold", "hold_reply"])
def test_a_write_lands_once_if_the_host_is_struck_while_it_is_on_its_way(cli, teammate, store, url, hold, fault):
    host = start_host(cli)
    caller = held_at_its_swap(cli, store, url, hold, TELLING_COMMAND if fault == signal.SIGSTOP else CALLER)
    host.send_signal(fault)
    assert json.loads(caller.communicate(timeout=PATIENCE_S)[0])["totals"] == {"n": 5}
    store.release()
    host.send_signal(signal.SIGCONT)
    cli("add", "n", "-m", "next")
    assert messages(teammate) == ["once", "next"]


def test_a_rewind_that_its_host_had_not_heard_of_refuses_no_write(cli, teammate, store, url, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # or the teammate would tell it
    host = start_host(cli)
    assert run(cli, "-q", "add", "n") == ((0, b"1\n", b""), True)
    store.set_faults([Fault("hold_reply", method="GET", prefix=f"{url}/head", count=1)])
    store.wait_until_held()  # the host's poll
    teammate.rewind(0)
    store.set_faults([Fault("hold", method="PUT", prefix=f"{url}/head", count=1)])
    caller = cli.start("--json", "add", "n", "5", command=CALLER)
    until(lambda: store.fired() == [1])
    host.kill()
    saved, complaint = caller.communicate(timeout=PATIENCE_S)
    assert caller.returncode == 0, complaint
    assert json.loads(saved)["totals"] == {"n": 5}


# It makes the file `told` once it has a lineage from its host.
TELLS_OF_LINEAGE = """
from bucketlog.handoff.caller import Call
def note(call, name, value):
    vars(call)[name] = value
    if name == "lineage" and value:
        open("told", "w").close()
Call.__setattr__ = note
"""


def test_a_write_that_is_taken_back_passes_no_later_rewind(cli, teammate, store, url):
    teammate.put("n", 1)
    host = start_host(cli)
    caller = held_at_its_swap(cli, store, url, "hold", [*CALLER[:2], PATIENT + TELLS_OF_LINEAGE + CALLER[2]])
    until((cli.folder / "told").exists)
    teammate.rewind(0)
    host.kill()
    assert b"rewound" in caller.communicate(timeout=PATIENCE_S)[1]
    assert caller.returncode == 4 and not teammate.get("n").exists


def test_a_write_that_its_host_sends_again_passes_no_later_rewind(cli, teammate, store, url):
    teammate.put("n", 1)
    start_host(cli)
    assert run(cli, "add", "n")[1]  # so that the host sends the next without reading `head` first
    caller = held_at_its_swap(cli, store, url, "hold", [*CALLER[:2], PATIENT + TELLS_OF_LINEAGE + CALLER[2]])
    until((cli.folder / "told").exists)
    teammate.rewind(0)
    store.release()
    assert b"rewound" in caller.communicate(timeout=PATIENCE_S)[1]
    assert caller.returncode == 4 and not teammate.get("n").exists


@contextmanager
def outage_at_its_swap(store, url, hold):
    """It begins before the swap takes effect. Any later, and a poll might bring the verdict."""
    store.set_faults([Fault(kind, method="PUT", prefix=f"{url}/head", count=1) for kind in {"hold", hold}])
    yield
    store.wait_until_held()
    store.add_fault(Fault("outage"))
    if hold != "hold":
        store.release()
    if hold == "hold_reply":
        store.wait_until_held()


def test_a_write_that_cannot_be_settled_is_unknown_and_never_refused(cli, teammate, store, url):
    host = start_host(cli)
    with outage_at_its_swap(store, url, "hold_reply"):
        caller = cli.start("--json", "--timeout", "6", "put", "a", "1", command=CALLER)
    host.kill()
    error = json.loads(caller.communicate(timeout=PATIENCE_S)[1].splitlines()[0])
    store.clear_faults()
    assert caller.returncode == 8 and cli.json("outcome", error["id"])["commit"] == 1


def test_an_outage_ends_it_as_usual(cli, store):
    store.set_faults([Fault("outage")])
    start_host(cli)
    for line in "get a", "put a 1":
        (code, _, complaint), was_taken = run(cli, "--timeout", "1", *line.split())
        assert (code, was_taken) == (7, False), complaint


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_signal_ends_it_and_names_the_write(cli, store, url, number):
    start_host(cli)
    caller = held_at_its_swap(cli, store, url, "hold_reply")
    caller.send_signal(number)
    error = json.loads(caller.communicate(timeout=PATIENCE_S)[1].splitlines()[0])
    store.release()
    assert (caller.returncode, error["error"]) == (128 + number, "Interrupted")
    assert [cli.json("outcome", id)["commit"] for id in error["ids"]] == [1]


def test_a_signal_ends_a_wait_for_input(cli):
    start_host(cli)
    caller = cli.start("txn", command=CALLER, stdin=subprocess.PIPE)
    until(lambda: "pipe" in Path(f"/proc/{caller.pid}/wchan").read_text())
    caller.terminate()
    assert caller.wait(PATIENCE_S) == 143 and b"Interrupted" in caller.stderr.read()


def test_a_killed_callers_write_does_not_land_after_the_next(cli, teammate, store, url):
    start_host(cli)
    caller = held_at_its_swap(cli, store, url, "hold")
    caller.kill()
    caller.wait()
    cli("add", "n", "-m", "next")
    store.release()
    cli("add", "n", "-m", "last")
    assert messages(teammate) == ["next", "last"]


def test_a_killed_callers_write_that_is_on_its_way_is_settled_though_its_host_is_stopped(cli, teammate, store, url):
    host = start_host(cli)
    caller = held_at_its_swap(cli, store, url, "hold")
    host.send_signal(signal.SIGSTOP)
    until(lambda: is_paused(host.pid))
    caller.kill()
    caller.wait()
    cli("del", "--prefix", "n", "--yes")  # which finds nothing, and so would leave `head` for the held swap
    store.release()
    host.send_signal(signal.SIGCONT)
    cli("add", "n", "-m", "last")
    assert messages(teammate) == ["last"]


@pytest.mark.parametrize("step", ["before it tells the id", "before it sends"])
def test_a_host_that_wakes_does_not_save_a_killed_callers_write(cli, teammate, step):
    host = start_host(cli, STEPS[step], "SIGSTOP")
    caller = cli.start("--timeout", "3600", "add", "n", "-m", "killed", command=CALLER)
    until(lambda: is_paused(host.pid))
    caller.kill()
    caller.wait()
    cli("del", "--prefix", "n", "--yes")
    host.send_signal(signal.SIGCONT)
    assert run(cli, "-q", "add", "n", "-m", "last") == ((0, b"1\n", b""), True)
    assert messages(teammate) == ["last"]


def test_a_living_callers_write_is_left_alone_and_leaves_no_note(cli, teammate, store, url):
    start_host(cli)
    caller = held_at_its_swap(cli, store, url, "hold")
    cli("del", "--prefix", "other", "--yes")
    store.release()
    assert BY_ITSELF not in caller.communicate(timeout=PATIENCE_S)[1]
    assert messages(teammate) == ["once"]
    assert len(list((cli.folder / ".bucketlog/sending").iterdir())) == 1  # the host's own


@pytest.mark.parametrize("hold", ["hold", "hold_reply", "slow_down"])  # the swap lands late, at once, or never
@pytest.mark.parametrize("timeout", [12, 60, 3600], ids=["given back first", "given back while frozen", "kept"])
def test_a_jobs_write_lands_once_if_the_job_is_frozen_for_an_outage(cli, teammate, store, url, hold, timeout):
    gate = "echo $$ > pid; mv pid started; until [ -e go ]; do sleep 0.05; done"
    add = shlex.join([*CALLER, "-q", "--timeout", str(timeout), "add", "n", "5"])
    (cli.folder / "job.sh").write_text(f"{gate}; exec {add} > total")
    define(cli, task=script("exec sh job.sh", attempts=1))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--until-idle", "--ttl", "8")
    until((cli.folder / "started").exists)
    with outage_at_its_swap(store, url, hold):
        (cli.folder / "go").touch()
        store.wait_until_held()
        pid = int((cli.folder / "started").read_text())
        assert "msgspec" not in Path(f"/proc/{pid}/maps").read_text()  # so it was the runner that sent it
    over_at = time.monotonic() + 14
    until(lambda: is_paused(pid))
    time.sleep(max(0, over_at - time.monotonic()))
    store.clear_faults()
    store.release()
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]
    assert ((cli.folder / "total").read_text(), teammate.get("n").value) == ("5\n", 5)


def test_a_write_is_under_its_callers_leases_and_none_of_the_hosts(cli, teammate, store):
    script = f"""
        {shlex.join(CALLER)} put inside 1 2> told; echo "$BUCKETLOG_FENCES" > fences.new; mv fences.new fences
        until [ -e go ]; do sleep 0.05; done
    """
    holder = cli.start("lock", "name", "--", "sh", "-c", script)
    until((cli.folder / "fences").exists)
    assert BY_ITSELF not in (cli.folder / "told").read_bytes() and teammate.get("inside").exists
    [lease] = json.loads((cli.folder / "fences").read_text())
    shutil.copy(lease["deadline_file"], kept := cli.folder / "deadline")
    kept.write_text(json.dumps(json.loads(kept.read_text()) | {"deadline": 1e12}))  # so that only the log can tell
    (cli.folder / "go").touch()
    assert holder.wait(PATIENCE_S) == 0
    start_host(cli)
    for fences in json.dumps([lease]), json.dumps([lease | {"deadline_file": str(kept)}]), "damaged":
        assert run(cli, "put", "late", "1", env={"BUCKETLOG_FENCES": fences})[0][0] == 6
    assert not teammate.get("late").exists


def test_a_caller_has_only_its_own_keys_and_name(cli, teammate, store, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    start_host(cli)
    assert run(cli, "put", "a", "1", env={"ANY_OTHER": "variable"})[1]
    assert run(cli, "--timeout", "3", "get", "a", env={"AWS_SECRET_ACCESS_KEY": "wrong"})[0][0] == 7
    assert not run(cli, "put", "a", "2", env={"BUCKETLOG_AUTHOR": "another"})[1]
    assert next(iter(teammate.log())).author == "another"
    assert run(cli, "--timeout", "3", "put", "a", "3", env=store.environ("read-only"))[0][0] in (7, 8)
    assert teammate.get("a").value == 2
    (tmp_path / "config").write_text("[default]\noutput=json\n")
    assert not run(cli, "get", "a")[1]


def test_a_confined_caller_or_another_installation_does_its_own_work(cli, tmp_path):
    start_host(cli)
    assert run(cli, "get", "a")[1]
    no_new_privileges = "import ctypes; ctypes.CDLL(None).prctl(38, 1, 0, 0, 0)\n"
    assert not run(cli, "get", "a", command=[*CALLER[:2], no_new_privileges + CALLER[2]])[1]
    shutil.copytree(Path(bucketlog.__file__).parent, tmp_path / "other/bucketlog")
    assert not run(cli, "get", "a", env={"PYTHONPATH": str(tmp_path / "other")})[1]


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to be a second user")
def test_another_user_is_told_nothing_at_either_end(cli):
    address = address_of(cli.folder / ".bucketlog")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as door:
        door.bind(address)
        os.seteuid(65534)
        try:
            door.listen()
        finally:
            os.seteuid(0)
        assert run(cli, "put", "a", "1") == ((0, b"Saved as commit 1.\n", b""), False)
        with door.accept()[0] as line:
            assert line.recv(1) == b""
    start_host(cli)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as line, suppress(ConnectionError):
        os.seteuid(65534)
        try:
            line.connect(address)
        finally:
            os.seteuid(0)
        line.send(Request(["get", "a"], dict(os.environ), str(cli.folder), "", None).encode())
        assert line.recv(100) == b""


def test_another_open_process_succeeds_a_host_that_has_gone(cli):
    first, _ = start_host(cli), start_host(cli)
    first.kill()
    first.wait()
    until(lambda: run(cli, "get", "a")[1])
