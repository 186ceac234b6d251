"""Open bugs in which one bad object, or a fault that has passed, stops reads, writes or upkeep."""

import asyncio

import pytest
from copies.places import BACKUP, NEW, start_at
from copies.test_late_spares import rot_the_last_spare
from copies.test_left_out import idle
from open_bugs import expect, expect_no, open_bug
from upkeep_helpers import ON_REQUEST, fill

from bucketlog import JoinRefused, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import Retry
from bucketlog.maintenance.waiting import rest_after
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("closer-02")
@virtual
async def test_a_store_can_leave_a_server_that_has_damaged_its_last_spare(world):
    other, _ = await rot_the_last_spare(world)
    with expect_no(Unavailable):
        await other.db.move(NEW)


@open_bug("spares-15")
@virtual
async def test_keys_that_only_read_can_read_after_a_writer_died_before_its_spare(world):
    world.bucket.is_like_minio = True
    writer, reader = await idle(world, "writer", "reader")
    await writer.run(writer.db.put("k", 1))
    world.bucket.inject("denied", "PUT,DELETE", client="reader")
    await reader.run(reader.db.sync())
    spare = world.bucket.inject("hang", "PUT", "lineages/", client="writer")
    writer.spawn(writer.db.put("k", 2))
    await spare.reached()
    writer.crash()
    await asyncio.sleep(60)
    with expect_no(Unavailable):
        await reader.run(reader.db.sync())


@open_bug("stalls-03")
@virtual
async def test_a_rotted_spare_stops_no_write_where_an_etag_is_no_md5(world):
    world.bucket.is_like_minio, world.bucket.has_md5_etags = True, False
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    before = set(world.bucket.objects)
    await a.db.put("last", 2)
    [spare] = (key for key in set(world.bucket.objects) - before if "/segments/" in key)
    world.bucket.inject("slow_down", "GET", spare)
    with expect_no(Unavailable):
        await b.db.put("next", 3)


@open_bug("salvage-07")
@virtual
async def test_a_rotted_trail_does_not_stop_a_collection(world):
    async def collect():
        await fill(a.db, 3)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)

    [a] = await idle(world, "a")
    await collect()
    world.bucket.inject("slow_down", "GET", names.TRAIL)
    with expect_no(Unavailable, names.TRAIL):
        await collect()


@open_bug("admin-06")
@virtual
async def test_a_collector_that_is_killed_after_following_a_move_leaves_no_hole_in_the_trail(world):
    world.tuning = ON_REQUEST
    a, mover = await idle(world, "a", "mover")
    await a.db.put("first", 1)
    await a.db.backup(BACKUP)
    await fill(a.db, 30)
    await a.db.snapshot()
    noting = world.bucket.inject("hold", "PUT", names.TRAIL, client="a", count=1)
    a.spawn(a.db.gc(keep_history=0))
    await noting.reached()
    await mover.db.move(NEW)
    noting_again = world.bucket.inject("hang", "PUT", names.TRAIL, client="a")
    noting.release()
    await noting_again.reached()
    a.crash()
    await asyncio.sleep(120)
    heir = await start_at(world, "heir", NEW)
    with expect_no(JoinRefused, "may not be in this store's log"):
        await heir.db.backup(BACKUP)


@open_bug("other-45")
@virtual
async def test_upkeep_soon_tries_again_after_a_denial_of_keys_that_have_written(world):
    a = await world.start("a", follow=False)
    await a.db.put("k", 1)
    world.bucket.inject("denied")
    with pytest.raises(Unavailable) as denial:
        await a.db.sync()
    world.bucket.heal()
    checkout = checkout_of(a.db)
    rested, _ = await asyncio.wait([a.spawn(rest_after(denial.value, checkout, Retry(a.env)))], timeout=80)
    expect(rested, "it was still resting 80 s after the denials ended")
