"""Scans, views and differences at earlier commits, and what they cost."""

import asyncio
import io
import json
from datetime import UTC, datetime
from random import Random

import pytest
from history.varied_history import varied_history
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, bulk_import, fill, head_of

import bucketlog
from bucketlog import HistoryGone, InvalidInput
from bucketlog.history import past
from bucketlog.protocol.outlines import Outline
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def entries(records):
    return [(record.key, (record.value, record.version)) for record in records]


class Downloads:
    """Counts the objects of each kind that are read in a block."""

    def __init__(self, world):
        self._requests = world.bucket.requests

    def __enter__(self):
        self._from = len(self._requests)
        return self

    def __exit__(self, *_):
        self.keys = [key for _, _, method, key, _ in self._requests[self._from :] if method == "GET"]

    def __getitem__(self, kind):
        return sum(f"/{kind}/" in key and not key.endswith(".outline") for key in self.keys)


@pytest.mark.parametrize("is_merged", [False, True])
@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_every_kept_commit_can_be_scanned_viewed_and_shown(seed, is_merged):
    with World(tuning=replace(ON_REQUEST, tail_bytes=3000)) as world:
        a, b = await world.start("a"), await world.start("b")
        states, random = await varied_history(a.db, seed), Random(seed)
        if is_merged:
            await a.db.keep_up()
            assert any(key.endswith(".outline") for key in world.bucket.keys(""))
        log = {entry.commit: entry for entry in await b.db.log()}
        for commit, state in states.items():
            expected = sorted(state.items())
            view = await b.db.view(at=commit)
            assert (view.commit, entries(view.scan())) == (commit, expected)
            assert view.lineage == log[commit or 1].lineage
            for _ in range(4):
                prefix, start = random.choice(["", "a/", "b/1", "c"]), random.choice([None, "a/2", "b/15"])
                reverse, limit = random.random() < 0.5, random.choice([None, 0, 1, 7, 30])
                inside = [row for row in expected if row[0].startswith(prefix) and row[0] >= (start or "")]
                scan = await b.db.scan(prefix, start=start, reverse=reverse, limit=limit, at=commit)
                assert entries(scan) == inside[:: -1 if reverse else 1][:limit]
            if commit and log[commit].kind != "rewind":
                shown, before = await b.db.show(commit), states[commit - 1]
                assert [(it.key, it.value, it.deleted) for it in shown] == sorted(
                    (change.key, change.value, change.deleted) for change in log[commit].changes
                )
                assert [(it.old_value, it.old_version) for it in shown] == [
                    before.get(it.key, (None, 0)) for it in shown
                ]
                assert await b.db.show(commit, "b/", limit=2) == [it for it in shown if it.key > "b/"][:2]
        for key in sorted(states[max(states)])[::5]:
            for prefix, query in (key, {"key": key}), (key[:3], {"prefix": key[:3]}):
                touched = [n for n, it in log.items() if any(c.key.startswith(prefix) for c in it.changes)]
                rewinds = [n for n, it in log.items() if it.kind == "rewind"]
                assert [it.commit for it in await b.db.log(**query)] == sorted(touched + rewinds, reverse=True)
                assert [it.commit for it in await b.db.log(**query, after=9)] == sorted(
                    n for n in touched + rewinds if n > 9
                )


@virtual
async def test_what_is_not_kept_or_has_no_changes_is_an_error():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await fill(db, 5)
        rewound = await db.rewind(3)
        assert (await db.get_at("k/0000", 2)).value == 0
        for reading in db.show(0), db.show(rewound.commit), db.show(99), db.scan(at=99), db.view(-1), db.view(True):
            with pytest.raises(InvalidInput):
                await reading
        await db.gc(keep_history=0)
        for reading in db.show(2), db.scan(at=2), db.view(2), db.get_at("k/0000", 2), db.export(io.BytesIO(), at=2):
            with pytest.raises(HistoryGone):
                await reading


