"""With a healthy bucket, a transaction gets through, or is refused only at its timeout."""

import asyncio

import pytest
from support.busy_transactions import repeat, summing_up

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.checkout.contention import _RENEWALS
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        world.bucket.profile = "s3"
        yield world


def increment(tx):
    tx.add("n", 1)


@virtual
async def test_a_transaction_gets_through_beside_large_values(world):
    a = await world.start("a")
    repeat(await world.start("b"), lambda db, _: db.put("state", "x" * 70_000), 0.3)
    for _ in range(3):
        assert (await a.run(a.db.transact(summing_up(["state"], 1)))).commit


@virtual
async def test_a_transaction_on_many_busy_keys_gets_through(world):
    a, keys = await world.start("a"), [f"visits/{n}" for n in range(100)]
    for name in "bcd":
        repeat(await world.start(name), lambda db, _: db.add(world.bucket.random.choice(keys)))
    for _ in range(3):
        assert (await a.run(a.db.transact(summing_up(keys, 0.5)))).commit


@virtual
async def test_contended_transactions_are_refused_only_at_their_timeout(world):
    async def call(db):
        began_at = true_time()
        try:
            await db.transact(increment)
        except Conflict:
            assert true_time() - began_at >= 30

    nodes = [await world.start(f"c{n}") for n in range(8)]
    await asyncio.gather(*(node.spawn(call(node.db)) for node in nodes for _ in range(50)))


@virtual
async def test_a_slow_transaction_gets_through_beside_quick_ones(world):
    a = await world.start("a", timeout=80)
    for name in "bc":
        repeat(await world.start(name), lambda db, _: db.transact(increment), 0.2)
    assert (await a.run(a.db.transact(summing_up(["n"], 12)))).commit
    assert not renewals(a)


def renewals(node):
    return list(checkout_of(node.db).local.view().scan(_RENEWALS, prefix_end(_RENEWALS)))


@pytest.mark.parametrize(("fate", "longest_s"), [("dies", 5), ("hangs", 2 * 4 + 5)])
@virtual
async def test_a_slow_transaction_that_stops_at_the_front_is_passed(world, fate, longest_s):
    async def slow(tx):
        tx.add("n", 1)
        await asyncio.sleep(2)
        if renewals(a):
            is_at_front.set()
            await asyncio.Event().wait()
        await asyncio.sleep(2)

    a, b, is_at_front = await world.start("a"), await world.start("b"), asyncio.Event()
    repeat(await world.start("c"), lambda db, _: db.transact(increment), 0.2)
    a.spawn(a.db.transact(slow))
    await is_at_front.wait()
    if fate == "dies":
        a.crash()
    began_at = true_time()
    await b.run(b.db.transact(increment))
    assert true_time() - began_at < longest_s and not renewals(b)
