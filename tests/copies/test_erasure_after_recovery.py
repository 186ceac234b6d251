"""A recovery brings back nothing that the store has erased."""

import asyncio
from contextlib import suppress

import pytest
from support.erasures import (
    SECRET,
    backed_up,
    erase,
    holding,
    rolled_back_over_an_erasure,
)
from support.lost_heads import idle
from support.places import BACKUP, FAR, HOME, NEW, THIRD, recover_to, start_at
from support.spares import roll_back_unnoticed
from support.upkeep import bulk_import, fill, joined_records, records, spares_in, until

from bucketlog import Conflict, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.protocol.places import backup_head
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_recovery_that_cannot_delete_what_was_erased_says_so():
    with World() as world:
        a = await rolled_back_over_an_erasure(world)
        world.bucket.inject("internal", "DELETE", "lineages/")
        with pytest.raises(Unfinished, match=r"is recovered.*gc --keep-history 0"):
            await recover_to(a, None, timeout=3)


async def rolled_back(world):
    a, b = await idle(world, "a", "b")
    await a.db.put("token", SECRET)
    earlier = dict(world.bucket.objects)
    await a.db.put("lost", 1)
    await asyncio.sleep(2)
    world.bucket.objects = earlier
    return a, b


@virtual
async def test_an_erasure_reaches_what_an_unfinished_recovery_uploaded():
    with World() as world:
        a, b = await rolled_back(world)
        world.bucket.inject("internal", "PUT", "lineages/trail")  # any later, and it would stop the store
        with pytest.raises(Unavailable):
            await recover_to(a, None, timeout=3)
        world.bucket.heal()
        assert holding(world.bucket)
        await b.run(erase(b.db))
        assert not holding(world.bucket)


@virtual
async def test_an_erasure_reaches_what_a_recovery_that_failed_at_its_swap_uploaded():
    with World() as world:
        a, b = await rolled_back(world)
        world.bucket.inject("internal", "PUT", "head")
        with pytest.raises(OutcomeUnknown):
            await recover_to(a, None, timeout=3)
        world.bucket.heal()
        with pytest.raises((OutcomeUnknown, Unavailable), match="bucketlog recover"):
            await b.run(erase(b.db))
        await recover_to(a, None)
        await b.run(erase(b.db))
        assert not holding(world.bucket)


@virtual
async def test_a_recovery_that_an_erasure_has_overtaken_does_not_land_without_its_snapshot():
    with World() as world:
        a, b = await rolled_back(world)
        paused = world.bucket.inject("hold", "PUT", "lineages/trail", client="a")
        recovering = asyncio.ensure_future(recover_to(a, None, discard=True, timeout=2000))
        await paused.reached()
        await b.run(erase(b.db))
        assert not holding(world.bucket)
        world.bucket.heal()
        with pytest.raises(Conflict, match="again"):
            await recovering
        await recover_to(a, None, discard=True)
        assert "lost" in await joined_records(world)


@virtual
async def test_a_recovery_that_did_not_land_leaves_the_trail_that_shows_its_checkout_to_be_ahead():
    with World() as world:
        a, b = await rolled_back(world)
        await b.db.put("since", 1)
        await b.run(erase(b.db))
        swap = world.bucket.inject("hang", "PUT", "head", client="a")
        recovering = asyncio.ensure_future(recover_to(a, None, discard=True))
        await until(lambda: swap.fired)
        a.machine.reboot()
        recovering.cancel()
        world.bucket.heal()
        await recover_to(a, None, discard=True)
        assert "lost" in await joined_records(world)


async def with_a_rival_recovery(world):
    """The one that began later is left unfinished, with names just above the other's."""
    a, b = await idle(world, "a", "b")
    await a.db.put("token", SECRET)
    await b.db.sync()
    world.bucket.delete("head")
    slow = world.bucket.inject("hold", "PUT", "lineages/", client="a")
    recovering = asyncio.ensure_future(recover_to(a, None, timeout=100))
    await slow.reached()
    await asyncio.sleep(1)
    world.bucket.inject("internal", "PUT", "head", client="b")
    with pytest.raises(OutcomeUnknown):
        await recover_to(b, None, timeout=3)
    world.bucket.heal()
    await recovering
    return a


@virtual
async def test_an_erasure_reaches_what_a_rival_recovery_uploaded():
    with World() as world:
        a = await with_a_rival_recovery(world)
        await a.run(erase(a.db))
        assert not holding(world.bucket)


