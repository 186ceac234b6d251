"""An open bug of jobs that share an async runner with one that blocks its loop."""

import sys

from open_bugs import expect, open_bug

RUNNER = """
import asyncio, os, time
from bucketlog import JobDefinition, aio

async def main():
    async with aio.open() as db:
        await db.jobs.submit("idle", "idle")
        jobs = {"idle": JobDefinition(function=lambda job: time.sleep(600), timeout=20)}
        working = asyncio.create_task(db.work(jobs, ttl=4))
        while (await db.jobs.show("idle")).state == "pending":
            await asyncio.sleep(0.05)
        for _ in range(3):
            time.sleep(12)
            await asyncio.sleep(0.5)
        print((await db.jobs.show("idle")).state, flush=True)
        os._exit(0)

asyncio.run(main())
"""


@open_bug("renewer-05", always_shows=False)
def test_a_job_is_timed_out_on_time_though_its_runners_loop_is_blocked_again_and_again(cli):
    printed, errors = cli.start(command=[sys.executable, "-c", RUNNER]).communicate(timeout=200)
    assert printed, errors
    expect(printed != b"running\n", "it still ran after nearly twice its timeout")
