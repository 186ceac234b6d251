"""What releases 0.2.0 to 0.5.0 left: a store, its backup, an old place, two checkouts and a killed move."""

from functools import partial

import pytest
from compatibility.write_places import BACKUP, FIRST, HOME, NEW, describe
from support.released_stores import FORMAT_3, assert_whole, start_at
from support.released_stores import released as released_places
from support.upkeep import head_of, recover

from bucketlog import aio
from bucketlog.protocol.places import is_end_mark
from bucketlog_lab.simulation import true_time, virtual


@pytest.fixture(params=["067cb2b", "cef008b", "d2eef10", *FORMAT_3, "458b4a7e"])
def released(request):
    return partial(released_places, format=request.param)


@pytest.mark.parametrize("name, url", [("checkout", HOME), ("new", HOME), ("reader", BACKUP), ("away", FIRST)])
@virtual
async def test_each_place_and_checkout_opens_whole(released, name, url):
    async with released() as (world, expected):
        await assert_whole(db := (await start_at(world, name, url)).db, expected)
        assert not (await db.verify(bucket=True)).repaired
        attached = next(commit for commit, _, message, _ in expected["log"] if message == "attachment")
        assert (await db.get_at("imported/007", attached)).value == {"n": 7}
        assert "TypeError: unsupported operand" in "".join([it.text async for it in db.jobs.logs("raised")])


@virtual
async def test_the_checkout_is_read_offline(released):
    async with released() as (world, expected):
        world.bucket.inject("outage")
        db = (await world.start("checkout", follow=False, max_staleness=None)).db
        records = [[record.key, record.value, record.version] async for record in db.scan()]
        assert records == [record for record in expected["records"] if record[0] != "deployed"]


@virtual
async def test_the_work_of_its_dead_holders_passes_on_after_a_ttl(released):
    async with released() as (world, _):
        db, runs, began_at = (await world.start("checkout")).db, [], true_time()
        await db.upgrade(force=True)
        async with db.lease("deploy", wait=None):
            assert true_time() - began_at >= 30

        async def square(job):
            runs.append(job.id)

        await db.work({"square": square}, until_idle=True)
        assert sorted(runs) == ["running", "waiting"]


@virtual
async def test_it_takes_writes_upkeep_a_backup_on_the_old_one_and_a_move(released):
    async with released() as (world, expected):
        db = (await world.start("checkout", follow=False)).db
        await db.upgrade(force=True)
        assert (await db.commit(add={"count": 1})).totals == {"count": 31}
        await db.snapshot()
        await db.gc()
        await db.backup(BACKUP)
        expected = await describe(db)
        await assert_whole((await start_at(world, "reader", BACKUP)).db, expected)
        await db.move(NEW)
        await assert_whole((await start_at(world, "away", FIRST)).db, expected, [f"move from {HOME} to {NEW}"])
        await db.verify(bucket=True)


@virtual
async def test_a_lost_store_is_recovered_from_the_backup(released):
    async with released() as (world, expected):
        node = await start_at(world, "reader", BACKUP)
        world.bucket.objects.clear()
        await aio.recover(node.machine.path, to=NEW, environment=node.machine.new_node().env, bucket=node.bucket)
        found = await describe(db := (await start_at(world, "new", NEW)).db)
        assert [found[it] for it in ("records", "schedules")] == [expected[it] for it in ("records", "schedules")]
        assert await db.put("k", 1)


@virtual
async def test_a_damaged_head_is_recovered(released):
    async with released() as (world, expected):
        node = await world.start("checkout", follow=False)
        await node.db.sync()
        world.bucket.write("head", b"x" + world.bucket.read("head")[1:])
        await recover(node)
        assert (await describe((await world.start("new")).db))["records"] == expected["records"]


@virtual
async def test_a_move_that_was_killed_is_finished(released):
    async with released("moving") as (world, expected):
        db = (await world.start("checkout", follow=False)).db
        await db.move(NEW)
        for each in db, (await start_at(world, "away", FIRST)).db:
            await assert_whole(each, expected, [f"move from {HOME} to {NEW}"])
        assert await db.put("k", 1)


@virtual
async def test_a_recovery_goes_past_end_marks_and_takes_the_writes_that_only_spares_hold():
    async with released_places(format="cef008b") as (world, expected):
        for place in map(world.bucket.place, (FIRST, HOME)):
            assert any(is_end_mark(place.read(key)) for key in place.keys("lineages/") if "/segments/" in key)
        node = await world.start("checkout", follow=False, max_staleness=None)
        assert 10**12 < node.db.position.commit < expected["log"][0][0]
        world.bucket.delete("head")
        await recover(node)
        found = await describe(db := (await world.start("new")).db)
        assert [found[it] for it in ("records", "schedules")] == [expected[it] for it in ("records", "schedules")]
        assert "waiting" in found["jobs"]
        assert (await db.put("k", 1)).commit > expected["log"][0][0]


@virtual
async def test_a_draft_of_format_3_with_layers_opens_whole_and_takes_writes_once_upgraded():
    async with released_places(format=3) as (world, expected):
        for name, url in ("checkout", HOME), ("new", HOME), ("reader", BACKUP), ("away", FIRST):
            await assert_whole(db := (await start_at(world, name, url)).db, expected)
            await db.verify(bucket=True)
        assert not head_of(world).index.snapshots[-1].is_base
        await db.upgrade(force=True)
        assert (await db.commit(add={"count": 1})).totals == {"count": 31}
