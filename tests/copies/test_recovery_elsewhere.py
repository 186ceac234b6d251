"""A recovery from copies loses nothing that any place still holds, and makes no second live store unasked."""

import asyncio

import pytest
from copies.backed_up_stores import history, varied
from support.places import BACKUP, FAR, HOME, NEW, THIRD, contents, copy_by_hand, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, records, until

from bucketlog import Conflict, JoinRefused, NotLive, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def everything(world):
    return {address: held for address, place in world.bucket.places.items() if (held := contents(place))}


async def collect_a_rewind(db):
    await fill(db, 20, prefix="before")
    await db.rewind((await db.put("undone", 1)).commit - 1)
    await fill(db, 20, prefix="after")
    await db.snapshot()
    await db.gc(keep_history=0)


@pytest.mark.parametrize("lost", ["nothing", "the new place", "all but the old head"])
@pytest.mark.parametrize("target", [NEW, THIRD])
@virtual
async def test_a_recovery_after_an_unfinished_move_has_every_saved_write(target, lost):
    with World(tuning=ON_REQUEST) as world:
        a, behind, writer = [await world.start(name, follow=False) for name in ("a", "behind", "writer")]
        await collect_a_rewind(a.db)
        new = world.bucket.place(NEW)
        new.may_write = lambda *_: bool(open_places(world))
        closing = world.bucket.inject("hold", "PUT", "lineages/anchor", client="a")
        moving = a.spawn(a.db.move(NEW))
        await closing.reached()
        await writer.db.put("after the copying", 1)
        expected = await records(writer.db)
        world.bucket.heal()
        with pytest.raises(Unfinished):
            await moving
        new.may_write = None
        if lost == "the new place":
            new.objects.clear()
        elif lost != "nothing":
            world.bucket.objects = {"head": world.bucket.objects["head"]}
        await recover_to(behind, target)
        assert await records((await world.start("fresh")).db) == expected and open_places(world) == [target]


@virtual
async def test_a_recovery_that_a_move_overtakes_leaves_the_forwarding_address_working():
    with World(tuning=ON_REQUEST) as world:
        a, b, away = [await world.start(name, follow=False) for name in ("a", "b", "away")]
        new = world.bucket.place(NEW)
        new.may_write = lambda *_: bool(open_places(world))
        with pytest.raises(Unfinished):
            await a.db.move(NEW)
        new.may_write, uploading = None, world.bucket.inject("hold", "PUT", "lineages/", count=1)
        recovering = asyncio.create_task(recover_to(b, NEW))
        await uploading.reached()
        await a.db.move(NEW)
        world.bucket.heal()
        with pytest.raises(Conflict):
            await recovering
        assert (await away.db.put("k", 1)).commit == 2


@virtual
async def test_a_recovery_closes_the_place_that_an_unfinished_move_was_going_back_to():
    with World(tuning=ON_REQUEST) as world:
        a, b, away = [await world.start(name, follow=False) for name in ("a", "b", "away")]
        await a.db.move(NEW)
        world.bucket.may_write = lambda *_: bool(open_places(world))
        with pytest.raises(Unfinished):
            await a.db.move(HOME)
        world.bucket.may_write = None
        await recover_to(b, THIRD)
        await a.db.put("k", 1)
        assert await records(away.db) == await records(a.db) and open_places(world) == [THIRD]


@virtual
async def test_a_backup_bridges_the_way_to_the_segments_of_a_store_that_lost_its_head():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await a.db.backup(BACKUP)
        behind = await start_at(world, "behind", BACKUP, follow=False)
        await collect_a_rewind(a.db)
        await a.db.backup(BACKUP)
        await a.db.put("after the backup", 1)
        await fill(a.db, 40, prefix="sealing it")
        world.bucket.delete("head")
        await recover_to(behind, NEW)
        assert "after the backup" in await records((await start_at(world, "c", NEW)).db)


@pytest.mark.parametrize("recovered", ["from the backup", "in place"])
@virtual
async def test_no_backup_or_move_drops_the_history_from_before_a_recovery(recovered):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await varied(a.db)
        await a.db.backup(BACKUP)
        reader = await start_at(world, "reader", BACKUP)
        past = await history(reader.db)
        world.bucket.objects.clear()
        await (recover_to(a, None) if recovered == "in place" else recover_to(await start_at(world, "b", BACKUP), HOME))
        db = (await world.start("c")).db
        for errand in db.backup, db.move:
            with pytest.raises(JoinRefused, match="holds the history up to commit"):
                await errand(BACKUP)
        assert await history(reader.db) == past and await db.backup(THIRD)
        await db.put("k", 1)
        await db.snapshot()
        await db.gc(keep_history=0)  # as an erasure does, which must reach the backup
        assert (await db.backup(BACKUP, follow_erasures=True)).deleted_objects


@pytest.mark.parametrize("loss", ["deleted", "damaged", "emptied"])
@pytest.mark.parametrize("made_by", ["backup", "another tool", "backup to another server"])
@virtual
async def test_a_copy_that_lost_its_head_does_not_come_alive(made_by, loss):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 20)
        url, endpoint = (HOME, FAR) if "server" in made_by else (BACKUP, None)
        place = world.bucket.place(url, endpoint)
        copy_by_hand(world.bucket, place) if made_by == "another tool" else await a.db.backup(url, endpoint=endpoint)
        b = await start_at(world, "b", url, endpoint, follow=False)
        place.objects.clear() if loss == "emptied" else place.delete("head")
        if loss == "damaged":
            place.write("head", b"rubbish")
        before = everything(world)
        with pytest.raises(NotLive, match=f"of the store at {HOME}"):
            await recover_to(b, None)
        for target in url, NEW:
            with pytest.raises(
                JoinRefused if target == url and loss != "emptied" else NotLive if endpoint else Conflict
            ):
                await recover_to(b, target)
        assert everything(world) == before


