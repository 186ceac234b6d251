"""Moves changes down the stack: from the tail into a run, from runs into larger runs, and into the parts.

Each step builds beside the live files and swaps the state, so two processes may compact at once.
The lock only saves them the work. It also purges the files of what the store's history no longer holds.
"""

import os
import threading
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import closing, nullcontext, suppress
from functools import partial
from itertools import chain, groupby, islice
from typing import Final

from msgspec.structs import replace

from bucketlog.local.disk import disk_errors, remove_tree, try_lock
from bucketlog.local.files import Files
from bucketlog.local.fold import fold
from bucketlog.local.machine_cache import DOWNLOADS, PoolClaim, machine_cache
from bucketlog.local.merge import Stream, merge, newest_by_key, select
from bucketlog.local.shared_runs import SharedRuns
from bucketlog.local.state import CopyState
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_run
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables, require_digest
from bucketlog.local.workers import Stopped, raise_if_stopped, until
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.records import END, SYSTEM, Changes, digest_bytes
from bucketlog.tuning import Tuning

_OVERDUE: Final = 4  # this far past a threshold, whoever holds the lock is taken to be stopped
_OVERDUE_RUNS: Final = 32
_OVERDUE_UNREAD: Final = 16  # a tail that nobody has indexed costs little, so it can wait longer for its turn
_CORES_PER_FLUSH: Final = 8
_ASK_AGAIN_S: Final = 3.0
_SWEEP_AGAIN_S: Final = 30.0
_LONG_STRETCH: Final = 64
_QUICK_FOLD_BYTES: Final = 16 << 20
# A run is merged once those after it are this many times its size. Small runs cost little to merge, and slow each scan.
_SMALL_MERGE_RATIO: Final = 2.5
_MERGE_RATIO: Final = 7.0


