"""Open bugs after `head`, or the whole store, was lost or put back."""

from contextlib import suppress

import pytest
from copies.places import HOME, NEW, open_places, recover_to, start_at
from copies.test_former_places import sleeper_at_an_emptied_place
from copies.test_left_out import head_lost_after_a_rewound_rival, idle
from copies.test_recovery_numbers import recover_and_write
from open_bugs import expect, expect_no, open_bug
from upkeep_helpers import ON_REQUEST, fill, joined_records, records

from bucketlog import Diverged, HistoryGone, NotLive
from bucketlog.protocol import names
from bucketlog.resets import recovery
from bucketlog_lab.simulation import virtual


@open_bug("recover-22")
@virtual
async def test_a_wait_for_a_bare_number_fails_if_that_commit_was_lost_with_two_recoveries(world, monkeypatch):
    world.tuning = ON_REQUEST
    a, b = await idle(world, "a", "b")
    await a.db.put("shared", 1)
    await b.db.put("later", 1)
    for _ in range(2):
        await recover_and_write(world, a)
    lost = await a.db.put("lost", 1)
    monkeypatch.setattr(recovery, "lowest_commit", lambda *_: lost.commit - 2)  # as when the dates fall just so
    assert await recover_and_write(world, b) == lost.commit
    with suppress(HistoryGone):
        expect(not await b.db.sync(lost.commit), "the wait for a lost write succeeded")


@open_bug("cedar-01")
@pytest.mark.parametrize("missed", ["recovery", "collection"])
@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_checkout_that_is_only_far_behind_a_head_that_was_put_back_keeps_every_write(world, missed, target):
    world.tuning = ON_REQUEST
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    [sleeper] = await idle(world, "sleeper")
    await sleeper.db.close()
    await a.db.put("k", 2)
    if missed == "recovery":
        world.bucket.delete("head")
        await recover_to(a, None)
    else:
        await fill(a.db, 300)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    await a.db.put("k", 3)
    earlier = world.bucket.read("head")
    await a.db.put("k", 4)
    saved = await records(a.db)
    await a.db.close()
    world.bucket.write("head", earlier)
    with expect_no(Diverged, "--discard"):
        assert (await recover_to(sleeper, target)).abandoned_commit is None
    assert await records((await start_at(world, "joiner", target or HOME)).db) == saved


@open_bug("larch-05")
@virtual
async def test_a_recovery_keeps_its_checkouts_write_though_the_trail_of_a_rival_history_is_lost(world):
    world.tuning = ON_REQUEST
    a = await head_lost_after_a_rewound_rival(world)
    world.bucket.delete(names.TRAIL)
    with suppress(Diverged):
        await recover_to(a, None)
        expect("order" in await joined_records(world), "it leapt to the rival's rewind")


@open_bug("larch-03")
@virtual
async def test_a_sleepers_rehearsal_spares_an_original_that_has_collected_and_lost_its_trail(world):
    world.tuning = ON_REQUEST
    a, sleeper = await sleeper_at_an_emptied_place(world)
    await recover_to(sleeper, NEW, force=True)
    await fill(a.db, 300)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    world.bucket.delete(names.TRAIL)
    world.bucket.place(NEW).delete("head")
    with suppress(NotLive):
        await recover_to(sleeper, NEW, discard=True)
    expect(HOME in open_places(world), "it closed the healthy original")
