"""Open bugs in which `recover` lands where it should refuse, or refuses where it should land."""

from copies.places import HOME, recover_to
from copies.test_left_out import idle
from open_bugs import expect_no, open_bug

from bucketlog import OutcomeUnknown
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("kyle-07")
@virtual
async def test_a_recovery_without_the_anchor_lands_though_that_cannot_be_replaced(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    with expect_no(OutcomeUnknown, names.ANCHOR):
        await recover_to(a, None, discard=True, without=[f"{HOME}/{names.ANCHOR}"])
