"""A server may list an object that has rotted, and answer every read of it as it would in an overload."""

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed, Unknown
from bucketlog.errors import Unavailable


async def with_way_out(client: BucketClient, key: str, error: Unavailable) -> Unavailable:
    """For an object that the store can do without. A failed read proves no loss, so only its owner may give it up."""
    advice = error.advice
    if isinstance(await client.look_up(key), Listed):
        found = await client.get(key)
        if isinstance(found, Unknown) and not found.may_be_missing:
            advice = f"Try again. If the server has lost {client.bucket.url}/{key} for good, delete that object."
    return Unavailable(error.problem, advice=advice)
