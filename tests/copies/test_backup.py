"""`backup`, and starting again from one with `recover --to`."""

import asyncio
from collections import Counter
from itertools import count

import pytest
from copies.backed_up_stores import history, killed_at, varied
from support.places import BACKUP, FAR, HOME, NEW, THIRD, contents, copy_by_hand, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, UNASKED, Scribbler, bulk_import, fill, lose_spares, records

from bucketlog import Conflict, Corrupt, Error, InvalidInput, JoinRefused, LeaseHeld, NotLive, Unavailable
from bucketlog.history.outputs import wrap_chunk
from bucketlog.protocol import names
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("url, endpoint", [(BACKUP, None), (HOME, FAR)])
@virtual
async def test_a_backup_has_the_records_history_and_jobs_and_takes_no_write(url, endpoint):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await varied(a.db)
        await a.db._checkout._writer.rounds.builder.sealer.wait(None)  # the last put may have begun a segment
        output = f"output/{'0' * 32}/{7:015d}/end"
        world.bucket.write(output, b"{}")
        world.bucket.write(names.BELL, b"a post")
        await asyncio.sleep(1)  # for the last write's spare
        before, made = contents(world.bucket), await a.db.backup(url, endpoint=endpoint)
        assert contents(world.bucket) == before and made.commit == a.db.position.commit
        place, b = world.bucket.place(url, endpoint), await start_at(world, "b", url, endpoint)
        assert await records(b.db) == await records(a.db) and await history(b.db) == await history(a.db)
        assert [job.id for job in await b.db.jobs.list()] == ["one"]
        assert place.read(output) == b"{}" and not place.keys("inbox/") and len(open_places(world)) == 1
        await b.db.verify(bucket=True)
        with pytest.raises(NotLive, match="a backup"):
            await b.db.put("k", 1)


@virtual
async def test_a_later_backup_sends_only_what_is_new_and_forgets_what_the_store_has():
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await varied(a.db)
        first = await a.db.backup(BACKUP)
        await a.db.put("k", 1)
        await asyncio.sleep(2)
        await a.db.backup(BACKUP)
        world.bucket.requests.clear()
        assert (await a.db.backup(BACKUP)).objects == 0 and first.objects > 15
        assert not [sent for sent in world.bucket.requests if sent.method == "PUT"]
        reads = Counter(sent.key for sent in world.bucket.requests if "/parts/" in sent.key)
        assert set(reads.values()) == {1}  # to check the backup's own, and none of the store's
        b = await start_at(world, "b", BACKUP)
        await a.db.delete("attached")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        assert (await a.db.backup(BACKUP, follow_erasures=True)).deleted_objects > 5
        assert set(place.keys("lineages/")) <= set(world.bucket.keys()) and place.read(names.TRAIL)
        assert await records(b.db) == await records(a.db)
        await b.db.verify(bucket=True)


@virtual
async def test_a_backup_copies_many_objects_at_a_time():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        for n in range(200):
            await a.db.put(f"k/{n}", "x" * 5000)
        world.bucket.distances_s["a"], began = 1, true_time()  # so that seconds count round trips
        assert (await a.db.backup(BACKUP)).objects > 200 and true_time() - began < 70


@pytest.mark.parametrize("harm", ["damaged", "deleted"])
@pytest.mark.parametrize("folder", ["parts", "segments", "attachments", "snapshots"])
@virtual
async def test_the_next_backup_mends_the_copy(folder, harm):
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await varied(a.db)
        await a.db.backup(BACKUP)
        key = next(key for key in place.keys("lineages/") if f"/{folder}/" in key)
        place.delete(key) if harm == "deleted" else place.write(key, place.read(key)[::-1])
        assert (await a.db.backup(BACKUP)).objects == 1 and place.read(key) == world.bucket.read(key)


@pytest.mark.parametrize("errand", ["backup", "move"])
@pytest.mark.parametrize("folder", ["parts", "segments", "attachments", "snapshots", "output"])
@virtual
async def test_an_object_that_has_rotted_under_its_old_date_and_etag_is_sent_again(folder, errand):
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await varied(a.db)
        world.bucket.write(f"output/{'0' * 32}/{10**6:015d}/000000", wrap_chunk(b"output"))
        for _ in range(2):
            await a.db.backup(BACKUP)
            await asyncio.sleep(2)
            await a.db.put("later", 1)
        key = next(key for key in place.keys("") if f"{folder}/" in key)
        place.objects[key] = place.objects[key]._replace(body=place.read(key)[::-1])
        await getattr(a.db, errand)(BACKUP)
        assert place.read(key) == world.bucket.read(key)


