"""Whether `head` was put back, for those who rely on it without making the write that would find out.

Ask only at the store's home. A copy may have been given later spares than its `head`.
"""

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Unavailable
from bucketlog.protocol.head import Head
from bucketlog.stored_log.anchor import find_reached, read_anchor, went_back
from bucketlog.stored_log.spares import rival_of_last


class PutBack(Unavailable):
    """The bucket shows rounds that `head` lacks."""


async def predates_a_collection(client: BucketClient, head: Head) -> bool:
    reached = await find_reached(client, head.position, await read_anchor(client, head.position.store_id))
    return reached.is_beyond(head) and await went_back(client, reached)


async def require_not_put_back(client: BucketClient, head: Head) -> None:
    at = head.position
    if await predates_a_collection(client, head):
        finding = "was put back"
    elif await rival_of_last(client, head):
        finding = f"has one of two writes of round {at.round}"
    else:
        return
    raise PutBack(
        f"The head of {client.bucket.url} {finding}, so it may lack saved writes",
        advice="Run `bucketlog recover`, which finds them.",
    )
