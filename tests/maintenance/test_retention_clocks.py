"""History is dropped only once both dates say that it is old, and except at Amazon, once that has been counted."""

import asyncio

import pytest
from support.expiry import for_weeks
from support.upkeep import ON_REQUEST, UNASKED, at_amazon, fill, head_of

from bucketlog.bucket.timekeeping import PROOF_S
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

MONTH_S = 30 * 86_400


async def make_history(db):
    for _ in range(3):
        await fill(db, 10)
        await db.snapshot()


def oldest_commit(world):
    return head_of(world).index.snapshots[0].commit


@pytest.mark.parametrize("seconds", [12, 120])
@pytest.mark.parametrize("error_s", [MONTH_S, -MONTH_S])
@virtual
async def test_a_spell_of_wrong_dates_drops_no_history(error_s, seconds):
    with World(tuning=UNASKED) as world:
        old = await world.start("old")
        await make_history(old.db)
        world.bucket.clock_error_s = error_s
        new = await world.start("new")
        await make_history(new.db)
        await asyncio.sleep(seconds)
        world.bucket.clock_error_s = 0
        await make_history(old.db)
        await asyncio.sleep(30)
        assert oldest_commit(world) == 0


@virtual
async def test_a_machine_that_is_minutes_behind_does_not_let_an_old_date_into_the_log():
    with World(tuning=ON_REQUEST) as world:
        sound = await world.start("sound", follow=False)
        await make_history(sound.db)
        world.machine("behind").clock.wall_error_s, world.bucket.clock_error_s = -600, -MONTH_S
        await make_history((await world.start("behind", follow=False)).db)
        world.bucket.clock_error_s = 0
        await sound.db.gc()
        assert oldest_commit(world) == 0


@pytest.mark.parametrize(("machine_s", "bucket_s"), [(0, MONTH_S), (MONTH_S, 0), (-MONTH_S, MONTH_S)])
@pytest.mark.parametrize("place", [World, at_amazon])
@virtual
async def test_gc_under_a_wrong_date_drops_no_history(place, machine_s, bucket_s):
    with place(tuning=ON_REQUEST) as world:
        await make_history((await world.start("a")).db)
        world.machine("b").clock.wall_error_s, world.bucket.clock_error_s = machine_s, bucket_s
        node = await world.start("b")
        await node.db.put("dated", "by the wrong clock")
        assert (await node.db.gc()).snapshots_dropped == oldest_commit(world) == 0


@pytest.mark.parametrize("place", [World, at_amazon])
@virtual
async def test_the_bucket_never_overrules_a_machine(place):
    with place(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        await make_history(node.db)
        world.bucket.clock_error_s = MONTH_S
        await node.db.sync()
        await asyncio.sleep(PROOF_S + 1)
        await node.db.gc()
        assert oldest_commit(world) == 0


async def gc_a_month_ahead(world, **options):
    world.bucket.clock_error_s = world.machine("b").clock.wall_error_s = MONTH_S
    node = await world.start("b", follow=False)
    await node.run(node.db.gc(**options))
    await node.run(node.db.close())


@for_weeks
async def test_two_dates_that_stay_ahead_drop_no_history_until_its_age_is_counted():
    with World(tuning=ON_REQUEST) as world:
        await make_history(db := (await world.start("a", follow=False)).db)
        await db.close()
        for wait_s, oldest in (0, 0), (60, 0), (PROOF_S, 0), (13 * 86_400, 0), (2 * 86_400, 30):
            await asyncio.sleep(wait_s)
            await gc_a_month_ahead(world)
            assert oldest_commit(world) == oldest


@virtual
async def test_a_shorter_history_that_is_asked_for_goes_by_the_dates():
    with World(tuning=ON_REQUEST) as world:
        await make_history((await world.start("a", follow=False)).db)
        await gc_a_month_ahead(world, keep_history=86_400)
        assert oldest_commit(world) == 30
