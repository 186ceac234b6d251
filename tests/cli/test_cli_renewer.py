"""A runner's renewer keeps its leases whatever its jobs do, and none for a runner that is paused or dead."""

import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
from cli.renewers import await_exit, await_renewals, grants, lapse_leases, renewer_of, renewers
from cli.runners import define, outcomes, script
from support.namespaces import in_namespaces
from support.shell import COMMAND, PATIENCE_S, until

import bucketlog
from bucketlog.supervisor.renewer import runner_process
from bucketlog.supervisor.watchdog.family import read_process
from bucketlog_lab.store import SECRET_KEY, Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")

TTL_S = 6
# Its job reads the named pipe `gate` in one call, which keeps the GIL if it is told to.
RUNNER = """
import contextlib, ctypes, os, sys
import bucketlog

def task(job):
    pipe = os.open("gate", os.O_RDWR)
    with contextlib.ExitStack() as held:
        if lock := job.args.get("lock"):
            own = held.enter_context(bucketlog.open()) if job.args.get("reopen") else db
            held.enter_context(own.lease(lock, ttl=6))
        while not os.path.exists(job.args.get("after", ".")):
            ctypes.CDLL(None).usleep(10_000)
        open(job.id, "w").close()
        (ctypes.CDLL if job.args.get("frees") else ctypes.PyDLL)(None).read(pipe, ctypes.create_string_buffer(1), 1)
    return {"add": {"total": 1}}

with bucketlog.open() as db:
    max_jobs = None
    exec(os.environ.get("ONCE_OPEN", ""))
    db.work({"task": task}, ttl=float(sys.argv[1]), max_jobs=max_jobs)
"""


def start(cli, teammate, id="one", ttl_s=TTL_S, before=(), once_open="", **args):
    if not (cli.folder / "gate").exists():
        os.mkfifo(cli.folder / "gate")
    teammate.jobs.submit("task", id, args=args)
    command = [*before, sys.executable, "-c", RUNNER, str(ttl_s)]
    runner = cli.start(command=command, env=os.environ | {"ONCE_OPEN": once_open}, start_new_session=True)
    until(lambda: teammate.jobs.show(id).state == "running" if "after" in args else (cli.folder / id).exists())
    return runner


def finish(cli, teammate, may_lapse=False):
    (cli.folder / "gate").write_text("x")
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert may_lapse or set(grants(teammate).values()) == {1}


def watch(cli, **options):
    define(cli, task=script("true"))
    cli.start("work", **options)


@pytest.mark.parametrize("reopen", [False, True], ids=["the runner's database", "its own"])
def test_a_call_that_keeps_the_gil_costs_a_job_no_lock_with_a_shorter_ttl(cli, teammate, store, url, reopen):
    start(cli, teammate, ttl_s=30, lock="x", reopen=reopen)
    cli("lock", "x", "-w", str(2 * TTL_S), "--", "true", code=5)
    assert len(renewers(cli)) == 1
    finish(cli, teammate)


def test_a_renewer_keeps_no_lock_of_a_dead_runner_that_had_the_same_process_id(cli, teammate):
    apart = in_namespaces("--pid", "--kill-child")
    locker = start(cli, teammate, before=apart, lock="x", frees=True)
    start(cli, teammate, "two", before=apart)
    locker.kill()
    cli("lock", "x", "-w", "100", "--", "true")


def test_an_outage_of_a_third_of_the_ttl_costs_no_job_that_keeps_the_gil(cli, teammate, store, url):
    start(cli, teammate, ttl_s=18)
    watch(cli, env=os.environ | store.environ("spare"))
    await_renewals(store, url, 3)
    began_at = time.monotonic()
    await_renewals(store, url, 2)
    time.sleep(0.85 * (time.monotonic() - began_at))  # so that it begins just before a renewal is due
    lapse_leases(store, ttl_s=5, client="test")
    await_renewals(store, url, 3)
    finish(cli, teammate)