@pytest.mark.parametrize("drill, endpoint", [(THIRD, None), (HOME, FAR)])
@virtual
async def test_a_rehearsal_takes_over_neither_the_backup_nor_a_forwarding_address(drill, endpoint):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 5)
        await a.db.move(NEW)
        await a.db.move(HOME)
        await a.db.backup(BACKUP)
        await recover_to(await start_at(world, "b", BACKUP, follow=False), drill, endpoint=endpoint, force=True)
        db = (await start_at(world, "drill", drill, endpoint)).db
        await db.put("rehearsal", 1)
        await db.snapshot()
        await db.gc(keep_history=0)
        before = [contents(world.bucket.place(url)) for url in (BACKUP, NEW)]
        for errand, url in (db.backup, BACKUP), (db.move, BACKUP), (db.move, NEW):
            with pytest.raises(JoinRefused):
                await errand(url, endpoint=a.bucket.endpoint)
        assert [contents(world.bucket.place(url)) for url in (BACKUP, NEW)] == before


@pytest.mark.parametrize("where", ["in the store", "as it is stored"])
@virtual
async def test_damage_fails_a_backup_and_leaves_the_last_one_whole(where):
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await fill(a.db, 30)
        expected, _ = await records(a.db), await a.db.backup(BACKUP)
        await bulk_import(a.db, {"i": 1})

        def damage(place, key):
            if "/parts/" in key:
                place.objects[key] = place.objects[key]._replace(body=b"rubbish")

        if where == "in the store":
            for key in world.bucket.keys("lineages/"):
                damage(world.bucket, key)
        else:
            place.on_write = lambda key, _: damage(place, key)
        with pytest.raises(Corrupt):
            await a.db.backup(BACKUP)
        assert await records((await start_at(world, "b", BACKUP)).db) == expected


@virtual
async def test_backups_race_writers_upkeep_and_one_another():
    with World(tuning=UNASKED) as world:
        a, b, c = [await world.start(name) for name in "abc"]
        await a.db.gc(keep_history=3, remember=True)
        writer = Scribbler(a, "w/", keys=200)
        for round in range(8):
            await asyncio.sleep(4)
            saved = max(commit for _, commit in writer.saved.values())
            made = await asyncio.gather(b.db.backup(BACKUP), c.db.backup(BACKUP))
            reader = await start_at(world, f"reader{round}", BACKUP, follow=False)
            assert (await reader.db.verify(bucket=True)).commit >= min(each.commit for each in made) >= saved
        await writer.stop()


@virtual
async def test_a_backup_overwrites_nothing_but_an_earlier_state_of_its_store():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 20)
        earlier = dict(world.bucket.objects)
        other = world.machine("other").new_node()
        other.bucket = world.bucket.place(NEW).client("other")
        await other.run(other.init())
        copy_by_hand(world.bucket, world.bucket.place(THIRD)).delete("head")
        world.bucket.place(HOME, FAR).objects = world.bucket.place("s3://alias/store").objects = world.bucket.objects
        await fill(a.db, 5)
        await a.db.backup(BACKUP)
        world.bucket.objects.clear()
        world.bucket.objects.update(earlier)
        b, before = await world.start("b"), [contents(place) for place in world.bucket.places.values()]
        for url, endpoint, holds in [
            (HOME, None, "a store that takes writes"),
            (HOME, FAR, "a store that takes writes"),
            ("s3://alias/store", None, "a store that takes writes"),
            (NEW, None, "another store"),
            (THIRD, None, "the remains of a store"),
            (BACKUP, None, "commits up to 25"),
        ]:
            with pytest.raises(JoinRefused, match=holds):
                await b.db.backup(url, endpoint=endpoint)
        for url in "", None, 5:
            with pytest.raises(InvalidInput):
                await b.db.backup(url)
        assert [contents(place) for place in world.bucket.places.values()] == before


