"""Opens what a state names, while other processes may be replacing it."""

import threading
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, NotRestored
from bucketlog.local.disk import damaged, disk_errors, remove_tree
from bucketlog.local.holding import Holding, Waiting
from bucketlog.local.lazy import lazy
from bucketlog.local.machine_cache import DOWNLOADS, SharedFiles
from bucketlog.local.state import CopyState
from bucketlog.local.state_db import StateDb
from bucketlog.local.table import Table
from bucketlog.local.table_set import SHELVES, TableSet, open_table_set, sweep
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables
from bucketlog.protocol.position import Position

if TYPE_CHECKING:
    from bucketlog.local.pieces import PieceCache
    from bucketlog.local.thin import Stretch, ThinTail

T = TypeVar("T")


class Files:
    """A copy's database and table sets. Any thread may use it."""

    def __init__(self, folder: Path, env: Environment, store_id: bytes | None = None) -> None:
        self.folder = folder
        self.env = env
        self.database = StateDb(folder, env, store_id)
        self.shared = SharedFiles(env)
        self.closed = threading.Event()
        self.waiting: Waiting | None = None
        self._open: dict[str, list[Table]] = {}  # replaced, never changed, so that threads need no lock

    def close(self) -> None:
        self.closed.set()
        self._open = {}
        self.database.close()
        if "thin" in vars(self):
            self.thin.close()

    @lazy
    def thin(self) -> "ThinTail":
        from bucketlog.local.thin import ThinTail  # most checkouts are never narrow

        return ThinTail(self.folder, self.env)

    def thin_after(self, state: CopyState, round: int, chain: bytes) -> "Stretch | None":
        """The thin rounds from there on, or from a little before, if they also lie on that state."""
        contents, at = self.thin.contents() if state.has_thin else None, state.position
        if not (contents and self.thin.ahead_of(state, contents)):
            return None
        stretch = self.thin.after(contents, at.store_id, round, chain)
        return stretch if stretch and (round >= at.round or stretch.passes(at.round, at.chain)) else None

    def state(self) -> CopyState:
        state = self.database.state()
        if state is None:
            raise NotRestored(f"{self.folder} has never finished a restore", advice="Run `bucketlog join`.")
        return state

    def consistently(self, read: Callable[[CopyState], T]) -> T:
        """Something missing is damage only if the state still names it."""
        state = self.state()
        while True:
            try:
                return read(state)
            except Corrupt:
                before, state = state, self.state()
                if state.table_sets == before.table_sets:
                    self._open = {}
                    raise

    def tables(self, state: CopyState) -> Tables:
        known = self._open
        parts, runs = (known[name] if name in known else self._open_set(state, name) for name in state.table_sets)
        self._open = {state.parts: parts, state.runs: runs}
        if state.keep is None:
            return Tables(parts, runs)
        holding = Holding(state.keep, state.snapshot, state.base.round, self.piece_cache(state), self.waiting)
        if state.manifest is None:
            return Tables(parts, runs, holding=holding)
        from bucketlog.local.remote_manifest import RemoteManifest
        from bucketlog.local.split_tables import SplitTables

        manifest = RemoteManifest(state.manifest.snapshot(state.snapshot, state.base), holding.cache)
        return SplitTables(parts, runs, holding, manifest, TableSet(self.folder / SHELVES / state.parts, self.env))

    def _open_set(self, state: CopyState, name: str) -> list[Table]:
        if state.keep is None:
            return open_table_set(self.folder, name, self.env)
        from bucketlog.local.remote_table import open_on_demand

        make = partial(open_on_demand, cache=self.piece_cache(state), is_run=name == state.runs)
        return open_table_set(self.folder, name, self.env, make)

    def piece_cache(self, state: CopyState) -> "PieceCache":
        from bucketlog.local.pieces import PieceCache

        return PieceCache(self.env, self.folder, state.position.store_id, state.folded_round)

    def release_all(self) -> None:
        self._open = {}

    def release_all_but(self, state: CopyState) -> None:
        if self._open and (*self._open,) != state.table_sets:
            self._open = {name: tables for name, tables in self._open.items() if name in state.table_sets}

    def tail(self, after: Position, through: Position) -> Iterator[Rounds]:
        """Every round between two positions, with its attachments."""
        for rounds in self.database.rounds(after.round, through.round):
            needed = (key for frame in rounds.frames for key in frame.attachment_keys())
            if not rounds.frames[0].follows(after) or not all(key in rounds.attachments for key in needed):
                break
            after = rounds.frames[-1].position(after.store_id)
            if after.round == through.round and after != through:
                break
            yield Rounds.of(rounds.frames, rounds.attachments)  # a row may have those of rounds outside too
        if after != through:
            raise damaged(f"{self.database.path} lacks some of the rounds up to {through.round}")

    def move_base(self, began: CopyState, new: CopyState, rounds: Rounds) -> None:
        """Switch to the tables of `new`, which take in these rounds of the tail. Another switch may come first."""
        base = rounds.frames[-1].position(began.base.store_id) if rounds.frames else began.base
        change_count, expanded_bytes = rounds.change_count, rounds.expanded_bytes
        forget_through = min(base.round, self.database.newest_forgettable(began.position.round))
        while (now := self.state()).table_sets == began.table_sets:
            moved = replace(now.with_tables_of(new), base=base)
            left = {"tail_changes": now.tail_changes - change_count, "tail_bytes": now.tail_bytes - expanded_bytes}
            if self.database.swap(now, replace(moved, **left), forget_through=forget_through):
                remove_tree(self.folder / DOWNLOADS)  # a copy that moves on by replay has given up that restore
                return

    def new_table_set(self) -> TableSet:
        return TableSet.create(self.folder, self.env)

    def sweep(self) -> bool:
        """False if some old files are still in use."""
        with disk_errors(self.folder):
            return sweep(self.folder, lambda: self.state().table_sets, self.database.make_durable)
