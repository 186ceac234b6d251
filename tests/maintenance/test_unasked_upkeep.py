"""Merging, snapshots, collection and the census, as open databases do them."""

import asyncio
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, UNASKED, ages_at, at_amazon, fill, head_of, joined_records, records, until

from bucketlog import InvalidInput
from bucketlog.maintenance.census import counted
from bucketlog.maintenance.merging import plan_merges
from bucketlog.maintenance.retention import unwanted_snapshots
from bucketlog.protocol import names
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.head import first_head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.segments import SegmentRef
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

DAY_S = 86400
START = first_head(genesis(bytes(16), bytes(8), 0))


def bucket_bytes(world):
    return sum(len(world.bucket.read(key)) for key in world.bucket.keys(""))


def grants_made(log):
    return [entry for entry in log if any(c.key == "leases/upkeep" and not c.deleted for c in entry.system_changes)]


@virtual
async def test_bucket_head_and_disk_stay_bounded_under_endless_writes(monkeypatch):
    monkeypatch.setattr("bucketlog.stored_log.trail.MOST_RECEIPT_BYTES", 10_000)  # to scale, or they grow all along
    with World(tuning=UNASKED) as world:
        a, b = await world.start("a"), await world.start("b")
        await a.db.gc(keep_history=30, remember=True)
        random, sizes = Random(0), []
        for n in range(2400):
            await a.db.put(f"k/{random.randrange(60)}", random.randbytes(1500 if n % 50 == 0 else 20).hex())
            await asyncio.sleep(0.2)
            if n % 20 == 0:
                shelves = sum(path.stat().st_size for path in b.machine.path.glob(".bucketlog/shelves/*/*"))
                index_bytes = len(pack(head_of(world).index))
                sizes.append((bucket_bytes(world), len(world.bucket.objects), index_bytes, shelves))
                # It keeps up to ten times the least while a combiner stands, as one does now and then for upkeep.
                assert len(world.bucket.read("head")) - index_bytes < 10 * UNASKED.inline_min_bytes + 500
        for column in zip(*sizes, strict=True):
            assert max(column[80:]) < 1.5 * max(column[20:50])
        assert head_of(world).index.snapshots[0].commit > 2000
        assert await joined_records(world) == await records(b.db)
        await b.db.verify(bucket=True)


@pytest.mark.parametrize("follow", [False, True])
@virtual
async def test_a_store_of_short_lived_writers_stays_bounded(follow):
    with World(tuning=UNASKED) as world:
        counts = []
        for n in range(500):
            node = await world.start("a", follow=follow)
            if n == 0:
                await node.db.gc(keep_history=30, remember=True)
            await node.db.put(f"k/{n % 20}", n)
            if not follow:
                await node.db.keep_up(only_if_overdue=True)
            await node.db.close()
            await asyncio.sleep(1)
            counts.append(len(world.bucket.objects))
        index, latest = head_of(world).index, sorted(counts[-120:])  # they rise and fall, with a collection every 40
        assert index.snapshots[0].commit > 100 and len(index.segments) < 25 and latest[60] < 100 and latest[0] < 40
        assert max(counts) < (200 if follow else 130)  # a `close` may cut one collection short, which adds 80


@pytest.mark.parametrize("seed", range(8))
@virtual
async def test_scripts_that_end_in_the_middle_of_every_snapshot_still_get_one(seed):
    with World(seed, tuning=UNASKED) as world:
        # Only the manifest is slow, so that a snapshot takes 3 s however many parts it happens to have.
        slow = world.bucket.inject("latency", "PUT", seconds=3, when=lambda key: "/snapshots/" in key)
        for _ in range(12):
            node = await world.start("a")
            await fill(node.db, 30)
            await asyncio.sleep(1)
            await node.db.close()
        assert slow.fired and len(head_of(world).index.snapshots) > 1


@virtual
async def test_a_crowd_of_followers_neither_races_nor_polls_for_upkeep():
    tuning = replace(UNASKED, upkeep_stagger_s=20, snapshot_every_s=1000, collect_every_s=1000, census_period_s=1e6)
    with World(tuning=tuning) as world:
        writer = await world.start("writer", follow=False)
        nodes = [await world.start(f"f{n}") for n in range(30)]
        await asyncio.sleep(30)
        quiet = len(world.bucket.requests)
        await asyncio.sleep(200)
        assert {request[2:4] for request in world.bucket.requests[quiet:]} == {("GET", "head")}
        await fill(writer.db, 120)
        await until(lambda: len(head_of(world).index.snapshots) == 2)
        await asyncio.sleep(60)
        assert len(grants_made(await writer.db.log(system=True))) <= 2
        assert len({by for _, by, verb, key, _ in world.bucket.requests[quiet:] if (verb, key) == ("PUT", "head")}) <= 4
        assert sum(node.db._checkout.health.is_awake for node in nodes) <= 3


