"""How a job's process ended decides its attempt, whenever its runner notices, and whatever else the runner was told."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from cli.runners import GATED, define, needs_proc, outcomes, script, wait_for_warning, work_until_idle
from support.shell import COMMAND, PATIENCE_S, next_event, until

import bucketlog
from bucketlog.jobs.output import creation_watch
from bucketlog.jobs.output.relay import _STALLED_S
from bucketlog.supervisor.watchdog.keeper import GRACE_S

RESULT = """echo '{"add": {"total": 1}}' > "$BUCKETLOG_RESULT" """
RUNNER_THAT_WAITS_FOR_ITS_READER = """
import os, signal, bucketlog
from bucketlog.jobs.output.relay import Relay

async def finish_at_ctrl_c(relay, finish=Relay.finish):
    os.kill(os.getpid(), signal.SIGINT)
    await finish(relay)

Relay.finish = finish_at_ctrl_c
signal.signal(signal.SIGINT, signal.default_int_handler)
os.dup2(os.pipe()[1], 2)  # which nobody reads
with bucketlog.open() as db:
    try:
        db.work()
    except KeyboardInterrupt:
        pass
"""


def start_one(cli, teammate, definition, *options):
    """The runner, and the id of its job's process."""
    define(cli, task=definition)
    teammate.jobs.submit("task", "one")
    runner, starts = cli.start("work", "--json", *options), cli.folder / "starts"
    until(lambda: starts.exists() and starts.read_text().endswith("\n"))
    return runner, int(starts.read_text())


def drain_remotely(cli, teammate, runner):
    cli("runner", "drain", teammate.jobs.show("one").attempts[0].runner)
    wait_for_warning(runner, "told to drain")


def signal_once(cli, teammate, runner):
    runner.terminate()
    next_event(runner, "draining")


@needs_proc
@pytest.mark.parametrize(("status", "outcome"), [(0, "done"), (3, "failed")])
def test_a_stop_does_not_undo_an_exit_that_the_runner_has_yet_to_see(cli, teammate, status, outcome):
    runner, pid = start_one(cli, teammate, script(f"{GATED}; {RESULT}; exit {status}"), "--ttl", "120")
    signal_once(cli, teammate, runner)
    runner.send_signal(signal.SIGSTOP)
    (cli.folder / "open").touch()
    until(lambda: not Path(f"/proc/{pid}").exists())
    runner.terminate()
    runner.send_signal(signal.SIGCONT)
    assert runner.wait(PATIENCE_S) == 0
    assert (outcomes(teammate.jobs.show("one")), teammate.get("total").exists) == ([outcome], status == 0)


@pytest.mark.parametrize("drain", [drain_remotely, signal_once])
@pytest.mark.parametrize("status", [129, 143])
def test_a_jobs_own_status_is_not_taken_for_a_signal(cli, teammate, drain, status):
    runner, _ = start_one(cli, teammate, script(f"{GATED}; exit {status}"))
    drain(cli, teammate, runner)
    (cli.folder / "open").touch()
    assert runner.wait(PATIENCE_S) == 0
    assert teammate.jobs.show("one").state == "failed"


@pytest.mark.parametrize(("drain", "state"), [(drain_remotely, "failed"), (signal_once, "pending")])
def test_a_killed_job_is_handed_back_only_if_its_runner_was_signalled_too(cli, teammate, drain, state):
    runner, pid = start_one(cli, teammate, script(GATED))
    drain(cli, teammate, runner)
    os.kill(pid, signal.SIGTERM)
    assert runner.wait(PATIENCE_S) == 0
    assert teammate.jobs.show("one").state == state


def test_the_first_signal_after_a_remote_drain_lets_the_job_finish(cli, teammate):
    runner, _ = start_one(cli, teammate, script(GATED))
    drain_remotely(cli, teammate, runner)
    signal_once(cli, teammate, runner)
    (cli.folder / "open").touch()
    assert runner.wait(PATIENCE_S) == 0
    assert outcomes(teammate.jobs.show("one")) == ["done"]


def test_a_second_hangup_stops_no_job(cli, teammate):
    runner, _ = start_one(cli, teammate, script(GATED))
    runner.send_signal(signal.SIGHUP)
    next_event(runner, "draining")
    runner.send_signal(signal.SIGHUP)
    assert [each.state for each in teammate.runners.list()] == ["draining"]  # it has had time to hear that
    (cli.folder / "open").touch()
    assert runner.wait(PATIENCE_S) == 0
    assert outcomes(teammate.jobs.show("one")) == ["done"]


