"""A renewer takes over all of a runner's leases at once, and the first renewal of each needs a read of `head`."""

import asyncio

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Bucket
from bucketlog.leases.side_loop import SideLoop


class SharingSideLoop(SideLoop):
    def __init__(self, client: BucketClient, store_id: bytes) -> None:
        super().__init__(client, store_id, needs_thread=False)
        self._unsent_reads: dict[tuple[Bucket, float], asyncio.Future[object]] = {}

    async def read_front(self, place: Bucket, timeout_s: float) -> object:
        """All who ask in one turn of the loop share a request, which is sent in the next."""
        if shared := self._unsent_reads.get(key := (place, timeout_s)):
            return await asyncio.shield(shared)
        shared = self._unsent_reads[key] = self._loop.create_future()
        reply: object = None  # for the others, if this task is cancelled
        self._loop.call_soon(self._unsent_reads.pop, key)
        try:
            await asyncio.sleep(0)
            reply = await super().read_front(place, timeout_s)
            return reply
        finally:
            shared.set_result(reply)
