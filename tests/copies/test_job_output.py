"""Jobs' shared output goes wherever the store does."""

import asyncio

import pytest
from support.job_outputs import TEXT, outputs, run_job
from support.lost_heads import lose_footprints
from support.places import BACKUP, FAR, HOME, NEW, contents, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, until

from bucketlog import Diverged, InvalidInput, JoinRefused, Unavailable, Unfinished
from bucketlog.bucket.interface import Page
from bucketlog.history.outputs import wrap_chunk
from bucketlog.jobs.output.output import folder_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("source", ["backup", "backup on another server", "store that lost its head"])
@virtual
async def test_a_recovered_store_has_its_jobs_output(source):
    with World(tuning=ON_REQUEST) as world:
        a, endpoint = await world.start("a", follow=False), FAR if "server" in source else None
        await run_job(world, "one")
        if "backup" in source:
            await a.db.backup(BACKUP, endpoint=endpoint)
            a = await start_at(world, "b", BACKUP, endpoint, follow=False)
            world.bucket.objects.clear()
        else:
            await a.db.sync()
            world.bucket.delete("head")
        await recover_to(a, NEW, force=bool(endpoint))
        assert TEXT in (await (await start_at(world, "c", NEW, endpoint)).db.jobs.show("one")).attempts[0].error


@pytest.mark.parametrize("times", [4, None])
@pytest.mark.parametrize("fault", ["missing", "corrupt_body", "stuck_bit", "short_body"])
@pytest.mark.parametrize("errand", ["backup", "move"])
@virtual
async def test_a_failed_read_of_an_output_never_passes_for_it(errand, fault, times):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await run_job(world, "one")
        world.bucket.inject(fault, "GET", "output/", count=times)
        if times is None:
            with pytest.raises(Unavailable):
                await getattr(a.db, errand)(NEW)
            assert open_places(world) == [HOME]
            world.bucket.heal()
        await getattr(a.db, errand)(NEW)
        assert outputs(world.bucket.place(NEW)) == outputs(world.bucket) != {}


@virtual
async def test_a_listing_that_ends_early_costs_a_move_no_output():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await run_job(world, "one")
        world.bucket.inject("false_end", "LIST", "output/", count=1, skip=1)  # the first is of the new place
        await a.db.move(NEW)
        assert outputs(world.bucket.place(NEW)) == outputs(world.bucket) != {}


@virtual
async def test_an_output_that_lands_at_the_old_place_after_a_move_is_sent_again():
    with World(tuning=ON_REQUEST) as world:
        a, late = await world.start("a"), world.bucket.inject("hold", "PUT", "output/")
        running = asyncio.create_task(run_job(world, "one"))
        await late.reached()
        await a.db.move(NEW)
        world.bucket.heal()
        await running
        await a.db.sync()
        assert TEXT in (await a.db.jobs.show("one")).attempts[0].error


@pytest.mark.parametrize("ending", ["returns", "fails", "is killed as it opens"])
@virtual
async def test_a_move_takes_the_output_of_a_job_that_ends_just_before_the_closing(ending):
    with World(tuning=ON_REQUEST) as world:
        a, new = await world.start("a", follow=False), world.bucket.place(NEW)
        b = await world.start("b", follow=False)
        copied = world.bucket.inject("hold", "PUT", "lineages/anchor", client="a")
        moving = a.spawn(a.db.move(NEW))
        await copied.reached()
        await run_job(world, "late")
        world.bucket.heal()
        if ending == "returns":
            await moving
        elif ending == "fails":
            new.may_write = lambda _, key: not key.startswith("output/")
            with pytest.raises(Unfinished):
                await moving
            new.may_write = None
        else:
            new.on_write = lambda key, _: key == "head" and a.crash()
            await asyncio.sleep(10)
        await b.db.move(NEW)
        assert outputs(new) == outputs(world.bucket) != {}


@virtual
async def test_a_backup_keeps_an_output_that_the_store_has_lost_for_as_long_as_its_job():
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await run_job(world, "one")
        await a.db.backup(BACKUP)
        expected = outputs(place)
        place.write(f"output/{0:032}/{1:015}/end", b"of a job that was pruned")
        for key in expected:
            world.bucket.delete(key)
        await a.db.backup(BACKUP)
        assert outputs(place) == expected != {}


