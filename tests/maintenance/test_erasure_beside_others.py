"""An erasure that overlaps a slow upload, or a move."""

import asyncio
from random import Random

import pytest
from support.erasures import SECRET
from support.places import BACKUP, NEW, start_at
from support.upkeep import ON_REQUEST, fill, joined_records

from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def attachments(place):
    return {key for key in place.keys(names.LINEAGES) if "/attachments/" in key}


@pytest.mark.parametrize("later_writes", [0, 30])
@virtual
async def test_a_slow_large_write_does_not_keep_an_erased_attachment(later_writes):
    with World(tuning=ON_REQUEST) as world:
        a, far = await world.start("a", follow=False), await world.start("far", follow=False)
        slow = world.bucket.inject("hold", "PUT", names.LINEAGES, client="far", when=lambda key: "/attachments/" in key)
        writing = far.spawn(far.db.put("report", Random(1).randbytes(5000).hex()))
        await slow.reached()
        await a.db.put("token", SECRET + Random(2).randbytes(5000).hex())
        [erased] = attachments(world.bucket)
        await a.db.backup(BACKUP)
        await a.db.delete("token")
        await a.db.snapshot()
        world.bucket.heal()
        await writing
        await fill(a.db, later_writes)
        await a.db.gc(keep_history=0)
        await a.db.backup(BACKUP, follow_erasures=True)
        assert erased not in attachments(world.bucket) | attachments(world.bucket.place(BACKUP))
        assert "report" in await joined_records(world)
        await a.db.verify(bucket=True)


@virtual
async def test_a_collection_that_follows_a_move_leaves_no_hole_in_the_trail():
    with World(tuning=ON_REQUEST) as world:
        a, mover = await world.start("a", follow=False), await world.start("mover", follow=False)
        await a.db.put("first", 1)
        await a.db.backup(BACKUP)
        await fill(a.db, 30)
        await a.db.snapshot()
        noting = world.bucket.inject("hold", "PUT", names.TRAIL, client="a", count=1)
        collecting = a.spawn(a.db.gc(keep_history=0))
        await noting.reached()
        await mover.db.move(NEW)
        noting.release()
        await collecting
        await asyncio.sleep(1)
        await (await start_at(world, "c", NEW)).db.backup(BACKUP, follow_erasures=True)
