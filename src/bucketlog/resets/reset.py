"""Commits "the records are now this snapshot", as imports and rewinds do, while others go on writing.

The parts are built from the records at one position. What others change after it is carried in the reset's round,
so only the swap itself has to win a race.
"""

import threading
from collections.abc import Sequence
from contextlib import aclosing
from copy import copy
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from bucketlog.bucket.client import Retry, logger
from bucketlog.bucket.interface import Hint, Stored
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Corrupt, Error, HistoryGone, LeaseLost, Unavailable
from bucketlog.history.reading import changes_in
from bucketlog.local.fold import fold
from bucketlog.local.merge import newest_by_key, select
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_run
from bucketlog.local.view import Tables
from bucketlog.protocol.frames import Decision, Draft, Frame, Note, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage, SnapshotRef
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import (
    SYSTEM,
    Changes,
    Entry,
    State,
    Writes,
    digest_bytes,
    record_hash,
    show_key,
    version_of,
)
from bucketlog.protocol.write_state import WriteState
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.tasks import Progress

_REFOLDS = 2
_MOST_CARRIED_BYTES = 64 << 20
_RACING_TIMEOUTS = 10  # losing races is no outage, and the upload was costly


class Overtaken(Unavailable):
    """The parts can no longer be brought up to date, and must be built again."""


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
        self.went_back_to = went_back_to  # set for a rewind, which only leases and jobs cross
        self.carried_bytes = 0
        self._carried: dict[bytes, tuple[bytes | None, int]] = {}
        self._moved = 0  # how far they move the digest

    def carry(self, changes: Changes) -> None:
        tables, blocks = Tables(self.parts), {}  # type: ignore[var-annotated]
        if self.dependents:
            self.dependents.note(changes)
        if self.went_back_to is not None:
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
        entries = self._carried.values()
        return Changes(list(self._carried), [value for value, _ in entries], [version for _, version in entries])

    def digest(self, commit: int) -> bytes:
        parts = total_digest(part.ref.at_version(commit) for part in self.parts)
        return digest_bytes(int.from_bytes(parts) + self._moved)

    def fold_carried(self, checkout: Checkout, stop: threading.Event) -> None:
        table_set, expected = checkout.scratch(), self.digest(1)
        run = write_run(table_set, iter([newest_by_key(self.carried())]))
        self.parts = fold(table_set, Tables(self.parts, [run] if run else []), stop)
        self._carried, self._moved, self.carried_bytes = {}, 0, 0
        if self.digest(1) != expected:
            raise Corrupt("The new snapshot's records do not add up to its digest, so nothing was written.")


def reset_frame(after: Position, draft: Draft, id: bytes, note: Note, uploaded: Uploaded, time: float) -> Frame:
    """The note names the manifest, so that a recovery can pass this round without `head`."""
    draft.decide(id, Verdict.COMMITTED, replace(note, key=uploaded.key.encode()))
    return draft.frame(after, time)


