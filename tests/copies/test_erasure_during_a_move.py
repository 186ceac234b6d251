"""What is erased while a move is copying does not stay at the new place."""

import asyncio

import pytest
from support.erasures import SECRET, erase, holding, holds_secret
from support.job_outputs import outputs, run_job
from support.lost_heads import idle
from support.places import FAR, open_places, start_at
from support.upkeep import fill, head_of, records, standing_still, until

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

NEW = "s3://virtual/new"


@pytest.mark.parametrize("is_resumed", [False, True])
@virtual
async def test_the_new_place_drops_what_was_erased_after_it_was_copied(is_resumed):
    with World() as world:
        a, mover = await idle(world, "a", "mover")
        await a.db.put("token", SECRET)
        await a.db.put("kept", 1)
        await a.db.snapshot()
        place = world.bucket.place(NEW)
        held = world.bucket.inject("hold", "LIST", "inbox/", count=1, when=lambda _: bool(holding(place)))
        moving = mover.spawn(mover.db.move(NEW))
        await held.reached()
        with standing_still(mover):
            await a.run(erase(a.db))
        expected = await records(a.db)
        held.release()
        if is_resumed:
            world.bucket.on_write = lambda key, _: key == "head" and mover.crash()
            await until(lambda: mover.crashed)
            await asyncio.sleep(1)
            world.bucket.on_write, moving = None, a.spawn(a.db.move(NEW))
        await moving
        assert not holding(place)
        joined = (await start_at(world, "c", NEW)).db
        assert await records(joined) == expected
        await joined.verify(bucket=True)


@virtual
async def test_the_new_place_drops_what_a_pass_that_an_erasure_overtook_had_copied():
    with World() as world:
        a, mover = await idle(world, "a", "mover")
        await a.db.put("token", SECRET)
        while not head_of(world).index.segments:
            await fill(a.db, 50)
        await a.db.snapshot()
        place = world.bucket.place(NEW)
        held = world.bucket.inject("hold", "GET", "lineages/", client="mover", when=lambda key: "/parts/" in key)
        moving = mover.spawn(mover.db.move(NEW))
        await held.reached()
        assert holding(place)
        await a.run(erase(a.db))
        world.bucket.heal()
        await moving
        assert not holding(place)
        await (await start_at(world, "c", NEW)).db.verify(bucket=True)


@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_the_new_place_drops_the_output_of_a_job_that_was_deleted_after_it_was_copied(endpoint):
    with World() as world:
        a, mover = await idle(world, "a", "mover")
        await run_job(world, "deleted")
        deleted = outputs(world.bucket)
        await run_job(world, "kept")
        kept, place = outputs(world.bucket).keys() - deleted, world.bucket.place(NEW, endpoint)
        held = world.bucket.inject("hold", "LIST", "inbox/", count=1, when=lambda _: bool(outputs(place)))
        moving = mover.spawn(mover.db.move(NEW, endpoint=endpoint))
        await held.reached()
        await a.run(a.db.jobs.delete("deleted"))
        held.release()
        await moving
        assert deleted and kept and outputs(place).keys() == kept


@virtual
async def test_a_move_that_is_run_again_in_a_diverged_checkout_deletes_no_output():
    with World() as world:
        diverged, mover = await idle(world, "diverged", "mover")
        earlier = dict(world.bucket.objects)
        for number in range(20):
            await diverged.db.put("lost", number)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await run_job(world, "kept")
        await mover.run(mover.db.move(NEW, endpoint=FAR))
        await diverged.run(diverged.db.move(NEW, endpoint=FAR))
        assert outputs(world.bucket.place(NEW, FAR)) == outputs(world.bucket) != {}


def die_as_the_new_place_opens(world, mover):
    world.bucket.place(NEW).on_write = lambda key, _: key == "head" and open_places(world) == [NEW] and mover.crash()


@virtual
async def test_a_mover_that_is_killed_leaves_nothing_that_was_erased_during_the_move():
    with World() as world:
        a, mover = await idle(world, "a", "mover")
        await run_job(world, "deleted")
        await a.db.put("token", SECRET)
        await a.db.snapshot()
        new = world.bucket.place(NEW)
        copied = world.bucket.inject("hold", "LIST", "inbox/", count=1, when=lambda _: bool(holding(new)))
        moving = mover.spawn(mover.db.move(NEW))
        await copied.reached()
        assert outputs(new)
        await a.run(a.db.jobs.delete("deleted"))
        with standing_still(mover):
            await a.run(erase(a.db))
        die_as_the_new_place_opens(world, mover)
        copied.release()
        await asyncio.wait([moving], timeout=60)
        assert open_places(world) == [NEW] and mover.crashed
        assert not holding(new) and not outputs(new)
        await (await start_at(world, "c", NEW)).db.verify(bucket=True)


@virtual
async def test_after_the_upgrade_any_checkouts_erasure_empties_an_address_that_an_older_release_left(monkeypatch):
    with World() as world:
        [mover] = await idle(world, "mover")
        await mover.db.put("token", SECRET)
        with monkeypatch.context() as older_release:
            older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
            die_as_the_new_place_opens(world, mover)  # which leaves the address as that release did
            await asyncio.wait([mover.spawn(mover.db.move(NEW))], timeout=60)
        await (await start_at(world, "upgrader", NEW)).db.upgrade()
        assert holds_secret(world.bucket.read("head"))
        await erase((await start_at(world, "b", NEW)).db)
        assert not holds_secret(world.bucket.read("head"))
