"""Proves that a position is in the log with eight bytes, in place of the long segment that holds the next round."""

from contextlib import aclosing
from typing import Final

from bucketlog.bucket.client import Action, BucketClient, is_throttled
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import stamp, stamp_offset

_TRIES: Final = 6  # besides throttled ones, since a waking crowd must not turn to the segments
_THROTTLED_SHARE: Final = 0.5  # of its patience. MinIO answers 503 for ever for an object that has rotted


async def is_stamped(client: BucketClient, head: Head, held: Position) -> bool:
    """False proves nothing: the segment itself must tell."""
    round, tries_left = held.round + 1, _TRIES
    ref = next((ref for ref in head.index.segments if ref.first_round <= round <= ref.last_round), None)
    if not ref or ref.size < client.env.tuning.outlined_bytes or (head.frames and head.frames[0].round <= round):
        return False
    key, expected = names.outline_of(ref.key), stamp(ref, held.chain)
    throttled_until = client.env.now() + _THROTTLED_SHARE * client.patience_s

    async def attempt() -> bool | Unknown:
        nonlocal tries_left
        reply = await tries.next()
        if not (client.refusals.pace_s and is_throttled(reply)):
            tries_left -= 1
        elif client.env.now() > throttled_until:
            return False
        if isinstance(reply, Unknown) and tries_left and not (reply.may_be_missing or reply.status == 416):
            return reply
        return isinstance(reply, Fetched) and reply.body == expected

    async with aclosing(client.tries_at_range(key, stamp_offset(ref, round), len(expected))) as tries:
        return await client.until_answered(Action.READ, f"read {key}", attempt)
