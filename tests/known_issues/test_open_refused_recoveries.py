"""Open bugs in which a sound recovery is refused."""

from copies.places import recover_to
from copies.test_head_from_before_a_collection import go_on
from copies.test_rival_rounds import in_step
from open_bugs import expect_no, open_bug

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual


@open_bug("kyle-08")
@virtual
async def test_the_trail_proves_a_head_from_before_a_collection_to_be_ours(world):
    (idle, busy), _ = await in_step(world, "idle", "busy")
    await busy.db.put("between", 1)
    head = world.bucket.read("head")
    await go_on(busy)
    await busy.db.gc(keep_history=0)
    await idle.db.sync()
    world.bucket.write("head", head)
    with expect_no(Diverged, "--discard"):
        await recover_to(idle, None)
