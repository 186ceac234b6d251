"""The log as people read it: who made each commit, when, why, and what it changed."""

from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Literal

from bucketlog.checkout import Checkout, list_rounds
from bucketlog.errors import HistoryGone
from bucketlog.history import reading
from bucketlog.history.events import Change, Commit
from bucketlog.history.feed import decoded
from bucketlog.local.merge import cut
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.records import SYSTEM, show_key

_LISTED_IMPORTS = 10_000
_JOB_QUEUE = SYSTEM + b"jobs/wait/"  # an index with packed keys, which says nothing that the job's own keys do not


class CommitLog(reading.Resumable[list[Commit]]):
    """With `keys`, only the commits that changed that range; rewinds and recoveries may have changed any key."""

    def __init__(
        self, checkout: Checkout, keys: tuple[bytes, bytes] | None, system: bool, after: int | None, is_forwards: bool
    ) -> None:
        self._checkout = checkout
        self._is_filtered = keys is not None
        self._start, self._end = keys or (b"", SYSTEM)
        self._system = system
        self._after = after
        self._through: int | None = None  # no later round is still to be read
        super().__init__(self._oldest_first if is_forwards else self._newest_first)

    async def _newest_first(self) -> AsyncGenerator[list[Commit], None]:
        head = await self._checkout.head()
        through = head.position.round if self._through is None else self._through
        frames = reading.rounds_backwards(self._checkout, head, head.index.history_round, through)
        async with aclosing(frames):
            async for frame in frames:
                try:
                    commits = await self._commits_in(head, frame)
                except HistoryGone:
                    return
                self._through = frame.round - 1
                yield commits[::-1]

    async def _oldest_first(self) -> AsyncGenerator[list[Commit], None]:
        """Up to the commit that is newest at first. With no `after`, from the oldest that is kept."""
        checkout, after = self._checkout, self._after
        head = await checkout.head()
        reading.require_made(head, after or 0)
        through = self._through = head.position.round if self._through is None else self._through
        round = head.index.history_round if after is None else reading.round_before(head, after + 1)

        async def next_rounds(newest: Head) -> list[Frame]:
            nonlocal head
            head = newest
            end = next((ref.last_round for ref in head.index.segments if ref.last_round > round), through)
            return await list_rounds(checkout.client, head, round, min(end, through))

        while round < through:
            for frame in await reading.replanning(checkout, next_rounds, head):
                round = frame.round
                if after is not None and frame.commit <= after:
                    continue
                if after is not None and reading.commit_before(head, frame) > after:
                    raise reading.history_gone(head, after + 1)
                try:
                    commits = await self._commits_in(head, frame)
                except HistoryGone:
                    if after is None:
                        continue
                    raise
                commits = [commit for commit in commits if commit.commit > (after or 0)]
                after = self._after = frame.commit
                yield commits

    async def _commits_in(self, head: Head, frame: Frame) -> list[Commit]:
        if frame.is_reset:
            return await self._reset(head, frame)
        changes, lineage = await reading.changes_in(self._checkout, frame), frame.lineage.hex()
        if self._is_filtered and not any(self._start <= key < self._end for key in changes.keys):
            return []
        commits = []
        for number, note in frame.commit_notes():
            own = cut(changes, bisect_left(changes.versions, number), bisect_right(changes.versions, number))
            users = decoded(own, self._start, self._end, lineage)
            system = [
                Change(show_key(key), None, value is None, number, lineage)
                for key, value in zip(own.keys, own.values, strict=True)
                if key >= SYSTEM and not key.startswith(_JOB_QUEUE)
            ]
            if users or (not self._is_filtered and (self._system or max(own.keys, default=b"") < SYSTEM)):
                commits.append(Commit(number, lineage, frame.time, note.author, note.message, "commit", users, system))
        return commits

    async def _reset(self, head: Head, frame: Frame) -> list[Commit]:
        [(number, note)], lineage = frame.commit_notes(), frame.lineage.hex()
        about = number, lineage, frame.time, note.author, note.message
        if started := reading.lineage_started_by(head, number):
            kind: Literal["rewind", "recover"] = "rewind" if started.cause == "rewind" else "recover"
            return [Commit(*about, kind, [], went_back_to=started.went_back_to)]
        listed: list[Change] = []
        async with aclosing(reading.imported_by(self._checkout, number, self._start, self._end)) as imported:
            async for changes in imported:
                listed += decoded(changes, self._start, self._end, lineage)
                if len(listed) > _LISTED_IMPORTS:
                    break
        commit = Commit(*about, "import", listed[:_LISTED_IMPORTS], is_partial=len(listed) > _LISTED_IMPORTS)
        return [commit] if listed or not self._is_filtered else []
