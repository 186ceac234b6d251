"""Commits "the records are now this snapshot", as imports and rewinds do, while others go on writing.

Its tables are built from the records at one position. What others change after it is carried in the reset's round,
so that round is as quick as any other.
"""

import threading
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout, Fence, LargeWrite, Overtaken, files_gone, naming_writes, outlast_doubt
from bucketlog.errors import Error, Unavailable
from bucketlog.history.erasures import is_erased, require_unerased
from bucketlog.history.reading import replanning
from bucketlog.local.merge import Stream
from bucketlog.local.view import LocalView
from bucketlog.local.workers import until
from bucketlog.protocol.admission import admission_at
from bucketlog.protocol.files import files_in
from bucketlog.protocol.frames import Decision, Draft, Note, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.proposals import Proposal, Request
from bucketlog.protocol.records import (
    Changes,
)
from bucketlog.resets.noted_lineages import noting
from bucketlog.resets.replacement import Replacement
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.tasks import Progress

_BUILDS = 4
_REFOLDS = 2
_VAIN_UPLOADS = 3
_MOST_CARRIED_BYTES = 64 << 20
_CARRIED_IN_THREAD = 1000


def decide_reset(draft: Draft, id: bytes, note: Note, uploaded: Uploaded) -> None:
    """The note names the manifest, so that a recovery can pass this round without `head`."""
    files = tuple(files_in(draft.carried.values if draft.carried else ()))
    draft.decide(id, Verdict.COMMITTED, replace(note, key=uploaded.key.encode(), files=files))


class _Stale(Unavailable):
    """The upload must be made again before the reset can land."""


class Outrun(Unavailable):
    """The snapshots that a rewind's layer must lie on are replaced faster than it can be uploaded."""


class Reset(LargeWrite):
    """One replacement of the records, from the upload of its parts to its round.

    `changes` gives what it does to the records from which it was built, for the store's rules to admit.
    """

    def __init__(
        self,
        checkout: Checkout,
        records: Replacement,
        changes: Callable[[], Stream],
        message: str,
        progress: Progress | None = None,
        uploaded_keys: dict[bytes, str] | None = None,
    ) -> None:
        super().__init__(records.at)
        self._checkout = checkout
        self._env = checkout.env
        self._records = records
        self._changes, self._admitted_by = changes, b""
        self._message, self._author = message, self._env.author()
        self._uploader = Uploader(checkout.client, progress, uploaded_keys)
        self._uploaded: Uploaded | None = None
        self._vain_uploads = 0

    async def commit(
        self, fences: Sequence[Fence], lenders: Sequence[SnapshotRef] = (), force: bool = False
    ) -> Decision:
        """Saved once, or it raises. `lenders` are older snapshots that may hold some of the parts."""
        checkout, request = self._checkout, Request(lineage=self.at.lineage, is_forced=force)
        with naming_writes():
            while True:
                await self._admit(replace(request, fences=[(fence.key, fence.generation) for fence in fences]))
                await replanning(checkout, partial(self._upload, lenders))
                if self._uploaded and self._records.needs_download:
                    self.download = self._uploaded.key, self._uploader.bytes
                with suppress(_Stale):
                    decision = await checkout.commit(request, fences, large=self)
                    break
            try:
                await checkout.sync()  # while the parts are still here to be adopted
            except Error as error:
                logger.warning("commit %d is saved, but this checkout has not reached it: %s", decision.commit, error)
                if self._records.went_back_to is not None:
                    await outlast_doubt()
        return decision

    async def _admit(self, request: Request) -> None:
        """Ahead of its round, which sees to it that the rules are still the same."""
        checkout = self._checkout
        admission = await checkout.read(partial(admission_at, author=self._author, request=request), None)

        def require_admitted(stop: threading.Event) -> None:
            for batch in until(stop, self._changes()):
                if breach := admission.first_breach(batch.keys, batch.values):
                    raise breach.error()

        if admission.fingerprint not in (b"", self._admitted_by):
            await in_thread(checkout, require_admitted)
            self._admitted_by = admission.fingerprint

    async def _upload(self, lenders: Sequence[SnapshotRef], head: Head) -> None:
        checkout, records, refolds = self._checkout, self._records, 0
        while True:
            await self._uploader.delete_unused(head.index)
            if records.went_back_to is not None:
                await checkout.read(partial(require_unerased, head=head, commit=records.went_back_to), None)
                if records.may_name_collected_files(head.index):
                    raise files_gone(records.went_back_to)
            await checkout.while_progressing(self.advance(checkout, head.position))
            carries_much = records.carried_bytes > self._env.tuning.carried_bytes and refolds < _REFOLDS
            if carries_much or records.may_hold_erased(head.index):
                await in_thread(checkout, partial(records.fold_carried, checkout, self.at))
                self._uploaded, refolds = None, refolds + 1
            elif records.carried_bytes > _MOST_CARRIED_BYTES:
                raise Unavailable("Others are writing faster than a snapshot can be built. Nothing was written.")
            elif self._uploaded is None or not self._uploaded.is_safe_from_collection(head.index):
                self._vain_uploads += self._uploaded is not None and records.is_rewritten_for_each_upload
                if self._vain_uploads == _VAIN_UPLOADS:
                    raise Outrun
                self._uploaded = None  # which no longer fits, even if this fails
                self._uploaded = await records.upload(checkout, self._uploader, head, lenders)
            else:
                return
            head = await checkout.head()

    async def carry(self, changes: Changes) -> None:
        if len(changes.keys) > _CARRIED_IN_THREAD:
            await self._env.offload(partial(self._records.carry, changes))
        else:
            self._records.carry(changes)

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        at, records, uploaded = self.at, self._records, self._uploaded
        if proposal.request is None or Judge(view, at).refusal(proposal.request):
            return Judge(view, at).build([proposal], recent, index, {})
        self._author = proposal.author  # which differs if the host has been renamed
        admission = admission_at(view, self._author, proposal.request)
        if (
            uploaded is None
            or admission.fingerprint not in (b"", self._admitted_by)
            or not uploaded.is_safe_from_collection(index)
            or records.carried_bytes > _MOST_CARRIED_BYTES
            or records.may_hold_erased(index)
            or records.may_name_collected_files(index)
            or (records.went_back_to is not None and is_erased(view, index, records.went_back_to))
        ):
            raise _Stale
        lineage, commit = at.lineage, at.commit + 1
        if records.went_back_to is not None:
            lineage = self._env.random.randbytes(8)
            started = Lineage(lineage, at, "rewind", commit, records.went_back_to)
            index = replace(index, lineages=[*index.lineages, started])
            noted, undone = noting(index.lineages), records.undone
            if breach := admission.first_breach([*undone, *noted.keys], [*undone.values(), *noted.values]):
                raise breach.error()
            records = records.with_writes(noted, commit)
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
