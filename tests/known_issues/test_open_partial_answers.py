"""Open bugs in which a caller is told only a part of what happened."""

import asyncio
from contextlib import suppress

from open_bugs import Symptom, open_bug

from bucketlog import LeaseLost
from bucketlog_lab.simulation import virtual


@open_bug("ledger-02")
@virtual
async def test_a_break_is_reported_though_a_takeover_came_before_the_release(world):
    a, b = await world.start("a"), await world.start("b")

    async def hold():
        async with a.db.lease("x", ttl=30):
            await asyncio.sleep(8)
            world.bucket.inject("outage", client="a")
            await b.run(b.db.break_lease("x"))

    async def take_over():
        async with b.db.lease("x", wait=60):
            pass

    holding = a.spawn(hold())
    await asyncio.sleep(1)
    taking = b.spawn(take_over())
    await asyncio.sleep(9)
    a.machine.freeze()
    await taking
    a.machine.thaw()
    await asyncio.sleep(22)
    assert not holding.done()
    world.bucket.heal()
    with suppress(LeaseLost):
        await holding
        raise Symptom("the block ended as if its lease had not been broken")