@pytest.mark.parametrize("kind", ["segments", "parts", "snapshots", "attachments"])
@virtual
async def test_a_missing_object_is_never_an_absent_record(kind):
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await db.commit(put={f"k/{n}": n for n in range(50)})
        await db.snapshot()
        await db.put("k/1", "x" * 3000)
        asked = (await fill(db, 30, prefix="other"))[-1]
        await db.commit(put={f"k/{n}": -n for n in range(50)})
        await fill(db, 30, prefix="other")
        await db.snapshot()
        reader = (await world.start("b", follow=False)).db
        for key in world.bucket.keys(""):
            if f"/{kind}/" in key:
                del world.bucket.objects[key]
        for reading in reader.scan("k/", at=asked), reader.show(asked + 1), reader.revert(asked + 1):
            with pytest.raises(bucketlog.Unavailable):
                await reading


@pytest.mark.parametrize("harm", ["none", "deleted", "damaged", "swapped"])
@virtual
async def test_outlines_spare_segments_and_are_only_hints(harm):
    with World(tuning=replace(ON_REQUEST, merge_most_bytes=4000)) as world:
        a, rare = await world.start("a"), await world.start("rare")
        await fill(a.db, 100)
        first = await rare.db.put("old/key", 1)
        await fill(a.db, 200)
        gone = await a.db.delete("old/key")
        await fill(a.db, 200)
        await a.db.keep_up()
        outlines = [key for key in world.bucket.keys("") if key.endswith(".outline")]
        assert len(outlines) > 10
        bodies = [world.bucket.read(key) for key in outlines]
        for number, key in enumerate(outlines if harm != "none" else []):
            del world.bucket.objects[key]
            if harm != "deleted":
                await a.db._checkout.client.create(
                    key, bodies[number - 1] if harm == "swapped" else bodies[number][:-1]
                )
        db = (await world.start("b", follow=False)).db
        for query in {"key": "old/key"}, {"prefix": "old/"}, {"author": "rar"}:
            with Downloads(world) as read:
                commits = [entry.commit for entry in await db.log(**query)]
            assert commits == [gone.commit] * ("author" not in query) + [first.commit]
            assert (read["segments"] <= 6) == (harm == "none")
        with Downloads(world) as read:
            assert [(it.old_value, it.old_version) for it in await db.show(gone.commit)] == [(1, first.commit)]
            assert entries(await db.scan("old/", at=gone.commit - 1)) == [("old/key", (1, first.commit))]
        assert (read["segments"] <= 6) == (harm == "none")


@virtual
async def test_collection_keeps_the_outlines_of_kept_segments_and_no_others():
    with World(tuning=replace(ON_REQUEST, merge_most_bytes=4000)) as world:
        db = (await world.start("a")).db
        for _ in range(2):
            await db.snapshot()
            await fill(db, 100)
            await db.keep_up()
        await db.gc(keep_history=0)
        outlined = {ref.key + ".outline" for ref in head_of(world).index.segments if ref.size >= 1500}
        assert outlined and {key for key in world.bucket.keys("") if key.endswith(".outline")} == outlined


def test_an_outline_never_rules_out_a_key_that_it_was_given():
    random = Random(0)
    for count in 0, 1, 9, 700:
        keys = sorted({"".join(random.choices("ab/é", k=random.choice([1, 3, 90]))).encode() for _ in range(count)})
        outline = Outline.of(keys, most_prefixes=8, most_filtered=500)
        assert len(outline.prefixes) <= 8
        assert all(outline.may_hold(key) and outline.may_reach(key, key + b"\0") for key in keys)
        assert not outline.may_hold(b"z") and not outline.may_reach(b"y", b"z")


@virtual
async def test_large_commits_are_downloaded_only_if_they_are_asked_about():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await a.db.put("small", 1)
        for n in range(20):
            await a.db.put(f"large/{n:02d}", "x" * 3000)
        await a.db.commit(put={f"many/{n:03d}": n for n in range(299)}, delete=["many/"])
        await a.db.put("small", 2)
        await a.db.snapshot()
        db = (await world.start("b", follow=False)).db
        with Downloads(world) as read:
            assert [entry.commit for entry in await db.log(key="small")] == [23, 1]
            assert [it.old_value for it in await db.show(23)] == [1]
            assert (await db.get_at("small", 22)).value == 1
            _, many, large, *_ = await db.log(brief=True)
        assert read["attachments"] == 0
        assert (many.count, many.is_partial, len(many.changes)) == (300, True, 10)
        assert [(change.key, change.deleted) for change in many.changes[:2]] == [("many/", True), ("many/000", False)]
        assert ([change.key for change in large.changes], large.count, large.is_partial) == (["large/19"], 1, True)
        with Downloads(world) as read:
            assert [len(entry.changes[0].value) for entry in await db.log(key="large/07")] == [3000]
        assert read["attachments"] == 1


