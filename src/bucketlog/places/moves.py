"""Finding the place that a store has moved to."""

from contextlib import AsyncExitStack

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketHandle, Retry
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, NotLive
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import FORWARD_BYTES, Closed, Forward

_OPENING_WAIT_S = 4.0


async def find_moved(bucket: BucketHandle, closed: Closed, env: Environment) -> BucketHandle | Unknown:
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
            await retry.pause(first_s=0.1, longest_s=0.3)
    if isinstance(reply, Unknown):
        return Unknown(reply.hint, f"the store has moved to {forward.url}: {reply.detail}")
    return Unknown(Hint.FAILED, str(forward))


def _require_same_server(closed: BucketHandle, forward: Forward) -> None:
    if forward.endpoint is not None:
        raise NotLive(
            f"The store has moved from {closed.url} to {forward.url} on another server, {forward.endpoint or 'AWS'}",
            advice=f"Point the AWS settings at that server, and run `bucketlog join {forward.url}` here.",
        )
