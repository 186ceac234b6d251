"""Open bugs in recovery, collection and copies."""

import asyncio
from contextlib import suppress

from copies.places import FAR, HOME, start_at
from lease_stage import take
from open_bugs import expect, expect_no, open_bug
from upkeep_helpers import joined_records, recover

from bucketlog import Diverged, Error
from bucketlog_lab.simulation import virtual

HOUR_S = 3600


@open_bug("loss-50")
@virtual
async def test_saved_writes_outlive_head_and_their_checkout(world):
    a, b = await world.start("a"), await world.start("b", follow=False)
    await b.db.close()
    for n in range(50):
        await a.run(a.db.put(f"k{n}", n))
    await a.run(a.db.close())
    await asyncio.sleep(10)
    world.bucket.delete("head")
    await recover(b)
    kept = await joined_records(world)
    expect(len(kept) == 50, f"recover kept {len(kept)} of 50 saved puts")


@open_bug("loss-51")
@virtual
async def test_a_stale_swap_does_not_bring_back_a_deleted_head(world):
    a, b = await world.start("a", follow=False), await world.start("b", follow=False)
    reading = world.bucket.inject("hold_reply", "GET", "head", client="b", count=1)
    stale = b.spawn(b.db.put("stale", 1))
    await reading.reached()
    for n in range(5):
        await a.run(a.db.put(f"k{n}", n))
    world.bucket.delete("head")
    world.bucket.inject("ignore_if_match", "PUT", "head", count=1)  # as MinIO does for a missing key
    reading.release()
    with suppress(Error):
        await stale
        kept = await joined_records(world)
        expect(len(kept) == 6, f"the put was saved, and the log has only {list(kept)}")


@open_bug("loss-60")
@virtual
async def test_a_clone_of_the_server_grants_no_lease_that_is_held_at_the_original(world):
    a, b = await world.start("a"), await world.start("b")
    await a.run(a.db.put("k", 0))
    await b.run(b.db.sync())
    await b.run(b.db.close())
    world.bucket.place(HOME, FAR).objects = dict(world.bucket.objects)  # with their dates
    lease = await take(a)
    with suppress(Error):
        await take(await start_at(world, "b", HOME, FAR))
        expect(lease.is_lost, "the lease has a holder at each server")


@open_bug("local-01")
@virtual
async def test_an_older_copy_at_another_server_leaves_offline_reads_working(world):
    a = await world.start("a", follow=False)
    world.bucket.place(HOME, FAR).objects = dict(world.bucket.objects)
    await a.db.put("k", 1)
    await a.db.close()
    with suppress(Error):
        await (await start_at(world, "a", HOME, FAR, follow=False)).db.sync()
    world.bucket.inject("outage")
    with expect_no(Diverged):
        await (await world.start("a", max_staleness=None, follow=False)).db.get("k")
