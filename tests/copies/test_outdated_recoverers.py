"""A recovery leaves one live store, though the checkout and the bucket differ on its endpoints or places."""

from contextlib import suppress

import pytest
from support.places import BACKUP, FAR, HOME, NEW, THIRD, copy_by_hand, open_places, recover_to, start_at
from support.second_names import (
    OWN,
    THIRD_NAME,
    alias,
    closed_checkout,
    noting_as_0_3_0,
    renamed_after_a_move,
    takes_writes,
)
from support.upkeep import ON_REQUEST

from bucketlog import Conflict, Diverged, NotLive
from bucketlog.recovery import noted_home
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


def roll_back(place, objects):
    """Under all of its names."""
    place.objects.clear()
    place.objects.update(objects)


@virtual
async def test_a_former_place_is_closed_though_its_rollback_has_unlisted_the_endpoint(world):
    a = await world.start("a", follow=False)
    alias(world)
    earlier = dict(world.bucket.objects)
    await a.db.endpoints(add=[FAR])
    op = await start_at(world, "op", HOME, FAR, follow=False)
    await op.run(op.db.move(NEW))
    roll_back(world.bucket, earlier)
    roll_back(world.bucket.place(NEW), {})
    op.bucket = world.bucket.place(NEW, FAR).client(op.name)
    with pytest.raises(NotLive, match="takes writes again"):
        await recover_to(op, None)
    await recover_to(op, NEW)
    assert set(open_places(world)) == {NEW}


@pytest.mark.parametrize("is_rolled_back", [False, True])
@virtual
async def test_the_store_is_no_copy_for_having_unlisted_the_endpoint(world, is_rolled_back):
    a = await world.start("a", follow=False)
    alias(world)
    earlier = dict(world.bucket.objects)
    await a.db.endpoints(add=[FAR])
    op = await closed_checkout(world, FAR)
    if is_rolled_back:
        roll_back(world.bucket, earlier)
    else:
        await a.db.endpoints(remove=[FAR])
    with suppress(Conflict):
        await recover_to(op, NEW)
    assert set(open_places(world)) == {NEW if is_rolled_back else HOME}


@virtual
async def test_a_copied_forwarding_address_does_not_show_that_the_store_is_lost(world):
    a = await world.start("a", follow=False)
    op = await closed_checkout(world)
    await a.run(a.db.move(NEW))
    op.bucket = copy_by_hand(world.bucket, world.bucket.place(HOME, FAR)).client(op.name)
    with pytest.raises(NotLive, match="may still be live"):
        await recover_to(op, THIRD)
    assert open_places(world) == [NEW]


@virtual
async def test_later_commits_in_the_backup_that_is_named_for_output_are_not_passed_over(world):
    a = await world.start("a", follow=False)
    op = await closed_checkout(world)
    await a.db.put("saved", 1)
    await a.run(a.db.backup(BACKUP))
    roll_back(world.bucket, {})
    with pytest.raises(Diverged, match="in a checkout that has them"):
        await recover_to(op, NEW, output_from=BACKUP)
    assert "DISCARDED" in (await recover_to(op, NEW, output_from=BACKUP, discard=True, dry_run=True)).finding
    await recover_to(await start_at(world, "reader", BACKUP), NEW)
    assert (await (await start_at(world, "new", NEW)).db.get("saved")).exists


@virtual
async def test_a_former_place_that_only_the_salvaged_commits_name_is_closed(world):
    a = await world.start("a", follow=False)
    op = await closed_checkout(world)
    await a.run(a.db.move(NEW))
    earlier = dict(world.bucket.place(NEW).objects)
    await a.run(a.db.move(HOME))
    await a.db.put("later", 1)
    roll_back(world.bucket.place(NEW), earlier)
    world.bucket.delete("head")
    with pytest.raises(NotLive, match="takes writes again"):
        await recover_to(op, None, dry_run=True)
    assert f"close {NEW}" in (await recover_to(op, HOME, dry_run=True)).effects
    await recover_to(op, HOME)
    assert open_places(world) == [HOME]
    assert (await (await world.start("new")).db.get("later")).exists


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_an_endpoint_that_the_salvaged_commits_remove_recovers_nothing(world, to):
    a = await world.start("a", follow=False)
    alias(world)
    await a.db.endpoints(add=[FAR])
    op = await closed_checkout(world, FAR)
    await a.db.endpoints(remove=[FAR])
    world.bucket.delete("head")
    for _ in "before the salvage", "after it":
        with pytest.raises(NotLive):
            await recover_to(op, to)
    assert open_places(world) == []


@pytest.mark.parametrize("is_added", [False, True])
@virtual
async def test_a_change_of_endpoints_since_a_move_is_kept(world, is_added):
    a = await world.start("a", follow=False)
    alias(world)
    await a.db.endpoints(add=[] if is_added else [FAR])
    op = await closed_checkout(world)
    await a.run(a.db.move(NEW))
    await a.db.endpoints(**{"add" if is_added else "remove": [FAR]})
    world.bucket.place(NEW).delete("head")
    await recover_to(op, NEW)
    assert await takes_writes(world, OWN, NEW) and await takes_writes(world, FAR, NEW) == is_added


@pytest.mark.parametrize("has_followed", [False, True])
@virtual
async def test_another_servers_endpoints_are_not_taken_for_the_remembered_ones(world, has_followed):
    a = await world.start("a", follow=False)
    alias(world, THIRD_NAME)
    await a.db.endpoints(add=[THIRD_NAME])
    op = await closed_checkout(world)
    far = world.bucket.place(NEW, FAR)
    far.clock_error_s = -60 * has_followed
    await a.run(a.db.move(NEW, endpoint=FAR))
    there = await start_at(world, "there", NEW, FAR, follow=False)
    if not has_followed:
        world.bucket.place(NEW, other := "http://other.example").objects = far.objects
        await there.db.endpoints(add=[other])
    far.delete("head")
    await (recover_to(there, None) if has_followed else recover_to(op, NEW, endpoint=FAR))
    assert await takes_writes(world, FAR, NEW)


@virtual
async def test_a_renaming_of_the_server_since_a_move_is_kept(world):
    op = await renamed_after_a_move(world)
    with pytest.raises(NotLive, match="is not among the store's endpoints"):
        await recover_to(op, NEW)
    await recover_to(world.machine("b").nodes[0], None)
    assert await takes_writes(world, FAR, NEW)


@virtual
async def test_the_upgrade_notes_the_names_that_an_older_releases_renaming_removed(world, monkeypatch):
    with monkeypatch.context() as older_release:
        older_release.setattr(noted_home, "noting", noting_as_0_3_0)
        op = await renamed_after_a_move(world, loses_head=False)
    await world.machine("b").nodes[0].db.upgrade()
    world.bucket.place(NEW).delete("head")
    with pytest.raises(NotLive, match="is not among the store's endpoints"):
        await recover_to(op, NEW)
