"""Copies the rounds in `head` to a segment, so that a later round can drop them."""

import asyncio
from contextlib import suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index
from bucketlog.protocol.segments import SegmentRef
from bucketlog.stored_log.late_uploads import copy_unsealed
from bucketlog.tasks import stop


class Sealer:
    """Uploads one segment at a time, while rounds go on."""

    def __init__(self, client: BucketClient) -> None:
        self._client = client
        self._upload: asyncio.Task[SegmentRef | None] | None = None
        # Whoever sealed the newest segment is first in line for upkeep. In a crowd it is already uploading the next.
        self.last_keys = "", ""

    def start_if_due(self, head: Head, due_bytes: int) -> None:
        if self._upload is None and sum(frame.size for frame in head.unsealed()) >= due_bytes:
            self._upload = asyncio.create_task(self._seal(head))

    async def wait(self, timeout_s: float | None) -> None:
        if self._upload and not self._upload.done():
            await asyncio.wait([self._upload], timeout=timeout_s)

    async def catch_up(self, head: Head, due_bytes: int) -> None:
        """Waits until the next round can drop all but that much, where `head` has no room to run ahead."""
        await self.wait(self._client.request_timeout_s)
        if self._upload is None or self._upload.done():
            sealed_through = self.index_of(head).sealed_through
            if sum(frame.size for frame in head.frames if frame.round > sealed_through) >= due_bytes:
                self._upload = asyncio.create_task(self._seal(head))
                await self.wait(self._client.request_timeout_s)

    def index_of(self, head: Head) -> Index:
        """Head's index, with our segment if its upload is confirmed and it still comes next."""
        if self._upload and self._upload.done():
            segment = self._upload.result()
            is_on_this_log = segment and any(frame.chain == segment.last_chain for frame in head.frames)
            if segment and is_on_this_log and (index := head.index.with_sealed(segment)):
                return index
            self._upload = None
        return head.index

    async def close(self) -> None:
        await stop(self._upload)

    async def _seal(self, head: Head) -> SegmentRef | None:
        key = names.new_object("segments", head.position, self._client.env.random)
        self.last_keys = self.last_keys[1], key
        with suppress(Unavailable):
            return await copy_unsealed(self._client, head, key)
        return None
