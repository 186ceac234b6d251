"""Open bugs in which a healthy bucket refuses or delays a write."""

import asyncio

import pytest
from open_bugs import expect, expect_no, open_bug
from writer.test_answers import behind
from writer.test_starved_transactions import increment, repeat, summing_up

from bucketlog import Conflict
from bucketlog_lab.simulation import virtual


@pytest.fixture(autouse=True)
def s3_latency(world):
    world.bucket.profile = "s3"


@open_bug("other-01")
@virtual
async def test_a_slow_transaction_gets_through_beside_quick_ones(world):
    a = await world.start("a", timeout=80)
    for name in "bc":
        repeat(await world.start(name), lambda db, _: db.transact(increment), 0.2)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["n"], 12)))


@open_bug("core-02")
@virtual
async def test_a_large_write_gets_through_a_full_link():
    async with behind() as (_, far):
        saved, _ = await asyncio.wait([far.spawn(far.db.put("k", "x" * 70_000))], timeout=10)
        expect(saved, "the write waited for its copy to catch up")
