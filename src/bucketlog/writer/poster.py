"""The writer's side of the inbox: post, watch `head` at a pace that the crowd allows, and notice a dead combiner."""

import math

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.proposals import Post
from bucketlog.replica.replica import Replica
from bucketlog.writer.pacing import KEEP_ALIVE_S, LOOKBACK_S, UNCOUNTED_CROWD, crowd_delay_s, shards_for
from bucketlog.writer.pending import Exposure, PendingWrites, Write

_FIRST_POLL_S = 0.12  # a listing, a fetch and a swap
_LATER_POLL_S = 0.02
_POST_TIMEOUT_S = 1.0
_MOST_PROPOSALS = 1000
_SWAP_ALLOWANCE_S = 0.2
_STAGGER_S = 0.1
_MOST_CHALLENGERS_PER_S = 200
_ABANDONED_S = 3.0  # the bucket's clock is known to about a second
_IGNORED_PATIENCES = 8


class Poster:
    def __init__(self, client: BucketClient, replica: Replica, pending: PendingWrites) -> None:
        self._client = client
        self._env = client.env
        self._replica = replica
        self._pending = pending
        self._polls = 0
        self._rank: float | None = None
        self._term = b"", -math.inf  # the combiner last seen, and since when
        self.next_poll_at = math.inf

    def is_due(self, write: Write) -> bool:
        """Never posted, or posted so long ago that the combiner's listings may have passed it."""
        return self._env.now() - write.posted_at > LOOKBACK_S + max(0.5, 8 * self._client.latency_s)

    async def post(self, writes: list[Write], header: HeadHeader, writer_id: bytes) -> bool:
        at, writes = header.position, writes[:_MOST_PROPOSALS]
        expires = self._client.time() + self._env.tuning.proposal_lifetime_s
        body = Post(writer_id, expires, [self._pending.proposal(write, at) for write in writes]).encode(at)
        key = names.new_post(at.round, writes[0].id, shards_for(header.combining.crowd), self._env.random)
        exposure = Exposure(writes, None)
        for write in writes:
            write.posted_at = self._env.now()
            write.first_posted_at = min(write.first_posted_at, write.posted_at)
        reply = await self._client.with_short_timeout(
            _POST_TIMEOUT_S, lambda s: self._client.bucket.put(key, body, replaces=CREATE, timeout_s=s)
        )
        if isinstance(reply, Stored):
            self._polls = 0
            self.next_poll_at = min(self.next_poll_at, self._after(max(_FIRST_POLL_S, self._crowd_delay_s(header))))
            return True
        self._client.note_failure("post to the inbox", reply)
        if reply.hint is Hint.UNSENT:
            exposure.undo()
        for write in writes:
            write.posted_at = -math.inf
        return False

    def note_poll(self, header: HeadHeader) -> None:
        """Plan the next look at `head`, if anything posted is still undecided."""
        if not any(write.may_land for write in self._pending.waiting()):
            self.next_poll_at, self._rank = math.inf, None
            return
        self._polls += 1
        gap_s = min(0.4, _LATER_POLL_S * 1.4 ** min(self._polls, 10))
        self.next_poll_at = self._after(max(gap_s, self._crowd_delay_s(header) * 0.7))

    def should_take_over(self, header: HeadHeader) -> bool:
        if self._client.time() - header.position.time > _ABANDONED_S + self._patience_s(header):
            return True
        if self._replica.confirmed_at - self._replica.advanced_at > self._patience_s(header):
            return True
        # A combiner that swaps but never decides our posts may be unable to read the inbox.
        since = (
            self._env.now()
            - _IGNORED_PATIENCES * self._patience_s(header)
            - 10 * crowd_delay_s(header.combining.crowd, header.poll_s)
        )
        # Each gets a full term: otherwise a crowd that was kept waiting deposes every successor before it can read.
        if header.combining.combiner != self._term[0]:
            self._term = header.combining.combiner, self._env.now()
        return self._term[1] < since and any(write.first_posted_at < since for write in self._pending.waiting())

    def note_take_over(self) -> None:
        self._rank = None
        for write in self._pending.waiting():
            write.first_posted_at = math.inf

    def _patience_s(self, header: HeadHeader) -> float:
        """Staggered so that the number of challengers starts near one and doubles at each step, up to a bound."""
        if self._rank is None:
            self._rank = self._env.random.random()
        ahead = self._rank * max(16, header.combining.crowd)
        swap_s = max(_SWAP_ALLOWANCE_S, 2 * self._client.latency_s)
        return KEEP_ALIVE_S + swap_s + max(_STAGGER_S * math.log2(1 + ahead), ahead / _MOST_CHALLENGERS_PER_S)

    def _crowd_delay_s(self, header: HeadHeader) -> float:
        # Writers give way less than followers do: someone is waiting for them.
        return crowd_delay_s(header.combining.crowd or UNCOUNTED_CROWD, header.poll_s) * max(
            1, self._replica.slowdown() / 2.5
        )

    def _after(self, delay_s: float) -> float:
        return self._env.now() + delay_s * self._env.random.uniform(0.85, 1.15)
