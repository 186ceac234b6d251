"""Finds other writers' posts: it reads the bell, lists the inbox and fetches what it lists, while rounds go on."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Container
from contextlib import suppress
from typing import Literal

from bucketlog.bucket.client import BucketClient, Retry
from bucketlog.bucket.interface import Fetched, Hint, Page, Unknown
from bucketlog.errors import Error
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Post, decode_posts, unpack_post
from bucketlog.tasks import Children, Flag
from bucketlog.writer.inbox.cleaner import Cleaner
from bucketlog.writer.inbox.mailbox import seal_with
from bucketlog.writer.inbox.place import REQUEST_TIMEOUT_S, Inbox
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.vocabulary import Heard, InboxMode
from bucketlog.writer.policy.waiting_room import WaitingRoom

_FIRST_LOOKBACKS = 24, 4  # in rounds
_SHALLOW_LOOKBACK_S = 0.2
_DEEP_LISTING_EVERY = 8
_LISTINGS_A_BEAT = 4
_LONE_SWEEP_S = 0.4
_FALLBACK_RESTS_S = 0.5  # after the last post
_MOST_BELL_READS, _MOST_LISTINGS, _MOST_FETCHES = 10, 2, 128  # under way at once; listings for each shard
_FIRST_FETCHES = 16  # until a crowd is announced, which a hundred new connections would put off
_PAGE_KEYS, _LIST_ONCE_KEYS = 1000, 100
_UNLISTED_CROWD = 400  # a guess, when one listing does not reach the end
_FULL_ROOM = 2000  # proposals; fetching more would only hold up the round
_FETCH_TRIES = 10
_LEAST_STALL_S = 0.35
_KNOWN_POSTS = 50_000
_DEAF_READS = 3  # failures in a row: one damaged post proves nothing. A read that hangs counts as all of them
_EVIDENCE_S = 3.0  # older failures say nothing of the present

_Source = Literal["bell", "listing", "post"]


class _Shard:
    """Most posts arrive promptly, and a long listing is slow. So where listings can skip, few look far back."""

    def __init__(self, number: int, now: float, round: int, first_round: int) -> None:
        self.number = number
        # When each listing began, and the round then. The first ones look back over an earlier combiner's time.
        self.starts = deque((now - timing.LOOKBACK_S / 2, max(first_round, round - n)) for n in _FIRST_LOOKBACKS)
        self._listings = number - 1  # a small crowd's one shard is listed deeply first, and the rest in turn
        self.flying = 0
        self.listed_at = -math.inf
        self.rechecked_at = now  # for posts that should be gone

    def next_start(self, now: float, is_calm: bool) -> str:
        """A calm log's listings all look far back: they are short, and the next may be seconds away."""
        starts = self.starts
        while len(starts) > 1 and starts[1][0] <= now - timing.LOOKBACK_S:
            starts.popleft()
        self._listings += 1
        shallow = (round for at, round in reversed(starts) if at <= now - _SHALLOW_LOOKBACK_S)
        round = next(shallow, starts[0][1]) if self._listings % _DEEP_LISTING_EVERY and not is_calm else starts[0][1]
        return names.inbox_round(self.number, round)


