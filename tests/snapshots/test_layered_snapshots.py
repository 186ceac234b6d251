"""A snapshot of a large store sorts the log into a layer, and leaves the base alone."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace
from support.layered_stores import LAYERED, LAYERED_UNASKED, add_layers, newest_manifest, with_a_base
from support.upkeep import at_amazon, fill, head_of, joined_records, records, recover, until

from bucketlog import Corrupt
from bucketlog.local.merge import cut, merge, without_deletions
from bucketlog.protocol.manifest import Layer
from bucketlog.snapshots.layers import first_to_merge
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

DAY_S = 86400


@virtual
async def test_a_snapshot_uploads_only_what_changed_and_reads_no_part_of_the_base():
    with World(tuning=LAYERED) as world:
        db, base = (await with_a_base(world)).db, newest_manifest(world)
        await db.commit(put={"k/0001": 1, "k/0099": 2}, delete=["k/0050"])
        made = await db.snapshot()
        assert (made.layers, made.changes, made.uploaded_parts) == (1, 3, 1)
        assert made.uploaded_bytes < base.size / 10 and newest_manifest(world).parts == base.parts
        assert not [it for it in world.bucket.requests if it.method == "GET" and "/parts/" in it.key]
        assert await joined_records(world) == await records(db)


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_joins_and_reads_of_the_past_agree_with_a_dict(seed):
    with World(seed, LAYERED) as world:
        db, random = (await with_a_base(world)).db, Random(seed)
        past = {1: await records(db)}
        for n in range(40):
            keys = [f"k/{number:04d}" for number in random.sample(range(130), random.choice([2, 2, 60]))]
            put, delete = dict.fromkeys(keys[::2], f"{n:070}"), keys[1::2]
            commit = (await db.commit(put=put, delete=delete)).commit
            kept = {key: entry for key, entry in past[commit - 1].items() if key not in delete}
            past[commit] = kept | {key: (value, commit) for key, value in put.items()}
            if random.random() < 0.6:
                assert (await db.snapshot(full=n == 25)).layers <= LAYERED.most_layers
            at, key = random.choice([commit, commit - 1, random.randint(1, commit)]), random.choice(keys)
            assert (await db.get_at(key, at)).value == past[at].get(key, [None])[0]
            limit, reverse = random.choice([None, 3]), random.random() < 0.5
            found = [(it.key, (it.value, it.version)) async for it in db.scan(at=at, limit=limit, reverse=reverse)]
            assert found == sorted(past[at].items(), reverse=reverse)[:limit]
        assert await joined_records(world) == past[commit]
        await db.verify(bucket=True)


@pytest.mark.parametrize(("snapshots", "most_writes"), [(48, 2.4), (360, 4.3), (5760, 8.4)])
def test_merging_bounds_both_the_layers_and_how_often_a_change_is_written(snapshots, most_writes):
    layers, sizes, written = [], [], 0
    for _ in range(snapshots):
        first = first_to_merge(layers, 6)
        layers[first:] = [Layer([], 0, None, merges=max((layer.merges + 1 for layer in layers[first:]), default=0))]
        sizes[first:] = [1 + sum(sizes[first:])]
        written += sizes[-1]
        assert len(layers) <= 6
    assert written / snapshots < most_writes


@virtual
async def test_head_lists_few_of_many_snapshots_and_collection_deletes_the_rest():
    with World(tuning=replace(LAYERED, collect_grace_s=1)) as world:
        db = (await with_a_base(world)).db
        await add_layers(db, 20)
        assert [ref.is_base for ref in head_of(world).index.snapshots] == [True, True, False, False, False]
        await asyncio.sleep(100)
        await db.put("later", 1)
        await db.gc()
        assert sum("/snapshots/" in key for key in world.bucket.objects) == 4
        await db.verify(bucket=True)
        assert await joined_records(world) == await records(db)


@virtual
async def test_the_last_layers_before_each_of_two_bases_stay_for_those_who_are_behind():
    with World(tuning=LAYERED) as world:
        db, last = (await with_a_base(world)).db, []
        for _ in range(3):
            await add_layers(db, 4)
            last.append(head_of(world).index.snapshots[-1])
            await db.snapshot(full=True)
        await add_layers(db, 4)
        assert [ref for ref in head_of(world).index.snapshots[:-3] if not ref.is_base] == last[1:]


@virtual
async def test_the_log_under_layers_is_kept_until_a_base_has_replaced_them():
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await add_layers(db, 3)
        await asyncio.sleep(100)
        last = db.position.commit
        assert (await db.gc(keep_history=30)).oldest_commit == 1  # but it makes one, for next time
        await asyncio.sleep(100)
        assert (await db.gc(keep_history=30)).oldest_commit == last


@virtual
async def test_daily_snapshots_of_a_quiet_store_keep_its_history_short():
    with at_amazon(tuning=LAYERED) as world:
        a, commits = await with_a_base(world), []
        await a.db.gc(keep_history=2 * DAY_S, remember=True)
        for day in range(10):
            world.bucket.clock_error_s = a.machine.clock.wall_error_s = day * DAY_S
            await a.db.sync()
            commits.append((await a.db.put("day", day)).commit)
            await a.db.snapshot()
            await a.db.gc()
        assert head_of(world).index.snapshots[0].commit >= commits[5]


@virtual
async def test_one_old_record_costs_a_few_blocks_of_large_tables():
    with World(tuning=Tuning(layered_least_bytes=1, layers_share=10)) as world:
        db, random, written = (await world.start("a", follow=False)).db, Random(0), []
        for step in 1, 2:
            written.append({f"k{n:04}": random.randbytes(1500).hex() for n in range(0, 2000, step)})
            await db.commit(put=written[-1])
            await db.snapshot()
        await db.commit(delete=["k1000", "k1001"])
        sizes, bucket = [], db._checkout.client.bucket

        async def get(key, get=bucket.get, **options):
            reply = await get(key, **options)
            sizes.append(len(reply.body) if "/parts/" in key else 0)
            return reply

        bucket.get = get
        found = [(await db.get_at(key, 2)).value for key in ("k1000", "k1001", "k1001.5")]
        assert found == [written[1]["k1000"], written[0]["k1001"], None] and 0 < sum(sizes) < 100_000


@virtual
async def test_a_month_of_upkeep_makes_a_base_every_third_day_and_keeps_fourteen_days():
    with at_amazon(tuning=replace(LAYERED_UNASKED, snapshot_least_bytes=3000)) as world:
        a, commits, bases = await with_a_base(world), [], set()
        for day in range(30):
            world.bucket.clock_error_s = a.machine.clock.wall_error_s = day * DAY_S
            await a.db.sync()
            commits.append((await a.db.put("day", day)).commit)
            for _ in range(2):
                await fill(a.db, 25)
                await asyncio.sleep(3)
                assert "snapshot" in await a.db.keep_up()
            bases.add(head_of(world).index.base)
        assert len(bases) == 10
        assert [(await a.db.get_at("day", commits[day])).value for day in range(16, 30)] == list(range(16, 30))
        assert head_of(world).index.snapshots[0].commit > commits[12]


@virtual
async def test_a_quiet_stores_layers_become_a_base_once_the_last_is_as_old_as_the_history():
    with World(tuning=LAYERED) as world:
        a = await with_a_base(world)
        await add_layers(a.db, 1)
        for day, is_base in (13, False), (15, True):
            world.bucket.clock_error_s = a.machine.clock.wall_error_s = day * DAY_S
            await a.db.sync()
            await a.db.keep_up()
            assert head_of(world).index.snapshots[-1].is_base == is_base


@virtual
async def test_layers_that_reach_half_of_the_base_become_one():
    with World(tuning=replace(LAYERED, snapshot_least_bytes=100, snapshot_every_s=0)) as world:
        db, random = (await with_a_base(world)).db, Random(0)
        await add_layers(db, 1)
        await db.commit(put={f"bulk/{n}": random.randbytes(40).hex() for n in range(100)})
        assert (await db.snapshot()).layers == 0


@pytest.mark.parametrize("has_near", [True, False])
@virtual
async def test_a_far_checkout_takes_a_snapshot_only_if_no_near_one_has(has_near):
    with World(tuning=LAYERED_UNASKED) as world:
        await with_a_base(world, "near", follow=has_near)
        world.bucket.distances_s["far"] = 0.2
        far, began_at = await world.start("far"), true_time()
        await fill(far.db, 150)
        await until(lambda: not head_of(world).index.snapshots[-1].is_base)
        assert has_near or true_time() - began_at > 400
        await asyncio.sleep(1000)
        uploaders = {it.client for it in world.bucket.requests if it.method == "PUT" and "/parts/" in it.key}
        assert (far.name in uploaders) != has_near


@virtual
async def test_short_commands_alone_keep_a_large_stores_snapshot_fresh():
    with World(tuning=LAYERED_UNASKED) as world:
        await (await with_a_base(world)).db.close()
        base = newest_manifest(world).parts
        for n in range(200):
            db = (await world.start("a", follow=False)).db
            await db.put(f"k/{n * 7 % 100:04d}", n)
            await db.keep_up(only_if_overdue=True)
            await db.close()
            await asyncio.sleep(1)
        assert head_of(world).index.snapshots[-1].commit > 100 and newest_manifest(world).parts == base


@virtual
async def test_a_short_command_leaves_the_layer_of_its_own_large_write_to_others():
    with World(tuning=LAYERED_UNASKED) as world:
        db = (await with_a_base(world)).db
        await asyncio.sleep(100)
        await db.put("large", Random(0).randbytes(20_000).hex())
        assert await db.keep_up(only_if_overdue=True) == []
        assert "snapshot" in await db.keep_up()


@pytest.mark.parametrize("small_writes", [0, 12])
@virtual
async def test_a_later_short_command_makes_the_layer_of_a_large_write(small_writes):
    with World(tuning=replace(LAYERED_UNASKED, layer_log_bytes=4000)) as world:
        db = (await with_a_base(world)).db
        await db.put("large", Random(0).randbytes(20_000).hex())
        for n in range(small_writes):
            await db.put("small", n)
        await asyncio.sleep(world.tuning.snapshot_every_s + world.tuning.layer_every_s)
        await db.put("k", 1)
        assert any(frame.has_attachments for frame in head_of(world).frames) == (not small_writes)
        assert "snapshot" in await db.keep_up(only_if_overdue=True)


@virtual
async def test_a_wrong_layer_is_found_and_loses_nothing(monkeypatch):
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        with monkeypatch.context() as patch:
            patch.setattr("bucketlog.snapshots.layers.require_merge_of", lambda *_: None)
            patch.setattr("bucketlog.snapshots.layers.merge", lambda streams: without_deletions(merge(streams)))
            await add_layers(db, 1)
        await add_layers(db, 4)
        await db.gc()
        with pytest.raises(Corrupt, match="snapshot --full"):
            await db.verify(bucket=True)
        misled = (await world.start("misled", follow=False)).db
        assert (await misled.verify()).repaired and await records(misled) == await records(db)
        await (await world.start("also misled", follow=False)).db.snapshot(full=True)
        assert await joined_records(world) == await records(db)


@pytest.mark.parametrize("loss", ["damaged", "deleted"])
@pytest.mark.parametrize("lost", ["manifest", "layer", "segment"])
@virtual
async def test_a_snapshot_that_cannot_be_layered_is_a_base(lost, loss):
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await add_layers(db, 3)
        await fill(db, 30)
        index = head_of(world).index
        layer = newest_manifest(world).layers[-1].tables[0]
        key = {"manifest": index.snapshots[-1], "layer": layer, "segment": index.segments[-3]}[lost].key
        if loss == "deleted":
            world.bucket.delete(key)
        else:
            world.bucket.write(key, world.bucket.read(key)[:-1])
        assert (await db.snapshot()).layers == 0
        assert await joined_records(world) == await records(db)


@pytest.mark.parametrize("copy", ["backup", "move"])
@virtual
async def test_a_copy_of_the_store_has_its_layers(copy):
    with World(tuning=LAYERED) as world:
        db, url = (await with_a_base(world)).db, "s3://virtual/elsewhere"
        await add_layers(db, 5)
        await getattr(db, copy)(url)
        expected, node = await records(db), world.machine("there").new_node()
        world.bucket.objects.clear()
        node.bucket = world.bucket.place(url).client(node.name)
        await node.run(node.join())
        async with await node.open(follow=False) as there:
            assert await records(there) == expected
            await there.verify(bucket=True)


@virtual
async def test_a_recovery_crosses_lost_rounds_by_layers():
    with World(tuning=LAYERED) as world:
        db, behind = (await with_a_base(world)).db, await world.start("behind", follow=False)
        await add_layers(db, 5)
        expected = await records(db)
        await db.close()
        for key in ["head", *(key for key in world.bucket.keys("lineages/") if "/segments/" in key)]:
            world.bucket.delete(key)
        await recover(behind, set_aside=True, discard=True)  # no log proves that the layers have them
        assert await joined_records(world) == expected


@pytest.mark.parametrize("fault", ["hang", "hang_reply"])
@pytest.mark.parametrize("work", ["layer", "merge", "base"])
def test_a_snapshot_that_is_killed_at_any_request_leaves_the_store_whole(work, fault):
    @virtual
    async def attempt(requests):
        with World(tuning=LAYERED) as world:
            doomed = await with_a_base(world)
            await add_layers(doomed.db, 1 if work == "layer" else 3)
            await fill(doomed.db, 8)
            expected = await records(doomed.db)
            hang = world.bucket.inject(fault, client=doomed.name, skip=requests)
            working = doomed.spawn(doomed.db.snapshot(full=work == "base"))
            await until(lambda: working.done() or hang.fired)
            doomed.crash()
            world.bucket.heal()
            assert await joined_records(world) == expected
            db = (await world.start("a", follow=False)).db
            assert (await db.snapshot()).commit == db.position.commit
            await db.verify(bucket=True)
            return hang.fired

    requests = 0
    while attempt(requests):
        requests += 1
    assert requests > 4


@virtual
async def test_a_follower_notices_a_log_that_grows_only_by_attachments():
    with World() as world:
        writer, _, random = await world.start("writer", follow=False), await world.start("follower"), Random(0)
        await asyncio.sleep(30)
        for n in range(20):
            await writer.db.put(f"k{n}", random.randbytes(300_000).hex())
            await asyncio.sleep(1)
        await until(lambda: head_of(world).index.snapshots[-1].commit, limit_s=90)


@pytest.mark.parametrize("step", ["sorting", "merging"])
@virtual
async def test_a_layer_that_comes_out_wrong_is_not_published(step, monkeypatch):
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await db.commit(put={"k/0001": 1}, delete=["k/0050"])
        if step == "sorting":
            monkeypatch.setattr("bucketlog.snapshots.scratch_tables.newest_by_key", lambda changes: cut(changes, 0, 1))
        else:
            monkeypatch.setattr("bucketlog.snapshots.layers.merge", lambda streams: without_deletions(merge(streams)))
        await db.snapshot()
        assert await joined_records(world) == await records(db)


@virtual
async def test_a_slow_collection_does_not_begin_the_history_at_its_own_base():
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await add_layers(db, 3)
        await asyncio.sleep(100)
        swap = world.bucket.inject("hold", "PUT", "head")
        collecting = asyncio.ensure_future(db.gc(keep_history=4))
        await swap.reached()
        await asyncio.sleep(10)
        world.bucket.heal(swap)
        assert (await collecting).oldest_commit == 1