@virtual
async def test_a_checkout_that_never_noted_its_place_recovers_only_by_force():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 5)
        (a.machine.path / ".bucketlog/home").unlink()
        world.bucket.delete("head")
        for target in None, HOME, NEW:
            with pytest.raises(NotLive, match="never noted"):
                await recover_to(a, target)
        await recover_to(a, HOME, force=True)
        assert len(await records((await world.start("b")).db)) == 5


@pytest.mark.parametrize("came_by", ["following a move", "recovering from a backup", "an earlier release's note"])
@virtual
async def test_a_checkout_that_has_not_written_at_the_home_can_recover_it(came_by):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await fill(a.db, 5)
        await a.db.backup(BACKUP)
        if came_by == "recovering from a backup":
            await recover_to(await start_at(world, "c", BACKUP, follow=False), NEW, force=True)
            b = await start_at(world, "c", NEW, follow=False)
        else:
            await a.db.move(NEW)
        await b.db.sync()
        if "note" in came_by:
            (b.machine.path / ".bucketlog/home").write_text(f"{NEW} virtual")
        world.bucket.place(NEW).delete("head")
        b.bucket = world.bucket.place(NEW).client(b.name)
        assert (await recover_to(b, None)).from_commit >= 5


@pytest.mark.parametrize("old_place", ["on another server", "unreachable"])
@virtual
async def test_a_recovery_needs_force_to_pass_a_place_that_it_cannot_check(old_place):
    with World(tuning=ON_REQUEST) as world:
        a, endpoint = await world.start("a", follow=False), FAR if "server" in old_place else None
        await fill(a.db, 5)
        await a.db.backup(BACKUP, endpoint=endpoint)
        b = await start_at(world, "b", BACKUP, endpoint, follow=False)
        await a.db.put("later", 1)
        await a.db.backup(BACKUP, endpoint=endpoint)
        (elsewhere := world.bucket.place(NEW, endpoint)).faults = world.bucket.place(BACKUP, endpoint).faults = []
        world.bucket.inject("outage")
        before = everything(world)
        with pytest.raises(NotLive, match=f"may still be live at {HOME}.*--force"):
            await recover_to(b, NEW)
        assert everything(world) == before
        assert "NOT checked or closed" in (await recover_to(b, NEW, force=True)).finding
        assert contents(world.bucket) == before["virtual", HOME] and elsewhere.read("head")
        assert "later" in await records((await start_at(world, "c", NEW, endpoint)).db)


@pytest.mark.parametrize("target", ["a backup of its later home", "a place on another server that it has left"])
@virtual
async def test_no_second_store_starts_at_a_place_of_one_that_is_live_elsewhere(target):
    with World(tuning=ON_REQUEST) as world:
        a, stale = await world.start("a", follow=False), await world.start("stale", follow=False)
        await fill(a.db, 5)
        endpoint = FAR if "server" in target else None
        await a.db.move(NEW, endpoint=endpoint)
        db = (await start_at(world, "b", NEW, endpoint)).db
        if endpoint:
            await db.move(THIRD)
        else:
            await db.backup(BACKUP)
            world.bucket.objects.clear()
        with pytest.raises(JoinRefused, match="empty prefix"):
            await recover_to(stale, NEW if endpoint else BACKUP, endpoint=endpoint)
        assert len(open_places(world)) == 1


@virtual
async def test_a_job_that_waits_out_a_recovery_says_so():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.db.jobs.submit("job", id="new")
        working = a.spawn(a.db.work({"job": lambda job: asyncio.sleep(0)}, ttl=3, until_idle=True))
        await asyncio.sleep(1)
        assert "was recovered" in (await a.db.jobs.show("new")).reason
        await working
        assert (await a.db.jobs.show("new")).state == "done"


@virtual
async def test_a_move_that_a_recovery_elsewhere_overtakes_does_not_report_success():
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await fill(a.db, 5)
        world.bucket.on_write = lambda key, _: key == "head" and a.pause()
        moving = a.spawn(a.db.move(NEW))
        await until(lambda: not open_places(world))
        world.bucket.on_write = None
        await recover_to(b, THIRD)
        a.resume()
        with pytest.raises(Conflict, match=THIRD):
            await moving
        assert open_places(world) == [THIRD]


@pytest.mark.parametrize("at", [0, 5, 40, -1, "zeroed", "emptied"])
@virtual
async def test_a_damaged_forwarding_address_is_not_taken_for_a_damaged_store(at):
    with World(tuning=ON_REQUEST) as world:
        a, stale = [await world.start(name, follow=False) for name in ("a", "stale")]
        await a.db.move(NEW)
        address = bytearray(world.bucket.read("head"))
        if isinstance(at, int):
            address[at] ^= 1
        else:
            address = bytes(len(address) if at == "zeroed" else 0)
        world.bucket.write("head", bytes(address))
        before = everything(world)
        for target in None, HOME, THIRD:
            with pytest.raises(NotLive, match="forwarding address"):
                await recover_to(stale, target)
        assert everything(world) == before