def test_a_result_outlasts_the_cleaning_of_the_temporary_folder(cli, teammate, tmp_path):
    (temporary := tmp_path / "temporary").mkdir()
    define(cli, task=script(f"{RESULT}; rm -rf '{temporary}'/*"))
    teammate.jobs.submit("task", "one")
    cli("work", "--until-idle", env={"TMPDIR": str(temporary)})
    assert (teammate.jobs.show("one").state, teammate.get("total").value) == ("done", 1)
    assert list((cli.folder / ".bucketlog/results").iterdir()) == []


def test_a_result_that_was_removed_is_not_taken_for_none(cli, teammate):
    define(cli, task=script(f'{RESULT}; rm "$(dirname "$BUCKETLOG_RESULT")"/*'))
    teammate.jobs.submit("task", "one")
    cli("work", "--until-idle")
    job = teammate.jobs.show("one")
    assert job.state == "failed" and "was emptied" in job.attempts[0].error


def test_a_killed_runners_result_goes_with_its_job(cli, teammate):
    runner, _ = start_one(cli, teammate, script(f"{RESULT}; {GATED}", attempts=1), "--ttl", "5")
    runner.kill()
    cli.start("work")
    assert teammate.jobs.wait("one", PATIENCE_S).state == "lost"
    assert list((cli.folder / ".bucketlog/results").iterdir()) != []
    cli("job", "delete", "one", "--yes")
    assert list((cli.folder / ".bucketlog/results").iterdir()) == []


def test_ctrl_c_keeps_the_result_of_a_job_whose_output_is_still_being_read(cli, teammate):
    define(cli, task=script(f"seq 20000; {RESULT}"))
    teammate.jobs.submit("task", "one")
    cli.start(command=[sys.executable, "-c", RUNNER_THAT_WAITS_FOR_ITS_READER]).communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]


@pytest.mark.parametrize("ending", ["raise SystemExit", "raise ValueError", "def late(): import nowhere\nlate()", ""])
def test_a_module_that_acts_on_import_has_had_its_start(cli, teammate, ending):
    (cli.folder / "mailer.py").write_text(f"open('sent', 'a').write('mail')\n{ending}\n")
    define(cli, task={"function": "mailer:main"})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert (outcomes(teammate.jobs.show("one")), (cli.folder / "sent").read_text()) == (["failed"], "mail")


@pytest.mark.parametrize(
    "start",
    [
        "",
        "import pathlib, sys\nsys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))",
        "import logging\nlog = logging.getLogger(__name__)\ndef helper(): input()",
        "import settings",
        "import log",
        "try:\n    import nowhere\nexcept ImportError as error:\n    raise ImportError(f'install {error.name}')",
    ],
)
def test_a_module_that_lacks_a_library_is_left_to_others(cli, teammate, start):
    (cli.folder / "log.py").write_text("import logging\nlogger = logging.getLogger()\nlogger.setLevel(logging.INFO)")
    (cli.folder / "settings.py").write_text("LIMITS = dict(a=1).copy()\nif __name__ == '__main__':\n    input()")
    (cli.folder / "mailer.py").write_text(f"{start}\nimport nowhere\ninput()\ndef main(job): pass\n")
    define(cli, task={"function": "mailer:main"})
    teammate.jobs.submit("task", "one")
    assert "nowhere" in work_until_idle(cli, code=1)[0]
    assert ((job := teammate.jobs.show("one")).state, outcomes(job)) == ("pending", [])


def test_runners_that_lack_a_library_leave_its_job_to_one_that_has_it(cli, teammate):
    (cli.folder / "mailer.py").write_text("import json, msgspec, pytest\nimport somelib\ndef main(job): pass\n")
    define(cli, task={"function": "mailer:main", "attempts": 1})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli, code=1)
    (cli.folder / "somelib.py").touch()
    work_until_idle(cli)
    assert outcomes(teammate.jobs.show("one")) == ["done"]


def test_a_function_has_no_arguments_in_argv(cli, teammate):
    (cli.folder / "tool.py").write_text("import argparse\nargparse.ArgumentParser().parse_args()\ndef main(job): pass")
    define(cli, task={"function": "tool:main"})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert outcomes(teammate.jobs.show("one")) == ["done"]


MAIL = "open('sent', 'a').write('mail')\n"


