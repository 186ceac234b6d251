"""An import or a rewind that changes a small share of the store costs only that share."""

import asyncio
from collections import Counter
from contextlib import contextmanager, suppress
from itertools import count
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, Scribbler, bulk_import, fill, head_of, joined_records, records, recover

from bucketlog import Conflict
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

SCATTERED = {f"k/{n:04d}{'+' * (n % 2)}": n for n in range(0, 1000, 7)}
LAYERED = replace(ON_REQUEST, layered_least_bytes=1)


async def large_store(world):
    a, chance = await world.start("a"), Random(0)
    await bulk_import(a.db, {f"k/{n:04d}": chance.randbytes(100).hex() for n in range(1000)})
    return a, head_of(world).index.snapshots[-1].size


@contextmanager
def table_bytes(world):
    """By client and method."""
    moved, kind = Counter(), type(world.bucket.client(""))

    async def get(client, key, get=kind.get, **options):
        reply = await get(client, key, **options)
        moved[client.name, "GET"] += len(reply.body) if "/parts/" in key else 0
        return reply

    async def put(client, key, body, put=kind.put, **options):
        moved[client.name, "PUT"] += len(body) * ("/parts/" in key)
        return await put(client, key, body, **options)

    with mock.patch.multiple(kind, get=get, put=put):
        yield moved


@virtual
async def test_a_scattered_import_is_a_layer_that_history_can_list_and_revert():
    with World(tuning=LAYERED) as world:
        a, size = await large_store(world)
        b = await world.start("b")
        await fill(b.db, 60, keys=1000)
        before = await records(b.db)
        with table_bytes(world) as moved:
            commit = await bulk_import(a.db, SCATTERED)
            expected = before | {key: (value, commit) for key, value in SCATTERED.items()}
            assert await records(b.db) == await records(a.db) == expected
        assert moved["a", "GET"] == 0 and 0 < moved["b", "GET"] <= moved["a", "PUT"] < size / 5
        assert await joined_records(world) == expected
        await a.db.verify(bucket=True)
        await b.db.revert(commit)
        assert {key: value for key, (value, _) in (await records(a.db)).items()} == {
            k: v for k, (v, _) in before.items()
        }


@pytest.mark.parametrize("carried_bytes", [1 << 20, 10])
@virtual
async def test_a_layered_import_keeps_what_others_write_meanwhile_and_wins_on_its_own_keys(carried_bytes):
    with World(tuning=replace(LAYERED, carried_bytes=carried_bytes), bucket=VirtualBucket(profile="s3")) as world:
        a, _ = await large_store(world)
        b, before = await world.start("b"), await records(a.db)
        world.bucket.inject("latency", "PUT", "lineages/", client="a", seconds=1)
        rivals = Scribbler(b, "k/", keys=30)
        commit = await bulk_import(a.db, SCATTERED)
        rival = await rivals.stop()
        imported = {key: (value, commit) for key, value in SCATTERED.items()}
        expected = before | rival | imported | {key: entry for key, entry in rival.items() if entry[1] > commit}
        assert len(rival) > 10 and head_of(world).index.snapshots[-1].layer_bytes
        assert await records(a.db) == await records(b.db) == await joined_records(world) == expected
        assert not (await b.db.verify()).repaired
        await a.db.verify(bucket=True)


@virtual
async def test_a_rewind_in_a_checkout_that_has_folded_reads_only_the_blocks_that_it_needs():
    with World(tuning=replace(LAYERED, fold_min_tails=1)) as world:
        a, size = await large_store(world)
        good = (await fill(a.db, 200, keys=1000))[-1]
        await a.env.offload(a.db._checkout.local.compact)
        expected = await records(a.db)
        await a.db.commit(put={"k/0501": "bad", "z": 1}, delete=["k/0999"])
        with table_bytes(world) as moved:
            await a.db.rewind(good)
        assert 0 < moved["a", "GET"] < size / 20 and moved["a", "PUT"] < size / 5
        assert await records(a.db) == await joined_records(world) == expected
        await a.db.verify(bucket=True)


@pytest.mark.parametrize("is_small", [True, False])
@virtual
async def test_a_layered_rewind_undoes_what_is_written_while_it_is_built(is_small, monkeypatch):
    monkeypatch.setattr("bucketlog.resets.replacement._MOST_LISTED_BYTES", (1 << 20) * is_small)
    with World(tuning=LAYERED, bucket=VirtualBucket(profile="s3")) as world:
        a, _ = await large_store(world)
        b, expected, good = await world.start("b"), await records(a.db), a.db.position.commit
        world.bucket.inject("latency", "PUT", "lineages/", client="a", seconds=1)
        a.env.offload_s = 0.2

        async def write():
            with suppress(Conflict):
                for n in count():
                    saved = await b.db.commit(put={f"k/{n:04d}": n, f"new/{n}": n}, delete=[f"k/{999 - n:04d}"])
                    if len(head_of(world).index.lineages) > 1:
                        return saved

        writing = b.spawn(write())
        await asyncio.sleep(1)
        rewound = await a.db.rewind(good)
        if (last := await writing) and last.commit > rewound.commit:
            await a.db.rewind(rewound.commit)
        assert await records(a.db) == await records(b.db) == await joined_records(world) == expected
        assert not (await b.db.verify()).repaired
        await a.db.verify(bucket=True)


