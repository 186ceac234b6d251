"""Open bugs in which a value outlives its erasure."""

import pytest
from copies.places import recover_to
from maintenance.test_erasure import SECRET, objects_with_secret
from open_bugs import expect, open_bug

from bucketlog import OutcomeUnknown
from bucketlog_lab.simulation import virtual


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)


@open_bug("recover-07")
@virtual
async def test_an_erasure_reaches_what_an_unfinished_recovery_uploaded(world):
    a, b = await world.start("a", follow=False), await world.start("b", follow=False)
    await a.db.put("token", SECRET)
    earlier = world.bucket.read("head")
    await a.db.put("lost", 1)
    world.bucket.write("head", earlier)
    world.bucket.inject("internal", "PUT", "head")
    with pytest.raises(OutcomeUnknown):
        await recover_to(a, None, timeout=3)
    world.bucket.heal()
    await b.run(erase(b.db))
    expect(not objects_with_secret(world), f"the value is still in {objects_with_secret(world)}")
