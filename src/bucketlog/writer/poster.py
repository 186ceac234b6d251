"""The writer's side of the inbox: post, watch `head` at a pace that the crowd allows, and notice a dead combiner."""

import asyncio
import math

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, Hint, Stored, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo, HeadHeader
from bucketlog.protocol.proposals import Post
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal, stop
from bucketlog.writer.bell import Bell
from bucketlog.writer.pacing import (
    KEEP_ALIVE_S,
    LOOKBACK_S,
    ROUNDS_PER_S,
    crowd_delay_s,
    crowd_of,
    is_bell_in_use,
    is_clearly_nearer,
    keep_alive_s,
    shards_for,
    turnaround_s,
    verdict_delay_s,
)
from bucketlog.writer.pending import Exposure, PendingWrites, Write

_FIRST_POLL_S = 0.08  # until a combiner beside the bucket has heard of a post and swapped
_LATER_POLL_S = 0.02
_LOOK_AGAIN = 0.55  # of the first wait for a verdict
_HEAD_START_S = 0.4  # a writer may run this far ahead of a crowd's pace, so a short burst is not held back
_POST_TIMEOUT_S = 1.0
_MOST_PROPOSALS = 1000
_SWAP_ALLOWANCE_S = 0.2
_ANSWER_S = 0.3  # a standing combiner answers a ring within this, and three of its round trips
_STAGGER_S = 0.07
_MOST_CHALLENGERS_PER_S = 200
_SENTINELS, _SENTINEL_POLL_S = 3, 0.05  # the first few in line to take over watch closely
_EAGER_CHALLENGERS = 8
_NEWCOMER_AGE_S, _NEWCOMER_S = 3.0, 0.3
_ABANDONED_S = 3.0  # the bucket's clock is known to about a second
_IGNORED_PATIENCES = 8
_TURN_LIFETIME_S = 3.0
_LEAST_TURN_S, _LONGEST_TURN_S = 0.4, 20.0


