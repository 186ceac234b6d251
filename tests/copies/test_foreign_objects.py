"""Objects that bucketlog did not write are never deleted, and no copy is made among them."""

import asyncio

import pytest
from copies.backed_up_stores import varied
from support.places import BACKUP, NEW, copy_by_hand, recover_to
from support.upkeep import ON_REQUEST

from bucketlog import JoinRefused
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

LOOKALIKES = [
    f"lineages/{0:016}/photos/{0:015}-{0:016}",
    f"lineages/2024/parts/{0:015}-{0:016}",
    f"inbox/0/{0:015}-invoice.pdf",
    f"leases/{0:015}-flat.pdf",
    f"output/{0:032}/{1:015}/report.csv",
    f"runners/{0:015}/marathon",
    f"census/{0:012}-1-towns",
    f"probe/{0:024}.txt",
]


@virtual
async def test_no_chore_backup_or_move_deletes_what_only_looks_like_the_stores():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await varied(a.db)
        await a.db.backup(BACKUP)
        foreign = {*LOOKALIKES, *(f"{key}.bak" for key in world.bucket.objects)}
        places = world.bucket, world.bucket.place(BACKUP), copy_by_hand(world.bucket, world.bucket.place(NEW))
        for place in places:
            for key in foreign:
                place.write(key, b"not bucketlog's")
        await asyncio.sleep(700)
        await a.db.delete("attached")
        await a.db.snapshot()
        assert (await a.db.gc(keep_history=0)).objects
        await a.db.runners.list()
        assert (await a.db.backup(BACKUP, follow_erasures=True)).deleted_objects
        await a.db.move(NEW)
        assert [foreign - set(place.keys()) for place in places] == [set()] * 3


@pytest.mark.parametrize("key", ["holiday.jpg", "zoo/head", "output/report.csv", "probe/mars"])
@virtual
async def test_no_copy_is_begun_among_other_peoples_objects(key):
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a", follow=False), world.bucket.place(NEW)
        place.write(key, b"theirs")
        for errand in a.db.backup, a.db.move, lambda url: recover_to(a, url, force=True):
            with pytest.raises(JoinRefused, match=key):
                await errand(NEW)
        assert list(place.objects) == [key]
