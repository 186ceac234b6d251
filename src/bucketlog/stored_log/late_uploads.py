"""A copy of some rounds that reaches the bucket late may put back what an erasure has deleted."""

from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.client import Action, BucketClient
from bucketlog.bucket.interface import Unknown
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HEADER_ROOM, Head, HeadBytes
from bucketlog.protocol.index import Index
from bucketlog.protocol.places import Closed
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.protocol.segments import SegmentRef, encode_segment

_PROMPT_S = 2.0  # an erasure leaves a round twice this long


async def spare_unsealed(client: BucketClient, head: Head) -> None:
    """One spare of them all. It is named for the chain's second half, since its maker's may hold fewer rounds.

    Others derive that name too, and an older release stores the same rounds as other bytes.
    """
    at, frames = head.position, head.unsealed()
    key = names.spare(at.lineage, at.round, at.chain[8:])
    await client.overwrite(key, encode_segment(key, at.store_id, frames)[1])
    await take_back_if_erased(client, key, frames)


async def copy_unsealed(client: BucketClient, head: Head, key: str) -> SegmentRef | None:
    """Store the rounds that no segment has yet as a new one. None if an erasure has overtaken it."""
    segment, data = encode_segment(key, head.position.store_id, frames := head.unsealed())
    await client.create(key, data)
    return None if await take_back_if_erased(client, key, frames) else segment


async def take_back_if_erased(client: BucketClient, key: str, frames: Sequence[Frame]) -> bool:
    """Deletes a new object that no index names, if its history was erased. True if it may be gone."""

    async def read_history_round() -> int | Unknown:
        reply = await client.get_start(names.HEAD, HEADER_ROOM)
        try:
            return reply if isinstance(reply, Unknown) else HeadBytes(reply.body).header.history_round
        except (Corrupt, Closed):
            return 0

    async def read_if_left_out() -> bool | Unknown:
        if isinstance(reply := await client.get(names.HEAD), Unknown):
            return reply
        try:
            return _is_left_out(frames[-1], HeadBytes(reply.body).whole().index)
        except (Corrupt, Closed):
            return True

    date = client.bucket.time() or client.time()  # the last reply's, which shows even a hidden pause
    is_erased = False
    if date - frames[-1].time > _PROMPT_S:
        with suppress(Unavailable):  # the next collection would
            history_round = await client.until_answered(Action.READ, "read head", read_history_round)
            is_recovered = history_round > frames[-1].round + RECOVERY_GAP // 2
            if is_recovered and await client.until_answered(Action.READ, "read head", read_if_left_out):
                return False
            is_erased = history_round >= frames[0].round
            if is_erased:
                await client.delete([key])
    return is_erased


def _is_left_out(frame: Frame, index: Index) -> bool:
    """By a recovery, with which the history still begins. This may then be the only copy of its writes."""
    recoveries = {each.commit: each.fork for each in index.lineages if each.fork and each.cause == "recover"}
    is_jumped_over = any(fork.commit < frame.commit < commit for commit, fork in recoveries.items())
    return is_jumped_over and index.snapshots[0].reset_commit in recoveries
