"""Open bugs in which a recovery strands a checkout that is only behind."""

from copies.places import recover_to
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST, fill, records

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("recover-03")
@virtual
async def test_a_checkout_behind_a_lineage_that_nothing_names_any_more_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, asleep = [await world.start(name, follow=False) for name in ("a", "asleep")]
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        await a.db.rewind(2)
        await fill(a.db, 50)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        await recover_to(a, None)
        try:
            found = await records(asleep.db)
        except Diverged as error:
            found = error
        expect(found == await records(a.db), f"it did not catch up: {found}")
