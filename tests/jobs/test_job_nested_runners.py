"""A runner inside a job is fenced by that job. Times here are virtual."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual


async def start_nested(world, starts, ttl=30):
    """The inner runner ignores the cancellation of the job that started it."""

    async def outer(_):
        inner = {"job": JobDefinition(function=starts.run, queue="inner")}
        await asyncio.shield(holder.db.work(inner, queues=["inner"], ttl=ttl))

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("outer", "outer")
    await db.jobs.submit("job", "first", {"seconds": 5}, queue="inner")
    holder = await start_runner(world, "holder", {"outer": outer}, ttl=ttl)
    await until(lambda: starts)
    return db, holder


@virtual
async def test_it_claims_and_saves_nothing_after_a_cancel(world, starts):
    db, _ = await start_nested(world, starts)
    await db.jobs.cancel("outer")
    await db.jobs.submit("job", "second", queue="inner")
    await asyncio.sleep(60)
    assert starts.ids == ["first"] and not (await db.get("total")).exists
    first, second = await db.jobs.show("first"), await db.jobs.show("second")
    assert (first.state, outcomes(first), second.attempts) == ("pending", ["stopped"], [])


@virtual
async def test_a_cancel_that_overtakes_a_result_refuses_it(world, starts, monkeypatch):
    db, holder = await start_nested(world, starts)
    commit = checkout_of(holder.db).commit

    async def cancel_first(request, *others):
        if request.adds:
            await db.jobs.cancel("outer")
        return await commit(request, *others)

    monkeypatch.setattr(checkout_of(holder.db), "commit", cancel_first)
    await asyncio.sleep(60)
    assert outcomes(await db.jobs.show("first")) == ["stopped"] and not (await db.get("total")).exists


@pytest.mark.parametrize("outage_s", [0, 100])
@virtual
async def test_it_keeps_its_results_while_its_job_goes_on(world, starts, outage_s):
    db, _ = await start_nested(world, starts)
    await db.jobs.submit("job", "second", queue="inner")
    await asyncio.sleep(4)
    fault = world.bucket.inject("outage")
    await asyncio.sleep(outage_s)
    world.bucket.heal(fault)
    assert [outcomes(await db.jobs.wait(id, timeout=120)) for id in ("first", "second")] == [["done"]] * 2
    assert (await db.get("total")).value == 2
