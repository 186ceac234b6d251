"""Moves changes down the stack: from the tail into a run, from runs into larger runs, and into the parts.

Each step builds beside the live files and swaps the state, so two processes may compact at once.
The lock only saves them the work, as do the turns that a machine's checkouts take.
It also purges the files of what the store's history no longer holds.
"""

import math
import os
import re
import threading
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import closing, nullcontext, suppress
from functools import partial
from itertools import chain, compress, repeat
from operator import is_
from pathlib import Path
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.environment import Environment
from bucketlog.local.cache_purges import CachePurges
from bucketlog.local.disk import disk_errors, remove_tree, try_lock
from bucketlog.local.files import Files
from bucketlog.local.fold import fold
from bucketlog.local.imports import sweep_workspaces
from bucketlog.local.machine_cache import DOWNLOADS, PoolClaim, machine_cache
from bucketlog.local.merge import Stream, merge, newest_by_key, select
from bucketlog.local.shared_tables import SharedTables
from bucketlog.local.state import THIN_FOLDER, CopyState
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet, jitter
from bucketlog.local.table_writer import write_run
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Level, Tables, levels_of, require_digest
from bucketlog.local.workers import Stopped, in_workers, raise_if_stopped, serve, until
from bucketlog.operating_system import find_python
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.records import END, SYSTEM, Changes, digest_bytes
from bucketlog.tuning import Tuning

_ON_DEMAND_ROUNDS_FACTOR: Final = 4  # such a copy can shorten its tail only to the newest snapshot
_OVERDUE: Final = 4  # this far past a threshold, whoever holds the lock is taken to be stopped
_OVERDUE_LEVELS: Final = 32
_MANY_LEVELS: Final = 12  # beyond this, each must be larger than all those after it
_OVERDUE_UNREAD: Final = 16  # a tail that nobody has indexed costs little, so it can wait longer for its turn
_CORES_PER_FLUSH: Final = 8
_ASK_AGAIN_S: Final = 3.0
_SWEEP_AGAIN_S: Final = 30.0
_LOOK_AGAIN_S: Final = 20.0  # for a neighbour's fold
_OVERDUE_PURGE_S: Final = 600.0
_OVERDUE_FOLD_S: Final = 3600.0
_SLOW_FOLD_S, _SLOW_FOLD_BYTES_PER_S = 3.0, 5e6
_TURN_POLL_S: Final = 0.1
_LONG_STRETCH: Final = re.compile(b"\x01{64,}")
_READS_A_LOOK_UP: Final = 8  # a scan passes this many records in the time that one key takes to find
_QUICK_FOLD_BYTES: Final = 16 << 20
# A run is merged once those after it are this many times its size. Small runs cost little to merge, and slow each scan.
_SMALL_MERGE_RATIO: Final = 2.5
_MERGE_RATIO: Final = 7.0


class _Job(Struct):
    tuning: Tuning
    folder: bytes
    may_merge: bool


