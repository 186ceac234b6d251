"""Open bugs in which a value outlasts its erasure."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from open_bugs import expect, open_bug
from support.erasures import SECRET, erase, files_with_secret, holding, holds_secret
from support.lost_heads import idle
from support.places import FAR, NEW, start_at
from support.upkeep import ON_REQUEST

from bucketlog import Unfinished
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog_lab.simulation import virtual


@open_bug("spares-02")
@pytest.mark.parametrize("folder", ["/segments/", "/parts/", "inbox/"])
@virtual
async def test_a_late_upload_of_a_killed_process_brings_no_erased_value_back(world, folder):
    async def write():
        await b.db.put("token", SECRET)
        await b.db.snapshot()

    world.tuning = ON_REQUEST
    a, b = await idle(world, "a", "b")
    if folder == "inbox/":
        world.bucket.inject("conflict", "PUT", "head", client="b")
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: folder in key)
    b.spawn(write())
    await upload.reached()
    b.crash()
    await a.db.commit(delete=["token"])
    await erase(a.db)
    world.bucket.heal()
    await asyncio.sleep(1)
    expect(not holding(world.bucket), "the value is back in the bucket")


@open_bug("leak-13")
@virtual
async def test_an_erasure_empties_the_address_that_a_killed_move_to_another_server_left(world):
    [mover], new = await idle(world, "mover"), world.bucket.place(NEW, FAR)
    await mover.db.put("token", SECRET)
    new.on_write = lambda key, body: key == "head" and kind_of(body) == Kind.FRONT and mover.crash()
    await asyncio.wait([mover.spawn(mover.db.move(NEW, endpoint=FAR))], timeout=60)
    with suppress(Unfinished):
        await erase((await start_at(world, "b", NEW, FAR)).db)
        expect(not holds_secret(world.bucket.read("head")), "the old place's head holds the value")


@open_bug("lead-23")
@virtual
async def test_an_erasure_reaches_the_cache_of_a_deleted_checkout(world):
    [a] = await idle(world, "a")
    await a.db.put("token", SECRET)
    await a.db.snapshot()
    machine = world.machine("gone").with_cache()
    await (await world.start("gone")).db.close()
    shutil.rmtree(machine.path)
    await erase(a.db)
    expect(not files_with_secret(machine.cache), "the cache holds the value")
