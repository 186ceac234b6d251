"""The first read of `head` at a URL, before it is known which store is there."""

import asyncio
from contextlib import suppress
from typing import Final, NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, Missing, is_throttled
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Error
from bucketlog.places.moves import find_moved
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes, Tail, past_sections
from bucketlog.protocol.places import Closed
from bucketlog.tasks import stop

_FIRST_READ_SHARE: Final = 0.75  # of the most rounds that `head` keeps, which it has only just after a peak


class FoundStore(NamedTuple):
    store_id: bytes
    head: Fetched  # only its header has been checked
    asked: Moment
    start: int  # of those bytes, which leave out any sections


class Search:
    """Looks for the store at a client's URL. The client follows one that has moved."""

    def __init__(self, client: BucketClient) -> None:
        self.client = client
        self.url = client.bucket.url  # where it begins
        self._traits = client.bucket.traits
        self._has_begun = False
        self._skips_sections = True
        self._first_look: asyncio.Task[FoundStore | Unknown] | None = None
        self._reading_traits: asyncio.Task[object] | None = None  # so that the join's probes need not wait for them

    def begin(self) -> None:
        """Send the first requests, if they are not under way."""
        if not self._has_begun:
            self._has_begun, self._first_look = True, asyncio.create_task(self._look())
            self.client.bucket.traffic.will_fan_out = True
            self._traits.list_ahead(self.client.request_timeout_s)

    async def _look(self) -> FoundStore | Unknown:
        client = self.client
        found = await look_for_store(client, follows=True, skips_sections=self._skips_sections)
        if isinstance(found, FoundStore):
            self._reading_traits = asyncio.create_task(client.bucket.traits.get(client.request_timeout_s))
        elif not is_throttled(found):
            self._skips_sections = False  # no other request asks for last bytes, so the server was never tested for it
            await self._traits.stop_listing()  # the store may not have existed yet
        return found

    async def found(self) -> FoundStore:
        client, misses = self.client, 0

        async def attempt() -> FoundStore | Unknown:
            nonlocal misses
            first_look, self._first_look = self._first_look, None
            found = await (first_look or self._look())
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
        await stop(self._reading_traits)
        await self._traits.stop_listing()


async def look_for_store(
    client: BucketClient, follows: bool = False, skips_sections: bool = True
) -> FoundStore | Unknown:
    """One try."""
    asked = client.env.moment()
    reply, start = await _read_head(client, skips_sections)
    if isinstance(reply, Unknown):
        return reply
    try:
        return FoundStore(HeadBytes(reply.body, start).header.position.store_id, reply, asked, start)
    except Corrupt as error:
        if follows and isinstance(error, Closed):
            if isinstance(moved := await find_moved(client.bucket, error, client.env), Unknown):
                return moved
            await client.move_to(moved)
            return await look_for_store(client, skips_sections=skips_sections)
        return Unknown(Hint.FAILED, f"head: {error}")


async def _read_head(client: BucketClient, skips_sections: bool) -> tuple[Fetched | Unknown, int]:
    """All of it, less any sections, and where that begins. Its end nearly always holds that, and says where."""

    async def get(**span: int) -> Fetched | Unknown:  # a short timeout is only a way to learn the distance
        return await client.with_short_timeout(0, lambda _: client.get(names.HEAD, None, **span))

    if not skips_sections:
        return await get(), 0
    reply = await get(last=int(_FIRST_READ_SHARE * client.env.tuning.inline_max_bytes))
    if isinstance(reply, Unknown) or len(reply.body) == reply.object_size:
        return reply, 0
    with suppress(Error):
        if end := Tail(reply.body, reply.object_size).said.sections_end:
            if end < reply.object_size - len(reply.body) and isinstance(reply := await get(start=end), Unknown):
                return reply, 0
            body, end = past_sections(reply.body, reply.object_size)
            return replace(reply, body=body), end
    return await get(), 0
