"""Open bugs in recovery, collection and copies."""

from contextlib import suppress

from copies.places import FAR, HOME, start_at
from lease_stage import take
from open_bugs import expect, expect_no, open_bug

from bucketlog import Diverged, Error
from bucketlog_lab.simulation import virtual


@open_bug("loss-60")
@virtual
async def test_a_checkout_that_knows_only_a_clone_of_the_server_gets_no_lease_there(world):
    a = await world.start("a")
    await a.run(a.db.put("k", 0))
    world.bucket.place(HOME, FAR).objects = dict(world.bucket.objects)  # with their dates
    lease = await take(a)
    with suppress(Error):
        await take(await start_at(world, "b", HOME, FAR))
        expect(lease.is_lost, "the lease has a holder at each server")


@open_bug("local-01")
@virtual
async def test_an_older_copy_at_another_server_leaves_offline_reads_working(world):
    a = await world.start("a", follow=False)
    world.bucket.place(HOME, FAR).objects = dict(world.bucket.objects)
    await a.db.put("k", 1)
    await a.db.close()
    with suppress(Error):
        await (await start_at(world, "a", HOME, FAR, follow=False)).db.sync()
    world.bucket.inject("outage")
    with expect_no(Diverged):
        await (await world.start("a", max_staleness=None, follow=False)).db.get("k")