class Compactor:
    """Says when a copy's files are due to be rewritten, and rewrites them. Its methods block."""

    def __init__(self, files: Files, unpin_old_files: Callable[[], object]) -> None:
        self._unpin_old_files = unpin_old_files
        self._files = files
        self._tuning = files.env.tuning
        self._shared = SharedRuns(files.shared)
        self._sweep_at: float | None = None
        self._ask_at = self._purge_at = 0.0

    def _tail_fullness(self, state: CopyState) -> float:
        tuning = self._tuning
        return max(
            state.tail_changes / tuning.tail_changes,
            state.tail_bytes / tuning.tail_bytes,
            (state.position.round - state.base.round) / tuning.tail_rounds,
        ) / _jitter(state.runs)

    def is_due(self, state: CopyState) -> bool:
        now = self._files.env.now()
        can_flush = self._tail_fullness(state) >= 1 and now >= self._ask_at
        can_sweep = self._sweep_at is not None and now >= self._sweep_at
        can_purge = state.purged_round < state.history_round and now >= self._purge_at
        return can_flush or can_sweep or can_purge or self._files.database.needs_checkpoint()

    def sweep(self) -> None:
        self._unpin_old_files()
        self._sweep_at = None if self._files.sweep() else self._files.env.now() + _SWEEP_AGAIN_S

    def compact(self, quick: bool, is_indexed: bool) -> None:
        files = self._files
        with disk_errors(files.folder):
            lock = try_lock(files.folder / "tidy.lock", create=True)
        with closing(lock) if lock else nullcontext():
            if lock is None and self._tail_fullness(files.state()) < _OVERDUE:
                return
            with suppress(Stopped):
                if turn := self._turn_to_flush(_OVERDUE if is_indexed else _OVERDUE_UNREAD):
                    with closing(turn):
                        self._flush_tail()
                        is_overdue = len(files.consistently(files.tables).runs) >= _OVERDUE_RUNS
                        if is_overdue or (lock and not quick):
                            files.consistently(self._compact)
                if lock:
                    self.purge(quick)
                self.sweep()
                if files.database.needs_checkpoint():
                    files.database.checkpoint()

    def purge(self, quick: bool) -> None:
        """Leave no byte of what was deleted or replaced before the history. If it cannot yet, a later call does."""
        files, database = self._files, self._files.database
        state = files.state()
        if state.purged_round >= (history_round := state.history_round):
            return
        self._purge_at = files.env.now() + _SWEEP_AGAIN_S
        if state.folded_round < history_round:
            if quick and files.consistently(files.tables).size > _QUICK_FOLD_BYTES:
                return
            while files.state().base.round < state.position.round:
                raise_if_stopped(files.closed)
                files.consistently(self._flush)
            files.consistently(partial(self._fold, is_wanted=True))
        self._unpin_old_files()
        if (state := files.state()).folded_round < history_round or not files.sweep():
            return
        remove_tree(files.folder / DOWNLOADS)
        for pool in machine_cache(files.env, files.folder), files.shared.pool:
            if pool:
                pool.trim(0)
        forget_through = min(state.base.round, database.last_round_stored_with(history_round))
        while not database.swap(state := files.state(), state, forget_through=forget_through):
            raise_if_stopped(files.closed)
        if database.erase_free_space():
            while not database.swap(state := files.state(), replace(state, purged_round=history_round)):
                raise_if_stopped(files.closed)
            self._purge_at = 0.0

    def _turn_to_flush(self, overdue: float) -> PoolClaim | None:
        """A machine's checkouts follow one log, so their tails fill together. They share a few turns at its cores.

        Those that would sort the same rounds need the same turn, so all but the first find the run made.
        """
        env, folder, state = self._files.env, self._files.folder, self._files.state()
        cache = machine_cache(env, folder) if 1 <= self._tail_fullness(state) < overdue else None
        if cache is None:
            return PoolClaim(folder, None)
        turn = cache.claim(f"flush-{state.base.chain[0] % max(1, (os.cpu_count() or 1) // _CORES_PER_FLUSH)}")
        if turn is None:
            self._ask_at = env.now() + _ASK_AGAIN_S * env.random.uniform(0.5, 1.5)
        return turn

    def _flush_tail(self) -> None:
        goal = self._files.state().position.round
        while (state := self._files.state()).base.round < goal and self._tail_fullness(state) >= 1:
            raise_if_stopped(self._files.closed)
            self._files.consistently(self._flush)

    def _flush(self, state: CopyState) -> None:
        files, tables = self._files, self._files.tables(state)
        rounds, change_count, expanded_bytes = Rounds(), 0, 0
        for more in files.tail(state.base, state.position):
            rounds.extend(more)
            change_count += more.change_count
            expanded_bytes += more.expanded_bytes
            if is_one_runful(change_count, expanded_bytes, self._tuning):
                break
        if not rounds.frames:
            return
        table_set = files.new_table_set()
        rounds = Rounds.of(self._shared.first_run(state.base, rounds.frames), rounds.attachments)
        change_count, expanded_bytes = rounds.change_count, rounds.expanded_bytes
        build = partial(run_of, table_set, rounds, state.base.digest, tables)
        runs = table_set.seal([*tables.runs, *self._shared.run_of(table_set, state.base, rounds.frames, build)])
        base = rounds.frames[-1].position(state.position.store_id)
        forget_through = min(base.round, files.database.newest_forgettable(state.position.round))
        while (now := files.state()).table_sets == state.table_sets:
            left = {"tail_changes": now.tail_changes - change_count, "tail_bytes": now.tail_bytes - expanded_bytes}
            if files.database.swap(now, replace(now, runs=runs, base=base, **left), forget_through=forget_through):
                remove_tree(files.folder / DOWNLOADS)  # a copy that moves on by replay has given up that restore
                return

    def _compact(self, state: CopyState) -> None:
        files, tables = self._files, self._files.tables(state)
        if not self._fold(state) and (first := _first_to_merge(tables.runs, self._tuning)) is not None:
            beneath = Tables(tables.parts, tables.runs[:first])
            table_set, newer = files.new_table_set(), tables.runs[first:]
            build = partial(merged_run, table_set, beneath, newer, files.closed)
            merged = self._shared.merged(table_set, state.base, newer, build)
            self._replace_runs(state, tables.runs, [*beneath.runs, *merged], state.parts, state.folded_round)

    def _fold(self, state: CopyState, *, is_wanted: bool = False) -> bool:
        """False if it is not due, or must wait."""
        files, tables = self._files, self._files.tables(state)
        if (turn := self._turn_to_fold(state, tables, is_wanted)) is None:
            return False
        with closing(turn):
            table_set = files.new_table_set()
            parts = fold(table_set, tables, files.closed)
        require_digest(Tables(parts).digest, tables.digest)
        self._replace_runs(state, tables.runs, [], table_set.seal(parts), state.base.round)
        return True

    def _turn_to_fold(self, state: CopyState, tables: Tables, is_wanted: bool) -> PoolClaim | None:
        """A fold can wait: for room to spare, and for the machine's other checkouts to finish theirs."""
        env, folder = self._files.env, self._files.folder
        fullness = _fold_fullness(tables, self._tuning) / _jitter(state.parts)
        if fullness < 1 and not is_wanted:
            return None
        self.sweep()  # a fold that was killed may have left as much again
        with disk_errors(folder):
            if env.free_disk_bytes(folder) < 2 * tables.size:
                return None
        cache = machine_cache(env, folder) if fullness < _OVERDUE else None
        return cache.claim("fold") if cache else PoolClaim(folder, None)

    def _replace_runs(
        self, began: CopyState, old: Sequence[Table], new: Sequence[Table], parts: str, folded_round: int
    ) -> None:
        """Runs that another process has added meanwhile stay on top."""
        files = self._files
        while (state := files.state()).parts == began.parts:
            runs = files.tables(state).runs
            if [run.ref for run in runs[: len(old)]] != [run.ref for run in old]:
                return
            table_set = files.new_table_set()
            name = table_set.seal([*new, *runs[len(old) :]])
            while (now := files.state()).table_sets == state.table_sets:
                if files.database.swap(now, replace(now, parts=parts, runs=name, folded_round=folded_round)):
                    return


