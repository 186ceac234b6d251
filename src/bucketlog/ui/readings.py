"""Reads that outlast the request that asked for them, so that a slow one delays no page."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Final, Generic, TypeVar

from bucketlog.errors import Error, Unavailable
from bucketlog.tasks import stop

T = TypeVar("T")

_REST_SHARE: Final = 2  # times as long as a read took, so that an open tab does not keep a core or the link busy
_MOST_REST_S: Final = 5.0


class Reading(Generic[T]):
    """The newest result of a read that is repeated for as long as somebody asks. With neither, it is under way."""

    result: T | None = None
    error: Error | None = None
    _result_at = -math.inf

    def __init__(self, read: Callable[[], Awaitable[T]], rest_s: float) -> None:
        self._read, self._rest_s = read, rest_s
        self._loop = asyncio.get_running_loop()
        self._task: asyncio.Task[None] | None = None
        self.asked_at = self._due_at = self._loop.time()

    async def renew(self, wait_s: float) -> None:
        self.asked_at = self._loop.time()
        if self._task is None and self.asked_at >= self._due_at:
            self._task = asyncio.create_task(self._run())
        if task := self._task:
            await asyncio.wait([task], timeout=wait_s)
            if task.done() and not task.cancelled():
                self._task = None
                task.result()  # raises any bug

    def no_older_than(self, age_s: float) -> T | None:
        return self.result if self._loop.time() - self._result_at < age_s else None

    async def close(self) -> None:
        await stop(self._task)

    async def _run(self) -> None:
        began_at = self._loop.time()
        try:
            self.result, self.error = await self._read(), None
            self._result_at = self._loop.time()
        except Error as error:  # an outage leaves the last result true of its own commit
            self.result, self.error = self.result if isinstance(error, Unavailable) else None, error
        self._due_at = self._loop.time() + min(
            max(self._rest_s, (self._loop.time() - began_at) * _REST_SHARE), _MOST_REST_S
        )
        self._task = None
