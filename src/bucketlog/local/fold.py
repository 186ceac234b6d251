"""Folds runs into the parts that they touch. Compaction, snapshots and imports all build their parts here.

A large fold is shared among worker processes.
"""

import threading
from collections.abc import Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from bucketlog.local.disk import disk_errors
from bucketlog.local.key_ranges import KeyRange, Landmarks, over_ranges
from bucketlog.local.merge import Stream, merge, without_deletions
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import records_digest, write_layer, write_parts
from bucketlog.local.view import LocalView, Tables
from bucketlog.local.workers import until
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, SYSTEM, digest_bytes


def _fold_range(table_set: TableSet, sources: Sequence[Tables], keys: KeyRange, stop: threading.Event) -> list[PartRef]:
    return write_parts(table_set, _records(sources[0], keys, stop))


def _records(tables: Tables, keys: KeyRange, stop: threading.Event) -> Stream:
    return without_deletions(until(stop, merge(tables.streams(*keys))))


def fold(table_set: TableSet, tables: Tables, stop: threading.Event, within: KeyRange = (b"", END)) -> list[Table]:
    """Parts in `table_set` that hold what `tables` does. A part that no run changes keeps its file and reference.

    `within` must cover its parts. What the runs have outside that is left out.
    """
    tuning = table_set.env.tuning
    kept: list[Table] = []
    ranges: list[KeyRange] = []
    records = sum(run.ref.count for run in tables.runs)
    landmarks = Landmarks(tables.runs, tuning)
    for (start, end), parts in _neighbourhoods(tables.parts, within, tuning.part_records // 2):
        if len(parts) > 1 or any(next(level.stream(start, end), None) for level in tables.levels):
            ranges += landmarks.split(start, end)
            records += sum(part.ref.count for part in parts)
        else:
            kept += parts
    refs = over_ranges(_fold_range, list[PartRef], table_set, [tables], ranges, stop, records=records)
    made = {ref: Table(table_set, ref) for ref in refs}
    for part in tables.parts:
        # Where changes cancel out, the old file stays, since other checkouts may share it.
        if part.path.parent != table_set.path and (twin := made.pop(replace(part.ref, key=""), None)):
            with disk_errors(twin.path):
                twin.path.unlink()
            kept.append(part)
    return sorted([*table_set.take(kept), *made.values()], key=lambda part: part.ref.first)


def _neighbourhoods(
    parts: Sequence[Table], keys: KeyRange, small_records: int
) -> Iterator[tuple[KeyRange, list[Table]]]:
    """Ranges that cover the keys, each with one part, or with neighbours that have shrunk enough to be joined."""
    for start, end in pairwise([keys[0], SYSTEM, keys[1]] if keys[0] < SYSTEM < keys[1] else keys):
        group: list[Table] = []
        for part in [part for part in parts if start <= part.ref.first < end]:
            joined = [member.ref for member in (*group, part)]
            is_small = sum(ref.count for ref in joined) <= small_records and sum(ref.size for ref in joined) < 1 << 20
            if group and not is_small:
                yield (start, part.ref.first), group
                start, group = part.ref.first, []
            group.append(part)
        yield (start, end), group


def recounted_digest(scratch: TableSet, tables: Tables, stop: threading.Event) -> bytes:
    """The digest, worked out from the records themselves. Slow: it reads every one."""
    bounds = [b"", *(part.ref.first for part in tables.parts[1:]), END]
    landmarks = Landmarks(tables.runs, scratch.env.tuning)
    ranges = [keys for start, end in pairwise(bounds) for keys in landmarks.split(start, end)]
    records = sum(table.ref.count for table in (*tables.parts, *tables.runs))
    sums = over_ranges(_recount_range, list[bytes], scratch, [tables], ranges, stop, records=records)
    return digest_bytes(sum(map(int.from_bytes, sums)))


def _recount_range(_: TableSet, sources: Sequence[Tables], keys: KeyRange, stop: threading.Event) -> list[bytes]:
    return [digest_bytes(sum(map(records_digest, _records(sources[0], keys, stop))))]


def with_tail_as_run(scratch: TableSet, view: LocalView) -> Tables:
    """The view's records in files alone."""
    moved = digest_bytes(int.from_bytes(view.position.digest) - int.from_bytes(view.tables.digest))
    tail = write_layer(scratch, merge(layer.stream(b"", END) for layer in view.layers), moved)
    return Tables(view.tables.parts, [*view.tables.runs, *tail])
