"""A job that has ended by itself keeps its verdict, although its runner's loop was too busy to see that in time."""

import asyncio
import sys
import threading
import time
from pathlib import Path

import pytest
from support.job_world import outcomes
from support.waiting import until

import bucketlog
from bucketlog import aio
from bucketlog.jobs.output import relay as relaying
from bucketlog.supervisor.deadline_relay import DeadlineRelay

TIMEOUT_S = 1
SCRIPT = """echo '{"add": {"total": 1}}' > "$BUCKETLOG_RESULT"; echo $$ > new; mv new pid"""


@pytest.mark.skipif(sys.platform != "linux", reason="it looks at processes through /proc")
@pytest.mark.parametrize("is_lease_lost", [False, True])
def test_a_command_that_exits_in_time_is_done(url, tmp_path, monkeypatch, is_lease_lost):
    start, pid = DeadlineRelay.start, tmp_path / "pid"

    def start_and_block_the_loop(relay):
        start(relay)
        until(lambda: pid.exists() and not Path("/proc", pid.read_text().strip()).exists())
        time.sleep(TIMEOUT_S)
        if is_lease_lost:
            relay._holding.lease.deadline.end("the test says so")

    monkeypatch.setattr(DeadlineRelay, "start", start_and_block_the_loop)
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("job", "one")
        db.work({"job": bucketlog.JobDefinition(command=["sh", "-c", SCRIPT], timeout=TIMEOUT_S)}, until_idle=True)
        assert (outcomes(db.jobs.show("one")), db.get("total").value) == (["done"], 1)


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only a busy filter is waited for")
def test_a_command_is_done_although_its_runner_is_cancelled_while_a_filter_lingers(url, tmp_path, monkeypatch):
    async def work_until_it_lingers():
        lingering, note_exit = asyncio.Event(), relaying.Relay.note_exit
        monkeypatch.setattr(relaying.Relay, "note_exit", lambda relay: (note_exit(relay), lingering.set()))
        script = f"sleep 600 | (touch reading; cat) & until [ -e reading ]; do sleep 0.02; done; {SCRIPT}"
        async with aio.open(tmp_path) as db:
            await db.jobs.submit("job", "one")
            working = asyncio.create_task(db.work({"job": bucketlog.JobDefinition(command=["sh", "-c", script])}))
            await lingering.wait()
            working.cancel()
            await asyncio.wait([working])
            assert (outcomes(await db.jobs.show("one")), (await db.get("total")).value) == (["done"], 1)

    bucketlog.init(url, tmp_path)
    asyncio.run(work_until_it_lingers())


def test_brief_jobs_wait_for_a_slow_reader(url, tmp_path, monkeypatch):
    read = bytearray()

    def read_slowly(_, data):
        time.sleep(len(data) / 20_000)
        read.extend(data)

    monkeypatch.setattr(relaying, "write_all", read_slowly)
    monkeypatch.setattr(relaying, "_MOST_BYTES", 20_000)
    monkeypatch.setattr(relaying, "_LAST_OUTPUT_WAIT_S", 0.001)
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.commit(submit=[{"name": "job"}] * 10)
        db.work({"job": bucketlog.JobDefinition(command=["head", "-c", "10000", "/dev/zero"])}, until_idle=True)
    assert read == bytes(100_000)


@pytest.mark.parametrize("has_stalled", [False, True])
def test_output_is_left_out_only_for_a_reader_that_has_stalled(monkeypatch, has_stalled):
    read, may_read = bytearray(), threading.Event()
    monkeypatch.setattr(relaying, "write_all", lambda _, data: may_read.wait() and read.extend(data))
    monkeypatch.setattr(relaying, "_STALLED_S", -1 if has_stalled else 600)
    echo = relaying.Echo()
    position = max(echo.write(bytes(100_000)) for _ in range(1000))  # as when that many slots end together
    may_read.set()
    until(lambda: len(read) == position)
    assert read.endswith(relaying._LEFT_OUT) if has_stalled else position == 100_000_000
