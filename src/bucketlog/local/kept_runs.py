"""A copy on demand sorts the kept changes of its tail into runs of its own, and so need not fetch them in layers.

Its tables always stand at a published snapshot, with which they can be compared. Every function blocks.
"""

from collections.abc import Sequence
from itertools import chain, takewhile
from typing import Final

from msgspec.structs import replace

from bucketlog.local.compaction import first_to_merge
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.files import Files
from bucketlog.local.holding import Keep, kept_ranges
from bucketlog.local.merge import Stream, concatenate, merge, newest_by_key, select, within, without_deletions
from bucketlog.local.remote_table import seal_on_demand, without_misses
from bucketlog.local.state import CopyState, ManifestRef
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_layer
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables, levels_of
from bucketlog.local.workers import until
from bucketlog.protocol.frames import NO_WRITES
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import Changes, prefix_end
from bucketlog.tuning import Tuning

_MOST_LEVELS: Final = 32  # only short commands leave so many, since they merge only small runs
_MOST_SMALL_RUNS: Final = 8
_SMALL_RUN_BYTES: Final = 256 << 10


def can_add_runs(tables: Tables) -> bool:
    """False if the copy must start again from published tables."""
    return len(tables.levels) < _MOST_LEVELS


def reaches_kept(ref: PartRef, keep: Keep) -> bool:
    return any(ref.first < end and start <= ref.last for start, end in kept_ranges(keep))


def kept_streams(oldest_first: Sequence[Table], keep: Keep) -> list[Stream]:
    """One for each level."""
    return [chain(*(level.stream(*keys) for keys in kept_ranges(keep))) for level in levels_of(oldest_first)]


def move_by_tail(files: Files, index: Index) -> bool:
    """To the newest snapshot, with no download. False unless the copy's own tail leads there."""
    snapshot, goal = index.snapshots[-1], index.snapshots[-1].position

    def move(state: CopyState) -> bool:
        tables, keep = files.tables(state), state.keep
        is_in_tail = state.base.round < goal.round <= state.position.round and not snapshot.reset_commit
        if keep is None or not (is_in_tail and can_add_runs(tables)):
            return False
        tail = Rounds.joined(files.tail(state.base, state.position))
        rounds = Rounds.of([frame for frame in tail.frames if frame.round <= goal.round], tail.attachments)
        if rounds.frames[-1].position(state.base.store_id) != goal:
            return False
        older = [run for run in tables.runs if reaches_kept(run.ref, keep)]
        made = _write(table_set := files.new_table_set(), tables.parts, older, _kept_changes(rounds, keep))
        moved = replace(state, snapshot=snapshot.key, manifest=ManifestRef.of(snapshot))
        files.move_base(state, replace(moved, runs=seal_on_demand(table_set, [*older, *made], goal)), rounds)
        return files.state().snapshot != state.snapshot

    return files.consistently(move)


def thin_changes_to(files: Files, state: CopyState, snapshot: SnapshotRef) -> Changes | None:
    """Those after the copy's position. None unless its thin rounds lead to the snapshot, and have all that it keeps."""
    at, goal = state.position, snapshot.position
    if not state.has_thin or state.keep is None or snapshot.reset_commit or goal.round <= at.round:
        return None
    stretch = files.thin_after(state, at.round, at.chain)
    if not (stretch and stretch.passes(goal.round, goal.chain) and stretch.reach.keeps(state.keep)):
        return None
    return stretch.changes_between(at.commit, goal.commit) if can_add_runs(files.tables(state)) else None


def run_of_users_kept(table_set: TableSet, rounds: Rounds, later: Changes, keep: Keep) -> list[Table]:
    """Like `run_of_kept`, with later changes, and without system records."""
    changes = newest_by_key(concatenate([*_kept_changes(rounds, keep), later]))
    batches = (within(changes, prefix, prefix_end(prefix)) for prefix in keep)
    return _write_synced(table_set, (batch for batch in batches if batch.keys))