@pytest.mark.parametrize("source", ["backup", "checkout behind", "checkout ahead"])
@pytest.mark.parametrize("loss", ["emptied", "head lost"])
@virtual
async def test_a_store_starts_again_elsewhere_and_repeats_no_generation(loss, source):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await world.start("a", follow=False), await world.start("behind", follow=False)
        await a.db.gc(keep_history=1234, remember=True)
        await varied(a.db)
        states = {"checkout behind": await records(behind.db)}
        await fill(a.db, 3, prefix="backed up")
        states["backup"], _ = await records(a.db), await a.db.backup(BACKUP)
        async with a.db.lease("x", ttl=3) as lease:
            await a.db.put("after", 1)
        states["checkout ahead"] = await records(a.db)
        await lose_spares(world)
        world.bucket.objects.clear() if loss == "emptied" else world.bucket.delete("head")
        node = {"checkout behind": behind, "checkout ahead": a}.get(source) or await start_at(world, "b", BACKUP)
        before = [contents(place) for place in (world.bucket, world.bucket.place(NEW))]
        await recover_to(node, NEW, dry_run=True)
        assert [contents(place) for place in (world.bucket, world.bucket.place(NEW))] == before
        await recover_to(node, NEW)
        fresh = await start_at(world, "fresh", NEW)
        least = states[source]
        assert least.items() <= (await records(fresh.db)).items() <= states["checkout ahead"].items()
        assert open_places(world) == [NEW] and [job.id for job in await fresh.db.jobs.list()] == ["one"]
        with pytest.raises(LeaseHeld):
            async with fresh.db.lease("x", ttl=3):
                pass
        async with fresh.db.lease("x", ttl=3, wait=None) as later:
            assert later.generation > lease.generation
        await behind.db.put("followed", 1)
        assert (await records(fresh.db))["followed"]
        with pytest.raises(Conflict, match="healthy"):
            await recover_to(fresh, NEW)


@virtual
async def test_a_store_that_is_live_is_not_recovered_elsewhere():
    with World(tuning=ON_REQUEST) as world:
        a, stale = await world.start("a"), await world.start("stale", follow=False)
        await fill(a.db, 5)
        await a.db.backup(BACKUP)
        await a.db.move(NEW)
        for node in a, stale, await start_at(world, "b", BACKUP):
            with pytest.raises(Conflict, match="healthy"):
                await recover_to(node, THIRD)
        assert open_places(world) == [NEW]


@virtual
async def test_a_rolled_back_store_is_closed_before_its_successor_opens():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 5)
        earlier = dict(world.bucket.objects)
        await fill(a.db, 5)
        world.bucket.objects = earlier
        seen = []
        world.bucket.place(NEW).on_write = lambda *_: seen.append(len(open_places(world)))
        assert "is closed" in (await recover_to(a, NEW)).finding
        assert max(seen) == 1 and open_places(world) == [NEW]
        assert await records((await world.start("b")).db) == await records(a.db)


@pytest.mark.parametrize("delay_s", [n / 20 for n in range(12)])
@virtual
async def test_of_two_recoveries_to_different_places_at_most_one_opens(delay_s):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await fill(a.db, 5)
        world.bucket.delete("head")
        first = asyncio.create_task(recover_to(a, NEW))
        await asyncio.sleep(delay_s * 3)
        endings = await asyncio.gather(first, recover_to(b, THIRD), return_exceptions=True)
        assert all(isinstance(ending, Error) for ending in endings if isinstance(ending, Exception))
        assert len(open_places(world)) == 1


def test_a_backup_that_is_killed_at_any_step_is_finished_by_the_next():
    @virtual
    async def attempt(puts):
        with World(tuning=ON_REQUEST) as world:
            a = await world.start("a")
            await varied(a.db)
            doomed = await world.start("a", follow=False)
            was_killed = await killed_at(world, doomed, doomed.db.backup(BACKUP), puts)
            try:
                assert await records((await start_at(world, "early", BACKUP)).db) == await records(a.db)
            except Unavailable:
                assert was_killed
            await a.db.backup(BACKUP)
            b = await start_at(world, "b", BACKUP)
            assert await records(b.db) == await records(a.db) and await b.db.verify(bucket=True)
            return was_killed

    assert next(puts for puts in count(0, 3) if not attempt(puts)) > 20


@pytest.mark.parametrize("folder", ["parts", "output"])
@virtual
async def test_an_object_that_the_server_no_longer_gives_is_sent_again(folder):
    with World(tuning=ON_REQUEST) as world:
        a, place = await world.start("a"), world.bucket.place(BACKUP)
        await varied(a.db)
        world.bucket.write(f"output/{'0' * 32}/{10**6:015d}/000000", wrap_chunk(b"output"))
        await a.db.backup(BACKUP)
        key, place.faults = next(key for key in place.keys("") if f"{folder}/" in key), []
        place.inject("internal", "GET", key)
        place.on_write = lambda written, _: written == key and place.heal()
        assert (await a.db.backup(BACKUP)).objects == 1
