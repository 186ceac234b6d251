"""Which attachments the log still refers to."""

from collections.abc import Callable

from bucketlog.bucket.client import BucketClient, DamagedObject
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.segments import SegmentRef, oldest_attachment
from bucketlog.stored_log.rounds import read_segment
from bucketlog.tasks import run_each


async def unused_test(client: BucketClient, head: Head) -> Callable[[str], bool]:
    """For attachments. It is exact for those from before the history, which may hold erased values.

    A slow upload is named long before its round, so the oldest name in use may be older than they are.
    """
    index = head.index
    in_use = [oldest_attachment(head.frames), *(segment.oldest_attachment for segment in index.segments)]
    oldest = min([index.floor, *(round for round in in_use if round is not None)])
    exact_below = min(index.floor, index.history_round + 1)
    needed = {key for frame in head.frames for key in frame.attachment_keys()}

    async def add(ref: SegmentRef) -> None:
        frames = await read_segment(client, head.position.store_id, ref)
        needed.update(key for frame in frames for key in frame.attachment_keys())

    try:
        reaching = [
            ref for ref in index.segments if ref.oldest_attachment is not None and ref.oldest_attachment < exact_below
        ]
        await run_each(reaching, add)
    except DamagedObject:  # collecting is how that is got rid of
        exact_below = 0
    return lambda key: key not in needed and not names.named_from(key, max(oldest, exact_below))
