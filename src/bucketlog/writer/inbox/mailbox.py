"""Sends a post: to the inbox, and in a calm log to the bell too.

The bell is one object that any writer overwrites with the name of its post. Reading it costs a twelfth of a listing.
A ring may be overwritten unheard, so it is only a short cut. It holds no record in the clear, since a server may apply
it seconds late, after an erasure.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, WHATEVER, Hint, Stored, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, intact_envelopes, pack
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Post, Turn
from bucketlog.replica.state import Known
from bucketlog.writer.call.pending import PendingWrites, SendGuard, Write
from bucketlog.writer.inbox.outbox import Outbox
from bucketlog.writer.inbox.place import Inbox
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.upload_delay import UploadDelay
from bucketlog.writer.policy.vocabulary import RequestResult

if TYPE_CHECKING:
    from bucketlog.protocol.sealed_names import Seal

_MOST_SEALED_BYTES = 690  # in base 64, with the rest of the name, within S3's 1,024 bytes
_TURN_LIFETIME_S = 3.0
_LONGEST_CARRY_S = 2.0  # later, a neighbour may have sent its write itself, and had the value erased


@lru_cache(maxsize=2)
def seal_with(key: bytes) -> "Seal":
    from bucketlog.protocol.sealed_names import Seal  # its library takes 15 ms to load

    return Seal(key)


class OutgoingPost:
    """One post. Making it marks its writes as sent, so do that with no wait after `PendingWrites.ready`."""

    def __init__(
        self,
        client: BucketClient,
        inbox: Inbox,
        pending: PendingWrites,
        writes: Sequence[Write],
        known: Known,
        header: HeadHeader,
        writer: bytes,
        large_round_s: float,
        name_key: bytes,
        wants_answer: bool,
        is_staying: bool,
        lacks_cores: bool,
        round_gap_s: float,
        endpoints: tuple[str, ...],
    ) -> None:
        self._inbox, self._env = inbox, client.env
        self._made_at, self._send_by = client.env.now(), math.inf
        at, crowd, now = header.position, header.combining.crowd, client.env.now()
        posted = [write for write in writes if not write.is_large]
        post = Post(writer, 0.0, [pending.posted(write, at) for write in posted], wants_answer=wants_answer)
        post.lacks_cores = lacks_cores
        is_near = not timing.is_clearly_nearer(header.combining.distance_ms / 1000, round(1000 * client.distance_s))
        post.can_deputise, post.endpoints = is_staying and is_near and not wants_answer, endpoints
        if large_write := next((write for write in writes if write.is_large), None):
            turn_s = timing.turn_s(client.distance_s, client.latency_s, large_round_s)
            seen = large_write.seen or at
            post.entries.append(
                Turn(large_write.id, seen.round, seen.chain, min(LONGEST_WAIT_MS, round(1000 * turn_s)))
            )
        # The combiner dates its rounds by the clock that it expires posts by, which may not have gone back with ours.
        post.expires = max(client.time(), at.time + now - known.advanced_at)
        post.expires += client.env.tuning.proposal_lifetime_s if posted else _TURN_LIFETIME_S + 4 * client.latency_s
        # Named for the round that the log may have reached on its arrival, so that listings need not look far back.
        upload_s = timing.WINDOW_S * (sum(write.size for write in posted) > timing.BULKY_BYTES)
        late_s = min(timing.LOOKBACK_S, now - known.confirmed_at + client.distance_s) + upload_s
        ahead = int((late_s + (round_gap_s - timing.ROUND_S) / 2) / round_gap_s)
        # A post is left unread once the write in its name is decided, as one that was sent before may already be.
        named = next((entry for entry, write in zip(post.entries, posted, strict=False) if write.sends == 1), None)
        first_id, shards = (named or post.entries[0]).id, timing.shards_for(crowd)
        # The answer to one that is decided may have been lost.
        key = self.key = names.new_post(at.round + ahead, first_id, shards, client.env.random, wants_answer)
        if name_key and len(payload := pack(post)) < _MOST_SEALED_BYTES - len(inbox.url.encode()):
            key = seal_with(name_key).name(key, payload)
        self.is_name_refused = False
        self._puts = [(key, body := post.encode(at), CREATE)]
        self.is_bulky = len(body) > timing.BULKY_BYTES
        if timing.is_calm(crowd) and not timing.is_listed(header):
            ring = replace(post, key=key, entries=[])
            self._puts.insert(0, (names.BELL, ring.encode(at), WHATEVER))
        self.send_guard = SendGuard(posted, None)

    def leave_in(self, outbox: Outbox) -> bool:
        """False if it must still be sent."""
        return outbox.leave(self._puts[-1][1])

    async def gather_from(self, outbox: Outbox, seconds: float) -> int:
        """Take along the posts that neighbours leave in that time, and count them. The outbox must be open."""
        try:
            await asyncio.sleep(seconds)
        finally:
            carried = outbox.collect()
        if carried:
            self._puts[-1] = self.key, self._puts[-1][1] + carried, CREATE  # a sealed name would hide them
            self._send_by = self._made_at + _LONGEST_CARRY_S
        return len(intact_envelopes(Kind.POST, carried))

    async def send(self, delay: UploadDelay, on_uploaded: Callable[[], object]) -> RequestResult:
        """`on_uploaded` is called once a bulky post is stored."""
        if self.is_bulky or len(self._puts) == 1:  # a bulky post would arrive long after its ring
            put = partial(self._put, *self._puts[-1])
            posted = await (delay.timing(put) if self.is_bulky else put())
            if isinstance(posted, Stored) and self.is_bulky:
                on_uploaded()
            replies = [*[await self._put(*ring) for ring in self._puts[:-1]], posted]
        else:
            replies = await asyncio.gather(*(self._put(*put) for put in self._puts))
        *rung, posted = replies
        if all(isinstance(reply, Unknown) and reply.hint is Hint.UNSENT for reply in replies):
            self.send_guard.undo()
        if isinstance(posted, Unknown):
            self._inbox.note_failure("post to the inbox", posted)
            self.is_name_refused = posted.status in (400, 414)
            return RequestResult.CONTENDED if posted.hint is Hint.THROTTLED else RequestResult.FAILED
        return (
            RequestResult.FAILED
            if any(isinstance(r, Unknown) and r.hint is Hint.FAILED for r in rung)
            else RequestResult.DONE
        )

    async def _put(self, key: str, body: bytes, replaces: str, delay_s: float = 0.0) -> Stored | Unknown:
        return await self._inbox.put(key, body, replaces, self._may_send, delay_s)

    def _may_send(self) -> bool:
        return self._env.now() < self._send_by and self.send_guard.may_send()
