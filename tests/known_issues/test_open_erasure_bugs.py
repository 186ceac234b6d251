"""Open bugs in which a value outlives its erasure."""

import asyncio

from copies.places import HOME, NEW, recover_to, start_at
from maintenance.test_erasure import SECRET, holds_secret
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)


@open_bug("rescue-03")
@virtual
async def test_a_recovery_at_a_place_that_an_earlier_recovery_closed_drops_what_was_erased_since():
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("token", SECRET)
        await a.db.snapshot()
        world.bucket.delete("head")
        await recover_to(a, NEW)
        a = await start_at(world, "a", NEW, follow=False)
        await a.run(erase(a.db))
        world.bucket.place(NEW).objects.clear()
        await recover_to(a, HOME)
        holding = [key for key, found in world.bucket.objects.items() if holds_secret(found.body)]
        await (await start_at(world, "c", HOME)).db.gc(keep_history=0)
        assert not any(holds_secret(found.body) for found in world.bucket.objects.values())
        expect(not holding, f"until a second erasure, the value was in {holding}")


@open_bug("closing-04")
@virtual
async def test_a_recovery_in_a_checkout_that_slept_through_an_erasure_drops_what_was_erased():
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("token", SECRET)
        await a.db.snapshot()
        await a.run(a.db.move(NEW))
        asleep = await start_at(world, "asleep", NEW, follow=False)
        await a.run(erase(a.db))
        await asyncio.sleep(5)
        world.bucket.place(NEW).delete("head")
        await recover_to(asleep, HOME)
        holding = [key for key, found in world.bucket.objects.items() if holds_secret(found.body)]
        assert not (await (await start_at(world, "c", HOME)).db.get("token")).exists
        expect(not holding, f"the value is in {holding}")