def test_an_outage_of_over_the_ttl_costs_no_job_that_keeps_the_gil_but_still_ends_its_lease(cli, teammate, store, url):
    start(cli, teammate)
    watch(cli)
    await_renewals(store, url, 2)
    lapse_leases(store, TTL_S)
    await_renewals(store, url)
    finish(cli, teammate, may_lapse=True)
    assert grants(teammate) == {"leases/job/one": 2}  # lost is final, so its result needed another


def test_an_outage_costs_no_job_that_begins_to_keep_the_gil_once_its_lease_has_lapsed(cli, teammate, store, url):
    runner = start(cli, teammate, after="go")
    watch(cli)
    await_renewals(store, url, 2)
    store.set_faults([Fault("outage")])
    assert any(b"is suspended" in line for line in runner.stderr)
    time.sleep(1)  # for the tick that drops the lease
    (cli.folder / "go").touch()
    until((cli.folder / "one").exists)
    store.clear_faults()
    await_renewals(store, url)
    finish(cli, teammate, may_lapse=True)


def test_an_outage_lets_no_retry_start_beside_a_cancelled_thread_that_then_keeps_the_gil(cli, teammate, store, url):
    start(cli, teammate, after="go")
    teammate.jobs.cancel("one")
    until(lambda: outcomes(teammate.jobs.show("one")) == ["cancelled"])
    teammate.jobs.retry("one")
    watch(cli)
    await_renewals(store, url, 2)
    store.set_faults([Fault("outage")])
    time.sleep(TTL_S + 2)  # for the lapse, and the tick that tells the loop of it
    (cli.folder / "go").touch()
    until((cli.folder / "one").exists)
    store.clear_faults()
    assert teammate.jobs.wait("one", 20).state == "pending"  # a takeover would have come by then
    (cli.folder / "gate").write_text("x")
    until(lambda: outcomes(teammate.jobs.show("one")) != ["cancelled"])


def test_a_runner_that_can_renew_but_not_read_the_log_loses_its_job(cli, teammate, store, url):
    start(cli, teammate, before=["env", "AWS_ACCESS_KEY_ID=runner"])
    await_renewals(store, url, 2)
    store.set_faults([Fault("internal", method="GET", prefix=f"{url}/head", client="runner")])
    watch(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]


def test_a_write_waits_for_a_running_loop_that_is_slow_to_regain_a_revoked_lease(cli, teammate, store, url):
    adding = "task = lambda job, task=task: task(job) and db.add('n') and None"
    start(cli, teammate, before=["env", "AWS_ACCESS_KEY_ID=runner"], once_open=adding, frees=True)
    await_renewals(store, url, 2)
    store.set_faults([Fault("outage", client="runner")])
    define(cli, other=script("true"))
    cli.start("work")
    until(lambda: outcomes(teammate.jobs.show("one")) == ["lost"])
    (cli.folder / "gate").write_text("x")
    refusals = [Fault("internal", method="PUT", client="runner", prefix=f"{url}/{key}") for key in ("head", "inbox")]
    store.set_faults([Fault("match_missing"), *refusals])
    time.sleep(2 * TTL_S)  # a write gives up on a blocked loop after 5 s
    store.clear_faults()
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert teammate.get("n").value == 1


def test_a_runner_whose_group_is_paused_loses_its_job(cli, teammate):
    os.killpg(start(cli, teammate).pid, signal.SIGSTOP)
    watch(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]


def test_a_runner_that_wakes_after_a_takeover_saves_nothing(cli, teammate):
    runner = start(cli, teammate)
    runner.send_signal(signal.SIGSTOP)
    watch(cli)
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["lost", "done"]
    cli.started[-1].terminate()
    cli.started[-1].wait(PATIENCE_S)
    runner.send_signal(signal.SIGCONT)
    (cli.folder / "gate").write_text("x")
    teammate.jobs.submit("task", "two", args={"frees": True})
    until((cli.folder / "two").exists)  # so the first has left its slot
    assert not teammate.get("total").exists


