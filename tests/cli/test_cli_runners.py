"""`work` with real processes: outages, a runner's own troubles, cancelling, and where output goes."""

import json
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from cli.runners import (
    GATED,
    _words,
    define,
    family_of,
    keys_that_hold,
    needs_proc,
    outcomes,
    script,
    wait_for_warning,
    work_until_idle,
)
from support.shell import COMMAND, PATIENCE_S, next_event, until

from bucketlog_lab.store import Fault

TOKEN = "token-that-a-job-printed"


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


def is_bystander(pid):
    with suppress(OSError):
        return b"# bystander" in Path(f"/proc/{pid}/cmdline").read_bytes()
    return False


@needs_proc
def test_commands_are_frozen_through_an_outage_and_keep_their_results(cli, teammate, store):
    result = """echo '{"add": {"total": 1}}' > "$BUCKETLOG_RESULT" """
    short = f"touch short; until [ -e down ]; do sleep 0.05; done; {result}"
    long = f"{GATED}; {' '.join(COMMAND)} put written 1 && {result}"
    define(cli, short=script(short, attempts=1), long=script(long, attempts=1))
    teammate.commit(submit=[{"name": name, "id": name} for name in ("short", "long")])
    runner = cli.start("work", "--until-idle", "-j", "2", "--ttl", "5")
    until(lambda: (cli.folder / "short").exists() and _words(cli.folder / "starts"))
    store.set_faults([Fault("outage")])
    (cli.folder / "down").touch()
    wait_for_warning(runner, "'long' is suspended")
    [pid] = _words(cli.folder / "starts")
    until(lambda: state_of(pid) in "TD")  # a shell that was stopped in vfork waits for its child
    (cli.folder / "open").touch()
    store.clear_faults()
    assert runner.communicate(timeout=PATIENCE_S)[0] == b"Jobs: 2 done.\n"
    assert (teammate.get("total").value, teammate.get("written").value) == (2, 1)
    assert _words(cli.folder / "starts") == [pid]


def test_a_runner_works_on_while_nobody_reads_its_log(cli, teammate):
    define(cli, loud=script("touch loud; yes"), quiet=script("true"))
    teammate.jobs.submit("loud", "loud")
    cli.start("work", "-j", "2")
    until((cli.folder / "loud").exists)
    for number in range(3):
        teammate.jobs.submit("quiet", str(number))
        assert outcomes(teammate.jobs.wait(str(number), PATIENCE_S)) == ["done"]


@pytest.mark.parametrize(
    ("definition", "reason"),
    [
        ({"command": ["no-such-program"]}, "no-such-program"),
        ({"command": [sys.executable, "tools/task.py"]}, "tools/task.py"),
        ({"command": ["env", "A=1", "sh", "-e", "task.sh"]}, "task.sh"),
        ({"command": [sys.executable, "-m", "tools.task"]}, "tools.task"),
        ({"function": "tools.task:run"}, "tools"),
    ],
)
def test_a_runner_that_lacks_the_code_spends_nothing_and_says_why(cli, teammate, definition, reason):
    define(cli, task=definition | {"attempts": 1}, other=script("true"))
    teammate.commit(submit=[{"name": "task"}] * 5 + [{"name": "other"}])
    out, err = work_until_idle(cli, code=1)
    assert "1 done" in out and reason in out and reason in err
    assert [(job.state, job.attempts) for job in teammate.jobs.list(name="task")] == [("pending", [])] * 5
    assert reason in cli("doctor", code=1).out


@pytest.mark.parametrize("text", ["#!/no/such/interpreter\n", "\0not a program"])
def test_a_program_that_the_system_will_not_run_spends_nothing(cli, teammate, text):
    (cli.folder / "task").write_text(text)
    (cli.folder / "task").chmod(0o755)
    define(cli, task={"command": ["./task"]})
    teammate.jobs.submit("task", "one")
    assert "./task" in cli("work", "--until-idle", code=1).out
    assert (teammate.jobs.show("one").state, teammate.jobs.show("one").attempts) == ("pending", [])


def test_a_runner_takes_the_job_once_it_can(cli, teammate):
    define(cli, task={"command": ["sh", "task.sh"]})
    teammate.jobs.submit("task", "one")
    wait_for_warning(cli.start("work"), "cannot start")
    (cli.folder / "task.sh").touch()
    assert outcomes(teammate.jobs.wait("one", PATIENCE_S)) == ["done"]
    assert "Found nothing to keep 1 job from starting" in cli("doctor").out


def test_a_runner_that_cannot_write_in_its_checkout_spends_nothing(cli, teammate):
    define(cli, task=script("true"))
    (cli.folder / ".bucketlog/leases").touch()  # permissions would not stop root
    teammate.jobs.submit("task", "one")
    assert "needs to write" in cli("work", "--until-idle", code=1).out
    assert "needs to write" in cli("doctor", code=1).out
    assert teammate.jobs.show("one").attempts == []


def test_a_runner_that_inherited_an_ended_lease_spends_nothing(cli, teammate):
    define(cli, task=script("true"))
    fences = {"BUCKETLOG_FENCES": cli("lock", "deploy", "--", "printenv", "BUCKETLOG_FENCES").out.strip()}
    teammate.jobs.submit("task", "one")
    assert "BUCKETLOG_FENCES" in cli("work", "--until-idle", env=fences, code=1).out
    assert "BUCKETLOG_FENCES" in cli("doctor", env=fences, code=1).out
    assert teammate.jobs.show("one").attempts == []


