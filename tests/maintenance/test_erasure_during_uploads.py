"""An upload that was built before a deletion does not bring the value back after its erasure."""

import asyncio
from contextlib import suppress

import pytest
from support.erasures import SECRET, files_with_secret, held_at_its_parts, objects_with_secret
from support.upkeep import ON_REQUEST, bulk_import, fill, joined_records

from bucketlog import Unfinished
from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import Missing
from bucketlog.maintenance.merging import merge_segments
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

ROWS = {f"i/{n}": n for n in range(50)}


@pytest.mark.parametrize("follow", [False, True])
@pytest.mark.parametrize("work", ["import", "snapshot"])
@virtual
async def test_an_upload_that_outlasts_an_erasure_leaves_nothing_of_the_value(work, follow):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b", follow=follow)
        await a.db.put("token", SECRET)
        await b.db.sync()
        working, _ = await held_at_its_parts(world, b, bulk_import(b.db, ROWS) if work == "import" else b.db.snapshot())
        await a.db.delete("token")
        if follow:
            await b.db.sync()
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        world.bucket.heal()
        await working

        await a.db.sync()
        assert objects_with_secret(world) == files_with_secret(a.machine.path) == []
        assert len(await joined_records(world)) == len(ROWS) * (work == "import")


@virtual
async def test_an_erasure_that_an_import_lands_in_erases_or_says_that_it_has_not():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await a.db.put("token", SECRET)
        importing, upload = await held_at_its_parts(world, b, bulk_import(b.db, ROWS))
        await a.db.delete("token")
        await a.db.snapshot()
        trail = world.bucket.inject("hold", "PUT", "lineages/trail", client=a.name)
        erasing = a.spawn(a.db.gc(keep_history=0))
        await trail.reached()
        upload.release()
        await importing
        world.bucket.heal()
        with suppress(Unfinished):
            await erasing
            assert objects_with_secret(world) == []

        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []
        assert len(await joined_records(world)) == len(ROWS)


@pytest.mark.parametrize("work", ["seal", "merge"])
@virtual
async def test_a_segment_that_outlasts_an_erasure_leaves_nothing_of_the_value(work):
    async def merge():
        with suppress(Missing):
            await merge_segments(checkout, await checkout.head())

    def is_its_segment(key):
        return "/segments/" in key if work == "merge" else key in checkout.health.sealed_keys

    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        checkout = checkout_of(b.db)
        for n in range(30 if work == "merge" else 1):
            await a.db.put("token", [SECRET, n])
        upload = world.bucket.inject("hold", "PUT", "lineages/", client="b", when=is_its_segment)
        working = b.spawn(merge() if work == "merge" else fill(b.db, 30))
        await upload.reached()
        await a.db.delete("token")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        world.bucket.heal()
        await working
        await asyncio.sleep(5)

        assert objects_with_secret(world) == []


@pytest.mark.parametrize("folder", ["/segments/", "/parts/", "inbox/"])
@virtual
async def test_a_second_erasure_deletes_what_a_killed_process_had_sent(folder):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        if folder == "inbox/":
            world.bucket.inject("conflict", "PUT", "head", client=b.name)
        upload = world.bucket.inject("hold", "PUT", client=b.name, when=lambda key: folder in key)

        async def leak():
            await b.db.put("token", SECRET)
            await b.db.snapshot()

        b.spawn(leak())
        await upload.reached()
        b.crash()
        await a.db.commit(delete=["token"])
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        world.bucket.heal()
        await asyncio.sleep(1)
        assert any(folder in key for key in objects_with_secret(world))
        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []
