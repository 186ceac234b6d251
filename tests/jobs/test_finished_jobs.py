"""A job that is known to have finished waits for its runner."""

import asyncio

import pytest
from bucket.test_bursty_links import put_behind_the_link, records_of
from job_world import Starts, outcomes, start_runner, until

from bucketlog import DiskError, JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import true_time, virtual


@pytest.mark.parametrize("md5", [True, False])
@pytest.mark.parametrize("mb", [0.3, 1])
@pytest.mark.parametrize("rate", [30_000, 12_000, 10_000, 5000])
@virtual
async def test_probe(world, monkeypatch, rate, mb, md5):
    world.bucket.has_md5_etags = md5
    starts = []
    async def run(job):
        starts.append(true_time())
        await asyncio.sleep(20)
        return {"put": records_of(mb)}
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one")
    await start_runner(world, "far", {"job": run})
    await until(lambda: starts)
    await start_runner(world, "heir", {"job": run})
    put_behind_the_link(monkeypatch, lambda client: client.name == "far", rate, rate)
    job = await db.jobs.wait("one", 6000)
    print("\nRESULT", rate, mb, md5, outcomes(job), round(true_time() - starts[0]))
