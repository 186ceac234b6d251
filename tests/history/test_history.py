"""The change feed, the log of commits, and past records."""

import asyncio
from random import Random

import pytest
from history.varied_history import varied_history
from support.upkeep import ON_REQUEST, bulk_import, fill, records

import bucketlog
from bucketlog import HistoryGone, InvalidInput
from bucketlog.history.events import Change, LineageChanged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def replayed(events, states, after):
    state = dict(states[after])
    for event in events:
        if isinstance(event, LineageChanged):
            state = dict(states[event.went_back_to])
        elif event.deleted:
            state.pop(event.key, None)
        else:
            state[event.key] = event.value, event.commit
    return state


@virtual
async def test_a_feed_resumes_from_any_commit_with_no_gap_or_repeat():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        live, feed = [], b.db.watch()

        async def follow():
            async for event in feed:
                live.append(event)

        following = b.spawn(follow())
        states = await varied_history(a.db)
        last = max(states)
        await asyncio.sleep(3)
        following.cancel()
        assert feed.commit == last
        assert replayed(live, states, 0) == states[last]
        assert len({(event.commit, getattr(event, "key", None)) for event in live}) == len(live)
        assert sum(isinstance(event, LineageChanged) for event in live) == 2
        await a.db.keep_up()
        for after in range(0, last, 3):
            through = min(last, after + 10)
            events = [event async for event in b.db.watch(after=after, through=through)]
            assert events == [event for event in live if after < event.commit <= through]
            assert replayed(events, states, after) == states[through]
        assert [event async for event in b.db.watch("a/", 0, through=last)] == [
            event for event in live if getattr(event, "key", "a/").startswith("a/")
        ]


@virtual
async def test_every_past_commit_can_be_read_and_listed():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        states = await varied_history(a.db, seed=1)
        random = Random(0)
        for commit, state in states.items():
            for key in random.sample(sorted(states[max(states)]), 4):
                record = await b.db.get_at(key, commit)
                assert (record.value, record.version, record.commit) == (*state.get(key, (None, 0)), commit)
        forwards = await b.db.log(after=0)
        assert [entry.commit for entry in forwards] == list(states)[1:]
        assert await b.db.log() == forwards[::-1]
        assert await b.db.log(oldest_first=True, limit=5) == forwards[:5]
        assert {entry.kind for entry in forwards} == {"commit", "import", "rewind"}
        for entry in forwards:
            before = entry.commit - 1 if entry.went_back_to is None else entry.went_back_to
            assert replayed(entry.changes, states, before) == states[entry.commit]
            assert (await b.db.get_at("a/01", entry.commit)).lineage == entry.lineage


@virtual
async def test_the_log_filters_by_key_and_hides_leases_unless_asked():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.commit(put={"a": 1, "ab": 2}, message="both")
        async with db.lease("deploy", ttl=5):
            await db.delete("a")
        assert [entry.commit for entry in await db.log()] == [3, 1]
        assert [entry.commit for entry in await db.log(system=True)] == [4, 3, 2, 1]
        assert [[change.key for change in entry.changes] for entry in await db.log(key="a")] == [["a"], ["a"]]
        [entry] = await db.log("ab")
        assert (entry.author, entry.message, entry.changes) == ("a", "both", [Change("ab", 2, False, 1, entry.lineage)])
        assert await db.log(limit=0) == []


@virtual
async def test_collected_history_is_an_error_never_a_gap():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        slow = b.db.watch()
        await fill(a.db, 1)
        assert (await anext(slow)).commit == 1
        b.pause()
        await fill(a.db, 60)
        await a.db.snapshot()
        await fill(a.db, 10)
        oldest = (await a.db.gc(keep_history=0)).oldest_commit
        b.resume()
        for reading in (
            anext(slow),
            anext(b.db.watch(after=3)),
            b.db.log(after=3),
            b.db.get_at("k/0000", 3),
            b.db.rewind(3),
        ):
            with pytest.raises(HistoryGone):
                await reading
        assert (await anext(b.db.watch(after=oldest))).commit == oldest + 1
        assert (await b.db.log())[-1].commit <= oldest + 1
        for reading in anext(b.db.watch(after=999)), b.db.get_at("k", 999), b.db.rewind(999):
            with pytest.raises(InvalidInput):
                await reading


