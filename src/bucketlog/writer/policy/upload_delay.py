"""Tells a bucket that is slow to answer any write from a link that is slow to carry a bulky post."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Final, TypeVar

from bucketlog.bucket.client import BucketClient
from bucketlog.tasks import Children

T = TypeVar("T")

_SLOW_S: Final = 0.5
_MOST_DELAYS_SHARE: Final = 7 / 8  # of a post's time, since the small write may have been slow by chance


class UploadDelay:
    """While bulky posts are slow, a small write goes just ahead of each one that has the link to itself."""

    def __init__(self, client: BucketClient, children: Children) -> None:
        self._client, self._children = client, children
        self._under_way, self._was_slow = 0, False
        self._delay_s = 0.0  # that the last such write took, if it was slow too

    async def timing(self, upload: Callable[[float], Awaitable[T]]) -> T:
        """`upload` is given the time by which to lengthen its timeout."""
        began_at = self._client.env.now()
        self._under_way += 1
        try:
            if self._was_slow and self._under_way == 1:
                self._children.start(self._measure())
                await asyncio.sleep(0)
            return await upload(self._delay_s)
        finally:
            self._under_way -= 1
            self._was_slow = self._client.env.now() - began_at - self._client.distance_s > _SLOW_S
            if not self._was_slow:
                self._delay_s = 0.0

    def transfer_s(self, took_s: float) -> float:
        """The part of a post's time that was due to its size."""
        return took_s - max(self._client.distance_s, min(self._delay_s, _MOST_DELAYS_SHARE * took_s))

    async def _measure(self) -> None:
        took_s = await self._client.time_small_write()
        self._delay_s = took_s if took_s > _SLOW_S else 0.0