class Compactor:
    """Says when a copy's files are due to be rewritten, and rewrites them. Its methods block."""

    def __init__(self, files: Files, unpin_old_files: Callable[[], object]) -> None:
        self._unpin_old_files = unpin_old_files
        self._files = files
        self._tuning = files.env.tuning
        self._shared = SharedTables(files)
        self._cache = CachePurges(files)
        self._sweep_at: float | None = None
        self._ask_at = self._purge_at = 0.0
        self._lacks_room = False
        self._look_at = self._purge_overdue_at = self._fold_overdue_at = math.inf

    def _tail_fullness(self, state: CopyState) -> float:
        """A copy on demand shortens its tail by moving to a newer snapshot."""
        return tail_fullness(state, self._tuning) if state.keep is None else 0

    def is_due(self, state: CopyState) -> bool:
        now = self._files.env.now()
        can_flush = self._tail_fullness(state) >= 1 and now >= self._ask_at
        can_sweep = self._sweep_at is not None and now >= self._sweep_at
        can_purge = state.purged_round < state.history_round and now >= self._purge_at and not state.rests_on_erased
        can_purge = can_purge or self._cache.is_due(state)
        if self._look_at == math.inf or (now >= self._look_at and not self._shared.has_other_parts(state)):
            self._look_at = now + _LOOK_AGAIN_S
        is_untidy = self._files.database.needs_rewriting() or (state.has_thin and self._files.thin.is_untidy(state))
        return can_flush or can_sweep or can_purge or now >= self._look_at or is_untidy

    def sweep(self) -> None:
        self._unpin_old_files()
        self._sweep_at = None if self._files.sweep() else self._files.env.now() + _SWEEP_AGAIN_S

    def compact(self, quick: bool, is_indexed: bool, aside_from: float) -> None:
        files = self._files
        aside_from = aside_from if find_python() else math.inf
        self._look_at = files.env.now() + _LOOK_AGAIN_S
        with disk_errors(files.folder):
            lock = try_lock(files.folder / "tidy.lock", create=True)
        with closing(lock) if lock else nullcontext(), suppress(Stopped):
            must_purge = self._is_purge_overdue(state := files.state())
            if lock or must_purge or self._tail_fullness(state) >= _OVERDUE:
                self._shared.exchange()
                if state.keep is None and (turn := self._turn_to_flush(_OVERDUE if is_indexed else _OVERDUE_UNREAD)):
                    with closing(turn):
                        may_merge = bool(lock) and not quick
                        if files.state().tail_changes >= aside_from:
                            self._move_down_aside(may_merge)
                        else:
                            self.move_down(may_merge, aside_from)
                if lock or must_purge:
                    self.purge(quick, can_wait=not must_purge)
                self.sweep()
            if files.database.needs_rewriting():
                files.database.rewrite()
            if (state := files.state()).has_thin and files.thin.is_untidy(state):
                files.thin.tidy(state)

    def move_down(self, may_merge: bool, aside_from: float = math.inf) -> None:
        files = self._files
        self._flush_tail()
        is_overdue = len(files.consistently(files.tables).levels) >= _OVERDUE_LEVELS
        is_wanted = is_overdue or (may_merge and not self._shared.is_ahead_of(files.state()))
        if is_wanted and (self._fold() or is_overdue):  # a neighbour's fold would not fit under merged runs
            files.consistently(partial(self._merge, aside_from))

    def _move_down_aside(self, may_merge: bool) -> None:
        """A thread would take the interpreter at each of the loop's reads of a table, and stall it for a second."""
        files = self._files
        scratch = files.new_table_set()
        in_workers(__name__, scratch.path, [pack(_Job(self._tuning, bytes(files.folder), may_merge))], files.closed)

    def _is_purge_overdue(self, state: CopyState) -> bool:
        now, is_due = self._files.env.now(), state.purged_round < state.history_round
        self._purge_overdue_at = min(self._purge_overdue_at, now + _OVERDUE_PURGE_S) if is_due else math.inf
        return now >= self._purge_overdue_at

    def purge(self, quick: bool, can_wait: bool) -> None:
        """Leave no byte of what was deleted or replaced before the history. If it cannot yet, a later call does."""
        files, database = self._files, self._files.database
        state = files.state()
        if self._cache.is_due(state):
            self._cache.purge(state.purged_round)
        if state.purged_round >= (history_round := state.history_round) or state.rests_on_erased:
            return
        self._purge_at = files.env.now() + _SWEEP_AGAIN_S
        if state.folded_round < history_round:
            if quick and files.consistently(files.tables).size > _QUICK_FOLD_BYTES:
                return
            if not self._fold(through=history_round, can_wait=can_wait):
                self._purge_at = files.env.now() + _ASK_AGAIN_S
        self._unpin_old_files()
        if files.state().folded_round < history_round:
            return
        self._purge_state_file(history_round)  # first, since no neighbour's view needs its rounds
        if not files.sweep():
            return
        remove_tree(files.folder / DOWNLOADS)
        sweep_workspaces(files.folder, files.env, older_than_s=0)
        self._cache.purge(history_round)
        while not database.swap(state := files.state(), replace(state, purged_round=history_round)):
            raise_if_stopped(files.closed)
        self._purge_at = 0.0

    def finish_purge(self) -> None:
        """For a process that will not come back to it. It waits as long as a neighbour's fold should take."""
        files = self._files
        if (state := files.state()).folded_round >= state.history_round or state.keep is not None:
            return
        patience_s = _SLOW_FOLD_S + files.consistently(files.tables).size / _SLOW_FOLD_BYTES_PER_S
        with suppress(Stopped):
            while not (turn := self._turn_to_fold()) and (patience_s := patience_s - _TURN_POLL_S) > 0:
                if files.closed.wait(_TURN_POLL_S):
                    return
            with closing(turn) if turn else nullcontext():
                self.purge(quick=False, can_wait=False)

    def _purge_state_file(self, history_round: int) -> None:
        files, database = self._files, self._files.database

        def forget(state: CopyState) -> bool:
            """Rounds go a row at a time, and a row may reach into the tail. Then the tail is stored afresh."""
            if (through := database.last_round_stored_with(history_round)) <= state.base.round:
                return database.swap(state, state, forget_through=through)
            tail = Rounds.joined(files.tail(state.base, state.position))
            return database.restart(state, state, tail, may_replace=False)

        while not (files.consistently(forget) and database.rewrite()):
            raise_if_stopped(files.closed)
        if (state := files.state()).has_thin:
            files.thin.tidy(state)
        else:  # any are those of a copy that was lost
            remove_tree(files.folder / THIN_FOLDER)

    def _turn_to_flush(self, overdue: float) -> PoolClaim | None:
        """A machine's checkouts follow one log, so their tails fill together. They share a few turns at its cores.

        Those that would sort the same rounds need the same turn, so all but the first find the run made.
        """
        env, folder, state = self._files.env, self._files.folder, self._files.state()
        cache = machine_cache(env, folder) if 1 <= self._tail_fullness(state) < overdue else None
        if cache is None:
            return PoolClaim(folder, None)
        name = f"flush-{state.base.chain[0] % max(1, (os.cpu_count() or 1) // _CORES_PER_FLUSH)}"
        turn = None if self._shared.is_ahead_of(state) else cache.claim(name)
        if turn is None:
            self._ask_at = env.now() + _ASK_AGAIN_S * env.random.uniform(0.5, 1.5)
        return turn

    def _flush_tail(self) -> None:
        goal = self._files.state().position.round
        while (state := self._files.state()).base.round < goal and self._tail_fullness(state) >= 1:
            raise_if_stopped(self._files.closed)
            self._files.consistently(self._flush)
            self._shared.exchange()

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
        base = rounds.frames[-1].position(state.position.store_id)
        runs = table_set.seal([*tables.runs, *run_of(table_set, rounds, state.base.digest, tables)], base)
        files.move_base(state, replace(state, runs=runs), rounds)

    def _merge(self, aside_from: float, state: CopyState) -> None:
        files, tables = self._files, self._files.tables(state)
        if (first := first_to_merge(tables.levels, self._tuning)) is None:
            return
        if sum(run.ref.count for run in tables.runs[first:]) >= aside_from:
            self._move_down_aside(may_merge=True)
        else:
            beneath = Tables(tables.parts, tables.runs[:first])
            merged = merged_run(files.new_table_set(), beneath, tables.runs[first:], files.closed)
            self._replace_runs(state, tables.runs, [*beneath.runs, *merged], state.parts, state.folded_round)

    def _fold(self, *, through: int = 0, can_wait: bool = True) -> bool:
        """If that is due, or the parts must reach `through`, and there is room. False while a neighbour is at it."""
        files = self._files

        def urgency(state: CopyState) -> float:
            fullness = _fold_fullness(files.tables(state), self._tuning) / jitter(state.parts)
            return max(fullness, state.folded_round < through)

        if files.consistently(urgency) < 1:
            self._fold_overdue_at = math.inf
            return True
        turn = self._turn_to_fold()
        if turn is None and can_wait and not self._has_waited_to_fold():
            return False
        self._fold_overdue_at = math.inf
        with closing(turn) if turn else nullcontext():
            self._shared.exchange()  # the last to have the turn may have done it
            if files.consistently(urgency) >= 1 and self._has_room_to_fold(is_wanted=bool(through)):
                goal = files.state().position.round if through else 0
                while files.state().base.round < goal:
                    raise_if_stopped(files.closed)
                    files.consistently(self._flush)
                self._shared.exchange(only_new_runs=True)
                files.consistently(self._fold_runs)
        return True

    def _turn_to_fold(self) -> PoolClaim | None:
        cache = machine_cache(self._files.env, self._files.folder)
        return cache.claim("fold") if cache else PoolClaim(self._files.folder, None)

    def _has_waited_to_fold(self) -> bool:
        """For so long that whoever has the turn is taken to be stopped."""
        now = self._files.env.now()
        self._fold_overdue_at = min(self._fold_overdue_at, now + _OVERDUE_FOLD_S)
        return now >= self._fold_overdue_at

    def _has_room_to_fold(self, *, is_wanted: bool) -> bool:
        files = self._files
        self.sweep()  # a fold that was killed may have left as much again
        needed = (1 if is_wanted else 2) * files.consistently(files.tables).size
        with disk_errors(files.folder):
            lacked_room, self._lacks_room = self._lacks_room, files.env.free_disk_bytes(files.folder) < needed
        if self._lacks_room and not lacked_room:
            logger.warning("%s keeps replaced records until its disk has %s bytes free.", files.folder, f"{needed:,}")
        return not self._lacks_room

    def _fold_runs(self, state: CopyState) -> None:
        files, tables = self._files, self._files.tables(state)
        parts = fold(table_set := files.new_table_set(), tables, files.closed)
        require_digest(Tables(parts).digest, tables.digest)
        self._replace_runs(state, tables.runs, [], table_set.seal(parts), state.base.round)

    def _replace_runs(
        self, began: CopyState, old: Sequence[Table], new: Sequence[Table], parts: str, folded_round: int
    ) -> None:
        """Runs that another process or a neighbour has added meanwhile stay on top."""
        files = self._files
        self._shared.exchange(only_new_runs=True)
        while (state := files.state()).parts == began.parts:
            runs = files.tables(state).runs
            if [run.ref for run in runs[: len(old)]] != [run.ref for run in old]:
                return
            table_set = files.new_table_set()
            name = table_set.seal([*new, *runs[len(old) :]], state.base)
            while (now := files.state()).table_sets == state.table_sets:
                if files.database.swap(now, replace(now, parts=parts, runs=name, folded_round=folded_round)):
                    self._shared.exchange()
                    return


