"""No option of a recovery, and no yes, agrees to more than it names."""

import pytest
from support.job_outputs import OUTPUT
from support.lost_heads import die_before_opening, forked, idle
from support.places import FAR, HOME, NEW, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, joined_records, kept_records

from bucketlog import Conflict, InvalidInput, JoinRefused, NotLive, Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_plan_discards_no_commit_that_came_after_it(world, target):
    a, b = await forked(world, 8, 1)
    plan = await recover_to(a, target, dry_run=True)
    await b.db.put("late", 1)
    with pytest.raises(Conflict, match="more than it had shown"):
        await recover_to(a, target, plan=plan)
    assert "late" in await joined_records(world)
    held = await kept_records(a)
    await recover_to(a, target, plan=await recover_to(a, target, dry_run=True))
    assert await joined_records(world) == held


@pytest.mark.parametrize("agreed_by", ["plan", "discard", "another name"])
@virtual
async def test_agreeing_to_discard_commits_drops_no_unread_output(world, agreed_by):
    a, _ = await forked(world, 8, 1)
    world.bucket.write(OUTPUT, b"{}")
    options = {
        "plan": {"plan": await recover_to(a, NEW, dry_run=True)},
        "discard": {"discard": True},
        "another name": {"discard": True, "without": [HOME, f"{HOME}/{names.TRAIL}", f"{NEW}/"]},
    }[agreed_by]
    world.bucket.inject("slow_down", "GET", OUTPUT)
    with pytest.raises(Unavailable, match=f"--without {HOME}/{OUTPUT}"):
        await recover_to(a, NEW, timeout=3, **options)
    assert open_places(world) == [HOME]


@pytest.mark.parametrize("options", [{"without": f"{HOME}/"}, {"without": [1]}, {"plan": True}])
@virtual
async def test_a_malformed_waiver_is_refused(world, options):
    [a] = await idle(world, "a")
    with pytest.raises(InvalidInput):
        await recover_to(a, None, **options)


@virtual
async def test_force_spares_the_healthy_store_in_a_checkout_that_knows_only_an_unlisted_name(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.place(HOME, FAR).objects = world.bucket.objects
    b, before = await start_at(world, "b", HOME, FAR, follow=False), world.bucket.read("head")
    with pytest.raises(JoinRefused, match="empty prefix"):
        await recover_to(b, HOME, force=True, without=[world.bucket.endpoint])
    assert world.bucket.read("head") == before


@virtual
async def test_force_spares_the_healthy_store_under_another_name_for_its_bucket(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.place(alias := "s3://access-point/store").objects = world.bucket.objects
    before = world.bucket.read("head")
    with pytest.raises(JoinRefused, match="empty prefix"):
        await recover_to(a, alias, force=True)
    assert world.bucket.read("head") == before


@virtual
async def test_a_test_that_is_not_answered_shows_no_other_server(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.objects.clear()
    world.bucket.place(HOME, FAR).objects = world.bucket.objects
    world.bucket.place(HOME, FAR).faults = []
    world.bucket.inject("slow_down", "GET", names.PROBES)
    with pytest.raises(NotLive, match="may still be live"):
        await recover_to(a, HOME, endpoint=FAR, timeout=3)
    assert world.bucket.read("head") is None


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_former_place_that_is_silent_is_not_taken_for_closed(world, target):
    [a] = await idle(world, "a")
    earlier = dict(world.bucket.objects)
    await a.db.move(NEW)
    a = await start_at(world, "a", NEW, follow=False)
    world.bucket.objects = earlier
    world.bucket.place(NEW).objects.clear()
    world.bucket.place(NEW).faults = []
    world.bucket.inject("slow_down")
    with pytest.raises(NotLive, match=f"--without {HOME}`"):
        await recover_to(a, target, discard=True, timeout=3)
    assert open_places(world) == [HOME]


@pytest.mark.parametrize("address", ["zeroed", "deleted", "put back"])
@pytest.mark.parametrize("is_first_try_killed", [False, True])
@virtual
async def test_no_second_store_starts_where_a_recoverys_address_is_lost(world, is_first_try_killed, address):
    a, b = await idle(world, "a", "b")
    earlier = world.bucket.read("head")
    await a.db.put("k", 1)
    await b.db.sync()
    world.bucket.delete("head")
    if is_first_try_killed:
        keys = {*world.bucket.keys(), "head"}
        await die_before_opening(world, a, NEW)
        for key in set(world.bucket.keys()) - keys:
            world.bucket.delete(key)
    await recover_to(a, NEW)
    if address == "deleted":
        world.bucket.delete("head")
    else:
        world.bucket.write("head", earlier if address == "put back" else bytes(100))
    with pytest.raises(NotLive, match="has left"):
        await recover_to(b, None)
