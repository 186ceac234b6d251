"""The log as people read it: who made each commit, when, why, and what it changed."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator
from contextlib import aclosing
from itertools import takewhile
from typing import Literal

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.history.dates import round_past
from bucketlog.history.erasures import ERASED_KEY
from bucketlog.history.events import Change, Commit
from bucketlog.history.feed import decoded
from bucketlog.history.later_writes import REVERTS
from bucketlog.history.messages import message_and_job
from bucketlog.history.reading import DroppedHistory
from bucketlog.history.second_passes import SECOND_PASSES
from bucketlog.history.setting import HISTORY_KEY
from bucketlog.local.merge import cut
from bucketlog.places.departures import DEPARTURES, OLDER_MOVES
from bucketlog.places.failovers import FORMER_HOMES
from bucketlog.protocol.dates import DATES_KEY
from bucketlog.protocol.expiry import RULES_KEY
from bucketlog.protocol.frames import Frame, Note
from bucketlog.protocol.head import Head
from bucketlog.protocol.outlines import FIRST_KEYS
from bucketlog.protocol.places import HOME_KEY
from bucketlog.protocol.records import SYSTEM, WRITE_RULES_KEY, Changes, show_key

_LISTED_IMPORTS = 10_000
# The log shows their commits that have a message.
_SETTINGS = {HISTORY_KEY, ERASED_KEY, HOME_KEY, DATES_KEY, SYSTEM + b"wait-for-spares"}  # format 3 had the last
_JOB_QUEUE = SYSTEM + b"jobs/wait/"  # an index with packed keys, which says nothing that the job's own keys do not


def _is_setting(key: bytes) -> bool:
    return key in _SETTINGS or key.startswith((DEPARTURES, FORMER_HOMES, OLDER_MOVES, SECOND_PASSES))


class Query(Struct, kw_only=True):
    """Rewinds and recoveries may have changed any key, so no choice of keys leaves them out."""

    keys: tuple[bytes, bytes] | None = None
    key: bytes | None = None
    author: str = ""
    since: float = -math.inf
    until: float = math.inf
    after: int | None = None
    is_forwards: bool = False
    system: bool = False
    brief: bool = False


class CommitLog(reading.Resumable[list[Commit]]):
    """The commits that match a query, in batches.

    It raises `HistoryGone` where it would have to pass dropped history off as holding none: for a span that starts
    there, and for an empty answer to a filter. Otherwise a query with no start is about the commits that are kept.
    """

    def __init__(self, checkout: Checkout, query: Query) -> None:
        self._checkout = checkout
        self._archive = Archive(checkout, keeps=False)
        self._query = query
        self._wanted = Wanted.of([query.key], query.author) if query.key else Wanted(query.keys, query.author)
        self._unread: tuple[int, int] | None = None  # the rounds after the first, through the second
        self._dropped: DroppedHistory | None = None
        self._has_matched = False
        super().__init__(self._read)

    async def _read(self) -> AsyncGenerator[list[Commit], None]:
        """Up to the commit that is newest at first."""
        head, is_forwards = await self._archive.refresh(), self._query.is_forwards
        if self._unread is None:
            self._dropped = DroppedHistory.of(head) if self._query.after is None else None
            if is_forwards:
                self._require_kept_start()
            self._unread = await self._rounds_to_read(head)
        after, through = self._unread
        try:
            async with aclosing(
                self._archive.rounds(after, through, self._wanted, backwards=not is_forwards)
            ) as frames:
                async for frame in frames:
                    commits = await self._commits_in(frame)
                    self._unread = (frame.round, through) if is_forwards else (after, frame.round - 1)
                    if commits:
                        self._has_matched = True
                        yield commits if is_forwards else commits[::-1]
        except HistoryGone:
            if is_forwards:
                raise
            self._dropped = DroppedHistory.of(await self._archive.refresh())  # collected under the reader
        self._require_kept_start()
        if self._dropped and not self._has_matched and self._may_match_only_dropped(self._dropped):
            raise self._dropped.error()

    def _require_kept_start(self) -> None:
        if self._dropped and -math.inf < self._query.since <= self._dropped.time:
            raise self._dropped.error()

    def _may_match_only_dropped(self, dropped: DroppedHistory) -> bool:
        query = self._query
        is_filtered = self._wanted.is_narrow or bool(query.author) or query.until < math.inf
        return is_filtered and query.since <= dropped.time

    async def _rounds_to_read(self, head: Head) -> tuple[int, int]:
        query, index, through = self._query, head.index, round_past(head, self._query.until)
        after = index.history_round
        if query.after is not None:
            reading.require_made(head, query.after)
            if (dropped := DroppedHistory.of(head)) and query.after < dropped.commit:
                raise reading.history_gone(head, query.after + 1)
            after = max(after, reading.round_before(head, query.after + 1))
        for segment in takewhile(lambda segment: segment.last_time < query.since, index.segments):
            after = max(after, segment.last_round)
        if key := query.key:  # its version is the last commit that wrote it
            now, entry = await self._checkout.read(lambda view: (view.position, view.get(key)), None)
            if entry and now.lineage == head.position.lineage:
                through = min(through, reading.round_after(head, max(entry[1], index.lineages[-1].commit)))
        return after, through

    async def _commits_in(self, frame: Frame) -> list[Commit]:
        query, wanted, lineage = self._query, self._wanted, frame.lineage.hex()
        if not query.since <= frame.time <= query.until:
            return []
        notes = {
            at: note for at, note in frame.commit_notes() if at > (query.after or 0) and query.author in note.author
        }
        if not notes or frame.is_reset:
            return [commit for number, note in notes.items() if (commit := await self._reset(frame, number, note))]

        def is_read(number: int, note: Note) -> bool:
            is_outlined = query.brief and note.outline and not wanted.is_narrow
            return number in notes and not is_outlined and wanted.may_be_attached(note)

        changes, commits = await reading.changes_in(self._checkout, frame, is_read), []
        for number, note in notes.items():
            own = cut(changes, bisect_left(changes.versions, number), bisect_right(changes.versions, number))
            unlisted = 0
            if (outline := note.outline) and not wanted.is_narrow and not is_read(number, note):
                keys, values = outline.first.keys, outline.first.values
                own = Changes(keys + own.keys, values + own.values, [number] * len(keys) + own.versions)
                unlisted = outline.unlisted
            else:
                outline = None
            users = decoded(own, wanted.start, wanted.end, lineage)
            system = [
                Change(show_key(key), None, value is None, number, lineage)
                for key, value in zip(own.keys, own.values, strict=True)
                if key >= SYSTEM and not key.startswith((_JOB_QUEUE, REVERTS))
            ]
            count = len(users) + unlisted
            is_setting = note.message and (
                all(map(_is_setting, own.keys)) or RULES_KEY in own.keys or WRITE_RULES_KEY in own.keys
            )
            is_for_users = max(own.keys, default=b"") < SYSTEM or is_setting
            if count or (not wanted.is_narrow and (query.system or is_for_users)):
                message, job = message_and_job(note.message)
                about = number, lineage, frame.time, note.author, message
                commits.append(
                    Commit(*about, "commit", users, system, is_partial=outline is not None, count=count, job=job)
                )
        return commits

    async def _reset(self, frame: Frame, number: int, note: Note) -> Commit | None:
        wanted, lineage = self._wanted, frame.lineage.hex()
        message, job = message_and_job(note.message)
        about = number, lineage, frame.time, note.author, message
        if started := reading.lineage_started_by(self._archive.head, number):
            kind: Literal["rewind", "recover"] = "rewind" if started.cause == "rewind" else "recover"
            return Commit(*about, kind, [], went_back_to=started.went_back_to)
        listed: list[Change] = []
        most = FIRST_KEYS if self._query.brief else _LISTED_IMPORTS
        async with aclosing(self._archive.imported_by(number, wanted.start, wanted.end)) as imported:
            async for changes in imported:
                listed += decoded(changes, wanted.start, wanted.end, lineage)
                if len(listed) > most:
                    return Commit(*about, "import", listed[:most], is_partial=True, job=job)
        return Commit(*about, "import", listed, count=len(listed), job=job) if listed or not wanted.is_narrow else None
