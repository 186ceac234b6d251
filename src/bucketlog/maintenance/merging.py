"""Replaces runs of segments with one each."""

from collections.abc import Sequence
from contextlib import suppress

from bucketlog.checkout import Checkout, Fence, read_segment
from bucketlog.errors import Conflict
from bucketlog.maintenance.tiers import plan_merges
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame, require_chained
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import MergeSegments
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.segments import SegmentRef, encode_segment
from bucketlog.tasks import in_lanes


async def merge_segments(checkout: Checkout, head: Head, fences: Sequence[Fence] = ()) -> None:
    """The edits go in together, so that they share a round."""
    edits = [await upload_merged(checkout, head, run) for run in plan_merges(head.index, checkout.env.tuning)]

    async def propose(edit: MergeSegments) -> None:
        with suppress(Conflict):  # someone else has merged or dropped them
            await checkout.commit(Request(edit=edit), fences)

    await in_lanes(edits, propose)


async def upload_merged(checkout: Checkout, head: Head, run: Sequence[SegmentRef]) -> MergeSegments:
    """Without any rounds from before the history."""
    env, store_id = checkout.env, checkout.store_id
    read: dict[str, list[Frame]] = {}

    async def download(ref: SegmentRef) -> None:
        read[ref.key] = await read_segment(checkout.client, store_id, ref)

    await in_lanes(run, download)
    frames = [frame for ref in run for frame in read[ref.key]]
    frames = [frame for frame in frames if frame.round > head.index.history_round] or frames
    key = names.new_object("segments", head.position, env.random)

    def encode() -> tuple[SegmentRef, bytes]:
        require_chained(frames)
        return encode_segment(key, store_id, frames)

    merged, data = await env.offload(encode)
    await checkout.client.create(key, data)
    return MergeSegments(merged)