@virtual
async def test_read_only_checkouts_give_up_quietly(caplog):
    with World(tuning=UNASKED) as world:
        writer, reader = await world.start("writer", follow=False), await world.start("reader")
        world.bucket.inject("denied", "PUT,DELETE", client="reader")
        await fill(writer.db, 120)
        before = world.bucket.count("PUT", client="reader")
        await asyncio.sleep(3000)
        assert 0 < world.bucket.count("PUT", client="reader") - before < 100
        assert len(await records(reader.db)) == 50 and not caplog.records


@pytest.mark.parametrize("mishap", ["crash", "pause"])
@virtual
async def test_another_checkout_takes_over_from_a_maintainer_that_stops(mishap):
    with World(tuning=UNASKED) as world:
        a = await world.start("a")
        hold = world.bucket.inject("hold", "PUT", client="a", count=1, when=lambda key: "/parts/" in key)
        a.spawn(fill(a.db, 70))
        await hold.reached()
        getattr(a, mishap)()
        b = await world.start("b")
        await fill(b.db, 3)
        await until(lambda: len(head_of(world).index.snapshots) > 1)
        await b.db.gc(keep_history=0)
        hold.release()
        if mishap == "pause":
            a.resume()
        await asyncio.sleep(60)
        assert await b.db.leases() == []
        await b.db.verify(bucket=True)


@virtual
async def test_upkeep_ignores_the_lease_that_its_database_was_opened_under():
    with World(tuning=UNASKED) as world:
        a = await world.start("a")
        async with a.db.lease("mine", ttl=3):
            await fill(a.db, 100)
            await until(lambda: len(head_of(world).index.snapshots) > 1)
        await until(lambda: head_of(world).index.floor > 0)


@virtual
async def test_a_dry_run_deletes_nothing_and_names_what_a_real_one_deletes():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await a.db.put("large", "x" * 5000)
        await fill(a.db, 60)
        await a.db.snapshot()
        await a.db.put("large", "y" * 5000)
        at = head_of(world).position
        litter = [names.new_post(1, bytes(16), 1, Random(0)), f"probe/{0:024}/1", f"census/{1:012}-16-{0:016}"]
        litter.append(names.new_object("parts", replace(at, round=5), Random(0)))
        foreign = [
            "lineages/notes.txt",
            "other/000000000000001-a",
            names.new_object("parts", replace(at, round=999), Random(0)),
        ]
        for key in *litter, *foreign:
            world.bucket.write(key, b"x")
        assert (await a.db.gc(dry_run=True)).objects == 1  # the census marker; the rest are young
        await asyncio.sleep(700)
        before = dict(world.bucket.objects)
        plan = await a.db.gc(dry_run=True, keep_history=0)
        assert world.bucket.objects == before
        done = await a.db.gc(keep_history=0)
        gone = before.keys() - world.bucket.objects.keys()
        assert (plan.objects, plan.oldest_commit) == (done.objects, done.oldest_commit) == (len(gone), 61)
        assert gone >= set(litter) and not gone & set(foreign)
        assert sum("/attachments/" in key for key in world.bucket.objects) == 1
        assert head_of(world).index.history_s == 14 * DAY_S
        assert await joined_records(world) == await records(a.db)
        for bad in -1, "1d", float("nan"), True:
            with pytest.raises(InvalidInput):
                await a.db.gc(keep_history=bad)


@virtual
async def test_fourteen_days_of_history_can_be_read_after_collection():
    with at_amazon(tuning=ON_REQUEST) as world:
        a, commits = await world.start("a", follow=False), []
        for day in range(30):
            early_s = 60 if day == 29 else 0  # the loop takes seconds too, which would put day 15 past the 14 days
            world.bucket.clock_error_s = a.machine.clock.wall_error_s = day * DAY_S - early_s
            await a.db.sync()
            commits.append((await a.db.put("day", day)).commit)
            await fill(a.db, 8)
            await a.db.snapshot()
            await a.db.gc()
        assert [(await a.db.get_at("day", commits[day])).value for day in range(15, 30)] == list(range(15, 30))
        snapshots = head_of(world).index.snapshots
        assert len(snapshots) <= 11 and snapshots[0].commit > commits[11]


