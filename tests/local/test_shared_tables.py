"""A machine's checkouts sort and fold the log once between them, and keep one copy of the files."""

import asyncio
import shutil
from contextlib import ExitStack, closing
from itertools import count
from unittest import mock

import pytest
from local_model import Log, Machine, Published, empty_copy, everything, flip_bit, run_stopping_at, virtual_copy
from support.upkeep import ON_REQUEST, bulk_import, fill, records

from bucketlog.local import compaction, shared_tables
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.machine_cache import PoolClaim, machine_cache
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def neighbours(folder, number):
    return [empty_copy(folder / f"copy{n}", Machine(cache=folder / "cache")) for n in range(number)]


def feed(log, copies, rounds, tidy=True):
    for _ in range(rounds):
        frame = log.random_commit()
        for copy in copies:
            copy.append([frame], log.attachments, None)
            if tidy and copy.needs_compacting():
                copy.compact()


def files_of(copy):
    tables = copy.view().tables
    return {table.path.stat().st_ino for table in (*tables.parts, *tables.runs)}


def require_right(copy, log):
    assert everything(copy.view()) == log.rows()
    copy.check(thorough=True)


def one_has_folded(folder):
    log, (first, second) = Log(), neighbours(folder, 2)
    feed(log, [first, second], 60, tidy=False)
    first.compact()
    assert first.view().tables.parts
    return log, first, second


def test_five_checkouts_do_the_work_of_one_and_keep_one_copy(tmp_path):
    calls = {}
    for number in 1, 5:
        log, copies = Log(), neighbours(tmp_path / str(number), number)
        with (
            mock.patch.object(compaction, "fold", wraps=compaction.fold) as folds,
            mock.patch.object(compaction, "run_of", wraps=compaction.run_of) as sorts,
        ):
            feed(log, copies, 400)
        calls[number] = folds.call_count, sorts.call_count
    assert all(5 < shared < 1.3 * alone for alone, shared in zip(calls[1], calls[5], strict=True))
    for copy in copies:
        copy.compact()
        require_right(copy, log)
    cached = {path.stat().st_ino for path in (tmp_path / "5/cache/bucketlog-parts").iterdir()}
    assert all(files_of(copy) == cached for copy in copies)


def test_a_part_that_a_fold_leaves_as_it_was_stays_shared(tmp_path):
    log, *copies = one_has_folded(tmp_path)
    folded_round = copies[0].files.state().folded_round
    while copies[0].files.state().folded_round < folded_round + 60:
        value = None if b"k000+" in log.records else b"1"
        frame = log.commit({b"k000+": value} | {b"z%d" % n: b"1" for n in range(12)})
        for copy in copies:
            copy.append([frame], log.attachments, None)
            copy.compact()
        assert files_of(copies[0]) == files_of(copies[1])


def test_checkouts_that_folded_apart_come_to_share(tmp_path):
    log, apart = Log(), [empty_copy(tmp_path / f"copy{n}") for n in range(3)]
    feed(log, apart, 100)
    copies = [LocalCopy(copy.folder, Machine(cache=tmp_path / "cache")) for copy in apart]
    feed(log, copies, 30)
    for copy in copies:
        copy.compact()
        require_right(copy, log)
    assert files_of(copies[0]) == files_of(copies[1]) == files_of(copies[2])


@pytest.mark.parametrize("harm", ["a flipped bit", "a missing file", "no cache", "a garbled list"])
def test_a_neighbours_damage_is_not_taken(tmp_path, harm):
    log, first, second = one_has_folded(tmp_path)
    cached = tmp_path / "cache/bucketlog-parts" / first.view().tables.parts[1].path.name
    if harm == "a flipped bit":
        flip_bit(cached, 300)
    elif harm == "a missing file":
        cached.unlink()
    elif harm == "no cache":
        shutil.rmtree(tmp_path / "cache")
    else:
        flip_bit(next((tmp_path / "cache/bucketlog-tables").iterdir()), 900)
    second.compact()
    assert second.view().tables.parts
    require_right(second, log)


def test_tables_of_another_history_are_not_taken(tmp_path):
    (first, second), ours, theirs = neighbours(tmp_path, 2), Log(1), Log(2)
    for _ in range(60):
        feed(theirs, [first], 2)
        feed(ours, [second], 2)
        assert everything(second.view()) == ours.rows() and everything(first.view()) == theirs.rows()


def test_a_checkout_is_not_taken_past_its_own_position(tmp_path):
    log, (first, second) = Log(), neighbours(tmp_path, 2)
    feed(log, [first, second], 20, tidy=False)
    position, rows = log.position, log.rows()
    feed(log, [first], 60)
    second.compact()
    assert second.status().position == position and everything(second.view()) == rows


