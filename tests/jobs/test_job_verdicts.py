"""A job that has ended by itself keeps its verdict, although its runner's loop was too busy to see that in time."""

import sys
import time
from pathlib import Path

import pytest
from job_world import outcomes
from waiting import until

import bucketlog
from bucketlog.supervisor.children import _DeadlineRelay

TIMEOUT_S = 1
SCRIPT = """echo '{"add": {"total": 1}}' > "$BUCKETLOG_RESULT"; echo $$ > new; mv new pid"""


@pytest.mark.skipif(sys.platform != "linux", reason="it looks at processes through /proc")
@pytest.mark.parametrize("is_lease_lost", [False, True])
def test_a_command_that_exits_in_time_is_done(url, tmp_path, monkeypatch, is_lease_lost):
    start, pid = _DeadlineRelay.start, tmp_path / "pid"

    def start_and_block_the_loop(relay):
        start(relay)
        until(lambda: pid.exists() and not Path("/proc", pid.read_text().strip()).exists())
        time.sleep(TIMEOUT_S)
        if is_lease_lost:
            relay._holding.lease.deadline.end("the test says so")

    monkeypatch.setattr(_DeadlineRelay, "start", start_and_block_the_loop)
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("job", "one")
        db.work({"job": bucketlog.JobDefinition(command=["sh", "-c", SCRIPT], timeout=TIMEOUT_S)}, until_idle=True)
        assert (outcomes(db.jobs.show("one")), db.get("total").value) == (["done"], 1)