@pytest.mark.parametrize("meanwhile", ["rewind", "recovery", "writes"])
@virtual
async def test_an_erasure_that_was_paused_for_hours_takes_no_later_snapshot_for_a_rivals(meanwhile):
    with World() as world:
        a = await with_a_rival_recovery(world)
        collector = await world.start("collector", follow=False)
        listing = world.bucket.inject("hold", "LIST", "lineages/", client="collector")
        erasing = collector.spawn(collector.db.gc(keep_history=0))
        await listing.reached()
        collector.machine.freeze()
        world.bucket.heal()
        saved = await a.db.put("kept", 1)
        await a.db.put("kept", 2)
        if meanwhile == "rewind":
            await a.db.rewind(saved.commit)
        elif meanwhile == "recovery":
            world.bucket.delete("head")
            await recover_to(a, None)
        await a.db.snapshot(full=True)
        await asyncio.sleep(3 * 3600)
        for key in spares_in(world.bucket):  # as with an older release, no round shows that it landed
            world.bucket.delete(key)
        collector.machine.thaw()
        with suppress(Conflict, OutcomeUnknown, Unavailable, Unfinished):
            await erasing
        await a.db.verify(bucket=True)
        assert await joined_records(world) == await records(a.db)


async def recovered_away(world):
    """The first place has no `head` that says what its objects are."""
    [a] = await idle(world, "a")
    await a.db.put("token", SECRET)
    await a.db.snapshot()
    await asyncio.sleep(5)
    world.bucket.delete("head")
    await recover_to(a, NEW)
    return await start_at(world, "a", NEW, follow=False)


@virtual
async def test_a_recovery_to_its_own_place_keeps_the_history_since_an_erasure():
    with World() as world:
        a, _ = await backed_up(world)
        await a.run(erase(a.db))
        await asyncio.sleep(5)
        before = set(world.bucket.keys("lineages/"))
        world.bucket.write("head", backup_head(a.db._checkout.store_id))  # as an interrupted one leaves it
        assert "erased" not in (await recover_to(a, HOME)).finding.lower()
        assert before <= set(world.bucket.keys("lineages/"))


@virtual
async def test_a_move_back_after_a_recovery_drops_what_was_erased_since_the_store_left():
    with World() as world:
        a, _ = await backed_up(world)
        await a.run(a.db.move(NEW))
        await a.run(erase(a.db))
        world.bucket.place(NEW).delete("head")
        await recover_to(a := await start_at(world, "a", NEW, follow=False), None)
        await a.run(a.db.move(HOME))
        assert not holding(world.bucket)
        await (await start_at(world, "c", HOME)).db.verify(bucket=True)


@pytest.mark.parametrize("is_recovered_again", [False, True])
@virtual
async def test_a_move_back_keeps_what_a_recovery_left_there(is_recovered_again):
    with World() as world:
        a, _ = await backed_up(world)
        await asyncio.sleep(5)
        left = set(world.bucket.keys("lineages/"))
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.run(a.db.move(NEW))
        if is_recovered_again:
            world.bucket.place(NEW).delete("head")
            await recover_to(a := await start_at(world, "a", NEW, follow=False), None)
        await a.run(a.db.move(HOME))
        assert left <= set(world.bucket.keys("lineages/"))


@pytest.mark.parametrize("is_diverged", [False, True])
@virtual
async def test_going_back_to_a_place_keeps_the_commits_that_a_recovery_lacked(is_diverged, caplog):
    with World() as world:
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        if is_diverged:  # the backup is then further on than the move, in another history
            [b] = await idle(world, "b")
            earlier = dict(world.bucket.objects)
            for number in range(10):
                await a.db.put("lost", number)
        await a.run(a.db.backup(BACKUP, endpoint=FAR))
        if is_diverged:
            await asyncio.sleep(5)
            a, world.bucket.objects = b, earlier
        await a.db.put("later", SECRET)
        await a.run(a.db.move(NEW, endpoint=FAR))
        world.bucket.place(NEW, FAR).objects.clear()
        await recover_to(await start_at(world, "k", BACKUP, FAR, follow=False), NEW, force=True)
        lacked, c = holding(world.bucket), await start_at(world, "c", NEW, FAR)
        await c.run(c.db.move(HOME, endpoint=world.bucket.endpoint))
        assert lacked and set(lacked) <= set(holding(world.bucket))
        assert "gc --keep-history 0" in caplog.text


