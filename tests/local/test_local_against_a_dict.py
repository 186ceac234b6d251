import os
import random
from contextlib import closing

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from local_model import START, Log, Machine, empty_copy, everything, layered_copy

from bucketlog.local.copy import LocalCopy
from bucketlog.local.merge import merge, newest_by_key
from bucketlog.local.table import Kept
from bucketlog.local.table_writer import write_run
from bucketlog.local.tail import Rounds
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import END, SYSTEM, Changes, digest_bytes, record_hash


def require_same(view, rows, keys, chance):
    records = {key: (value, version) for key, value, version in rows}
    assert everything(view) == rows
    assert [view.get(key) for key in keys] == view.get_many(keys) == [records.get(key) for key in keys]
    for _ in range(4):
        start, end = (chance.choice([b"", SYSTEM, END, *keys]) + chance.choice([b"", b"0"]) for _ in range(2))
        wanted = [row for row in rows if start <= row[0] < end]
        assert list(view.scan(start, end)) == wanted
        assert list(view.scan(start, end, reverse=True)) == wanted[::-1]


@pytest.mark.parametrize("seed", range(8))
def test_every_view_shows_its_own_position_whatever_happens_later(tmp_path, seed):
    log, chance = Log(seed), random.Random(seed)
    env = Machine(block_records=chance.choice([1, 2, 3, 8]), part_records=chance.choice([4, 20, 60]))
    copies = [empty_copy(tmp_path, env), LocalCopy(tmp_path, env)]
    kept = []
    for _ in range(100):
        for _ in range(chance.choice([1, 1, 1, 3, 20])):
            log.random_commit()
        behind = chance.choice(copies).status().position.round
        chance.choice(copies).append(log.frames[max(0, behind - chance.randint(0, 2)) :], log.attachments, None)
        if chance.random() < 0.7:
            chance.choice(copies).compact(quick=chance.random() < 0.2)
        if chance.random() < 0.4:
            view = chance.choice(copies).view()
            assert view.position == log.position
            if chance.random() < 0.3:
                kept.append((view, log.rows()))  # not read yet, so none of its files is open
            else:
                require_same(view, log.rows(), log.keys, chance)
    copies[0].check(thorough=True)
    assert copies[0].view().tables.parts
    for view, rows in kept:
        require_same(view, rows, log.keys, chance)


@settings(deadline=None, max_examples=300)
@given(
    st.lists(st.dictionaries(st.binary(max_size=1), st.none() | st.binary(max_size=1), max_size=40), max_size=5),
    st.integers(1, 30),
    st.booleans(),
)
def test_merging_lets_the_later_stream_win(sources, batch_size, reverse):
    def stream(number, source):
        keys = sorted(source)
        chunks = [keys[at : at + batch_size] for at in range(0, len(keys), batch_size)]
        for chunk in chunks[::-1] if reverse else chunks:
            yield Changes(chunk, [source[key] for key in chunk], [number] * len(chunk))

    wanted = {key: (key, value, number) for number, source in enumerate(sources) for key, value in source.items()}
    batches = list(merge([stream(*item) for item in enumerate(sources)], reverse))
    in_order = batches[::-1] if reverse else batches
    assert all(batch.keys for batch in batches)
    found = [row for batch in in_order for row in zip(batch.keys, batch.values, batch.versions, strict=True)]
    assert found == [wanted[key] for key in sorted(wanted)]


def test_folded_parts_add_up_and_only_touched_ones_change(tmp_path):
    log = Log()
    copy = layered_copy(tmp_path, log)
    parts = copy.folded_parts(copy.view())
    assert total_digest(part.ref for part in parts) == log.position.digest
    assert not any(part.ref.first < SYSTEM <= part.ref.last for part in parts)
    assert [len(part.read()) for part in parts] == [part.ref.size for part in parts]

    copy.append([log.commit({parts[1].ref.first: b"1"})], {}, None)
    later = copy.folded_parts(copy.view())
    assert len({part.ref.content for part in later} - {part.ref.content for part in parts}) == 1


@pytest.mark.parametrize("worker_records", [1, 10**9])
def test_an_import_is_folded_before_its_commit_number_is_known(tmp_path, worker_records):
    log = Log()
    layered_copy(tmp_path, log)
    copy = LocalCopy(tmp_path, Machine(worker_records=worker_records))
    scratch, runs, wanted = copy.scratch(), [], dict(log.records)
    for number in range(3):
        keys = [b"k%03d" % log.random.randrange(100, 600) for _ in range(200)]
        values = [b"%d" % number] * len(keys)
        runs.append(write_run(scratch, iter([newest_by_key(Changes(keys, values, [0] * len(keys)))])))
        wanted |= dict.fromkeys(keys, (values[0], 9000))
    refs = [part.ref.at_version(9000) for part in copy.folded_parts(copy.view(), runs)]
    assert total_digest(refs) == digest_bytes(sum(record_hash(key, *entry) for key, entry in wanted.items()))
    assert sum(ref.count for ref in refs) == len(wanted)
    assert max(ref.count for ref in refs) <= 31


def test_unsorted_records_are_refused(tmp_path):
    scratch = empty_copy(tmp_path).scratch()
    with pytest.raises(ValueError, match="ascending"):
        write_run(scratch, iter([Changes([b"b"], [b"1"], [0]), Changes([b"a"], [b"1"], [0])]))


