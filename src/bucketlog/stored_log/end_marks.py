"""An end mark takes the name of the spare after a log's last round, so that no write is saved on an old `head`.

A recovery stores it after its swap, which may have been held up while such a write was saved. So the mark decides
between them: a recovery claims its number, and so comes to count, only once the mark has that name.

No mark can stop a write on a `head` of which the recovery knew nothing. But that write has a spare. So the claim also
waits for a listing, made after the swap, that shows just the segments which the recovery had seen, and any late
copies of rounds that it keeps.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import Final

from xxhash import xxh3_64_digest

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import CREATE, Fetched
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMATS, PAYLOAD_AT, Kind, envelope_start, unwrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import OVERTAKEN, forward_in, is_end_mark, recovery_mark, stop_notice
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.stored_log.anchor import last_stated_round
from bucketlog.stored_log.recovery_claims import claim, claim_of, find_claim
from bucketlog.stored_log.trail import read_proven_rounds

PROMPT_SPARE_S: Final = 2.0  # a later spare is reported only on another read of `head`
LATE_SPARE_WAIT_S: Final = 1.25 * PROMPT_SPARE_S  # since clocks differ in rate
_KEYS_LISTED_IN_A_WAIT: Final = 2000  # of that length, on a slow link
_LISTINGS_AFTER_ITS_DATE: Final = 3  # by a recovery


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
    if not (fork := head.recovered_end) or await has_opened(client, head):
        return False
    lineage, has_news = head.index.lineages[-1], False
    if not (owner := await find_claim(client, lineage.number)) and lineage.segments_seen:
        await asyncio.sleep(LATE_SPARE_WAIT_S)
        has_news = await _has_news(client, head, fork, lineage.segments_seen)
        owner = await find_claim(client, lineage.number)  # once it counts, it adds segments of its own
    if owner:
        is_lost = owner != claim_of(head.position)
    elif not (is_lost := has_news):
        is_lost = head.needs_end_mark and (
            # One that loses a race deletes its snapshot.
            (not await client.listed(head.index.snapshots[-1].key) and bool(await client.listed(names.ANCHOR)))
            or await _has_other_end(client, fork, recovery_mark(head.position.round - 1))
            # The anchor is read last: a collection raises it before it deletes any spare.
            or await last_stated_round(client, fork.store_id, fork.round + RECOVERY_GAP) > fork.round
        )
    # A collection states the opening before it deletes that snapshot or mark.
    return is_lost and not await client.listed(names.opened(head.position.lineage))


async def _has_news(client: BucketClient, head: Head, fork: Position, seen: tuple[int, bytes]) -> bool:
    """Whether the segments may show a round that the recovery lacks. A stalled mover or sealer adds only old ones."""
    listed = {entry.key: entry.modified for entry in await client.whole_listing(names.LINEAGES)}
    # The dates only suggest which came late. The digest proves it.
    by_age = sorted(_segments_among(listed, fork), key=lambda key: (listed[key], key))
    early, late = by_age[: seen[0]], by_age[seen[0] :]
    return summary_of_segments(early, fork) != seen or (bool(late) and not await _are_kept(client, head, fork, late))


async def _are_kept(client: BucketClient, head: Head, fork: Position, segments: list[str]) -> bool:
    """True only if each is proven to hold nothing but rounds that lead to `fork`."""
    if any((names.round_of(key) or 0) > fork.round for key in segments):
        return False
    try:
        trail_has = await read_proven_rounds(client, head)
        for key in segments:
            frames = await client.read(key, partial(rounds_in, fork.store_id))
            if not (frames and (frames[-1].chain == fork.chain or trail_has(frames[-1].round, frames[-1].chain))):
                return False
    except (Corrupt, Unavailable):
        return False
    return True


def rounds_in(store_id: bytes, segment: bytes) -> list[Frame]:
    return [] if is_end_mark(segment) else decode_frames(unwrap(Kind.SEGMENT, store_id, segment))


def _segments_among(keys: Iterable[str], fork: Position) -> set[str]:
    return {key for key in keys if names.is_segment(key) and names.round_of(key)} - {names.spare_after(fork)}


def summary_of_segments(keys: Iterable[str], fork: Position) -> tuple[int, bytes]:
    """The number of the segments among those, and a digest of their names. The end mark after `fork` is left out."""
    segments = _segments_among(keys, fork)
    return len(segments), xxh3_64_digest("".join(sorted(segments)).encode())


async def has_opened(client: BucketClient, head: Head) -> bool:
    """By one try, so False proves nothing. Only a recovery that counts is stated to have opened."""
    at = head.position
    if not isinstance(reply := await client.get_start(names.opened(at.lineage), PAYLOAD_AT), Fetched):
        return False
    return reply.body.startswith(tuple(envelope_start(Kind.CENSUS, at.store_id, it) + at.lineage for it in FORMATS))


async def _has_other_end(client: BucketClient, last: Position, mark: bytes) -> bool:
    """Whether a round or another's mark has the name. A mark has no checksum, so the ETag is asked first."""
    entry = await client.listed(names.spare_after(last))
    return entry is not None and not is_etag_of(mark, entry.etag) and await read_end_mark(client, last) != mark


async def settle_recovery(client: BucketClient, head: Head, is_recovering: bool = False) -> bool:
    """If it is a recovery's, which may have been killed just after its swap, make it count. False if overtaken."""
    if not (fork := head.recovered_end):
        return True
    mark, number = recovery_mark(head.position.round - 1), head.index.lineages[-1].number
    owner = claim_of(head.position) if await has_opened(client, head) else await find_claim(client, number)
    seen = head.index.lineages[-1].segments_seen
    looks = 0 if is_recovering or not seen else seen[0] // _KEYS_LISTED_IN_A_WAIT
    # Its maker lists first, or a whole fleet would. But a command may not live that long, so the wait also has a date.
    abandoned_at = head.position.time + _LISTINGS_AFTER_ITS_DATE * (looks + 1) * LATE_SPARE_WAIT_S
    while not owner and (looks := looks - 1) >= 0 and client.time() < abandoned_at:
        await asyncio.sleep(LATE_SPARE_WAIT_S)
        owner = await find_claim(client, number)
    if owner not in (None, claim_of(head.position)):
        return not await is_overtaken(client, head)
    if head.needs_end_mark and not owner:
        await mark_end(client, fork, mark)
    else:  # one try, since the recovery may have done without that very object
        timeout_s = client.short_timeout_s(HEAD_TIMEOUT_S)
        await client.bucket.put(names.spare_after(fork), mark, replaces=CREATE, timeout_s=timeout_s)
    return bool(owner) or (not await is_overtaken(client, head) and await claim_number(client, head))


async def claim_number(client: BucketClient, head: Head) -> bool:
    """For a recovery's `head`. False if another has it."""
    number, own = head.index.lineages[-1].number, claim_of(head.position)
    return not number or await claim(client, number, own) == own


async def overtaken_notice(client: BucketClient, head: Head) -> bytes:
    """What replaces an overtaken recovery's `head`: the winner's forwarding address, if that went elsewhere."""
    with suppress(Missing):
        if (owner := await find_claim(client, head.index.lineages[-1].number)) and forward_in(owner):
            return owner
        fork = head.recovered_end if head.needs_end_mark else None  # or the mark may be from before this recovery
        if fork and forward_in(mark := await read_end_mark(client, fork)):
            return mark
    return stop_notice(head.position.round, OVERTAKEN)