@pytest.mark.parametrize("seed", range(6))
@virtual
async def test_any_series_of_imports_rewinds_and_snapshots_reaches_every_checkout(seed, monkeypatch, caplog):
    monkeypatch.setattr("bucketlog.resets.replacement._MOST_LISTED_BYTES", 200)
    with World(tuning=LAYERED) as world:
        (a, _), chance = await large_store(world), Random(seed)
        nodes = [a, *[await world.start(name, follow=False) for name in "bcd"]]
        past = {a.db.position.commit: await records(a.db)}
        for step in range(14):
            db, expected = chance.choice(nodes[:3]).db, past[max(past)]
            values = {f"k/{chance.randrange(1100):04d}": step for _ in range(chance.choice((2, 50)))}
            action = chance.choice(("import", "rewind", "delete"))
            if action == "import":
                commit = await bulk_import(db, values)
                past[commit] = expected | {key: (value, commit) for key, value in values.items()}
            elif action == "rewind":
                to = chance.choice(list(past))
                past[(await db.rewind(to)).commit] = past[to]
            else:
                left = {key: entry for key, entry in expected.items() if key not in values}
                past[(await db.commit(delete=list(values))).commit] = left
            if chance.random() < 0.3:
                await db.snapshot(full=chance.random() < 0.3)
        for node in nodes:
            assert await records(node.db) == past[max(past)] and not (await node.db.verify()).repaired
        assert await joined_records(world) == past[max(past)] and not caplog.records
        await a.db.verify(bucket=True)


@pytest.mark.parametrize("reset", ["import", "rewind"])
@virtual
async def test_a_layered_reset_that_is_killed_at_any_upload_is_all_there_or_not_at_all(reset):
    for skip in count():
        with World(tuning=LAYERED) as world:
            a, _ = await large_store(world)
            first, good = await records(a.db), a.db.position.commit
            await fill(a.db, 3)
            before, commit = await records(a.db), a.db.position.commit + 1
            hold = world.bucket.inject("hold_reply", "PUT", client="a", skip=skip, count=1)
            task = a.spawn(bulk_import(a.db, {"k/0500": 1}) if reset == "import" else a.db.rewind(good))
            await asyncio.wait([task, asyncio.ensure_future(hold.reached())], return_when=asyncio.FIRST_COMPLETED)
            if task.done():
                break
            a.crash()
            world.bucket.heal()
            await asyncio.sleep(1)  # a swap may be on its way
            after = before | {"k/0500": (1, commit)} if reset == "import" else first
            again = await world.start("a")
            expected = after if head_of(world).position.commit == commit else before
            assert await records(again.db) == await joined_records(world) == expected
            await again.db.verify(bucket=True)
    assert skip >= 3


@virtual
async def test_a_recovery_passes_a_layered_import_that_its_checkout_has_not_seen():
    with World(tuning=LAYERED) as world:
        a, _ = await large_store(world)
        away = await world.start("away")
        await away.db.close()
        await bulk_import(a.db, SCATTERED)
        await fill(a.db, 3)
        expected = await records(a.db)
        await a.db.close()
        world.bucket.delete("head")
        await recover(away)
        assert await joined_records(world) == expected


@virtual
async def test_a_rewind_ends_though_its_layer_takes_longer_to_upload_than_snapshots_last():
    with World(tuning=replace(LAYERED, most_layers=20)) as world:
        a, _ = await large_store(world)
        b, good, expected = await world.start("b"), a.db.position.commit, await records(a.db)
        await b.db.commit(put=SCATTERED)

        async def write_and_make_layers():
            for n in count():
                await b.db.put(f"k/{n:04d}", "later")
                with suppress(Conflict):
                    await b.db.snapshot()
                await asyncio.sleep(0.3)

        writing = b.spawn(write_and_make_layers())
        await asyncio.sleep(2)
        world.bucket.inject("latency", "PUT", client="a", seconds=2, when=lambda key: "/parts/" in key)
        await asyncio.wait_for(a.db.rewind(good), 40)
        writing.cancel()
        await asyncio.gather(writing, return_exceptions=True)
        assert await records(a.db) == await joined_records(world) == expected
        await a.db.verify(bucket=True)
