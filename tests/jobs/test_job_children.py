"""Commands, named functions and threads, through the blocking API and the test store."""

import errno
import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.waiting import until

import bucketlog
from bucketlog import environment
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.supervisor import deadline_relay


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


def run_script(db, script, args=None, **settings):
    db.jobs.submit("job", "one", args)
    db.work({"job": JobDefinition(command=["sh", "-c", script], **settings)}, until_idle=True)
    return db.jobs.show("one")


def assert_dead(pid_file):
    deadline = time.monotonic() + 30
    with pytest.raises(ProcessLookupError):
        while time.monotonic() < deadline:
            os.kill(int(pid_file.read_text()), 0)
            time.sleep(0.05)


def test_a_command_gets_its_job_as_text_and_leaves_a_result(db, tmp_path):
    script = r"""printf '\357\273\277{"put": {"%s": [%s, %s]}}\r\n' \
        "$BUCKETLOG_JOB_ID" "$BUCKETLOG_JOB_ARGS" "$BUCKETLOG_GENERATION" > "$BUCKETLOG_RESULT"; pwd"""
    job = run_script(db, script, args := {"text": "$(touch injected) é"})
    assert (job.state, job.attempts[0].exit_status, job.attempts[0].output) == ("done", 0, f"{tmp_path}\n")
    assert (db.get("one").value, db.get("one").version) == ([args, job.attempts[0].generation], job.commit)


def test_a_failed_command_keeps_the_end_of_its_output_and_no_result(db):
    job = run_script(db, r"""echo '{"put": {"k": 1}}' > "$BUCKETLOG_RESULT"; seq 99999; printf 'end\377' >&2; exit 3""")
    assert (job.state, job.attempts[0].exit_status, db.get("k").exists) == ("failed", 3, False)
    assert job.attempts[0].output.endswith("99999\nend\ufffd") and len(job.attempts[0].output) == 2048


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ('echo "{oops" > "$BUCKETLOG_RESULT"', "BUCKETLOG_RESULT is not JSON"),
        ("""echo '{"puts": 1}' > "$BUCKETLOG_RESULT" """, "no field 'puts'"),
        ('false | cat > "$BUCKETLOG_RESULT"', "holds no document"),
        ('echo null > "$BUCKETLOG_RESULT"', "holds no document"),
        ('mkfifo "$BUCKETLOG_RESULT"', "ordinary file"),
        ('echo {} > out.json; ln -s out.json "$BUCKETLOG_RESULT"', "ordinary file"),
        ('echo {} > "$BUCKETLOG_RESULT"; find . -name result.json -delete', "was emptied"),
    ],
)
def test_a_bad_result_file_fails_the_job_with_its_cause(db, script, message):
    job = run_script(db, script)
    assert job.state == "failed" and message in job.attempts[0].error


def test_a_command_ends_with_its_output_although_no_thread_can_be_started_for_that(db, monkeypatch):
    def start(thread, start=threading.Thread.start):
        if thread.name in ("bucketlog job", "bucketlog echo"):
            raise RuntimeError("can't start new thread")
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start)
    job = run_script(db, "seq 50000")
    assert job.state == "done" and job.attempts[0].output.endswith("\n50000\n")


def refuse_threads(monkeypatch, name, is_short):
    def start(thread, start=threading.Thread.start):
        if thread.name == name and is_short():
            raise RuntimeError("can't start new thread")
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start)


def test_a_runner_that_has_no_thread_for_a_callable_leaves_the_job_to_others(db, monkeypatch):
    refuse_threads(monkeypatch, "bucketlog job", lambda: True)
    db.jobs.submit("job", "one")
    assert "thread" in db.work({"job": lambda job: None}, until_idle=True).cannot_start["job"]
    assert (db.jobs.show("one").state, db.jobs.show("one").attempts) == ("pending", [])


def test_a_command_that_uses_up_the_limit_of_processes_is_not_frozen(db, tmp_path, monkeypatch):
    refuse_threads(monkeypatch, "bucketlog deadlines", (tmp_path / "started").exists)
    db.jobs.submit("job", "one")
    outlasting_a_ttl = JobDefinition(command=["sh", "-c", "touch started; sleep 4; true"], timeout=60)
    db.work({"job": outlasting_a_ttl}, ttl=3, until_idle=True)
    assert db.jobs.show("one").state == "done"


