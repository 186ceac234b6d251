"""Sends this process's requests for `head`, and turns each read into a finding. It changes nothing on disk."""

import math
from collections import deque
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient
from bucketlog.bucket.interface import Bucket, Fetched, Hint, MaySend, NotModified, Stored, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Error
from bucketlog.local.state import CopyStatus
from bucketlog.protocol import names
from bucketlog.protocol.head import HEADER_ROOM, Head, HeadBytes, Origins, Tail, past_sections
from bucketlog.protocol.head_read import Finding, HeadRead
from bucketlog.replica.state import Known

OUT_OF_RANGE = 416
_LATE_S = 0.8
_THROTTLED_S = 20.0
_LEAST_COMPLETED_BYTES = 16 << 10  # a smaller reply is asked for again, which brings newer rounds too
_LEAST_BOUND_BYTES = 32 << 10
_DATED_REPLIES = 4  # since replies may pass one another


Reply = Fetched | NotModified | Unknown


class Sent(Struct, gc=False):
    """A request for `head`."""

    number: int
    at: float
    wall: float
    bucket: Bucket


class Answer(Struct, gc=False):
    sent: Sent
    etag: str
    found: Finding | None  # None for a 304


class NextRead(Struct, gc=False):
    """What the first confirmed reply shows, of those to the requests after so many."""

    after: int
    lineage: bytes = b""


def is_cut(reply: Reply, offset: int) -> bool:
    return isinstance(reply, Fetched) and offset + len(reply.body) < reply.object_size


