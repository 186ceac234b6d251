"""A command either runs or is known not to have, and none of its processes outlasts it."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from command_stage import AS_ON_MACOS, BUCKETLOG, ESCAPE_ALL, ESCAPES, Stage, is_alive, is_stopped, parent_of
from support.namespaces import in_namespaces
from support.waiting import until

import bucketlog
from bucketlog import aio, environment, errors
from bucketlog.leases.acquire import acquire
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.supervisor import commands
from bucketlog.supervisor.children import run_child

UNTIL_GO = "until [ -e go ]; do sleep 0.02; done"


@pytest.fixture
def stage(url, tmp_path):
    bucketlog.init(url, tmp_path)
    yield (stage := Stage(tmp_path))
    stage.close()
    commands.watchdog.dismiss()


def run_job(stage, argv, before=lambda: None, **options):
    async def run():
        async with await aio.open(stage.folder) as db:
            lease = await acquire(db._checkout, "lock/job")
            try:
                before()
                return (await run_child(db._checkout, Tenure(lease), argv, cwd=stage.folder, **options)).status
            finally:
                await lease.abandon()

    return asyncio.run(run())


def start_runner(stage, script, ttl=30):
    (stage.folder / "bucketlog.toml").write_text(f"[jobs.steps]\ncommand = {json.dumps(['sh', '-c', script])}\n")
    assert stage.start(BUCKETLOG, "job", "submit", "steps").wait() == 0
    return stage.start(BUCKETLOG, "work", "--ttl", str(ttl))


def write_program(stage, content, mode=0o755):
    (path := stage.folder / "program").write_bytes(content)
    path.chmod(mode)


def prepare_watchdog(monkeypatch, code):
    commands.watchdog.dismiss()
    monkeypatch.setattr(commands, "_SERVE", f"{code}\n{commands._SERVE}")


def kill_everything_above(pid, holder):
    """All are stopped first, so that none can act on the death of another."""
    above = [parent_of(pid)]
    while above[-1] != holder.pid:
        above.append(parent_of(above[-1]))
    for number in signal.SIGSTOP, signal.SIGKILL:
        for each in above:
            os.kill(each, number)
    holder.wait()
    until(lambda: not any(map(is_alive, above)))


@pytest.mark.parametrize(
    ("content", "mode", "cause", "status"),
    [
        (None, 0, "No such file", 127),
        (b"#!/bin/sh\n", 0o644, "Permission denied", 126),
        (b"#!/no/such/shell\n", 0o755, "'/no/such/shell': No such file", 127),
        (b"#!/bin/sh\r\n", 0o755, r"'/bin/sh\\r': No such file", 127),
        (b"#!/usr/bin/env no-such-shell\n", 0o755, "'no-such-shell': No such file", 127),
        (b"\x7fELF\0\0\0\0", 0o755, "Exec format error", 126),
    ],
)
def test_a_program_that_cannot_run_says_why_and_lock_exits_as_a_shell_would(stage, content, mode, cause, status):
    if content:
        write_program(stage, content, mode)
    with pytest.raises(errors.CannotStart, match=cause):
        run_job(stage, ["./program"])
    lock = stage.start(BUCKETLOG, "lock", "x", "--", "./program", stderr=subprocess.PIPE)
    assert "./program" in lock.communicate()[1] and lock.returncode == status


@pytest.mark.parametrize("first_line", [b"#!/bin/sh", b"#!/usr/bin/env sh", b"#!/usr/bin/env -S sh -u", b""])
@pytest.mark.parametrize("status", [126, 127])
def test_a_commands_own_126_or_127_is_its_status(stage, first_line, status):
    write_program(stage, first_line + b"\nexit $1\n")
    assert run_job(stage, ["./program", str(status)]) == status


@pytest.mark.parametrize("trouble", ["folder", "fence", "no python", "watchdog fails", "long variable"])
def test_a_runners_own_trouble_starts_nothing(stage, monkeypatch, trouble):
    def cause_trouble():
        commands.watchdog.dismiss()
        if trouble == "folder":
            shutil.rmtree(folder := stage.folder / ".bucketlog/leases", ignore_errors=True)
            folder.touch()
        elif trouble == "fence":
            ended = {"store_id": "", "name": "lock/x", "generation": 1, "deadline_file": str(stage.folder / "gone")}
            monkeypatch.setenv("BUCKETLOG_FENCES", json.dumps([ended]))
        elif trouble == "long variable":
            monkeypatch.setenv("LONG", "x" * 2**20)
        else:
            monkeypatch.setattr(sys, "executable", "/no/python" if trouble == "no python" else shutil.which("false"))

    with pytest.raises(errors.CannotStart):
        run_job(stage, ["touch", "ran"], cause_trouble)
    assert not stage.has("ran")


def test_a_command_inherits_nothing_of_the_watchdogs(stage):
    # The last is an exec, since a shell blocks every signal for a moment when it starts a child.
    script = "exec > seen; ls /proc/$$/fd; exec grep -E 'SigIgn|SigBlk' /proc/$$/status"
    subprocess.run(["sh", "-c", script], cwd=stage.folder, check=True)
    plain = stage.read("seen")
    assert run_job(stage, ["sh", "-c", script]) == 0
    assert stage.read("seen") == plain


def test_a_watchdog_that_is_killed_costs_no_command(stage):
    script = "kill -KILL $(cut -d ' ' -f 4 /proc/$PPID/stat); sleep 0.2; exit 4"
    assert [run_job(stage, ["sh", "-c", script]) for _ in range(2)] == [4, 4]


def test_nothing_that_a_command_started_outlasts_it(stage):
    holder, bystander = stage.lock(f"{ESCAPE_ALL} {UNTIL_GO}"), stage.start("sh", "tick", "bystander")
    stage.see_ticking(*ESCAPES)
    (stage.folder / "go").touch()
    assert holder.wait() == 0
    assert not any(is_alive(stage.pid(name)) for name in ESCAPES)
    stage.see_ticking("bystander")
    assert bystander.poll() is None and not stage.has("bystander.got")


@pytest.mark.parametrize("blow", [signal.SIGSTOP, signal.SIGKILL])
def test_processes_that_left_the_group_are_warned_and_dead_before_a_takeover(stage, blow):
    holder = stage.lock(f"{ESCAPE_ALL} wait", ttl=3)
    stage.see_ticking(*ESCAPES)
    holder.send_signal(blow)
    with bucketlog.open(stage.folder) as db, db.lease("x", wait=60):
        assert not any(is_alive(stage.pid(name)) for name in ESCAPES)
    assert all(stage.has(f"{name}.got") for name in ESCAPES)


def tripwire_ends(keeper):
    """Each process group that the keeper has noticed takes two descriptors that signal it."""
    with suppress(FileNotFoundError):  # it opens and closes others as it looks
        return sum("020001" in path.read_text() for path in Path(f"/proc/{keeper}/fdinfo").iterdir())
    return 0


@pytest.mark.parametrize("under", ["lock", "work"])
def test_a_command_dies_with_its_holder_and_watchdog(stage, under):
    script = f"echo $$ > top.pid; {ESCAPE_ALL} wait"
    holder = stage.lock(script) if under == "lock" else start_runner(stage, script)
    stage.see_ticking(*ESCAPES)
    keeper = parent_of(stage.pid("top"))
    until(lambda: tripwire_ends(keeper) >= len(ESCAPES))
    kill_everything_above(stage.pid("top"), holder)
    stage.see_dead("top", *ESCAPES)


def test_no_step_of_a_paused_runners_job_acts_beside_the_next_attempt(stage):
    first = f"{ESCAPE_ALL} wait"
    runner = start_runner(stage, f"if [ $BUCKETLOG_JOB_ATTEMPT = 1 ]; then {first}; else sh tick next; fi", ttl=3)
    stage.see_ticking(*ESCAPES)
    runner.send_signal(signal.SIGSTOP)
    stage.start(BUCKETLOG, "work", "--ttl", "3")
    stage.see_ticking("next")
    counts = [stage.ticks(name) for name in ESCAPES]
    stage.see_ticking("next", "next", "next")
    assert [stage.ticks(name) for name in ESCAPES] == counts
    runner.send_signal(signal.SIGCONT)
    stage.see_dead(*ESCAPES)
    assert [stage.ticks(name) for name in ESCAPES] == counts


def sentinel_of(keeper):
    """It reads a pipe that the keeper writes. The keeper must be stopped or idle."""
    held = {os.readlink(path) for path in Path(f"/proc/{keeper}/fd").iterdir()}
    siblings = Path(f"/proc/{(watchdog := parent_of(keeper))}/task/{watchdog}/children").read_text().split()
    [sentinel] = [int(pid) for pid in siblings if int(pid) != keeper and os.readlink(f"/proc/{pid}/fd/0") in held]
    return sentinel


@pytest.mark.parametrize("under", ["lock", "work"])
@pytest.mark.parametrize("holder_is", ["killed", "stopped"])
def test_what_no_keeper_saw_dies_with_the_keeper_and_nothing_else_does(stage, under, holder_is):
    other = stage.lock("sh tick other", name="other")
    script = f"echo $$ > top.pid; {UNTIL_GO}; {ESCAPE_ALL} wait"
    holder = stage.lock(script) if under == "lock" else start_runner(stage, script)
    os.kill(keeper := parent_of(stage.pid("top")), signal.SIGSTOP)
    holder.send_signal(signal.SIGSTOP)
    (stage.folder / "go").touch()
    stage.see_ticking("other", *ESCAPES)
    if holder_is == "killed":
        kill_everything_above(stage.pid("top"), holder)
    else:
        os.kill(keeper, signal.SIGKILL)
    stage.see_dead("top", *ESCAPES)
    stage.see_ticking("other")
    assert other.poll() is None


def test_the_daemon_of_a_command_that_has_taken_a_lease_in_python_dies_with_the_keeper(stage):
    program = f"import os, bucketlog\nwith bucketlog.open() as db, db.lease('y'):\n os.system({ESCAPES['daemon']!r})"
    (stage.folder / "program.py").write_text(program)
    holder = stage.lock(f"echo $$ > top.pid; {UNTIL_GO}; '{sys.executable}' program.py; sleep 600", ttl=120)
    os.kill(keeper := parent_of(stage.pid("top")), signal.SIGSTOP)
    until(lambda: is_stopped(keeper))
    (stage.folder / "go").touch()
    stage.see_ticking("daemon")
    kill_everything_above(stage.pid("top"), holder)
    stage.see_dead("top", "daemon")


def test_the_next_command_kills_what_outlived_even_the_sentinel_and_nothing_else(stage):
    other = stage.lock("sh tick other", name="other")
    holder = stage.lock(f"echo $$ > top.pid; {UNTIL_GO}; setsid sh -c 'env -i /bin/sh tick bare & sh tick late'")
    os.kill(keeper := parent_of(stage.pid("top")), signal.SIGSTOP)
    until(lambda: is_stopped(keeper))
    os.kill(sentinel_of(keeper), signal.SIGKILL)
    stage.see_ticking("other")
    (stage.folder / "go").touch()
    holder.send_signal(signal.SIGSTOP)
    stage.see_ticking("late", "bare")
    kill_everything_above(stage.pid("top"), holder)
    stage.see_ticking("late", "bare")
    copy = stage.folder / "copy"
    shutil.copytree(stage.folder / ".bucketlog", copy / ".bucketlog")
    for folder in copy, stage.folder:
        assert stage.start(BUCKETLOG, "-C", folder, "lock", "next", "--", "true").wait() == 0
    stage.see_dead("late", "bare")
    stage.see_ticking("other")
    assert other.poll() is None


def test_commands_in_a_row_share_a_keeper_that_keeps_nothing_of_them(stage):
    script = "echo $PPID > keeper; setsid sleep 600 & exit $0"
    seen = []
    for status in range(5):
        assert run_job(stage, ["sh", "-c", script, str(status)]) == status
        with pytest.raises(errors.CannotStart):
            run_job(stage, ["no-such-program"])
        seen.append((keeper := int(stage.read("keeper")), len(os.listdir(f"/proc/{keeper}/fd"))))
    assert seen == seen[:1] * 5
    assert Path(f"/proc/{keeper}/task/{keeper}/children").read_text() == ""
    sentinel = sentinel_of(keeper)
    commands.watchdog.dismiss()
    until(lambda: not is_alive(keeper) and not is_alive(sentinel))


@pytest.mark.parametrize("blow", [signal.SIGSTOP, signal.SIGKILL])
def test_an_idle_keeper_that_is_stopped_or_killed_costs_no_command(stage, blow):
    assert run_job(stage, ["sh", "-c", "echo $PPID > keeper"]) == 0
    os.kill(keeper := int(stage.read("keeper")), blow)
    until(lambda: is_stopped(keeper) or not is_alive(keeper))
    assert run_job(stage, ["sh", "-c", "exit 4"]) == 4


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_lock_passes_on_a_first_signal_and_holds_the_lease_until_the_command_ends(stage, number):
    holder = stage.lock(f"trap 'echo > got' {number.name[3:]}; echo > ready; {UNTIL_GO}; exit 3")
    stage.read("ready")
    holder.send_signal(number)
    stage.read("got")
    with bucketlog.open(stage.folder) as db:
        assert [lease.name for lease in db.leases()] == ["x"]
        (stage.folder / "go").touch()
        assert holder.wait() == 3
        until(lambda: not db.leases())


def test_a_service_under_a_shell_gets_time_to_clean_up(stage):
    (stage.folder / "service").write_text(f"trap 'sleep 0.3; echo > clean; exit' TERM; echo > ready; {UNTIL_GO}")
    holder = stage.lock("sh service; true")
    stage.read("ready")
    holder.terminate()
    assert holder.wait() == 128 + signal.SIGTERM and stage.has("clean")


def test_a_system_without_waitid_or_proc_ends_what_left_the_group(stage, monkeypatch):
    monkeypatch.delattr(os, "waitid")
    prepare_watchdog(monkeypatch, AS_ON_MACOS)
    names = ["plain", "timeout", "setsid", "orphan"]
    ticking = " && ".join(f"[ -e {name}.ticks ]" for name in names)
    # The last step can be told from a stranger only by its session, and the one before only by having been seen.
    script = f"""sh tick plain & timeout 600 sh tick timeout & setsid sh tick setsid &
        until [ -e seen ]; do sleep 0.02; done; (timeout 600 sh tick orphan &)
        until {ticking}; do sleep 0.02; done; exit 4"""
    noting = f"""import subprocess; run = subprocess.run
