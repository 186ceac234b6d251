"""A join tests its server and reads the store's traits while it restores, and loses no safety by that."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.waiting import until

import bucketlog
from bucketlog import JoinRefused, NotRestored, Unavailable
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


def test_a_store_that_is_newer_than_the_read_of_its_traits_is_not_taken_to_have_none(store, url, tmp_path):
    bucketlog.init(url, tmp_path / "first")
    store.set_faults([Fault("internal", "GET", f"{url}/head")])
    store.reset_stats()
    with ThreadPoolExecutor() as pool:
        joining = pool.submit(bucketlog.join, url, tmp_path / "early", timeout=600)
        until(lambda: {200, 404} <= {row.status for row in store.stats().rows})  # the listing and the read
        store.write(f"{url}/traits", b'{"sse": "AES256"}')
        store.clear_faults()
        joining.result()
    with bucketlog.open(tmp_path / "early") as db:
        db.put("k", 1)
    assert json.loads((tmp_path / "early/.bucketlog/traits").read_text())[1] == {"sse": "AES256"}