def terminate(pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)


def signal_the_bystander_first(runner, job, hides_signal):
    terminate(sorted(family_of(runner.pid), key=is_bystander)[::-1])


def signal_the_job_first(runner, job, hides_signal):
    """A job that exits 1 has simply failed if its runner sees that before any other signal, so that runner waits."""
    family = family_of(runner.pid)
    if hides_signal:
        runner.send_signal(signal.SIGSTOP)
        until(lambda: state_of(runner.pid) == "T")
        terminate([job])
        until(lambda: not Path(f"/proc/{job}/cwd").exists())
    terminate(reversed(family))
    runner.send_signal(signal.SIGCONT)


@needs_proc
@pytest.mark.parametrize(
    ("trap", "attempts", "states"),
    [("", 2, ["pending"] * 3), ("trap 'exit 1' TERM; ", 2, ["pending"]), ("", 1, ["lost"])],
)
@pytest.mark.parametrize("signal_all", [signal_the_bystander_first, signal_the_job_first])
def test_a_signal_to_the_whole_service_hands_the_job_back(cli, teammate, signal_all, trap, attempts, states):
    """As systemd does by default. A job that may start only once has had its start."""
    define(cli, task=script(f"{trap}echo $$ >> starts; sleep 600 & wait $!", attempts=attempts))
    teammate.jobs.submit("task", "one")
    for count, state in enumerate(states, 1):
        runner = cli.start("work")
        until(lambda count=count: len(_words(cli.folder / "starts")) == count)
        signal_all(runner, int(_words(cli.folder / "starts")[-1]), bool(trap))
        assert runner.wait(PATIENCE_S) == 0
        job = teammate.jobs.show("one")
        assert (job.state, outcomes(job)) == (state, ["stopped"] * count)


def test_a_job_that_alone_is_signalled_has_failed(cli, teammate):
    define(cli, task=script("kill $$"))
    teammate.jobs.submit("task", "one")
    cli("work", "--until-idle")
    assert teammate.jobs.show("one").state == "failed"


STUBBORN_WRITER = """
import pathlib, signal, bucketlog
signal.signal(signal.SIGTERM, signal.SIG_IGN)
with bucketlog.open() as db:
    try:
        while True:
            db.put("count", 1)
    except bucketlog.LeaseLost:
        pathlib.Path("refused").touch()
"""


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_command_saves_nothing_after_a_cancel(cli, teammate, is_paused):
    define(cli, task={"command": [sys.executable, "-c", STUBBORN_WRITER]})
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--json", "--ttl", "120")
    until(lambda: teammate.get("count").exists)
    if is_paused:
        runner.send_signal(signal.SIGSTOP)
    teammate.jobs.cancel("one")
    if is_paused:
        until((cli.folder / "refused").exists)
        runner.send_signal(signal.SIGCONT)
    next_event(runner, "job cancelled")
    [cancel] = [commit.commit for commit in teammate.log(system=True) if commit.message == "cancel job one"]
    assert teammate.get("count").version < cancel
    assert teammate.leases() == []


@pytest.mark.parametrize("is_shared", [False, True])
def test_output_stays_out_of_the_log_and_leaves_the_runner_only_if_asked(cli, teammate, store, url, is_shared):
    (cli.folder / "tasks.py").write_text(f"def run(job): raise ValueError({TOKEN!r})")
    settings = {"share_output": is_shared}
    define(cli, prints=script(f"echo {TOKEN}", **settings), raises={"function": "tasks:run", **settings})
    teammate.commit(submit=[{"name": name, "id": name} for name in ("prints", "raises")])
    work_until_idle(cli)
    for id in "prints", "raises":
        assert TOKEN in cli("job", "show", id).out
        assert (TOKEN in teammate.jobs.show(id).attempts[0].output) == is_shared
    assert TOKEN not in repr(list(teammate.log(system=True)))
    assert ["/output/" in key for key in keys_that_hold(store, url, TOKEN)] == [True, True] * is_shared


def test_top_shows_jobs_that_failed_many_commits_ago(cli, teammate):
    define(cli, broken=script("exit 3"))
    teammate.commit(submit=[{"name": "broken"}] * 10)
    cli("work", "--until-idle")
    for number in range(110):
        teammate.put("later", number)
    assert "Errors: 10" in cli("top").out


def test_each_line_of_a_json_log_is_json_whatever_jobs_print(cli, teammate):
    define(cli, task=script(r"echo one; head -c 100000 /dev/zero; printf '\377\303'; printf '\251...F'; exit 1"))
    teammate.commit(submit=[{"name": "task", "id": id} for id in "ab"])
    events = list(map(json.loads, cli("work", "--json", "--until-idle", "-j", "2").stderr.splitlines()))
    for id in "ab":
        texts = [event["text"] for event in events if event["event"] == "job output" and event["id"] == id]
        assert "".join(texts) == "one\n" + "\0" * 100_000 + "\ufffd\xe9...F"
    assert [event["event"] for event in events].count("job failed") == 2