def noting(*words, **options):
    if b"sh tick setsid\\n" in (done := run(*words, **options)).stdout:
        open({str(stage.folder / "seen")!r}, "w").close()
    return done
subprocess.run = noting"""
    prepare_watchdog(monkeypatch, noting)
    bystander = stage.start("sh", "tick", "bystander")
    assert run_job(stage, ["sh", "-c", script]) == 4
    assert not any(is_alive(stage.pid(name)) for name in names)
    assert bystander.poll() is None


def test_the_watchdog_counts_a_sleep_that_only_the_wall_clock_shows(stage, monkeypatch):
    slept = f"os.path.exists({str(stage.folder / 'slept')!r})"
    prepare_watchdog(monkeypatch, f"import os, time; wall = time.time; time.time = lambda: wall() + 3600 * {slept}")

    async def run():
        async with await aio.open(stage.folder) as db:
            lease = await acquire(db._checkout, "lock/x")
            script = "trap '' TERM; touch slept; sleep 20; touch overlapped"
            await run_child(db._checkout, lease, ["sh", "-c", script], cwd=stage.folder)

    with pytest.raises(errors.LeaseLost):
        asyncio.run(run())
    assert not stage.has("overlapped")


def boot_id_given(files, shared_memory, **environ):
    """In a new process, whose /proc has those files. None hides one."""
    code = f"""
