import asyncio

from support.job_world import start_runner, until

from bucketlog.history.outputs import wrap_chunk
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.output import output
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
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


@virtual
async def test_a_short_listing_hides_none_of_a_lost_attempts_output(world, starts):
    db = (await world.start("user")).db
    runner = await start_runner(world, "r", starts.definition(attempts=1))
    await db.jobs.submit("job", "a", {"seconds": 1000})
    await until(lambda: starts)
    runner.crash()
    world.bucket.write(key := output.chunk_key("a", starts[0][1], 0), wrap_chunk(b"its last words"))
    await start_runner(world, "heir", starts.definition(attempts=1))
    await db.jobs.wait("a")
    world.bucket.inject("false_end", "LIST", key.removesuffix("000000"), count=1)
    assert "its last words" in "".join([part.text async for part in db.jobs.logs("a")])
