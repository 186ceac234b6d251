"""`head` is lost while its last round's spare is on the way, and that lands during or after a recovery."""

import asyncio
from contextlib import nullcontext, suppress

import pytest
from support.late_spares import lose_head_during_a_write, rot_the_last_spare
from support.lost_heads import idle
from support.places import FAR, HOME, NEW, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, records

from bucketlog import Conflict, Error, JoinRefused, NotLive, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

MARKS = [f"{url}/lineages/" for url in (HOME, NEW)]


@pytest.mark.parametrize("discard", [False, True])
@pytest.mark.parametrize("to", [None, HOME, NEW])
@virtual
async def test_a_recovery_does_not_go_on_without_a_write_that_was_saved_after_its_survey(to, discard):
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        upload = world.bucket.place(to or HOME).inject("hold", "PUT", client="b", when=lambda key: "/parts/" in key)
        recovering = asyncio.ensure_future(recover_to(b, to, discard=discard))
        await upload.reached()
        world.bucket.heal(spare)
        await asyncio.sleep(1)
        world.bucket.place(to or HOME).heal(upload)
        with pytest.raises(Conflict, match="again"):
            await recovering
        await recover_to(b, to)
        with suppress(OutcomeUnknown):  # its writer found no `head` when it looked again
            await writing
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first", "late"}


@virtual
async def test_a_write_whose_spare_comes_just_before_the_recoverys_head_is_not_called_saved():
    with World() as world:
        world.bucket.is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        swap = world.bucket.inject("hold", "PUT", "head", client="b")
        recovering = asyncio.ensure_future(recover_to(b, None))
        await swap.reached()
        world.bucket.heal(spare)
        await asyncio.sleep(1)
        world.bucket.heal(swap)
        await recovering
        with pytest.raises(OutcomeUnknown):
            await writing


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_a_recovery_can_be_told_to_do_without_a_spare_that_cannot_be_read(to):
    with World() as world:
        behind, _ = await rot_the_last_spare(world)
        world.bucket.delete("head")
        with pytest.raises(Unavailable, match=f"--without {HOME}/lineages/") as refusal:
            await recover_to(behind, to, discard=True)
        await recover_to(behind, to, without=[refusal.value.advice.split()[-1].rstrip("`.")])
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first"}


@virtual
async def test_a_spare_that_the_server_cannot_read_or_list_stops_writes_since_it_may_be_a_rival():
    with World() as world:
        other, _ = await rot_the_last_spare(world)
        before = world.bucket.read("head")
        with pytest.raises(Unavailable):
            await other.db.put("next", 3)
        assert world.bucket.read("head") == before


@pytest.mark.parametrize("lands_s", [0.1, 0.5, 1, 1.5, 1.9, 2.1, 2.6, 3, 3.5, 4, 5, 6, 8, 12, 20])
@pytest.mark.parametrize(("is_throttled", "without"), [(False, []), (True, []), (True, MARKS)])
@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_a_write_that_is_called_saved_is_recovered_whenever_its_spare_lands(to, is_throttled, without, lands_s):
    lacks_its_mark = is_throttled and not without
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world, after_s=0)
        if is_throttled:
            world.bucket.inject("slow_down", "PUT", client="b", when=lambda key: "/segments/" in key)
        asyncio.get_running_loop().call_later(lands_s, world.bucket.heal, spare)
        for _ in range(2):
            with suppress(Conflict, *(OutcomeUnknown, Unavailable) * lacks_its_mark):
                await recover_to(b, to, discard=is_throttled, without=without, timeout=2 if is_throttled else 30)
        [ending] = await asyncio.gather(writing, return_exceptions=True)
        if lacks_its_mark:
            world.bucket.heal()
            with suppress(Conflict):
                await recover_to(b, to)
        kept = await records((await start_at(world, "c", to or HOME)).db)
        assert "late" in kept or isinstance(ending, OutcomeUnknown)
        assert lands_s > 1.5 or not isinstance(ending, Error)


@pytest.mark.parametrize("meanwhile", ["nothing", "writes", "move"])
@virtual
async def test_a_write_whose_spare_is_late_is_saved_if_the_log_goes_on_from_it(meanwhile):
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        a, b = await idle(world, "a", "b")
        spare = world.bucket.inject("hold", "PUT", "lineages/", client="a")
        writing = a.spawn(a.db.put("late", 1))
        await spare.reached()
        if meanwhile != "nothing":
            await b.run(b.db.move(NEW) if meanwhile == "move" else b.db.put("next", 1))
        await asyncio.sleep(3)
        world.bucket.heal()
        assert (await writing).commit == 1


@virtual
async def test_a_late_spare_is_not_saved_by_a_head_that_only_has_a_higher_round():
    with World() as world:
        world.bucket.is_like_minio = True
        a, b = await idle(world, "a", "b")
        before = dict(world.bucket.objects)
        spare = world.bucket.inject("hold_reply", "PUT", "lineages/", client="a", count=1)
        writing = a.spawn(a.db.put("late", 1))
        await spare.reached()
        a.machine.freeze()
        world.bucket.objects = before
        await b.run(fill(b.db, 3))
        await asyncio.sleep(3)
        spare.release()
        a.machine.thaw()
        with pytest.raises(OutcomeUnknown):
            await writing


