"""Open bugs in which a healthy bucket refuses or delays a write."""

import asyncio
from itertools import count

import pytest
from open_bugs import expect, expect_no, open_bug

from bucketlog import Conflict, Unavailable
from bucketlog_lab.simulation import true_time, virtual


@pytest.fixture(autouse=True)
def s3_latency(world):
    world.bucket.profile = "s3"


def repeat(node, write, gap_s=0):
    async def repeating():
        for n in count():
            await write(node.db, n)
            await asyncio.sleep(gap_s)

    return node.spawn(repeating())


def increment(tx):
    tx.add("n", 1)


def summing_up(keys, seconds):
    async def sum_up(tx):
        versions = [tx.get(key).version for key in keys]
        await asyncio.sleep(seconds)
        tx.put("summary", sum(versions))

    return sum_up


@open_bug("other-01")
@virtual
async def test_a_slow_transaction_gets_through_beside_quick_ones(world):
    a = await world.start("a", timeout=80)
    for name in "bc":
        repeat(await world.start(name), lambda db, _: db.transact(increment), 0.2)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["n"], 12)))


@open_bug("other-01")
@virtual
async def test_a_transaction_gets_through_beside_large_values(world):
    a = await world.start("a")
    repeat(await world.start("b"), lambda db, _: db.put("state", "x" * 70_000), 0.3)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["state"], 1)))


@open_bug("other-01")
@virtual
async def test_a_transaction_on_many_busy_keys_gets_through(world):
    a, keys = await world.start("a"), [f"visits/{n}" for n in range(100)]
    for name in "bcd":
        repeat(await world.start(name), lambda db, _: db.add(world.bucket.random.choice(keys)))
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(keys, 0.5)))


@open_bug("other-02")
@virtual
async def test_gathered_large_commits_are_all_saved(world):
    a = await world.start("a", timeout=3)
    batches = [{f"{batch}/{n}": n for n in range(2001)} for batch in range(60)]
    with expect_no(Unavailable):
        await asyncio.gather(*(a.spawn(a.db.commit(put=batch)) for batch in batches))


@open_bug("other-07")
@virtual
async def test_contended_transactions_are_refused_only_at_their_timeout(world):
    async def call(db):
        began_at = true_time()
        try:
            await db.transact(increment)
        except Conflict as conflict:
            expect(true_time() - began_at >= 30, f"after {true_time() - began_at:.1f} s of 30: {conflict}")

    nodes = [await world.start(f"c{n}") for n in range(8)]
    await asyncio.gather(*(node.spawn(call(node.db)) for node in nodes for _ in range(50)))