def test_one_fold_erases_for_the_whole_machine(tmp_path):
    log, copies = Log(), neighbours(tmp_path, 4)
    for value in b"1", None:
        frame = log.commit({b"a secret": value})
        for copy in copies:
            copy.append([frame], {}, None)
        feed(log, copies, 60 if value else 1, tidy=bool(value))

    def holders():
        return [path for path in tmp_path.rglob("*") if path.is_file() and b"a secret" in path.read_bytes()]

    assert any("cache" in path.parts for path in holders())
    with mock.patch.object(compaction, "fold", side_effect=compaction.fold) as folds:
        for number, copy in enumerate(copies):
            copy.confirm(Confirmation(log.position, "etag", 1.0, history_round=log.position.round))
            assert copy.purge() and folds.call_count == (number == 0)
            folds.reset_mock()  # its arguments pin the old files
            copy.purge()
    assert holders() == []


@pytest.mark.parametrize("module", [shared_tables, compaction])
def test_a_kill_at_any_line_of_taking_a_neighbours_tables_leaves_a_whole_copy(tmp_path, module):
    log, _, second = one_has_folded(tmp_path / "start")
    second.close()
    for line in count():
        live, killed = tmp_path / "live", tmp_path / "killed"
        shutil.copytree(tmp_path / "start", live)
        with closing(LocalCopy(live / "copy1", Machine(cache=live / "cache"))) as copy:
            if not run_stopping_at(module, line, copy.compact, lambda: shutil.copytree(live, killed)):  # noqa: B023
                break
        with closing(LocalCopy(killed / "copy1", Machine(cache=killed / "cache"))) as copy:
            require_right(copy, log)
            copy.compact()
            require_right(copy, log)
        for folder in live, killed:
            shutil.rmtree(folder)
    assert line > 10


async def beside_one_that_has_folded(folder):
    store, first = Published(folder / "source"), virtual_copy(folder / "first", folder / "cache")
    await store.restore(first)
    store.log.feed(first, 100)
    assert first.files.state().folded_round > store.manifest.position.round
    return store, first, virtual_copy(folder / "second", folder / "cache")


@virtual
async def test_a_join_takes_what_a_neighbour_has_folded_and_outlives_it(tmp_path):
    store, first, second = await beside_one_that_has_folded(tmp_path)
    assert await store.catch_up(second, "second", repair=False) == set()
    assert files_of(first) <= files_of(second)
    for folder in "first", "cache":
        shutil.rmtree(tmp_path / folder)
    require_right(second, store.log)


@pytest.mark.parametrize("flaw", ["a damaged file", "another history", "it is a repair"])
@virtual
async def test_a_restore_goes_to_the_bucket_if_a_neighbours_tables_will_not_do(tmp_path, flaw):
    store, first, second = await beside_one_that_has_folded(tmp_path)
    if flaw == "a damaged file":
        flip_bit(first.view().tables.parts[0].path, 300)
    elif flaw == "another history":
        store = Published(tmp_path / "rolled back")
        store.source.append([store.log.commit({b"rival": b"1"})], {}, None)
        store.advance(120)
    assert await store.catch_up(second, "second", repair=flaw == "it is a repair")


@virtual
async def test_a_join_that_finds_a_neighbour_beyond_its_head_asks_again_but_only_once():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start(world.machine("a").with_cache().name)
        await a.db.put("kept", 1)
        backup, expected = dict(world.bucket.objects), await records(a.db)
        await fill(a.db, 100)
        await a.db.close()
        world.bucket.objects = backup
        b = await world.start(world.machine("b").beside(a.machine).name)
        assert await records(b.db) == expected


@virtual
async def test_twenty_followers_on_one_machine_erase_within_a_minute():
    with World(tuning=ON_REQUEST) as world:
        writer = await world.start("writer")
        await bulk_import(writer.db, {"a secret": 1} | {f"k{n}": n for n in range(100)})
        machines = [world.machine("m0").with_cache()]
        machines += [world.machine(f"m{n}").beside(machines[0]) for n in range(1, 20)]
        for machine in machines:
            await world.start(machine.name)
        await writer.db.delete("a secret")
        await writer.db.snapshot()
        with slow_folds(seconds=10):
            await writer.db.gc(keep_history=0)
            await asyncio.sleep(60)
        assert [path for path in world.folder.rglob("*") if path.is_file() and b"a secret" in path.read_bytes()] == []


def slow_folds(seconds):
    """A virtual fold takes no time, so the turn is kept after one that did any work."""

    def close_later(claim):
        if folds.called and claim._path.stem == "fold":
            folds.reset_mock()
            asyncio.get_running_loop().call_later(seconds, close, claim)
        else:
            close(claim)

    close, patches = PoolClaim.close, ExitStack()
    folds = patches.enter_context(mock.patch.object(compaction, "fold", wraps=compaction.fold))
    patches.enter_context(mock.patch.object(PoolClaim, "close", close_later))
    return patches


def test_an_earlier_wait_for_a_neighbours_fold_does_not_cut_the_next_one_short(tmp_path):
    log, (first, second) = Log(), neighbours(tmp_path, 2)
    for _ in range(2):
        feed(log, [first, second], 100, tidy=False)
        folded_round = second.files.state().folded_round
        with closing(machine_cache(first.env, tmp_path).claim("fold")):
            second.compact()
        assert second.files.state().folded_round == folded_round
        first.compact()
        second.compact()
        assert second.files.state().folded_round > folded_round
        second.env.now = lambda now=second.env.now: now() + 86400
