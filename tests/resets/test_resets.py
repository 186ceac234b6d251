"""Snapshots, imports and rewinds, while others write and requests fail."""

import asyncio
import itertools
from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, Scribbler, bulk_import, fill, head_of, joined_records, records, until

from bucketlog import Conflict, LeaseHeld, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

MANY = {f"k/{n:04d}": n for n in range(300)}


def part_requests(world, method, client=None):
    requests = world.bucket.requests
    return sum("/parts/" in key and verb == method and client in (None, by) for _, by, verb, key, _ in requests)


@virtual
async def test_a_snapshot_uploads_only_the_parts_that_changed():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await bulk_import(a.db, MANY)
        b = await world.start("b")
        await b.db.put("k/0150", "new")
        snapshot = await b.db.snapshot()
        assert (snapshot.records, snapshot.uploaded_parts) == (300, 1) and snapshot.parts > 10
        assert (await b.db.snapshot()).uploaded_parts == 0
        assert (await b.db.snapshot(full=True)).uploaded_parts == snapshot.parts
        assert await joined_records(world) == await records(a.db)


@virtual
async def test_a_damaged_copy_is_repaired_before_it_is_published():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await bulk_import(a.db, MANY)
        await a.db.put("k/0001", "new")
        expected = await records(a.db)
        for part in a.db._checkout.local.view().tables.parts:
            data = bytearray(part.path.read_bytes())
            data[20] ^= 1
            part.path.write_bytes(data)
        await a.db.snapshot()
        assert await joined_records(world) == expected


@virtual
async def test_a_rewind_reuses_parts_and_leaves_leases_alone():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        good = await bulk_import(a.db, MANY)
        expected = await records(b.db)
        await a.db.commit(put={"k/0001": "bad", "z": 1}, delete=["k/0299"])
        async with b.db.lease("deploy", ttl=6) as lease:
            uploads, downloads = part_requests(world, "PUT"), part_requests(world, "GET", "b")
            saved = await a.db.rewind(good)
            assert saved.commit == lease.generation + 1
            assert await records(b.db) == expected
            assert b.db.position.lineage == saved.lineage
            assert part_requests(world, "PUT") - uploads == 3  # the commit, what undoes it, and the lease
            assert part_requests(world, "GET", "b") == downloads
            with pytest.raises(LeaseHeld):
                await a.db.lease("deploy", ttl=6).__aenter__()
            await lease.put("after", 1)
        assert (await joined_records(world)).keys() == {*expected, "after"}


@pytest.mark.parametrize("carried_bytes", [1 << 20, 10])
@virtual
async def test_an_import_keeps_what_others_write_meanwhile_and_wins_on_its_own_keys(carried_bytes):
    tuning = replace(ON_REQUEST, carried_bytes=carried_bytes)
    with World(tuning=tuning, bucket=VirtualBucket(profile="s3")) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(a.db, 10, prefix="old")
        world.bucket.inject("latency", "PUT", "lineages/", client="a", seconds=1)
        others, rivals = Scribbler(b, "other/"), Scribbler(b, "k/", keys=20)
        await asyncio.sleep(0.5)
        deleting = b.spawn(b.db.delete("old/0000"))
        commit = await bulk_import(a.db, MANY)
        await deleting
        saved, rival = await others.stop(), await rivals.stop()
        imported = {key: (value, commit) for key, value in MANY.items()}
        expected = imported | saved | {key: entry for key, entry in rival.items() if entry[1] > commit}
        assert len(saved) > 10
        for found in await records(a.db), await records(b.db), await joined_records(world):
            assert {key: entry for key, entry in found.items() if not key.startswith("old/")} == expected
            assert "old/0000" not in found and "old/0007" in found
        await a.db.verify(bucket=True)


