"""A checkout on demand that was away downloads what changed in its prefixes, and erases without downloading."""

import asyncio

import pytest
from msgspec.structs import replace
from support.erasures import SECRET, files_with_secret, held_at_its_parts
from support.kept_runs import SHORT_TAILS, asked_by, follow, make_layer, require_same, state_of, write
from support.on_demand_stores import on_demand, rows, varied_store
from support.upkeep import head_of, until

from bucketlog import Diverged
from bucketlog.api.database import checkout_of
from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import MAINTENANCE
from bucketlog.maintenance.merging import merge_segments
from bucketlog.maintenance.snapshots import take_snapshot
from bucketlog.protocol import names
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

KEEP = ["flags/", "k/1"]


@pytest.fixture
def world():
    with World(tuning=replace(SHORT_TAILS, inline_max_bytes=0, most_layers=3)) as world:
        yield world


async def make_base(full):
    await take_snapshot(checkout_of(full.db), as_base=True)


async def asleep(world, *, has_followed=True, keep=KEEP):
    full = await varied_store(world)
    await make_base(full)
    laptop = await on_demand(world, "laptop", keep, follow=False)
    await follow(full, laptop, range(2 * has_followed))
    return full, laptop


async def pass_a_base(full, turn):
    """Each step changes kept records in its own way, so that none can be left out."""
    for more in range(turn, turn + 4):
        await write(full, more)
        async with full.db.lease(f"lock {more}", ttl=5):
            await make_layer(full)
    await full.db.commit(put={f"flags/before base {turn}": 1}, delete=[f"k/{1800 + 2 * turn}"])
    await make_base(full)


def parts_of_bases(world):
    bases = [each for each in head_of(world).index.snapshots if each.is_base and each.key]
    return {ref.key for each in bases for ref in each.decode_manifest(world.bucket.read(each.key)).parts}


async def fetches_a_base_to_wake(world, laptop):
    world.bucket.requests.clear()
    await laptop.db.sync()
    await checkout_of(laptop.db).fetching.move_on_if_due()
    assert state_of(laptop).snapshot == head_of(world).index.snapshots[-1].key
    return bool(parts_of_bases(world).intersection(asked_by(laptop)))


@pytest.mark.parametrize("has_followed", [False, True])
@pytest.mark.parametrize(("bases", "later_layers"), [(1, 0), (1, 4), (2, 1)])
@virtual
async def test_it_fetches_no_part_of_a_base_that_it_slept_through(world, has_followed, bases, later_layers):
    full, laptop = await asleep(world, has_followed=has_followed)
    for base in range(bases):
        await pass_a_base(full, 10 + 10 * base)
    for turn in range(40, 40 + later_layers):
        await write(full, turn)
        await make_layer(full)
    assert not await fetches_a_base_to_wake(world, laptop)
    assert await laptop.db.leases() == []
    await require_same(full, laptop)


@virtual
async def test_it_starts_again_if_the_log_before_the_base_outweighs_what_it_keeps(world):
    full, laptop = await asleep(world, keep=["k/100"])
    for turn in range(20):
        await full.db.commit(put=rows("k/", range(1000, 1003), turn))
    await make_base(full)
    assert await fetches_a_base_to_wake(world, laptop)
    await require_same(full, laptop)


@pytest.mark.parametrize("lost", ["manifest", "tables"])
@virtual
async def test_it_starts_again_if_the_layers_before_the_base_are_lost(world, lost):
    full, laptop = await asleep(world)
    await pass_a_base(full, 10)
    before = head_of(world).index.snapshots[-2]
    tables = before.decode_manifest(world.bucket.read(before.key)).layer_tables
    for key in [before.key] if lost == "manifest" else [ref.key for ref in tables]:
        world.bucket.delete(key)
    assert await fetches_a_base_to_wake(world, laptop)
    await require_same(full, laptop)


@virtual
async def test_a_slow_base_costs_no_download_to_a_follower_or_a_sleeper(world):
    full, sleeper = await asleep(world)
    follower, builder = await on_demand(world, "follower", KEEP, follow=False), await world.start("builder")
    await follow(full, follower, range(2, 6))
    await builder.run(acquire(checkout_of(builder.db), MAINTENANCE, 5))
    building, upload = await held_at_its_parts(world, builder, make_base(builder))
    await follow(full, follower, range(6, 11))
    await write(full, 11)
    upload.release()
    world.bucket.heal()
    await building
    assert not head_of(world).index.snapshots[-2].is_base  # five later layers did not displace it
    world.bucket.requests.clear()
    await follower.db.sync()
    await checkout_of(follower.db).fetching.move_on_if_due()
    assert state_of(follower).base.round > head_of(world).index.snapshots[-1].position.round
    await follow(full, follower, [12])
    assert not [key for key in asked_by(follower) if "/parts/" in key]
    assert not await fetches_a_base_to_wake(world, sleeper)
    await require_same(full, follower)
    await require_same(full, sleeper)


