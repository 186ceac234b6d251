"""Where a recovery looks, and what looking may change."""

import pytest
from support.lost_heads import idle
from support.places import BACKUP, HOME, NEW, THIRD, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, joined_records, kept_records, records

from bucketlog import Conflict, JoinRefused, NotLive, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_dry_run_leaves_a_checkout_of_a_backup_as_it_was():
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("k", "as backed up")
        await a.db.backup(BACKUP)
        reader = await start_at(world, "reader", BACKUP, follow=False)
        before = await records(reader.db)
        await fill(a.db, 30)
        await a.db.snapshot()
        world.bucket.delete("head")
        assert (await recover_to(reader, NEW, dry_run=True)).salvaged_commits == 30
        assert await records(reader.db) == before
        assert (await recover_to(reader, NEW)).salvaged_commits == 30


@virtual
async def test_a_recovery_at_a_rehearsals_backup_does_not_bring_its_records_into_the_store():
    with World(tuning=ON_REQUEST) as world:
        real, drill = await idle(world, "real", "drill")
        await drill.db.put("k", "real")
        before = await records(real.db)
        await recover_to(drill, NEW, force=True)
        db = (await start_at(world, "drill", NEW, follow=False)).db
        await db.put("k", "drill")
        await db.backup(BACKUP)
        with pytest.raises(JoinRefused):
            await recover_to(real, BACKUP, force=True)
        assert await kept_records(real) == before
        with pytest.raises(Conflict, match="healthy"):
            await recover_to(real, None)


@pytest.mark.parametrize("left_by", ["move", "two moves", "recovery"])
@virtual
async def test_a_rollback_to_before_the_store_left_a_place_does_not_leave_two_live(left_by):
    with World(tuning=ON_REQUEST) as world:
        a, laptop = await idle(world, "a", "laptop")
        await a.db.put("k", 1)
        earlier = dict(world.bucket.objects)
        if left_by == "recovery":
            world.bucket.delete("head")
            await recover_to(a, NEW)
        for url in [THIRD, NEW] if left_by == "two moves" else [NEW] * (left_by == "move"):
            await a.db.move(url)
        a = await start_at(world, "a", NEW, follow=False)
        await a.db.put("k", 2)
        world.bucket.objects = earlier
        world.bucket.place(NEW).objects.clear()
        with pytest.raises(NotLive, match=f"{HOME}.*--to {NEW}"):
            await recover_to(a, None)
        await recover_to(a, NEW)
        assert open_places(world) == [NEW]
        assert (await records(laptop.db))["k"][0] == 2


@pytest.mark.parametrize("old_place", ["closed", "cleared", "out of reach"])
@virtual
async def test_a_place_that_the_store_has_left_does_not_otherwise_stop_a_recovery(old_place):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.move(NEW)
        a = await start_at(world, "a", NEW, follow=False)
        (place := world.bucket.place(NEW)).faults = []
        place.delete("head")
        if old_place == "cleared":
            world.bucket.objects.clear()
        elif old_place == "out of reach":
            world.bucket.inject("outage")
        without = [HOME] * (old_place == "out of reach")
        assert (HOME in (await recover_to(a, None, timeout=3, without=without)).finding) == bool(without)


@pytest.mark.parametrize("is_deleted", [True, False])
@virtual
async def test_a_head_that_is_listed_and_never_found_is_replaced_on_request_if_it_is_gone(is_deleted, monkeypatch):
    """SeaweedFS lists a deleted object if versioning was turned on after it was first written."""

    async def still_listed(client, key):
        return entry if key == "head" else await look_up(client, key)

    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("k", 1)
        client, before = a.db._checkout.client, world.bucket.read("head")
        entry, look_up = await client.look_up("head"), type(client).look_up
        monkeypatch.setattr(type(client), "look_up", still_listed)
        world.bucket.delete("head") if is_deleted else world.bucket.inject("missing", "GET", "head")
        with pytest.raises(Unavailable, match=f"--without {HOME}/head"):
            await recover_to(a, None, timeout=3)
        if is_deleted:
            await recover_to(a, None, timeout=3, without=[f"{HOME}/head"])
            assert list(await joined_records(world)) == ["k"]
        else:
            with pytest.raises(OutcomeUnknown):
                await recover_to(a, None, timeout=3, without=[f"{HOME}/head"])
            assert world.bucket.read("head") == before


@virtual
async def test_a_rollback_to_between_two_moves_that_a_checkout_followed_at_once_does_not_leave_two_live():
    with World(tuning=ON_REQUEST) as world:
        a, mover = await idle(world, "a", "mover")
        await a.db.put("k", 1)
        await mover.db.move(THIRD)
        earlier = {url: dict(world.bucket.place(url).objects) for url in (HOME, THIRD, NEW)}
        await mover.db.move(NEW)
        await a.db.put("k", 2)
        for url, objects in earlier.items():
            world.bucket.place(url).objects = objects
        with pytest.raises(NotLive, match=THIRD):
            await recover_to(await start_at(world, "a", NEW, follow=False), None)
