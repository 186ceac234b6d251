"""Sends a narrow checkout's requests for its sections, and says what they show. It changes nothing on disk."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Final, NamedTuple, Protocol

from msgspec import Struct

from bucketlog.bucket.interface import Fetched, Hint, NotModified, Unknown
from bucketlog.errors import Corrupt
from bucketlog.local.thin import Place
from bucketlog.protocol.channels import Scope
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.head import HEADER_ROOM, HeadHeader
from bucketlog.protocol.position import Position
from bucketlog.protocol.sections import (
    SECTION_HEADER_ROOM,
    Gap,
    Lacking,
    Moved,
    Row,
    SectionHeader,
    Short,
    ThinRound,
    Verified,
    directory_bytes,
    joined,
    read_directory,
    read_section,
)
from bucketlog.replica.reader import OUT_OF_RANGE, HeadRequests, Reply, Sent
from bucketlog.tasks import run_all

POLL_BYTES: Final = 600  # that a section's header and the guess add to its entries
_MOST_TRIES: Final = 5  # a section may move, and then outgrow a guess or two
_RATE_S: Final = 6.0  # of the log, over which a section's rate is taken. A peak counts for no longer
_ROUND_S: Final = 0.1  # by which a poll may find more than the time since the last
_COMMIT_BYTES, _DEVIATIONS = 500, 1.4  # commits come at random, and the guess allows for so many more
_SLACK_BYTES: Final = 100
_AGAIN_FACTOR, _MOST_GROWTH = 1.3, 2.0
_REFUSED_PAUSE_S, _MOST_REFUSALS = 0.12, 10  # of one section, in a poll that has another


class Source(Protocol):
    """`head`, or a mirror's copy of it."""

    async def get(self, etag: str | None, start: int, length: int) -> tuple[Sent, Reply]: ...


class Heard(NamedTuple):
    """`head` was there, or later, when the request was sent."""

    header: HeadHeader
    sent: Sent
    rounds: list[ThinRound] | None  # all since the position that was asked from; None after a gap
    etag: str = ""  # of the version that has that header


class _Cursor(Struct):
    """What saves requests and bytes for one section. No answer rests on it but a 304's, which `last` stands for."""

    scope: Scope
    offset: int
    last: tuple[SectionHeader, str] | None = None  # verified, with its ETag
    sent_at: float = 0.0  # of the request that last confirmed that
    totals: list[tuple[float, int]] = []  # the log's time and `channel_bytes` at its last polls
    was_short: bool = False  # its last poll was, so the rate may have risen
    least_bytes: int = 0  # that the next request is known to need,
    least_at: float = 0.0  # by one that was sent then

    def note(self, header: SectionHeader, etag: str, sent_at: float) -> None:
        time = header.head.position.time
        older = [it for it in self.totals if it[0] < time and it[1] <= header.channel_bytes]
        stale = sum(at <= time - _RATE_S for at, _ in older)
        self.totals = [*older[max(0, stale - 1) :], (time, header.channel_bytes)]
        self.last, self.sent_at, self.was_short, self.least_bytes = (header, etag), sent_at, self.least_bytes > 0, 0

    def guess(self, held: Position, now: float) -> int:
        """How many bytes to ask for. More would waste the link, and fewer a request."""
        usual = 0.0
        if self.totals[1:]:
            (time, total), starts = self.totals[-1], [self.totals[0], *self.totals[-2:-1] * self.was_short]
            seconds = min(_RATE_S, max(0.0, now - self.sent_at - (held.time - time))) + _ROUND_S
            usual = seconds * max((total - before) / max(_ROUND_S, time - at) for at, before in starts)
        usual += SECTION_HEADER_ROOM + _DEVIATIONS * math.sqrt(usual * _COMMIT_BYTES)
        growth = (now - self.sent_at) / max(_ROUND_S, self.least_at - self.sent_at)  # since, if the rate has held
        return int(max(usual, _AGAIN_FACTOR * min(max(1.0, growth), _MOST_GROWTH) * self.least_bytes)) + _SLACK_BYTES


async def fetch_directory(requests: Source, scope_count: int) -> dict[bytes, Row] | Unknown:
    _, reply = await requests.get(None, HEADER_ROOM, directory_bytes(scope_count + 1))
    if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
        return reply
    return read_directory(reply.body) if isinstance(reply, Fetched) else {}