class HeadRequests:
    def __init__(self, client: BucketClient) -> None:
        self._client = client
        self.count = 0
        self._throttled_at = -math.inf
        self._outmoded: Origins | None = None  # as a read that then failed had found, so that the next need not
        self._in_vain: CopyStatus | None = (
            None  # polls from there led to a read of it all, which has yet to get through
        )
        self._must_glance = False  # a poll was cut off or fell short of the rounds, and none has got through since
        self.reply_bytes = 0  # of the largest recent reply
        self._stored: deque[tuple[str, float | None]] = deque(maxlen=_DATED_REPLIES)
        self._next_reads: deque[NextRead] = deque()

    def next_read(self) -> NextRead:
        if not self._next_reads or self._next_reads[-1].after < self.count:
            self._next_reads.append(NextRead(self.count))
        return self._next_reads[-1]

    def note_confirmed(self, sent: Sent, lineage: bytes) -> None:
        while self._next_reads and self._next_reads[0].after < sent.number:
            self._next_reads.popleft().lineage = lineage

    @property
    def is_heavy(self) -> bool:
        return self.reply_bytes > self._client.env.tuning.inline_min_bytes

    def note_reply(self, size: int) -> None:
        self.reply_bytes = max(self.reply_bytes // 2, size)

    def note_cut_off(self) -> None:
        """A reply was given up, and counts as a large one: the next poll glances first, and no other overlaps it."""
        self._must_glance = True
        self.note_reply(2 * self._client.env.tuning.inline_min_bytes)

    def stored_at(self, etag: str) -> float:
        dates = [at for each, at in self._stored if at and each == etag]
        _, latest = self._client.clock.widest_bounds()
        return min(dates, default=latest)

    def is_behind(self, known: Known) -> bool:
        """Whether the log is busy and this process is late for it, as on a full link."""
        env = self._client.env
        return self.is_heavy and env.now() > known.confirmed_at + known.pace_s(env.tuning) + _LATE_S

    def _needs_glance(self, known: Known) -> bool:
        """It saves bytes at the cost of a request, which is no answer to being late because requests are refused."""
        return self.is_behind(known) and self._client.env.now() > self._throttled_at + _THROTTLED_S

    def bound(self, held: CopyStatus | None, is_guess: bool = False) -> int | None:
        """The most for a poll to ask for. When sections grow, the rounds move up, and an old offset lies among them.

        Beside the bucket their bytes cost less than two more requests would.
        """
        is_bounded = held and (held.sections_end or is_guess) and self._is_far
        return _LEAST_BOUND_BYTES + 2 * self.reply_bytes if is_bounded else None

    @property
    def _is_far(self) -> bool:
        distance_s = max(self._client.distance_s, self._client.latency_s / 2)  # the first is slow to see a new link
        return distance_s > self._client.env.tuning.near_s

    async def tail(
        self, read: HeadRead, held: CopyStatus | None, etag: str | None, known: Known
    ) -> Answer | Unknown | None:
        """Only the rounds that the copy lacks. None if it takes all of `head` to go on.

        A busy log's origin moves about once a second, and an old offset gives bytes that are of no use. So a process
        that is behind first glances at the header.
        """
        if held and self._in_vain and held.position == self._in_vain.position:
            return None
        origins = held.origins if held else None
        has_moved = origins == self._outmoded or known.expects_move(
            origins, self._client.env.now() + self._client.distance_s
        )
        likely = (origins[1], origins[1]) if origins and has_moved else origins
        offset, is_glance = read.aim(likely), self._must_glance or self._needs_glance(known)
        falls_short, self._must_glance, has_missed = self._must_glance, False, False
        while offset:
            bound = self.bound(held, is_guess=has_moved and not has_missed)
            sent, reply = await (self.get(etag, 0, HEADER_ROOM) if is_glance else self._poll(etag, offset, bound))
            if not is_glance and is_cut(reply, offset):
                falls_short = is_glance = True
                sent, reply = await self.get(etag, 0, HEADER_ROOM)
            if is_glance and isinstance(reply, Fetched):
                aimed_at, offset = offset, read.aim_by(reply.body)
                if not offset:
                    break
                falls_short |= bound is not None and offset > aimed_at + bound
                sent, reply = await self.get(etag, offset)
            if isinstance(reply, NotModified):
                return Answer(sent, etag or "", None)
            if isinstance(reply, Unknown) and reply.status != OUT_OF_RANGE:
                self._outmoded = origins if has_missed else self._outmoded
                self._must_glance |= falls_short
                return reply
            if isinstance(reply, Fetched) and (found := read.classify_tail(reply.body, reply.object_size)):
                self._outmoded = None
                return Answer(sent, reply.etag, found)
            has_missed = True
            offset, is_glance = read.next_offset(), isinstance(reply, Fetched) and self._needs_glance(known)
            if offset and isinstance(reply, Fetched) and (found := await self._completed(read, reply, offset)):
                return Answer(sent, reply.etag, found)
        self._in_vain = held
        return None

    async def _poll(self, etag: str | None, offset: int, bound: int | None) -> tuple[Sent, Reply]:
        sent, reply = await self.get(etag, offset, bound)
        if bound and not isinstance(reply, Unknown):
            self.note_reply(len(reply.body) if isinstance(reply, Fetched) else 0)
        return sent, reply

    async def whole(self, etag: str | None, start: int) -> tuple[Sent, Reply, int]:
        """All of `head`, less its sections if they are thought to end at `start`. It gives where the bytes begin."""
        if start and self._is_far and isinstance(front := (await self.get(None, 0, HEADER_ROOM))[1], Fetched):
            with suppress(Error):  # they may have grown by megabytes
                start = HeadBytes(front.body).header.sections_end
        for _ in range(2 if start else 0):
            sent, reply = await self.get(etag, start)
            if isinstance(reply, Fetched):
                with suppress(Error):
                    if 0 < (end := Tail(reply.body, reply.object_size).said.sections_end) < start:
                        start = end
                        continue
                    body, end = past_sections(reply.body, reply.object_size)
                    return sent, replace(reply, body=body), end
            elif isinstance(reply, NotModified) or reply.status != OUT_OF_RANGE:
                return sent, reply, 0
            break
        return *await self.get(etag), 0

    async def _completed(self, read: HeadRead, late: Fetched, offset: int) -> Finding | None:
        """A large reply that began past `offset`, with the bytes before it. The chain shows whether they fit."""
        gap = late.object_size - len(late.body) - offset
        if gap <= 0 or len(late.body) < _LEAST_COMPLETED_BYTES:
            return None
        _, front = await self.get(None, offset, gap)
        return read.classify_tail(front.body + late.body, late.object_size) if isinstance(front, Fetched) else None

    async def swap(self, head: Head, replaces: str, may_send: MaySend) -> tuple[Sent, Stored | Unknown]:
        sent, put = self._next(), partial(self._client.bucket.put, names.HEAD, head.encode(), replaces=replaces)
        reply = await self._client.with_short_timeout(HEAD_TIMEOUT_S, lambda s: put(timeout_s=s, may_send=may_send))
        if isinstance(reply, Stored):
            self._stored.append((reply.etag, sent.bucket.time()))
        return sent, reply

    async def get(self, etag: str | None, start: int = 0, length: int | None = None) -> tuple[Sent, Reply]:
        sent, get = self._next(), partial(self._client.bucket.get, names.HEAD, start=start, length=length)
        reply = await self._client.short_read(HEAD_TIMEOUT_S, lambda s: get(unless_etag=etag, timeout_s=s))
        if isinstance(reply, Fetched):
            self._stored.append((reply.etag, reply.modified))
        if isinstance(reply, Unknown) and reply.hint is Hint.THROTTLED:
            self._throttled_at = self._client.env.now()
        elif length != HEADER_ROOM and not (isinstance(reply, Unknown) and reply.status == OUT_OF_RANGE):
            self._in_vain = None
        is_opening = sent.number == 1 and not start  # a new writer reads it all, but its looks will be small
        if not (isinstance(reply, Unknown) or length or is_opening):
            self.note_reply(len(reply.body) if isinstance(reply, Fetched) else 0)
        if isinstance(reply, NotModified) and not etag:
            return sent, Unknown(Hint.FAILED, "a 304 that was not asked for")
        return sent, reply

    def adopt(self, asked: Moment, reply: Fetched) -> tuple[Sent, Reply]:
        """As if `get` had sent that request."""
        self._stored.append((reply.etag, reply.modified))
        return replace(self._next(), at=asked.uptime, wall=asked.wall), reply

    def _next(self) -> Sent:
        self.count += 1
        return Sent(self.count, self._client.env.now(), self._client.env.wall_time(), self._client.bucket)
