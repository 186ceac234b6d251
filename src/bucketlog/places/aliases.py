"""Tells a second name for a server from a clone of its disk, which gives the same answers until one is written to."""

from contextlib import suppress

from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.errors import Unavailable
from bucketlog.protocol import names


class ProbeDenied(Unavailable):
    """The keys may not write. So nothing can be shown, and only reading can go on."""


async def is_alias(candidate: BucketClient, known: BucketClient) -> bool | None:
    """Whether an object that is made through one endpoint is read through the other. None if that does not answer.

    It is made at the candidate, since a mirror would pass on one that was made at the original.
    """
    token = candidate.env.random.randbytes(12).hex()
    key, body = names.PROBES + token, f"bucketlog: {token} shows whether two endpoints are one server\n".encode()
    try:
        await candidate.create(key, body)
    except Unavailable as error:
        raise (ProbeDenied if candidate.was_denied else Unavailable)(error.problem, advice=error.advice) from error
    try:
        while True:
            try:
                return await known.read(key, bytes) == body or None
            except Missing:
                return False
            except Unavailable:
                if not known.was_awaiting_keys:  # or that endpoint has yet to be asked
                    return None
                known.last_failure = None
    finally:
        with suppress(Unavailable):  # collection would
            await candidate.delete([key])
