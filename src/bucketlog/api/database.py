"""An open checkout, in its async and its blocking form."""

import asyncio
import weakref
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, Self

from bucketlog.api.base import LoopThread
from bucketlog.api.history import AsyncHistory, History
from bucketlog.api.jobs import AsyncJobs, Jobs
from bucketlog.api.leases import AsyncLeases, Leases
from bucketlog.api.reads import AsyncReads, Reads
from bucketlog.api.schedules import AsyncSchedules, Schedules
from bucketlog.api.status import AsyncHealth, Health
from bucketlog.api.transfer import AsyncTransfer, Transfer
from bucketlog.api.upkeep import AsyncUpkeep, Upkeep
from bucketlog.api.writes import AsyncWrites, Writes
from bucketlog.checkout import Checkout

_closing: set[asyncio.Task[None]] = set()  # a loop holds its tasks only weakly


class AsyncDatabase(
    AsyncJobs,
    AsyncSchedules,
    AsyncLeases,
    AsyncReads,
    AsyncWrites,
    AsyncHistory,
    AsyncTransfer,
    AsyncUpkeep,
    AsyncHealth,
):
    """Use it from the event loop that opened it."""

    def __init__(self, checkout: Checkout, max_staleness: float | None) -> None:
        super().__init__(checkout, max_staleness)
        self._stop_watching = _when_dropped(self, asyncio.get_running_loop(), partial(_close, checkout))

    async def close(self) -> None:
        if checkout := self._open_checkout:
            self._open_checkout = None
            self._stop_watching()
            try:
                await self._finish_upkeep(checkout)
            finally:
                await _close(checkout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Database(Jobs, Schedules, Leases, Reads, Writes, History, Transfer, Upkeep, Health):
    """Any number of threads may share it."""

    _inner: AsyncDatabase

    def __init__(self, inner: AsyncDatabase, thread: LoopThread) -> None:
        super().__init__(inner, thread)
        # Feeds and leases refer to the thread, and may outlive this object.
        self._stop_watching = _when_dropped(thread, thread.loop, partial(_close_and_stop, inner))

    def close(self) -> None:
        self._thread.close(self._inner.close)
        self._stop_watching()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


async def _close(checkout: Checkout) -> None:
    try:
        await checkout.close()
    finally:
        await checkout.bucket.close()


async def _close_and_stop(database: AsyncDatabase) -> None:
    try:
        await database.close()
    finally:
        asyncio.get_running_loop().stop()


def _when_dropped(
    owner: object, loop: asyncio.AbstractEventLoop, close: Callable[[], Coroutine[Any, Any, None]]
) -> Callable[[], object]:
    """Or a database that nothing refers to would poll for ever. Gives the function that calls this off."""

    def start() -> None:
        _closing.add(task := loop.create_task(close()))
        task.add_done_callback(_closing.discard)

    def dropped() -> None:
        with suppress(RuntimeError):  # the loop has ended, and the polling with it
            loop.call_soon_threadsafe(start)

    finalizer = weakref.finalize(owner, dropped)
    finalizer.atexit = False
    return finalizer.detach