@pytest.mark.parametrize("name", ["SIGSTOP", "SIGKILL", "SIGTERM", "SIGINT", "SIGHUP"])
def test_a_signal_to_the_renewer_alone_costs_no_lease(cli, teammate, store, url, name):
    start(cli, teammate, after="go")
    await_renewals(store, url, 2)
    os.kill(first := renewer_of(cli), getattr(signal, name))
    await_renewals(store, url, 3)
    assert (renewer_of(cli) != first) == (name == "SIGKILL")
    (cli.folder / "go").touch()
    await_renewals(store, url)
    finish(cli, teammate)


@pytest.mark.parametrize(
    "trouble",
    [
        "sys.executable = '/nowhere/python'",
        "from bucketlog.jobs.runner import installation as it\n"
        "it.Installation.has_changed = lambda _: os.path.exists('one')",
        "from bucketlog.supervisor.renewer import shared_file as it\n"
        "it.Place.of = lambda id, bucket, of=it.Place.of: of(id, bucket.at(bucket.url + '-elsewhere'))",
    ],
    ids=["cannot start", "another release on disk", "cannot read the store"],
)
def test_a_runner_renews_for_itself_while_no_renewer_can(cli, teammate, store, url, trouble):
    start(cli, teammate, once_open=trouble, frees=True)
    if "has_changed" in trouble:
        os.kill(renewer_of(cli), signal.SIGKILL)
    await_renewals(store, url, 6)
    assert bool(renewers(cli)) == ("elsewhere" in trouble)
    finish(cli, teammate)


def test_a_renewer_uses_the_settings_that_the_database_was_opened_with(cli, teammate, store, url):
    start(cli, teammate, once_open="os.environ['AWS_SECRET_ACCESS_KEY'] = 'wrong'")
    await_renewals(store, url)
    finish(cli, teammate)


def test_a_renewer_gets_new_keys_while_the_gil_is_kept(cli, teammate, store, url, tmp_path):
    def log_in(name):
        keys = {"Version": 1, "AccessKeyId": name, "SecretAccessKey": SECRET_KEY}
        (tmp_path / "draft").write_text(json.dumps(keys)[:-1] + ', "Expiration": "%s"}')
        (tmp_path / "draft").replace(tmp_path / "keys")

    (tmp_path / "ask").write_text(f'printf "$(cat {tmp_path}/keys)" "$(date -u -d "+8 seconds" +%FT%TZ)"')
    (tmp_path / "config").write_text(f"[default]\ncredential_process=sh {tmp_path}/ask\n")
    log_in("first")
    variables = ["-u", "AWS_ACCESS_KEY_ID", "-u", "AWS_SECRET_ACCESS_KEY", f"AWS_CONFIG_FILE={tmp_path}/config"]
    start(cli, teammate, before=["env", *variables])
    log_in("second")
    until(lambda: store.requests_by_client()["second"])
    store.set_faults([Fault("denied", client="first")])
    await_renewals(store, url)
    finish(cli, teammate)


def test_a_renewer_follows_a_move_while_the_gil_is_kept(cli, teammate, store, url):
    start(cli, teammate, ttl_s=9)
    await_renewals(store, url, 2)
    teammate.move(f"{url}-new")
    await_renewals(store, f"{url}-new", 6)
    finish(cli, teammate)


def test_a_renewer_ends_with_its_runners_database(cli, teammate):
    lingering = "max_jobs = 1; import atexit, time; atexit.register(time.sleep, 600)"
    runner = start(cli, teammate, once_open=lingering, frees=True)
    renewer_of(cli)
    finish(cli, teammate)
    until(lambda: not renewers(cli))
    assert runner.poll() is None


