"""The anchor says how far the log had come when spares were last collected.

A `head` that is put back is shown up by the spare of the round that followed it. Once that spare is gone, this does it.
"""

import asyncio
from contextlib import AsyncExitStack, aclosing, suppress
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap_first, wrap
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.places import FIRST_ANCHOR, STOP_NOTICE, forward_in
from bucketlog.protocol.position import Position
from bucketlog.stored_log.trail import read_collected_rounds
from bucketlog.tasks import stop

_MOST_BYTES: Final = 128
_FAILURES_TO_SUSPECT_ROT: Final = 3
_TIMEOUTS_TO_SUSPECT_A_HANG: Final = 2


class Reached(Struct, frozen=True, array_like=True):
    round: int = 0
    home_id: float | None = None

    def is_beyond(self, head: Head) -> bool:
        """A move or a recovery may find the anchor of another history in its place. Later homes have lower ids."""
        home = head.index.home
        is_left_over = home is not None and self.home_id is not None and home.id < self.home_id
        return self.round > head.position.round and not is_left_over


def anchor_for(head: Head) -> bytes:
    """Only the spares of rounds below its floor are collected."""
    at, home = head.position, head.index.home
    reached = Reached(min(head.index.floor, at.round), home.id if home else None)
    return wrap(Kind.CENSUS, at.store_id, NO_LINEAGE, pack(reached))


async def read_anchor(client: BucketClient, store_id: bytes) -> Reached | None:
    """None if it may be lost or have rotted. A slow answer is waited for, unless a later read overtakes it."""
    failures, timeouts, left_s = 0, 0, client.env.patience(client.patience_s)
    trail: asyncio.Task[Fetched | Unknown] | None = None
    async with aclosing(client.tries_at_start(names.ANCHOR, _MOST_BYTES)) as tries, AsyncExitStack() as tasks:
        while failures < _FAILURES_TO_SUSPECT_ROT and left_s() and not (trail and trail.done()):
            if isinstance(found := await tries.next(), Fetched):
                with suppress(Corrupt):
                    return _decode(found.body, store_id)
            if not (isinstance(found, Unknown) and found.is_timeout):
                failures += 1
            elif (timeouts := timeouts + 1) == _TIMEOUTS_TO_SUSPECT_A_HANG:
                trail = asyncio.create_task(client.get_start(names.TRAIL, 1, client.patience_s))
                tasks.push_async_callback(stop, trail)
    return None


def _decode(data: bytes, store_id: bytes) -> Reached:
    if data == FIRST_ANCHOR or (envelope := unwrap_first(Kind.CENSUS, data)).store_id != store_id:
        return Reached()
    return unpack(envelope.payload, Reached)


async def find_reached(client: BucketClient, at: Position) -> Reached:
    """By other traces of later rounds, since an anchor that is lost or has rotted must not stop the log."""
    first = names.spare(at.lineage, at.round + 1, b"")
    later = [entry.key for entry in await client.listing(first[: first.rindex("/") + 1], first)]
    if later and await client.listed(later[0]):
        return Reached(names.round_of(later[0]) or 0)
    return Reached(max(await read_collected_rounds(client, at.store_id), default=0))


async def went_back(client: BucketClient, reached: Reached) -> bool:
    """Whether `head` is now short of what the bucket has shown, or is a notice that the store is stopped."""

    def judge(data: bytes) -> bool:
        return data.startswith(STOP_NOTICE) or (not forward_in(data) and reached.is_beyond(HeadBytes(data).whole()))

    return await client.read(names.HEAD, judge)
