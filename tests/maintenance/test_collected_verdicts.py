"""A writer learns how its write ended though all history is dropped before it has read that round."""

import asyncio

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, fill, joined_records

from bucketlog import Conflict, HistoryGone, OutcomeUnknown
from bucketlog.protocol.names import TRAIL
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def cut_off(world, pause, write):
    """A write whose process loses the bucket as it swaps `head`, while another goes on and takes a snapshot."""
    a, b = [await world.start(name, follow=False, timeout=120) for name in "ab"]
    await fill(b.db, 5)
    hold = world.bucket.inject(pause, "PUT", "head", client="a", count=1)
    await asyncio.sleep(1)
    writing = a.spawn(write(a.db))
    await hold.reached()
    world.bucket.inject("outage", client="a")
    await asyncio.sleep(30)
    await fill(b.db, 5, prefix="later")
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    return b, writing


@pytest.mark.parametrize("pause", ["hold", "hold_reply"])
@virtual
async def test_a_stalled_write_is_saved_once_and_says_where(pause):
    with World(tuning=ON_REQUEST) as world:
        _, writing = await cut_off(world, pause, lambda db: db.commit(put={"k": 1}, expect={"k": 0}))
        world.bucket.heal()
        saved = await writing
        assert (await joined_records(world))["k"] == (1, saved.commit)
        assert (saved.commit == 6) == (pause == "hold_reply")


@virtual
async def test_a_stalled_write_does_not_pass_a_rewind_by_being_sent_again():
    with World(tuning=ON_REQUEST) as world:
        b, writing = await cut_off(world, "hold", lambda db: db.commit(put={"k": 1}, expect={"k": 0}))
        await b.db.rewind((await b.db.put("undone", 1)).commit - 1)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing
        assert "k" not in await joined_records(world)


@virtual
async def test_a_sum_is_erased_with_its_round_but_the_verdict_is_not():
    with World(tuning=ON_REQUEST) as world:
        _, writing = await cut_off(world, "hold_reply", lambda db: db.commit(add={"k": 1}))
        world.bucket.heal()
        with pytest.raises(OutcomeUnknown) as doubt:
            await writing
        assert (await (await world.start("newcomer")).db.outcome(doubt.value.id)).commit == 6


@virtual
async def test_a_trail_that_cannot_be_found_is_not_taken_for_a_refusal():
    with World(tuning=ON_REQUEST) as world:
        _, writing = await cut_off(world, "hold_reply", lambda db: db.put("k", 1))
        world.bucket.delete(TRAIL)
        world.bucket.heal()
        with pytest.raises(OutcomeUnknown) as doubt:
            await writing
        with pytest.raises(HistoryGone):
            await (await world.start("newcomer")).db.outcome(doubt.value.id)
        assert (await joined_records(world))["k"] == (1, 6)


@virtual
async def test_a_running_writer_gets_its_sum_though_its_round_has_already_left_head():
    with World(tuning=replace(ON_REQUEST, inline_recent_s=0, inline_min_bytes=0, seal_bytes=1)) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("first", 1)
        world.bucket.inject("lost_reply", "PUT", "head", client="a", count=1)
        world.bucket.inject("outage", "GET", "head", client="a")
        writing = a.spawn(a.db.commit(add={"k": 1}))
        while (await b.db.sync()).commit < 2:
            pass
        await fill(b.db, 3)
        await b.db.snapshot()
        collecting = b.spawn(b.db.gc(keep_history=0))
        await asyncio.sleep(1)
        world.bucket.heal()
        assert (await writing).totals == {"k": 1}
        await collecting
