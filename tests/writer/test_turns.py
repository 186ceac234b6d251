"""A turn lasts for as long as a slow guest needs, but ends soon after its guest has died."""

import asyncio

import pytest
from writer.timed_writers import keep_writing, s3_world, timed

from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import BucketClient, virtual


@pytest.fixture
def world():
    with s3_world(Tuning(shared_keys=2000)) as world:
        yield world


def large_commit(node, value):
    return node.spawn(node.db.commit(put={f"big/{n}": value for n in range(3000)}))


@pytest.mark.parametrize("combiner_dies_too", [False, True])
@virtual
async def test_a_large_writer_that_was_once_paused_holds_nobody_up_when_it_is_killed(world, combiner_dies_too):
    async def held_at_its_swap(kind):
        swap = world.bucket.inject(kind, "PUT", "head", client=big.name, count=1)
        writing = large_commit(big, kind)
        await swap.reached()
        return swap, writing

    big, *others = [await world.start(name) for name in "abcd"]
    swap, writing = await held_at_its_swap("hold_reply")
    big.pause()
    swap.release()
    await asyncio.sleep(10)
    big.resume()
    await writing
    for other in others:
        keep_writing(other, 0.1)
    await asyncio.sleep(5)
    await held_at_its_swap("hang")
    big.crash()
    waiter, _, combiner = sorted(others, key=lambda node: node.db.is_combining)
    if combiner_dies_too:
        combiner.crash()
    assert await timed(waiter.run(waiter.db.put("k", 1))) < 6


@pytest.mark.parametrize("swap_s", [4, 6, 9])
@virtual
async def test_a_guest_whose_swaps_are_slow_keeps_its_turn(world, swap_s, monkeypatch):
    async def slowly(client, key, *arguments, put=BucketClient.put, **options):
        await asyncio.sleep(swap_s if (client.name, key) == (big.name, names.HEAD) else 0)
        return await put(client, key, *arguments, **options)

    big = await world.start("big")
    for name in "bcd":
        keep_writing(await world.start(name), 0.1)
    await asyncio.sleep(5)
    monkeypatch.setattr(BucketClient, "put", slowly)
    assert await timed(large_commit(big, 1)) < 3 * swap_s + 2  # it may first lose a race, and then a claim
    await asyncio.sleep(2)
    requests = world.bucket.count(prefix=names.RENEWALS)
    await asyncio.sleep(10)
    assert world.bucket.count(prefix=names.RENEWALS) == requests


@virtual
async def test_a_short_turn_costs_no_renewal(world):
    big = await world.start("big")
    for name in "bcd":
        keep_writing(await world.start(name), 0.1)
    await asyncio.sleep(5)
    await large_commit(big, 1)
    assert world.bucket.count("PUT", names.HEAD, big.name) and not world.bucket.count(prefix=names.RENEWALS)
