"""What a queue has deleted does not slow the scans of what it holds."""

import random
from unittest import mock

import pytest
from local_model import Log, Machine, empty_copy, everything

from bucketlog.local.table import Table
from bucketlog.local.view import Tables
from bucketlog.protocol.records import SYSTEM

ROOMY = {"block_records": 32, "part_records": 5000, "tail_changes": 1000, "tail_rounds": 1000, "fold_min_tails": 1000}


@pytest.fixture
def decoded(monkeypatch):
    """The lengths of the blocks that have been read."""
    lengths, decode = [], Table._decode

    def counting(*args):
        block = decode(*args)
        lengths.append(len(block.keys))
        return block

    monkeypatch.setattr(Table, "_decode", counting)
    return lengths


def write(log, copy, numbers, value, prefix=b"q/"):
    copy.append([log.commit({prefix + b"%07d" % n: value for n in numbers})], {}, None)
    if copy.needs_compacting():
        copy.compact()


def test_a_short_queue_leaves_little_behind(tmp_path, decoded):
    log, copy = Log(), empty_copy(tmp_path, Machine(**ROOMY))
    for first in range(0, 100_000, 200):
        write(log, copy, range(first + 5, first + 205), b"1")
        write(log, copy, range(first, first + 200), None)
    decoded.clear()
    assert next(copy.view().scan(b"q/", b"q0"))[0] == b"q/0100000"
    assert sum(decoded) < 3000
    assert everything(copy.view()) == log.rows()


@pytest.mark.parametrize("reverse", [False, True])
def test_the_deleted_front_of_a_long_queue_is_passed_once(tmp_path, decoded, reverse):
    log, copy = Log(), empty_copy(tmp_path, Machine(**ROOMY))
    numbers = range(50_000)[:: -1 if reverse else 1]
    write(log, copy, numbers, b"1")
    write(log, copy, numbers[:40_000], None)
    for done, n in enumerate(numbers[40_000:40_100]):
        assert next(copy.view().scan(b"q/", b"q0", reverse))[0] == b"q/%07d" % n
        assert sum(decoded) < 6000 or not done
        write(log, copy, [n], None)
        decoded.clear()
    write(log, copy, [numbers[7]], b"2")
    assert next(copy.view().scan(b"q/", b"q0", reverse))[:2] == (b"q/%07d" % numbers[7], b"2")


def test_leases_that_came_and_went_are_dropped_without_a_look_up_each(tmp_path):
    log, copy = Log(), empty_copy(tmp_path, Machine(**ROOMY))
    write(log, copy, range(0, 4000, 2), b"1", SYSTEM)
    with mock.patch.object(Tables, "get", autospec=True, side_effect=Tables.get) as get:
        write(log, copy, range(4000), None, SYSTEM)
    assert get.call_count == 0
    assert [run.ref.count for run in copy.view().tables.runs] == [2000, 2000]


@pytest.mark.parametrize("prefix", [b"q/", SYSTEM])
@pytest.mark.parametrize("seed", range(5))
def test_stretches_of_writes_and_deletions_against_a_dict(tmp_path, seed, prefix):
    log, chance = Log(), random.Random(seed)
    copy = empty_copy(tmp_path, Machine(**ROOMY | {"fold_min_tails": 20}))
    for step in range(150):
        first, value = chance.choice([0, chance.randrange(3000)]), chance.choice([None, None, b"%d" % step])
        write(log, copy, range(first, first + chance.randrange(1, 1500), chance.choice([1, 1, 2, 50])), value, prefix)
        for reverse in False, True, False, True:
            assert list(copy.view().scan(prefix, prefix + b"a", reverse)) == log.rows()[:: -1 if reverse else 1]
    copy.check(thorough=True)
