"""A recovery inherits nothing from a place that has been used, since it takes none."""

import asyncio

import pytest
from support.erasures import SECRET, backed_up, erase, holding
from support.lost_heads import die_before_opening, idle
from support.places import BACKUP, HOME, NEW, THIRD, contents, copy_by_hand, open_places, recover_to, start_at
from support.upkeep import kept_records, records

from bucketlog import Conflict, JoinRefused, NotLive, Unfinished
from bucketlog.protocol.places import backup_head
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

USES = "backup", "unfinished backup", "backup without its head", "copy", "former place", "headless former place"


@pytest.mark.parametrize("force", [False, True])
@pytest.mark.parametrize("use", USES)
@virtual
async def test_a_used_place_is_refused_and_an_empty_one_gets_no_erased_value(use, force):
    with World() as world:
        a, used = await backed_up(world)
        home = world.bucket
        if "former" in use:
            await a.run(a.db.move(NEW))
            used, home = world.bucket, world.bucket.place(NEW)
        elif use == "copy":
            copy_by_hand(home, used)
        elif use == "unfinished backup":
            used.write("head", backup_head(a.db._checkout.store_id))
        if "head" in use:
            used.delete("head")
        await a.db.delete("token")
        asleep = await start_at(world, "asleep", home.url, follow=False)  # so no trace of the erasure will be left
        await a.run(erase(a.db))
        home.objects.clear()
        before = contents(used)
        with pytest.raises(JoinRefused, match="empty prefix"):
            await recover_to(asleep, used.url, force=force, discard=True)
        assert contents(used) == before and not contents(home)
        await recover_to(asleep, THIRD, force=force)
        assert not holding(world.bucket.place(THIRD))
        assert list(await records((await start_at(world, "c", THIRD)).db)) == ["kept"]


@virtual
async def test_a_refused_place_gives_the_checkout_nothing():
    with World() as world:
        real, drill = await idle(world, "real", "drill")
        await drill.db.put("k", "real")
        before = await records(real.db)
        await recover_to(drill, NEW, force=True)
        await (await start_at(world, "drill", NEW, follow=False)).db.put("k", "drill")
        for url in HOME, NEW:
            world.bucket.place(url).delete("head")
        with pytest.raises(JoinRefused, match="remains"):
            await recover_to(real, NEW, force=True)
        assert await kept_records(real) == before


@pytest.mark.parametrize("force", [False, True])
@virtual
async def test_an_interrupted_recovery_is_finished_and_takes_no_backup_meanwhile(force):
    with World() as world:
        a, _ = await backed_up(world)
        reader = await start_at(world, "reader", BACKUP, follow=False)
        world.bucket.delete("head")
        await die_before_opening(world, a, NEW, force=force)
        with pytest.raises(JoinRefused, match="unfinished recovery"):
            await reader.db.backup(NEW)
        await recover_to(a, NEW, force=force)
        assert open_places(world) == [NEW]


@pytest.mark.parametrize("is_address_lost", [False, True])
@pytest.mark.parametrize("is_going_back", [False, True])
@virtual
async def test_an_interrupted_move_is_finished_without_what_was_erased_as_it_ran(is_going_back, is_address_lost):
    with World() as world:
        a, b = await idle(world, "a", "b")
        if is_going_back:
            await a.run(a.db.move(NEW))
        old, new = (world.bucket.place(url) for url in ((NEW, HOME) if is_going_back else (HOME, NEW)))
        await b.db.put("token", SECRET)
        await b.db.put("kept", 1)
        await b.db.snapshot()
        new.may_write = lambda *_: bool(open_places(world))
        closing = old.inject("hold", "PUT", "head", client="a", when=lambda _: bool(holding(new)))
        moving = a.spawn(a.db.move(new.url))
        await closing.reached()
        await b.run(erase(b.db))
        old.heal()
        with pytest.raises(Unfinished):
            await moving
        new.may_write = None
        await asyncio.sleep(5)
        if is_address_lost:
            old.delete("head")
        assert holding(new)
        await recover_to(await start_at(world, "b", old.url, follow=False), new.url)
        assert open_places(world) == [new.url] and not holding(new)
        assert list(await records((await start_at(world, "c", new.url)).db)) == ["kept"]


@virtual
async def test_a_forced_recovery_says_that_it_takes_nothing_from_a_live_original():
    with World() as world:
        a, behind = await idle(world, "a", "behind")
        await a.db.put("later", 1)
        finding = (await recover_to(behind, NEW, force=True, dry_run=True)).finding
        assert f"{HOME} is live at commit 1, and NO commit is taken" in finding


@pytest.mark.parametrize("recoverer", ["a", "reader"])
@pytest.mark.parametrize("is_interrupted", [False, True])
@virtual
async def test_a_backup_that_was_copied_over_the_store_is_closed_as_its_old_place(recoverer, is_interrupted):
    with World() as world:
        a, backup = await backed_up(world)
        (b,), saved = await idle(world, "b"), await records(a.db)
        node = a if recoverer == "a" else await start_at(world, "reader", BACKUP, follow=False)
        world.bucket.objects.clear()
        copy_by_hand(backup, world.bucket)
        before = contents(backup)
        if is_interrupted:
            await die_before_opening(world, node, NEW)
        await recover_to(node, NEW)
        with pytest.raises(Conflict, match="healthy"):
            await recover_to(b, THIRD)
        assert open_places(world) == [NEW] and contents(backup) == before
        assert await records(b.db) == saved
        await b.db.put("later", 1)
        await b.run(b.db.move(HOME))
        assert open_places(world) == [HOME]


@pytest.mark.parametrize("recoverer", ["a", "reader"])
@virtual
async def test_an_old_place_that_another_store_has_taken_cannot_be_closed_and_so_needs_force(recoverer):
    with World() as world:
        a, _ = await backed_up(world)
        node = a if recoverer == "a" else await start_at(world, "reader", BACKUP, follow=False)
        saved = await records(a.db)
        world.bucket.objects.clear()
        stranger = world.machine("stranger").new_node()
        await stranger.run(stranger.init())
        before = contents(world.bucket)
        with pytest.raises(NotLive, match=r"another store.*--force"):
            await recover_to(node, NEW)
        assert open_places(world) == [HOME]
        await recover_to(node, NEW, force=True)
        assert contents(world.bucket) == before
        assert await records((await start_at(world, "c", NEW)).db) == saved
