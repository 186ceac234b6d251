"""Open bugs in which one bad object, or a fault that has passed, stops reads, writes or upkeep."""

import asyncio

from open_bugs import expect_no, open_bug
from support.late_spares import rot_the_last_spare
from support.lost_heads import idle
from support.places import NEW

from bucketlog import Unavailable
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
