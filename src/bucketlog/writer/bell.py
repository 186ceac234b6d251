"""The bell: one object that any writer overwrites with a copy of its post, to be heard without winning a race.

Reading it costs a twelfth of a listing, and brings the post itself. A ring may be overwritten unheard, so it is
only a short cut and a summons: the post is in the inbox too.
"""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import WHATEVER, Fetched, Hint, Stored, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Post, decode_post
from bucketlog.tasks import stop

_TIMEOUT_S = 1.0
_MOST_COPIED_BYTES = 32 << 10


class Bell:
    """Rings for this process's posts, and listens for those of others."""

    def __init__(self, client: BucketClient, store_id: bytes, on_ring: Callable[[], None] = lambda: None) -> None:
        self._client = client
        self._store_id = store_id
        self._on_ring = on_ring
        self._etag: str | None = None
        self._overhearing: asyncio.Task[object] | None = None
        self._has_listened = False
        self.last_ring: Post | None = None

    async def ring(self, post: Post, at: Position) -> Stored | Unknown:
        if len(body := post.encode(at)) > _MOST_COPIED_BYTES:
            body = replace(post, proposals=[], newer=[]).encode(at)
        bucket = self._client.bucket
        return await self._client.with_short_timeout(
            _TIMEOUT_S, lambda s: bucket.put(names.BELL, body, replaces=WHATEVER, timeout_s=s)
        )

    async def listen(self) -> Post | Unknown | None:
        """A ring that this process had not heard, if there is one."""
        bucket = self._client.bucket
        reply = await self._client.with_short_timeout(
            _TIMEOUT_S, lambda s: bucket.get(names.BELL, unless_etag=self._etag, timeout_s=s)
        )
        self._has_listened = True
        if isinstance(reply, Fetched) and reply.etag != self._etag:
            try:
                self.last_ring, self._etag = decode_post(self._store_id, reply.body), reply.etag
            except Corrupt as error:
                return Unknown(Hint.FAILED, str(error))
            self._on_ring()
            return self.last_ring
        return reply if isinstance(reply, Unknown) else None

    def unanswered(self, recent: RecentRounds, own_id: bytes) -> Post | None:
        """The last ring, if it is another's and these rounds show that its writer is still waiting."""
        ring = self.last_ring
        if ring is None or ring.writer == own_id or ring.expires <= self._client.time():
            return None
        if asked := [*ring.all_proposals(), *filter(None, [ring.turn])]:
            return ring if any(map(recent.proves_undecided, asked)) else None
        id, round = names.first_id_of_post(ring.key), names.round_of(ring.key)
        return ring if id and round and round >= recent.first_round and not recent.has_decided(id) else None

    def overhear(self) -> asyncio.Task[object]:
        """Listen once, while the caller gets on with its own requests."""
        if self._overhearing is None or self._overhearing.done():
            self._overhearing = asyncio.create_task(self.listen())
        return self._overhearing

    async def heard_once(self, timeout_s: float) -> None:
        """Wait a little for the first answer, if there has been none."""
        if not self._has_listened:
            await asyncio.wait([self.overhear()], timeout=timeout_s)

    async def close(self) -> None:
        await stop(self._overhearing)
