"""Lets a narrow checkout read a key outside its channel, by the section that has a hash of every changed key."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Final

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, Retry
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.errors import Corrupt
from bucketlog.local.thin_view import Elsewhere, ThinView
from bucketlog.protocol.channels import Channels
from bucketlog.protocol.encoding import ENVELOPE_BYTES, PAYLOAD_AT
from bucketlog.protocol.frames import Frame, decode_frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.sections import (
    RECENT_KEYS,
    SECTION_HEADER_ROOM,
    Hashed,
    Lacking,
    Moved,
    SectionHeader,
    Short,
    ThinRound,
    Verified,
    read_section,
)
from bucketlog.protocol.segments import SegmentRef
from bucketlog.replica.fetcher import Fetcher, ReadHead
from bucketlog.replica.narrow import Narrowing
from bucketlog.replica.narrow_reader import fetch_directory, fetch_frames
from bucketlog.replica.reader import OUT_OF_RANGE
from bucketlog.replica.replica import Replica
from bucketlog.stored_log.rounds import read_segment

_MOST_TRIES: Final = 5
_SPARE_SHARE, _SPARE_S = 1.25, 2.0  # of a request, beyond what the section's rate suggests
_LEAST_S: Final = 0.1  # over which a rate is taken
_PAUSE_S: Final = 0.5


class RecentKeys:
    """It keeps what it has read, so that a process fetches each hash once. The caller sets the time limit."""

    def __init__(
        self, client: BucketClient, replica: Replica, fetcher: Fetcher, index_of_head: ReadHead, narrowing: Narrowing
    ) -> None:
        self._client, self._replica = client, replica
        self._fetcher, self._index_of_head, self._narrowing = fetcher, index_of_head, narrowing
        self._read: tuple[list[ThinRound], SectionHeader] | None = None  # consecutive, up to that header's round
        self._segments: list[SegmentRef] = []
        self._reading = asyncio.Lock()

    async def look_up(self, view: ThinView, key: bytes) -> bool:
        """Give the view what it needs next for that key. False if only the whole log will do."""
        async with self._reading:  # or a second look-up would fetch the same hashes, and drop the first one's frames
            if (elsewhere := view.elsewhere or await self._elsewhere(view)) is None:
                return False
            view.elsewhere = elsewhere
        if isinstance(wanted := elsewhere.find(key), ThinRound):
            if (frame := await self._frame(wanted)) is None:
                return False
            elsewhere.frames[frame.round] = frame
        return wanted is not Lacking.HEAD

    async def _elsewhere(self, view: ThinView) -> Elsewhere | None:
        count, under = len(Channels.of(view).scopes), view.under
        if (rounds := await self._rounds(under.position, view.position, count)) is None:
            under = await self._fetcher.view_to_widen(view)
            if under is view.under or (rounds := await self._rounds(under.position, view.position, count)) is None:
                return None
        return Elsewhere(under, rounds, view.position)

    async def _rounds(self, after: Position, through: Position, scope_count: int) -> list[ThinRound] | None:
        """They reach from the one to the other, and `Elsewhere` checks that they are of their log."""
        (rounds, header), self._read = self._read or ([], None), None
        at = header and header.head.position
        if not (at and at.lineage == after.lineage and at.round - len(rounds) <= after.round <= at.round):
            rounds, header = [], None
        if header is None or header.head.position.round < through.round:
            if (reading := await self._since(after, header, through, scope_count)) is None:
                return None
            rounds, header = rounds + reading.rounds, reading.header
        rounds = [each for each in rounds if each.round > after.round]
        self._read = rounds, header
        return rounds

    async def _since(
        self, after: Position, last: SectionHeader | None, through: Position, scope_count: int
    ) -> Verified | None:
        """From `last`, if it has read them before. As a rule, that takes one request."""
        requests, retry, tries = self._replica.requests, Retry(self._client.env), 0
        held, held_bytes = (last.head.position, last.channel_bytes) if last else (after, None)
        offset, length = self._hinted(last)
        while tries < _MOST_TRIES:
            if not offset:
                if isinstance(rows := await fetch_directory(requests, scope_count), Unknown):
                    await self._pause_after(rows, retry)
                    continue
                if (row := rows.get(RECENT_KEYS)) is None:
                    return None
                offset, length = row.offset, int(_SPARE_SHARE * row.bytes_per_s * (through.time - held.time + _SPARE_S))
            may_reach = through.time - held.time <= 2 * self._client.env.tuning.layer_every_s
            _, reply = await requests.get(None, offset, SECTION_HEADER_ROOM + length * (may_reach or tries > 0))
            if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
                await self._pause_after(reply, retry)
                continue
            tries += 1
            body = reply.body if isinstance(reply, Fetched) else b""
            match reading := read_section(body, RECENT_KEYS, held, held_bytes):
                case Verified():
                    return reading
                case Short() if may_reach or tries > 1:
                    length = int(_SPARE_SHARE * reading.length)
                case Short():
                    pass
                case Moved():
                    offset = reading.offset
                case Lacking.SECTION:
                    offset = 0
                case _:
                    return None
        return None

    def _hinted(self, last: SectionHeader | None) -> tuple[int, int]:
        """Their offset and what it lacks of them, by the last poll. Zeros if only the directory can tell."""
        if not (last and (follower := self._narrowing.follower()) and (polled := follower.reader.last_header)):
            return 0, 0
        size, seconds = polled.keys_bytes - last.channel_bytes, polled.head.position.time - last.head.position.time
        return polled.keys_at, max(0, int(size * (1 + _SPARE_S / max(seconds, _LEAST_S))))

    async def _frame(self, wanted: ThinRound) -> Frame | None:
        header, retry, body = self._replica.newest_header, Retry(self._client.env), wanted.body
        if not (header and isinstance(body, Hashed)):
            return None
        while body.start >= header.position.log_bytes - header.frames_bytes:
            frames = await fetch_frames(self._replica.requests, header, body.start, body.size, wanted.mark)
            if not isinstance(frames, Unknown):
                if frames:
                    return frames[-1]
                break
            await self._pause_after(frames, retry)
        if frame := await self._sealed(wanted, body):
            return frame
        self._segments = (await self._index_of_head()).index.segments
        return await self._sealed(wanted, body)

    async def _sealed(self, wanted: ThinRound, body: Hashed) -> Frame | None:
        """Only its own bytes of its segment, if the hashes show where that ends."""
        objects, rounds = self._replica.objects, self._read[0] if self._read else []
        if (
            ref := next((it for it in self._segments if it.first_round <= wanted.round <= it.last_round), None)
        ) is None:
            return None
        last = next((each.body for each in rounds if each.round == ref.last_round), None)
        with suppress(Corrupt, Missing, DamagedObject):
            if isinstance(last, Hashed):
                start = PAYLOAD_AT + ref.size - ENVELOPE_BYTES - (last.start + last.size - body.start)
                frames = [await objects.read_range(ref.key, range(start, start + body.size), decode_frame)]
            else:
                frames = await read_segment(objects, self._replica.store_id, ref)
            return next(filter(partial(ThinRound.is_of, wanted), frames), None)
        return None

    async def _pause_after(self, failure: Unknown, retry: Retry) -> None:
        self._client.note_failure("read head", failure)
        await retry.pause(first_s=_PAUSE_S)
