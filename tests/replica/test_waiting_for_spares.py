"""Every write waits for its spare."""

import asyncio
import itertools
from contextlib import suppress
from random import Random

import pytest
from support.places import HOME, NEW, recover_to, start_at
from support.posters import posters_on_a_quick_server
from support.spares import older_put, older_store
from support.upkeep import fill, head_of, joined_records, recover

from bucketlog import Error, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.liveness import bound_s
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.scenario import simulate
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


async def is_held_up_by_its_spare(world, node):
    fault = world.bucket.inject("internal", "PUT", "lineages/")
    [ending] = await asyncio.gather(node.spawn(node.db.put("k", 1)), return_exceptions=True)
    world.bucket.heal(fault)
    return isinstance(ending, OutcomeUnknown)


@pytest.mark.parametrize("is_behind_proxy", [False, True])
@virtual
async def test_a_new_store_waits_whatever_its_server_is_called(world, is_behind_proxy):
    world.bucket.is_behind_proxy = is_behind_proxy
    await world.start("founder")
    world.bucket.is_behind_proxy = not is_behind_proxy
    other = await world.start("other", timeout=5)
    assert await is_held_up_by_its_spare(world, other)


@virtual
async def test_a_write_over_a_slow_link_takes_three_round_trips(world):
    world.bucket.is_behind_proxy = True
    a = await world.start("a")
    await a.run(fill(a.db, 2))
    world.bucket.distances_s["a"] = 1.5
    await a.run(fill(a.db, 2))
    began_at = true_time()
    await a.run(a.db.put("k", 1))
    assert true_time() - began_at < 3.5 * 1.5


@virtual
async def test_a_far_writer_that_is_outrun_while_it_checks_a_spare_is_not_starved():
    async def run_commands():
        while True:
            node = await world.start("near", follow=False)
            await node.run(node.db.put("near", 1))
            await node.run(node.db.close())

    with World(bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.is_behind_proxy = True
        far = await world.start("far", timeout=60)
        world.bucket.distances_s["far"] = 0.6
        commands = asyncio.create_task(run_commands())
        await asyncio.sleep(2)
        for _ in range(12):
            await asyncio.sleep(0.05)
            began_at = true_time()
            await far.run(far.db.put("far", 1))
            assert true_time() - began_at < bound_s(0.6, is_large=False, dead_combiners=0)
        assert commands.cancel()


@pytest.mark.parametrize("seed", range(5))
@virtual
async def test_no_saved_write_is_lost_with_head_among_busy_writers(seed):
    async def write(node):
        for n in itertools.count():
            with suppress(Error):
                await node.db.put(key := f"{node.name}/{n}", n)
                saved.append(key)

    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        operator, saved, rng = await world.start("operator", follow=False), [], Random(seed)
        spare, *nodes = [await world.start(name, follow=name != "a") for name in "abcde"]
        world.bucket.inject("internal", "PUT", "lineages/", probability=0.3)
        for node in nodes:
            node.spawn(write(node))
        for number in range(3):
            await operator.db.put("operator", number)
            await asyncio.sleep(rng.uniform(0, 2))
        for node in operator, *nodes:
            node.crash()
        await asyncio.sleep(1)
        world.bucket.delete("head")
        await recover(spare)
        assert saved and set(await joined_records(world)) >= set(saved)


@virtual
async def test_a_crowd_still_shares_rounds_when_every_spare_is_late():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.is_behind_proxy = True
        nodes = [await world.start(f"m{n}", timeout=120) for n in range(20)]
        world.bucket.inject("latency", seconds=3)
        await asyncio.gather(*(node.spawn(fill(node.db, 3, prefix=node.name)) for node in nodes))
        assert head_of(world).position.round < 30


@pytest.mark.parametrize("seed", [2, 4, 5])
def test_a_simulated_store_keeps_its_promises_through_a_disaster(seed):
    result = simulate(seed, is_versioned=True, loses_bucket=True, relocates=False)
    assert result.violations == []


@pytest.mark.parametrize("seed", [1, 2, 4])
def test_a_simulated_store_keeps_its_promises_when_a_swap_makes_head_again(seed):
    assert simulate(seed, is_like_minio=True, loses_bucket=True, relocates=False).violations == []


@pytest.mark.parametrize("seed", [72, 74])
def test_a_simulated_store_keeps_its_promises_when_a_swap_makes_a_rival_round(seed):
    assert simulate(seed, is_like_minio=True, loses_bucket=True, relocates=False).violations == []


@virtual
async def test_a_garbled_reply_does_not_pass_for_a_spare_that_is_missing(world):
    world.bucket.is_behind_proxy = True
    node = await world.start("founder")
    await node.run(node.db.put("k", 0))
    before = len(world.bucket.keys("lineages/"))
    for kind, method in ("conflict", "PUT"), ("html_200", "GET"):
        world.bucket.inject(kind, method, "lineages/", count=1, when=lambda key: "/segments/" in key)
    await node.run(node.db.put("k", 1))
    assert len(world.bucket.keys("lineages/")) == before + 1


@virtual
async def test_a_poster_reads_the_anchor_only_beside_a_spare(world):
    posters = await posters_on_a_quick_server(world)
    anchors = sum(world.bucket.count("GET", names.ANCHOR, node.name) for node in posters)
    spares = sum(world.bucket.count("GET", names.LINEAGES, node.name) for node in posters) - anchors
    assert anchors <= spares + sum(world.bucket.count("PUT", names.LINEAGES, node.name) for node in posters)
    assert anchors < 2.5 * sum(map(len, posters.values()))  # a write sees about two new rounds


@pytest.mark.parametrize("errand", ["upgrade", "recover", "recover elsewhere"])
@virtual
async def test_an_older_store_that_did_not_wait_goes_on_as_one_that_does(world, errand):
    [a] = await older_store(world, "a")
    if errand == "upgrade":
        assert (await a.db.upgrade(dry_run=True)).starts_waiting and (await a.db.upgrade()).starts_waiting
    else:
        world.bucket.delete("head")
        await recover_to(a, None if errand == "recover" else NEW)
    place = world.bucket.place(NEW if errand == "recover elsewhere" else HOME)
    b = await start_at(world, "b", place.url)
    assert (await b.db.status()).bucket.waits_for_spares
    place.inject("internal", "PUT", "lineages/")
    with pytest.raises((Unavailable, OutcomeUnknown)):
        await b.db.put("k", 1)


@virtual
async def test_the_upgrade_stores_the_spares_that_older_writers_did_not(world):
    a, behind = await older_store(world, "a", "behind")
    for key in "second", "third":
        older_put(world, key, has_spare=False)
    await a.db.upgrade()
    world.bucket.delete("head")
    await recover(behind)
    assert set(await joined_records(world)) == {"first", "second", "third"}


@virtual
async def test_a_repeated_upgrade_stores_the_spares_that_the_first_could_not(world):
    a, behind = await older_store(world, "a", "behind")
    older_put(world, "saved", has_spare=False)
    world.bucket.inject("slow_down", "PUT", "lineages/", client="a", when=lambda _: head_of(world).format > 3)
    with pytest.raises(Unfinished, match="upgrade` again"):
        await a.run(a.db.upgrade())
    a.crash()
    await (await world.start("c", follow=False)).db.upgrade()
    world.bucket.delete("head")
    await recover(behind)
    assert "saved" in await joined_records(world)
