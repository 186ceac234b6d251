"""Inside a job, timeouts leave out outages and freezes, and nothing else. Times here are virtual."""

import asyncio
import contextvars
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest
from support.job_world import outcomes, start_runner, until

import bucketlog
from bucketlog import JobDefinition, LeaseHeld, Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.store import Fault


async def increment(db):
    async def add_one(transaction):
        transaction.put("count", (await transaction.get("count")).value + 1)

    await db.transact(add_one)


async def contend(db):
    await asyncio.gather(*(increment(db) for _ in range(3)))


async def borrow(db):
    await asyncio.create_task(db.put("k", 1), context=contextvars.Context())


async def borrow_for_a_transaction(db):
    await asyncio.create_task(increment(db), context=contextvars.Context())


async def snapshot(db):
    await db.put("k", 1)
    await db.snapshot()


async def collect(db):
    await db.put("k", 1)
    await db.gc(keep_history=0)


CALLS = {
    "put": lambda db: db.put("k", 1),
    "put from a pool": borrow,
    "transact from a pool": borrow_for_a_transaction,
    "large put": lambda db: db.put("k", "x" * 100_000),
    "sync": lambda db: db.sync(),
    "transact": contend,
    "submit": lambda db: db.jobs.submit("other"),
    "snapshot": snapshot,
    "gc": collect,
    "backup": lambda db: db.backup("s3://virtual/backup"),
}


async def run_one(world, function, ttl, timeout=30):
    db = (await world.start("director")).db
    await db.put("count", 0)
    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": JobDefinition(function=function, attempts=1)}, ttl=ttl)
    holder.db._checkout.timeout_s = holder.db._checkout.client.patience_s = timeout
    return db, holder


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    ("ttl", "timeout", "outage_s", "kind", "method"),
    [
        (60, 30, 45, "outage", None),
        (30, 30, 36, "outage", None),
        (300, 30, 100, "hang", None),
        (60, 30, 600, "internal", "PUT"),
        (30, 1, 20, "outage", None),
        (30, 1, 2, "outage", None),
        (300, 30, 150, "internal", "PUT"),
        (300, 30, 50, "internal", "PUT"),  # which may come and go between two renewals
        (30, 30, 20, "denied", None),
    ],
)
@virtual
async def test_no_call_of_a_job_fails_for_an_outage(world, call, ttl, timeout, outage_s, kind, method):
    calls, errors, is_over = [], [], asyncio.Event()

    async def job(_):
        while not is_over.is_set():
            try:
                calls.append(await CALLS[call](holder.db))
            except Exception as error:
                errors.append(error)
            await asyncio.sleep(0.5)

    db, holder = await run_one(world, job, ttl, timeout)
    for _ in range(3):
        await until(lambda since=len(calls): len(calls) > since + 2)  # noqa: B008
        await asyncio.sleep(holder.env.random.uniform(0, 2))
        fault = world.bucket.inject(kind, method)
        await asyncio.sleep(outage_s)
        world.bucket.heal(fault)
    is_over.set()
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert errors == []
    assert (await db.get("count")).value == len(calls) * {"transact": 3, "transact from a pool": 1}.get(call, 0)


@pytest.mark.parametrize(("ttl", "outage_s"), [(60, 100), (300, 70)])
@pytest.mark.parametrize("method", [None, "PUT"])
@virtual
async def test_a_job_takes_a_lease_once_the_outage_is_over(world, method, ttl, outage_s):
    is_down = asyncio.Event()

    async def job(_):
        await is_down.wait()
        async with holder.db.lease("deploy", wait=0):
            pass

    db, holder = await run_one(world, job, ttl)
    await asyncio.sleep(5)
    fault = world.bucket.inject("internal", method)
    is_down.set()
    await asyncio.sleep(outage_s)
    world.bucket.heal(fault)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]


@virtual
async def test_a_jobs_waits_and_its_own_trouble_end_once_renewals_prove_the_bucket_sound(world):
    took = []

    async def job(_):
        command, began_at = await world.start("holder", follow=False), true_time()
        for wait in 0, 20:
            with pytest.raises(LeaseHeld):
                async with holder.db.lease("deploy", wait=wait):
                    pass
            took.append(true_time() - began_at)
        assert not (await holder.db.jobs.wait("one", timeout=20)).has_ended
        took.append(true_time() - began_at)
        world.bucket.inject("outage", prefix="lineages/")
        with pytest.raises(Unavailable):
            await holder.db.put("k", "x" * 100_000)
        took.append(true_time() - began_at)
        world.bucket.inject("outage", client=command.name)
        with pytest.raises(Unavailable):
            await command.db.sync()
        took.append(true_time() - began_at)
        world.bucket.heal()

    async with (await world.start("rival")).db.lease("deploy"):
        db, holder = await run_one(world, job, 30)
        assert outcomes(await db.jobs.wait("one", timeout=300)) == ["done"]
    assert took[0] < 1
    for (before, after), timeout in zip(pairwise(took), (20, 20, 30, 30), strict=True):
        assert 16 <= after - before - timeout <= 26.5  # 16 s go unseen, and renewals are 10 s apart


@virtual
async def test_a_read_beside_a_job_still_times_out(world):
    _, holder = await run_one(world, lambda _: asyncio.sleep(1000), 30)
    await asyncio.sleep(5)
    world.bucket.inject("outage")
    with pytest.raises(Unavailable):
        await asyncio.wait_for(holder.db.sync(), 31)


@virtual
async def test_a_job_that_ends_waits_for_a_neighbours_write_however_long_that_takes(world):
    db, is_down = (await world.start("director")).db, asyncio.Event()

    async def job(job):
        await is_down.wait()
        if job.id == "writer":
            await asyncio.create_task(holder.db.put("k", "x" * 100_000), context=contextvars.Context())
        await asyncio.sleep(1)

    await db.commit(submit=[{"name": "job", "id": id} for id in ("writer", "brief")])
    holder = await start_runner(world, "holder", {"job": job}, ttl=120, concurrency=2)
    await asyncio.sleep(5)
    faults = world.bucket.inject("outage"), world.bucket.inject("outage", prefix="lineages/")
    is_down.set()
    for fault, seconds in zip(faults, (45, 15), strict=True):
        await asyncio.sleep(seconds)
        world.bucket.heal(fault)
    assert [outcomes(await db.jobs.wait(id, timeout=120)) for id in ("writer", "brief")] == [["done"]] * 2


def test_a_read_from_a_jobs_thread_pool_sits_out_an_outage(store, url, tmp_path):
    def read_unfenced():
        with db.unfenced(), pytest.raises(Unavailable):
            db.sync()

    def job(_):
        store.add_fault(Fault("outage", prefix=url))
        with ThreadPoolExecutor() as pool:
            reading = pool.submit(db.sync)
            for _ in range(2):
                pool.submit(read_unfenced).result()
            store.clear_faults()
            reading.result()

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, timeout=1) as db:
        db.jobs.submit("job", "one")
        db.work({"job": job}, until_idle=True)
        assert outcomes(db.jobs.show("one")) == ["done"]