def test_a_command_is_left_to_others_if_no_thread_could_pass_on_its_renewals(db, tmp_path, monkeypatch):
    refuse_threads(monkeypatch, "bucketlog deadlines", lambda: True)
    job = run_script(db, "touch started")
    assert (job.state, job.attempts, (tmp_path / "started").exists()) == ("pending", [], False)


@pytest.mark.parametrize("refusals", [1, 10**9])
def test_output_reaches_standard_error_after_a_lack_of_threads(db, monkeypatch, capfd, refusals):
    left = iter(range(refusals, 0, -1))
    refuse_threads(monkeypatch, "bucketlog echo", lambda: next(left, 0))
    run_script(db, "seq 50000")
    assert "".join(f"{number}\n" for number in range(1, 50_001)) in capfd.readouterr().err


FULL_FOR_A_MINUTE = """
import errno, pathlib, time

def main(job):
    waited_s, now, write = [0], time.monotonic, pathlib.Path.write_bytes

    def write_bytes(path, data):
        if waited_s[0] < 60:
            waited_s[0] += 20
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, data)

    pathlib.Path.write_bytes, time.monotonic = write_bytes, lambda: now() + waited_s[0]
    return {"put": {"paid": True}}
"""
FILLS_THE_DISK = """
import errno, pathlib

def main(job):
    def write_bytes(path, data, refusals=[1, 2], write=pathlib.Path.write_bytes):
        if refusals and refusals.pop():
            write(path, data[:3])
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, data)

    pathlib.Path.write_bytes = write_bytes
    return {"put": {"paid": True}}
"""


def test_a_function_that_returns_while_the_disk_is_full_keeps_its_result(db, tmp_path):
    (tmp_path / "filler.py").write_text(FILLS_THE_DISK)
    db.jobs.submit("job", "one")
    db.work({"job": JobDefinition(function="filler:main")}, until_idle=True)
    assert (db.jobs.show("one").state, db.get("paid").exists) == ("done", True)


def test_a_freeze_for_a_full_disk_does_not_count_towards_the_timeout(db, tmp_path, monkeypatch):
    full_until = []

    def write_unless_full(path, content, write=deadline_relay.write_note):
        if (tmp_path / "started").exists():
            full_until.append(time.monotonic() + 22)
            if time.monotonic() < full_until[0]:
                raise OSError(errno.ENOSPC, "No space left on device")
        write(path, content)
        if full_until:
            (tmp_path / "mended").touch()

    monkeypatch.setattr(deadline_relay, "write_note", write_unless_full)
    db.jobs.submit("job", "one")
    script = "touch started; until [ -e mended ]; do sleep 0.1; done"
    db.work({"job": JobDefinition(command=["sh", "-c", script], timeout=20)}, ttl=5, until_idle=True)
    assert db.jobs.show("one").state == "done"


@pytest.mark.parametrize("share_output", [False, True])
def test_a_function_waits_for_as_long_as_the_disk_is_quite_full(db, tmp_path, share_output):
    (tmp_path / "filler.py").write_text(FULL_FOR_A_MINUTE)
    db.jobs.submit("job", "one")
    db.work({"job": JobDefinition(function="filler:main", share_output=share_output)}, until_idle=True)
    assert "No space left" not in repr(db.jobs.show("one"))
    assert (db.jobs.show("one").state, db.get("paid").exists) == ("done", True)


def test_a_job_that_stays_frozen_for_a_full_disk_is_given_up_until_there_is_room(db, tmp_path, monkeypatch):
    def write_unless_full(path, content, write=deadline_relay.write_note):
        if (tmp_path / "started").exists() and not (tmp_path / "mended").exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, content)

    monkeypatch.setattr(deadline_relay, "write_note", write_unless_full)
    monkeypatch.setattr("bucketlog.jobs.runner.custody._DISK_PATIENCE_S", 2)
    db.jobs.submit("job", "one")
    job = JobDefinition(command=["sh", "-c", "echo >> started; until [ -e mended ]; do sleep 0.1; done"])
    with ThreadPoolExecutor() as pool:
        pool.submit(db.work, {"job": job}, ttl=5, max_jobs=1)
        try:
            until(lambda: (tmp_path / "started").exists() and db.jobs.show("one").state == "pending")
        finally:
            (tmp_path / "mended").touch()
    assert (db.jobs.show("one").state, (tmp_path / "started").read_text()) == ("done", "\n")