@pytest.mark.parametrize("place", ["a kept piece", "its own run", "the log before a base", "a fetched piece"])
@virtual
async def test_it_erases_by_folding_what_it_keeps(world, place):
    key, full = "k/0011" if place == "a fetched piece" else "k/1011", await varied_store(world)
    if "piece" in place:
        await full.db.put(key, SECRET)
    await make_base(full)
    laptop = await on_demand(world, "laptop", KEEP, follow=False)
    if place != "the log before a base":
        if place == "its own run":
            await full.db.put(key, SECRET)
        await follow(full, laptop, range(2))
    else:
        await write(full, 0)
        await make_layer(full)
        await full.db.put(key, SECRET)
        await make_base(full)
    await laptop.db.sync()
    assert (await laptop.db.get(key)).value == SECRET and files_with_secret(laptop.machine.path)
    await full.db.delete(key)
    await make_base(full)
    await laptop.db.sync()
    await full.db.gc(keep_history=0)
    assert not await fetches_a_base_to_wake(world, laptop)
    await laptop.db.close()
    await laptop.open()
    await until(lambda: not files_with_secret(laptop.machine.path))
    await follow(full, laptop, range(3, 6))
    await require_same(full, laptop)


@virtual
async def test_what_it_fetches_after_a_fold_is_erased_the_next_time(world):
    full, laptop = await asleep(world)
    for value in 1, SECRET:
        await full.db.put("k/0011", value)
        await make_base(full)
        await laptop.db.sync()
        await full.db.gc(keep_history=0)
        assert not await fetches_a_base_to_wake(world, laptop)
    assert (await laptop.db.get("k/0011")).value == SECRET and files_with_secret(laptop.machine.path)
    await full.db.delete("k/0011")
    await make_base(full)
    await laptop.db.sync()
    await full.db.gc(keep_history=0)
    await laptop.db.close()
    await laptop.open()
    await until(lambda: not files_with_secret(laptop.machine.path))


@pytest.mark.parametrize("padding", [0, 5000])
@virtual
async def test_it_erases_rounds_that_it_stored_together_with_later_ones(world, padding):
    world.tuning = replace(world.tuning, inline_max_bytes=1 << 20, inline_min_bytes=20_000, layer_log_bytes=1 << 20)
    full = await varied_store(world)
    await make_base(full)
    laptop = await on_demand(world, "laptop", KEEP, follow=False)
    await full.db.put("k/1011", SECRET + " " * padding)
    await full.db.delete("k/1011")
    await make_base(full)
    await full.db.put("k/1012", "later")
    await laptop.db.sync()
    assert files_with_secret(laptop.machine.path)
    await full.db.gc(keep_history=0)
    assert not await fetches_a_base_to_wake(world, laptop)
    await laptop.run(laptop.env.offload(checkout_of(laptop.db).local.compact_and_purge))
    assert not files_with_secret(laptop.machine.path)
    await laptop.db.close()
    await laptop.open()
    await require_same(full, laptop)


@virtual
async def test_it_keeps_nothing_of_a_way_past_a_base_that_it_had_to_give_up(world):
    full, laptop = await asleep(world)
    await asyncio.sleep(1100)  # so the next base is kept, and the one after it is thinned out
    await full.db.put("k/1011", SECRET)
    await make_base(full)
    await full.db.delete("k/1011")
    await make_base(full)
    thinned = head_of(world).index.base
    await pass_a_base(full, 10)
    await asyncio.sleep(700)
    await full.db.gc(keep_history=6000)
    assert thinned not in head_of(world).index.snapshots
    assert await fetches_a_base_to_wake(world, laptop)
    await full.db.gc(keep_history=0)
    assert not await fetches_a_base_to_wake(world, laptop)
    await laptop.run(laptop.env.offload(checkout_of(laptop.db).local.compact_and_purge))
    assert not files_with_secret(laptop.machine.path)
    await require_same(full, laptop)


async def with_a_long_segment_after(world, full, laptop):
    for turn in range(10, 16):
        await write(full, turn)
        await make_layer(full)
    await asyncio.sleep(10)
    await merge_segments(checkout_of(full.db), head_of(world))
    round = state_of(laptop).position.round + 1
    return next(ref for ref in head_of(world).index.segments if ref.first_round <= round <= ref.last_round)


@pytest.mark.parametrize("fault", [None, "slow_down", "missing", "corrupt_body"])
@virtual
async def test_a_stamp_spares_it_the_segment_that_proves_its_place(world, fault):
    full, laptop = await asleep(world)
    segment = await with_a_long_segment_after(world, full, laptop)
    if fault:
        world.bucket.inject(fault, "GET", names.outline_of(segment.key), count=2)
    assert not await fetches_a_base_to_wake(world, laptop)
    assert (segment.key in asked_by(laptop)) == (fault in ("missing", "corrupt_body"))
    await require_same(full, laptop)


@pytest.mark.parametrize("refusals", [6, None])
@virtual
async def test_a_large_fleet_waits_out_a_stamps_refusals_but_not_for_ever(world, refusals):
    """MinIO answers 503 for an object that has rotted."""
    full, laptop = await asleep(world)
    count = Polling(None, 5000, 10_000, world.bucket.time(), 5400)
    await checkout_of(full.db).update(lambda view: count.replacing(view, "count"))
    segment = await with_a_long_segment_after(world, full, laptop)
    world.bucket.inject("slow_down", "GET", names.outline_of(segment.key), count=refusals)
    await laptop.db.sync()
    assert (segment.key in asked_by(laptop)) == (refusals is None)
    await require_same(full, laptop)


@virtual
async def test_no_stamp_vouches_for_a_position_that_the_bucket_has_lost(world):
    full, laptop = await asleep(world)
    await full.db.close()
    earlier = dict(world.bucket.objects)
    await laptop.db.put("flags/lost", 1)
    world.bucket.objects = earlier
    segment = await with_a_long_segment_after(world, await world.start("other"), laptop)
    with pytest.raises(Diverged):
        await laptop.db.sync()
    assert names.outline_of(segment.key) in asked_by(laptop)
