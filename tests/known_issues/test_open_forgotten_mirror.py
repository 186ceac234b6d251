"""A recovery may lose the only record that names the store's mirror."""

from open_bugs import expect, open_bug
from support.mirror_world import KEY
from support.places import recover_to

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS_URL
from bucketlog_lab.simulation.world import World


@open_bug("leak-21")
@virtual
async def test_an_erasure_empties_a_mirror_that_a_recovery_forgot():
    def copies():
        places = (place for place in world.bucket.places.values() if place.url.startswith(EXPRESS_URL))
        return [body for place in places if (body := place.read(KEY))]

    with World() as world:
        a, behind = await world.start("a", follow=False), await world.start("behind", follow=False)
        await behind.db.put("secret", "hunter2")
        await a.run(a.db.set_mirror(EXPRESS_URL))
        await a.run(a.db.put("other", 1))
        await a.run(a.db.close())
        before = copies()
        world.bucket.objects.clear()
        assert before and "mirror" in (await recover_to(behind, None)).finding
        await behind.db.sync()
        await behind.db.delete("secret")
        await behind.db.snapshot()
        await behind.db.gc(keep_history=0)
        expect(copies() != before, "the mirror still holds the value")