@virtual
async def test_a_feed_outlasts_an_outage_and_a_cancelled_read():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b", timeout=2)
        feed = b.db.watch()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(feed), 1)
        world.bucket.inject("internal", client="b")
        commits = await fill(a.db, 50)
        asyncio.get_running_loop().call_later(60, world.bucket.heal)
        assert [(await anext(feed)).commit for _ in commits] == commits


@virtual
async def test_a_feed_follows_the_log_even_if_its_database_did_not():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b", follow=False, max_staleness=0)
        feed = await b.db.watch()
        saved = await a.db.put("k", 1)
        assert await anext(feed) == Change("k", 1, False, saved.commit, saved.lineage)


@virtual
async def test_a_past_record_costs_one_part_not_a_snapshot():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        first = await bulk_import(db, {f"k/{n:04d}": n for n in range(400)})
        await bulk_import(db, {f"k/{n:04d}": -n for n in range(400)})
        assert (await db.get_at("k/0123", first)).value == 123
        assert sum("/parts/" in key for _, _, method, key, _ in world.bucket.requests if method == "GET") == 1
        assert (await records(db))["k/0123"] == (-123, first + 1)


def test_the_blocking_forms_work_against_a_store(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        feed = db.watch("k")
        first = db.put("k", 1)
        assert db.snapshot().commit == first.commit
        db.put("k", 2)
        rewound = db.rewind(first.commit, message="undo")
        assert [next(feed).value, next(feed).value, next(feed).went_back_to, feed.commit] == [1, 2, 1, 3]
        feed.close()
        assert [(entry.kind, entry.message) for entry in db.log(limit=2)] == [("rewind", "undo"), ("commit", "")]
        assert (db.get("k").value, db.get("k").lineage, db.get_at("k", 2).value) == (1, rewound.lineage, 2)
        assert db.gc(keep_history=0).oldest_commit == rewound.commit
        assert db.verify(bucket=True).objects > 0 and not db.verify().repaired
        assert db.keep_up() == []
    with pytest.raises(bucketlog.Conflict, match="healthy"):
        bucketlog.recover(tmp_path)


async def store_with_dropped_history(world):
    """Gives the database, and the times of the dropped commits and of the kept ones."""
    db = (await world.start("a")).db
    dropped_at = world.bucket.time() - 5
    await db.commit(put={"old/k": 1, "both": 1, "erased": 1})
    await db.delete("erased")
    await db.snapshot()
    await db.gc(keep_history=0)
    await asyncio.sleep(100)
    kept_at = world.bucket.time() - 5
    await db.put("both", 2)
    return db, dropped_at, kept_at


@pytest.mark.parametrize("oldest_first", [False, True])
@virtual
async def test_dropped_history_is_never_given_as_an_empty_one(oldest_first):
    with World(tuning=ON_REQUEST) as world:
        db, dropped_at, kept_at = await store_with_dropped_history(world)
        filters = {"key": "old/k"}, {"prefix": "old/"}, {"author": "somebody"}, {"key": "both", "until": kept_at}
        filters += {"key": "erased"}, {"prefix": "eras"}, {"key": "never written"}
        spans = {"since": dropped_at}, {"since": dropped_at, "key": "erased"}, {"until": dropped_at}
        for query in *filters, *spans:
            with pytest.raises(HistoryGone, match=r"through commit 2, .*--after 2"):
                await db.log(**query, oldest_first=oldest_first)
        for query in filters:
            assert await db.log(**query, after=2) == await db.log(**query, since=kept_at) == []
        assert [entry.commit for entry in await db.log(key="both", oldest_first=oldest_first)] == [4]


@virtual
async def test_a_span_that_starts_in_dropped_history_gives_its_newest_commits_first():
    with World(tuning=ON_REQUEST) as world:
        db, dropped_at, _ = await store_with_dropped_history(world)
        log = db.log(key="both", since=dropped_at)
        assert (await anext(log)).commit == 4
        for _ in range(2):
            with pytest.raises(HistoryGone):
                await anext(log)
        assert len(await db.log(since=dropped_at, limit=1)) == 1
        with pytest.raises(HistoryGone):
            await db.log(since=dropped_at, limit=1, oldest_first=True)


@virtual
async def test_a_span_that_is_collected_under_its_reader_does_not_end_as_if_whole():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(a.db, 60)
        log = b.db.log(since=0)
        await anext(log)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        with pytest.raises(HistoryGone):
            await log
