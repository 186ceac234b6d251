"""An end mark takes the name of the spare after a log's last round, so that no write is saved on an old `head`.

A recovery stores it after its swap, which may have been held up while such a write was saved. So the mark decides
between them: a recovery's round counts only once the mark has that name, or the recovery has said that it opened.
"""

from contextlib import suppress
from typing import Final

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import CREATE, Fetched
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, unpack, unwrap
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import OVERTAKEN, forward_in, is_end_mark, recovery_mark, stop_notice
from bucketlog.protocol.position import RECOVERY_GAP, Origin, Position
from bucketlog.stored_log.anchor import Reached, last_stated_round, read_anchor

PROMPT_SPARE_S: Final = 2.0  # a later spare is reported only on another read of `head`
LATE_SPARE_WAIT_S: Final = 1.25 * PROMPT_SPARE_S  # since clocks differ in rate


async def mark_end(client: BucketClient, last: Position, mark: bytes) -> bool:
    """Once `head` is replaced. When it returns, a saved round that follows `last` has its spare, or never will.

    True if something else has the name.
    """
    return bool(await client.swap(names.spare_after(last), mark, CREATE))


async def read_end_mark(client: BucketClient, last: Position) -> bytes:
    """Once its name is taken. Empty if that is by a round, or by an object that has rotted."""

    def as_mark(data: bytes) -> bytes:
        """Raises `Corrupt` if it is neither that nor a round, so that a garbled reply is read again."""
        if is_end_mark(data):
            return data
        unwrap(Kind.SEGMENT, last.store_id, data)
        return b""

    try:
        return await client.read(names.spare_after(last), as_mark)
    except DamagedObject:
        return b""


async def has_round_after(client: BucketClient, last: Position) -> bool:
    return bool(await client.listed(names.spare_after(last))) and not await read_end_mark(client, last)


async def is_overtaken(client: BucketClient, head: Head) -> bool:
    """Whether it is a recovery's, and the log may have gone on without that. It only reads."""
    if not (fork := head.recovered_end):
        return False
    opened = names.opened(head.position.lineage)
    if not head.needs_end_mark:
        return await _has_anchor_moved(client, head, fork) and not await client.listed(opened)
    # One that loses a race deletes its snapshot. That is looked for first: a collection states the opening before.
    is_withdrawn = not await client.listed(head.index.snapshots[-1].key) and bool(await client.listed(names.ANCHOR))
    return not await client.listed(opened) and (
        is_withdrawn
        or await _has_other_end(client, fork, recovery_mark(head.position.round - 1))
        # The anchor is read last: a collection raises it before it deletes any spare.
        or await last_stated_round(client, fork.store_id, fork.round + RECOVERY_GAP) > fork.round
        or await _has_anchor_moved(client, head, fork)
    )


async def _has_other_end(client: BucketClient, last: Position, mark: bytes) -> bool:
    """Whether a round or another's mark has the name. A mark has no checksum, so the ETag is asked first."""
    entry = await client.listed(names.spare_after(last))
    return entry is not None and not is_etag_of(mark, entry.etag) and await read_end_mark(client, last) != mark


async def _has_anchor_moved(client: BucketClient, head: Head, fork: Position) -> bool:
    """Since that recovery began. No write is saved after another, wherever that forked, until the anchor has."""
    stated = await read_anchor(client, fork.store_id)
    if not stated or stated.round <= fork.round or stated.home_id == Reached.by(head).home_id:
        return False
    key = names.origin(head.position.lineage)
    try:
        origin = await client.read(key, lambda data: unpack(unwrap(Kind.CENSUS, fork.store_id, data), Origin))
    except (Missing, DamagedObject):
        return head.format >= 3  # older ones have no origin
    return origin.anchor_round not in (None, stated.round)


async def settle_recovery(client: BucketClient, head: Head) -> bool:
    """If it is a recovery's, which may have been killed just after its swap, store the mark. False if overtaken."""
    if not (fork := head.recovered_end):
        return True
    at = head.position
    key, mark = names.spare_after(fork), recovery_mark(at.round - 1)
    if head.needs_end_mark and not isinstance(await client.get_start(names.opened(at.lineage), 1), Fetched):
        await mark_end(client, fork, mark)
        return not await is_overtaken(client, head)
    # One try, since the recovery may have done without that very object.
    await client.bucket.put(key, mark, replaces=CREATE, timeout_s=client.short_timeout_s(HEAD_TIMEOUT_S))
    return head.needs_end_mark or not await is_overtaken(client, head)


async def overtaken_notice(client: BucketClient, head: Head) -> bytes:
    """What replaces an overtaken recovery's `head`: the winner's forwarding address, if that went elsewhere."""
    if (fork := head.recovered_end) and head.needs_end_mark:  # or the mark may be from before this recovery
        with suppress(Missing):
            if forward_in(mark := await read_end_mark(client, fork)):
                return mark
    return stop_notice(head.position.round, OVERTAKEN)
