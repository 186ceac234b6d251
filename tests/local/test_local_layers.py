"""A snapshot's layers are runs that are cut by key range."""

from itertools import pairwise
from random import Random

import pytest
from local_model import Log, empty_copy, everything, layered_copy

from bucketlog.local.merge import newest_by_key
from bucketlog.local.table import Table
from bucketlog.local.table_writer import records_digest, write_layer
from bucketlog.local.tail import Rounds
from bucketlog.local.view import LocalView, Tables
from bucketlog.protocol.records import END, Changes, digest_bytes


def with_layers(copy, log, count):
    parts, scratch, layers = copy.folded_parts(copy.view()), copy.scratch(), []
    for _ in range(count):
        before = log.position.digest
        changes = Rounds.of([log.random_commit() for _ in range(40)], log.attachments).changes()
        moved = digest_bytes(int.from_bytes(log.position.digest) - int.from_bytes(before))
        layers.append(write_layer(scratch, iter([newest_by_key(changes)]), moved))
    return LocalView(copy.status(), Tables(parts, [table for layer in layers for table in layer])), layers


@pytest.mark.parametrize("seed", range(5))
def test_reads_through_layers_agree_with_a_dict(tmp_path, seed):
    log, chance = Log(seed), Random(seed)
    view, layers = with_layers(layered_copy(tmp_path, log), log, 4)
    assert all(len(layer) > 2 for layer in layers)
    assert all(low.ref.last < high.ref.first for layer in layers for low, high in pairwise(layer))
    assert view.tables.digest == log.position.digest and everything(view) == log.rows()
    keys = sorted([b"", *log.keys, *(key + b"!" for key in log.keys)])
    assert [view.get(key) for key in keys] == view.get_many(keys) == [log.records.get(key) for key in keys]
    for _ in range(50):
        start, end = sorted(chance.sample(keys, 2))
        rows = [row for row in log.rows() if start <= row[0] < end]
        assert list(view.scan(start, end)) == rows and list(view.scan(start, end, reverse=True)) == rows[::-1]


def test_a_get_opens_one_table_of_each_layer_and_a_scan_merges_one_stream_for_each(tmp_path):
    log = Log()
    view, layers = with_layers(layered_copy(tmp_path, log), log, 4)
    view.get(b"k075!")
    assert all(sum("root" in vars(table) for table in layer) <= 1 for layer in layers)
    assert len(view.tables.streams(b"", END)) == 1 + len(layers)


def test_an_imported_layer_takes_its_commits_number(tmp_path):
    scratch, keys = empty_copy(tmp_path).scratch(), [b"%03d" % number for number in range(100)]
    imported, numbered = (Changes(keys, [b"1"] * 100, [version] * 100) for version in (0, 7))
    layer = write_layer(scratch, iter([imported]), digest_bytes(records_digest(imported)))
    tables = Tables([], [Table(scratch, table.ref.at_version(7)) for table in layer])
    assert tables.digest == digest_bytes(records_digest(numbered)) and tables.get(b"099") == (b"1", 7)