@pytest.mark.parametrize("is_erased", [True, False])
@virtual
async def test_a_move_back_to_a_place_that_a_recovery_closed_drops_only_what_was_erased(is_erased):
    with World() as world:
        a = await recovered_away(world)
        await a.run(erase(a.db) if is_erased else a.db.delete("token"))
        world.bucket.place(NEW).delete("head")
        await recover_to(a, None)
        await a.run(a.db.move(HOME))
        assert bool(holding(world.bucket)) != is_erased
        await (await start_at(world, "c", HOME)).db.verify(bucket=True)


@pytest.mark.parametrize("is_erased", [True, False])
@virtual
async def test_what_a_recovery_left_at_a_place_stays_there_unless_the_store_was_erased_since(is_erased):
    with World() as world:
        a, _ = await backed_up(world)
        await asyncio.sleep(5)
        left, place = set(world.bucket.keys("lineages/")) - {"lineages/anchor"}, world.bucket.place(NEW)
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.run(a.db.move(NEW))
        await a.run(erase(a.db) if is_erased else a.db.delete("token"))
        place.delete("head")
        await recover_to(a := await start_at(world, "a", NEW, follow=False), None)
        await a.run(a.db.move(HOME))
        assert not holding(world.bucket) if is_erased else left <= set(world.bucket.keys("lineages/"))
        await (await start_at(world, "c", HOME)).db.verify(bucket=True)


@virtual
async def test_an_erasure_reaches_a_recovery_that_was_rolled_back_before_any_write():
    with World() as world:
        a, b = await rolled_back(world)
        before = world.bucket.read("head")
        await recover_to(a, None)
        roll_back_unnoticed(world.bucket, before)
        await asyncio.sleep(610)
        await b.run(erase(b.db))
        assert not holding(world.bucket)


@pytest.mark.parametrize("left_by", ["move", "recovery"])
@virtual
async def test_a_rival_recovery_is_not_taken_for_a_collection(left_by, caplog):
    with World() as world:
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        await a.run(a.db.backup(BACKUP, endpoint=FAR))
        if left_by == "move":
            world.bucket.delete("head")
            await recover_to(a, None)
        await a.db.put("later", SECRET)
        await asyncio.sleep(5)
        if left_by == "move":
            await a.run(a.db.move(NEW, endpoint=FAR))
        else:
            world.bucket.delete("head")
            await recover_to(a, NEW, endpoint=FAR)
        world.bucket.place(NEW, FAR).objects.clear()
        await asyncio.sleep(5)
        await recover_to(await start_at(world, "k", BACKUP, FAR, follow=False), NEW, force=True)
        lacked, c = holding(world.bucket), await start_at(world, "c", NEW, FAR)
        await fill(c.db, 20)
        await c.run(c.db.move(HOME, endpoint=world.bucket.endpoint))
        assert lacked and set(lacked) <= set(holding(world.bucket))
        assert "gc --keep-history 0" in caplog.text


@virtual
async def test_going_back_to_a_place_drops_what_was_erased_though_the_trail_is_lost():
    with World() as world:
        (a, _), place = await backed_up(world), world.bucket.place(NEW)
        await a.run(a.db.move(NEW))
        await a.run(erase(a.db))
        place.delete("head")
        await recover_to(a := await start_at(world, "a", NEW, follow=False), None)
        place.objects.clear()
        await recover_to(a, THIRD)
        mover = await start_at(world, "mover", THIRD)
        await mover.run(mover.db.move(HOME))
        assert not holding(world.bucket)
        await (await start_at(world, "c", HOME)).db.verify(bucket=True)


@pytest.mark.parametrize("is_head_lost", [False, True])
@pytest.mark.parametrize("is_erased", [False, True])
@virtual
async def test_a_recovery_after_a_rollback_drops_only_what_was_erased_since(is_erased, is_head_lost):
    with World() as world:
        a, _ = await backed_up(world)
        await asyncio.sleep(5)
        earlier = dict(world.bucket.objects)
        await a.run(erase(a.db) if is_erased else a.db.delete("token"))
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        if is_head_lost:
            world.bucket.delete("head")
        await recover_to(a, None)
        assert bool(holding(world.bucket)) != is_erased
        assert list(await joined_records(world)) == ["kept"]


