"""The records that a reset will commit, kept abreast of what others write until its round."""

import threading
from collections.abc import Sequence
from copy import copy
from functools import partial
from typing import Protocol

from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.local.fold import fold
from bucketlog.local.merge import Stream, merge, newest_by_key
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import moving_digest, write_layer
from bucketlog.local.view import Level, LocalView, Tables, digest_after
from bucketlog.local.workers import until
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import (
    END,
    SYSTEM,
    Changes,
    Entry,
    State,
    Writes,
    digest_bytes,
    record_hash,
)
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.layers import upload_layered
from bucketlog.snapshots.uploads import Uploaded, Uploader

_MOST_LISTED_CHANGES = 20_000
_MOST_LISTED_BYTES = 1 << 20

_Entries = dict[bytes, tuple[bytes | None, int]]


class Dependents(Protocol):
    """System records that must end with the users' records that a rewind undoes."""

    def note(self, undone: Changes) -> None:
        """Takes the changes of whole commits."""

    def endings(self, state: State) -> Writes:
        """What to write in the rewind's own commit."""


class Replacement:
    """A whole new base: `parts`, under the changes made since they were built."""

    def __init__(
        self,
        parts: Sequence[Table],
        at: Position,
        *,
        went_back_to: int | None = None,
        dependents: Dependents | None = None,
    ) -> None:
        self.dependents = dependents
        self.at = at
        self.went_back_to = went_back_to  # set for a rewind, which only leases and jobs cross
        self.carried_bytes = 0
        self.undone: dict[bytes, bytes | None] = {}  # what a rewind puts back over the writes made since it was built
        self._tables = Tables(parts)
        self._folded_round = at.round
        self._carried: _Entries = {}
        self._moved = 0  # how far they move the digest
        self._listed: _Entries | None = None  # all else that it changes, if that is little enough for its round

    @property
    def parts(self) -> Sequence[Table]:
        return self._tables.parts

    @property
    def is_rewritten_for_each_upload(self) -> bool:
        """Or else a second upload sends little."""
        return False

    def carry(self, changes: Changes) -> None:
        blocks: dict[Table, Changes] = {}
        if self.dependents:
            self.dependents.note(changes)
        changes = newest_by_key(changes)
        for key, value, version in zip(changes.keys, changes.values, changes.versions, strict=True):
            old: Entry | tuple[bytes | None, int] | None = self._carried.get(key) or self._tables.get(key, blocks)
            if self.went_back_to is not None and key < SYSTEM:
                self.undone[key] = old[0] if old else None
                self._undo(key, *(old or (None, version)))
            elif not old or old[1]:  # an imported record has no version yet, and its commit will come after this change
                self._moved += _hash(key, value, version) - (_hash(key, *old) if old else 0)
                self._add_carried(key, value, version)

    def _undo(self, key: bytes, value: bytes | None, version: int) -> None:
        """Someone has changed a record that a rewind leaves like this. A new base has it so already."""

    def _add_carried(self, key: bytes, value: bytes | None, version: int) -> None:
        self.carried_bytes += 0 if key in self._carried else len(key) + len(value or b"")
        self._carried[key] = value, version

    def with_writes(self, writes: Writes, commit: int) -> "Replacement":
        """A copy that also has these writes of the reset's own."""
        records = copy(self)
        records._carried = dict(self._carried)
        records.carry(Changes(writes.keys, writes.values, [commit] * len(writes.keys)))
        return records

    def carried(self) -> Changes:
        return _as_changes((self._listed or {}) | self._carried)

    @property
    def needs_download(self) -> bool:
        return self._listed is None

    def carries_all(self, view: LocalView, commit: int) -> bool:
        """Whether the digest proves that the carried changes alone make these records of the view's."""
        if self.needs_download:
            return False
        return digest_after(view, view.position.digest, self.carried()) == self.digest(commit)

    def digest(self, commit: int) -> bytes:
        tables = total_digest(table.ref.at_version(commit) for table in (*self.parts, *self._tables.runs))
        return digest_bytes(int.from_bytes(tables) + self._moved)

    def may_hold_erased(self, index: Index) -> bool:
        """The tables still have the values that the carried changes replace."""
        return bool(self._carried) and self._folded_round < index.history_round

    def may_name_collected_files(self, index: Index) -> bool:
        if self.went_back_to is None or index.keeps(self.went_back_to):
            return False
        return any(table.ref.files for table in (*self.parts, *self._tables.runs))

    def fold_carried(self, checkout: Checkout, at: Position, stop: threading.Event) -> None:
        """Folds the carried changes in, to spare the round them. It must have taken in the log up to `at`."""
        table_set, expected = checkout.local.scratch(), self.digest(1)
        run = write_layer(table_set, _as_stream(self._carried), digest_bytes(self._moved))
        self._tables = Tables(self.parts, [*self._tables.runs, *run])
        self._fold(table_set, at, stop)
        self._carried, self._moved, self.carried_bytes, self._folded_round = {}, 0, 0, at.round
        if self.digest(1) != expected:
            raise Corrupt("The new snapshot's records do not add up to its digest, so nothing was written.")

    def _fold(self, table_set: TableSet, at: Position, stop: threading.Event) -> None:
        self._tables = Tables(fold(table_set, self._tables, stop))

    async def upload(
        self, checkout: Checkout, uploader: Uploader, head: Head, lenders: Sequence[SnapshotRef]
    ) -> Uploaded:
        """It must have taken in the log up to `head`."""
        *older, newest = head.index.snapshots
        offers = [*(lender for lender in lenders if lender in older), newest]
        return await uploader.upload(self.parts, head.position, head.position, head.index.floor, offers)


