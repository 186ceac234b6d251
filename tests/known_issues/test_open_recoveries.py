"""Open bugs in which `recover` lands where it should refuse, or refuses where it should land."""

from contextlib import suppress

from copies.places import FAR, HOME, recover_to, start_at
from copies.test_left_out import idle
from open_bugs import expect, expect_no, open_bug

from bucketlog import NotLive, OutcomeUnknown
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("kyle-03")
@virtual
async def test_an_alias_that_now_leads_to_a_clone_takes_no_recovery(world):
    await idle(world, "a", "b")
    far = world.bucket.place(HOME, FAR)
    far.objects = world.bucket.objects
    b = await start_at(world, "b", HOME, FAR, follow=False)
    async with b.db as db:
        await db.put("through the alias", 1)
    far.objects = dict(world.bucket.objects)
    far.delete("head")
    with suppress(NotLive):
        await recover_to(b, None)
    expect(far.read("head") is None, "the recovery landed on the clone")


@open_bug("kyle-07")
@virtual
async def test_a_recovery_without_the_anchor_lands_though_that_cannot_be_replaced(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    with expect_no(OutcomeUnknown, names.ANCHOR):
        await recover_to(a, None, discard=True, without=[f"{HOME}/{names.ANCHOR}"])
