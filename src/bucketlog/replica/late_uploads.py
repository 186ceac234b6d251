"""A copy of some rounds that reaches the bucket late may put back what an erasure has deleted."""

from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.client import Action, BucketClient
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HEADER_ROOM, HeadBytes
from bucketlog.protocol.places import Closed
from bucketlog.replica.reader import HEAD_TIMEOUT_S

_PROMPT_S = 2.0  # an erasure leaves a round twice this long


async def get_start(client: BucketClient, key: str, length: int) -> Fetched | Unknown:
    reply = await client.with_short_timeout(
        HEAD_TIMEOUT_S, lambda timeout_s: client.bucket.get(key, length=length, timeout_s=timeout_s)
    )
    return reply if isinstance(reply, Fetched | Unknown) else Unknown(Hint.FAILED, "a 304 that was not asked for")


async def take_back_if_erased(client: BucketClient, key: str, frames: Sequence[Frame]) -> bool:
    """For an object that was just stored, and that no index names. True if it may be gone."""

    async def read_history_round() -> int | Unknown:
        reply = await get_start(client, names.HEAD, HEADER_ROOM)
        try:
            return reply if isinstance(reply, Unknown) else HeadBytes(reply.body).header.history_round
        except (Corrupt, Closed):
            return 0

    date = client.bucket.time() or client.time()  # the last reply's, which shows even a hidden pause
    is_erased = False
    if date - frames[-1].time > _PROMPT_S:
        with suppress(Unavailable):  # the next collection would
            is_erased = await client.until_answered(Action.READ, "read head", read_history_round) >= frames[0].round
            if is_erased:
                await client.delete([key])
    return is_erased