@virtual
async def test_a_keys_last_commit_and_a_span_of_time_are_found_without_reading_the_rest():
    with World(tuning=replace(ON_REQUEST, outlined_bytes=10**9)) as world:
        a = await world.start("a")
        first = await a.db.put("old", 1)
        for n in range(200):
            await a.db.put("k", n)
            await asyncio.sleep(1)
        db = (await world.start("b", follow=False)).db
        log = await db.log(after=0)
        assert len(head_of(world).index.segments) > 20
        with Downloads(world) as read:
            assert [entry.commit for entry in await db.log(key="old", limit=1)] == [first.commit]
        assert read["segments"] == 1
        with Downloads(world) as read:
            assert await db.log(since=log[100].time, until=log[103].time) == log[103:99:-1]
        assert read["segments"] <= 3
        assert await db.log(since=datetime.fromtimestamp(log[-2].time - 0.1, UTC), oldest_first=True) == log[-2:]
        for bad in {"since": "2h"}, {"until": float("nan")}, {"author": 3}:
            with pytest.raises(InvalidInput):
                db.log(**bad)


@virtual
async def test_past_records_share_their_requests_and_a_scan_reads_only_its_parts():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        first = await bulk_import(a.db, {f"k/{n:04d}": n for n in range(400)})
        await bulk_import(a.db, {f"k/{n:04d}": -n for n in range(400)})
        with Downloads(world) as read:
            assert [(await a.db.get_at(f"k/{n:04d}", first)).value for n in range(10)] == list(range(10))
        assert len(read.keys) <= 5
        with Downloads(world) as read:
            assert [record.value async for record in a.db.scan(reverse=True, limit=2, at=first)] == [399, 398]
        assert read["parts"] == 1
        shelves = a.machine.path / ".bucketlog/shelves"
        held = len(list(shelves.iterdir()))
        await asyncio.sleep(11)
        assert len(list(shelves.iterdir())) == held - 1  # what it fetched may have to be erased


@virtual
async def test_a_view_of_a_moment_ago_is_made_from_the_local_copy():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        await bulk_import(db, {f"k/{n:04d}": "old" for n in range(400)})
        before = await db.commit(put={f"k/{n:04d}": n for n in range(400)})
        await db.snapshot()
        await db.commit(put={"k/0001": None, "new": 1}, delete=["k/0002"])
        with Downloads(world) as read:
            view = await db.view(at=before.commit)
        assert [record.value for record in view.scan()] == list(range(400))
        assert read["parts"] <= 2


@virtual
async def test_old_values_are_read_in_batches_that_fit_in_memory(monkeypatch):
    monkeypatch.setattr(past, "MAX_COMMIT_BYTES", 5000)
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("a")).db
        values = {f"k/{n:02d}": f"{n}" * 400 for n in range(40)}
        await db.commit(put=values)
        deleted = await db.commit(delete=list(values))
        assert {it.key: it.old_value async for it in db.show(deleted.commit)} == values
        assert (await db.revert(deleted.commit)).commits > 1
        assert {record.key: record.value async for record in db.scan()} == values


def test_the_blocking_forms_read_the_past(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        first = db.commit(put={"a": 1, "b": 2})
        second = db.commit(put={"a": 3}, delete=["b"])
        with db.view(at=first.commit) as view:
            assert (view.commit, view.get("b").value, view.get("c").exists) == (first.commit, 2, False)
            assert entries(view.scan(reverse=True, limit=1)) == [("b", (2, first.commit))]
        assert db.scan(at=0).count() == 0
        assert db.export(file := io.BytesIO(), at=first.commit).commit == first.commit
        assert [json.loads(line)["value"] for line in file.getvalue().splitlines()] == [1, 2]
        assert list(db.show(second.commit)) == [
            bucketlog.Difference("a", 3, False, 1, first.commit, second.commit),
            bucketlog.Difference("b", None, True, 2, first.commit, second.commit),
        ]
        assert db.revert(second.commit).restored == 2
        assert {record.key: record.value for record in db.scan()} == {"a": 1, "b": 2}