class LayeredReplacement(Replacement):
    """One layer over the store's records, so that the reset costs everyone only what it changes."""

    def __init__(
        self,
        beneath: Tables,
        layer: Sequence[Table],
        at: Position,
        *,
        went_back_to: int | None = None,
        dependents: Dependents | None = None,
    ) -> None:
        """The layer's digest must be how far it moves that of the records `beneath` it, which stand at `at`."""
        super().__init__([], at, went_back_to=went_back_to, dependents=dependents)
        self._tables = Tables(beneath.parts, [*beneath.runs, *layer])
        self._layer = layer

    @property
    def is_rewritten_for_each_upload(self) -> bool:
        return bool(self.undone)

    def _undo(self, key: bytes, value: bytes | None, version: int) -> None:
        self._add_carried(key, value, version)

    def _fold(self, table_set: TableSet, at: Position, stop: threading.Event) -> None:
        """Make the layer fit over the store's records at `at`, which have others' changes already."""
        is_rewind = self.went_back_to is not None
        if is_rewind and (undone := {key: entry for key, entry in self._carried.items() if key < SYSTEM}):
            streams = Level(self._layer).stream(b"", END), _as_stream(undone)
            self._layer = write_layer(table_set, until(stop, merge(streams)))
        said = int.from_bytes(at.digest) + int.from_bytes(total_digest(table.ref for table in self._layer))
        self._layer = moving_digest(self._layer, int.from_bytes(self._tables.digest) - said)
        self._listed = _listed(Level(self._layer)) if is_rewind else None

    async def upload(
        self, checkout: Checkout, uploader: Uploader, head: Head, lenders: Sequence[SnapshotRef]
    ) -> Uploaded:
        await in_thread(checkout, partial(self.fold_carried, checkout, head.position))
        return await upload_layered(checkout, uploader, head, self._layer)


def _listed(layer: Level) -> _Entries | None:
    entries: _Entries = {}
    size = 0
    for batch in layer.stream(b"", END):
        entries.update(zip(batch.keys, zip(batch.values, batch.versions, strict=True), strict=True))
        size += Writes(batch.keys, batch.values).size()
        if len(entries) > _MOST_LISTED_CHANGES or size > _MOST_LISTED_BYTES:
            return None
    return entries


def _as_changes(entries: _Entries) -> Changes:
    return Changes(list(entries), [value for value, _ in entries.values()], [at for _, at in entries.values()])


def _as_stream(entries: _Entries) -> Stream:
    return iter([newest_by_key(_as_changes(entries))] if entries else [])


def _hash(key: bytes, value: bytes | None, version: int) -> int:
    return 0 if value is None else record_hash(key, value, version)
