"""Holders keep their leases with very little CPU."""

import fcntl
import os
import sys

import pytest
from support.shell import COMMAND, until

import bucketlog

pytestmark = pytest.mark.skipif(not os.environ.get("OVERLOAD"), reason="they starve other tests: set OVERLOAD=1")

BUSY_HOLDER = """
import contextlib, contextvars, os, threading, time
import bucketlog

def spin():
    go.wait()
    while time.monotonic() < end:
        sum(range(1000))

go, db, stack = threading.Event(), bucketlog.open(), contextlib.ExitStack()
leases = [contextvars.Context().run(stack.enter_context, db.lease(f"x{n}", ttl=4)) for n in range(32)]
threads = [threading.Thread(target=spin) for _ in range(128)]
for thread in threads:
    thread.start()
end = time.monotonic() + 5
go.set()
for thread in threads:
    thread.join()
print(sum(lease.is_lost for lease in leases), flush=True)
os._exit(0)
"""


def test_no_job_starts_twice_if_many_wait_at_first_and_then_all_compute(cli):
    jobs, starts = 250, cli.folder / "starts"
    script = "echo >> starts; flock -s gate true; exec timeout 40 sha1sum /dev/zero"
    (cli.folder / "bucketlog.toml").write_text(f"[jobs.spin]\ncommand = ['sh', '-c', '{script}']\n")
    starts.touch()
    with bucketlog.open(cli.folder) as db, (cli.folder / "gate").open("w") as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        db.commit(submit=[{"name": "spin", "id": str(n)} for n in range(jobs)])
        one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *COMMAND]
        cli.start("work", "-j", str(jobs), "--ttl", "15", command=one_core, stdout=None, stderr=None)
        until(lambda: starts.stat().st_size >= jobs)
        cli.start("work", "--ttl", "15", stdout=None, stderr=None)
        fcntl.flock(gate, fcntl.LOCK_UN)
        until(lambda: starts.stat().st_size > jobs or len(db.jobs.list("failed")) == jobs)
    assert starts.stat().st_size == jobs


def test_leases_outlive_any_number_of_busy_threads(cli):
    """More threads and a short TTL stand in for a crowded machine."""
    printed, errors = cli.start(command=[sys.executable, "-c", BUSY_HOLDER]).communicate(timeout=200)
    assert printed, errors
    assert int(printed) == 0
