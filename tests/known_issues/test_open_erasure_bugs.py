"""Open bugs in which a value outlives its erasure."""

import asyncio
from contextlib import suppress

from maintenance.test_erasure import SECRET, files_with_secret, objects_with_secret
from open_bugs import expect, open_bug

import bucketlog
from bucketlog_lab.simulation import virtual


async def joined_with_the_secret(world):
    a = await world.start("a", follow=False)
    await a.db.commit(put={"token": SECRET, "other": 1} | {f"k{n}": str(n**9) for n in range(3000)})
    await a.db.snapshot()
    b = await world.start("b", follow=False)
    assert files_with_secret(b.machine.path)
    return b


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)


@open_bug("leak-11")
@virtual
async def test_an_erasure_reaches_a_checkout_that_an_idle_program_has_open(world):
    idle = await joined_with_the_secret(world)
    await idle.db.get("other")
    b = await world.start("b", follow=False)
    await b.run(erase(b.db))
    await asyncio.sleep(60)
    await b.run(b.db.sync())
    await b.run(b.db.close())
    expect(not files_with_secret(b.machine.path), "the value is still in the checkout")


@open_bug("leak-11")
@virtual
async def test_an_erasure_reaches_a_checkout_on_a_disk_that_is_short_of_room(world):
    b = await joined_with_the_secret(world)
    b.machine.set_free_bytes((await b.db.status()).bucket.snapshot_bytes * 3 // 2)
    with suppress(bucketlog.DiskError):
        await b.run(erase(b.db))
        await b.run(b.db.sync())
        expect(not files_with_secret(b.machine.path), "the value is still in the checkout")


@open_bug("refused-02")
@virtual
async def test_an_erasure_outlasts_a_ring_that_the_server_applies_late(world):
    a, b = await world.start("a"), await world.start("b")
    swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
    ring = world.bucket.inject("hold", "PUT", "inbox/bell", count=1)
    writing = a.spawn(a.db.put("token", SECRET))
    await swap.reached()
    await b.run(b.db.put("other", 1))
    swap.release()
    await ring.reached()
    await writing
    await a.run(erase(a.db))
    assert not objects_with_secret(world)
    ring.release()
    expect(not objects_with_secret(world), f"the value is back, in {objects_with_secret(world)}")