def test_a_renewer_that_is_dismissed_at_once_loads_nothing(cli, teammate, tmp_path):
    (programs := tmp_path / "bin").mkdir()
    for name, text in {"sleep": f"touch waits; exec {shutil.which('sleep')} 600", "python": "touch loads"}.items():
        (programs / name).write_text(f"#!/bin/sh\n{text}")
        (programs / name).chmod(0o755)
    path, once_open = f"PATH={programs}:{os.environ['PATH']}", f"max_jobs = 1; sys.executable = '{programs}/python'"
    runner = start(cli, teammate, before=["env", path], once_open=once_open, frees=True)
    until(lambda: {"waits", "loads"} & set(os.listdir(cli.folder)))
    finish(cli, teammate)
    assert runner.wait(PATIENCE_S) == 0
    until(lambda: not renewers(cli))
    assert not (cli.folder / "loads").exists()


def test_a_call_that_keeps_the_gil_costs_no_lock_to_a_job_in_a_child_process(cli, teammate):
    os.mkfifo(cli.folder / "gate")
    (cli.folder / "tool.py").write_text(RUNNER.partition("with bucketlog.open() as db")[0])
    define(cli, task={"function": "tool:task"})
    teammate.jobs.submit("task", "one", args={"lock": "x", "reopen": True})
    cli.start("work")
    until((cli.folder / "one").exists)
    cli("lock", "x", "-w", str(2 * TTL_S), "--", "true", code=5)
    finish(cli, teammate)


def test_a_command_that_is_frozen_while_the_gil_is_kept_goes_on_and_is_not_timed_out(cli, teammate, store, url):
    program = RUNNER.replace('{"task": task}', '{"task": task, "other": other}, concurrency=2').replace(
        "with bucketlog.open() as db",
        "other = bucketlog.JobDefinition(command=['sh', '-c', 'touch go; cat end'], timeout=15)\n"
        "with bucketlog.open() as db",
    )
    for name in "gate", "end":
        os.mkfifo(cli.folder / name)
    teammate.commit(submit=[{"name": "task", "id": "one", "args": {"after": "go"}}, {"name": "other", "id": "two"}])
    cli.start(command=[sys.executable, "-c", program, str(TTL_S)])
    until((cli.folder / "one").exists)
    await_renewals(store, url, 10)
    finish(cli, teammate)
    (cli.folder / "end").write_text("")
    assert outcomes(teammate.jobs.wait("two", PATIENCE_S)) == ["done"]


@pytest.mark.skipif(not shutil.which("taskset"), reason="it takes taskset")
def test_a_runner_whose_jobs_fill_its_core_keeps_their_leases(cli):
    """A short TTL stands in for a far bucket."""
    jobs = 64
    define(cli, spin=script("timeout 10 sha1sum /dev/zero; true"))
    with bucketlog.open(cli.folder, max_staleness=0) as db:
        db.commit(submit=[{"name": "spin", "id": str(n)} for n in range(jobs)])
        one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0))), *COMMAND]
        words = "work", "-j", str(jobs), "--ttl", "3", "--until-idle"
        runner = cli.start(*words, command=one_core, stdout=None, stderr=None)  # pytest shows its log on a failure
        assert await_exit(runner, db) == 0
        assert list(grants(db).values()) == [1] * jobs


@pytest.mark.parametrize(
    ("line", "file", "thawed", "frozen"),
    [
        (b"0::/paused", "paused/cgroup.events", "populated 1\nfrozen 0\n", "populated 1\nfrozen 1\n"),
        (b"6:freezer:/paused", "freezer/paused/freezer.state", "THAWED\n", "FROZEN\n"),
    ],
)
def test_a_runner_in_a_frozen_control_group_of_its_own_is_not_running(
    tmp_path, monkeypatch, line, file, thawed, frozen
):
    monkeypatch.setattr(runner_process, "_GROUPS", tmp_path)
    monkeypatch.setattr(runner_process, "read_about", lambda *_: line)
    ours = read_process(int(Path("/proc/self").readlink().name))
    runner = runner_process.RunnerProcess(ours.pid, ours.started_at)
    (tmp_path / file).parent.mkdir(parents=True)
    (tmp_path / file).write_text(thawed)
    assert runner.is_running
    (tmp_path / file).write_text(frozen)
    assert runner.is_alive and not runner.is_running
    assert not runner_process.RunnerProcess(ours.pid, ours.started_at + 1).is_alive
