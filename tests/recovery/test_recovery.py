"""`recover`, after the bucket has lost `head` or been rolled back; and `verify`."""

import asyncio

import pytest
from support.spares import older_put, older_store
from support.upkeep import (
    ON_REQUEST,
    bulk_import,
    fill,
    head_of,
    joined_records,
    kept_records,
    lose_spares,
    records,
    recover,
)

from bucketlog import Conflict, Corrupt, Diverged, HistoryGone, LeaseHeld, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.history.events import LineageChanged
from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import user_lease
from bucketlog.protocol.index import Configure
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("loss", ["missing", "missing and denied", "damaged", "emptied", "rolled back"])
@virtual
async def test_a_recovery_keeps_the_records_and_never_repeats_a_number(loss):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await world.start("a"), await world.start("behind", follow=False)
        await fill(a.db, 20)
        await behind.db.sync()
        backup = dict(world.bucket.objects)
        await fill(a.db, 3, prefix="later")
        expected, feed = await records(a.db), a.db.watch()
        if loss == "damaged":
            world.bucket.write("head", world.bucket.read("head")[:-5])
        elif loss.startswith("missing"):
            world.bucket.delete("head")
        else:
            world.bucket.objects.clear()
            world.bucket.objects.update(backup if loss == "rolled back" else {})
        if loss == "missing and denied":
            world.bucket.inject("denied", "GET", "head", when=lambda key: key not in world.bucket.objects)
        before = dict(world.bucket.objects)
        plan = await recover(a, dry_run=True)
        assert world.bucket.objects == before and plan.from_commit == 23 and "missing" in plan.finding
        done = await recover(a, message="oops")
        assert done.commit > 10**9 and head_of(world).position.round > 10**9 and done.abandoned_commit is None
        assert await records(a.db) == await records(behind.db) == await joined_records(world) == expected
        saved = await behind.db.put("next", 1)
        assert saved.commit == done.commit + 1
        assert await anext(feed) == LineageChanged(done.commit, done.lineage, "recover", 23)
        assert (await anext(feed)).commit == saved.commit
        assert [(entry.kind, entry.went_back_to) for entry in await a.db.log(after=23)] == [
            ("recover", 23),
            ("commit", None),
        ]
        with pytest.raises(HistoryGone):
            await anext(a.db.watch(after=22))
        await a.db.verify(bucket=True)


@virtual
async def test_a_recovery_takes_later_commits_from_the_bucket_and_others_keep_what_it_lacks():
    with World(tuning=ON_REQUEST) as world:
        ahead, old = await world.start("ahead", follow=False), await world.start("old", follow=False)
        await fill(ahead.db, 10)
        await bulk_import(ahead.db, {f"i/{n}": n for n in range(50)})
        await ahead.db.put("large", "x" * 5000)
        await ahead.db.put("undone", 1)
        await ahead.db.rewind(12)
        await fill(ahead.db, 20, prefix="later")
        while not head_of(world).unsealed()[1:]:
            await fill(ahead.db, 1)
        sealed = head_of(world).index.segments[-1].last_commit
        held = await records(ahead.db)
        expected = {key: await ahead.db.get_at(key, sealed) for key in held}
        await lose_spares(world)
        world.bucket.delete("head")
        done = await recover(old)
        assert done.from_commit == done.salvaged_commits == sealed > 20
        assert await joined_records(world) == {k: (r.value, r.version) for k, r in expected.items() if r.exists}
        for refused in ahead.db.sync(), ahead.db.put("k", 1):
            with pytest.raises(Diverged):
                await refused
        assert await kept_records(ahead) == held
        with pytest.raises(Conflict, match="already been recovered"):
            await recover(ahead)
        assert (await old.db.gc()).objects == 0  # what was left behind may still be wanted


@pytest.mark.parametrize("set_by", ["this release", "an earlier one"])
@pytest.mark.parametrize("loss", ["missing", "rolled back"])
@virtual
async def test_a_recovery_keeps_the_history_setting(loss, set_by):
    with World(tuning=ON_REQUEST) as world:
        a, reader = await world.start("a", follow=False), await world.start("reader", follow=False)
        earlier, year_s = world.bucket.read("head"), 365 * 86400
        if set_by == "this release":
            await a.db.gc(keep_history=year_s, remember=True)
        else:
            await a.db._checkout.commit(Request(edit=Configure(year_s)))
            await a.db.gc()
        await reader.db.sync()
        world.bucket.delete("head") if loss == "missing" else world.bucket.write("head", earlier)
        assert "kept for 365d" in (await recover(reader)).finding
        assert head_of(world).index.history_s == year_s


async def three_records(world, is_older):
    """Only an older format's recovery stores a notice before its swap."""
    if is_older:
        nodes = await older_store(world, "a", "b")
        older_put(world, "second")
        older_put(world, "third")
    else:
        nodes = [await world.start(name, follow=False) for name in "ab"]
        await fill(nodes[0].db, 3)
    for node in nodes:
        await node.db.sync()
    return nodes


