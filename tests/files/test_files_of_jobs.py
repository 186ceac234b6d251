"""A job's files are saved in the commit that ends it."""

import asyncio

import pytest
from support.file_stage import SECRET, TUNING, erase, fetched, on_disk
from support.upkeep import fill, standing_still

from bucketlog import Frozen, JobDefinition
from bucketlog.protocol.names import FILES
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def start_job(world, result, **terms):
    async def build(job):
        return result

    await world.start("a")
    await (runner := world.machine("runner").new_node()).join(on_demand=True)
    db = await runner.run(runner.open())
    definitions = {"build": JobDefinition(function=build, **terms)}
    if terms:
        await runner.run(db.apply(definitions))
    await runner.run(db.jobs.submit("build", id="one"))
    return runner, runner.spawn(db.work(definitions, ttl=6, until_idle=True))


@pytest.mark.parametrize("trouble", ["outage", "slow upload", "erasure", "rewind"])
@virtual
async def test_a_job_runs_once_whatever_its_upload_meets(trouble):
    with World(tuning=TUNING) as world:
        hold = world.bucket.inject("hold", "PUT", FILES, count=1)
        runner, working = await start_job(world, {"files": {"f": on_disk(world, SECRET * 10)}, "put": {"k": 1}})
        db = (await world.start("b", follow=False)).db
        await hold.reached()
        if trouble == "outage":
            outage = world.bucket.inject("outage")
            await asyncio.sleep(100)
            world.bucket.heal(outage)
        elif trouble == "slow upload":
            world.bucket.inject("latency", "PUT", FILES, seconds=4)
        else:
            with standing_still(runner):
                await fill(db, 2)
                await (erase(db) if trouble == "erasure" else db.rewind(db.position.commit - 1))
        hold.release()
        await working
        await db.sync()
        assert [attempt.outcome for attempt in (await db.jobs.show("one")).attempts] == ["done"]
        assert await fetched(db, "f") == SECRET * 10
        assert (await db.get("f")).version == (await db.get("k")).version


@pytest.mark.parametrize("files", [{"f": "absent"}, {"f": 3}, ["f"], {"k": __file__}])
@virtual
async def test_a_result_with_a_bad_file_saves_nothing(files):
    with World(tuning=TUNING) as world:
        runner, working = await start_job(world, {"files": files, "put": {"k": 1}})
        await working
        assert "Its result was not saved" in (await runner.db.jobs.show("one")).attempts[0].error
        assert not await runner.db.get("k")


@virtual
async def test_a_job_that_says_why_it_failed_keeps_its_files():
    with World(tuning=TUNING) as world:
        runner, working = await start_job(world, {"fail": "3 tests failed", "files": {"f": on_disk(world, SECRET)}})
        await working
        assert ((await runner.db.jobs.show("one")).state, await fetched(runner.db, "f")) == ("failed", SECRET)


@virtual
async def test_a_freeze_refuses_a_file_and_holds_back_a_result():
    with World(tuning=TUNING) as world:
        db, path = (await world.start("b", follow=False)).db, on_disk(world, SECRET)
        await db.freeze("artifacts/")
        with pytest.raises(Frozen):
            await db.put_file("artifacts/f", path)
        stored = len(world.bucket.keys(FILES))
        _, working = await start_job(world, {"files": {"artifacts/f": path}})
        await asyncio.sleep(60)
        assert await fetched(db, "artifacts/f") is None
        await db.unfreeze("artifacts/")
        await working
        assert await fetched(db, "artifacts/f") == SECRET
        assert len(world.bucket.keys(FILES)) == 2 * stored


@pytest.mark.parametrize("key", ["artifacts/f", "f"])
@virtual
async def test_a_job_saves_files_only_where_it_may_write(key):
    with World(tuning=TUNING) as world:
        runner, working = await start_job(world, {"files": {key: on_disk(world, SECRET)}}, writes=["artifacts/"])
        await working
        assert await fetched(runner.db, key) == (None if key == "f" else SECRET)
