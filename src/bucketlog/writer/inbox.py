"""The combiner's side of the inbox: hears the bell, lists the shards and fetches posts, while rounds are swapped."""

import asyncio
import math
from collections import deque
from functools import partial

from bucketlog.bucket.client import BucketClient, Retry
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Post, Proposal, decode_post
from bucketlog.tasks import Signal, stop
from bucketlog.writer.bell import Bell
from bucketlog.writer.pacing import HEAVY_CROWD, LOOKBACK_S, crowd_delay_s, is_bell_in_use, shards_for, verdict_delay_s

_FIRST_LOOKBACKS_ROUNDS = 24, 4
_SHALLOW_LOOKBACK_S = 0.3
_DEEP_LISTING_EVERY = 8
_LANES_PER_SHARD = 2
_CROWD_MEMORY_SLACK_S = 0.25
_REQUEST_TIMEOUT_S = 1.0
_FETCH_TRIES = 10
_MOST_FETCHES = 200
_KNOWN_POSTS = 50_000
_LEAST_GAP_S = 0.03  # on a store much quicker than S3, asking flat out would only burn a core
_SWEEPS_PER_S, _SAVED_SWEEPS = 2.0, 4.0  # listings for the posts whose rings were overwritten


class _Shard:
    """Posts sort by round. Most arrive promptly, and a long listing is slow, so few listings look far back."""

    def __init__(self, number: int, now: float, round: int) -> None:
        self.number = number
        # When each listing began, and the round then. The first ones look back over an earlier combiner's time.
        self._starts = deque((now - LOOKBACK_S / 2, max(0, round - back)) for back in _FIRST_LOOKBACKS_ROUNDS)
        self._listings = 2 * number - 1  # a small crowd's one shard is listed deeply first

    def next_start(self, now: float) -> str:
        starts = self._starts
        while len(starts) > 1 and starts[1][0] <= now - LOOKBACK_S:
            starts.popleft()
        self._listings += 1
        shallow = (round for at, round in reversed(starts) if at <= now - _SHALLOW_LOOKBACK_S)
        round = next(shallow, starts[0][1]) if self._listings % _DEEP_LISTING_EVERY else starts[0][1]
        return names.inbox_round(self.number, round)

    def note_listing(self, began_at: float, round: int) -> None:
        self._starts.append((began_at, round))