class Reset:
    def __init__(
        self,
        checkout: Checkout,
        message: str,
        fences: Sequence[Fence],
        progress: Progress | None,
        uploaded_keys: dict[bytes, str] | None = None,
    ) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._note = Note(checkout.env.author(), message)
        self._fences = fences
        self._uploader = Uploader(checkout.client, progress, uploaded_keys)
        self._write = WriteState()

    async def commit(self, records: Replacement, lenders: Sequence[SnapshotRef] = ()) -> Decision:
        """Saved once, or it raises. `lenders` are older snapshots that may hold some of the parts."""
        checkout, write = self._checkout, self._write
        await checkout.settle_doubts()
        with checkout.tracking(write):
            try:
                decision = await self._land(records, lenders)
            except Error as error:
                decision = await self._withdraw(error)
            try:
                await checkout.sync()  # while the parts are still here to be adopted
            except Error as error:
                logger.warning("commit %d is saved, but this checkout has not reached it: %s", decision.commit, error)
        return decision

    async def _withdraw(self, reason: Error) -> Decision:
        """The decision, if a swap that was already sent has saved it after all."""
        write = self._write
        write.withdraw(reason)
        if write.may_land:
            try:
                write.decide(await self._checkout.outcome(write.id))
            except Error as error:  # a full disk, say, which alone would pass for "nothing was written"
                write.give_up(error)
        if write.decision and write.decision.verdict is Verdict.COMMITTED:
            return write.decision
        raise write.error or reason

    async def _land(self, records: Replacement, lenders: Sequence[SnapshotRef]) -> Decision:
        checkout, uploaded, refolds, retry = self._checkout, None, 0, Retry(self._env)
        raced_until = failed_until = 0.0
        while True:
            head, etag = await checkout.head(), checkout._replica.etag
            if decision := await checkout.while_progressing(self._advance(records, head.position)):
                return decision
            if records.carried_bytes > self._env.tuning.carried_bytes and refolds < _REFOLDS:
                await in_thread(checkout, partial(records.fold_carried, checkout))
                uploaded, refolds = None, refolds + 1
            elif records.carried_bytes > _MOST_CARRIED_BYTES:
                raise Unavailable("Others are writing faster than a snapshot can be built. Nothing was written.")
            elif uploaded is None or not uploaded.is_safe_from_collection(head.index):
                listed = [lender for lender in lenders if lender in head.index.snapshots[:-1]]
                offers = [*listed, head.index.snapshots[-1]]
                uploaded = await self._uploader.upload(records.parts, records.at, records.at, head.index.floor, offers)
                failed_until = self._env.now() + checkout.timeout_s
                raced_until = self._env.now() + checkout.timeout_s * _RACING_TIMEOUTS
            elif checkout.health.head is head and checkout.view().position == head.position:
                self._check_fences()
                proposed = self._next_head(head, records, uploaded)
                undo = self._write.note_sent(proposed.position.round)
                reply = await checkout._replica.swap(proposed, etag, {})
                if isinstance(reply, Stored):
                    frame = proposed.frames[-1]
                    decision = Decision(self._write.id, Verdict.COMMITTED, frame.commit, frame.lineage, frame.round)
                    self._write.decide(decision)
                    return decision
                if reply.hint is Hint.UNSENT:
                    undo()
                if reply.hint is Hint.RACED:
                    failed_until = self._env.now() + checkout.timeout_s
                    retry.reset()
                else:
                    await retry.pause()
                if self._env.now() >= min(failed_until, raced_until):
                    raise checkout.client.nothing_written("replace head")

    async def _advance(self, records: Replacement, to: Position) -> Decision | None:
        """Carry the rounds up to there. If one of them is ours, an earlier swap landed."""
        checkout = self._checkout
        try:
            async with aclosing(checkout.rounds(records.at.round, to.round)) as batches:
                async for frames in batches:
                    if frames[0].previous != records.at.chain:
                        raise HistoryGone
                    changes = Changes()
                    for frame in frames:
                        self._write.read(frame)
                        if decision := self._write.decision:
                            if decision.verdict is Verdict.COMMITTED:
                                return decision
                            raise Unavailable("The write was cancelled, so nothing was written.")
                        if frame.is_reset:
                            raise Overtaken("Another import or rewind came first, so nothing was written. Try again.")
                        more = await changes_in(checkout, frame)
                        changes.extend(more.keys, more.values, more.versions)
                    if len(changes.keys) > 1000:
                        await self._env.offload(partial(records.carry, changes))
                    else:
                        records.carry(changes)
                    records.at = frames[-1].position(checkout.store_id)
        except HistoryGone:
            raise Overtaken("The log was collected or recovered meanwhile. Nothing was written: try again.") from None
        return None

    def _check_fences(self) -> None:
        """The local copy is at the head that will be replaced."""
        for fence in self._fences:
            fence.check()
            if version_of(self._checkout.view(), fence.key) != fence.generation:
                raise LeaseLost(f"The grant of {show_key(fence.key)!r} has closed, so nothing was written.")

    def _next_head(self, head: Head, records: Replacement, uploaded: Uploaded) -> Head:
        at, index = head.position, head.index
        self._write.prepare(at, partial(new_id, at.round, self._env.tuning.window_rounds, self._env.random))
        lineage, commit = at.lineage, at.commit + 1
        if records.went_back_to is not None:
            lineage = self._env.random.randbytes(8)
            started = Lineage(lineage, at, "rewind", commit, records.went_back_to)
            index = replace(index, lineages=[*index.lineages, started])
        if records.dependents:
            records = records.with_writes(records.dependents.endings(self._checkout.view()), commit)
        draft = Draft(lineage, at.commit, records.digest(commit), carried=records.carried())
        frame = reset_frame(at, draft, self._write.id, self._note, uploaded, self._checkout.client.time())
        index = replace(index, snapshots=[*index.snapshots, uploaded.edit(at, index, frame.time, commit).snapshot])
        return head.then(frame, index, head.combining, self._env.tuning)


def _hash(key: bytes, value: bytes | None, version: int) -> int:
    return 0 if value is None else record_hash(key, value, version)
