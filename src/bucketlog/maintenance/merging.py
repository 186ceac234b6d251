"""Replaces runs of segments with one each, so that `head` stays small and any catch-up takes few requests.

A segment may be a few times as large as all the log after it. So whoever needs part of one is far enough behind
that downloading all of it wastes little, and the number of segments grows only with the logarithm of the distance.
"""

from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame, require_chained
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, MergeSegments
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.segments import SegmentRef, encode_outline, encode_segment
from bucketlog.stored_log.rounds import read_segment
from bucketlog.tasks import run_each
from bucketlog.tuning import Tuning

_SIZE_PER_DEPTH = 4
_FULL_SEGMENTS = 128  # beyond this many, segments grow larger instead
_LARGEST_GROWTH = 8


def plan_merges(index: Index, tuning: Tuning, is_crowded: bool = False) -> list[list[SegmentRef]]:
    """Runs of segments to merge, newest first. None crosses a snapshot, where restores start and history ends."""
    total_bytes = sum(segment.size for segment in index.segments)
    most_bytes = tuning.merge_most_bytes
    most_bytes = min(max(most_bytes, total_bytes // _FULL_SEGMENTS), most_bytes * _LARGEST_GROWTH)
    most_bytes //= _SIZE_PER_DEPTH if is_crowded else 1  # so that they are merged again, and outlined then
    barriers = [snapshot.position.round for snapshot in index.snapshots]
    runs: list[list[SegmentRef]] = []
    depth_bytes = room_bytes = 0
    for segment in reversed(index.segments):
        crosses = bool(barriers) and segment.last_round <= barriers[-1]
        while barriers and segment.last_round <= barriers[-1]:
            barriers.pop()
        if crosses or not runs or segment.size > room_bytes:
            runs.append([])
            room_bytes = min(most_bytes, max(tuning.merge_least_bytes, depth_bytes * _SIZE_PER_DEPTH))
        runs[-1].insert(0, segment)
        room_bytes -= segment.size
        depth_bytes += segment.size
    return [run for run in runs if len(run) > 1]


async def merge_segments(checkout: Checkout, head: Head, fences: Sequence[Fence] = ()) -> None:
    """The edits go in together, so that they share a round."""
    is_crowded = head.header().is_crowded(checkout.clock.time(), checkout.env.tuning)
    runs = plan_merges(head.index, checkout.env.tuning, is_crowded)
    edits: list[MergeSegments] = []

    async def discard(edit: MergeSegments) -> None:
        """It may have been uploaded after an erasure's last listing."""
        with suppress(Unavailable):  # the next collection takes it
            await checkout.client.delete([edit.merged.key, names.outline_of(edit.merged.key)])

    async def propose(edit: MergeSegments) -> None:
        try:
            await checkout.commit(Request(edit=edit), fences)
        except Conflict:  # someone else has merged or dropped them
            await discard(edit)

    try:
        for run in runs:
            edits.append(await upload_merged(checkout.client, head, run, is_crowded))
    except Missing:
        await run_each(edits, discard)
        raise
    await run_each(edits, propose)


async def upload_merged(
    client: BucketClient, head: Head, run: Sequence[SegmentRef], is_crowded: bool = False
) -> MergeSegments:
    """Uploads a run of segments as one, without any rounds from before the history."""
    env, store_id = client.env, head.position.store_id
    read: dict[str, list[Frame]] = {}

    async def download(ref: SegmentRef) -> None:
        read[ref.key] = await read_segment(client, store_id, ref)

    await run_each(run, download)
    frames = [frame for ref in run for frame in read[ref.key]]
    frames = [frame for frame in frames if frame.round > head.index.history_round] or frames
    key = names.new_object("segments", head.position, env.random)

    def encode() -> tuple[SegmentRef, bytes]:
        require_chained(frames)
        return encode_segment(key, store_id, frames)

    merged, data = await env.offload(encode)
    await client.create(key, data)
    if merged.size >= env.tuning.outlined_bytes:
        # To outline the keys it decodes every record, which would hold up the combiner of a crowd.
        outline = await env.offload(lambda: encode_outline(merged, store_id, frames, only_stamps=is_crowded))
        await client.create(names.outline_of(key), outline)
    return MergeSegments(merged)
