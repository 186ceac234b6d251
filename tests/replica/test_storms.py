"""When a large fleet overloads its bucket, the combiner gets through and all others give way. Time here is virtual."""

import asyncio

import pytest
from support.counted_reads import counted_as_large, times_of

from bucketlog.api.database import checkout_of
from bucketlog.bucket.interface import Hint
from bucketlog.bucket.traits import Traits, TraitSource
from bucketlog.jobs.model import WorkControl
from bucketlog.leases.watching.election import WATCHERS
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.virtual_storms import StormyFleet


@virtual
async def test_the_log_goes_on_while_thousands_of_runners_start_and_then_leave():
    with StormyFleet(share=0.01, are_waiting=True) as fleet:
        await fleet.start()
        starting = await fleet.all_work()
        assert starting.rounds_per_s > 4 and starting.longest_gap_s < 2 and max(starting.took_s) < 12
        assert starting.requests["PUT"] < 20_000 and max(starting.visible_p99_s.values()) < 9
        reads = [it for it in fleet.bucket.requests if it.key == WATCHERS and it.client.startswith("throwaway")]
        assert len({it.client for it in reads}) < len(starting.took_s)
        leaving = await fleet.all_leave()
        assert leaving.rounds_per_s > 3 and leaving.requests["PUT"] < 40_000
        assert all(b"/rest-0/" in place for place in fleet.places_in_line())


async def combiner_and_poster(world, is_large=True):
    nodes = [await (counted_as_large(world) if is_large else world.start("owner")), await world.start("other")]
    for _ in range(5):
        await asyncio.gather(*(node.run(node.db.put("k", 1)) for node in nodes))
    combiner, poster = sorted(nodes, key=lambda node: not checkout_of(node.db).health.has_role)
    assert checkout_of(combiner.db).health.has_role
    return combiner, poster


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_combiner_keeps_its_role_while_most_of_its_reads_are_refused(seed):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        combiner, poster = await combiner_and_poster(world)
        for method in "GET", "LIST":
            world.bucket.inject("slow_down", method, probability=0.7, client=combiner.name)
        swaps, began = world.bucket.count("PUT", "head", poster.name), true_time()
        for n in range(10):
            await asyncio.gather(*(node.run(node.db.put("k", n)) for node in (combiner, poster)))
        assert true_time() - began < 15 and world.bucket.count("PUT", "head", poster.name) == swaps


@pytest.mark.parametrize("is_large", [False, True])
@virtual
async def test_a_new_write_is_heard_though_it_is_posted_with_one_that_is_decided(is_large):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        combiner, poster = await combiner_and_poster(world, is_large)
        blind = world.bucket.inject("slow_down", "GET", "head", client=poster.name)
        puts = []
        for n in range(16):
            puts += poster.spawn(poster.db.put(f"new/{n}", n)), combiner.spawn(combiner.db.put("k", n))
            await asyncio.sleep(0.1)
        await asyncio.sleep(2.2)
        assert [(await combiner.run(combiner.db.get(f"new/{n}"))).value for n in range(16)] == list(range(16))
        world.bucket.heal(blind)
        await asyncio.gather(*puts)


@virtual
async def test_one_refused_read_does_not_cost_a_cold_start_a_second():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        owner = await counted_as_large(world)
        await owner.run(owner.db.snapshot(full=True))
        node = world.machine("new").new_node()
        refusal = world.bucket.inject("slow_down", "GET", "lineages/", count=1, client=node.name)
        began, ended = await times_of(node.run(node.join(on_demand=True)))
        assert refusal.fired and ended - began < 0.7


@pytest.mark.parametrize(("count", "least_s", "most_s"), [(4, 0.5, 2), (12, 8, 30)])
@virtual
async def test_a_start_pauses_briefly_for_a_few_refusals_and_gives_way_to_many(count, least_s, most_s):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        owner = await counted_as_large(world)
        await owner.run(owner.db.snapshot(full=True))
        node = world.machine("new").new_node()
        world.bucket.inject("slow_down", "GET", f"lineages/{owner.db.position.lineage}/snap", count=count)
        began, ended = await times_of(node.run(node.join(on_demand=True, timeout=60)))
        assert least_s < ended - began < most_s


@virtual
async def test_a_process_that_keeps_being_refused_asks_about_once_a_pace():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        _, poster = await combiner_and_poster(world)
        refusal = world.bucket.inject("slow_down", "PUT", client=poster.name)
        posts, put = world.bucket.count("PUT", "inbox/0", poster.name), poster.spawn(poster.db.put("k", 2))
        await asyncio.sleep(6)
        assert world.bucket.count("PUT", "inbox/0", poster.name) - posts <= 4
        world.bucket.heal(refusal)
        await put


@virtual
async def test_a_runner_that_is_slow_to_leave_asks_for_no_seat_meanwhile():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        owner, runner, control = await counted_as_large(world), await world.start("runner"), WorkControl()
        working = runner.spawn(runner.db.work({"never": lambda job: None}, control=control))
        await asyncio.sleep(3)
        world.bucket.inject("slow_down", "PUT", client=runner.name)
        control.drain()
        async with owner.db.lease("worth watching"):
            began, ended = await times_of(working)
        assert ended - began > 8 and not world.bucket.count("GET", WATCHERS, runner.name)


@pytest.mark.parametrize("is_refused", [False, True])
@virtual
async def test_a_checkout_that_is_being_refused_leaves_without_moving_to_a_new_snapshot(is_refused):
    with World(tuning=Tuning(tail_rounds=4, upkeep_check_s=1e6)) as world:
        owner = await counted_as_large(world, follow=False)
        await (node := world.machine("leaver").new_node()).join(on_demand=True)
        for n in range(40):
            await owner.db.put("k", n)
        world.bucket.inject("slow_down", "GET", "head", count=2 if is_refused else 0, client=node.name)
        await (await node.open(follow=False)).sync()
        await owner.db.snapshot(full=True)
        await node.db.sync()
        before = world.bucket.count("GET", client=node.name)
        await node.db.close()
        assert (world.bucket.count("GET", client=node.name) == before) == is_refused


@virtual
async def test_writes_that_need_the_traits_at_once_share_one_try_and_its_failure():
    bucket = VirtualBucket()
    traits, refusal = TraitSource(bucket.client()), bucket.inject("slow_down")
    assert [found.hint for found in await asyncio.gather(traits.get(1), traits.get(1))] == [Hint.UNSENT] * 2
    bucket.heal(refusal)
    assert await asyncio.gather(traits.get(1), traits.get(1)) == [Traits()] * 2
    assert bucket.count() == 3


@pytest.mark.parametrize("is_large", [False, True])
@virtual
async def test_a_large_fleets_throttled_read_of_a_range_does_not_turn_to_the_whole_segment(is_large):
    with World() as world:
        node = await (counted_as_large(world, follow=False) if is_large else world.start("owner", follow=False))
        await node.run(node.db.put("k", 1))
        other = await world.start("other", follow=False)
        await other.run(other.db.sync())
        world.bucket.write("segment", b"0123456789")
        world.bucket.inject("slow_down", "GET", "segment", count=3)
        found = await other.run(checkout_of(other.db)._replica.objects.read_range("segment", range(2, 5), bytes))
        assert found == (b"234" if is_large else b"")
