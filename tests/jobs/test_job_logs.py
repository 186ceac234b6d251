import asyncio

from job_world import start_runner

from bucketlog.jobs.definitions import JobDefinition
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World


def test_chunks_are_masked_and_go_with_their_job(monkeypatch):
    monkeypatch.setenv("API_TOKEN", "hunter2-hunter2")

    async def noisy(job):
        raise ValueError("a hunter2-hunter2 " * 1000)

    async def scenario():
        db = (await world.start("user")).db
        await start_runner(world, "r", {"noisy": JobDefinition(function=noisy, share_output=True, keep_days=0.001)})
        await db.jobs.submit("noisy", "a")
        text = "".join([part.text async for part in db.jobs.logs("a", follow=True)])
        [attempt] = (await db.jobs.show("a")).attempts
        assert text.count("a *** ") >= 1000
        assert "hunter" not in attempt.output + attempt.error
        assert len(world.bucket.keys("output/")) == 2
        await asyncio.sleep(200)
        assert (await db.jobs.show("a"), world.bucket.keys("output/")) == (None, [])

    with World(tuning=Tuning(job_prune_interval_s=10)) as world:
        run(scenario())
