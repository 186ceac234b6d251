"""Open bugs of what follows a recovery."""

import asyncio
from contextlib import suppress

import pytest
from copies.places import HOME, recover_to
from copies.test_left_out import idle
from open_bugs import expect, open_bug

from bucketlog import Error, Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("kyle-07")
@virtual
async def test_a_write_that_is_refused_for_the_anchor_names_it(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    await recover_to(a, None, without=[f"{HOME}/{names.ANCHOR}"])
    with pytest.raises(Unavailable) as refusal:
        await a.db.put("later", 1)
    expect(names.ANCHOR in str(refusal.value), "the error does not name the anchor")


@open_bug("mend-01")
@virtual
async def test_the_late_swap_of_a_killed_recovery_hides_no_write_of_the_one_that_won(world):
    world.bucket.is_behind_proxy = True
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    await b.db.sync()
    world.bucket.delete("head")
    swaps, recoveries = [], []
    for node in a, b:
        swaps.append(world.bucket.inject("hold", "PUT", "head", client=node.machine.name))
        recoveries.append(asyncio.ensure_future(recover_to(node, None)))
        await swaps[-1].reached()
    b.machine.nodes[-1].crash()
    recoveries[1].cancel()
    world.bucket.heal(swaps[0])
    await recoveries[0]
    await a.db.put("owner", "a", if_absent=True)
    world.bucket.delete("head")
    world.bucket.heal(swaps[1])
    await asyncio.sleep(0.5)
    assert world.bucket.read("head")
    with suppress(Error):
        await b.db.sync()
        expect(not await b.db.put("owner", "b", if_absent=True), "two writers won one key")
