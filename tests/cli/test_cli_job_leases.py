"""A job's own leases and waits, in real processes and threads, through outages."""

import sys
import threading
import time

import pytest
from cli.runners import define, outcomes, start_gated
from support.shell import PATIENCE_S, until

import bucketlog
from bucketlog_lab.store import Fault

BLOCKING = """
with bucketlog.open() as db, db.lease("deploy", ttl=3) as lease:
    Path("started").touch()
    while not Path("go").exists():
        lease.check()
        time.sleep(0.05)
    db.put("after", 1)
"""
ASYNC = """
async def main():
    async with await bucketlog.aio.open() as db, db.lease("deploy", ttl=3) as lease:
        Path("started").touch()
        while not Path("go").exists():
            await lease.held()
            await asyncio.sleep(0.05)
        await db.put("after", 1)
asyncio.run(main())
"""


@pytest.mark.parametrize("code", [BLOCKING, ASYNC], ids=["blocking", "async"])
@pytest.mark.parametrize("ttl", [4, 60])
def test_a_scripts_block_outlasts_an_outage_whether_or_not_its_job_is_frozen(cli, teammate, store, code, ttl):
    imports = "import asyncio, time, bucketlog, bucketlog.aio\nfrom pathlib import Path"
    define(cli, task={"command": [sys.executable, "-c", imports + code], "attempts": 1})
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--until-idle", "--ttl", str(ttl))
    until((cli.folder / "started").exists)
    store.set_faults([Fault("outage")])
    time.sleep(5)
    (cli.folder / "go").touch()
    store.clear_faults()
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]
    assert teammate.get("after").value == 1 and teammate.leases() == []


def test_a_threads_check_waits_until_the_lease_is_held_again(store, url, tmp_path):
    is_over = threading.Event()

    def end_outage():
        is_over.set()
        store.clear_faults()

    def job(_):
        with db.lease("deploy", ttl=3) as lease:
            store.add_fault(Fault("outage", prefix=url))
            time.sleep(3)
            threading.Timer(1, end_outage).start()
            lease.check()
            assert is_over.is_set()
            lease.put("after", 1)

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("job", "one")
        db.work({"job": job}, until_idle=True)
        assert outcomes(db.jobs.show("one")) == ["done"] and db.get("after").value == 1


@pytest.mark.parametrize("words", ["lock --wait 4 deploy -- true", "job wait other --wait 4"])
def test_a_commands_wait_does_not_count_an_outage_that_its_runner_never_notices(cli, teammate, store, words):
    teammate.jobs.submit("other", "other")
    with teammate.lease("deploy", ttl=60):
        runner = start_gated(cli, teammate, words, 60)
        (cli.folder / "go").touch()
        time.sleep(2)
        store.set_faults([Fault("internal", method="PUT")])
        time.sleep(6)
        store.clear_faults()
    teammate.work({"other": lambda _: None}, max_jobs=1)
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]