def run_of_kept(table_set: TableSet, rounds: Rounds, keep: Keep) -> list[Table]:
    """With every deletion, since the tables beneath it need not have been fetched."""
    return _write_synced(table_set, _kept_changes(rounds, keep))


def fold_kept(files: Files, index: Index) -> bool:
    """Copy out the kept records, so that a purge can delete every older file. False unless that has erased."""

    def fold(state: CopyState) -> bool:
        keys = [snapshot.key for snapshot in index.snapshots]
        if state.keep is not None and state.rests_on_erased and state.manifest and state.snapshot in keys:
            # What it fetches from now on may hold values that were deleted after its snapshot's base.
            base = replace(index, snapshots=index.snapshots[: keys.index(state.snapshot) + 1]).base
            if base.position.round < state.history_round:
                return False
            tables, part_set, run_set = files.tables(state), files.new_table_set(), files.new_table_set()
            records = without_deletions(merge(kept_streams([*tables.parts, *tables.runs], state.keep)))
            parts = seal_on_demand(part_set, _write_synced(part_set, until(files.closed, records)))
            runs = seal_on_demand(run_set, [], state.base)
            files.move_base(state, replace(state, parts=parts, runs=runs, folded_round=base.position.round), Rounds())
        return not files.state().rests_on_erased

    return files.consistently(fold)


def merge_kept_runs(files: Files, quick: bool) -> None:
    """Small ones, since only an erasure folds them. Unless it must be `quick`, others too, as in a full copy."""

    def merge_runs(state: CopyState) -> None:
        tables = files.tables(state)
        if state.keep is None or not state.manifest:
            return
        if (first := _first_to_merge(tables, files.env.tuning, quick)) is not None:
            older, stream = tables.runs[:first], merge(kept_streams(tables.runs[first:], state.keep))
            made = _write(table_set := files.new_table_set(), tables.parts, older, until(files.closed, stream))
            runs = seal_on_demand(table_set, [*older, *made], state.base)
            files.move_base(state, replace(state, runs=runs), Rounds())

    files.consistently(merge_runs)


def _first_to_merge(tables: Tables, tuning: Tuning, quick: bool) -> int | None:
    def is_small(run: Table) -> bool:
        return run.ref.size < _SMALL_RUN_BYTES and 2 * run.ref.count < tuning.part_records

    if not quick and (first := first_to_merge(tables.levels, tuning)) is not None:
        return first
    small = len(list(takewhile(is_small, reversed(tables.runs))))
    return len(tables.runs) - small if small > _MOST_SMALL_RUNS else None


def _kept_changes(rounds: Rounds, keep: Keep) -> Stream:
    """An attachment is missing from a tail only if it changes nothing that is kept."""
    payloads = {key: payload or NO_WRITES for key, payload in rounds.attachments.items()}
    changes = newest_by_key(Rounds(rounds.frames, payloads).changes())
    return (batch for keys in kept_ranges(keep) if (batch := within(changes, *keys)).keys)


def _write(table_set: TableSet, parts: Sequence[Table], older: Sequence[Table], changes: Stream) -> list[Table]:
    beneath = Tables(without_misses(parts), without_misses(older))
    return _write_synced(table_set, _without_idle_deletions(beneath, changes))


def _write_synced(table_set: TableSet, changes: Stream) -> list[Table]:
    made = write_layer(table_set, changes)
    with disk_errors(table_set.path):
        for table in made:
            sync(table.path)
    return made


def _without_idle_deletions(beneath: Tables, changes: Stream) -> Stream:
    """Each is looked up, since only an erasure would drop it."""
    last_blocks: dict[Table, Changes] = {}
    for batch in changes:
        pairs = zip(batch.keys, batch.values, strict=True)
        if any(needed := [value is not None or beneath.get(key, last_blocks) is not None for key, value in pairs]):
            yield select(batch, needed)
