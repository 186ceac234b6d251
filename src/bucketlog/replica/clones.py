"""Tells a second name for a server from a clone of its disk, which has the same objects with the same dates."""

import asyncio
from contextlib import aclosing, suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Error, Unavailable
from bucketlog.protocol import names

_ANSWER_WAIT_S = 3.0


class CloneUntested(Unavailable):
    """The keys may not write. So the test is put off, and only reading can go on."""


async def is_another_server(client: BucketClient, endpoint: str) -> bool | None:
    """Whether the same store is at that endpoint, and lacks an object just made here. None if it does not answer.

    Give only an endpoint that the user has named before, since it gets signed requests.
    """
    if not (endpoint and client.bucket.endpoint):  # AWS's disks are not cloned
        return False
    async with aclosing(client.at(client.bucket.url, endpoint)) as other:
        try:
            anchor = await asyncio.wait_for(other.listed(names.ANCHOR), min(_ANSWER_WAIT_S, client.patience_s / 3))
        except (Error, TimeoutError):
            return None
        if anchor is None or anchor != await client.listed(names.ANCHOR):
            return None
        key = f"{names.PROBES}{client.env.random.randbytes(12).hex()}"
        try:
            await client.create(key, b"bucketlog: this shows whether two endpoints lead to one server\n")
        except Unavailable as error:
            raise (CloneUntested if client.was_denied else Unavailable)(error.problem, advice=error.advice) from error
        is_missing = await other.listed(key) is None
        with suppress(Unavailable):  # collection would
            await client.delete([key])
        return is_missing
