"""Merges an import's runs into one layer, and works out from the records beneath how far it moves the digest."""

import threading
from collections.abc import Sequence

from bucketlog.local.key_ranges import KeyRange, Landmarks, over_ranges
from bucketlog.local.merge import Stream, merge
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import moving_digest, write_layer
from bucketlog.local.view import Tables
from bucketlog.local.workers import until
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, Changes, record_hash


def imported_layer(table_set: TableSet, beneath: Tables, runs: Sequence[Table], stop: threading.Event) -> list[Table]:
    """The last run wins. Their records have version 0, as in `PartRef.at_version`."""
    ranges, sources = Landmarks(runs, table_set.env.tuning).split(b"", END), [beneath, Tables([], runs)]
    records = sum(run.ref.count for run in runs)
    refs = over_ranges(_layer_range, list[PartRef], table_set, sources, ranges, stop, records=records)
    return [Table(table_set, ref) for ref in sorted(refs, key=lambda ref: ref.first)]


def _layer_range(
    table_set: TableSet, sources: Sequence[Tables], keys: KeyRange, stop: threading.Event
) -> list[PartRef]:
    (beneath, imported), replaced = sources, 0

    def records() -> Stream:
        nonlocal replaced
        for batch in until(stop, merge(imported.streams(*keys))):
            blocks: dict[Table, Changes] = {}
            replaced += sum(record_hash(key, *old) for key in batch.keys if (old := beneath.get(key, blocks)))
            yield batch

    layer = write_layer(table_set, records())
    added = sum(int.from_bytes(table.ref.imported) for table in layer)
    return [table.ref for table in moving_digest(layer, added - replaced)]
