"""Every writer gets through, wherever it sits and whatever it writes. Time here is virtual, so bounds are exact."""

import asyncio
import itertools
import json
from contextlib import suppress

import pytest
from support.far_writers import DISTANCE_S, ten_far_writes
from writer.timed_writers import keep_writing, s3_world, start, timed

from bucketlog import Conflict, OutcomeUnknown, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import frames, names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.frames import attachment_writes
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import run, virtual
from bucketlog_lab.simulation.liveness import longest_wait
from bucketlog_lab.simulation.loop import true_time

SMALL_IS_LARGE = Tuning(large_keys=20, import_commit_bytes=0, import_commit_share=0)


def header(world):
    return HeadBytes(world.bucket.read("head")).header


def median(waits):
    return sorted(waits)[len(waits) // 2]


@pytest.mark.parametrize("follow", [True, False])
@pytest.mark.parametrize("distance_s", [0.15, 0.3])
@pytest.mark.parametrize(("near_writers", "pause_s"), [(1, 0), (1, 0.25), (2, 0), (8, 0), (40, 0)])
@virtual
async def test_a_far_writer_beside_busy_near_ones(near_writers, pause_s, distance_s, follow):
    with s3_world() as world:
        for n in range(near_writers):
            keep_writing(await start(world, f"near{n}"), pause_s)
        far = await start(world, "far", distance_s, follow=follow)
        for n in range(10):
            await asyncio.sleep(3)
            assert await timed(far.db.put("far", n)) < (0.8 + 5 * distance_s) * 2


def test_a_far_writer_beside_near_commands_that_each_write_once_and_end():
    runs = [run(ten_far_writes(seed)) for seed in range(5)]
    assert all(write.posted_first for writes in runs for write in writes[1:])  # its first shows that it loses races
    waits = sorted(write.wait_s for writes in runs for write in writes)
    assert median(waits) < 1.2  # a read, a post and a look
    assert waits[-2] < 3 and waits[-1] < 3 + 12 * DISTANCE_S  # one in 400 takes over 3 s, which is plumb-03


@pytest.mark.parametrize("seed", range(3))
def test_a_far_writer_beside_near_commands_at_median_latencies(seed):
    waits = [write.wait_s for write in run(ten_far_writes(seed, has_scatter=False))]
    assert max(waits) < 2.5 and median(waits) < 1.5


@virtual
async def test_scripts_that_vanish_once_their_own_write_is_saved():
    with s3_world() as world:
        nodes = [await start(world, f"m{n}") for n in range(24)]

        async def script(node):
            wait = await timed(node.spawn(node.db.put(node.name, 1)))
            node.crash()
            return wait

        assert max(await asyncio.gather(*map(script, nodes))) < 2


@pytest.mark.parametrize(("near_writers", "seeds", "most"), [(1, 1, 1.2), (8, 6, 1.15)])
def test_near_writers_are_hardly_slowed_when_far_ones_join(near_writers, seeds, most):
    """Eight make few writes, so one seed's ratio is 1.1 with a standard deviation of 0.05."""
    before, after = zip(*(waits_around_far_writers_joining(near_writers, seed) for seed in range(seeds)), strict=True)
    assert median([*itertools.chain(*after)]) < most * median([*itertools.chain(*before)])
    assert all(median(late) < 1.4 * median(early) for early, late in zip(before, after, strict=True))  # none may hide


@virtual
async def waits_around_far_writers_joining(near_writers, seed):
    with s3_world(seed=seed) as world:
        near = [keep_writing(await start(world, f"near{n}"), 0.4 * (near_writers - 1)) for n in range(near_writers)]
        far = [await start(world, f"far{n}", 0.15) for n in range(3)]
        await asyncio.sleep(60)
        before = [waits.pop() for waits in near for _ in range(len(waits))]
        for node in far:
            keep_writing(node, 4)
        await asyncio.sleep(60)
        return before, [wait for waits in near for wait in waits]


@virtual
async def test_a_near_writer_takes_the_role_from_a_far_one():
    with s3_world() as world:
        for n in range(5):
            keep_writing(await start(world, f"far{n}", 0.2))
        await asyncio.sleep(10)
        assert header(world).combining.distance_ms > 200
        waits = keep_writing(await start(world, "near"), 0.5)
        await asyncio.sleep(10)
        assert header(world).combining.distance_ms < 50
        assert median(waits) < 0.3


@pytest.mark.parametrize("fate", ["crash", "pause"])
@virtual
async def test_a_far_writer_gets_past_a_standing_combiner_that_has_stopped(fate):
    with s3_world() as world:
        near, far = await start(world, "near"), await start(world, "far", 0.2)
        keep_writing(near)
        await far.db.put("k", 1)
        await far.db.put("k", 2)
        assert header(world).combining.combiner and header(world).combining.distance_ms < 50
        getattr(near, fate)()
        assert await timed(far.db.put("k", 3)) < 2 + 4 * 0.25  # four trips for two rounds' spares
        assert await timed(far.db.put("k", 4)) < 0.7


@pytest.mark.parametrize("is_command", [False, True])
@virtual
async def test_a_far_writer_with_a_short_timeout_gets_past_a_standing_combiner_that_has_died(is_command):
    with s3_world() as world:
        near, far = await start(world, "near", 0.1), await start(world, "far", 0.3)
        keep_writing(near)
        await far.db.put("k", 1)
        await far.db.put("k", 2)
        near.crash()
        await far.db.close()
        await asyncio.sleep(Tuning().standing_s + 5 if is_command else 2)
        assert header(world).combining.combiner
        far = await world.start("far", timeout=1.8, follow=False)
        for _ in range(1 if is_command else 5):
            with suppress(Unavailable, OutcomeUnknown):
                await far.db.put("k", 3)
        assert (await (await world.start("near", max_staleness=0)).db.get("k")).value == 3


@virtual
async def test_a_standing_combiner_goes_quiet_when_nobody_needs_it():
    with s3_world() as world:
        near, far = await start(world, "near"), await start(world, "far", 0.2)

        async def write():
            for n in range(50):
                await near.db.put("near", n)

        await asyncio.gather(near.spawn(write()), far.spawn(far.db.put("far", 1)))
        await asyncio.sleep(Tuning().standing_s + 5)
        requests = world.bucket.count(prefix=names.INBOX)
        await asyncio.sleep(60)
        assert (header(world).combining.combiner, world.bucket.count(prefix=names.INBOX)) == (b"", requests)


@virtual
async def test_writers_share_rounds_on_a_store_that_limits_the_writes_of_one_object():
    with s3_world() as world:
        written = []
        world.bucket.on_write = lambda key, _: key == "head" and written.append(true_time())
        world.bucket.inject(
            "slow_down", "PUT", "head", when=lambda *_: bool(written) and true_time() - written[-1] < 0.2
        )
        waits = [keep_writing(await start(world, f"m{n}")) for n in range(24)]
        await asyncio.sleep(5)
        before = sum(map(len, waits))
        await asyncio.sleep(10)
        assert sum(map(len, waits)) - before > 400


@virtual
async def test_a_lone_program_that_opens_for_each_write_never_lists():
    with s3_world() as world:
        for n in range(30):
            node = await world.start("lone")
            await node.run(node.db.put("k", n))
            await node.run(node.db.close())
        assert world.bucket.count("LIST", names.inbox_shard(0)) == world.bucket.count("PUT", names.INBOX) == 0


@virtual
async def test_two_steady_writers_cause_few_listings():
    with s3_world() as world:
        for name in "writer", "runner":
            keep_writing(await start(world, name), 0.2)
        await asyncio.sleep(60)
        assert world.bucket.count("LIST", names.INBOX) < 3 * 60


async def large_transaction(db, _):
    def copy(tx):
        for record in tx.scan("old/"):
            tx.put(f"new/{record.key}", tx.get(record.key).value)

    await db.transact(copy)


async def large_commit(db, _):
    await db.commit(put={f"new/old/{n}": n for n in range(300)} | {"busy/0": "mine"})


async def large_import(db, folder):
    lines = (json.dumps({"key": f"new/old/{n}", "value": n}) for n in range(300))
    (folder / "records.jsonl").write_text("\n".join(lines))
    await db.import_file(folder / "records.jsonl")


@pytest.mark.parametrize("write", [large_transaction, large_commit, large_import])
@pytest.mark.parametrize("distance_s", [0, 0.2])
@pytest.mark.parametrize("others", [1, 12])
@virtual
async def test_a_large_write_beside_busy_writers(write, distance_s, others, tmp_path):
    with s3_world(SMALL_IS_LARGE) as world:
        large = await start(world, "large", distance_s)
        await large.db.commit(put={f"old/{n}": n for n in range(300)})
        large.env.offload_s = 0.5  # so that many rounds pass while it is prepared
        alone_s = await timed(large.spawn(write(large.db, tmp_path)))
        await large.run(checkout_of(large.db).commit(build_request(delete_prefix=["new/"])))
        waits = [keep_writing(await start(world, f"m{n}"), key=lambda n: f"busy/{n % 5}") for n in range(others)]
        await asyncio.sleep(3)
        assert await timed(large.spawn(write(large.db, tmp_path))) < 2.5 * alone_s
        await asyncio.sleep(3)
        assert max(map(max, waits)) < 1 + 5 * distance_s
        assert [record.value async for record in await large.db.scan("new/old/29")] == [29, *range(290, 300)]
        await large.db.verify()


@pytest.mark.parametrize("records", [5, 300])
@virtual
async def test_deleting_a_prefix_that_others_keep_writing_under(records):
    with s3_world(SMALL_IS_LARGE) as world:
        deleter = await start(world, "deleter", 0.1)
        await deleter.db.commit(put={f"p/{n}": n for n in range(records)})
        for n in range(4):
            keep_writing(await start(world, f"m{n}"), key=lambda count, n=n: f"p/{n}/{count % 3}")
        await asyncio.sleep(2)
        deleter.env.offload_s = 0.5
        decision = await deleter.run(checkout_of(deleter.db).commit(build_request(delete_prefix=["p/"])))
        assert decision.deleted == records + 12
        assert all([record.version > decision.commit async for record in await deleter.db.scan("p/")])
        await deleter.db.verify()


@virtual
async def test_a_large_transaction_still_conflicts_with_a_change_made_while_it_was_prepared():
    with s3_world(SMALL_IS_LARGE) as world:
        large, other = await start(world, "large"), await start(world, "other")
        version = (await large.db.commit(put={f"k{n}": n for n in range(100)})).commit
        large.env.offload_s = 2
        writing = large.spawn(large.db.commit(put={"sum": 1}, expect={f"k{n}": version for n in range(100)}))
        await asyncio.sleep(1.5)
        await other.db.put("k57", "changed")
        with pytest.raises(Conflict, match="k57"):
            await writing


@virtual
async def test_more_writes_at_once_than_fit_in_their_timeout_all_succeed_in_order():
    with s3_world() as world:
        node = await start(world, "busy", 0.5, timeout=6)
        saved = await node.run(gather(node.db.put(f"k{n}", n) for n in range(30_000)))
        assert [write.commit for write in saved] == list(range(1, 30_001))


async def gather(calls):
    return await asyncio.gather(*calls)


@virtual
async def test_a_slow_transaction_beside_plain_writes_to_its_key():
    with s3_world() as world:
        slow, adder = await start(world, "slow"), await start(world, "adder")

        async def add():
            while True:
                await adder.db.commit(add={"n": 1})
                await asyncio.sleep(0.4)

        async def double(tx):
            value = tx.get("n").value or 0
            await asyncio.sleep(1)
            tx.put("n", 2 * value)

        adder.spawn(add())
        assert await timed(slow.spawn(slow.db.transact(double))) < 8


@pytest.mark.parametrize("seed", range(30))
def test_every_write_is_decided_within_its_bound_in_a_random_fleet(seed):
    assert longest_wait(seed).share_of_bound < 1


@virtual
async def test_writers_beside_a_large_commit_need_not_open_it_and_still_read_it_rightly(monkeypatch):
    with s3_world(Tuning(large_keys=20, attachment_bytes=100)) as world:
        large, other = await start(world, "large", follow=False), await start(world, "other", follow=False)
        await large.db.commit(put={f"large/{n}": n for n in range(5000)})
        opened = []
        monkeypatch.setattr(frames, "attachment_writes", lambda data: opened.append(1) or attachment_writes(data))
        for n in range(10):
            await other.db.commit(add={"small": 1}, expect={f"small/{n}": 0})
        assert not opened
        assert (await other.db.commit(add={"large/4999": 1})).totals == {"large/4999": 5000}
        await large.db.commit(put={"text": "x" * 200}, submit=[{"name": "job", "id": "attached"}])
        await other.db.sync()
        assert (await other.db.jobs.show("attached")).state == "pending"


@virtual
async def test_a_crowd_does_not_keep_deposing_combiners_that_stall_again_and_again():
    with s3_world() as world:
        nodes = [await start(world, f"m{n}") for n in range(120)]
        waits, holders = [keep_writing(node) for node in nodes], set()
        await asyncio.sleep(3)
        for _ in range(20):
            holders.add(header(world).combining.combiner)
            combiner = next(node for node in nodes if node.db.is_combining)
            combiner.pause()  # as on a host with no core to spare
            await asyncio.sleep(0.8)
            combiner.resume()
            await asyncio.sleep(0.3)
        assert len(holders) <= 3 and all(waits)


@virtual
async def test_gathered_large_commits_are_all_saved():
    with s3_world() as world:
        a = await world.start("a", timeout=3)
        batches = [{f"{batch}/{n}": n for n in range(2001)} for batch in range(60)]
        saved = await asyncio.gather(*(a.spawn(a.db.commit(put=batch)) for batch in batches))
        assert sorted(each.commit for each in saved) == list(range(1, 61))


@virtual
async def test_an_outage_soon_ends_every_large_commit_that_waits_in_line():
    with s3_world(SMALL_IS_LARGE) as world:
        a = await world.start("a", timeout=4)
        world.bucket.inject("outage")
        began_at, batch = true_time(), {f"k{n}": n for n in range(30)}
        endings = await asyncio.gather(*(a.spawn(a.db.commit(put=batch)) for _ in range(60)), return_exceptions=True)
        assert {type(ending) for ending in endings} == {Unavailable} and true_time() - began_at < 8
