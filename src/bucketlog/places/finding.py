"""The first read of `head` at a URL, before it is known which store is there."""

import asyncio
from typing import NamedTuple

from bucketlog.bucket.client import Action, BucketClient, Missing
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt
from bucketlog.places.moves import find_moved
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import Closed
from bucketlog.tasks import stop


class FoundStore(NamedTuple):
    store_id: bytes
    head: Fetched  # only its header has been checked
    asked: Moment


class Search:
    """Looks for the store at a client's URL. The client follows one that has moved."""

    def __init__(self, client: BucketClient) -> None:
        self.client = client
        self.url = client.bucket.url  # where it begins
        self._traits = client.bucket.traits
        self._has_begun = False
        self._first_look: asyncio.Task[FoundStore | Unknown] | None = None

    def begin(self) -> None:
        """Send the first requests, if they are not under way."""
        if not self._has_begun:
            self._has_begun, self._first_look = True, asyncio.create_task(look_for_store(self.client, follows=True))
            self.client.bucket.traffic.will_fan_out = True
            self._traits.read_ahead(self.client.request_timeout_s)

    async def found(self) -> FoundStore:
        client, misses = self.client, 0

        async def attempt() -> FoundStore | Unknown:
            nonlocal misses
            first_look, self._first_look = self._first_look, None
            found = await (first_look or look_for_store(client, follows=True))
            misses += isinstance(found, Unknown) and found.hint is Hint.MISSING
            if misses >= 5:
                raise Missing(
                    f"Could not find a store at {client.bucket.url}. Check the URL; `bucketlog init` creates a store, "
                    "and `bucketlog recover` restarts one that has lost its head."
                )
            return found

        self.begin()
        return await client.until_answered(Action.READ, f"read {client.bucket.url}", attempt)

    async def aclose(self) -> None:
        await stop(self._first_look)
        await self._traits.stop_reading_ahead()


async def look_for_store(client: BucketClient, follows: bool = False) -> FoundStore | Unknown:
    """One try."""
    asked = client.env.moment()
    reply = await client.with_short_timeout(0, lambda _: client.get(names.HEAD))  # only to learn the distance
    if isinstance(reply, Unknown):
        return reply
    try:
        return FoundStore(HeadBytes(reply.body).header.position.store_id, reply, asked)
    except Corrupt as error:
        if follows and isinstance(error, Closed):
            if isinstance(moved := await find_moved(client.bucket, error, client.env), Unknown):
                return moved
            await client.move_to(moved)
            return await look_for_store(client)
        return Unknown(Hint.FAILED, f"head: {error}")
