"""Lets a narrow checkout read a key outside its channel, by the section that has a hash of every changed key."""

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
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.position import Position
from bucketlog.protocol.sections import (
    RECENT_KEYS,
    SECTION_HEADER_ROOM,
    Hashed,
    Lacking,
    Moved,
    Row,
    Short,
    ThinRound,
    Verified,
    read_section,
)
from bucketlog.protocol.segments import SegmentRef
from bucketlog.replica.fetcher import Fetcher, ReadHead
from bucketlog.replica.narrow_reader import fetch_directory, fetch_frames
from bucketlog.replica.reader import OUT_OF_RANGE
from bucketlog.replica.replica import Replica
from bucketlog.stored_log.rounds import read_segment

_MOST_TRIES: Final = 5
_SPARE_SHARE, _SPARE_S = 1.25, 2.0  # of a request, beyond what the section's rate suggests
_PAUSE_S: Final = 0.5


class RecentKeys:
    """It keeps what it has read, so that a process fetches each hash once. The caller sets the time limit."""

    def __init__(self, client: BucketClient, replica: Replica, fetcher: Fetcher, index_of_head: ReadHead) -> None:
        self._client, self._replica = client, replica
        self._fetcher, self._index_of_head = fetcher, index_of_head
        self._row: Row | None = None
        self._read: tuple[list[ThinRound], HeadHeader] | None = None  # consecutive, up to that header's round
        self._segments: list[SegmentRef] = []

    async def look_up(self, view: ThinView, key: bytes) -> bool:
        """Give the view what it needs next for that key. False if only the whole log will do."""
        if view.elsewhere is None:
            count, under = len(Channels.of(view).scopes), view.under
            if (rounds := await self._rounds(under.position, view.position, count)) is None:
                under = await self._fetcher.view_to_widen(view)
                if under is view.under or (rounds := await self._rounds(under.position, view.position, count)) is None:
                    return False
            view.elsewhere = Elsewhere(under, rounds, view.position)
        if isinstance(wanted := view.elsewhere.find(key), ThinRound):
            if (frame := await self._frame(wanted)) is None:
                return False
            view.elsewhere.frames[frame.round] = frame
        return wanted is not Lacking.HEAD

    async def _rounds(self, after: Position, through: Position, scope_count: int) -> list[ThinRound] | None:
        """They reach from the one to the other, and `Elsewhere` checks that they are of their log."""
        (rounds, header), self._read = self._read or ([], None), None
        is_of_use = header and header.position.lineage == after.lineage
        if not (is_of_use and header and header.position.round - len(rounds) <= after.round <= header.position.round):
            rounds, header = [], None
        if header is None or header.position.round < through.round:
            if (reading := await self._since(header.position if header else after, through, scope_count)) is None:
                return None
            rounds, header = rounds + reading.rounds, reading.header.head
        rounds = [each for each in rounds if each.round > after.round]
        self._read = rounds, header
        return rounds

    async def _since(self, held: Position, through: Position, scope_count: int) -> Verified | None:
        requests, retry, tries, length = self._replica.requests, Retry(self._client.env), 0, 0
        while tries < _MOST_TRIES:
            if (row := self._row) is None:
                if isinstance(rows := await fetch_directory(requests, scope_count), Unknown):
                    await self._pause_after(rows, retry)
                elif (row := rows.get(RECENT_KEYS)) is None:
                    return None
                self._row = row
                continue
            if (seconds := through.time - held.time) > 2 * self._client.env.tuning.layer_every_s:  # it may not reach
                seconds = -_SPARE_S
            guess = SECTION_HEADER_ROOM + int(_SPARE_SHARE * row.bytes_per_s * (seconds + _SPARE_S))
            _, reply = await requests.get(None, row.offset, max(guess, length))
            if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
                await self._pause_after(reply, retry)
                continue
            tries += 1
            match reading := read_section(reply.body if isinstance(reply, Fetched) else b"", RECENT_KEYS, held):
                case Verified():
                    return reading
                case Short(whole, header):
                    lacking = header.head.position.round - held.round if header else 0
                    if header and lacking > header.rounds:
                        return None
                    share = _SPARE_SHARE * lacking / header.rounds if header and not length else 1
                    length = int(whole * min(1, share) + SECTION_HEADER_ROOM + row.bytes_per_s * _SPARE_S)
                case Moved():
                    self._row = Row(row.id, reading.offset, row.bytes_per_s)
                case Lacking.SECTION:
                    self._row = None
                case _:
                    return None
        return None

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