@pytest.mark.parametrize("lacking", ["threads", "descriptors"])
def test_a_result_is_kept_through_a_shortage(db, tmp_path, monkeypatch, lacking):
    refusals = iter([True] * 5)
    monkeypatch.setattr(environment, "_QUIET_THREAD_TRIES", 1)  # after which any other caller gives up

    def is_short():
        return (tmp_path / "ended").exists() and next(refusals, False)

    def open_unless_short(path, *options, open=Path.open, **more):
        if path.name == "result.json" and is_short():
            raise OSError(errno.EMFILE, "Too many open files")
        return open(path, *options, **more)

    if lacking == "threads":
        refuse_threads(monkeypatch, "bucketlog work", is_short)
    else:
        monkeypatch.setattr(Path, "open", open_unless_short)
    job = run_script(db, """printf '{"put": {"k": "%020000d"}}' 1 > "$BUCKETLOG_RESULT"; touch ended""")
    assert [attempt.outcome for attempt in job.attempts] == ["done"]
    assert len(db.get("k").value) == 20_000 and not is_short()


def test_a_missing_program_leaves_the_job_to_others(db):
    db.jobs.submit("job", "one")
    report = db.work({"job": JobDefinition(command=["no-such-program"])}, until_idle=True)
    assert "no-such-program" in report.cannot_start["job"]
    assert (db.jobs.show("one").state, db.jobs.show("one").attempts) == ("pending", [])


def test_a_timeout_ends_the_whole_group_and_exit_0_is_no_success(db, tmp_path):
    job = run_script(db, "trap 'exit 0' TERM; sleep 600 & echo $! > pid; wait", timeout=2)
    assert (job.state, job.attempts[0].outcome) == ("failed", "timeout")
    assert_dead(tmp_path / "pid")


def test_cancel_ends_the_child(db, tmp_path):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run_script, db, "echo working; echo $$ > new; mv new pid; sleep 600")
        while not (tmp_path / "pid").exists() and not running.done():
            time.sleep(0.05)
        db.jobs.cancel("one")
        job = running.result()
    assert (job.state, job.attempts[0].outcome, job.attempts[0].output) == ("cancelled", "cancelled", "working\n")
    assert_dead(tmp_path / "pid")


def test_a_named_function_runs_in_a_child(db, tmp_path):
    (tmp_path / "tasks.py").write_text("import os\ndef run(job): return {'put': {job.id: [job.args, os.getpid()]}}")
    (tmp_path / "bucketlog.toml").write_text(
        f"[jobs.f]\nfunction = 'tasks:run'\n[jobs.c]\ncommand = [{json.dumps(sys.executable)}, '-V']"
    )
    db.commit(submit=[{"name": "f", "id": "one", "args": 7}, {"name": "c"}])
    assert db.work(until_idle=True).done == 2
    args, pid = db.get("one").value
    assert args == 7 and pid != os.getpid()


def test_plain_and_async_functions_may_use_the_blocking_database(db):
    def plain(job):
        db.put("plain", job.generation)

    async def not_plain(job):
        db.put("async", job.generation)

    db.commit(submit=[{"name": name} for name in ("plain", "async", "exit")])
    report = db.work({"plain": plain, "async": not_plain, "exit": lambda job: sys.exit(1)}, until_idle=True)
    assert (report.done, report.failed, db.scan().count()) == (2, 1, 2)


def test_a_thread_that_outlives_its_timeout_is_fenced(db):
    refusals = []

    def slow(job):
        db.jobs.wait(job.id)
        try:
            db.put("late", 1)
        except bucketlog.LeaseLost as error:
            refusals.append(error)

    db.jobs.submit("job")
    assert db.work({"job": JobDefinition(function=slow, timeout=0.2)}, until_idle=True).failed == 1
    while not (refusals or db.get("late").exists):
        time.sleep(0.05)
    assert refusals


def test_a_thread_that_outlives_its_timeout_is_not_joined_by_its_retry(db):
    events = []

    def is_fenced():
        try:
            db.put("k", 1)
        except bucketlog.LeaseLost:
            return True

    def slow(job):
        events.append(("start", job.attempt))
        if job.attempt == 1:
            until(is_fenced)
            time.sleep(2)  # long enough for the runner to start the retry, if it would
        events.append(("end", job.attempt))

    db.jobs.submit("job")
    db.work({"job": JobDefinition(function=slow, timeout=1, retries=1, backoff=0.01)}, concurrency=2, until_idle=True)
    assert events == [("start", 1), ("end", 1), ("start", 2), ("end", 2)]
    assert db.jobs.list()[0].attempts[0].outcome == "timeout"
