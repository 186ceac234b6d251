"""A checkout on demand gives a full one's answers, or an error."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace
from support.on_demand_stores import (
    TUNING,
    fetched_batches,
    fetches,
    is_fetch,
    on_demand,
    rows,
    scanned,
    varied_store,
)
from support.upkeep import head_of

from bucketlog import Conflict, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.checkout.fetching import Fetching
from bucketlog.local.holding import Miss
from bucketlog.local.remote_attachments import RemoteAttachment
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.request_faults import REFUSALS
from bucketlog_lab.simulation.world import World

FAILURES = [*REFUSALS, "cut_body", "html_200", "hang", "stuck_bit", "short_body"]


@pytest.mark.parametrize("keep", [[], ["flags/"], ["k/25", "k/1"], [""]])
@virtual
async def test_every_read_gives_what_a_full_checkout_gives(keep):
    with World(tuning=TUNING) as world:
        full, chance = await varied_store(world), Random(0)
        runner = await on_demand(world, keep=keep)
        for key in ["k/2001", "k/2002", "k/2003", "k/0002", "a", "z", *rows("k/", chance.sample(range(4100), 150))]:
            assert await runner.db.get(key) == await full.db.get(key)
        for _ in range(30):
            start, end = sorted(rows("k/", chance.sample(range(4100), 2)))
            options = {"start": start, "end": end, "reverse": chance.random() < 0.5, "limit": chance.choice((1, 40))}
            assert await scanned(runner.db, **options) == await scanned(full.db, **options)
        assert await scanned(runner.db) == await scanned(full.db)


@virtual
async def test_a_join_and_a_read_download_little_and_the_same_read_again_nothing():
    with World(tuning=TUNING) as world:
        await varied_store(world)
        link = world.bucket.downlinks["runner"] = Downlink(1e9)
        runner = await on_demand(world)
        assert (await runner.db.get("k/0010")).exists and not (await runner.db.get("k/0011")).exists
        assert link.carried_bytes < head_of(world).index.snapshots[-1].size / 8
        before = fetches(world, runner)
        assert (await runner.db.get("k/0010")).exists and not (await runner.db.get("k/0011")).exists
        assert fetches(world, runner) == before


@virtual
async def test_kept_records_need_no_bucket_and_the_rest_are_an_error_without_it():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, keep=["flags/"], max_staleness=None, timeout=3)
        await full.db.commit(put=rows("flags/", range(900), 9))
        await runner.db.sync()
        expected = await scanned(full.db, "flags/")
        world.bucket.inject("outage")
        for path in runner.machine.path.glob(".bucketlog/fetched/*"):
            path.unlink()
        assert await scanned(runner.db, "flags/") == expected
        assert not (await runner.db.get("flags/none")).exists
        with pytest.raises(Unavailable):
            await runner.db.get("k/0011")


@pytest.mark.parametrize("kind", FAILURES)
@virtual
async def test_a_failed_fetch_is_no_absence_no_short_scan_and_no_precondition_that_holds(kind):
    with World(tuning=replace(TUNING, fetch_ahead_bytes=1)) as world:
        full = await varied_store(world)
        runner = await on_demand(world, timeout=4)
        before = await scanned(full.db)
        fault = world.bucket.inject(kind, "GET", when=is_fetch)
        for call in (
            lambda: runner.db.get("k/0010"),
            lambda: scanned(runner.db, "k/"),
            lambda: runner.db.commit(put={"other": 1}, expect={"k/0010": 0}),
            lambda: runner.db.commit(delete_prefix=["k/001"]),
            lambda: runner.db.add("k/0010", 1),
        ):
            with pytest.raises(Unavailable):
                await call()
        world.bucket.heal(fault)
        with pytest.raises(Conflict):
            await runner.db.commit(put={"other": 1}, expect={"k/0010": 0})
        assert await scanned(runner.db) == before


@virtual
async def test_large_commits_outside_the_kept_prefixes_cost_only_their_outlines():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner, follower = await on_demand(world, keep=["flags/"]), await world.start("follower")
        links = world.bucket.downlinks = {"runner": Downlink(1e9), "follower": Downlink(1e9)}
        for batch in range(10):
            await full.db.commit(put=rows(f"tests/{batch}/", range(1000)))
            await asyncio.gather(runner.db.sync(), follower.db.sync())
        assert links["runner"].carried_bytes < 0.05 * links["follower"].carried_bytes
        assert await runner.db.get("tests/3/0500") == await full.db.get("tests/3/0500")


@virtual
async def test_a_machines_checkouts_share_what_they_fetch_and_pass_over_damage_in_it():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("third").beside(world.machine("second").beside(world.machine("first")))
        first, second, third = [await on_demand(world, name) for name in ("first", "second", "third")]
        assert await scanned(first.db) == await scanned(second.db) == await scanned(full.db)
        assert fetches(world, first) and not fetches(world, second)
        paths = sorted(first.machine.cache.glob("bucketlog-fetched/*"))
        for path, data in zip(paths, [path.read_bytes() for path in paths[1:] + paths[:1]], strict=True):
            path.write_bytes(data)
        assert await scanned(third.db) == await scanned(full.db)


@virtual
async def test_the_cache_keeps_to_its_bound_through_a_scan_of_more():
    with World(tuning=replace(TUNING, fetched_bytes=160_000)) as world:
        full = await varied_store(world)
        await full.db.commit(put=rows("more/", range(9000)))
        await full.db.snapshot(full=True)
        checkout, keys = checkout_of((await on_demand(world)).db), []
        async for batch in fetched_batches(checkout):
            keys += map(bytes.decode, batch[0])
            assert checkout.local.fetched_bytes() <= 160_000
        assert keys == [key for key, _, _ in await scanned(full.db)]
        with pytest.raises(Unavailable, match="more records at once than the cache"):
            await checkout.read(lambda view: len(list(view.scan(b"", b"\xff"))), None)


@virtual
async def test_many_keys_of_a_large_commit_do_not_each_decode_a_page(monkeypatch):
    with World(tuning=TUNING) as world:
        await varied_store(world)
        runner, values = await on_demand(world), rows("k/", range(2100, 2600), 3)
        decoded, decode = [], RemoteAttachment._page
        monkeypatch.setattr(RemoteAttachment, "_page", lambda *page: decoded.append(page) or decode(*page))
        assert all(record.exists for record in await runner.db.get_many(values))
        assert 0 < len(decoded) < len(values) / 10


@virtual
async def test_a_read_that_shares_an_older_reads_fetch_does_not_share_its_timeout():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        node = await on_demand(world, timeout=10)
        world.bucket.inject("internal", "GET", when=is_fetch)
        older = node.spawn(checkout_of(node.db)._log.fetcher.fetch(await miss_of(node, b"k/3002")))
        await asyncio.sleep(8)
        newer = node.spawn(node.db.get("k/3002"))
        with pytest.raises(Unavailable):
            await older
        world.bucket.heal()
        assert (await newer).value == (await full.db.get("k/3002")).value is not None


async def miss_of(node, key):
    with pytest.raises(Miss) as missed:
        checkout_of(node.db).local.view().get(key)
    return missed.value


def erase_pieces(node):
    """As any checkout of the machine does once history is dropped, or to make room."""
    paths = list(node.machine.cache.glob("bucketlog-fetched/*"))
    for path in paths:
        path.unlink()
    return paths


@pytest.mark.parametrize("options", [{}, {"reverse": True, "limit": 900}, {"fields": ["a"]}])
@virtual
async def test_an_awaited_scan_keeps_what_it_has_fetched_though_the_cache_loses_it(options, monkeypatch):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("runner").beside(world.machine("neighbour"))
        runner, fetch, erased = await on_demand(world), Fetching.fetch, []

        async def erase_and_fetch(fetching, miss):
            if not erased and fetches(world, runner) > 20:
                erased.extend(erase_pieces(runner))
            await fetch(fetching, miss)

        monkeypatch.setattr(Fetching, "fetch", erase_and_fetch)
        records = iter(await runner.db.scan(**options))
        assert erased and erase_pieces(runner)
        assert list(records) == list(await full.db.scan(**options))


@virtual
async def test_a_view_keeps_what_it_was_told_to_fetch_until_it_is_dropped():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("runner").beside(world.machine("neighbour"))
        runner = await on_demand(world)
        view = await runner.db.view()
        await view.fetch("k/0010", "k/3010", prefix="k/2")
        assert erase_pieces(runner)
        assert view.get_many(["k/0010", "k/3010"]) == await full.db.get_many(["k/0010", "k/3010"])
        assert list(view.scan("k/2")) == list(await full.db.scan("k/2"))
        del view
        with pytest.raises(Miss):
            list((await runner.db.view()).scan("k/2"))
