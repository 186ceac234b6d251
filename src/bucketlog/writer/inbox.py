"""The combiner's side of the inbox: lists the shards and fetches posts, while rounds are being swapped."""

import asyncio
import math
from collections import deque
from functools import partial

from bucketlog.bucket.client import BucketClient, Retry
from bucketlog.bucket.interface import Fetched, Listed, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Post, Proposal, decode_post
from bucketlog.tasks import Signal, stop
from bucketlog.writer.pacing import LOOKBACK_S, crowd_delay_s, shards_for

_FIRST_LOOKBACK_ROUNDS = 24
_SHALLOW_LOOKBACK_S = 0.4
_DEEP_LISTING_EVERY = 8
_UNSHARDED_LANES = 2
_CROWD_MEMORY_SLACK_S = 0.25
_REQUEST_TIMEOUT_S = 1.0
_FETCH_TRIES = 10
_MOST_FETCHES = 160
_LEAST_LIST_GAP_S = 0.03  # on a store much quicker than S3, listing flat out would only burn a core


class _Shard:
    """Posts sort by round. Most arrive promptly, and a long listing is slow, so few listings look far back."""

    def __init__(self, number: int, now: float, round: int) -> None:
        self.number = number
        self.known: set[str] = set()
        # When each listing began, and the round then. The first ones look back over an earlier combiner's time.
        self._starts = deque([(now, max(0, round - _FIRST_LOOKBACK_ROUNDS))])
        self._listings = 2 * number

    def next_start(self, now: float, latency_s: float) -> str:
        now -= 2 * latency_s  # a post names the round that its writer saw two requests earlier
        starts = self._starts
        while len(starts) > 1 and starts[1][0] <= now - LOOKBACK_S:
            starts.popleft()
        self._listings += 1
        if self._listings % _DEEP_LISTING_EVERY:
            shallow = (round for at, round in reversed(starts) if at <= now - _SHALLOW_LOOKBACK_S)
            return names.inbox_round(self.number, next(shallow, starts[0][1]))
        after = names.inbox_round(self.number, starts[0][1])
        self.known = {key for key in self.known if key > after}
        return after

    def note_listing(self, began_at: float, round: int) -> None:
        self._starts.append((began_at, round))


