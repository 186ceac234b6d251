"""A checkout on demand sorts the kept changes that it has followed, and does not download them again."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace
from on_demand.store_changes import CHANGES
from support.kept_runs import KEEP, SHORT_TAILS, asked_by, follow, followed, make_layer, require_same, state_of, write
from support.on_demand_stores import fetches, join_again, on_demand, rows, scanned, varied_store
from support.upkeep import head_of, recover, until

from bucketlog import Corrupt, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.local import kept_runs
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=SHORT_TAILS) as world:
        yield world


@virtual
async def test_a_follower_fetches_no_table_and_no_manifest(world):
    full, laptop = await followed(world)
    world.bucket.requests.clear()
    await follow(full, laptop, range(3, 45))
    for prefix in KEEP:
        assert await scanned(laptop.db, prefix) == await scanned(full.db, prefix)
    assert not [key for key in asked_by(laptop) if "/parts/" in key or "/snapshots/" in key]
    assert len(checkout_of(laptop.db).local.view().tables.levels) < 20
    await require_same(full, laptop)


@virtual
async def test_a_move_reads_only_the_index_of_head(world):
    world.tuning = replace(SHORT_TAILS, attachment_bytes=1 << 20, hefty_bytes=1 << 20, inline_min_bytes=20_000)
    full, laptop = await followed(world)
    await write(full, 3)
    await make_layer(full)
    await laptop.db.sync()
    link = world.bucket.downlinks["laptop"] = Downlink(1e9)
    await checkout_of(laptop.db).fetching.move_on_if_due()
    assert state_of(laptop).snapshot == head_of(world).index.snapshots[-1].key
    assert 0 < link.carried_bytes < len(world.bucket.objects["head"].body) / 2


@pytest.mark.parametrize("fault", ["hang", "corrupt_body", "html_200", "cut_body"])
@virtual
async def test_without_the_manifest_it_reads_what_it_keeps_and_refuses_the_rest(world, fault):
    full, laptop = await followed(world, timeout=5)
    injected = world.bucket.inject(fault, "GET", when=lambda key: "/snapshots/" in key)
    assert await scanned(laptop.db, "k/1") == await scanned(full.db, "k/1")
    for read in laptop.db.get("k/0010"), laptop.db.get("nowhere"), scanned(laptop.db, start="k/1990"):
        with pytest.raises(Unavailable):
            await read
    world.bucket.heal(injected)
    await require_same(full, laptop)


@virtual
async def test_after_an_absence_it_fetches_only_the_layers_that_it_missed(world):
    world.tuning = replace(SHORT_TAILS, most_layers=20, inline_max_bytes=0)
    full, laptop = await followed(world)
    followed_objects = set(world.bucket.keys("lineages/"))
    for turn in range(3, 6):
        await write(full, turn)
        await make_layer(full)
    world.bucket.requests.clear()
    await laptop.db.sync()
    tables = {key for key in asked_by(laptop) if "/parts/" in key}
    assert tables and not tables & followed_objects
    await require_same(full, laptop)
    await follow(full, laptop, range(6, 20))
    await require_same(full, laptop)


@pytest.mark.parametrize("change", CHANGES)
@virtual
async def test_it_reads_and_writes_on_after(world, change):
    full, laptop = await followed(world)
    await CHANGES[change](full)
    await full.db.sync()
    await write(full, 3)
    await make_layer(full)
    await laptop.db.put("flags/0003", 1)
    await require_same(full, laptop)
    await follow(full, laptop, range(4, 6))
    await require_same(full, laptop)
    checkout_of(full.db).local.check(thorough=True)


@virtual
async def test_an_erasure_reaches_its_runs_though_it_had_moved_to_the_new_base(world):
    full, laptop = await followed(world)
    await write(full, 3)
    await laptop.db.sync()
    await full.db.snapshot(full=True)
    await checkout_of(laptop.db).fetching.move_on()
    assert state_of(laptop).manifest and (await laptop.db.get("k/0010")).exists
    old = [*laptop.machine.path.glob(".bucketlog/shelves/*/*"), *laptop.machine.path.rglob("fetched/*")]
    await full.db.gc(keep_history=0)
    await laptop.db.sync()
    await laptop.db.close()
    await until(lambda: not any(path.exists() for path in old))


@pytest.mark.parametrize("files", ["*.pieces", "?" * 32])
@pytest.mark.parametrize("finder", ["a read", "a move", "verify"])
@virtual
async def test_damage_is_repaired(world, files, finder):
    full, laptop = await followed(world)
    damaged = list(laptop.machine.path.glob(f".bucketlog/shelves/*/{files}"))
    for path in *damaged, *laptop.machine.path.rglob("fetched/*"):
        path.write_bytes(b"damaged")
    assert damaged
    if finder == "a move":
        await follow(full, laptop, range(3, 20))
    elif finder == "verify":
        assert (await laptop.db.verify()).repaired
    await require_same(full, laptop)


@virtual
async def test_verify_finds_a_run_that_was_made_wrongly(world):
    full, laptop = await followed(world)
    with mock.patch.object(kept_runs, "_kept_changes", lambda *_: iter([])):
        await follow(full, laptop, [3])
    await follow(full, laptop, [4])
    assert (await laptop.db.verify()).repaired
    await require_same(full, laptop)


@pytest.mark.parametrize("keep", [["k/"], ["k/10"], None])
@virtual
async def test_it_joins_again_with_other_prefixes(world, keep):
    full, laptop = await followed(world)
    await join_again(laptop, keep or (), on_demand=keep is not None)
    before = fetches(world, laptop)
    assert await scanned(laptop.db, *keep or ()) == await scanned(full.db, *keep or ())
    assert fetches(world, laptop) == before
    await require_same(full, laptop)


@virtual
async def test_it_can_become_a_full_checkout_without_head(world):
    full, laptop = await followed(world)
    expected = await scanned(full.db)
    await asyncio.gather(full.db.close(), laptop.db.close())
    del world.bucket.objects["head"]
    await (helper := laptop.machine.new_node()).run(helper.join(fetch_only=True))
    await recover(laptop)
    assert await scanned((await world.start("newcomer")).db) == expected


@virtual
async def test_it_can_become_a_full_checkout_without_head_once_its_snapshot_is_collected(world):
    full = await varied_store(world)
    laptop = await on_demand(world, "laptop", ["flags/"], follow=False)
    first = head_of(world).index.snapshots[-1].key
    await full.db.snapshot()
    await full.db.sync((await laptop.db.put("flags/mine", 1)).commit)
    expected = await scanned(full.db)
    await asyncio.gather(full.db.close(), laptop.db.close())
    del world.bucket.objects["head"], world.bucket.objects[first]
    await (helper := laptop.machine.new_node()).run(helper.join(fetch_only=True))
    await recover(laptop)
    assert await scanned((await world.start("newcomer")).db) == expected


async def fetch_all(db):
    await (await db.view()).fetch(prefix="")


@pytest.mark.parametrize("read", [scanned, fetch_all])
@virtual
async def test_damage_that_is_met_while_fetching_ahead_is_repaired(world, read):
    full = await varied_store(world)
    laptop = await on_demand(world, "laptop", ["k/3"], follow=False)
    await follow(full, laptop, range(3))
    for path in laptop.machine.path.glob(".bucketlog/shelves/*/" + "?" * 32):
        path.write_bytes(b"damaged")
    with pytest.raises(Corrupt, match="read again"):
        await read(laptop.db)
    await require_same(full, laptop)


@virtual
async def test_verify_says_how_to_find_a_file_that_the_bucket_has_lost(world):
    full, laptop = await followed(world)
    world.bucket.delete(lost := state_of(laptop).snapshot)
    with pytest.raises(Unavailable, match="verify --bucket"):
        await laptop.db.verify()
    with pytest.raises(Corrupt, match=lost):
        await laptop.db.verify(bucket=True)
    await laptop.db.snapshot(full=True)
    await require_same(full, laptop)


@virtual
async def test_small_runs_are_merged_though_their_keys_only_ascend():
    with World(tuning=SHORT_TAILS) as world:
        full = await varied_store(world)
        node = await on_demand(world, keep=["new/"], follow=False)
        for number in range(40):
            for key in rows("new/", range(3 * number, 3 * number + 3)):
                await full.db.put(key, 1)
            await node.db.sync()
            await make_layer(full)
            await node.db.sync()
            await checkout_of(node.db).fetching.move_on()
            await checkout_of(node.db).fetching._log.fetcher.merge_runs()
        assert len(checkout_of(node.db).local.view().tables.runs) < 20
        assert await scanned(node.db, "new/") == await scanned(full.db, "new/")
        await node.db.verify()


@pytest.mark.parametrize("user", ["a follower", "short commands"])
@virtual
async def test_ascending_keys_leave_few_files_with_no_help(user):
    with World(tuning=SHORT_TAILS) as world:
        full = await varied_store(world)
        node, counts = await on_demand(world, keep=["new/"], follow=user == "a follower"), []
        for number in range(50):
            for third in range(3 * number, 3 * number + 3):
                await full.db.commit(put=dict.fromkeys((f"new/{third:03}/{n}" for n in range(8)), 1))
            await make_layer(full)
            await node.db.sync()
            if user == "short commands":
                await node.db.close()
                await node.open(follow=False)
            await asyncio.sleep(2)
            counts.append(len(checkout_of(node.db).local.view().tables.runs))
        assert 3 < max(counts) < 20, counts
        assert await scanned(node.db, "new/") == await scanned(full.db, "new/")
