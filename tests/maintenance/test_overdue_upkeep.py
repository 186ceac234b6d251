"""Short commands hand over the overdue upkeep that they have no time for."""

import asyncio

import pytest
from msgspec.structs import replace
from support.expiry import keys_of, set_keeps
from support.upkeep import at_amazon, head_of, joined_records

from bucketlog import Error
from bucketlog.api.bare_checkout import keep_up_if_overdue
from bucketlog.api.database import checkout_of
from bucketlog.maintenance.overdue import finish_overdue
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

SMALL = Tuning(snapshot_least_bytes=2000, snapshot_every_s=0)
LARGE = replace(SMALL, layered_least_bytes=1, streamed_bytes=10_000)


async def put_as_a_command(world, name, key, on_demand=False):
    """The process that it leaves behind, if any, and that one's task."""
    node, handed = (machine := world.machine(name)).new_node(), []
    if not any(machine.path.iterdir()):
        await node.run(node.join(on_demand=on_demand) if world.bucket.objects else node.init())
    await node.run(node.open(follow=False))
    await node.run(node.db.put(key, world.bucket.random.randbytes(20_000).hex()))
    began_at = true_time()
    await node.run(keep_up_if_overdue(checkout_of(node.db), lambda checkout: not handed.append(checkout)))
    assert true_time() - began_at < 6
    await node.run(node.db.close())
    if not handed:
        return None
    await (left := machine.new_node()).run(left.open(follow=False))
    return left, left.spawn(finish_overdue(checkout_of(left.db)))


def slow_parts(world):
    return world.bucket.inject("latency", "PUT", "lineages/", when=lambda key: "/parts/" in key, seconds=6)


@pytest.mark.parametrize(("checkouts", "on_demand"), [(5, False), (15, False), (15, True)])
@virtual
async def test_commands_that_keep_coming_get_a_snapshot_made_on_a_slow_link(checkouts, on_demand):
    with World(tuning=SMALL) as world:
        slow = slow_parts(world)
        left = [await put_as_a_command(world, f"c{n % checkouts}", f"k{n}", on_demand) for n in range(15)]
        await asyncio.gather(*(task for _, task in filter(None, left)))
        assert slow.fired and head_of(world).index.snapshots[-1].commit
        assert sum(map(bool, left)) <= 2 and len(await joined_records(world)) == 15


@virtual
async def test_a_new_runner_takes_over_from_one_that_was_thrown_away_in_its_upload():
    with World(tuning=SMALL) as world:
        slow_parts(world)
        process, _ = await put_as_a_command(world, "first", "a")
        await asyncio.sleep(3)
        process.crash()
        await asyncio.sleep(600)
        assert not head_of(world).index.snapshots[-1].commit
        await (await put_as_a_command(world, "second", "b", on_demand=True))[1]
        assert head_of(world).index.snapshots[-1].commit


@pytest.mark.parametrize("has_full_checkout", [False, True])
@virtual
async def test_a_command_on_demand_gets_a_large_base_made_unless_a_full_checkout_does(has_full_checkout):
    with World(tuning=LARGE) as world:
        assert await put_as_a_command(world, "full", "a") is None
        before = head_of(world).index.base
        _, finishing = await put_as_a_command(world, "runner", "b", on_demand=True)
        if has_full_checkout:
            await asyncio.sleep(60)
            await (await world.start("full", follow=False)).db.keep_up()
        await finishing
        assert head_of(world).index.base.commit > before.commit > 0
        uploaders = {it.client for it in world.bucket.requests if it.method == "PUT" and "/parts/" in it.key}
        assert any(name.startswith("runner") for name in uploaders) != has_full_checkout


@pytest.mark.parametrize("fault", ["outage", "hang", "denied"])
@pytest.mark.parametrize("folder", ["", "/parts/"])
@virtual
async def test_the_process_ends_if_the_bucket_keeps_failing(fault, folder):
    with World(tuning=SMALL) as world:
        slow_parts(world)
        _, finishing = await put_as_a_command(world, "a", "k")
        world.bucket.heal()
        world.bucket.inject(fault, "PUT", when=lambda key: folder in key)
        with pytest.raises(Error):
            await asyncio.wait_for(finishing, 600)