@virtual
async def test_a_recovery_drops_what_an_earlier_try_uploaded_before_an_erasure():
    with World() as world:
        (a, _), place = await backed_up(world), world.bucket.place(NEW)
        failing = place.inject("internal", "PUT", "head", when=lambda _: "head" in place.objects)
        with pytest.raises(OutcomeUnknown):
            await recover_to(a, NEW, force=True, timeout=3)
        place.heal(failing)
        await a.run(erase(a.db))
        world.bucket.objects.clear()
        assert holding(place)
        await recover_to(a, NEW)
        assert not holding(place)


@virtual
async def test_a_recovery_in_place_keeps_the_history_since_an_erasure():
    with World() as world:
        a, _ = await backed_up(world)
        await a.run(erase(a.db))
        await fill(a.db, 3)
        await asyncio.sleep(5)
        before = set(world.bucket.keys("lineages/"))
        world.bucket.delete("head")
        assert "erased" not in (await recover_to(a, None)).finding.lower()
        assert before <= set(world.bucket.keys("lineages/"))


async def cut_off_erasure(world, a):
    await a.db.put("token", 1)
    failing = world.bucket.inject("internal", "DELETE", "lineages/")
    with pytest.raises(Unfinished):
        await a.run(erase(a.db))
    world.bucket.heal(failing)


@virtual
async def test_an_earlier_erasure_that_was_cut_off_takes_no_commit_that_a_recovery_lacked(caplog):
    with World() as world:
        [a] = await idle(world, "a")
        await cut_off_erasure(world, a)
        await a.run(a.db.backup(BACKUP, endpoint=FAR))
        await a.db.put("later", SECRET)
        await a.run(a.db.move(NEW, endpoint=FAR))
        world.bucket.place(NEW, FAR).objects.clear()
        await recover_to(await start_at(world, "k", BACKUP, FAR, follow=False), NEW, force=True)
        lacked, c = holding(world.bucket), await start_at(world, "c", NEW, FAR)
        await c.run(c.db.move(HOME, endpoint=world.bucket.endpoint))
        assert lacked and set(lacked) <= set(holding(world.bucket))
        assert "gc --keep-history 0" in caplog.text


@virtual
async def test_a_second_recovery_keeps_the_commits_that_the_first_discarded():
    with World() as world:
        a, b = await idle(world, "a", "b")
        await a.db.put("token", 1)
        await asyncio.sleep(5)
        earlier = dict(world.bucket.objects)
        await a.run(erase(a.db))
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await b.db.put("discarded", SECRET)
        await asyncio.sleep(5)
        await recover_to(a, None, discard=True)
        discarded, a = holding(world.bucket), await start_at(world, "a", HOME, follow=False)
        await asyncio.sleep(5)
        world.bucket.place(HOME).delete("head")
        assert "gc --keep-history 0" in (await recover_to(a, None)).finding
        assert discarded and set(discarded) <= set(holding(world.bucket))


@virtual
async def test_a_recovery_in_place_keeps_the_history_since_an_erasure_that_kept_an_imports_snapshot():
    with World() as world:
        a, b = await idle(world, "a", "b")
        await fill(a.db, 3)
        uploading = world.bucket.inject("hold", "PUT", "lineages/", client="a", when=lambda key: "/snapshots/" in key)
        importing = asyncio.ensure_future(bulk_import(a.db, {f"row/{n}": n for n in range(100)}))
        await uploading.reached()
        await b.db.snapshot()  # so the import's is named by an earlier round than its own
        world.bucket.heal()
        await importing
        await a.run(a.db.gc(keep_history=0))
        await fill(a.db, 3)
        await asyncio.sleep(5)
        before = set(world.bucket.keys("lineages/"))
        world.bucket.delete("head")
        assert "erased" not in (await recover_to(a, None)).finding.lower()
        assert before <= set(world.bucket.keys("lineages/"))


@virtual
async def test_a_checkout_from_before_an_erasure_follows_a_recovery_elsewhere_with_no_kept_copy():
    with World() as world:
        a, behind = await idle(world, "a", "behind")
        await behind.db.put("token", SECRET)
        await a.run(erase(a.db))
        world.bucket.delete("head")
        await recover_to(a, NEW)
        await behind.db.sync()
        assert not list(behind.machine.path.rglob("kept/*"))
