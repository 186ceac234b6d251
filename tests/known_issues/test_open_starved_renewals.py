"""Open bugs of holders that get too little CPU to renew their leases."""

import fcntl
import os
import sys

import pytest
from cli.shell import COMMAND
from open_bugs import comes_true, expect, open_bug

import bucketlog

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


@pytest.mark.skipif(not os.environ.get("OVERLOAD"), reason="it starves other tests, so run it alone with OVERLOAD=1")
@open_bug("renewer-07", always_shows=False)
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
        if not comes_true(30, lambda: starts.stat().st_size >= jobs):
            pytest.skip("the core is too crowded for the runner to take them all")
        cli.start("work", "--ttl", "15", stdout=None, stderr=None)
    expect(not comes_true(45, lambda: starts.stat().st_size > jobs), "another runner started a job again")


@open_bug("renewer-08", always_shows=False)
def test_leases_outlive_any_number_of_busy_threads(cli):
    """More threads and a short TTL stand in for a crowded machine."""
    printed, errors = cli.start(command=[sys.executable, "-c", BUSY_HOLDER]).communicate(timeout=200)
    assert printed, errors
    expect(int(printed) == 0, f"{int(printed)} of 32 leases were lost")