import builtins, io, os
os.path.ismount = lambda path: not path.endswith("disk")
from bucketlog import environment
def fake(path, *rest, real=open):
    text = {files!r}.get(path, "")
    return real("/hidden") if text is None else io.StringIO(text) if text else real(path, *rest)
builtins.open, environment._SHARED_MEMORY = fake, {str(shared_memory)!r}
print(environment.boot_id())"""
    return subprocess.check_output([sys.executable, "-c", code], env=os.environ | environ, text=True).strip()


def test_each_time_namespace_has_a_clock_name_of_its_own(tmp_path):
    offsets = ["monotonic 5 0\nboottime 0 0\n", "monotonic 0 0\nboottime 900 0\n", "monotonic 0 0\nboottime 900 1\n"]
    names = [boot_id_given({"/proc/self/timens_offsets": text}, tmp_path) for text in offsets]
    assert len(set(names)) == 3
    assert names[0] == Path("/proc/sys/kernel/random/boot_id").read_text().strip()  # as 0.1.0 names it


def test_a_time_namespace_that_is_ahead_does_not_take_a_live_lease(stage):
    ahead = in_namespaces("--time", "--boottime", "900")
    holder = stage.lock(f"echo > ready; {UNTIL_GO}", ttl=300)
    stage.read("ready")
    for before in [], ahead:
        assert stage.start(*before, BUCKETLOG, "lock", "x", "-n", "--", "true").wait() == 5
    (stage.folder / "go").touch()
    assert holder.wait() == 0


def test_a_service_that_sees_only_processes_in_proc_can_lock_and_write(stage):
    hiding = 'mount -t proc -o subset=pid proc /proc && mount -t tmpfs tmpfs /dev/shm && exec "$@"'
    service = in_namespaces("--mount", "--pid", "sh", "-c", hiding, "-")
    assert stage.start(*service, BUCKETLOG, "lock", "x", "--", BUCKETLOG, "put", "k", "1").wait() == 0


def test_no_command_starts_where_proc_shows_another_namespaces_ids(stage):
    (stage.folder / "bucketlog.toml").write_text('[jobs.j]\ncommand = ["touch", "ran"]\n')
    with bucketlog.open(stage.folder) as db:
        db.jobs.submit("j")
    for words in ["lock", "x", "--", "touch", "ran"], ["work", "--until-idle"]:
        assert stage.start(*in_namespaces("--pid"), BUCKETLOG, *words).wait() == 2
    assert not (stage.folder / "ran").exists()


def test_a_hidden_boot_id_has_a_stand_in_that_no_other_boot_shares(tmp_path):
    hidden = {"/proc/sys/kernel/random/boot_id": None}
    (this_boot := tmp_path / "this").mkdir()
    (next_boot := tmp_path / "next").mkdir()
    (disk := tmp_path / "disk").mkdir()
    names = [boot_id_given(hidden, memory) for memory in (this_boot, this_boot, next_boot, disk, disk)]
    assert names[0] == names[1] and len(set(names)) == 4
    assert boot_id_given(hidden, "/none", BUCKETLOG_BOOT=environment.boot_name()) == environment.boot_id()


def test_macos_needs_no_sysctl_on_the_path(tmp_path, monkeypatch):
    asked = []
    monkeypatch.setenv("PATH", "/usr/bin:/bin")
    monkeypatch.setattr(sys, "platform", "darwin")
    answer = subprocess.CompletedProcess([], 0, "uuid\n")
    monkeypatch.setattr(subprocess, "run", lambda argv, env, **_: asked.extend(env["PATH"].split(":")) or answer)
    assert environment.boot_name.__wrapped__() == "uuid" and "/usr/sbin" in asked
