"""An open bug in which a value outlives its erasure."""

from copies.places import HOME, NEW, recover_to, start_at
from copies.test_erasure_after_recovery import erase, holding, recovered_away
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("rescue-03")
@virtual
async def test_a_third_recovery_at_the_place_that_the_first_closed_drops_what_was_erased_since():
    with World() as world:
        a, place = await recovered_away(world), world.bucket.place(NEW)
        await a.run(erase(a.db))
        place.delete("head")
        await recover_to(a, None)
        place.objects.clear()
        assert "gc --keep-history 0" in (await recover_to(a, HOME)).finding
        kept = holding(world.bucket)
        await (await start_at(world, "c", HOME)).db.gc(keep_history=0)
        assert not holding(world.bucket)
        expect(not kept, f"until a second erasure, the value was in {kept}")