@virtual
async def test_damaged_output_moves_as_it_is_and_replaces_no_sound_copy():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await run_job(world, "one")
        await a.db.backup(BACKUP)
        sound = outputs(world.bucket)
        for key, body in sound.items():
            world.bucket.write(key, body[:-1])
        await a.db.backup(BACKUP)
        await a.db.move(NEW)
        assert outputs(world.bucket.place(BACKUP)) == sound != outputs(world.bucket) == outputs(world.bucket.place(NEW))
        assert "damaged in the bucket" in (await a.db.jobs.show("one")).attempts[0].error


@virtual
async def test_a_move_onto_a_backup_drops_what_the_store_has_erased():
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await run_job(world, "one")
        await a.db.snapshot()
        await a.db.backup(BACKUP)
        erased = {*outputs(place), *(key for key in place.keys("lineages/") if "/parts/" in key)}
        await a.db.jobs.delete("one")
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        await a.db.move(BACKUP)
        assert erased and not erased & set(place.keys())


@virtual
async def test_a_recovery_from_a_backup_drops_the_output_of_a_job_that_was_deleted_since():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await run_job(world, "deleted")
        deleted = outputs(world.bucket)
        await run_job(world, "kept")
        kept = outputs(world.bucket).keys() - deleted
        await a.db.backup(BACKUP)
        await a.db.jobs.delete("deleted")
        world.bucket.delete("head")
        await recover_to(a, NEW, output_from=BACKUP)
        assert deleted and kept and outputs(world.bucket.place(NEW)).keys() == kept


@pytest.mark.parametrize("errand", ["backup", "move"])
@pytest.mark.parametrize("kind", ["false_end", "garbled_key"])
@virtual
async def test_no_copy_is_called_whole_while_every_listing_hides_an_output(kind, errand):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await run_job(world, "one")
        world.bucket.inject(kind, "LIST", "output/")
        with pytest.raises(Unavailable, match="leaves out"):
            await getattr(a.db, errand)(NEW)
        assert open_places(world) == [HOME]
        world.bucket.heal()
        await getattr(a.db, errand)(NEW)
        assert outputs(world.bucket.place(NEW)) == outputs(world.bucket) != {}


