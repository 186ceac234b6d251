"""A join tests its server and reads the store's traits while it restores, and loses no safety by that."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from support.early_joins import traits_of_an_early_join
from support.narrow_stores import OWN, busy_store
from support.scripted_server import ScriptedServer
from support.suffix_ranges import QUIRKS, with_quirk
from support.waiting import until

import bucketlog
from bucketlog import JoinRefused, NotRestored, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import BucketClient
from bucketlog.places import finding
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.store import Fault


async def store_with_a_snapshot(world):
    first = await world.start("first", follow=False)
    await first.db.put("k", 1)
    await first.db.snapshot()


@virtual
async def test_a_join_reads_head_once_and_downloads_while_both_probes_are_under_way():
    with World() as world:
        await store_with_a_snapshot(world)
        world.bucket.inject("hold", "PUT", "probe/")
        joining = (node := world.machine("new").new_node()).spawn(node.join())
        await asyncio.sleep(1)
        assert world.bucket.count("PUT", "probe/", "new") == world.bucket.count("GET", "lineages/", "new") == 2
        world.bucket.heal()
        await joining
        assert world.bucket.count("GET", "head", "new") == 1


@pytest.mark.parametrize(("reach", "reads"), [(1.1, 1), (0.5, 2)])
@virtual
async def test_a_join_leaves_out_the_sections_of_a_long_head(reach, reads, monkeypatch):
    async with busy_store() as store:
        await store.stop_writing()
        await asyncio.sleep(5)
        head, node = store.bucket.read("head"), store.world.machine("new").new_node()
        needed = len(head) - (sections_end := HeadBytes(head).header.sections_end)
        monkeypatch.setattr(finding, "_FIRST_READ_SHARE", reach * needed / node.env.tuning.inline_max_bytes)
        found = await node.run(finding.look_for_store(BucketClient(store.bucket.client("look"), node.env, 10)))
        assert sections_end > needed / 10 and found.head.body == head[sections_end:]
        await node.run(node.join(on_demand=True, keep=[OWN]))
        assert store.bucket.count("GET", "head", node.name) == reads
        await node.run(node.open())
        await store.require_right(node)


@pytest.mark.parametrize("quirk", QUIRKS)
@pytest.mark.parametrize("is_long", [False, True])
def test_a_join_needs_no_server_to_give_the_last_bytes_of_head(store, url, tmp_path, monkeypatch, quirk, is_long):
    if is_long:
        monkeypatch.setattr(finding, "_FIRST_READ_SHARE", 100 / Tuning().inline_max_bytes)
    with ScriptedServer(with_quirk(store, quirk)) as server:
        for variable in "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3":
            monkeypatch.setenv(variable, server.endpoint)
        bucketlog.init(url, tmp_path / "first")
        with bucketlog.open(tmp_path / "first") as db:
            db.put("k", 1)
        bucketlog.join(url, tmp_path / "second")
        with bucketlog.open(tmp_path / "second") as db:
            assert db.get("k").value == 1


@virtual
async def test_checkouts_that_join_together_on_one_machine_download_one_manifest():
    with World(tuning=Tuning(inline_list_bytes=1)) as world:
        await store_with_a_snapshot(world)
        host, before = world.machine("new0").with_cache(), len(world.bucket.requests)
        nodes = [each.new_node() for each in (host, *(world.machine(f"new{n}").beside(host) for n in (1, 2)))]
        await asyncio.gather(*(node.run(node.join(on_demand=True)) for node in nodes))
        assert sum("/snapshots/" in sent.key for sent in world.bucket.requests[before:]) == 1


@virtual
async def test_a_table_of_the_system_records_that_a_join_keeps_takes_one_request():
    with World() as world:
        first, random = await world.start("first", follow=False), Random(0)
        keys = sorted(SYSTEM + side + random.randbytes(40).hex().encode() for side in (b"a/", b"z/") * 7000)
        await checkout_of(first.db).commit(Request(Writes(keys, [b"1"] * len(keys))))
        await first.db.snapshot(full=True)
        [table] = [key for key in world.bucket.keys("lineages/") if "/parts/" in key]
        await world.machine("new").new_node().join(on_demand=True)
        assert len(world.bucket.read(table)) > 500_000 and world.bucket.count("GET", table, "new") == 1


@pytest.mark.parametrize(("fault", "error"), [("ignore_if_match", JoinRefused), ("internal", Unavailable)])
@virtual
async def test_a_download_that_ends_before_the_test_fails_makes_no_checkout(fault, error):
    with World() as world:
        await store_with_a_snapshot(world)
        world.bucket.inject("hang", "PUT", "probe/", count=2)
        world.bucket.inject(fault, "PUT", "probe/")
        with pytest.raises(error, match="Nothing was"):
            await (node := world.machine("new").new_node()).join()
        world.bucket.heal()
        with pytest.raises(NotRestored):
            await (await node.open(follow=False)).get("k")


@pytest.mark.parametrize("is_like_minio", [False, True])
@pytest.mark.parametrize("seed", range(6))
@virtual
async def test_either_probe_may_be_the_first_to_find_their_object_absent(seed, is_like_minio):
    with World(seed) as world:
        world.bucket.is_like_minio = is_like_minio
        assert (await (await world.start("first", follow=False)).db.put("k", 1)).commit == 1


@pytest.mark.parametrize("refused", [0, 1, 3])
def test_a_join_lists_the_traits_once_and_reads_them_until_it_is_answered(store, url, tmp_path, refused):
    bucketlog.init(url, tmp_path / "first")
    refusals = [Fault("slow_down", "GET", f"{url}/traits", count=refused)] * bool(refused)
    counters = [Fault("latency", method, f"{url}/traits", seconds=0.001) for method in ("GET", "LIST")]
    store.set_faults([*refusals, *counters])
    bucketlog.join(url, tmp_path / "second")
    with bucketlog.open(tmp_path / "second") as db:
        db.put("k", 1)
    assert store.fired()[-2:] == [1 + refused, 1]


def test_a_store_that_is_newer_than_the_read_of_its_traits_is_not_taken_to_have_none(store, url, tmp_path):
    bucketlog.init(url, tmp_path / "first")
    store.set_faults([Fault("internal", "GET", f"{url}/head")])
    store.reset_stats()
    with ThreadPoolExecutor() as pool:
        joining = pool.submit(bucketlog.join, url, tmp_path / "early", timeout=600)
        until(lambda: {200, 500} <= {row.status for row in store.stats().rows})  # the listing, and `head`
        store.write(f"{url}/traits", b'{"sse": "AES256"}')
        store.clear_faults()
        joining.result()
    with bucketlog.open(tmp_path / "early") as db:
        db.put("k", 1)
    assert json.loads((tmp_path / "early/.bucketlog/traits").read_text())[1] == {"sse": "AES256"}


@pytest.mark.parametrize("failure", ["missing", "internal", "outage"])
def test_a_listing_from_before_the_store_does_not_confirm_a_false_404_for_its_traits(store, url, tmp_path, failure):
    assert traits_of_an_early_join(store, url, tmp_path, failure) == {"sse": "AES256"}