class Inbox:
    """Other writers' proposals, from when they are found until a round decides them."""

    def __init__(
        self, client: BucketClient, bell: Bell, store_id: bytes, recent: RecentRounds, arrived: Signal
    ) -> None:
        self._client = client
        self._env = client.env
        self._bell = bell
        self._store_id = store_id
        self._arrived = arrived
        self.recent = recent
        self.last_post_at = self._env.now()
        self._has_listed = False
        self._most_fetches = _MOST_FETCHES
        self._waiting: dict[bytes, tuple[Proposal, Post]] = {}
        self._turns: dict[bytes, Post] = {}  # by writer, in the order of asking
        self._heard_at: dict[bytes, float] = {}  # by writer, least recent first
        self._known: dict[str, None] = {}
        self._unfetched: deque[str] = deque()
        self._fetchers: dict[asyncio.Task[None], None] = {}
        self._shards = [_Shard(number, self._env.now(), recent.last_round) for number in range(names.INBOX_SHARDS)]
        self._info = CombinerInfo()
        self._listing_until = self._sharded_until = self._swept_at = -math.inf
        self._is_sweep_due = True
        self._wanted = Signal()
        self._tasks = [asyncio.create_task(self._list(lane)) for lane in range(_LANES_PER_SHARD * names.INBOX_SHARDS)]
        self._tasks.append(asyncio.create_task(self._hear_the_bell()))

    def expect(self, info: CombinerInfo) -> None:
        """Writers post as `head` tells them to, and may go on doing so for a while after it has changed."""
        now, before, self._info = self._env.now(), self._info, info
        if not is_bell_in_use(before):
            self._listing_until = now + _SHALLOW_LOOKBACK_S
        if shards_for(info.crowd) > 1:
            self._sharded_until = self._listing_until = now + LOOKBACK_S
        self._wanted.notify()

    def proposals(self) -> list[Proposal]:
        """Those that can still be decided. Expiry is checked at the last moment: this process may have been paused."""
        now, recent = self._client.time(), self.recent
        self._waiting = {
            id: (proposal, post)
            for id, (proposal, post) in self._waiting.items()
            if post.expires > now and (recent.proves_undecided(proposal) or proposal.seen_round > recent.last_round)
        }
        return [proposal for proposal, _ in self._waiting.values()]

    def forget(self, proposals: list[Proposal]) -> None:
        for proposal in proposals:
            if proposal.id in self._waiting and self._waiting[proposal.id][0] is proposal:
                del self._waiting[proposal.id]

    def next_turn(self) -> Post | None:
        """The oldest request for a turn that is still wanted."""
        now = self._client.time()
        self._turns = {
            writer: post
            for writer, post in self._turns.items()
            if post.expires > now and post.turn and self.recent.proves_undecided(post.turn)
        }
        return next(iter(self._turns.values()), None)

    def note_turn_given(self, writer: bytes) -> None:
        self._turns.pop(writer, None)

    def nearest_waiting_writer(self) -> Post | None:
        return min((post for _, post in self._waiting.values()), key=lambda post: post.distance_ms, default=None)

    def note_writer(self, writer: bytes) -> None:
        self._heard_at.pop(writer, None)
        self._heard_at[writer] = self._env.now()

    def crowd(self, extra_s: float = 0) -> int:
        """The writers heard from within the time that one of them takes to post again."""
        since = (
            self._env.now()
            - max(crowd_delay_s(len(self._heard_at)), verdict_delay_s(len(self._heard_at)))
            - _CROWD_MEMORY_SLACK_S
            - extra_s
        )
        while self._heard_at and self._heard_at[writer := next(iter(self._heard_at))] < since:
            del self._heard_at[writer]
        return len(self._heard_at) + len(self._unfetched)

    async def read_once(self, timeout_s: float) -> None:
        """Wait until it has listed, and fetched what it found, which it does only for a small crowd."""
        self._most_fetches = 0
        give_up_at = self._env.now() + timeout_s
        while not self._has_listed and self._env.now() < give_up_at:
            await self._arrived.wait(_LEAST_GAP_S)
        self._unfetched = deque({names.first_id_of_post(key): key for key in self._unfetched}.values())  # the newest
        if len(self._unfetched) < HEAVY_CROWD:
            for _ in self._unfetched:
                self._start_fetching()
        while self._fetchers and self._env.now() < give_up_at:
            await self._arrived.wait(_LEAST_GAP_S)

    @property
    def has_work(self) -> bool:
        return bool(self._waiting or self._turns)

    def hear(self, ring: Post) -> None:
        if ring.all_proposals() or not ring.key:
            if self._is_new(ring.key) or not ring.key:
                self._take(ring)
        else:
            self._note_listed(ring.key)

    async def close(self) -> None:
        await stop(*self._tasks, *self._fetchers)

    async def _hear_the_bell(self) -> None:
        if self._bell.last_ring:
            self.hear(self._bell.last_ring)
        while True:
            began_at, ring = self._env.now(), await self._bell.listen()
            if isinstance(ring, Post):
                self.hear(ring)
                self._is_sweep_due = True
                self._wanted.notify()
            gap_s = _LEAST_GAP_S * (1 if is_bell_in_use(self._info) and not isinstance(ring, Unknown) else 3)
            await asyncio.sleep(began_at + gap_s - self._env.now())

    async def _list(self, lane: int) -> None:
        """Two lanes take turns at each shard that writers are using."""
        retry = Retry(self._env)
        while True:
            began_at, began_round = self._env.now(), self.recent.last_round
            is_sharded = began_at < self._sharded_until
            is_busy = self._info.combiner or began_at < self._listing_until
            if not (is_sharded or (is_busy and lane < _LANES_PER_SHARD)):
                if lane or not self._is_sweep_due:
                    await self._wanted.wait()
                    continue
                self._swept_at = max(self._swept_at, began_at - _SAVED_SWEEPS / _SWEEPS_PER_S)
                if (wait_s := self._swept_at + 1 / _SWEEPS_PER_S - began_at) > 0:
                    await self._wanted.wait(wait_s)
                    continue
                self._swept_at += 1 / _SWEEPS_PER_S
            shard, self._is_sweep_due = self._shards[lane // _LANES_PER_SHARD], False
            if await self._list_once(shard, shard.next_start(began_at)):
                retry.reset()
                shard.note_listing(began_at, began_round)
                self._has_listed = True
                await asyncio.sleep(began_at + _LEAST_GAP_S - self._env.now())
            else:
                self._is_sweep_due = True
                await retry.pause(first_s=0.01, longest_s=0.5)

    async def _list_once(self, shard: _Shard, after: str) -> bool:
        prefix, token = names.inbox_shard(shard.number), None
        while True:
            ask = partial(self._client.page, prefix, after, token)
            if isinstance(page := await self._client.with_short_timeout(_REQUEST_TIMEOUT_S, ask), Unknown):
                self._client.note_failure("list the inbox", page)
                return False
            for key in [entry.key for entry in page.entries if entry.key not in self._known]:
                self._note_listed(key)
            if (token := page.next_token) is None:
                return True

    def _is_new(self, key: str) -> bool:
        if key in self._known:
            return False
        if len(self._known) >= _KNOWN_POSTS:
            self._known = dict.fromkeys(list(self._known)[_KNOWN_POSTS // 2 :])
        self._known[key] = None
        return True

    def _note_listed(self, key: str) -> None:
        if self._is_new(key) and (id := names.first_id_of_post(key)) and not self.recent.has_decided(id):
            self._unfetched.append(key)
            if len(self._fetchers) < self._most_fetches:
                self._start_fetching()

    def _start_fetching(self) -> None:
        self._fetchers[task := asyncio.create_task(self._fetch_all())] = None
        task.add_done_callback(self._fetchers.pop)

    async def _fetch_all(self) -> None:
        while self._unfetched:
            if post := await self._fetch(self._unfetched.popleft()):
                self._take(post)

    async def _fetch(self, key: str) -> Post | None:
        """None if it cannot be read. That stalls nobody else, and its writer will post again."""
        bucket, retry = self._client.bucket, Retry(self._env)
        while retry.failures < _FETCH_TRIES:
            reply = await self._client.with_short_timeout(_REQUEST_TIMEOUT_S, lambda s: bucket.get(key, timeout_s=s))
            if isinstance(reply, Fetched):
                try:
                    return decode_post(self._store_id, reply.body)
                except Corrupt:
                    return None
            await retry.pause(first_s=0.01, longest_s=0.1)
        return None

    def _take(self, post: Post) -> None:
        if post.expires > self._client.time():
            self._waiting.update((proposal.id, (proposal, post)) for proposal in post.all_proposals())
            if post.turn:
                self._turns[post.writer] = post
            self.note_writer(post.writer)
            self.last_post_at = self._env.now()
            self._arrived.notify()
