"""Shared output that misses its attempt's end is marked as missing, and sent later. Times here are virtual."""

import asyncio

import pytest
from support.job_world import start_runner, until

from bucketlog import JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual

MARK = "output did not reach the bucket]"


def failing(size):
    async def fails(_):
        raise ValueError("first " + "x" * size + " last")

    return {"job": JobDefinition(function=fails, share_output=True)}


async def start_refused(world, size=0):
    refusal = world.bucket.inject("slow_down", "PUT", "output/")
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", failing(size))
    await refusal.reached()
    return db, holder


async def logs(db):
    return "".join([part.text async for part in db.jobs.logs("one")])


def unsent(node):
    return list((checkout_of(node.db).folder / "output/unsent").iterdir())


@pytest.mark.parametrize("size", [0, 3 << 20])
@virtual
async def test_it_is_shared_once_the_bucket_takes_it_again(world, size):
    db, holder = await start_refused(world, size)
    assert (await db.jobs.wait("one", 120)).state == "failed" and MARK in await logs(db)
    assert (MARK in await holder.run(logs(holder.db))) == (size > 0)
    world.bucket.heal()
    await asyncio.sleep(120)
    assert (await logs(db)).endswith(f"first {'x' * size} last\n") and not unsent(holder)
    assert (await db.jobs.show("one")).attempts[0].output.endswith(" last\n")


@pytest.mark.parametrize("how", ["stopped", "cancelled"])
@virtual
async def test_the_next_runner_shares_what_one_that_had_to_end_could_not(world, how):
    db, holder = await start_refused(world, 3 << 20)
    holder.control.stop() if how == "stopped" else holder.working.cancel()
    assert (await asyncio.wait([holder.working], timeout=20))[0]
    world.bucket.heal()
    assert (await db.jobs.show("one")).state == "failed" and MARK in await logs(db)
    await holder.run(holder.db.work(failing(0), until_idle=True))
    assert (await logs(db)).endswith(f"first {'x' * (3 << 20)} last\n")


@pytest.mark.parametrize("where", ["there", "elsewhere"])
@virtual
async def test_that_of_a_deleted_job_is_never_shared(world, where):
    db, holder = await start_refused(world)
    holder.control.stop()
    await holder.working
    world.bucket.heal()
    await (holder.run(holder.db.jobs.delete("one")) if where == "there" else db.jobs.delete("one"))
    assert bool(unsent(holder)) == (where == "elsewhere")
    await holder.run(holder.db.work(failing(0), until_idle=True))
    assert not world.bucket.keys("output/") and not unsent(holder)


@pytest.mark.parametrize("share_output", [True, False])
@virtual
async def test_that_of_a_dead_runner_is_marked_as_missing(world, share_output):
    async def runs(_):
        starts.append(1)
        await asyncio.sleep(1000)

    db, starts = (await world.start("director", max_staleness=0)).db, []
    await db.jobs.submit("job", "one")
    jobs = {"job": JobDefinition(function=runs, share_output=share_output, attempts=1)}
    holder = await start_runner(world, "holder", jobs)
    await until(lambda: starts)
    holder.crash()
    await start_runner(world, "other", jobs)
    assert (await db.jobs.wait("one", 200)).state == "lost" and (MARK in await logs(db)) == share_output


@virtual
async def test_a_backlog_that_the_bucket_refuses_does_not_hold_up_a_runners_end(world):
    db, holder = await start_refused(world)
    await db.commit(submit=[{"name": "job", "id": str(id)} for id in range(4)])
    await db.jobs.wait("3", 600)
    holder.control.drain()
    await holder.working
    await asyncio.wait_for(holder.run(holder.db.work(failing(0), until_idle=True)), 45)
