"""The steps by which collection lets go of the oldest rounds: every byte of their records, and nothing else."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress

from bucketlog.bucket.client import Missing
from bucketlog.checkout import Checkout, Stretch, extend_trail
from bucketlog.errors import Conflict, Corrupt
from bucketlog.history.reading import rounds_backwards
from bucketlog.maintenance.merging import upload_merged
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Request


async def leave_trail(checkout: Checkout, head: Head, through: int) -> None:
    """As far back as the rounds can be read, since dropping history is also how damage is got rid of."""
    chains: list[bytes] = []
    with suppress(Missing, Corrupt):
        async with aclosing(rounds_backwards(checkout, head, 0, through)) as frames:
            async for frame in frames:
                chains[-1:] = frame.chain, frame.previous
    if chains:
        await extend_trail(checkout.client, checkout.store_id, Stretch.ending_at(through, chains[::-1]))


async def let_followers_pass(checkout: Checkout, head: Head, through: int) -> None:
    """Writers and watchers may still be on their way to rounds that were made moments ago."""
    recent_s = checkout.env.tuning.inline_recent_s + head.index.poll_s - 1
    if times := [frame.time for frame in head.frames if frame.round <= through]:
        await asyncio.sleep(min(recent_s, times[-1] + recent_s - checkout.client.time()))


async def cut_oldest_segment(checkout: Checkout, commit: Callable[[Request], Awaitable[None]]) -> bool:
    """Replace it if it reaches back past the history. False if there was no need, or it is left for next time."""
    head = await checkout.head()
    if head.index.first_round > head.index.history_round or not head.index.segments:
        return False
    with suppress(Missing, Corrupt, Conflict):
        await commit(Request(edit=await upload_merged(checkout, head, head.index.segments[:1])))
        return True
    return False
