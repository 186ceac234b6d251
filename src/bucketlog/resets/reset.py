"""Commits "the records are now this snapshot", as imports and rewinds do, while others go on writing.

The parts are built from the records at one position. What others change after it is carried in the reset's round,
so that round is as quick as any other.
"""

import threading
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from copy import copy
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout, Fence, LargeWrite, Overtaken, naming_writes
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.local.fold import fold
from bucketlog.local.merge import newest_by_key, select
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_run
from bucketlog.local.view import LocalView, Tables, digest_after
from bucketlog.protocol.frames import Decision, Draft, Note, Verdict
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import (
    SYSTEM,
    Changes,
    Entry,
    State,
    Writes,
    digest_bytes,
    record_hash,
)
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.tasks import Progress

_MOST_UNDONE_BYTES = 1 << 20
_BUILDS = 4
_REFOLDS = 2
_MOST_CARRIED_BYTES = 64 << 20
_CARRIED_IN_THREAD = 1000


class Dependents(Protocol):
    """System records that must end with the users' records that a rewind undoes."""

    def note(self, undone: Changes) -> None:
        """Takes the changes of whole commits."""

    def endings(self, state: State) -> Writes:
        """What to write in the rewind's own commit."""


class Replacement:
    """The records that a reset will commit: `parts`, under the changes made since they were built."""

    def __init__(
        self,
        parts: Sequence[Table],
        at: Position,
        *,
        went_back_to: int | None = None,
        dependents: Dependents | None = None,
    ) -> None:
        self.dependents = dependents
        self.parts = parts
        self.at = at
        self._folded_round = at.round
        self.went_back_to = went_back_to  # set for a rewind, which only leases and jobs cross
        self.carried_bytes = 0
        self._carried: dict[bytes, tuple[bytes | None, int]] = {}
        self._moved = 0  # how far they move the digest
        self._undone: dict[bytes, tuple[bytes | None, int]] | None = None  # as the parts have them, while they are few
        self._undone_bytes = 0

    def list_undone(self, changes: Changes) -> None:
        """Given all the changes that a rewind undoes, its round lets a follower do without the parts."""
        self._undone = {}
        self._undo(changes)

    def _undo(self, changes: Changes) -> None:
        tables, blocks = Tables(self.parts), {}  # type: ignore[var-annotated]
        changes = newest_by_key(changes)
        for key, version in zip(changes.keys, changes.versions, strict=True):
            if self._undone is not None and key < SYSTEM and key not in self._undone:
                self._undone[key] = value, its_version = tables.get(key, blocks) or (None, version)
                self._undone_bytes += len(key) + len(value or b"")
                if self._undone_bytes > _MOST_UNDONE_BYTES or not its_version:
                    self._undone = None

    def carry(self, changes: Changes) -> None:
        tables, blocks = Tables(self.parts), {}  # type: ignore[var-annotated]
        if self.dependents:
            self.dependents.note(changes)
        if self.went_back_to is not None:
            self._undo(changes)
            changes = select(changes, [key >= SYSTEM for key in changes.keys])
        changes = newest_by_key(changes)
        for key, value, version in zip(changes.keys, changes.values, changes.versions, strict=True):
            old: Entry | tuple[bytes | None, int] | None = self._carried.get(key) or tables.get(key, blocks)
            if old and old[1] == 0:  # an imported record, whose commit will come later than this change
                continue
            self._moved += _hash(key, value, version) - (_hash(key, *old) if old else 0)
            self.carried_bytes += 0 if key in self._carried else len(key) + len(value or b"")
            self._carried[key] = value, version

    def with_writes(self, writes: Writes, commit: int) -> "Replacement":
        """A copy that also has these writes of the reset's own."""
        records = copy(self)
        records._carried = dict(self._carried)
        records.carry(Changes(writes.keys, writes.values, [commit] * len(writes.keys)))
        return records

    def carried(self) -> Changes:
        carried = (self._undone or {}) | self._carried
        entries = carried.values()
        return Changes(list(carried), [value for value, _ in entries], [version for _, version in entries])

    @property
    def needs_parts(self) -> bool:
        return self._undone is None

    def carries_all(self, view: LocalView, commit: int) -> bool:
        """Whether the digest proves that the carried changes alone make these records of the view's."""
        return not self.needs_parts and digest_after(view, view.position.digest, self.carried()) == self.digest(commit)

    def digest(self, commit: int) -> bytes:
        parts = total_digest(part.ref.at_version(commit) for part in self.parts)
        return digest_bytes(int.from_bytes(parts) + self._moved)

    def may_hold_erased(self, index: Index) -> bool:
        """The parts still have the values that the carried changes replace."""
        return bool(self._carried) and self._folded_round < index.history_round

    def fold_carried(self, checkout: Checkout, at: Position, stop: threading.Event) -> None:
        table_set, expected = checkout.local.scratch(), self.digest(1)
        run = write_run(table_set, iter([newest_by_key(self.carried())]))
        self.parts = fold(table_set, Tables(self.parts, [run] if run else []), stop)
        self._carried, self._moved, self.carried_bytes, self._folded_round = {}, 0, 0, at.round
        if self.digest(1) != expected:
            raise Corrupt("The new snapshot's records do not add up to its digest, so nothing was written.")


