"""Whether the place that a checkout reads is its store's home, and following the store when it has moved."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from datetime import datetime
from pathlib import Path

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient, Retry
from bucketlog.bucket.interface import Bucket, Fetched, Hint, Unknown
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, NotLive, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import Index
from bucketlog.protocol.places import FORWARD_BYTES, Closed, Forward, Home, home_of, with_home

_OPENING_WAIT_S = 4.0


async def anchored_at(client: BucketClient) -> float | None:
    """When the anchor was written at this place, by its server's clock. None if it is not listed."""
    entry = await client.listed(names.ANCHOR)
    return datetime.fromisoformat(entry.modified).timestamp() if entry else None


async def has_remains(client: BucketClient) -> bool:
    """Whether the place shows any trace of a store. An anchor alone is left by an `init` that got no further."""
    for trace in names.HEAD, names.LINEAGES, names.INBOX, names.HEARTBEATS:
        async for entries in client.pages(trace):
            if any(entry.key != names.ANCHOR and (entry.key == trace or trace.endswith("/")) for entry in entries):
                return True
    return False


async def new_home(client: BucketClient) -> Home:
    """The client's place, ready to be named in `head`."""
    await client.create(names.ANCHOR, b"bucketlog: the date of this object tells the store from a copy of it\n")
    if (anchored := await anchored_at(client)) is None:
        raise client.unavailable(f"find {names.ANCHOR} in the listing")
    if anchored.is_integer():  # S3's dates are whole seconds, and no copy may be made within the anchor's
        await asyncio.sleep(min(1.0, anchored + 1 - client.fine_time()))
    return Home(client.bucket.url, client.bucket.endpoint, anchored)


async def is_at(client: BucketClient, home: Home) -> bool:
    """The same URL at another endpoint may be the same bucket or a copy of it, and only the anchor can tell."""
    if home.is_backup or home.url != client.bucket.url:
        return False
    return home.endpoint == client.bucket.endpoint or await anchored_at(client) == home.anchored_at


def not_home(bucket: Bucket, home: Home) -> NotLive:
    server = "" if home.endpoint == bucket.endpoint else f" on {home.endpoint or 'AWS'}"
    return NotLive(
        f"{bucket.url} is a {'backup' if home.is_backup else 'copy'} of the store at {home.url}{server}, "
        "so it takes no write, lease or job. Nothing was written",
        advice=f"Work in the original. If that is lost, `bucketlog recover --to {bucket.url}` makes this one live.",
    )


class Residence:
    """Keeps writes away from a copy. A checkout examines its place once, and each round looks at `head` again."""

    def __init__(self, client: BucketClient, folder: Path) -> None:
        self._client = client
        self._note = folder / "home"
        self._examining = asyncio.Lock()
        self._approved: Bucket | None = None
        self._unrecorded: Home | None = None  # to be named in a `head` that names none

    async def require(self, whole_head: Callable[[], Awaitable[Head]]) -> None:
        """Raises `NotLive` at a copy, before anything is sent."""
        if self._approved is self._client.bucket:
            return
        async with self._examining:
            with suppress(OSError):
                if self._note.read_bytes() == self._address():
                    self._approved = self._client.bucket
            if self._approved is not self._client.bucket:
                try:
                    if home := home_of((await whole_head()).index):
                        await self.examine(home)
                    else:
                        self._unrecorded, self._approved = await new_home(self._client), self._client.bucket
                except Unavailable as error:
                    raise Unavailable(f"Nothing was written. {error.problem}", advice=error.advice) from error

    async def examine(self, home: Home) -> None:
        bucket, address = self._client.bucket, self._address()
        if not await is_at(self._client, home):
            raise not_home(bucket, home)
        self._approved = bucket
        with suppress(OSError):
            self._note.write_bytes(address)

    def admit(self, index: Index) -> Index:
        """The index for a round that is being built. A store from release 0.1.0 gains its home here."""
        home, bucket = home_of(index), self._client.bucket
        if home and not home.is_backup and home.url == bucket.url:
            return index
        if home is None and self._unrecorded and self._unrecorded.url == bucket.url:
            return with_home(index, self._unrecorded)
        self._approved = None
        with suppress(OSError):
            self._note.unlink()
        if home:
            raise not_home(bucket, home)
        return index

    def _address(self) -> bytes:
        return os.fsencode(f"{self._client.bucket.url} {self._client.bucket.endpoint}")


async def find_moved(bucket: Bucket, closed: Closed, env: Environment) -> Bucket | Unknown:
    """A new handle on the place where the store is live now. It waits a little for a move that is under way.

    Raises `NotLive` rather than send a request to another server.
    """
    forward, retry, give_up_at = closed.forward, Retry(env), env.now() + _OPENING_WAIT_S
    _require_same_server(bucket, forward)
    async with AsyncExitStack() as cleanup:
        cleanup.push_async_callback((place := bucket.at(forward.url)).close)
        while True:
            reply = await place.get(names.HEAD, length=FORWARD_BYTES, timeout_s=REQUEST_TIMEOUT_S)
            body = reply.body if isinstance(reply, Fetched) else b""
            try:
                at = HeadBytes(body).header.position
                if kind_of(body) == Kind.FRONT and at.store_id == closed.store_id and at.round > forward.round:
                    cleanup.pop_all()
                    return place
            except Closed as again:
                if again.forward.round > forward.round:  # otherwise the store is on its way back there
                    return await find_moved(place, again, env)
            except Corrupt:
                pass
            if env.now() >= give_up_at:
                break
            await retry.pause(first_s=0.2, longest_s=0.6)
    if isinstance(reply, Unknown):
        return Unknown(reply.hint, f"the store has moved to {forward.url}: {reply.detail}")
    return Unknown(Hint.FAILED, str(forward))


def _require_same_server(closed: Bucket, forward: Forward) -> None:
    if forward.endpoint is not None:
        raise NotLive(
            f"The store has moved from {closed.url} to {forward.url} on another server, {forward.endpoint or 'AWS'}",
            advice=f"Point the AWS settings at that server, and run `bucketlog join {forward.url}` here.",
        )