def tail_fullness(state: CopyState, tuning: Tuning) -> float:
    most_rounds = tuning.tail_rounds * (1 if state.keep is None else _ON_DEMAND_ROUNDS_FACTOR)
    return max(
        state.tail_changes / tuning.tail_changes,
        state.tail_bytes / tuning.tail_bytes,
        (state.position.round - state.base.round) / most_rounds,
    ) / jitter(state.runs)


def is_one_runful(change_count: int, expanded_bytes: int, tuning: Tuning) -> bool:
    """Whether a backlog of rounds is as much as should be sorted in memory at once."""
    return change_count >= 2 * tuning.tail_changes or expanded_bytes >= 2 * tuning.tail_bytes


def run_of(table_set: TableSet, rounds: Rounds, digest_before: bytes, beneath: Tables | None) -> list[Table]:
    """The rounds' changes as a run, or as none. Given the tables that it will lie on, it may be smaller."""
    changes = newest_by_key(rounds.changes())
    moved = digest_bytes(int.from_bytes(rounds.frames[-1].digest) - int.from_bytes(digest_before))
    return _write(table_set, beneath, iter([changes] if changes.keys else []), len(changes.keys), moved)


def merged_run(table_set: TableSet, beneath: Tables, runs: Sequence[Table], stop: threading.Event) -> list[Table]:
    stream = until(stop, merge(level.stream(b"", END) for level in levels_of(runs)))
    return _write(table_set, beneath, stream, sum(run.ref.count for run in runs), total_digest(run.ref for run in runs))