def _jitter(set_name: str) -> float:
    """From 0.6 to 1, so that a fleet does not compact in step. A set's name is random, and shared by processes."""
    return 0.6 + 0.4 * int(set_name[:2], 16) / 255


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
    needed = _without_idle_deletions(beneath, _without_idle_stretches(beneath, stream)) if beneath else stream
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


def _without_idle_stretches(beneath: Tables, stream: Stream) -> Stream:
    """So do a queue's. Users' keys are too many to look up, so only a long stretch of deletions is tested, as one."""
    for batch in stream:
        if batch.values.count(None) >= _LONG_STRETCH:
            needed: list[bool] = []
            for is_live, places in groupby(range(len(batch.keys)), lambda at: batch.values[at] is not None):  # noqa: B023
                keys = [batch.keys[at] for at in places]
                needed += [True] * len(keys) if is_live or len(keys) < _LONG_STRETCH else _may_hold(beneath, keys)
            batch = select(batch, needed)
        yield batch


def _may_hold(tables: Tables, keys: list[bytes]) -> list[bool]:
    """It reads no more of the tables than there are keys."""
    batches = chain.from_iterable(tables.streams(keys[0], keys[-1] + b"\0"))
    held = list(islice(chain.from_iterable(batch.keys for batch in batches), len(keys)))
    return [True] * len(keys) if len(held) == len(keys) else list(map(set(held).__contains__, keys))


def _first_to_merge(runs: Sequence[Table], tuning: Tuning) -> int | None:
    """The oldest run that those after it have outgrown."""
    newer = sum(run.ref.count for run in runs)
    for number, run in enumerate(runs):
        newer -= run.ref.count
        is_small = 2 * run.ref.count <= tuning.tail_changes
        if newer >= (_SMALL_MERGE_RATIO if is_small else _MERGE_RATIO) * run.ref.count:
            return number
    return None


def _fold_fullness(tables: Tables, tuning: Tuning) -> float:
    """Reaches 1 when the runs are worth folding, by their records or by their bytes."""
    runs, parts = [run.ref for run in tables.runs], [part.ref for part in tables.parts]
    records = max(tuning.fold_share * sum(ref.count for ref in parts), tuning.fold_min_tails * tuning.tail_changes)
    size = max(tuning.fold_share * sum(ref.size for ref in parts), 2 * tuning.tail_bytes)
    return max(sum(ref.count for ref in runs) / records, sum(ref.size for ref in runs) / size)
