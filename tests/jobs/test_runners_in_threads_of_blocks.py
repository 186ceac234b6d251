"""A runner whose thread a block started is under that block's lease, as the writes of its jobs are."""

import sys

import pytest
from support.job_world import outcomes
from support.shell import PATIENCE_S, Shell

import bucketlog

PROGRAM = """
import contextlib, sys, threading
import bucketlog

when, ending, saving = sys.argv[1:]
db, has_started, has_left = bucketlog.open(), threading.Event(), threading.Event()

def job(running):
    has_started.set()
    has_left.wait()
    return {"put": {"saved": 1}} if saving == "result" else db.put("saved", 1) and None

def work():
    if when == "before":
        has_started.set()
        has_left.wait()
    db.work({"job": job}, until_idle=True)

with contextlib.suppress(bucketlog.LeaseLost), db.lease("startup") as lease:
    (runner := threading.Thread(target=work)).start()
    has_started.wait()
    if ending == "lost":
        db.break_lease("startup")
        lease.put("refused", 1)
has_left.set()
runner.join()
"""


@pytest.mark.parametrize("saving", ["write", "result"])
@pytest.mark.parametrize(
    ("when", "ending", "expected"),
    [
        ("before", "lost", ("pending", [], False)),
        ("during", "lost", ("pending", ["stopped"], False)),
        ("before", "held", ("done", ["done"], True)),
        ("during", "held", ("done", ["done"], True)),
    ],
)
def test_it_leaves_jobs_to_others_only_once_that_is_lost(url, tmp_path, when, ending, saving, expected):
    shell = Shell(tmp_path / "mine")
    bucketlog.init(url, shell.folder)
    with bucketlog.open(shell.folder, max_staleness=0) as db:
        db.jobs.submit("job", "one")
        try:
            assert shell.start(when, ending, saving, command=[sys.executable, "-c", PROGRAM]).wait(PATIENCE_S) == 0
        finally:
            shell.close()
        assert ((job := db.jobs.show("one")).state, outcomes(job), db.get("saved").exists) == expected