@virtual
async def test_a_recovery_that_finds_the_store_healthy_after_all_does_not_stop_it():
    with World() as world:
        world.bucket.is_like_minio = True
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        head = world.bucket.read("head")
        world.bucket.delete("head")
        upload = world.bucket.inject("hold", "PUT", when=lambda key: "/parts/" in key)
        recovering = asyncio.ensure_future(recover_to(a, None))
        await upload.reached()
        world.bucket.write("head", head)
        world.bucket.heal()
        with pytest.raises(Conflict, match="healthy"):
            await recovering
        await a.db.put("later", 1)


@virtual
async def test_a_recovery_that_loses_to_a_move_does_not_stop_the_store():
    with World() as world:
        world.bucket.is_like_minio = (new := world.bucket.place(NEW)).is_like_minio = True
        a, b = await idle(world, "a", "b")
        await a.db.put("first", 1)
        opening = new.inject("hold", "PUT", "head", client="a", when=lambda _: HOME not in open_places(world))
        moving = a.spawn(a.db.move(NEW))
        await opening.reached()
        swap = new.inject("hold", "PUT", "head", client="b")
        recovering = asyncio.ensure_future(recover_to(b, NEW))
        await swap.reached()
        new.heal(opening)
        await moving
        new.heal(swap)
        with pytest.raises(Conflict):
            await recovering
        await (await start_at(world, "c", NEW)).db.put("later", 1)


@virtual
async def test_a_recovery_that_loses_to_one_further_ahead_does_not_stop_the_store():
    with World() as world:
        world.bucket.is_like_minio = True
        a, b = await idle(world, "a", "b")
        await b.db.put("first", 1)
        await asyncio.sleep(5)
        await a.db.put("second", 1)
        world.bucket.objects.clear()
        swaps, recoveries = [], []
        for name, node in ("a", a), ("b", b):
            swaps.append(world.bucket.inject("hold", "PUT", "head", client=name))
            recoveries.append(asyncio.ensure_future(recover_to(node, None)))
            await swaps[-1].reached()
        world.bucket.heal(swaps[0])
        await recoveries[0]
        world.bucket.heal(swaps[1])
        with pytest.raises(Conflict):
            await recoveries[1]
        await a.db.put("later", 1)


@pytest.mark.parametrize("without", [[], MARKS])
@virtual
async def test_a_second_try_shuts_a_late_write_out_of_the_place_that_the_first_closed(without):
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        marks = world.bucket.inject("slow_down", "PUT", "lineages/", client="b", when=lambda key: "/segments/" in key)
        opening = world.bucket.inject("internal", "PUT", "head", when=lambda _: world.bucket.read("head") is not None)
        with pytest.raises(OutcomeUnknown) if without else pytest.raises(Unavailable, match="--without"):
            await recover_to(b, NEW, timeout=2, without=without)
        world.bucket.heal(marks, opening)
        await recover_to(b, NEW)
        world.bucket.heal(spare)
        with pytest.raises(OutcomeUnknown):
            await writing


@virtual
async def test_the_newest_head_takes_writes_if_it_is_put_back_after_an_interrupted_recovery():
    with World() as world:
        world.bucket.is_like_minio = True
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        head = world.bucket.read("head")
        world.bucket.delete("head")
        world.bucket.inject("internal", "PUT", "head")
        with pytest.raises(OutcomeUnknown):
            await recover_to(a, None, timeout=3)
        world.bucket.heal()
        world.bucket.write("head", head)
        assert (await a.db.put("later", 1)).commit == 2


@virtual
async def test_a_store_that_its_next_write_would_stop_is_not_called_healthy():
    with World() as world:
        world.bucket.is_like_minio = True
        a, b = await idle(world, "a", "b")
        await a.db.put("first", 1)
        await b.db.sync()
        head = world.bucket.read("head")
        world.bucket.delete("head")
        await recover_to(b, None)
        world.bucket.write("head", head)
        with pytest.raises(NotLive, match="Try any write"):
            await recover_to(a, None)
        with pytest.raises(OutcomeUnknown):
            await a.db.put("failed", 1)
        await recover_to(b, None)
        await b.db.put("later", 1)
        assert set(await records(b.db)) == {"first", "later"}


@pytest.mark.parametrize("without", [[], MARKS])
@virtual
async def test_a_write_is_not_called_saved_after_a_recovery_that_could_store_no_end_mark(without):
    with World() as world:
        world.bucket.is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        world.bucket.inject("slow_down", "PUT", client="b", when=lambda key: "/segments/" in key)
        with nullcontext() if without else pytest.raises(OutcomeUnknown, match="--without"):
            await recover_to(b, None, discard=True, timeout=2, without=without)
        world.bucket.heal(spare)
        with pytest.raises(OutcomeUnknown):
            await writing


@virtual
async def test_a_forced_recovery_in_a_moves_copy_does_not_stop_the_store_that_the_move_then_opens():
    async def kill_at(swap, node, work):
        node.spawn(work)
        await swap.reached()
        node.crash()
        new.heal(swap)

    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = (new := world.bucket.place(NEW, FAR)).is_like_minio = True
        a = await world.start("a", follow=False)
        await a.db.put("first", 1)
        opening = new.inject("hang", "PUT", "head", when=lambda _: HOME not in open_places(world))
        await kill_at(opening, a, a.db.move(NEW, endpoint=FAR))
        b = await start_at(world, "b", NEW, FAR, follow=False)
        with pytest.raises(JoinRefused, match="empty prefix"):  # its checkout cannot see that the move is under way
            await recover_to(b, NEW, force=True)
        await (await world.start("a", follow=False)).db.move(NEW, endpoint=FAR)
        db = (await start_at(world, "c", NEW, FAR)).db
        await db.put("later", 1)
        assert set(await records(db)) == {"first", "later"}
