"""A job's own `lease` blocks and waits, through outages. Times here are virtual."""

import asyncio
import contextvars
from contextlib import AsyncExitStack, suppress

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import JobDefinition, LeaseHeld, LeaseLost
from bucketlog_lab.simulation import true_time, virtual


async def run_one(world, function, ttl=30):
    db = (await world.start("director")).db
    await db.jobs.submit("job", "one")
    return db, await start_runner(world, "holder", {"job": JobDefinition(function=function, attempts=1)}, ttl=ttl)


async def outage(world, seconds, kind="outage", method=None, **where):
    fault = world.bucket.inject(kind, method, **where)
    await asyncio.sleep(seconds)
    world.bucket.heal(fault)


@pytest.mark.parametrize("step", ["check", "held in a task", "put", "put from a pool", "transact", "leave"])
@pytest.mark.parametrize(
    ("job_ttl", "ttl", "outage_s", "kind", "method"),
    [
        (30, 30, 45, "outage", None),
        (30, 3, 600, "outage", None),
        (120, 5, 20, "outage", None),
        (30, 30, 100, "internal", "PUT"),
        (30, 10, 50, "hang", None),
    ],
)
@virtual
async def test_blocks_outlast_outages_if_nobody_else_has_had_their_leases(
    world, step, job_ttl, ttl, outage_s, kind, method
):
    steps, is_over = [], asyncio.Event()

    async def job(_):
        own = holder.db
        async with own.lease("outer", ttl), own.lease("inner", ttl) as lease:
            while not is_over.is_set():
                steps.append(lease.generation)
                match step:
                    case "check":
                        lease.check()
                    case "held in a task":
                        await asyncio.create_task(lease.held())
                    case "put":
                        await lease.add("count", 1)
                    case "put from a pool":
                        await asyncio.create_task(own.add("count", 1), context=contextvars.Context())
                    case "transact":
                        await own.transact(lambda transaction: transaction.add("count", 1))
                await asyncio.sleep(0.5)

    db, holder = await run_one(world, job, job_ttl)
    await until(lambda: steps)
    await outage(world, outage_s, kind, method)
    since = len(steps)
    await until(lambda: len(steps) > since + 2)
    asyncio.get_running_loop().call_later(outage_s - 1 if step == "leave" else outage_s + 30, is_over.set)
    await outage(world, outage_s, kind, method)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert len(set(steps)) == 1 and await db.leases() == []
    assert (await db.get("count")).value == (len(steps) if step.startswith(("put", "transact")) else None)


@pytest.mark.parametrize(("ttl", "outage_s"), [(5, 8), (5, 100), (30, 600), *((30, each) for each in range(33, 70, 4))])
@pytest.mark.parametrize("method", [None, "PUT"])
@virtual
async def test_a_waiter_and_a_runner_that_felt_the_outage_leave_a_block_its_lease(world, ttl, outage_s, method):
    turns = []

    async def job(_):
        async with holder.db.lease("deploy", ttl) as lease:
            turns.append("job")
            await asyncio.sleep(outage_s + 60)
            lease.check()
            turns.append("job")

    async def wait_in_line():
        async with db.lease("deploy", wait=None):
            turns.append("rival")

    db, holder = await run_one(world, job)
    await until(lambda: turns)
    await start_runner(world, "idle", {"other": job})
    waiting = asyncio.create_task(wait_in_line())
    await asyncio.sleep(10)
    await outage(world, outage_s, "internal", method)
    await waiting
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert turns == ["job", "job", "rival"]