def _write(table_set: TableSet, beneath: Tables | None, stream: Stream, most_keys: int, moved: bytes) -> list[Table]:
    needed = _without_idle_deletions(beneath, stream) if beneath else stream
    run = write_run(table_set, needed, filter_for=most_keys, digest=moved)
    if run is None:
        require_digest(bytes(16), moved)
    return [run] if run else []


def _without_idle_deletions(beneath: Tables, stream: Stream) -> Stream:
    """Leases, jobs and queues come and go all day. Their deletions would slow every scan of them until the next fold.

    A long stretch of deletions is tested as one. Of the rest, users' keys are too many to look up.
    """
    last_blocks: dict[Table, Changes] = {}
    for batch in stream:
        keys, untested = batch.keys, bytearray(map(is_, batch.values, repeat(None)))
        needed = [True] * len(keys)
        for start, end in [stretch.span() for stretch in _LONG_STRETCH.finditer(untested)]:
            if (held := _held_among(beneath, keys[start:end])) is not None:
                needed[start:end], untested[start:end] = held, bytes(end - start)
        first = bisect_left(keys, SYSTEM)
        for at in compress(range(first, len(keys)), untested[first:]):
            needed[at] = beneath.get(keys[at], last_blocks) is not None
        if any(needed):
            yield batch if all(needed) else select(batch, needed)