@virtual
async def test_a_rewind_gets_past_a_combiner():
    with World(tuning=ON_REQUEST, bucket=VirtualBucket(profile="s3")) as world:
        a, writers = await world.start("a"), [await world.start(f"w{n}") for n in range(8)]
        saved = {}

        async def write(db, key):
            for count in itertools.count():
                with suppress(Conflict):  # it met the rewind
                    saved[f"{key}/{count}"] = count, (await db.put(f"{key}/{count}", count)).commit
                if a.db.position.commit > 150:
                    return

        writing = [node.spawn(write(node.db, node.name)) for node in writers]
        await until(lambda: head_of(world).combining.combiner and head_of(world).position.commit > 20)
        rewound = await a.db.rewind(10)
        await asyncio.gather(*writing)
        expected = {key: entry for key, entry in saved.items() if not 10 < entry[1] < rewound.commit}
        assert await joined_records(world) == expected and len(expected) > 30


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "resent", "late_write", "hang_reply", "internal"])
@virtual
async def test_a_rewind_in_doubt_is_done_once(fault):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 5)
        world.bucket.inject(fault, "PUT", "head", count=1, seconds=0.5 if fault == "late_write" else 0)
        saved = await a.db.rewind(2)
        await asyncio.sleep(5)
        assert (saved.commit, head_of(world).position.commit, len(head_of(world).index.lineages)) == (6, 6, 2)
        assert len(await records(a.db)) == 2


@virtual
async def test_a_rewind_that_cannot_be_settled_says_so_and_outcome_settles_it():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", timeout=3)
        await fill(a.db, 5)
        hold = world.bucket.inject("hold", "PUT", "head")
        with pytest.raises(OutcomeUnknown) as raised:
            await a.db.rewind(2)
        hold.release()
        world.bucket.heal()
        await asyncio.sleep(1)
        outcome = await a.db.outcome(raised.value.id)
        assert len(await records(a.db)) == (2 if outcome.saved else 5)


@virtual
async def test_a_reset_that_cannot_upload_writes_nothing():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", timeout=3)
        world.bucket.inject("internal", "PUT", "lineages/")
        with pytest.raises(Unavailable):
            await bulk_import(a.db, MANY)
        assert head_of(world).position.round == 0


@virtual
async def test_a_reset_that_cannot_read_what_others_wrote_meanwhile_writes_nothing():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", timeout=3), await world.start("b")
        hold = world.bucket.inject("hold_reply", "PUT", client="a", count=1, when=lambda key: "/snapshots/" in key)
        importing = a.spawn(bulk_import(a.db, MANY))
        await hold.reached()
        await fill(b.db, 120, prefix="other")
        await a.db.sync()
        await a.env.offload(a.db._checkout.local.compact)
        world.bucket.inject("hang", "GET", "lineages/", client="a")
        hold.release()
        with pytest.raises(Unavailable):
            await importing
        assert head_of(world).position.commit == 120


@pytest.mark.parametrize("rival", ["collection", "import", "rewind", "lost lease"])
@virtual
async def test_an_import_that_is_paused_before_its_swap_meets(rival):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(a.db, 3, prefix="old")
        hold = world.bucket.inject("hold_reply", "PUT", client="a", count=1, when=lambda key: "/snapshots/" in key)

        async def importing():
            if rival != "lost lease":
                return await bulk_import(a.db, MANY)
            async with a.db.lease("import", ttl=3):
                return await bulk_import(a.db, MANY, fences=ambient_fences(a.db._checkout))

        task = a.spawn(importing())
        await hold.reached()
        a.pause()
        await b.db.put("meanwhile", 1)
        if rival == "collection":
            assert (await b.db.gc(keep_history=0)).objects > 10
        elif rival == "import":
            await bulk_import(b.db, {"k/0001": "first", "rival": 1})
        elif rival == "rewind":
            await b.db.rewind(1)
        else:
            await asyncio.sleep(5)
        hold.release()
        a.resume()
        if rival in ("rewind", "lost lease"):
            with pytest.raises(Conflict if rival == "rewind" else LeaseLost):
                await task
            assert "k/0001" not in await joined_records(world)
        else:
            commit = await task
            found = await joined_records(world)
            assert found["k/0001"] == (1, commit) and "meanwhile" in found and ("rival" in found) == (rival == "import")
        await b.db.verify(bucket=True)


@virtual
async def test_a_rewind_past_a_whole_new_base_borrows_the_older_ones_parts():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        good = await bulk_import(db, {f"k/{n:04d}": "good" for n in range(1000)})
        expected = await records(db)
        await bulk_import(db, dict.fromkeys(expected, "bad"))
        uploads = part_requests(world, "PUT")
        await db.rewind(good)
        assert part_requests(world, "PUT") == uploads and await joined_records(world) == expected