@virtual
async def test_no_recovery_is_called_whole_while_every_listing_hides_an_output(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        with monkeypatch.context() as patch:
            a = await with_hidden(world, patch, "end")
            world.bucket.delete("head")
            with pytest.raises(Unavailable, match="leaves out"):
                await recover_to(a, NEW)
        await recover_to(a, NEW)
        assert outputs(world.bucket.place(NEW)) == outputs(world.bucket) != {}


@virtual
async def test_a_hidden_chunk_is_missed_too(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a = await with_hidden(world, monkeypatch, "000000")
        with pytest.raises(Unavailable, match="leaves out"):
            await a.db.backup(BACKUP)


@virtual
async def test_a_hidden_output_whose_read_fails_is_not_taken_for_deleted(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a = await with_hidden(world, monkeypatch, "")
        world.bucket.inject("slow_down", "GET", "output/", count=4)
        with pytest.raises(Unavailable, match="leaves out"):
            await a.db.backup(BACKUP)


async def with_hidden(world, monkeypatch, suffix):
    """A checkout of a store whose listings leave out the output that ends so."""

    async def hiding(bucket, *arguments, **options):
        page = await listing(bucket, *arguments, **options)
        shown = [it for it in page.entries if not (it.key.startswith("output/") and it.key.endswith(suffix))]
        return Page(shown, page.next_token)

    a = await world.start("a", follow=False)
    await run_job(world, "one")
    await a.db.sync()
    world.bucket.write(max(outputs(world.bucket)).replace("end", "000000"), wrap_chunk(b"said"))
    listing = type(a.bucket).list
    monkeypatch.setattr(type(a.bucket), "list", hiding)
    return a


async def lose_the_store_long_after_a_backup(world):
    a = await world.start("a", follow=False)
    await run_job(world, "one")
    kept = outputs(world.bucket)
    await run_job(world, "deleted")
    await a.db.put("shared", 1)
    await a.db.backup(BACKUP)
    earlier = dict(world.bucket.objects)
    await a.db.jobs.delete("deleted")
    for n in range(300):
        await a.db.put("k", n)
    await asyncio.sleep(5)
    world.bucket.objects.clear()
    lose_footprints(a)
    return a, kept, earlier


@virtual
async def test_the_advice_to_recover_at_an_empty_prefix_keeps_a_backups_output():
    with World(tuning=ON_REQUEST) as world:
        a, kept, _ = await lose_the_store_long_after_a_backup(world)
        before = contents(world.bucket.place(BACKUP))
        with pytest.raises(JoinRefused, match=f"--output-from {BACKUP}"):
            await recover_to(a, BACKUP)
        assert "output of 1 of" in (await recover_to(a, NEW, dry_run=True)).finding
        with pytest.raises(InvalidInput, match="no backup"):
            await recover_to(a, NEW, output_from=BACKUP + "-mistyped")
        with pytest.raises(Diverged, match="would prove it is lost"):
            await recover_to(a, NEW, output_from=BACKUP)
        assert "output" not in (await recover_to(a, NEW, output_from=BACKUP, discard=True)).finding
        assert outputs(world.bucket.place(NEW)) == kept != {}
        assert contents(world.bucket.place(BACKUP)) == before


@virtual
async def test_an_erasure_drops_the_output_that_a_recovery_had_to_keep():
    with World(tuning=ON_REQUEST) as world:
        a, kept, earlier = await lose_the_store_long_after_a_backup(world)
        world.bucket.objects = earlier
        await recover_to(a, None, discard=True)
        await (await start_at(world, "c", HOME)).db.gc(keep_history=0)
        assert outputs(world.bucket) == kept != {}


@pytest.mark.parametrize("is_first", [True, False])
@virtual
async def test_a_backup_has_the_output_of_all_its_jobs_though_one_is_deleted_as_it_runs(is_first):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await run_job(world, "one")
        if not is_first:
            await a.db.backup(BACKUP)
        await a.db.snapshot()
        copying = world.bucket.inject("hold", "PUT", client="a", count=1, when=lambda key: "/parts/" in key)
        backup = a.spawn(a.db.backup(BACKUP))
        await copying.reached()
        await b.db.jobs.delete("one")
        copying.release()
        await backup
        await (await start_at(world, "c", BACKUP)).db.verify(bucket=True)


@virtual
async def test_a_recovery_in_place_deletes_erased_output_that_a_rollback_brought_back():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await run_job(world, "kept")
        kept = outputs(world.bucket)
        await run_job(world, "erased")
        earlier = dict(world.bucket.objects)
        await a.db.jobs.delete("erased")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await recover_to(a, None)
        assert outputs(world.bucket) == kept


@virtual
async def test_a_recovery_in_place_lands_though_it_may_not_delete_erased_output(caplog):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await run_job(world, "erased")
        earlier = dict(world.bucket.objects)
        await a.db.jobs.delete("erased")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        world.bucket.inject("denied", "DELETE", "output/")
        await recover_to(a, None)
        assert "output stays" in caplog.text


async def back_up_beside_deleted_jobs(world):
    """A job is deleted, and another ends, each time that it begins to copy output. Gives how often that was."""
    a, b = await world.start("a", follow=False, timeout=300), await world.start("b", follow=False)
    await run_job(world, "0")
    copying = a.spawn(a.db.backup(BACKUP))
    for number in range(12):
        look = world.bucket.inject("hold", "GET", folder_of(str(number)), client="a")
        await until(lambda look=look: look.fired or copying.done())
        if copying.done():
            break
        await run_job(world, str(number + 1))
        await b.db.jobs.delete(str(number))
        world.bucket.heal(look)
    await copying
    return number


@virtual
async def test_a_backup_ends_though_jobs_keep_being_deleted(caplog):
    with World(tuning=ON_REQUEST) as world:
        assert await back_up_beside_deleted_jobs(world) < 6
        assert "lacks the output" in caplog.text


@virtual
async def test_a_backup_is_sound_though_jobs_are_deleted_during_each_pass():
    with World() as world:
        last_deleted = str(await back_up_beside_deleted_jobs(world) - 1)
        db = (await start_at(world, "c", BACKUP)).db
        await db.verify(bucket=True)
        assert "was deleted before the backup" in "".join([part.text async for part in db.jobs.logs(last_deleted)])


@pytest.mark.parametrize("is_lost", [False, True])
@virtual
async def test_a_recovery_in_place_counts_the_output_that_a_rollback_lost(is_lost):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await run_job(world, "one")
        before = dict(world.bucket.objects)
        await run_job(world, "two")
        await a.db.sync()
        spared = {key: it for key, it in world.bucket.objects.items() if key.startswith("output/") and not is_lost}
        world.bucket.objects.clear()
        world.bucket.objects.update(before | spared)
        finding = (await recover_to(a, None)).finding
        assert ("The shared output of 1 of the jobs' attempts was not found" in finding) == is_lost
        assert "--output-from" not in finding