class Listener:
    """One spell of listening. `recent` must be kept up with the log, so that decided posts are not fetched."""

    def __init__(
        self,
        client: BucketClient,
        inbox: Inbox,
        store_id: bytes,
        own_posts: Container[str],
        children: Children,
        arrived: Flag,
    ) -> None:
        self._client, self._inbox = client, inbox
        self._cleaner = Cleaner(inbox, self._is_finished, lambda: self.recent.last_round if self.recent else 0)
        self._env = client.env
        self._store_id = store_id
        self._own_posts = own_posts
        self._children = children
        self._arrived = arrived
        self.room = WaitingRoom()
        self.on_post: Callable[[Post], None] = lambda _: None
        self.recent: RecentRounds | None = None
        self.first_round = 0  # posts made at earlier ones are too old to look for
        self.is_fallback = False  # writers prefer another inbox, so this one is listed less while it has no posts
        self.is_listed = False  # as `timing.is_listed` says of the newest header
        self._inbox_mode = InboxMode.OFF
        self._is_putting_off = self._is_deputys = False
        self._crowd, self._name_key = 0, b""  # as `head` gives them
        self._listing_until = self._sharded_until = -math.inf
        self._shards: list[_Shard] = []
        self._sweep_at = self._listed_at = self._found_at = -math.inf
        self._listing_s = 0.0  # how long they have been taking
        self._unanswered_since = -math.inf
        self._known: dict[str, None] = {}
        self._unfetched: deque[str] = deque()
        self._bell_etags: deque[str] = deque(maxlen=_MOST_BELL_READS)  # replies may pass one another
        self._bell_reads = self._fetchers = self._unlisted = 0
        self._has_read: set[_Source] = set()
        self._failing: dict[_Source, tuple[float, int]] = {}  # when a read last failed, and how many in a row

    def listen(self, inbox_mode: InboxMode, info: CombinerInfo) -> None:
        """Writers post as `head` tells them to, and may go on doing so for a while after it has changed."""
        if inbox_mode is InboxMode.BELL:
            if not self._bell_reads:
                self._start_reading_the_bell()
            return
        if not self.is_serving:
            self._inbox.refused_share = info.refused_percent / 100
        self._is_deputys, self._cleaner.is_combiners = inbox_mode is InboxMode.STAND_BY, inbox_mode is InboxMode.SERVE
        inbox_mode = InboxMode.SERVE if self._is_deputys else inbox_mode
        now, self._inbox_mode, crowd = self._env.now(), inbox_mode, info.crowd
        self._name_key = info.name_key or self._name_key
        if not timing.is_calm(max(crowd, self._crowd)):
            self._listing_until = max(self._listing_until, now + _SHALLOW_LOOKBACK_S)
        if self.is_listed:
            self._listing_until = now + timing.FRESH_FOR_POST_S + _SHALLOW_LOOKBACK_S
        if timing.shards_for(max(crowd, self._crowd)) > 1:
            self._sharded_until = self._listing_until = now + timing.LOOKBACK_S
        self._crowd = crowd
        self._children.ensure(self._beat)
        if inbox_mode is InboxMode.SERVE:
            self._children.ensure(self._cleaner.run)
        self._start_fetching()

    def put_off_fetching(self, is_put_off: bool) -> None:
        """A racer that has lost has many rivals. If it wins, it takes the role, and fetches what was rung for then."""
        was_put_off, self._is_putting_off = self._is_putting_off, is_put_off and not self.is_serving
        if self._unfetched and self.recent and was_put_off:
            has_decided = self.recent.has_decided
            self._unfetched = deque(k for k in self._unfetched if not has_decided(names.first_id_of_post(k) or b""))
        if was_put_off and not self._is_putting_off:
            self._start_fetching()

    @property
    def has_news(self) -> bool:
        return not self.room.is_empty or bool(self._unfetched or self._fetchers)

    @property
    def is_serving(self) -> bool:
        return self._inbox_mode is not InboxMode.OFF

    @property
    def is_overhearing(self) -> bool:
        return self._bell_reads > 0 or (self._fetchers > 0 and not self.is_serving)

    @property
    def hears(self) -> bool:
        return "listing" in self._has_read and not self._is_deaf(self._env.now())

    def _is_deaf(self, now: float) -> bool:
        return any(now - at < _EVIDENCE_S and reads >= _DEAF_READS for at, reads in self._failing.values())

    def _stall(self, now: float) -> float:
        if not (self._listing_s and any(shard.flying for shard in self._shards)):
            return 0.0
        return (now - self._unanswered_since) / max(_LEAST_STALL_S, 4 * max(self._listing_s, self._client.latency_s))

    def heard(self, now: float, extra_s: float) -> Heard:
        room = self.room
        is_unread = ("bell" not in self._has_read and self._bell_reads > 0) or self._fetchers > 0
        if self.is_serving:
            is_unread = "listing" not in self._has_read or self._fetchers > 0
        unread = len(self._unfetched) + self._fetchers + self._unlisted * (self._inbox_mode is InboxMode.LIST_ONCE)
        return Heard(
            len(room) + len(self._unfetched) * self._is_putting_off,
            room.next_turn(),
            room.crowd(now, extra_s) + unread,
            room.last_post_at,
            room.lone_posts,
            is_unread,
            self._is_deaf(now),
            self._fetchers > 0,
            int(100 * room.carried_share),
            self._stall(now),
            room.volunteer(),
            room.blocked,
            round(100 * self._inbox.refused_share),
            room.starved_share,
        )

    async def _beat(self) -> None:
        """On a fixed beat, so that one slow reply hides nothing."""
        while True:
            is_calm = timing.is_calm(self._crowd)
            if is_calm and self._inbox_mode is InboxMode.SERVE and self._bell_reads < _MOST_BELL_READS:
                self._start_reading_the_bell()
            self._start_listing(not is_calm or self._env.now() < self._listing_until)
            is_rung = is_calm and not self.is_listed
            gap_s = timing.bell_gap_s(self.room.crowd(self._env.now(), 0) if is_rung else 0, self._env.tuning)
            await asyncio.sleep(4 * self._env.tuning.listen_gap_s if self._is_throttled() else gap_s)

    def _is_throttled(self) -> bool:
        return any(source != "post" and reads > 1 for source, (_, reads) in self._failing.items())

    def _note_read(self, source: _Source, began_at: float, succeeded: bool) -> None:
        now, (_, reads) = self._env.now(), self._failing.pop(source, (0, 0))
        if not succeeded:
            self._failing[source] = now, reads + (_DEAF_READS if now - began_at >= 0.9 * REQUEST_TIMEOUT_S else 1)
        if not (succeeded and self.is_serving and source in self._has_read):
            self._arrived.set()
        if succeeded or source == "bell":
            self._has_read.add(source)

    # The bell

    def _start_reading_the_bell(self) -> None:
        self._bell_reads += 1
        self._children.start(self._read_the_bell())

    async def _read_the_bell(self) -> None:
        began_at, etag = self._env.now(), self._bell_etags[-1] if self._bell_etags else None
        reply = await self._inbox.get(names.BELL, etag)
        self._bell_reads -= 1
        is_new = isinstance(reply, Fetched) and reply.etag not in self._bell_etags
        ring = next(iter(self._decode(reply)), None) if is_new and isinstance(reply, Fetched) else None
        # A damaged bell, or a missing one that the bucket calls denied, is mended by the ring of whoever gives way.
        is_sound = reply.hint is Hint.MISSING if isinstance(reply, Unknown) else bool(ring) == is_new
        self._note_read("bell", began_at, is_sound)
        if ring and isinstance(reply, Fetched):
            self._bell_etags.append(reply.etag)
            # Or it is likelier to have overwritten another ring.
            is_alone = ring.writer == self.room.last_writer and not self.room.blocked
            self._sweep_at = min(self._sweep_at, self._listed_at + _LONE_SWEEP_S * is_alone)
            if ring.entries and self._is_new(ring.key):  # as a recovery asks for a turn
                self._admit(ring)
            elif ring.expires > self._client.time():
                self._note_listed(ring.key)
                self._start_fetching()
            self._start_listing(False)

    # The inbox

    def _start_listing(self, is_due: bool) -> None:
        now = self._env.now()
        is_allowed = self._inbox_mode is InboxMode.SERVE or (
            self._inbox_mode is InboxMode.LIST_ONCE and not self._shards
        )
        if not (is_allowed and self.recent and (is_due or now >= self._sweep_at)):
            return
        if now - self._listed_at < self._env.tuning.listen_gap_s * 0.9:
            return
        round = self.recent.last_round
        self._shards = self._shards or [_Shard(n, now, round, self.first_round) for n in range(names.INBOX_SHARDS)]
        shards = self._shards if now < self._sharded_until else self._shards[:1]
        if not any(shard.flying for shard in self._shards):
            self._unanswered_since = now
        ready = [shard for shard in shards if shard.flying < _MOST_LISTINGS + timing.is_calm(self._crowd)]
        most = 1 if self.is_fallback and now > self._found_at + _FALLBACK_RESTS_S else _LISTINGS_A_BEAT
        for shard in sorted(ready, key=lambda shard: shard.listed_at)[:most]:
            shard.flying, shard.listed_at, self._sweep_at, self._listed_at = shard.flying + 1, now, math.inf, now
            self._children.start(self._list(shard, now, round))

    async def _list(self, shard: _Shard, began_at: float, round: int) -> None:
        prefix, token = names.inbox_shard(shard.number), None
        after = shard.next_start(began_at, timing.is_calm(self._crowd))
        while True:
            most = _PAGE_KEYS if self._inbox_mode is InboxMode.SERVE else _LIST_ONCE_KEYS
            if isinstance(page := await self._inbox.page(prefix, after, token, most), Unknown):
                self._inbox.note_failure("list the inbox", page)
                self._sweep_at = began_at
                break
            for key in [entry.key for entry in page.entries if entry.key[: names.POST_STEM] not in self._known]:
                self._note_listed(key, names.is_post_before(key, self.first_round))
            self._start_fetching()
            if not self._inbox.can_skip and began_at >= shard.rechecked_at + timing.LOOKBACK_S:
                shard.rechecked_at = began_at
                self._note_undeleted(page, shard.starts[0][1])
            if self._inbox_mode is not InboxMode.SERVE:  # it may have many rivals, so the rest waits until it has won
                is_full = sum(entry.key > after for entry in page.entries) >= _LIST_ONCE_KEYS
                # Combiners that each end after one round fill a page with decided posts, which are no crowd.
                few_wait = timing.is_calm(max(self._crowd, len(self.room) + len(self._unfetched) + self._fetchers))
                self._unlisted, self._sweep_at = _UNLISTED_CROWD * (is_full and not few_wait), began_at
                if not (is_full and few_wait):
                    break
            if page.next_token in (None, token):
                shard.starts.append((began_at, round))
                break
            token = page.next_token
        shard.flying, self._unanswered_since = shard.flying - 1, self._env.now()
        self._listing_s += (self._unanswered_since - began_at - self._listing_s) / (4 if self._listing_s else 1)
        self._note_read("listing", began_at, not isinstance(page, Unknown))

    def _note_undeleted(self, page: Page, before_round: int) -> None:
        """A post that was read from its ring may arrive after its delete, and a new combiner inherits some too."""
        for entry in page.entries:
            if names.is_post_before(entry.key, before_round) and self._is_finished(entry.key):
                self._cleaner.note(entry.key)

    def _is_new(self, key: str) -> bool:
        if (key := key[: names.POST_STEM]) in self._known:
            return False
        if len(self._known) >= _KNOWN_POSTS:
            self._known = dict.fromkeys(list(self._known)[_KNOWN_POSTS // 2 :])
        self._known[key] = None
        return True

    def _note_listed(self, key: str, is_stale: bool = False) -> None:
        if not (self._is_new(key) and (id := names.first_id_of_post(key))):
            return
        is_decided = self.recent and self.recent.has_decided(id) and not names.must_be_read(key)
        if is_stale or is_decided or key[: names.POST_STEM] in self._own_posts:
            self._cleaner.note(key)
        elif post := self._sealed_in(key):
            self._admit(post)
            self._cleaner.note(key)
        else:
            self._unfetched.append(key)

    def _is_finished(self, key: str) -> bool:
        """Whether a successor would pass over this post."""
        if not (recent := self.recent):
            return False
        is_decided = recent.has_decided(names.first_id_of_post(key) or b"")
        return is_decided or names.is_post_before(key, max(self.first_round, recent.first_round))

    def _sealed_in(self, key: str) -> Post | None:
        with suppress(Error):
            if self._name_key and len(key) > names.POST_STEM and (payload := seal_with(self._name_key).open(key)):
                return unpack_post(payload)
        return None

    def _start_fetching(self) -> None:
        """A claimant leaves a crowd's posts alone until it has won, since it may have many rivals."""
        if self._is_putting_off and not self.is_serving:
            return
        if self._inbox_mode is not InboxMode.SERVE:  # of those that were sent again and again, the newest will do
            self._unfetched = deque({names.first_id_of_post(key): key for key in self._unfetched}.values())
        if self._may_fetch() or timing.is_calm(self._crowd + len(self._unfetched)):
            most = _FIRST_FETCHES if timing.is_calm(self._crowd) else _MOST_FETCHES
            for _ in range(min(len(self._unfetched), most - self._fetchers)):
                self._fetchers += 1
                self._children.start(self._fetch_from(self._unfetched.popleft()))

    def _may_fetch(self) -> bool:
        return self._inbox_mode is InboxMode.SERVE and len(self.room) < _FULL_ROOM

    async def _fetch_from(self, key: str | None) -> None:
        while key:
            for place, post in enumerate(await self._fetch(key)):
                self._admit(post, is_carried=place > 0)
            self._cleaner.note(key)
            key = self._unfetched.popleft() if self._unfetched and self._may_fetch() else None
        self._fetchers -= 1
        if not (self._fetchers or self._is_deputys):
            self._arrived.set()

    async def _fetch(self, key: str) -> list[Post]:
        """Empty if it cannot be read. That stalls nobody else, and its writer will post again."""
        retry = Retry(self._env)
        while retry.failures < _FETCH_TRIES:
            began_at = self._env.now()
            reply = await self._inbox.get(key)
            posts = self._decode(reply) if isinstance(reply, Fetched) else []
            is_deleted = isinstance(reply, Unknown) and reply.may_be_missing and self._is_finished(key)
            self._note_read("post", began_at, bool(posts) or is_deleted)
            if isinstance(reply, Fetched) or is_deleted:
                return posts
            await retry.pause(first_s=0.01, longest_s=0.1)
        return []

    def _decode(self, reply: Fetched) -> list[Post]:
        try:
            return decode_posts(self._store_id, reply.body)
        except Error:
            return []

    def _admit(self, post: Post, is_carried: bool = False) -> None:
        if post.expires > self._client.time():
            self._found_at = self._env.now()
            self.room.admit(post, self._found_at, is_carried)
            self.on_post(post)
            if not self._is_deputys:
                self._arrived.set()
