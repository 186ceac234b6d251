"""Makes runs from rounds, and decides when runs are merged with each other or folded into the parts."""

import threading
from bisect import bisect_left
from collections.abc import Sequence
from typing import Final

from bucketlog.local.disk import damaged
from bucketlog.local.merge import Stream, merge, newest_by_key, select
from bucketlog.local.stopping import until
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_run
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.records import END, SYSTEM, Changes, digest_bytes
from bucketlog.tuning import Tuning

# A run is merged once those after it are this many times its size. Small runs cost little to merge, and slow each scan.
_SMALL_MERGE_RATIO: Final = 2.5
_MERGE_RATIO: Final = 7.0


def tables_digest(tables: Tables) -> bytes:
    return total_digest(table.ref for table in (*tables.parts, *tables.runs))


def require_digest(found: bytes, expected: bytes) -> None:
    if found != expected:
        raise damaged("its records do not add up to the log's digest")


def is_one_runful(change_count: int, expanded_bytes: int, tuning: Tuning) -> bool:
    """Whether a backlog of rounds is as much as should be sorted in memory at once."""
    return change_count >= 2 * tuning.tail_changes or expanded_bytes >= 2 * tuning.tail_bytes


def run_of(table_set: TableSet, rounds: Rounds, digest_before: bytes, beneath: Tables | None) -> list[Table]:
    """The rounds' changes as a run, or as none. Given the tables that it will lie on, it may be smaller."""
    changes = newest_by_key(rounds.changes())
    moved = digest_bytes(int.from_bytes(rounds.frames[-1].digest) - int.from_bytes(digest_before))
    return _write(table_set, beneath, iter([changes] if changes.keys else []), len(changes.keys), moved)


def merged_run(table_set: TableSet, beneath: Tables, runs: Sequence[Table], stop: threading.Event) -> list[Table]:
    stream = until(stop, merge(run.stream(b"", END) for run in runs))
    return _write(table_set, beneath, stream, sum(run.ref.count for run in runs), total_digest(run.ref for run in runs))


def _write(table_set: TableSet, beneath: Tables | None, stream: Stream, most_keys: int, moved: bytes) -> list[Table]:
    needed = _without_idle_deletions(beneath, stream) if beneath else stream
    run = write_run(table_set, needed, filter_for=most_keys, digest=moved)
    if run is None:
        require_digest(bytes(16), moved)
    return [run] if run else []


def _without_idle_deletions(beneath: Tables, stream: Stream) -> Stream:
    """Leases and jobs come and go all day. Their deletions would slow every scan of them until the next fold."""
    last_blocks: dict[Table, Changes] = {}
    for batch in stream:
        at = bisect_left(batch.keys, SYSTEM)
        if None in batch.values[at:]:
            system = zip(batch.keys[at:], batch.values[at:], strict=True)
            needed = [value is not None or beneath.get(key, last_blocks) is not None for key, value in system]
            batch = select(batch, [True] * at + needed)
        if batch.keys:
            yield batch


def first_to_merge(runs: Sequence[Table], tuning: Tuning) -> int | None:
    """The oldest run that those after it have outgrown."""
    newer = sum(run.ref.count for run in runs)
    for number, run in enumerate(runs):
        newer -= run.ref.count
        is_small = newer + run.ref.count <= tuning.tail_changes
        if newer >= (_SMALL_MERGE_RATIO if is_small else _MERGE_RATIO) * run.ref.count:
            return number
    return None


def fold_fullness(tables: Tables, tuning: Tuning) -> float:
    """Reaches 1 when the runs are worth folding, by their records or by their bytes."""
    runs, parts = [run.ref for run in tables.runs], [part.ref for part in tables.parts]
    records = max(tuning.fold_share * sum(ref.count for ref in parts), tuning.fold_min_tails * tuning.tail_changes)
    size = max(tuning.fold_share * sum(ref.size for ref in parts), 2 * tuning.tail_bytes)
    return max(sum(ref.count for ref in runs) / records, sum(ref.size for ref in runs) / size)
