"""Open bugs in telling which work is under a lease: some escapes a lost one, and some is refused for another's."""

import os
import sys
import textwrap
import threading

import pytest
from open_bugs import expect, open_bug
from support.lost_leases import is_saved
from support.unlabelled_programs import ON_LINUX, OPEN, PROGRAM

import bucketlog
from bucketlog.leases.fencing import ancestry, holder_files

WITH_NO_TRACE = """
with lost_block():
    late = f"while [ -e /proc/{os.getpid()}/fd/0 ]; do sleep 0.05; done; ulimit -Sx hard; exec {shlex.join(PUT)}"
    posix.system(shlex.join([*CLEARED, "setsid", "bash", "-c", late]) + " &")
"""
UNDER_A_LOSER = """
def job(_):
    print("started", flush=True)
    sys.stdin.read()
    return {"put": {"result": 1}}

if sys.argv[1:]:
    sys.stdin.readline()
    db.work({"job": job}, max_jobs=1)
else:
    runner = subprocess.Popen([*PUT[:2], "run"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
        db.jobs.submit("job", id="j")
        print(file=runner.stdin, flush=True)
        runner.stdout.readline()
        db.break_lease("x")
    runner.communicate()
    db.sync()
    print(db.jobs.show("j").state)
"""


def printed_by(cli, main):
    (cli.folder / "program.py").write_text(PROGRAM + textwrap.indent(OPEN + main, "    "))
    printed, errors = cli.start("program.py", command=[sys.executable]).communicate(timeout=200)
    assert printed and b"Traceback" not in errors, errors
    return printed.decode().split()


@open_bug("handed-03")
@ON_LINUX
def test_a_program_that_cannot_find_its_holder_is_fenced(cli):
    expect(printed_by(cli, WITH_NO_TRACE) != ["saved"], "it wrote past a lost lease")


@open_bug("fences-17")
def test_a_job_does_not_fail_because_a_process_above_its_runner_lost_a_lease(cli):
    expect(printed_by(cli, UNDER_A_LOSER) != ["failed"], "a sound job failed")


@open_bug("job-30")
def test_cancelling_one_job_does_not_refuse_a_thread_of_another(cli):
    started, cancelled, is_over, saved = threading.Barrier(2, timeout=120), threading.Event(), threading.Event(), []

    def load(_):
        (thread := threading.Thread(target=lambda: cancelled.wait(120) and saved.append(is_saved(db)))).start()
        started.wait()
        db.jobs.cancel("idle")
        is_over.set()
        thread.join()

    def idle(_):
        started.wait()
        is_over.wait(120)

    def listen(event):
        if event.kind == "cancelled":
            cancelled.set()

    with bucketlog.open(cli.folder, max_staleness=0) as db:
        db.commit(submit=[{"name": name, "id": name} for name in ("idle", "load")])
        db.work({"idle": idle, "load": load}, concurrency=2, until_idle=True, on_event=listen)
    expect(saved[0], "the other job's write was refused")


@pytest.fixture
def dead_holder(tmp_path, monkeypatch):
    """The id of one that lost a lease. Holders' files are in the test's own folder."""
    monkeypatch.setattr(holder_files, "FOLDERS", [str(tmp_path)])
    file = holder_files.HolderFile(id := f"{int(ancestry.own_id(), 16) ^ 1:x}", [])
    file.write(holder_files.LatestLoss("store", "x", 1))
    file.disown()
    return id


@open_bug("fences-15")
@ON_LINUX
def test_a_strangers_file_in_a_dead_holders_name_refuses_nothing(dead_holder, tmp_path, monkeypatch):
    def as_a_strangers(path, stat=os.stat, **options):
        status = stat(path, **options)
        return os.stat_result((*status[:4], 54321, *status[5:])) if str(tmp_path) in str(path) else status

    monkeypatch.setattr(os, "stat", as_a_strangers)
    expect(not holder_files.read_listing(dead_holder), "the file counts")
