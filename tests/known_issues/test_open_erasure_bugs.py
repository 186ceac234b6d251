"""An open bug in which a value outlives its erasure."""

import pytest
from copies.places import HOME, NEW, THIRD, recover_to, start_at
from copies.test_erasure_after_recovery import backed_up, erase, holding, recovered_away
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


@open_bug("rescue-03")
@pytest.mark.parametrize("way_back", ["move", "recover"])
@virtual
async def test_going_back_to_a_place_drops_what_was_erased_though_the_trail_is_lost(way_back, caplog):
    with World() as world:
        (a, _), place = await backed_up(world), world.bucket.place(NEW)
        await a.run(a.db.move(NEW))
        await a.run(erase(a.db))
        place.delete("head")
        await recover_to(a := await start_at(world, "a", NEW, follow=False), None)
        place.objects.clear()
        told = (await recover_to(a, HOME if way_back == "recover" else THIRD)).finding
        if way_back == "move":
            mover = await start_at(world, "mover", THIRD)
            await mover.run(mover.db.move(HOME))
            told = caplog.text
        assert "gc --keep-history 0" in told
        kept = holding(world.bucket)
        await (await start_at(world, "c", HOME)).db.gc(keep_history=0)
        assert not holding(world.bucket)
        expect(not kept, f"until a second erasure, the value was in {kept}")
