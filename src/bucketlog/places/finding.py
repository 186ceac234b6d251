"""The first read of `head` at a URL, before it is known which store is there."""

from typing import NamedTuple

from bucketlog.bucket.client import Action, BucketClient, Missing
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt
from bucketlog.places.moves import find_moved
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import Closed


class FoundStore(NamedTuple):
    store_id: bytes
    head: Fetched  # only its header has been checked
    asked: Moment


async def find_store(client: BucketClient) -> FoundStore:
    """The client follows a store that has moved."""
    misses = 0

    async def attempt() -> FoundStore | Unknown:
        nonlocal misses
        found = await look_for_store(client, follows=True)
        misses += isinstance(found, Unknown) and found.hint is Hint.MISSING
        if misses >= 5:
            raise Missing(
                f"Could not find a store at {client.bucket.url}. Check the URL; `bucketlog init` creates a store, "
                "and `bucketlog recover` restarts one that has lost its head."
            )
        return found

    return await client.until_answered(Action.READ, f"read {client.bucket.url}", attempt)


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