@pytest.mark.parametrize(("size", "rereads"), [(10, 0), (100_000, 1)])
def test_a_get_keeps_its_page_and_block_unless_the_value_is_large(tmp_path, monkeypatch, size, rereads):
    log, copy, reads, pread = Log(), empty_copy(tmp_path, Machine(tail_changes=1)), [], os.pread
    copy.append([log.commit({b"k%d" % n: b"7" * size for n in range(30)})], {}, None)
    copy.compact()
    tables = copy.view().tables
    assert tables.get(b"k7")[0] == b"7" * size
    monkeypatch.setattr(os, "pread", lambda *arguments: reads.append(arguments) or pread(*arguments))
    assert tables.get(b"k7")[0] == b"7" * size
    assert len(reads) == rereads


def test_large_values_make_small_blocks_and_an_early_flush(tmp_path):
    log = Log()
    copy = empty_copy(tmp_path, Machine(block_records=64, tail_changes=10_000, tail_bytes=1 << 20))
    copy.append([log.commit({b"k%d" % n: b"7" * 100_000 for n in range(30)}, attached=True)], log.attachments, None)
    assert copy.needs_compacting()
    copy.compact()
    view = copy.view()
    assert view.tables.runs[0].block_for(b"k7", Kept()).keys == [b"k7"]
    assert everything(view) == log.rows()


def test_finished_jobs_leave_no_deletions_behind(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    for number in range(200):
        key = SYSTEM + b"job/%d" % number
        copy.append([log.commit({key: b"1"}), log.commit({key: None})], {}, None)
        copy.compact(quick=True)
    assert copy.view().tables.runs == []
    copy.check(thorough=True)


@pytest.mark.parametrize("seed", range(4))
def test_a_tail_answers_alike_before_and_after_it_is_indexed(tmp_path, seed):
    log, chance = Log(seed), random.Random(seed)
    steady, searched = layered_copy(tmp_path, log), 0
    for _ in range(60):
        log.feed(steady, 1, tidy=False)
        for _ in range(5):
            key = chance.choice(log.keys)
            start, end = chance.choice([(key[:-1], key[:-1] + SYSTEM), (key, key + b"\0"), (SYSTEM, END)])
            with closing(LocalCopy(tmp_path, Machine())) as newcomer:
                for view in newcomer.view(), steady.view():
                    assert view.get(key) == log.records.get(key)
                    assert list(view.scan(start, end)) == [row for row in log.rows() if start <= row[0] < end]
                searched += isinstance(newcomer.view().layers[-1].contents, Rounds)
    assert searched > 100 and len(steady.view().layers) < 8


def test_the_last_of_a_rounds_changes_to_a_key_wins(tmp_path):
    copy, draft = empty_copy(tmp_path), Draft(START.lineage, 3, bytes(16))
    draft.changes.extend([b"a", b"b", b"a", b"b"], [b"1", b"2", b"3", None], [1, 1, 2, 3])
    copy.append([draft.frame(START, 0.0)], {}, None)
    for key, entry in (b"a", (b"3", 2)), (b"b", None):
        view = LocalCopy(tmp_path, Machine()).view()
        view.layers[0].spent = -1000  # so that it is searched, not indexed
        assert view.get(key) == entry


@pytest.mark.parametrize("seed", range(3))
def test_views_that_share_their_searches_each_show_their_own_position(tmp_path, seed):
    log, chance, views = Log(seed), random.Random(seed), []
    copy = layered_copy(tmp_path, log)
    for _ in range(30):
        log.feed(copy, 1, tidy=False)
        views.append((copy.view(), dict(log.records)))
        views[-1][0].layers[-1].spent = -(10**9)  # so that it is searched, not indexed
        for view, records in chance.choices(views, k=4):
            keys = chance.choices(log.keys, k=20)
            assert [view.get(key) for key in keys] == [records.get(key) for key in keys]
    assert all(isinstance(view.layers[-1].contents, Rounds) for view, _ in views)


@pytest.mark.parametrize("seed", range(4))
def test_a_very_large_commit_is_read_a_page_at_a_time(tmp_path, seed, monkeypatch):
    log, chance = Log(seed), random.Random(seed)
    copy = layered_copy(tmp_path, log)
    for step in range(12):
        writes = {key: chance.choice([None, b"%d" % step]) for key in chance.sample(log.keys, chance.choice([1, 90]))}
        copy.append([log.commit(writes, attached="paged")], log.attachments, None)
        log.feed(copy, chance.choice([0, 3]), tidy=False)
        start, end = sorted(chance.sample(log.keys, 2))
        with monkeypatch.context() as patches, closing(LocalCopy(tmp_path, Machine())) as newcomer:
            patches.setattr(Pages, "whole", None)
            for view in copy.view(), newcomer.view():
                assert [view.get(key) for key in log.keys] == [log.records.get(key) for key in log.keys]
                assert everything(view) == log.rows()
                assert list(view.scan(start, end, True)) == [row for row in log.rows()[::-1] if start <= row[0] < end]
    copy.compact()
    assert everything(copy.view()) == log.rows()
    copy.check(thorough=True)
