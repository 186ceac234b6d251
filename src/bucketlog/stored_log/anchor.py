"""The anchor says how far the log had come when it last had rounds whose spares may be absent.

A `head` that is put back is shown up by the spare of the round that followed it. This does it once that spare is
collected, and where there never was one: before a move, a recovery or an upgrade.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, suppress
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import BucketClient, Retry
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Hint, Unknown
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap_first, wrap
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.places import CLEARED_ANCHOR, FIRST_ANCHOR, STOP_NOTICE, forward_in
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.stored_log.trail import read_collected_rounds
from bucketlog.tasks import stop

# MinIO gives a 503 for an object that has rotted. But the search that follows would prolong a real throttling.
THROTTLES_TO_SUSPECT_ROT: Final = 4

ANCHOR_BYTES: Final = 128
_KEYS_TO_SKIP: Final = 900  # a page with fewer is probably the last
_FAILURES_TO_SUSPECT_ROT: Final = 3
_TIMEOUTS_TO_SUSPECT_A_HANG: Final = 2


class Reached(Struct, frozen=True, array_like=True):
    round: int = 0
    home_id: float | None = None

    @classmethod
    def by(cls, head: Head) -> "Reached":
        return cls(head.position.round, head.index.home.id if head.index.home else None)

    def encode(self, store_id: bytes) -> bytes:
        return wrap(Kind.CENSUS, store_id, NO_LINEAGE, pack(self))

    def is_beyond(self, head: Head) -> bool:
        return self.round > head.position.round and self.covers(Reached.by(head))

    def covers(self, other: "Reached") -> bool:
        """A move or a recovery may find the anchor of another history in its place. Later homes have lower ids."""
        is_left_over = other.home_id is not None and self.home_id is not None and other.home_id < self.home_id
        return self.round >= other.round and not is_left_over


async def raise_anchor(
    client: BucketClient,
    store_id: bytes,
    least: Reached,
    current: Callable[[], Awaitable[Head]] | None = None,
) -> None:
    """One that cannot be read may say more. So where the store is open, the `current` head's round replaces that."""
    was_cleared = False
    replaces: str | None = await _anchor_version(client)
    while replaces:  # each read follows the storing of the version that it replaces, so the anchor never falls
        if (stated := await read_anchor(client, store_id)) and stated.covers(least):
            break
        reached = Reached.by(await current()) if current and not stated else least
        try:
            replaces = await client.swap(names.ANCHOR, reached.encode(store_id), replaces)
        except Unavailable:
            if was_cleared or stated:
                raise
            await client.swap(names.ANCHOR, CLEARED_ANCHOR, WHATEVER)  # MinIO tests no condition on a rotted object
            replaces, was_cleared = await _anchor_version(client), True


async def _anchor_version(client: BucketClient) -> str:
    found = await client.listing(names.ANCHOR)
    return found[0].etag if found else CREATE


async def read_anchor(
    client: BucketClient, store_id: bytes, is_suspect: bool = False, is_needless: Callable[[], bool] = bool
) -> Reached | None:
    """None if it may be lost or have rotted. A slow answer is waited for, unless a later read overtakes it.

    So are a few refusals, unless it `is_suspect` already.
    """
    failures, timeouts, left_s = 0, 0, client.env.patience(client.patience_s)
    retry = Retry(client.env)
    trail: asyncio.Task[Fetched | Unknown] | None = None
    async with aclosing(client.tries_at_start(names.ANCHOR, ANCHOR_BYTES)) as tries, AsyncExitStack() as tasks:
        while failures < _FAILURES_TO_SUSPECT_ROT and left_s() and not ((trail and trail.done()) or is_needless()):
            if isinstance(found := await tries.next(), Fetched):
                with suppress(Corrupt):
                    return decode_anchor(found.body, store_id)
            is_throttled = isinstance(found, Unknown) and found.hint is Hint.THROTTLED
            if is_throttled and not is_suspect and retry.failures < THROTTLES_TO_SUSPECT_ROT:
                await retry.pause()
            elif not (isinstance(found, Unknown) and found.is_timeout):
                failures += 1
            elif (timeouts := timeouts + 1) == _TIMEOUTS_TO_SUSPECT_A_HANG:
                trail = asyncio.create_task(client.get_start(names.TRAIL, 1, client.patience_s))
                tasks.push_async_callback(stop, trail)
    return None


def decode_anchor(data: bytes, store_id: bytes) -> Reached:
    if data == FIRST_ANCHOR or (envelope := unwrap_first(Kind.CENSUS, data)).store_id != store_id:
        return Reached()
    return unpack(envelope.payload, Reached)


async def last_stated_round(client: BucketClient, store_id: bytes, below: float) -> int:
    """How far the log had come at its last collection, or 0. `below` leaves out a recovery's jump."""
    stated = await read_anchor(client, store_id)
    rounds = [stated.round] if stated else await read_collected_rounds(client, store_id)
    return max((round for round in rounds if round < below), default=0)


async def find_reached(client: BucketClient, at: Position, stated: Reached | None) -> Reached:
    """By other traces of later rounds too: the anchor may be unreadable, or have been put back with `head`."""
    if stated and stated.round > at.round:
        return stated
    may_be_recovered = False  # or those are the rounds of a rehearsal at this place
    async for key, round in _segments_after(client, at.round):
        lineage = names.lineage_of(key)
        if round >= at.round + RECOVERY_GAP or (lineage != at.lineage and await client.listed(names.origin(lineage))):
            may_be_recovered = True
        elif await client.listed(key):
            return Reached(round)
    if stated and (stated.round or not may_be_recovered):
        return stated
    return Reached(max(await read_collected_rounds(client, at.store_id), default=0))


async def _segments_after(client: BucketClient, round: int) -> AsyncIterator[tuple[str, int]]:
    """With their rounds, in every lineage, since a rewind starts a new one. It skips what it can of the other keys."""
    after: str | None = ""
    while after is not None:
        pages, after = client.pages(names.LINEAGES, after), None
        async for entries in pages:
            named = [(entry.key, its) for entry in entries if (its := names.round_of(entry.key)) is not None]
            for key, its_round in named:
                if its_round > round and "/segments/" in key:
                    yield key, its_round
            if len(named) >= _KEYS_TO_SKIP and client.bucket.capabilities.sorted_listings:
                first = names.spare(names.lineage_of(last := named[-1][0]), round + 1, b"")
                if last < first:
                    after = first
                    break


async def went_back(client: BucketClient, reached: Reached) -> bool:
    """Whether `head` is now short of what the bucket has shown, or is a notice that the store is stopped."""

    def judge(data: bytes) -> bool:
        return data.startswith(STOP_NOTICE) or (not forward_in(data) and reached.is_beyond(HeadBytes(data).whole()))

    return await client.read(names.HEAD, judge)
