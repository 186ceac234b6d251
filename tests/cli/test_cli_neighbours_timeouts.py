"""The timeouts of callables that share a runner with one that keeps the GIL."""

import sys

import pytest

RUNNER = """
import ctypes, threading, time
import bucketlog

has_started, has_hogged = threading.Event(), threading.Event()

def hog(job):
    has_started.wait()
    ctypes.PyDLL(None).sleep(14)
    has_hogged.set()

def small(job):
    has_started.set()
    has_hogged.wait()
    time.sleep(1)

with bucketlog.open() as db:
    db.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
    jobs = {"hog": hog, "small": bucketlog.JobDefinition(function=small, timeout=12)}
    db.work(jobs, ttl=4, concurrency=2, until_idle=True)
    print(db.jobs.show("small").state)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")
def test_a_job_with_a_second_of_work_left_is_not_timed_out_for_a_neighbour_that_kept_the_gil(cli):
    printed, errors = cli.start(command=[sys.executable, "-c", RUNNER]).communicate(timeout=200)
    assert printed == b"done\n", errors