@pytest.mark.parametrize(
    ("function", "files"),
    [
        ("mailer:main", {"mailer.py": MAIL + "import nowhere"}),
        ("mailer:main", {"mailer.py": MAIL + "import broken", "broken.py": "def"}),
        ("mailer:main", {"mailer.py": "import helper", "helper.py": MAIL + "from os import nothing"}),
        ("tools.mailer:main", {"tools/__init__.py": MAIL + "import nowhere", "tools/mailer.py": ""}),
        ("tools.mailer:main", {"tools/__init__.py": MAIL, "tools/mailer.py": "def"}),
    ],
)
def test_a_failed_import_that_ran_code_uses_a_jobs_only_attempt(cli, teammate, function, files):
    (cli.folder / "tools").mkdir()
    for name, text in files.items():
        (cli.folder / name).write_text(text)
    define(cli, task={"function": function, "attempts": 1})
    teammate.commit(submit=[{"name": "task", "id": "one", "priority": 1}, {"name": "task", "id": "two"}])
    assert "Could not load" in work_until_idle(cli, code=1)[0]
    assert (outcomes(teammate.jobs.show("one")), (cli.folder / "sent").read_text()) == (["failed"], "mail")
    assert teammate.jobs.show("two").attempts == []  # it is left for a runner that can load it


def test_failed_imports_run_a_module_no_more_often_than_its_attempts(cli, teammate):
    (cli.folder / "mailer.py").write_text(MAIL + "import nowhere")
    define(cli, task={"function": "mailer:main", "attempts": 2})
    teammate.jobs.submit("task", "one")
    for code in 1, 1, 0:
        work_until_idle(cli, code=code)
    job = teammate.jobs.show("one")
    assert (job.state, outcomes(job), (cli.folder / "sent").read_text()) == (
        "failed",
        ["stopped", "failed"],
        "mail" * 2,
    )


@pytest.mark.parametrize("files", [{}, {"mailer.py": MAIL + "def"}], ids=["missing", "bad syntax"])
def test_a_failed_import_that_ran_no_code_leaves_a_job_its_only_attempt(cli, teammate, files):
    for name, text in files.items():
        (cli.folder / name).write_text(text)
    define(cli, task={"function": "mailer:main", "attempts": 1})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli, code=1)
    assert teammate.jobs.show("one").attempts == []


def test_output_is_whole_although_nobody_reads_the_runners(cli, teammate):
    define(cli, task=script("seq 300000; exit 1", share_output=True))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--quiet")
    assert teammate.jobs.wait("one", PATIENCE_S).state == "failed"
    printed = "".join(f"{number}\n" for number in range(1, 300_001))
    assert "".join(part.text for part in teammate.jobs.logs("one")) == printed
    assert runner.stderr.read(len(printed)).decode() == printed


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only a busy filter is waited for")
@pytest.mark.parametrize("plumbing", ["exec > >(filter)", "mkfifo pipe; filter < pipe & exec > pipe"])
def test_a_filter_passes_on_what_the_job_printed(cli, teammate, plumbing):
    text = f"filter() {{ read -r first; sleep 0.3; echo $first; cat; }}; {plumbing}; echo one; echo two"
    define(cli, task={"command": ["bash", "-c", text]})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert "one" in (shown := cli("job", "logs", "one").out) and "two" in shown


def test_a_runner_takes_no_more_jobs_than_it_has_files_for(cli, teammate):
    define(cli, task=script(GATED, attempts=1))
    teammate.commit(submit=[{"name": "task"}] * 45)
    limited = ["sh", "-c", 'ulimit -n 128; exec "$@"', "sh", *COMMAND]
    runner, starts = cli.start("work", "-j", "45", "--until-idle", command=limited), cli.folder / "starts"
    wait_for_warning(runner, "8 jobs at once")
    until(lambda: starts.exists() and len(starts.read_text().split()) == 8)
    (cli.folder / "open").touch()
    assert runner.communicate(timeout=PATIENCE_S)[0] == b"Jobs: 45 done.\n"


@needs_proc
def test_a_filter_outlasts_a_pause_of_the_runner(cli, teammate):
    """It prints more than the runner's pipe holds, and less than that and its own do."""
    text = f"exec > >(cat); {GATED}; seq 14000"
    runner, pid = start_one(cli, teammate, {"command": ["bash", "-c", text], "share_output": True}, "--ttl", "120")
    runner.send_signal(signal.SIGSTOP)
    (cli.folder / "open").touch()
    until(lambda: not Path(f"/proc/{pid}").exists())
    time.sleep(GRACE_S + 1)
    runner.send_signal(signal.SIGCONT)
    runner.terminate()
    runner.communicate(timeout=PATIENCE_S)
    assert "".join(part.text for part in teammate.jobs.logs("one")).split() == [str(n) for n in range(1, 14_001)]


def test_a_runner_that_ends_waits_for_a_stalled_reader(cli, teammate):
    define(cli, task=script("seq 300000"))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--quiet", "--until-idle")
    assert teammate.jobs.wait("one", PATIENCE_S).state == "done"
    with pytest.raises(subprocess.TimeoutExpired):
        runner.wait(_STALLED_S)
    assert runner.communicate(timeout=PATIENCE_S)[1].split() == [b"%d" % number for number in range(1, 300_001)]


