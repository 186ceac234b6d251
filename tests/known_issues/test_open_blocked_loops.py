"""An open bug of async jobs that block their loop, which alone can regain the leases that an outage has cost."""

import sys
import time

from cli.shell import until
from open_bugs import comes_true, expect, open_bug

import bucketlog
from bucketlog_lab.store import Fault

RUNNER = """
import asyncio, pathlib, sys, time
import bucketlog

def sleep():
    time.sleep(300)

def write():
    with bucketlog.open() as db:
        while not pathlib.Path("end").exists():
            db.put("k", 1)

async def main():
    async with bucketlog.aio.open() as db:
        async def blocker(job):
            pathlib.Path("started").touch()
            globals()[sys.argv[1]]()
            pathlib.Path("ended").touch()

        async def neighbour(job):
            await db.jobs.submit("blocker", "blocker")
            await asyncio.sleep(300)

        timed = bucketlog.JobDefinition(function=blocker, timeout=float(sys.argv[2]) or None)
        await db.work({"blocker": timed, "neighbour": neighbour}, ttl=3, concurrency=2)

asyncio.run(main())
"""


def block_through_an_outage(cli, store, how, timeout_s=0):
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("neighbour")
    cli.start(command=[sys.executable, "-c", RUNNER, how, str(timeout_s)])
    until((cli.folder / "started").exists)
    store.set_faults([Fault("outage")])
    time.sleep(4)  # over the TTL
    store.clear_faults()


@open_bug("wraps-05", always_shows=False)
def test_an_outage_costs_no_job_beside_one_that_blocks_the_loop_for_ten_ttls(cli, store):
    block_through_an_outage(cli, store, "sleep")
    (cli.folder / "bucketlog.toml").write_text('[jobs.neighbour]\ncommand = ["touch", "again"]\n')
    cli.start("work")
    expect(not comes_true(90, (cli.folder / "again").exists), "the job started again beside its first run")


@open_bug("wraps-05", always_shows=False)
def test_of_several_jobs_the_one_that_blocks_the_loop_is_timed_out_after_an_outage(cli, store):
    block_through_an_outage(cli, store, "sleep", timeout_s=8)
    with bucketlog.open(cli.folder) as db:
        attempts = db.jobs.wait("blocker", 60).attempts
    expect([attempt.outcome for attempt in attempts] == ["timeout"], "it was not timed out")


@open_bug("wraps-05", always_shows=False)
def test_an_async_jobs_blocking_write_ends_after_an_outage(cli, store):
    block_through_an_outage(cli, store, "write")
    (cli.folder / "end").touch()
    expect(comes_true(30, (cli.folder / "ended").exists), "the write waits for a lease that only its loop can regain")
