"""A machine fetches each long list of a manifest once, and never takes one that it cannot read for empty."""

import pytest
from msgspec.structs import replace
from support.kept_runs import KEEP, SHORT_TAILS, asked_by, followed, make_layer, require_same, write
from support.layered_stores import newest_manifest
from support.on_demand_stores import on_demand, scanned
from support.upkeep import head_of

from bucketlog import Corrupt, Unavailable
from bucketlog.local.pieces import Piece
from bucketlog.protocol.manifest import decode_manifest, decode_root, root_pointer
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=replace(SHORT_TAILS, part_records=16)) as world:
        yield world


def manifest_reads(node):
    return sum("/snapshots/" in key for key in asked_by(node))


def newest_with_its_parts(world):
    snapshot = head_of(world).index.snapshots[-1]
    data, root = world.bucket.read(snapshot.key), Piece.at(snapshot.root)
    return snapshot.key, data, Piece.at(decode_root(data[root.offset : root.end]).lists[0])


def damage_the_list_of_parts(world):
    key, data, parts = newest_with_its_parts(world)
    world.bucket.write(key, data[: parts.offset] + bytes(parts.size) + data[parts.end :])
    return key


def empty_the_cache(node):
    for path in node.machine.path.parent.rglob("*fetched/*"):
        path.unlink()


@virtual
async def test_a_join_reads_the_manifest_in_one_request(world):
    await followed(world)
    assert head_of(world).index.snapshots[-1].root
    assert manifest_reads(await on_demand(world, "runner", follow=False)) == 1


@virtual
async def test_a_read_after_a_new_layer_fetches_only_the_root(world):
    full, laptop = await followed(world)
    await laptop.db.get("k/0010")
    await full.db.commit(put={f"flags/{number:04d}": 1 for number in range(20)})
    await laptop.db.sync()
    world.bucket.requests.clear()
    await make_layer(full)
    await laptop.db.sync()
    await laptop.db._checkout.fetching.move_on()
    link = world.bucket.downlinks["laptop"] = Downlink(1e9)
    assert (await laptop.db.get("k/0010")).exists
    assert manifest_reads(laptop) == 1
    assert link.carried_bytes < newest_with_its_parts(world)[2].size / 2


@virtual
async def test_after_an_absence_it_does_not_fetch_the_list_of_parts_again(world):
    world.tuning = replace(world.tuning, inline_max_bytes=0)
    full, laptop = await followed(world)
    await laptop.db.get("k/0010")
    for turn in range(3, 6):
        await write(full, turn)
        await make_layer(full)
    damage_the_list_of_parts(world)
    await laptop.db.sync()
    assert laptop.db._checkout.local.files.state().snapshot == head_of(world).index.snapshots[-1].key
    assert await scanned(laptop.db) == await scanned(full.db)


@pytest.mark.parametrize("fault", ["hang", "corrupt_body", "html_200", "cut_body"])
@virtual
async def test_with_the_root_but_not_its_lists_no_key_is_absent(world, fault):
    full, laptop = await followed(world, timeout=5)
    empty_the_cache(laptop)
    world.bucket.requests.clear()
    injected = world.bucket.inject(fault, "GET", when=lambda key: "/snapshots/" in key and manifest_reads(laptop) > 0)
    assert await scanned(laptop.db, KEEP[1]) == await scanned(full.db, KEEP[1])
    for key in "k/0010", "nowhere":
        with pytest.raises(Unavailable):
            await laptop.db.get(key)
    world.bucket.heal(injected)
    await require_same(full, laptop)


@virtual
async def test_a_damaged_list_is_gone_round_and_reported_and_stops_collection(world):
    full, laptop = await followed(world)
    empty_the_cache(laptop)
    key, before = damage_the_list_of_parts(world), set(world.bucket.keys("lineages/"))
    assert await scanned(laptop.db) == await scanned(full.db)
    with pytest.raises(Corrupt, match=key):
        await full.db.verify(bucket=True)
    with pytest.raises(Corrupt, match=key):
        await full.db.gc()
    assert {key for key in before if "/parts/" in key} <= set(world.bucket.keys("lineages/"))


@pytest.mark.parametrize("inline_bytes", [0, 300, 1 << 20])
@virtual
async def test_it_decodes_the_same_however_it_is_cut(world, inline_bytes):
    await followed(world)
    manifest = replace(newest_manifest(world), live_file=bytes(range(256)) * 2)
    data, store_id = manifest.encode(inline_bytes), manifest.position.store_id
    assert decode_manifest(store_id, data) == manifest
    assert bool(root_pointer(store_id, data)) == (inline_bytes < 1 << 20)
