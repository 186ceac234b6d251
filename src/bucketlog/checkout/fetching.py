"""How the reads of a checkout on demand wait for what they miss, on its loop and off it."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import wait
from contextlib import suppress
from typing import Final, Protocol, TypeVar

from bucketlog.bucket.client import logger
from bucketlog.bucket.http.forks import FORKED
from bucketlog.errors import CLOSED, Error, NotFetched
from bucketlog.job_clock import JobClock, on_clock
from bucketlog.local.copy import LocalCopy
from bucketlog.local.holding import Miss, Outside
from bucketlog.replica.fetcher import fetching
from bucketlog.replica.log import Log
from bucketlog.tasks import SHORTAGES, call_on
from bucketlog.threads import OFFLOADED

T = TypeVar("T")

_CHECK_S: Final = 1.0  # for a signal, and for a loop that has ended
_OVERDUE: Final = 3
_LOOK_AGAIN_S: Final = 5.0, 30.0  # for a newer snapshot


class TimeLimit(Protocol):
    def __call__(self, reading: Awaitable[T], what: str = "", /) -> Awaitable[T]: ...


class Fetching:
    """Make it on the checkout's loop."""

    def __init__(self, local: LocalCopy, log: Log, while_progressing: TimeLimit, patience_s: float) -> None:
        self._patience_s = patience_s
        self._local, self._log = local, log
        self._while_progressing = while_progressing
        self._loop, self._thread, self._pid = asyncio.get_running_loop(), threading.get_ident(), os.getpid()
        self.is_offline = False  # then a miss is an error at once
        self.borrow_clock: Callable[[], JobClock | None] = lambda: None  # for a thread that may be a job's
        local.files.waiting = self

    async def run(self, work: Callable[[], Awaitable[T]], before_fetch: Callable[[], None] = lambda: None) -> T:
        """Run `work` again after each miss. If it takes its view itself, it outlasts a collection."""

        async def fetch(miss: Miss) -> None:
            before_fetch()
            await self.fetch(miss)

        return await fetching(work, fetch)

    async def fetch(self, miss: Miss) -> None:
        """Raises `Collected` if only a newer view can be read."""
        if self.is_offline:
            raise NotFetched(miss.problem, advice="Read without --offline, or join again with --keep and their prefix.")
        fetch = self._log.fetch_outside(miss) if isinstance(miss, Outside) else self._log.fetcher.fetch(miss)
        await self._while_progressing(fetch, "fetch records from")

    def wait_for(self, miss: Miss) -> bool:
        if os.getpid() != self._pid:
            raise Error(FORKED)
        if threading.get_ident() == self._thread and self._loop.is_running():
            return False
        if not self._loop.is_running():
            raise NotFetched(miss.problem, advice=CLOSED)
        OFFLOADED.leave()
        began, left_s = threading.Event(), self._local.env.patience(self._patience_s)
        call_on(self._loop, began.set)
        with on_clock(self.borrow_clock()):
            fetched = asyncio.run_coroutine_threadsafe(self.fetch(miss), self._loop)
        try:
            while not fetched.done() and self._loop.is_running():
                if not (began.is_set() or left_s()):
                    raise NotFetched(miss.problem, advice="The database's event loop is blocked, so it cannot fetch.")
                wait([fetched], _CHECK_S)
        finally:
            is_cut_short = fetched.cancel()
        if is_cut_short:
            raise NotFetched(miss.problem, advice=CLOSED)
        fetched.result()
        return True

    async def move_on(self) -> None:
        await self._while_progressing(self._log.fetcher.move_on())

    async def move_on_if_due(self, *, quick: bool = False) -> None:
        """To a newer snapshot, which is how a copy on demand shortens its tail, and erases."""
        if self._local.needs_newer_snapshot():
            await self._while_progressing(self._log.fetcher.shorten_tail())
            self._log.replica.advanced.notify()
            await self._log.fetcher.merge_runs(quick=quick)

    async def move_on_in_parting(self) -> None:
        """What it has fetched in the time stays in the cache, so a few short commands finish it between them."""
        if self._local.needs_newer_snapshot():
            with suppress(TimeoutError):
                async with asyncio.timeout(self._local.env.tuning.parting_upkeep_s):
                    await self.move_on_if_due(quick=True)

    async def keep_moving_on(self) -> None:
        replica, tried_round = self._log.replica, -1

        def newest_round() -> int:
            return max(replica.known.round, replica.narrowly_known.round)

        while True:
            while (round := newest_round()) == tried_round or not self._local.needs_newer_snapshot():
                await replica.advanced.wait()
            try:
                await self.move_on_if_due()
                tried_round = round
                if self._local.thin_fullness() >= _OVERDUE:  # nobody is making snapshots, and only a wide one can
                    self._log.poller.narrowing.widen(self._local.env.tuning.snapshot_every_s)
            except (Error, *SHORTAGES) as error:
                logger.debug("could not move to a newer snapshot: %s", error)
            await asyncio.sleep(self._local.env.random.uniform(*_LOOK_AGAIN_S))