def _held_among(tables: Tables, keys: list[bytes]) -> list[bool] | None:
    """Whether each has a record there. None if they lie among so many others that reading on is not worth it."""
    found: dict[bytes, bytes | None] = {}
    left = len(keys) * (_READS_A_LOOK_UP if keys[0] >= SYSTEM else 1)
    for batch in chain.from_iterable(tables.streams(keys[0], keys[-1] + b"\0")):
        if (left := left - len(batch.keys)) <= 0:
            return None
        found.update(zip(batch.keys, batch.values, strict=True))
    return list(map(bool, map(found.get, keys)))


def first_to_merge(levels: Sequence[Level], tuning: Tuning) -> int | None:
    """The number of the first run in the oldest level that those after it have outgrown."""
    newer = sum(level.count for level in levels)
    for number, level in enumerate(levels):
        newer -= level.count
        ratio = _SMALL_MERGE_RATIO if 2 * level.count <= tuning.tail_changes else _MERGE_RATIO
        if newer >= (1 if len(levels) > _MANY_LEVELS else ratio) * level.count:
            return sum(len(older.tables) for older in levels[:number])
    return None


def _fold_fullness(tables: Tables, tuning: Tuning) -> float:
    """Reaches 1 when the runs are worth folding, by their records or by their bytes."""
    runs, parts = [run.ref for run in tables.runs], [part.ref for part in tables.parts]
    records = max(tuning.fold_share * sum(ref.count for ref in parts), tuning.fold_min_tails * tuning.tail_changes)
    size = max(tuning.fold_share * sum(ref.size for ref in parts), 2 * tuning.tail_bytes)
    return max(sum(ref.count for ref in runs) / records, sum(ref.size for ref in runs) / size)


def _work(order: bytes) -> bytes:
    job = unpack(order, _Job)
    Compactor(Files(Path(os.fsdecode(job.folder)), Environment(job.tuning)), lambda: None).move_down(job.may_merge)
    return b""


def _main(path: Path) -> None:
    serve(path, _work)
