"""How the reads of a checkout on demand wait for what they miss, on its loop and off it."""

import asyncio
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import CancelledError
from contextlib import suppress
from typing import Final, Protocol, TypeVar

from bucketlog.bucket.client import logger
from bucketlog.bucket.forks import FORKED
from bucketlog.errors import Error, NotFetched
from bucketlog.local.copy import LocalCopy
from bucketlog.local.holding import Miss
from bucketlog.replica.fetcher import fetching
from bucketlog.replica.log import Log
from bucketlog.tasks import SHORTAGES
from bucketlog.writer.pending import CLOSED

T = TypeVar("T")

_CHECK_S: Final = 1.0  # for a signal, and for a loop that has ended
_LOOK_AGAIN_S: Final = 5.0, 30.0  # for a newer snapshot


class TimeLimit(Protocol):
    def __call__(self, reading: Awaitable[T], /) -> Awaitable[T]: ...


class Fetching:
    """Make it on the checkout's loop."""

    def __init__(self, local: LocalCopy, log: Log, while_progressing: TimeLimit) -> None:
        self._local, self._log = local, log
        self._while_progressing = while_progressing
        self._loop, self._thread, self._pid = asyncio.get_running_loop(), threading.get_ident(), os.getpid()
        self.is_offline = False  # then a miss is an error at once
        local.files.waiting = self

    async def run(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work` again after each miss. If it takes its view itself, it outlasts a collection."""
        return await fetching(work, self.fetch)

    async def fetch(self, miss: Miss) -> None:
        """Raises `Collected` if only a newer view can be read."""
        if self.is_offline:
            raise NotFetched(miss.problem, advice="Read without --offline, or join again with --keep and their prefix.")
        await self._while_progressing(self._log.fetcher.fetch(miss))

    async def each(self, batches: Iterator[T]) -> AsyncIterator[T]:
        """Of a view's `stream` or `batches`."""

        async def step() -> T | None:
            return next(batches, None)

        while (batch := await self.run(step)) is not None:
            yield batch

    def wait_for(self, miss: Miss) -> bool:
        if os.getpid() != self._pid:
            raise Error(FORKED)
        if threading.get_ident() == self._thread and self._loop.is_running():
            return False
        if self._loop.is_running():
            fetched = asyncio.run_coroutine_threadsafe(self.fetch(miss), self._loop)
            try:
                while self._loop.is_running() and not fetched.cancelled():
                    with suppress(TimeoutError, CancelledError):
                        fetched.result(_CHECK_S)
                        return True
            finally:
                fetched.cancel()
        raise NotFetched(miss.problem, advice=CLOSED)

    async def move_on_if_due(self) -> None:
        """To a newer snapshot, which is how a copy on demand shortens its tail, and erases."""
        if self._local.needs_newer_snapshot():
            await self._while_progressing(self._log.fetcher.move_on())
            self._log.replica.advanced.notify()

    async def keep_moving_on(self) -> None:
        replica, tried_round = self._log.replica, -1
        while True:
            while (round := replica.known.round) == tried_round or not self._local.needs_newer_snapshot():
                await replica.advanced.wait()
            try:
                await self.move_on_if_due()
                tried_round = round
            except (Error, *SHORTAGES) as error:
                logger.debug("could not move to a newer snapshot: %s", error)
            await asyncio.sleep(self._local.env.random.uniform(*_LOOK_AGAIN_S))
