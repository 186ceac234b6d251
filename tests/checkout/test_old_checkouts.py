"""A checkout that history has passed is replaced only if the log has all its writes, or once its copy is kept."""

import pytest
from support.upkeep import ON_REQUEST, fill, kept_records, records

from bucketlog import Diverged, JoinRefused, Unavailable, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

TRAIL = "lineages/trail"


async def pass_it_by(node, collections=1):
    for _ in range(collections):
        await fill(node.db, 40)
        await node.db.snapshot()
        await node.db.gc(keep_history=0)


async def with_a_lost_write(world, collections=1):
    a, old = await world.start("a", follow=False), await world.start("old", follow=False)
    await fill(a.db, 5)
    backup = dict(world.bucket.objects)
    await old.db.put("precious", 1)
    held = await records(old.db)
    await old.db.close()
    world.bucket.objects.clear()
    world.bucket.objects.update(backup)
    await pass_it_by(a, collections)
    return a, old, held


@pytest.mark.parametrize("collections", [1, 3])
@virtual
async def test_a_copy_with_a_write_that_the_bucket_lost_is_refused(collections):
    with World(tuning=ON_REQUEST) as world:
        _, old, held = await with_a_lost_write(world, collections)
        with pytest.raises(JoinRefused, match="different history"):
            await old.machine.new_node().join()
        with pytest.raises(Diverged):
            await (await world.start("old")).db.sync()
        assert await kept_records(old) == held


@pytest.mark.parametrize("fault", ["missing", "denied", "stuck_bit"])
@virtual
async def test_a_trail_that_cannot_be_read_leaves_the_copy_as_it_is(fault):
    with World(tuning=ON_REQUEST) as world:
        _, old, held = await with_a_lost_write(world)
        world.bucket.inject(fault, "GET", TRAIL)
        with pytest.raises(Unavailable):
            await old.machine.new_node().join()
        assert await kept_records(old) == held


@pytest.mark.parametrize("trail", ["never left", "damaged"])
@virtual
async def test_with_no_trail_to_tell_the_copy_is_kept_where_it_can_be_read(trail):
    with World(tuning=ON_REQUEST) as world:
        a, old, held = await with_a_lost_write(world)
        if trail == "never left":
            world.bucket.delete(TRAIL)
        else:
            world.bucket.write(TRAIL, world.bucket.read(TRAIL)[:-1])
        await old.machine.new_node().join()
        back = await world.start("old")
        assert await records(back.db) == await records(a.db)
        [path] = (await back.db.status()).kept_copies
        async with aio.open(path, None, follow=False, environment=back.env, bucket=back.bucket) as kept:
            assert {record.key: (record.value, record.version) async for record in kept.scan()} == held


@pytest.mark.parametrize("collections", [1, 3])
@virtual
async def test_a_copy_that_is_merely_old_catches_up_and_keeps_nothing(collections):
    with World(tuning=ON_REQUEST) as world:
        a, old = await world.start("a", follow=False), await world.start("old", follow=False)
        await pass_it_by(a)
        await fill(old.db, 5)
        await pass_it_by(a, collections)
        assert await records(old.db) == await records(a.db)
        assert (await old.db.status()).kept_copies == []


@virtual
async def test_the_trail_of_a_history_that_was_rolled_back_vouches_for_nobody():
    with World(tuning=ON_REQUEST) as world:
        a, old = await world.start("a", follow=False), await world.start("old", follow=False)
        lost = await world.start("lost", follow=False)
        await fill(a.db, 5)
        backup = dict(world.bucket.objects)
        await old.db.put("precious", 1)
        await pass_it_by(lost)
        world.bucket.objects.update(backup)  # objects that the backup lacks stay, the trail among them
        await pass_it_by(a, 2)
        with pytest.raises(Diverged):
            await old.db.sync()