def test_a_signal_that_lock_passes_to_a_runner_is_not_taken_for_one_to_its_job(cli, teammate):
    define(cli, task=script(f"{GATED}; exit 1"))
    teammate.jobs.submit("task", "one")
    lock = cli.start("lock", "x", "--", *COMMAND, "work")
    until((cli.folder / "starts").exists)
    lock.terminate()
    until(lambda: [each.state for each in teammate.runners.list()] == ["draining"])
    (cli.folder / "open").touch()
    assert lock.wait(PATIENCE_S) == 0
    assert outcomes(teammate.jobs.show("one")) == ["failed"]


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only a busy filter is seen")
def test_the_loss_of_what_a_slow_filter_still_holds_is_marked(cli, teammate):
    text = "echo first; exec > >(sleep 600; cat); echo last"
    define(cli, task={"command": ["bash", "-c", text], "share_output": True})
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert "".join(part.text for part in teammate.jobs.logs("one")).startswith("first\n\n[processes that the job left")


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere a full pipe cannot be given room")
def test_a_runner_that_is_stopped_marks_what_a_stalled_reader_misses(cli, teammate):
    define(cli, task=script("seq 300000"))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--quiet")
    assert teammate.jobs.wait("one", PATIENCE_S).state == "done"
    runner.send_signal(signal.SIGINT)
    runner.terminate()
    assert runner.wait(PATIENCE_S) == 0
    assert b"left out here" in runner.stderr.read()


@pytest.mark.parametrize(
    "tidying",
    [
        f"find .bucketlog/results -type d -empty -delete; {RESULT}",
        pytest.param("find .bucketlog/results -exec touch -t 202001010000 {} +", marks=needs_proc),
        pytest.param("find .bucketlog/results -type d -exec touch {} +", marks=needs_proc),
        "find .bucketlog/results -type f -exec touch {} +",
    ],
)
def test_a_job_may_prune_empty_folders_and_set_dates(cli, teammate, tidying):
    define(cli, task=script(tidying))
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert teammate.jobs.show("one").state == "done"


@needs_proc
def test_a_stop_that_ends_a_filter_after_its_job_is_marked(cli, teammate):
    text = f"exec > >(sleep 600; cat); {GATED}; echo last"
    runner, pid = start_one(cli, teammate, {"command": ["bash", "-c", text], "share_output": True}, "--ttl", "120")
    signal_once(cli, teammate, runner)
    (cli.folder / "open").touch()
    until(lambda: not Path(f"/proc/{pid}").exists())
    runner.terminate()
    assert runner.wait(PATIENCE_S) == 0
    assert "[processes that the job left" in "".join(part.text for part in teammate.jobs.logs("one"))


@pytest.mark.parametrize(
    "touching",
    [
        "find .bucketlog/results -type f -exec touch -t 202001010000 {} +",
        "find .bucketlog/results -exec touch -t 202001010000 {} +",
        pytest.param('touch -r before "$folder"', marks=needs_proc),
    ],
)
def test_a_touch_of_every_file_hides_no_deleted_result(cli, teammate, touching):
    noting = 'folder=$(dirname "$BUCKETLOG_RESULT"); touch -r "$folder" before'
    define(cli, task=script(f'{noting}; {RESULT}; rm "$BUCKETLOG_RESULT"; {touching}'))
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert teammate.jobs.show("one").state == "failed"


def test_a_functions_result_is_saved_though_its_failure_has_half_a_character(cli, teammate):
    (cli.folder / "suite.py").write_text("def run(job): return {'put': {'tests': 1}, 'fail': 'men\\udcfc'}")
    (cli.folder / "bucketlog.toml").write_text('[jobs.task]\nfunction = "suite:run"\n')
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    assert teammate.jobs.wait("one", PATIENCE_S).attempts[0].error == "men?" and teammate.get("tests").value == 1


def test_old_dates_hide_no_deleted_result_where_no_folder_can_be_watched(cli, monkeypatch):
    monkeypatch.setattr(creation_watch, "sys", SimpleNamespace(platform="darwin"))
    script = """
        folder=$(dirname "$BUCKETLOG_RESULT"); touch -r "$folder" before
        echo '{"put": {"k": 1}}' > "$BUCKETLOG_RESULT"; rm "$BUCKETLOG_RESULT"
        touch -r before "$folder" ended
    """
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", "one")
        db.work({"job": bucketlog.JobDefinition(command=["sh", "-ec", script])}, until_idle=True)
        assert (cli.folder / "ended").exists()
        assert db.jobs.show("one").state == "failed"