def test_thinning_never_drops_a_reset_inside_the_history():
    snapshots = [SnapshotRef(str(n), START.position, 1, n if n % 10 == 0 else 0, 0, n * 3600.0) for n in range(1, 500)]
    dropped = unwanted_snapshots(replace(START.index, snapshots=snapshots), ages_at(500 * 3600.0), 14 * DAY_S, Tuning())
    kept = [int(snapshot.key) for snapshot in snapshots if snapshot.key not in dropped]
    assert kept == [500 - 14 * 24, *range(170, 500, 10), 499]


@pytest.mark.parametrize("round_bytes", [200, 300, 400])
def test_merging_keeps_every_catch_up_short(round_bytes):
    """Fourteen days of two single-commit rounds a second, on references alone."""
    tuning, index, worst, uploaded = Tuning(), replace(START.index, segments=[]), 0, 0
    rounds = tuning.seal_bytes // round_bytes + 1
    for first in range(1, 14 * DAY_S * 2, rounds):
        sealed = SegmentRef("", first, first + rounds - 1, 0, b"", 0, rounds * round_bytes, None)
        index.segments.append(sealed)
        runs = plan_merges(index, tuning)
        worst = max(worst, sum(segment.last_round > sealed.last_round - 5000 for segment in index.segments))
        if sum(len(run) - 1 for run in runs) >= tuning.merge_segments:
            for run in runs:
                at, size = index.segments.index(run[0]), sum(segment.size for segment in run)
                index.segments[at : at + len(run)] = [replace(run[0], last_round=run[-1].last_round, size=size)]
                uploaded += size
    assert worst <= 7 and len(index.segments) < 200
    assert uploaded < 10 * sum(segment.size for segment in index.segments)


@pytest.mark.parametrize(("awake", "pace_ms"), [(3, 0), (2000, 1067), (4400, 1370), (10_000, 2778)])
def test_the_pace_follows_the_size_of_the_fleet(awake, pace_ms):
    keys = [f"census/{1121 + n % 600:012}-100-0001{n:012x}" for n in range(awake)]
    keys += [f"census/{1720:012}-100-0001{n:012x}" for n in range(0, awake, 2)]  # renewals
    expired, misdated = (f"census/{time:012}-100000-0001{'f' * 12}" for time in (1120, 9000))
    assert counted(Polling(), [*keys, expired, misdated, "census/stray"], 1120, Tuning()).pace_ms(Tuning()) == pace_ms


@virtual
async def test_the_fleet_slows_its_polls_when_large_and_speeds_up_when_it_shrinks():
    budgets = dict.fromkeys(["least_polls_per_s", "most_polls_per_s", "large_fleets_polls_per_s"], 8)
    with World(tuning=replace(UNASKED, census_period_s=20, busy_poll_s=0.3, **budgets)) as world:
        nodes = [await world.start(f"f{n}") for n in range(32)]
        feeds = [node.spawn(anext(node.db.watch())) for node in nodes]
        await asyncio.sleep(120)
        polls, paces = world.bucket.count("GET", "head"), set()
        for _ in range(200):
            await asyncio.sleep(1)
            paces.add(head_of(world).pace_ms)
        assert paces == {4000}  # renewals do not make it waver
        assert world.bucket.count("GET", "head") - polls < 200 * 8 * 1.25
        for feed, node in zip(feeds[1:], nodes[1:], strict=True):
            feed.cancel()
            await node.db.close()
        await until(lambda: head_of(world).pace_ms == 0, limit_s=150)
        assert len(world.bucket.keys("census/")) < 40
        await asyncio.sleep(5)
        polls = world.bucket.count("GET", "head")
        await asyncio.sleep(30)
        assert world.bucket.count("GET", "head") - polls > 30 / 0.3 * 0.9
        feeds[0].cancel()


@virtual
async def test_collecting_a_bursts_posts_leaves_the_buckets_writes_to_commits():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 60)
        await a.db.snapshot()
        random = Random(0)
        for _ in range(6000):
            world.bucket.write(names.new_post(1, new_id(0, 512, random), 4, random), b"x")
        collecting, left = asyncio.create_task(a.db.gc(keep_history=0)), []
        while not collecting.done():
            left.append(len(world.bucket.keys(names.INBOX)))
            await asyncio.sleep(1)
        left.append(len(world.bucket.keys(names.INBOX)))
        assert left[-1] < 10
        assert max(before - after for before, after in pairwise(left)) <= 1250
