"""Finds the changes that a trigger owes a job for: first in the rounds that are held, and then for certain."""

from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.history import reading
from bucketlog.history.commits import CommitLog, Query
from bucketlog.history.events import Commit
from bucketlog.history.messages import message_and_job
from bucketlog.jobs.ledger import ledger
from bucketlog.jobs.triggers.triggers import Span, TriggerEntry, Unlisted
from bucketlog.protocol.documents import key_range
from bucketlog.protocol.frames import Frame, Verdict

_MOST_KEYS: Final = 100
_MOST_KEYS_BYTES: Final = 10_000  # every checkout downloads a job's arguments
_MOST_LISTED_LOG_BYTES: Final = 32 << 20  # while a runner reads more, others' turns come, and they read it too


class Lookout:
    """For one version of one trigger. It passes only commits that certainly owe nothing, and stops at any other."""

    def __init__(self, checkout: Checkout, trigger: TriggerEntry) -> None:
        self._checkout, self.trigger = checkout, trigger
        self._range = key_range(trigger.terms.prefix)
        self.quiet_commit, self.quiet_round = trigger.cursor, trigger.round
        self.has_stopped = False
        self._has_seen_change = False  # otherwise it stopped for want of a round or an attachment
        self.has_passed_upkeep = False  # which may have put a snapshot after the cursor

    @property
    def may_read_long(self) -> bool:
        behind = self._checkout.position.round - self.quiet_round
        return not self._has_seen_change or behind > self._checkout.env.tuning.kept_rounds

    def sift(self, frames: Iterable[Frame], through_commit: int) -> None:
        """It makes no request."""
        for frame in frames:
            if frame.round <= self.quiet_round:
                continue
            if frame.commit > self.quiet_commit and not self._is_quiet(frame):
                break
            self.quiet_commit, self.quiet_round = max(self.quiet_commit, frame.commit), frame.round
            self.has_passed_upkeep |= Verdict.EDITED in frame.verdicts()
        self.has_stopped = self.quiet_commit < through_commit

    def _is_quiet(self, frame: Frame) -> bool:
        if frame.is_reset or reading.first_commit(frame) > self.quiet_commit + 1:
            return False
        start, end = self._range
        if not frame.may_change_under(start):
            return True
        changes = frame.inline_changes()
        changed = {at for key, at in zip(changes.keys, changes.versions, strict=True) if start <= key < end}
        for at, note in frame.commit_notes():
            is_attached = note.attachment and (note.outline is None or note.outline.keys.may_reach(start, end))
            if at in changed or is_attached:
                id = message_and_job(note.message)[1]
                if not (id and self.trigger.has_shape_of_own(id)):
                    self._has_seen_change = at in changed
                    return False
        return True

    async def span(self) -> Span:
        """Through the newest commit."""
        head = await self._checkout.head()
        through, found = head.position, set[str]()

        def unlisted(why: Unlisted) -> Span:
            return Span(through, None, why)

        for lineage in reversed(head.index.lineages[1:]):
            if lineage.commit > self.trigger.cursor:
                return unlisted("rewind" if lineage.cause == "rewind" else "recover")
        log_bytes = sum(it.size for it in head.index.segments if it.last_commit > self.quiet_commit)
        try:
            async with aclosing(self.owed(through.commit)) as commits:
                async for commit in commits:
                    found.update(change.key for change in commit.changes)
                    is_long = commit.is_partial or log_bytes > _MOST_LISTED_LOG_BYTES
                    if is_long or len(found) > _MOST_KEYS or len(ledger.encode([*found])) > _MOST_KEYS_BYTES:
                        return unlisted("many")
        except HistoryGone:
            return unlisted("history_gone")
        return Span(through, sorted(found))

    async def owed(self, through: int) -> AsyncGenerator[Commit, None]:
        """The commits that start its job, oldest first. Raises `HistoryGone` if it cannot tell."""
        log = CommitLog(self._checkout, Query(keys=self._range, after=self.quiet_commit, is_forwards=True))
        try:
            while commits := await log.next_batch():
                for commit in commits:
                    if commit.commit > through:
                        return
                    if commit.went_back_to is not None or (commit.changes and not await self._is_own(commit.job)):
                        yield commit
        finally:
            await log.close()

    async def _is_own(self, id: str | None) -> bool:
        """Whether that is a run of its job, whoever submitted it."""
        if id is None or self.trigger.has_shape_of_own(id):
            return id is not None
        job = await self._checkout.read(lambda view: ledger.load(view, id), None)
        return job is not None and job.stored.name == self.trigger.terms.job


def sift_held_rounds(checkout: Checkout, lookouts: Iterable[Lookout]) -> None:
    """Takes each as far as the local copy, unless it has to stop."""
    position = checkout.position
    if behind := [it for it in lookouts if not it.has_stopped and it.quiet_round < position.round]:
        frames = checkout.local.frames_after(min(it.quiet_round for it in behind))
        for lookout in behind:
            held = checkout.local.frames_after(lookout.quiet_round) if frames is None else frames
            lookout.sift(held or (), position.commit)
