"""A job's processes are frozen while its tenure is suspended, and wake only under a new lease."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from command_stage import AS_ON_MACOS, BUCKETLOG, ESCAPE_ALL, ESCAPES, Stage, is_alive, is_stopped, parent_of
from support.waiting import until

import bucketlog
from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.fencing.parents import InheritedFence, ParentLease
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.supervisor.strays import create_marker
from bucketlog.writer.call.fencing import may_write_again
from bucketlog.writer.call.verdicts import refusal
from bucketlog_lab.store import Fault

TRACER = """
import ctypes, os, subprocess, time
SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
traced, ptrace = subprocess.Popen(["cat"], stdin=subprocess.PIPE), ctypes.CDLL(None).ptrace
is_held = ptrace(SEIZE, traced.pid, 0, 0) == 0 == ptrace(INTERRUPT, traced.pid, 0, 0) and os.waitpid(traced.pid, 0)
print(os.getpid() if is_held else 0, file=open("tracer.pid", "w"), flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
ptrace(DETACH, traced.pid, 0, 0)
traced.communicate()
open("ended", "w")
"""


class Holder:
    def __init__(self, stage, script, ttl=30, preparation=""):
        program = Path(__file__).with_name("tenure_holder.py")
        self.process = stage.start(
            sys.executable, program, str(ttl), script, preparation, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    def do(self, step):
        print(step, file=self.process.stdin, flush=True)
        return self.says()

    def says(self):
        return self.process.stdout.readline().strip()


@pytest.fixture
def stage(url, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{Path(BUCKETLOG).parent}:{os.environ['PATH']}")
    bucketlog.init(url, tmp_path)
    yield (stage := Stage(tmp_path))
    stage.close()


def test_all_of_a_job_is_frozen_and_goes_on_to_write_under_the_new_lease(stage):
    writing = "until [ -e go ]; do sleep 0.02; done; bucketlog put after 1"
    holder = Holder(stage, f'echo "$BUCKETLOG_FENCES" > fences; {ESCAPE_ALL} {writing}')
    stage.see_ticking(*ESCAPES)
    [fence] = json.loads(stage.read("fences"))
    for _ in range(2):
        assert holder.do("lose") == "suspended"
        stage.see_frozen(*ESCAPES)
        assert holder.do("resume") == "done"
        stage.see_ticking(*ESCAPES)
    assert json.loads(Path(fence["deadline_file"]).read_text())["generation"] > fence["generation"]
    (stage.folder / "go").touch()
    assert holder.says() == "0"
    assert not any(is_alive(stage.pid(name)) or stage.has(f"{name}.got") for name in ESCAPES)
    with bucketlog.open(stage.folder, max_staleness=0) as db:
        assert db.get("after").value == 1


@pytest.mark.skipif(sys.platform != "linux", reason="it uses Linux's ptrace")
def test_a_process_that_its_tracer_held_at_the_freeze_is_woken(stage):
    (stage.folder / "tracer.py").write_text(TRACER)
    holder = Holder(stage, f"{sys.executable} tracer.py")
    if not (tracer := stage.pid("tracer")):
        pytest.skip("processes may not be traced here")
    holder.do("lose")
    until(lambda: is_stopped(tracer))
    holder.do("resume")
    (stage.folder / "go").touch()
    until(lambda: stage.has("ended"))


def test_a_paused_runners_job_is_frozen_before_anyone_else_has_its_lease(stage):
    holder = Holder(stage, f"{ESCAPE_ALL} wait", ttl=3)
    stage.see_ticking(*ESCAPES)
    holder.process.send_signal(signal.SIGSTOP)
    with bucketlog.open(stage.folder) as db, db.lease("job", wait=60):
        counts = [stage.ticks(name) for name in ESCAPES]
        holder.process.send_signal(signal.SIGCONT)
        assert holder.do("look") == "suspended"
        assert stage.see_frozen(*ESCAPES) == counts


@pytest.mark.parametrize("ending", ["end", "stop", "runner killed", "keeper killed"])
def test_a_frozen_job_is_killed_without_being_woken(stage, ending):
    holder = Holder(stage, f"echo $$ > top.pid; {ESCAPE_ALL} wait")
    stage.see_ticking(*ESCAPES)
    holder.do("lose")
    counts = stage.see_frozen(*ESCAPES)
    if ending == "runner killed":
        holder.process.kill()
    elif ending == "keeper killed":
        os.kill(parent_of(stage.pid("top")), signal.SIGKILL)
        assert holder.says() == "lost"
    else:
        holder.do(ending)
        assert holder.says() == {"end": "lost", "stop": "137"}[ending]
    stage.see_dead(*ESCAPES)
    assert [stage.ticks(name) for name in ESCAPES] == counts
    assert list(stage.folder.glob("*.got")) == []
    until(lambda: not list(stage.folder.glob(".bucketlog/leases/deadline-*")))


def test_a_system_without_proc_freezes_thaws_and_kills_what_left_the_group(stage):
    names = ["plain", "timeout", "setsid"]
    holder = Holder(stage, f"{' '.join(map(ESCAPES.get, names))} wait", preparation=AS_ON_MACOS)
    stage.see_ticking(*names)
    holder.do("lose")
    stage.see_frozen(*names)
    holder.do("resume")
    stage.see_ticking(*names)
    holder.do("lose")
    counts = stage.see_frozen(*names)
    holder.do("end")
    assert holder.says() == "lost"
    assert not any(is_alive(stage.pid(name)) for name in names)
    assert [stage.ticks(name) for name in names] == counts


def test_a_ps_that_fails_leaves_nothing_frozen(stage):
    failing = """import subprocess; run = subprocess.run
def failing(*words, **options):
    if os.path.exists("fail"):
        raise BlockingIOError
    return run(*words, **options)
subprocess.run = failing"""
    holder = Holder(stage, f"{ESCAPES['timeout']} wait", preparation=f"{AS_ON_MACOS}\n{failing}")
    stage.see_ticking("timeout")
    holder.do("lose")
    stage.see_frozen("timeout")
    (stage.folder / "fail").touch()
    holder.do("resume")
    stage.see_ticking("timeout")
    holder.do("end")
    stage.see_dead("timeout")


def test_a_job_that_ends_while_suspended_gives_its_status(stage):
    holder = Holder(stage, "echo $$ > top.pid; until [ -e go ]; do sleep 0.02; done; exit 9", ttl=3)
    top = stage.pid("top")
    holder.process.send_signal(signal.SIGSTOP)
    (stage.folder / "go").touch()
    until(lambda: not is_alive(top))
    with bucketlog.open(stage.folder) as db, db.lease("job", wait=60):
        holder.process.send_signal(signal.SIGCONT)
        assert holder.says() == "9"


def test_sigcont_does_not_thaw_a_job_and_a_thaw_does_not_undo_anothers_sigstop(stage):
    holder = Holder(stage, f"{ESCAPE_ALL} sleep 600 & echo $! > paused.pid; wait")
    stage.see_ticking(*ESCAPES)
    os.kill(paused := stage.pid("paused"), signal.SIGSTOP)
    until(lambda: is_stopped(paused))
    holder.do("lose")
    stage.see_frozen(*ESCAPES)
    for name in ESCAPES:
        os.kill(stage.pid(name), signal.SIGCONT)
    stage.see_frozen(*ESCAPES)
    holder.do("resume")
    stage.see_ticking(*ESCAPES)
    assert is_stopped(paused)


def test_a_blocked_event_loop_does_not_freeze_a_job(stage):
    holder = Holder(stage, "trap 'echo > woken' CONT; sh tick plain & wait", ttl=3)
    stage.see_ticking("plain")
    assert holder.do("block 4") == "done"
    stage.see_ticking("plain")
    assert not stage.has("woken")


def test_a_lock_inside_a_job_is_frozen_and_thawed_with_it(stage):
    holder = Holder(stage, "bucketlog lock inner --ttl 120 -- sh tick inner")
    stage.see_ticking("inner")
    holder.do("lose")
    stage.see_frozen("inner")
    holder.do("resume")
    stage.see_ticking("inner")
    assert not stage.has("inner.got")


@pytest.mark.parametrize("is_job_frozen", [False, True])
def test_a_lock_inside_a_job_outlasts_an_outage_if_nobody_else_has_had_it(stage, store, url, is_job_frozen):
    writing = "sh tick inner & until [ -e go ]; do sleep 0.02; done; bucketlog put after 1"
    holder = Holder(stage, f"bucketlog lock inner --ttl 3 -- sh -c '{writing}'")
    stage.see_ticking("inner")
    store.add_fault(Fault("outage", prefix=url))
    if is_job_frozen:
        holder.do("lose")
    time.sleep(3)  # the lock's TTL
    stage.see_frozen("inner")
    store.clear_faults()
    if is_job_frozen:
        holder.do("resume")
    stage.see_ticking("inner")
    (stage.folder / "go").touch()
    assert holder.says() == "0"
    with bucketlog.open(stage.folder, max_staleness=0) as db:
        assert db.get("after").value == 1 and "inner" not in [lease.name for lease in db.leases()]


def test_a_thaw_does_not_wake_a_command_whose_own_lease_has_ended(stage):
    holder = Holder(stage, "bucketlog lock inner --ttl 3 -- sh tick inner")
    stage.see_ticking("inner")
    holder.do("lose")
    with bucketlog.open(stage.folder) as db, db.lease("inner", wait=60):
        count = stage.ticks("inner")
        holder.do("resume")
        assert holder.says() == "6"
    assert stage.ticks("inner") == count


class Clocks(Environment):
    uptime, wall = 100.0, 5000.0

    def now(self):
        return self.uptime

    def wall_time(self):
        return self.wall


class Parent:
    """A deadline file, and the fence of a child that inherited it at generation 7."""

    def __init__(self, folder, store_id=b"ours"):
        self.path, self.clocks = folder / "deadline-0", Clocks()
        self.fence = InheritedFence(ParentLease(b"ours".hex(), "lock/x", 7, str(self.path)), store_id, self.clocks)

    def write(self, generation, deadline, can_resume=True):
        stamp = {"generation": generation, "warn_at": deadline, "deadline": deadline, "can_resume": can_resume}
        self.path.write_text(json.dumps(stamp | {"boot_id": self.clocks.boot_id(), "booted_at": 4900.0}))


@pytest.mark.parametrize("store_id", [b"ours", b"another"])
@pytest.mark.parametrize("then", ["resumed", "ended", "keeper killed"])
def test_a_refused_write_waits_to_learn_whether_its_job_goes_on(tmp_path, store_id, then):
    parent = Parent(tmp_path, store_id)
    parent.write(7, 120)
    generation = parent.fence.generation

    async def ask(marker):
        assert not await parent.fence.goes_on_after(generation)
        parent.write(7, 0)
        with pytest.raises(LeaseLost):
            parent.fence.check()
        asking = asyncio.create_task(parent.fence.goes_on_after(generation))
        assert not (await asyncio.wait([asking], timeout=0.2))[0]
        {"resumed": lambda: parent.write(9, 120), "ended": parent.path.unlink, "keeper killed": marker.close}[then]()
        return await asyncio.wait_for(asking, 60)

    with open(create_marker(parent.path), "wb") as marker:
        assert asyncio.run(ask(marker)) == (then == "resumed")
    if then == "resumed":
        assert asyncio.run(parent.fence.goes_on_after(generation))
        assert parent.fence.generation == (9 if store_id == b"ours" else 0)


@pytest.mark.parametrize("can_resume", [True, False])
def test_a_write_that_the_log_refuses_first_waits_for_its_runner_to_hear(tmp_path, can_resume):
    parent = Parent(tmp_path)
    parent.write(7, 120, can_resume)
    error = refusal(Decision(b"", Verdict.LEASE_LOST, 8, b"", 8, parent.fence.key), Request())

    async def ask():
        asking = asyncio.create_task(may_write_again([parent.fence], [7], error))
        await asyncio.wait([asking], timeout=0.3)
        parent.write(9, 120, can_resume)
        return await asking

    with open(create_marker(parent.path), "wb"):
        assert asyncio.run(ask()) == can_resume


@pytest.mark.parametrize(("generation", "can_resume"), [(6, True), (9, False)])
def test_only_a_jobs_later_grant_counts_as_the_same_fence(tmp_path, generation, can_resume):
    parent = Parent(tmp_path)
    parent.write(generation, 120, can_resume)
    with pytest.raises(LeaseLost):
        parent.fence.check()


@pytest.mark.parametrize(("uptime", "wall", "holds"), [(119, 5019, True), (100, 5020, False), (120, 0, False)])
def test_the_wall_clock_can_shorten_an_inherited_deadline_but_not_extend_it(tmp_path, uptime, wall, holds):
    parent = Parent(tmp_path)
    parent.write(7, 120, can_resume=False)
    parent.clocks.uptime, parent.clocks.wall = uptime, wall
    if holds:
        parent.fence.check()
    else:
        with pytest.raises(LeaseLost):
            parent.fence.check()
