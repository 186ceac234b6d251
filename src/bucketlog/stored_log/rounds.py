"""Reads a run of rounds from the segments and frames that one version of `head` lists."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Collection, Iterator
from contextlib import aclosing, suppress
from functools import partial

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Corrupt, HistoryGone
from bucketlog.local.holding import Keep, spared_attachments
from bucketlog.local.tail import SPARED
from bucketlog.protocol.encoding import ENVELOPE_BYTES, PAYLOAD_AT
from bucketlog.protocol.frames import Frame, attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import SegmentRef, decode_run, decode_segment
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.tasks import run_each

Reader = BucketClient | SharedObjects

_READ_AHEAD_BYTES = 16 << 20
_READ_AHEAD_SEGMENTS = 16
_MOST_FOR_A_RANGE = 0.9  # of a segment. The whole is of more use to the machine's other checkouts
_BATCH_ATTACHED_BYTES = 8 << 20
_ATTACHMENTS_AT_ONCE = 32  # most are small, so a far checkout waits on round trips and not on its link


async def read_rounds(
    client: Reader,
    head: Head,
    after: int,
    through: int | None = None,
    *,
    after_bytes: int = 0,
    last_at: Position | None = None,
) -> AsyncGenerator[list[Frame], None]:
    """Non-empty batches of the rounds in (after, through], in order. Use it under `contextlib.aclosing`.

    `after_bytes` is the log's size at `after`, and `last_at` the position at `through`, if those are known.
    Raises `Missing` when a segment seems to be gone: start again from a newer head.
    """
    last = head.position.round if through is None else min(through, head.position.round)
    if after >= last:
        return
    first_inline = head.frames[0].round if head.frames else last + 1
    if after + 1 < min(head.index.first_round, first_inline):
        raise HistoryGone(f"The bucket no longer keeps round {after + 1} of the log.")
    last_sealed = min(last, first_inline - 1)
    wanted = deque(
        ref for ref in head.index.segments if max(ref.first_round, after + 1) <= min(ref.last_round, last_sealed)
    )
    starts = head.segment_starts() if after_bytes and wanted else {}

    async def read(ref: SegmentRef) -> list[Frame]:
        """A follower that is behind holds the start of its first segment, and `head` has the end of its last."""
        if starts and isinstance(client, SharedObjects):
            is_cut = ref.last_round >= first_inline and head.frames
            end = head.frames[0].start - starts[ref.key] if is_cut else ref.size - ENVELOPE_BYTES
            chain = head.frames[0].previous if is_cut else ref.last_chain
            if last_at and last_at.round <= min(ref.last_round, last_sealed):
                end, chain = last_at.log_bytes - starts[ref.key], last_at.chain
            span = range(PAYLOAD_AT + max(0, after_bytes - starts[ref.key]), PAYLOAD_AT + end)
            ends = max(after + 1, ref.first_round), chain
            if 0 < len(span) < ref.size * _MOST_FOR_A_RANGE - ENVELOPE_BYTES:
                with suppress(Corrupt):
                    return await client.read_range(ref.key, span, partial(decode_run, *ends))
        return await read_segment(client, head.position.store_id, ref)

    reading: deque[tuple[int, asyncio.Task[list[Frame]]]] = deque()
    try:
        while wanted or reading:
            while wanted and len(reading) < _READ_AHEAD_SEGMENTS and sum(n for n, _ in reading) < _READ_AHEAD_BYTES:
                ref = wanted.popleft()
                reading.append((ref.size, asyncio.create_task(read(ref))))
            frames = await reading.popleft()[1]
            yield [frame for frame in frames if after < frame.round <= last_sealed]
    finally:
        for _, task in reading:
            if not task.cancel() and not task.cancelled():
                task.exception()  # the first failure is already on its way to the caller
    if inline := [frame for frame in head.frames if after < frame.round <= last]:
        yield inline


async def list_rounds(client: Reader, head: Head, after: int, through: int) -> list[Frame]:
    """Like `read_rounds`, for as many as fit in memory."""
    async with aclosing(read_rounds(client, head, after, through)) as batches:
        return [frame async for frames in batches for frame in frames]


async def list_between(client: Reader, head: Head, start: Position, end: Position) -> list[Frame]:
    """Like `list_rounds`, but it may read only those bytes of a long segment."""
    rounds = read_rounds(client, head, start.round, end.round, after_bytes=start.log_bytes, last_at=end)
    async with aclosing(rounds) as batches:
        return [frame async for frames in batches for frame in frames]


async def read_segment(client: Reader, store_id: bytes, ref: SegmentRef) -> list[Frame]:
    return await client.read_of_log(ref.key, partial(decode_segment, ref, store_id))


async def read_attachments(
    client: Reader, store_id: bytes, frames: Collection[Frame], *, keep: Keep | None = None
) -> dict[str, bytes]:
    """The payloads that `Frame.changes` needs for these frames. A copy on demand is `SPARED` those outside `keep`."""
    decode = partial(attachment_payload, store_id)
    payloads = {key: SPARED for frame in frames for key in frame.attachment_keys()}

    async def read(key: str) -> None:
        payloads[key] = await client.read_of_log(key, decode)

    spared = spared_attachments(keep, frames)
    if wanted := [key for key in payloads if key not in spared]:
        await run_each(wanted, read, min(len(wanted), _ATTACHMENTS_AT_ONCE))
    return payloads


def split_after_attachments(frames: list[Frame]) -> Iterator[list[Frame]]:
    """Few attachments are in memory at a time. With one, a far checkout would fall ever further behind a busy log."""
    start = size = 0
    for end, frame in enumerate(frames, 1):
        for _, note in frame.commit_notes() if frame.has_attachments else ():
            if note.attachment:
                size += note.outline.size if note.outline else _BATCH_ATTACHED_BYTES
        if size >= _BATCH_ATTACHED_BYTES or end == len(frames):
            yield frames[start:end]
            start, size = end, 0
