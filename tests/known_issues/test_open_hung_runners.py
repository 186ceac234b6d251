"""Open bugs of a runner that one of its callables has hung."""

import sys

import pytest
from open_bugs import comes_true, expect, open_bug

import bucketlog

RUNNER = """
import ctypes, threading, time
import bucketlog

has_started = threading.Event()

def hog(job):
    has_started.wait()
    open("hogging", "w").close()
    ctypes.PyDLL(None).sleep(600)

def small(job):
    has_started.set()
    time.sleep(10)

with bucketlog.open() as db:
    db.work({"hog": hog, "small": small}, ttl=3, concurrency=2)
"""
SPARE = "import bucketlog; bucketlog.open().work({'small': lambda job: None})"


@pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")
@open_bug("job-51")
def test_a_callable_beside_one_that_hangs_with_the_gil_is_taken_over(cli):
    with bucketlog.open(cli.folder) as db:
        db.commit(submit=[{"name": name, "id": name} for name in ("hog", "small")])
        cli.start(command=[sys.executable, "-c", RUNNER])
        assert comes_true(100, (cli.folder / "hogging").exists)
        cli.start(command=[sys.executable, "-c", SPARE])
        expect(db.jobs.wait("small", 60).has_ended, "it is still running after 20 TTLs")