class Inbox:
    def __init__(self, client: BucketClient, store_id: bytes, recent: RecentRounds, arrived: Signal) -> None:
        self._client = client
        self._env = client.env
        self._store_id = store_id
        self._arrived = arrived
        self.recent = recent
        self._waiting: dict[bytes, tuple[Proposal, Post]] = {}
        self._heard_at: dict[bytes, float] = {}  # by writer, least recent first
        self._last_writer = b""
        self._last_post_at = self._writer_changed_at = self._env.now()
        self._unfetched: deque[str] = deque()
        self._fetchers: dict[asyncio.Task[None], None] = {}
        self._shards = [_Shard(number, self._env.now(), recent.last_round) for number in range(names.INBOX_SHARDS)]
        self._sharded_until = -math.inf
        self._sharded = Signal()
        self._listers = [asyncio.create_task(self._list(lane)) for lane in range(names.INBOX_SHARDS)]

    def expect(self, crowd: int) -> None:
        """Writers choose a shard by the crowd that `head` gives, and may do so for a while after it has changed."""
        if shards_for(crowd) > 1:
            self._sharded_until = self._env.now() + LOOKBACK_S
            self._sharded.notify()

    def proposals(self) -> list[Proposal]:
        """Expiry is checked here, at the last moment, since this process may have been paused."""
        now = self._client.time()
        self._waiting = {id: pair for id, pair in self._waiting.items() if pair[1].expires > now}
        return [proposal for proposal, _ in self._waiting.values()]

    def forget(self, proposals: list[Proposal]) -> None:
        for proposal in proposals:
            if proposal.id in self._waiting and self._waiting[proposal.id][0] is proposal:
                del self._waiting[proposal.id]

    def a_waiting_writer(self) -> bytes:
        return next((post.writer for _, post in self._waiting.values()), b"")

    def crowd(self, poll_s: float) -> int:
        """The writers heard from within the time that one of them takes to post again."""
        since = self._env.now() - crowd_delay_s(len(self._heard_at), poll_s) - _CROWD_MEMORY_SLACK_S
        while self._heard_at and self._heard_at[writer := next(iter(self._heard_at))] < since:
            del self._heard_at[writer]
        return len(self._heard_at) + len(self._unfetched) + len(self._fetchers)

    def quiet_for_s(self) -> float:
        return 0.0 if self._waiting or self._fetchers else self._env.now() - self._last_post_at

    def note_writer(self, writer: bytes) -> None:
        if writer != self._last_writer:
            self._last_writer, self._writer_changed_at = writer, self._env.now()

    def uncontended_for_s(self) -> float:
        """How long every proposal has come from one process, which would be quicker swapping by itself."""
        return 0.0 if self._unfetched else self._env.now() - self._writer_changed_at

    async def close(self) -> None:
        await stop(*self._listers, *self._fetchers)

    async def _list(self, lane: int) -> None:
        """Each lane has a shard. While writers use only the first, two lanes take turns at it."""
        retry = Retry(self._env)
        while True:
            began_at, began_round = self._env.now(), self.recent.last_round
            if began_at >= self._sharded_until and lane >= _UNSHARDED_LANES:
                await self._sharded.wait()
                continue
            shard = self._shards[lane if began_at < self._sharded_until else 0]
            if await self._list_once(shard, shard.next_start(began_at, self._client.latency_s)):
                retry.reset()
                shard.note_listing(began_at, began_round)
                await asyncio.sleep(began_at + _LEAST_LIST_GAP_S - self._env.now())
            else:
                await retry.pause(first_s=0.01, longest_s=0.5)

    async def _list_once(self, shard: _Shard, after: str) -> bool:
        prefix, token = names.inbox_shard(shard.number), None
        while True:
            page = await self._client.with_short_timeout(
                _REQUEST_TIMEOUT_S, partial(self._client.page, prefix, after, token)
            )
            if isinstance(page, Unknown):
                self._client.note_failure("list the inbox", page)
                return False
            self._take(page.entries, shard.known)
            if (token := page.next_token) is None:
                return True

    def _take(self, entries: list[Listed], known: set[str]) -> None:
        for key in [entry.key for entry in entries if entry.key not in known]:
            known.add(key)
            if (id := names.first_id_of_post(key)) and not self.recent.has_decided(id):
                self._unfetched.append(key)
                if len(self._fetchers) < _MOST_FETCHES:
                    self._fetchers[task := asyncio.create_task(self._fetch_all())] = None
                    task.add_done_callback(self._fetchers.pop)

    async def _fetch_all(self) -> None:
        while self._unfetched:
            post = await self._fetch(self._unfetched.popleft())
            if post and post.expires > self._client.time():
                self._waiting.update((proposal.id, (proposal, post)) for proposal in post.proposals)
                self._heard_at.pop(post.writer, None)
                self._heard_at[post.writer] = self._last_post_at = self._env.now()
                self.note_writer(post.writer)
                self._arrived.notify()

    async def _fetch(self, key: str) -> Post | None:
        """None if it cannot be read. That stalls nobody else, and its writer will post again."""
        retry = Retry(self._env)
        while retry.failures < _FETCH_TRIES:
            reply = await self._client.with_short_timeout(
                _REQUEST_TIMEOUT_S, lambda s: self._client.bucket.get(key, timeout_s=s)
            )
            if isinstance(reply, Fetched):
                try:
                    return decode_post(self._store_id, reply.body)
                except Corrupt:
                    return None
            await retry.pause(first_s=0.01, longest_s=0.1)
        return None
