"""Lets a machine's checkouts keep one copy of a store's tables, and sort and fold the log once between them.

The cache lists the furthest tables that any of them has built, and links their files. A checkout whose own log passes
through their position checks the files, and links them in place of its own. It never needs the cache again for them.
"""

import os
from contextlib import suppress
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.disk import link
from bucketlog.local.files import Files
from bucketlog.local.machine_cache import PartPool, SharedFiles, machine_cache
from bucketlog.local.state import CopyState
from bucketlog.local.table import Table, has_checksum
from bucketlog.local.table_set import TableSet
from bucketlog.local.tail import Rounds
from bucketlog.local.workers import raise_if_stopped
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef, total_digest
from bucketlog.protocol.position import Position

_FOLDER: Final = "bucketlog-tables"


class Offer(Struct, frozen=True, array_like=True):
    """Tables that hold the records at `base`."""

    base: Position
    folded_round: int
    parts: list[PartRef]
    runs: list[PartRef]
    table_sets: tuple[str, str]  # as its maker names them

    @property
    def rank(self) -> tuple[int, int, int]:
        """Each fold, flush and merge raises it."""
        return self.folded_round, self.base.round, -len(self.runs)

    @property
    def tables(self) -> list[PartRef]:
        return self.parts + self.runs


class SharedTables:
    """One checkout's dealings with its machine's offer. Whatever is wrong in the cache only costs the saving."""

    def __init__(self, files: Files) -> None:
        self._files = files
        self._offers = SharedFiles(files.env, _FOLDER)
        self._suspect = b""  # the file that failed last, which is checked first

    def offer(self, store_id: bytes) -> Offer | None:
        with suppress(Corrupt):
            if self._pool() and (data := self._offers.read(store_id.hex())):
                offer = unpack(data, Offer)
                return offer if total_digest(offer.tables) == offer.base.digest else None
        return None

    def withdraw(self, offer: Offer) -> None:
        if self.offer(offer.base.store_id) == offer:
            self._offers.write(offer.base.store_id.hex(), b"")

    def is_ahead_of(self, state: CopyState) -> bool:
        """Whether a neighbour has already sorted all of this copy's tail, and more."""
        offer = self.offer(state.position.store_id)
        return bool(offer and offer.folded_round >= state.folded_round and offer.base.round > state.position.round)

    def has_other_parts(self, state: CopyState) -> bool:
        """Whether `exchange` would take or offer a fold. It opens no table."""
        if state.keep is not None:
            return False
        if (offer := self.offer(state.position.store_id)) is None:
            return bool(state.base.round and self._pool())
        is_reached = state.base.round <= offer.base.round <= state.position.round
        return offer.folded_round < state.folded_round or (offer.folded_round > state.folded_round and is_reached)

    def exchange(self, *, only_new_runs: bool = False) -> None:
        """Slow. Take the machine's tables if they are further than the copy's, and else offer the copy's."""
        if pool := self._pool():
            self._files.consistently(lambda state: self._exchange(pool, state, only_new_runs))

    def _pool(self) -> PartPool | None:
        return machine_cache(self._files.env, self._files.folder)

    def _exchange(self, pool: PartPool, state: CopyState, only_new_runs: bool) -> None:
        if state.keep is not None:
            return
        tables, theirs = self._files.tables(state), self.offer(state.base.store_id)
        parts, runs = ([table.ref for table in kind] for kind in (tables.parts, tables.runs))
        own = Offer(state.base, state.folded_round, parts, runs, state.table_sets)
        held = {table.ref.checksum: table for table in (*tables.parts, *tables.runs)}
        if theirs and theirs.rank >= own.rank:
            is_new = (theirs.rank, theirs.tables) != (own.rank, own.tables)
            is_allowed = not only_new_runs or (theirs.parts, theirs.runs[: len(runs)]) == (parts, runs)
            is_reached = state.base.round <= theirs.base.round <= state.position.round
            if not (is_new and is_allowed and is_reached) or self._take(pool, state, theirs, parts, held):
                return
            self.withdraw(theirs)
        elif own.base.round and not state.is_diverged:
            self._put_up(pool, own, held, theirs)

    def _put_up(self, pool: PartPool, own: Offer, held: dict[bytes, Table], replaced: Offer | None) -> None:
        with suppress(OSError):  # where a link cannot reach, a copy would defeat the purpose
            for table in held.values():
                with suppress(FileExistsError):
                    os.link(table.path, pool.path_of(table.ref))
            self._offers.write(own.base.store_id.hex(), pack(own))
            for ref in replaced.tables if replaced else ():
                if ref.checksum not in held:
                    pool.path_of(ref).unlink(missing_ok=True)
        pool.trim(self._files.env.tuning.cache_bytes)

    def _take(
        self, pool: PartPool, state: CopyState, offer: Offer, own_parts: list[PartRef], held: dict[bytes, Table]
    ) -> bool:
        """False if the offer is of another history, or lacks a sound file."""
        files = self._files
        tail = Rounds.joined(files.tail(state.base, state.position))
        covered = Rounds.of([frame for frame in tail.frames if frame.round <= offer.base.round], tail.attachments)
        if offer.base != (covered.frames[-1].position(state.base.store_id) if covered.frames else state.base):
            return False
        part_set, run_set = (TableSet.create(files.folder, files.env, like=name) for name in offer.table_sets)
        new_parts = None if offer.parts == own_parts else [Table(part_set, ref) for ref in offer.parts]
        new_runs = [Table(run_set, ref) for ref in offer.runs]
        for table in sorted([*(new_parts or ()), *new_runs], key=lambda table: table.ref.checksum != self._suspect):
            raise_if_stopped(files.closed)
            if not _link_checked(pool, table, held.get(table.ref.checksum)):
                self._suspect = table.ref.checksum
                return False
        parts = state.parts if new_parts is None else part_set.seal(new_parts)
        runs = run_set.seal(new_runs, offer.base)
        files.move_base(state, replace(state, parts=parts, runs=runs, folded_round=offer.folded_round), covered)
        return True


def _link_checked(pool: PartPool, table: Table, held: Table | None) -> bool:
    """The very file that the checkout already relies on needs no check."""
    with suppress(OSError):
        with suppress(FileExistsError):
            link(pool.path_of(table.ref), table.path)
        if (held and table.path.samefile(held.path)) or has_checksum(table.path, table.ref):
            return True
        pool.path_of(table.ref).unlink()
    return False