def decide_reset(draft: Draft, id: bytes, note: Note, uploaded: Uploaded) -> None:
    """The note names the manifest, so that a recovery can pass this round without `head`."""
    draft.decide(id, Verdict.COMMITTED, replace(note, key=uploaded.key.encode()))


class _Stale(Unavailable):
    """The upload must be made again before the reset can land."""


class Reset(LargeWrite):
    """One replacement of the records, from the upload of its parts to its round."""

    def __init__(
        self,
        checkout: Checkout,
        records: Replacement,
        message: str,
        progress: Progress | None = None,
        uploaded_keys: dict[bytes, str] | None = None,
    ) -> None:
        super().__init__(records.at)
        self._checkout = checkout
        self._env = checkout.env
        self._records = records
        self._message = message
        self._uploader = Uploader(checkout.client, progress, uploaded_keys)
        self._uploaded: Uploaded | None = None

    async def commit(self, fences: Sequence[Fence], lenders: Sequence[SnapshotRef] = ()) -> Decision:
        """Saved once, or it raises. `lenders` are older snapshots that may hold some of the parts."""
        checkout = self._checkout
        with naming_writes():
            while True:
                await self._upload(lenders)
                if self._uploaded and self._records.needs_parts:
                    self.download = self._uploaded.key, self._uploader.bytes
                with suppress(_Stale):
                    decision = await checkout.commit(Request(lineage=self.at.lineage), fences, large=self)
                    break
            try:
                await checkout.sync()  # while the parts are still here to be adopted
            except Error as error:
                logger.warning("commit %d is saved, but this checkout has not reached it: %s", decision.commit, error)
        return decision

    async def _upload(self, lenders: Sequence[SnapshotRef]) -> None:
        checkout, records, refolds = self._checkout, self._records, 0
        while True:
            head = await checkout.head()
            await self._uploader.delete_unused(head.index)
            await checkout.while_progressing(self.advance(checkout, head.position))
            carries_much = records.carried_bytes > self._env.tuning.carried_bytes and refolds < _REFOLDS
            if carries_much or records.may_hold_erased(head.index):
                await in_thread(checkout, partial(records.fold_carried, checkout, self.at))
                self._uploaded, refolds = None, refolds + 1
            elif records.carried_bytes > _MOST_CARRIED_BYTES:
                raise Unavailable("Others are writing faster than a snapshot can be built. Nothing was written.")
            elif self._uploaded is None or not self._uploaded.is_safe_from_collection(head.index):
                listed = [lender for lender in lenders if lender in head.index.snapshots[:-1]]
                offers = [*listed, head.index.snapshots[-1]]
                self._uploaded = await self._uploader.upload(records.parts, self.at, self.at, head.index.floor, offers)
            else:
                return

    async def carry(self, changes: Changes) -> None:
        if len(changes.keys) > _CARRIED_IN_THREAD:
            await self._env.offload(partial(self._records.carry, changes))
        else:
            self._records.carry(changes)

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        at, records, uploaded = self.at, self._records, self._uploaded
        if proposal.request is None or Judge(view, at).refusal(proposal.request):
            return Judge(view, at).build([proposal], recent, index, {})
        if (
            uploaded is None
            or not uploaded.is_safe_from_collection(index)
            or records.carried_bytes > _MOST_CARRIED_BYTES
            or records.may_hold_erased(index)
        ):
            raise _Stale
        lineage, commit = at.lineage, at.commit + 1
        if records.went_back_to is not None:
            lineage = self._env.random.randbytes(8)
            started = Lineage(lineage, at, "rewind", commit, records.went_back_to)
            index = replace(index, lineages=[*index.lineages, started])
        if records.dependents:
            records = records.with_writes(records.dependents.endings(view), commit)
        draft = Draft(lineage, at.commit, records.digest(commit), carried=records.carried())
        draft.carries_all = records.carries_all(view, commit)
        decide_reset(draft, proposal.id, Note(proposal.author, self._message), uploaded)
        snapshot = uploaded.edit(at, index, self._checkout.clock.time(), commit).snapshot
        return draft, replace(index, snapshots=[*index.snapshots, snapshot])


async def until_not_overtaken(checkout: Checkout, attempt: Callable[[], Awaitable[Decision]]) -> Decision:
    """`attempt` builds the parts and commits them. They must be built again if another reset comes first."""
    for _ in range(_BUILDS - 1):
        with suppress(Overtaken):
            return await checkout.repairing(attempt)
    return await checkout.repairing(attempt)


def _hash(key: bytes, value: bytes | None, version: int) -> int:
    return 0 if value is None else record_hash(key, value, version)
