"""A versioned bucket still holds the `head` that was deleted or overwritten, with rounds that may have no spare."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import Action, BucketClient, garbled
from bucketlog.bucket.interface import Unknown, Version
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import OVERTAKEN, STOP_NOTICE, is_reservation
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.recovery.head_status import HeadStatus, sound_head
from bucketlog.recovery.waivers import Waivers
from bucketlog.stored_log.end_marks import is_overtaken
from bucketlog.stored_log.trail import read_collected_rounds


def may_hide_a_lost_head(found: HeadStatus, held: Position) -> bool:
    """If it is missing or damaged, or a recovery's work, since that may have landed on a `head` which it never saw."""
    if found.forward:
        return found.forward.round >= held.round + RECOVERY_GAP
    if found.is_backup:
        return found.head is None  # `recover --to` reserves a place so
    return found.is_missing or not found.body.startswith(STOP_NOTICE) or OVERTAKEN.encode() in found.body


async def last_replaced_head(client: BucketClient, store_id: bytes, history_round: int, waivers: Waivers) -> bytes:
    """The newest old version that is sound, if it is this store's and no collection has passed it. Otherwise empty.

    Those before it are never read: they add only what the store has erased, or has gone on without. What a recovery
    stored before it failed does not count as a version.
    """
    body = b""
    async with aclosing(_old_versions(client, waivers)) as versions:
        async for version in versions:
            with waivers.needing(client, f"{names.HEAD}@{version.id}"):
                found = await _read(client, version)
                if found and not await _is_of_a_failed_recovery(client, found):
                    body = found
                    break
    if kind_of(body) != Kind.FRONT or (at := HeadBytes(body).header.position).store_id != store_id:
        return b""
    with waivers.needing(client, names.TRAIL):
        history_round = max([history_round, *await read_collected_rounds(client, store_id)])
    return body if at.round > history_round else b""


async def _old_versions(client: BucketClient, waivers: Waivers) -> AsyncGenerator[Version]:
    """Newest first."""
    after, what = "", f"list the old versions of {client.bucket.url}/head, which takes s3:ListBucketVersions"
    while True:
        ask = partial(client.bucket.old_versions, names.HEAD, after=after, timeout_s=client.request_timeout_s)
        try:
            page = await client.until_answered(Action.PROBE, what, ask)
        except Unavailable as error:
            waivers.do_without(client, f"{names.HEAD}@versions", error)
            return
        if not page:
            return
        for version in page:
            yield version
        after = page[-1].id


async def _is_of_a_failed_recovery(client: BucketClient, body: bytes) -> bool:
    if kind_of(body) == Kind.FRONT:
        return await is_overtaken(client, HeadBytes(body).whole())
    return is_reservation(body)


async def _read(client: BucketClient, version: Version) -> bytes:
    """Empty if the server's own checksum shows that it is damaged."""

    async def attempt() -> bytes | Unknown:
        reply = await client.bucket.get_version(names.HEAD, version.id, timeout_s=client.request_timeout_s)
        if isinstance(reply, Unknown):
            return reply
        try:
            return sound_head(reply.body)
        except Corrupt as error:
            is_stored = is_etag_of(reply.body, version.etag) or await client.bucket.vouches_for(
                names.HEAD, reply.body, version=version, timeout_s=client.request_timeout_s
            )
            return b"" if is_stored else garbled(names.HEAD, error)

    what = f"read an old version of {client.bucket.url}/head, which takes s3:GetObjectVersion"
    return await client.until_answered(Action.PROBE, what, attempt)