@pytest.mark.parametrize("ending", ["held by another", "taken and released", "broken"])
@pytest.mark.parametrize("is_in_task", [False, True])
@virtual
async def test_a_block_whose_lease_has_gone_is_never_again_told_that_it_holds_it(world, ending, is_in_task):
    held_at, saved = [], []

    async def check(lease):
        while True:
            await lease.held() if is_in_task else lease.check()
            held_at.append(true_time())
            await asyncio.sleep(0.1)

    async def job(_):
        with pytest.raises(LeaseLost):
            async with holder.db.lease("deploy", ttl=5) as lease:
                with pytest.raises(LeaseLost):
                    await (asyncio.create_task(check(lease)) if is_in_task else check(lease))
                saved.extend(await asyncio.gather(lease.put("k", 1), holder.db.put("k", 1), return_exceptions=True))

    db, holder = await run_one(world, job, 120)
    await until(lambda: held_at)
    world.bucket.inject("outage", client=holder.name)
    async with AsyncExitStack() as rival:
        if ending == "broken":
            await db.break_lease("deploy")
            await asyncio.sleep(5)
        else:
            await rival.enter_async_context(db.lease("deploy", wait=60))
        gone_at = true_time()
        if ending == "taken and released":
            await rival.aclose()
        world.bucket.heal()
        assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert held_at[-1] < gone_at
    assert [type(it) for it in saved] == [LeaseLost] * 2 and not await db.get("k")


@pytest.mark.parametrize("way", ["is_lost", "lost", "check in a task"])
@virtual
async def test_a_block_that_watches_for_the_loss_is_told_in_time_and_for_good(world, way):
    times = []

    async def check(lease):
        with pytest.raises(LeaseLost):
            while True:
                lease.check()
                await asyncio.sleep(0.1)

    async def job(_):
        with pytest.raises(LeaseLost):
            async with holder.db.lease("deploy", ttl=5) as lease:
                times.append(true_time())
                while way == "is_lost" and not lease.is_lost:
                    await asyncio.sleep(0.1)
                await (asyncio.create_task(check(lease)) if way == "check in a task" else lease.lost())
                times.append(true_time())
                await asyncio.sleep(30)
                assert lease.is_lost

    db, holder = await run_one(world, job, 120)
    await until(lambda: times)
    await outage(world, 20)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert times[1] - times[0] < 5 and await db.leases() == []


@virtual
async def test_a_block_that_alone_cannot_reach_the_bucket_gives_up(world):
    async def job(_):
        command = await world.start("command")
        with pytest.raises(LeaseLost):
            async with command.db.lease("deploy", ttl=5):
                world.bucket.inject("outage", client=command.name)
                await asyncio.sleep(10)

    db, _ = await run_one(world, job)
    assert outcomes(await db.jobs.wait("one", timeout=300)) == ["done"]


@pytest.mark.parametrize("awaited", ["lease", "job"])
@pytest.mark.parametrize(
    ("ttl", "outage_s", "method"), [(30, 20, None), (30, 45, None), (30, 8, "PUT"), (300, 50, "PUT")]
)
@virtual
async def test_no_wait_of_a_job_counts_an_outage(world, awaited, ttl, outage_s, method):
    """What it waits for comes after 4 s of a working bucket."""
    is_waiting = asyncio.Event()

    async def job(_):
        is_waiting.set()
        if awaited == "job":
            assert (await holder.db.jobs.wait("other", timeout=5)).has_ended
        else:
            async with holder.db.lease("deploy", wait=5):
                pass

    rival = (await world.start("rival")).db
    await rival.jobs.submit("other", "other")
    async with rival.lease("deploy", ttl=300):
        db, holder = await run_one(world, job, ttl)
        await is_waiting.wait()
        await asyncio.sleep(3)
        await outage(world, outage_s, "internal", method)
        await asyncio.sleep(1)
        await rival.jobs.cancel("other")
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]


@pytest.mark.parametrize("is_holder_dead", [False, True])
@virtual
async def test_a_caller_that_begins_after_an_outage_leaves_a_block_its_lease(world, is_holder_dead):
    turns = []

    async def job(_):
        async with holder.db.lease("deploy") as lease:
            turns.append("job")
            await asyncio.sleep(120)
            lease.check()

    async def try_once():
        with suppress(LeaseHeld):
            async with db.lease("deploy", wait=0):
                turns.append("rival")

    db, holder = await run_one(world, job)
    await until(lambda: turns)
    await asyncio.sleep(15)
    await try_once()  # which leaves a note of the heartbeat in the checkout
    if is_holder_dead:
        holder.crash()
    slow_return = asyncio.create_task(outage(world, 48, client="holder"))
    await outage(world, 45)
    await try_once()
    await slow_return
    assert turns == ["job", "rival"][: 1 + is_holder_dead]
    assert is_holder_dead or outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
