"""Open bugs in which a value outlives its erasure."""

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