@pytest.mark.parametrize("raced", ["notice", "swap"])
@virtual
async def test_a_recovery_that_loses_a_race_deletes_its_snapshot(raced):
    with World(tuning=ON_REQUEST) as world:
        a, b = await three_records(world, is_older=raced == "notice")
        world.bucket.delete("head")
        swaps = [world.bucket.inject("hold", "PUT", "head", client=f"{name}.2", count=1) for name in "ab"]
        recoveries = [asyncio.create_task(recover(node)) for node in (a, b)]
        for swap in swaps:
            await swap.reached()
        swaps[0].release()
        won = await recoveries[0]
        swaps[1].release()
        with pytest.raises(Conflict):
            await recoveries[1]
        uploads = [key for key in world.bucket.keys("lineages/") if "/parts/" in key or "/snapshots/" in key]
        assert {key.split("/")[1] for key in uploads} == {won.lineage}
        assert len(await joined_records(world)) == 3


@virtual
async def test_a_snapshot_bridges_collected_history():
    with World(tuning=ON_REQUEST) as world:
        a, old = await world.start("a"), await world.start("old", follow=False)
        await fill(a.db, 40)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await a.db.snapshot()  # which holds the collection's own commit
        world.bucket.delete("head")
        assert (await recover(old)).from_commit == 41
        assert await records(a.db) == await joined_records(world) != {}


@pytest.mark.parametrize("fault", [None, "missing", "denied", "html_404", "html_200", "corrupt_body", "short_body"])
@pytest.mark.parametrize("listing_lies", [False, True])
@virtual
async def test_no_failed_read_lets_a_recovery_overwrite_a_live_head(fault, listing_lies):
    with World(tuning=ON_REQUEST) as world:
        old = await world.start("old", follow=False)
        await fill((await world.start("a", follow=False)).db, 2)
        live = world.bucket.read("head")
        if fault:
            world.bucket.inject(fault, "GET", "head")
        if listing_lies:
            client = world.bucket.client
            world.bucket.client = lambda name: blind(client(name))
        with pytest.raises((Conflict, Unavailable, OutcomeUnknown)):
            await recover(old, timeout=5)
        assert world.bucket.read("head") == live


def blind(client):
    """Its listings never show `head`."""
    listed = client.list
    client.list = lambda prefix, **options: listed("nothing/" if prefix == "head" else prefix, **options)
    return client


@pytest.mark.parametrize("fault", ["lost_reply", "resent", "internal", "late_write"])
@pytest.mark.parametrize("struck", ["notice", "swap of the notice", "swap of nothing"])
@virtual
async def test_two_recoveries_in_doubt_make_one_lineage(fault, struck):
    with World(tuning=ON_REQUEST) as world:
        a, b = await three_records(world, is_older=struck != "swap of nothing")
        world.bucket.delete("head")
        skip = 2 * (struck == "swap of the notice")
        doubt = world.bucket.inject(fault, "PUT", "head", count=2, seconds=0.2, skip=skip)
        results = await asyncio.gather(recover(a), recover(b), return_exceptions=True)
        assert doubt.fired
        [won] = [result for result in results if not isinstance(result, Conflict)]
        assert head_of(world).position.lineage.hex() == won.lineage
        assert len(await records(a.db)) == len(await records(b.db)) == 3


@virtual
async def test_a_recovery_ends_every_lease_and_grants_none_until_the_cap_has_passed():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await acquire(b.db._checkout, user_lease("deploy"), 6)
        await a.db.sync()
        world.bucket.delete("head")
        done = await recover(a)
        recovered_at = a.env.now()
        with pytest.raises(LeaseLost):
            await lease.release()
        with pytest.raises(LeaseHeld):
            await acquire(a.db._checkout, user_lease("other"), 6)
        async with a.db.lease("deploy", ttl=6, wait=30) as second:
            assert second.generation > done.commit and a.env.now() - recovered_at >= ON_REQUEST.max_ttl_s


@virtual
async def test_verify_repairs_a_checkout_and_a_damaged_one_cannot_recover():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await bulk_import(a.db, {f"k/{n}": n for n in range(100)})
        expected = await records(a.db)
        assert not (await a.db.verify()).repaired
        path = a.db._checkout.local.view().tables.parts[2].path
        path.write_bytes(path.read_bytes()[::-1])
        with pytest.raises(Corrupt, match="another checkout"):
            await recover(a)
        assert (await a.db.verify()).repaired
        assert await records(a.db) == expected


@pytest.mark.parametrize("folder", ["segments", "attachments", "snapshots", "parts"])
@pytest.mark.parametrize("harm", ["deleted", "flipped"])
@virtual
async def test_verify_finds_any_harmed_object_and_its_advice_mends_the_bucket(folder, harm):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 30)
        await a.db.put("large", "x" * 5000)
        await a.db.snapshot()
        await fill(a.db, 10)
        assert (await a.db.verify(bucket=True)).objects > 5
        await lose_spares(world)
        key = next(key for key in world.bucket.keys("lineages/") if f"/{folder}/" in key)
        data = world.bucket.read(key)
        world.bucket.delete(key)
        if harm == "flipped":
            world.bucket.write(key, data[:60] + bytes([data[60] ^ 1]) + data[61:])
        with pytest.raises(Corrupt, match="The bucket has" if folder == "attachments" else key):
            await a.db.verify(bucket=True)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        await a.db.verify(bucket=True)
        assert await joined_records(world) == await records(a.db)