async def throw_away_runner(world, name, job):
    await (node := world.machine(name).new_node()).run(node.join(on_demand=True))
    await node.run(node.open())
    await node.run(node.db.jobs.submit("job"))
    await node.run(node.db.work({"job": job}, max_jobs=1))
    await node.run(node.db.close())


@pytest.mark.parametrize("job_s", [0, 3, 21])
@virtual
async def test_a_throw_away_runner_finishes_an_overdue_snapshot(job_s):
    async def job(_):
        await asyncio.sleep(job_s)

    with World(tuning=SMALL) as world:
        slow_parts(world)
        writer = await world.start("writer", follow=False)
        await writer.db.put("k", world.bucket.random.randbytes(20_000).hex())
        await throw_away_runner(world, "runner", job)
        assert head_of(world).index.snapshots[-1].commit


async def store_of_expired_records(world):
    writer = await world.start("writer", follow=False)
    await writer.db.commit(put={f"tests/{n}": world.bucket.random.randbytes(100).hex() for n in range(200)})
    await writer.db.snapshot(full=True)
    await set_keeps(writer, {"tests/": "60s"})
    await asyncio.sleep(120)
    return writer


@virtual
async def test_a_throw_away_runner_expires_records_that_it_must_download():
    async def job(_):
        pass

    with at_amazon(tuning=Tuning(layer_log_bytes=5000)) as world:
        writer = await store_of_expired_records(world)
        await throw_away_runner(world, "runner", job)
        assert await keys_of(writer.db) == []


@pytest.mark.parametrize("is_process_killed", [False, True])
@virtual
async def test_an_expiry_that_is_cut_short_goes_on(is_process_killed):
    with at_amazon(tuning=Tuning(expiry_records=10)) as world:
        writer = await store_of_expired_records(world)
        world.bucket.inject("latency", "PUT", "head", seconds=0.4)
        process, finishing = await put_as_a_command(world, "command", "k")
        if is_process_killed:
            process.crash()
            for _ in range(2):
                await asyncio.sleep(40)
                assert await put_as_a_command(world, "command", "k") is None
        else:
            await finishing
        assert await keys_of(writer.db) == ["k"]


async def store_with_one_large_part(world, expiring, inner_keeps=None):
    """`tmp/` is in the middle of it, and has so many expired records of 2 kB. Each other prefix has 800 kB."""
    writer, inner_keeps = await world.start("writer", follow=False), inner_keeps or {}
    keys = [f"{prefix}{n:04}" for prefix in ("a/", *inner_keeps, "z/") for n in range(400)]
    keys += [f"tmp/old/{n:04}" for n in range(expiring)]
    await writer.db.commit(put={key: world.bucket.random.randbytes(2000).hex() for key in keys})
    await writer.db.snapshot(full=True)
    await set_keeps(writer, {"tmp/": "60s"} | inner_keeps)
    await asyncio.sleep(120)
    return writer


async def expired_records_left(writer):
    return sum(key.startswith("tmp/old/") for key in await keys_of(writer.db))


@pytest.mark.parametrize(("expiring", "keeps"), [(3, None), (200, None), (3, {"tmp/kept/": "30d"})])
@virtual
async def test_a_command_on_demand_expires_a_small_prefix_in_a_large_part(expiring, keeps):
    with at_amazon() as world:
        writer = await store_with_one_large_part(world, expiring, keeps)
        assert await put_as_a_command(world, "command", "k", on_demand=True) is None
        assert await expired_records_left(writer) == 0


@pytest.mark.parametrize("expiring", [300, 3000])
@virtual
async def test_a_command_on_demand_reads_only_the_index_of_a_large_prefix_and_only_once(expiring):
    with at_amazon() as world:
        writer = await store_with_one_large_part(world, expiring)
        world.bucket.bytes.clear()
        assert await put_as_a_command(world, "command", "k", on_demand=True) is None
        assert world.bucket.bytes["GET"] < 100_000
        world.bucket.requests.clear()
        assert await put_as_a_command(world, "command", "k", on_demand=True) is None
        assert not any("/parts/" in it.key for it in world.bucket.requests)
        assert await expired_records_left(writer) == expiring