class Poster:
    """Posts this process's writes, and says when to poll, post again or take over."""

    def __init__(
        self, client: BucketClient, replica: Replica, pending: PendingWrites, bell: Bell, work: Signal
    ) -> None:
        self._client = client
        self._env = client.env
        self._replica = replica
        self._pending = pending
        self._bell = bell
        self._work = work
        self._rings: dict[asyncio.Task[bool], None] = {}
        self._opened_at = self._env.now()
        self._paced_until = -math.inf
        self._polls = 0
        self._rank = self._env.random.random()
        self._term = b"", -math.inf  # the holder last seen, and since when
        self._unanswered = -1, math.inf  # the round of the last post, and when the first was sent in that round
        self.next_poll_at = math.inf

    def due(self, writes: list[Write], info: CombinerInfo) -> list[Write]:
        """Those never posted, or posted so long ago that the combiner may have missed them."""
        now, distance_s = self._env.now(), self._client.distance_s
        listed_s = LOOKBACK_S + max(0.5, 8 * self._client.latency_s)
        heard_s = self._answer_s(info) + 1.5 * distance_s

        def is_due(write: Write) -> bool:
            if write.posted_at < self._client.moved_at:  # to an inbox that nobody reads any more
                return True
            if info.combiner and not write.wants_turn:
                return now - write.posted_at > listed_s
            return now - write.rung_at > heard_s

        return [write for write in writes if is_due(write)] if now >= self.next_post_at(info) else []

    def next_post_at(self, info: CombinerInfo) -> float:
        """A writer that joins a crowd takes a random place in it."""
        now, delay_s = self._env.now(), crowd_delay_s(info.crowd)
        if self._paced_until < now - delay_s - _HEAD_START_S:
            self._paced_until = now + self._rank * max(0, delay_s - _HEAD_START_S)
        return self._paced_until - _HEAD_START_S

    def next_step_at(self, info: CombinerInfo) -> float:
        post_at = self.next_post_at(info)
        return min(self.next_poll_at, post_at if post_at > self._env.now() else math.inf)

    def shared_poll_s(self, info: CombinerInfo) -> float:
        """How old a poll by another of this machine's processes may be, to serve in place of its own."""
        return verdict_delay_s(crowd_of(info)) * _LOOK_AGAIN

    async def post(self, writes: list[Write], header: HeadHeader, writer_id: bytes, large_round_s: float) -> bool:
        at, client, now = header.position, self._client, self._env.now()
        self._paced_until = (
            max(now, self._paced_until) + crowd_delay_s(header.combining.crowd) * self._replica.slowdown()
        )
        guest = next((write for write in writes if write.wants_turn), None)
        for write in writes[: _MOST_PROPOSALS + 1]:
            write.first_posted_at = min(write.first_posted_at, now)
        posted = [write for write in writes if not write.wants_turn][:_MOST_PROPOSALS]
        writes = [write for write in writes if write.wants_turn] + posted
        post = self._post_of(posted, guest, header, writer_id, large_round_s)
        # Named for the round that the log may have reached on its arrival, so that listings need not look far back.
        ahead = ROUNDS_PER_S * min(LOOKBACK_S, now - self._replica.confirmed_at + client.distance_s)
        first_id = (posted or writes)[0].id
        key = names.new_post(at.round + int(ahead), first_id, shards_for(header.combining.crowd), self._env.random)
        exposure, body, ring = Exposure(posted, None), post.encode(at), None
        if is_bell_in_use(header.combining):
            self._rings[ring := asyncio.create_task(self._ring(replace(post, key=key), header, writes))] = None
            ring.add_done_callback(self._rings.pop)
        for write in writes:
            write.posted_at, write.rung_at = now, now if ring or write.wants_turn else -math.inf
        reply = await client.with_short_timeout(
            _POST_TIMEOUT_S, lambda s: client.bucket.put(key, body, replaces=CREATE, timeout_s=s)
        )
        if isinstance(reply, Stored):
            self._polls = 0
            if self._unanswered[0] != at.round:
                self._unanswered = at.round, now
            delay_s = max(_FIRST_POLL_S, self._verdict_delay_s(header)) + 2 * header.combining.distance_ms / 1000
            # One that is ahead of the pace would only post again too soon, so it may as well look once, and late.
            delay_s = max(delay_s, min(LOOKBACK_S, self._paced_until - _HEAD_START_S - self._env.now()))
            self.next_poll_at = min(self.next_poll_at, self._after(self._watching(header, delay_s - client.distance_s)))
            return True
        client.note_failure("post to the inbox", reply)
        if reply.hint is Hint.UNSENT and (ring is None or not await asyncio.shield(ring)):
            exposure.undo()
        for write in writes:
            write.posted_at = write.rung_at = -math.inf
        return False

    def _post_of(
        self, writes: list[Write], guest: Write | None, header: HeadHeader, writer_id: bytes, large_round_s: float
    ) -> Post:
        at, client = header.position, self._client
        lifetime_s = self._env.tuning.proposal_lifetime_s if writes else _TURN_LIFETIME_S + 4 * client.latency_s
        post = Post(writer_id, client.time() + lifetime_s, distance_ms=round(1000 * client.distance_s))
        is_newer = any(write.needs_a_newer_combiner for write in writes)
        (post.newer if is_newer else post.proposals).extend(self._pending.proposal(write, at) for write in writes)
        if guest:
            turn_s = _LEAST_TURN_S + 4 * max(client.distance_s, client.latency_s) + 2 * large_round_s
            post.turn = replace(self._pending.proposal(guest, at), request=None)
            post.turn_ms = round(1000 * min(_LONGEST_TURN_S, turn_s))
        return post

    async def _ring(self, post: Post, header: HeadHeader, writes: list[Write]) -> bool:
        """Whether it may have been sent."""
        reply = await self._bell.ring(post, header.position)
        if isinstance(reply, Unknown) and reply.hint is Hint.FAILED:
            for write in writes:
                write.rung_at = -math.inf
            self._work.notify()
        return not isinstance(reply, Unknown) or reply.hint is not Hint.UNSENT

    def note_poll(self, header: HeadHeader) -> None:
        """Plan the next look at `head`, if anything posted is still undecided."""
        waiting = self._pending.waiting()
        if not any(write.may_land or write.wants_turn for write in waiting):
            self.note_all_decided()
            return
        self._polls += 1
        gap_s = min(0.4, _LATER_POLL_S * 1.4 ** min(self._polls, 10))
        gap_s = self._watching(header, max(gap_s, self._verdict_delay_s(header) * _LOOK_AGAIN))
        self.next_poll_at = self._after(_LATER_POLL_S if any(write.wants_turn for write in waiting) else gap_s)

    def note_all_decided(self) -> None:
        self.next_poll_at, self._rank = math.inf, self._env.random.random()

    def should_take_over(self, header: HeadHeader) -> bool:
        """Whether the holder seems dead, deaf or badly placed, or cannot serve this process's writes."""
        info, replica, waiting = header.combining, self._replica, self._pending.waiting()
        if (info.holder or info.combiner) != self._term[0]:
            self._term = info.holder or info.combiner, self._env.now()
        if info.is_first_release and any(write.needs_a_newer_combiner for write in waiting):
            return True
        if not info.combiner:
            since = replica.confirmed_at - 2 * self._answer_s(info) - self._client.distance_s
            # Writes with short timeouts end before any one of them has waited that long.
            is_overdue = self._client.time() - header.position.time > self._env.tuning.standing_s + _ABANDONED_S
            if is_overdue or (self._unanswered[0] == header.position.round and self._unanswered[1] < since):
                return True
        else:
            patience_s = self._patience_s(info)
            if self._client.time() - header.position.time > _ABANDONED_S + patience_s:
                return True
            if replica.confirmed_at - replica.advanced_at > patience_s:
                return True
            is_in_line = self._rank * info.crowd < _EAGER_CHALLENGERS and info.combiner == info.holder
            if is_in_line and self._client.distance_s and is_clearly_nearer(self._client.distance_s, info.distance_ms):
                return True
            # A combiner that swaps but never decides our posts may be unable to read the inbox.
            since = self._env.now() - _IGNORED_PATIENCES * patience_s - 10 * turnaround_s(info.crowd)
        # Each gets a full term: otherwise a crowd that was kept waiting deposes every successor before it can read.
        return self._term[1] < since and any(write.first_posted_at < since for write in waiting)

    def note_take_over(self) -> None:
        self._rank = self._env.random.random()

    async def close(self) -> None:
        await stop(*self._rings)

    def _answer_s(self, info: CombinerInfo) -> float:
        overload_s = max(0, self._client.latency_s - self._client.distance_s - _SWAP_ALLOWANCE_S)  # which it may share
        return _ANSWER_S + 3 * info.distance_ms / 1000 + overload_s

    def _patience_s(self, info: CombinerInfo) -> float:
        """Staggered so that the number of challengers starts near one and doubles at each step, up to a bound."""
        ahead = self._rank * max(16, info.crowd)
        swap_s = max(_SWAP_ALLOWANCE_S, 2 * self._client.latency_s, 2 * info.distance_ms / 1000) + info.turn_ms / 1000
        swap_s += _NEWCOMER_S * (self._env.now() - self._opened_at < _NEWCOMER_AGE_S)  # it may be about to end
        swap_s += KEEP_ALIVE_S if info.is_first_release else keep_alive_s(info.crowd)
        return swap_s + max(_STAGGER_S * math.log2(1 + ahead), ahead / _MOST_CHALLENGERS_PER_S)

    def _watching(self, header: HeadHeader, delay_s: float) -> float:
        crowd = header.combining.crowd
        return min(delay_s, _SENTINEL_POLL_S) if crowd > 10 * _SENTINELS > 10 * self._rank * crowd else delay_s

    def _verdict_delay_s(self, header: HeadHeader) -> float:
        # Writers give way less than followers do: someone is waiting for them.
        return verdict_delay_s(crowd_of(header.combining)) * max(1, self._replica.slowdown() / 2.5)

    def _after(self, delay_s: float) -> float:
        return self._env.now() + max(0, delay_s) * self._env.random.uniform(0.85, 1.15)