async def fetch_frames(
    requests: HeadRequests, header: HeadHeader, start: int, size: int, last_chain: bytes
) -> list[Frame] | Unknown:
    """Those bytes of the log. Empty unless `head` has them where it had, or where they were to move."""
    for offset in (start - origin for origin in dict.fromkeys(header.origins or ()) if origin < start):
        _, reply = await requests.get(None, offset, size)
        if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
            return reply
        with suppress(Corrupt):
            frames = decode_frames(reply.body if isinstance(reply, Fetched) else b"")
            if frames[-1].chain.startswith(last_chain) and not any(frame.is_reset for frame in frames):
                return frames
    return []


def _is_refusal(result: object) -> bool:
    return isinstance(result, Unknown) and result.hint is Hint.THROTTLED


class SectionReader:
    def __init__(self, requests: HeadRequests, places: list[Place], scope_count: int, now: Callable[[], float]) -> None:
        self._requests, self._now = requests, now
        self._cursors = [_Cursor(*place) for place in places]
        self._scope_count = scope_count  # of the store
        self.scopes = tuple(scope for scope, _ in places)
        self.received_bytes = 0

    @property
    def places(self) -> list[Place]:
        return [(each.scope, each.offset) for each in self._cursors]

    @property
    def last_header(self) -> SectionHeader | None:
        return last[0] if (last := self._cursors[0].last) else None

    async def read(self, held: Position, source: Source | None = None) -> Heard | Lacking | Unknown:
        """As a rule it takes one request for each section. `held` must have been shown before this call."""
        results: dict[bytes, tuple[Verified | Gap, Sent] | Lacking | Unknown] = {}

        async def read_one(cursor: _Cursor) -> None:
            results[cursor.scope.id] = await self._read(cursor, held, source or self._requests)

        await (run_all(map(read_one, self._cursors)) if self._cursors[1:] else read_one(self._cursors[0]))
        for _ in range(_MOST_REFUSALS):  # or all would have to get through at once
            if not 0 < len(refused := [it for it in self._cursors if _is_refusal(results[it.scope.id])]) < len(results):
                break
            await asyncio.sleep(_REFUSED_PAUSE_S)
            await run_all(map(read_one, refused))
        for result in results.values():
            if isinstance(result, Lacking | Unknown):
                return result
        readings = [result for result in results.values() if isinstance(result, tuple)]
        first = min((sent for _, sent in readings), key=lambda sent: (sent.number, sent.at))
        for reading, _ in readings:
            if isinstance(reading, Gap):
                return Heard(reading.header.head, first, None)
        found = joined([reading for reading, _ in readings if isinstance(reading, Verified)])
        etags = (it.last[1] for it in self._cursors if found and it.last and it.last[0].head == found[0])
        return Heard(found[0], first, found[1], next(etags, "")) if found else Lacking.HEAD

    async def _read(
        self, cursor: _Cursor, held: Position, source: Source
    ) -> tuple[Verified | Gap, Sent] | Lacking | Unknown:
        last = cursor.last if cursor.last and cursor.last[0].head.position == held else None
        held_bytes, has_looked_up = cursor.last and cursor.last[0].channel_bytes, False
        for _ in range(_MOST_TRIES):
            sent, reply = await source.get(last and last[1], cursor.offset, cursor.guess(held, self._now()))
            if isinstance(reply, NotModified) and last:
                cursor.sent_at = sent.at
                return Verified(last[0], [], 0), sent
            if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
                return reply
            body, etag = (reply.body, reply.etag) if isinstance(reply, Fetched) else (b"", "")
            self.received_bytes += max(0, len(body) - POLL_BYTES)
            match reading := read_section(body, cursor.scope.id, held, held_bytes):
                case Verified() | Gap():
                    cursor.note(reading.header, etag, sent.at)
                    return reading, sent
                case Short():
                    cursor.least_bytes, cursor.least_at = reading.length, sent.at
                case Moved():
                    (cursor.offset, cursor.least_bytes), cursor.least_at = reading, sent.at
                case Lacking.SECTION if not has_looked_up:
                    if isinstance(rows := await fetch_directory(source, self._scope_count), Unknown):
                        return rows
                    if cursor.scope.id not in rows:
                        return reading
                    cursor.offset, has_looked_up = rows[cursor.scope.id].offset, True
                case Lacking():
                    return reading
        return Lacking.SECTION