@virtual
async def test_a_follower_on_demand_leaves_a_store_idle_once_a_prefix_in_a_large_part_is_empty():
    with at_amazon() as world:
        await store_with_one_large_part(world, 0)
        await (node := world.machine("follower").new_node()).run(node.join(on_demand=True))
        await node.run(node.open())
        await asyncio.sleep(120)
        commit = head_of(world).position.commit
        await asyncio.sleep(300)
        assert head_of(world).position.commit == commit


@virtual
async def test_a_command_on_demand_expires_a_small_prefix_in_large_layers():
    with at_amazon(tuning=Tuning(layered_least_bytes=1)) as world:
        writer = await world.start("writer", follow=False)
        for layer, count in enumerate((4000, 600, 200)):
            keys = [f"tmp/old/{layer}", *(f"{prefix}/{layer}/{n}" for prefix in "az" for n in range(count))]
            await writer.db.commit(put={key: world.bucket.random.randbytes(1500).hex() for key in keys})
            snapshot = await writer.db.snapshot()
        assert snapshot.layers
        await set_keeps(writer, {"tmp/": "60s"})
        await asyncio.sleep(120)
        await put_as_a_command(world, "command", "k", on_demand=True)
        assert await expired_records_left(writer) == 0


@pytest.mark.parametrize(("slow_answers", "is_prompt"), [(1, True), (None, False)])
@virtual
async def test_only_a_process_whose_answers_stay_slow_waits_for_nearer_ones(slow_answers, is_prompt):
    with World(tuning=LARGE) as world:
        assert await put_as_a_command(world, "full", "a") is None
        before, slow = head_of(world).index.snapshots[-1], slow_parts(world)
        left, finishing = await put_as_a_command(world, "full", "b")
        world.bucket.heal(slow)
        checkout_of(left.db).client._answer_times_s.clear()
        world.bucket.inject("latency", client=left.name, seconds=0.8, count=slow_answers)
        await asyncio.wait([finishing], timeout=300)
        assert (head_of(world).index.snapshots[-1] != before) == is_prompt


@virtual
async def test_a_command_on_demand_measures_only_one_of_many_overdue_prefixes():
    with at_amazon() as world:
        writer = await store_with_one_large_part(world, 6000)
        await set_keeps(writer, {f"tmp/old/{n:04}/empty/": "60s" for n in range(0, 6000, 300)}, prune=True)
        await asyncio.sleep(120)
        before = head_of(world).position.commit
        assert await put_as_a_command(world, "command", "k", on_demand=True) is None
        assert head_of(world).position.commit - before <= 2


@virtual
async def test_measuring_a_prefix_does_not_download_its_later_commits():
    with at_amazon() as world:
        writer = await store_with_one_large_part(world, 3000)
        await writer.db.commit(put={f"tmp/new/{n}": world.bucket.random.randbytes(1000).hex() for n in range(200)})
        world.bucket.bytes.clear()
        assert await put_as_a_command(world, "command", "k", on_demand=True) is None
        assert world.bucket.bytes["GET"] < 100_000


@virtual
async def test_a_command_on_demand_expires_a_prefix_of_a_small_store_whatever_rules_lie_under_it():
    with at_amazon() as world:
        writer = await world.start("writer", follow=False)
        inner = {f"tmp/kept{n}/": "30d" for n in range(60)}
        keys = ["tmp/old/1", *(f"{prefix}1" for prefix in inner)]
        await writer.db.commit(put={key: world.bucket.random.randbytes(5000).hex() for key in keys})
        await writer.db.snapshot(full=True)
        await set_keeps(writer, {"tmp/": "60s"} | inner)
        await writer.db.gc()
        await asyncio.sleep(120)
        await put_as_a_command(world, "command", "k", on_demand=True)
        assert await expired_records_left(writer) == 0
