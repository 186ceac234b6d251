"""Open bugs in recovery, collection and copies."""

from contextlib import suppress

from copies.places import FAR, HOME, start_at
from lease_stage import take
from open_bugs import expect, expect_no, open_bug

from bucketlog import Conflict, Diverged, Error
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


@open_bug("reader-06")
@virtual
async def test_commits_are_reverted_newest_first_though_the_newer_repeated_a_value(world):
    db = (await world.start("a")).db
    await db.commit(put={"a": 10, "b": 20})
    mistake, failed_fix = await db.commit(put={"a": 0, "b": 0}), await db.commit(put={"a": 0, "b": 1})
    await db.revert(failed_fix.commit)
    with expect_no(Conflict, "have been changed since"):
        await db.revert(mistake.commit)
    assert [record.value async for record in db.scan()] == [10, 20]
