"""A thread that has timed out keeps its job from starting again, and holds up nothing else."""

import threading

from support.waiting import until

import bucketlog
from bucketlog import JobDefinition


def test_a_program_writes_unfenced_once_work_has_returned_though_a_thread_runs_on(url, tmp_path):
    bucketlog.init(url, tmp_path)
    may_end = threading.Event()
    with bucketlog.open(tmp_path, max_staleness=0) as db:
        db.jobs.submit("fetch", "one")
        try:
            db.work({"fetch": JobDefinition(function=lambda _: may_end.wait() and None, timeout=0.2)}, until_idle=True)
            with db.unfenced():
                assert db.put("summary", 1).commit
            assert [lease.name for lease in db.leases()] == ["code of job one"]
        finally:
            may_end.set()
        until(lambda: not db.leases())
