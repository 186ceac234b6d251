"""Iterators that lose nothing when a read is interrupted, cancelled or fails: the next goes on from the same place.

A generator would not do. It ends for good at any exception, and then looks as if it had nothing more to give.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Generator
from contextlib import suppress
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any, Self, TypeVar

from bucketlog.api.results import Position
from bucketlog.checkout.mark import Mark
from bucketlog.errors import Corrupt, Error, HistoryGone
from bucketlog.history.events import Event
from bucketlog.history.footing import Footing
from bucketlog.protocol.documents import require_commit_number
from bucketlog.protocol.position import Position as LogPosition

if TYPE_CHECKING:
    from bucketlog.api.writes import AsyncWrites
    from bucketlog.history.feed import Feed
    from bucketlog.jobs.model import Job

T = TypeVar("T")
E = TypeVar("E", bound="Event | Job")

_PROMPT_S = 1.0  # the bucket's dates are no finer
_ALREADY_READ = "This listing has already been read. Keep its list, or ask again."


class AsyncStream(AsyncIterator[T]):
    """Hands out batches one item at a time."""

    def __init__(self, database: "AsyncWrites") -> None:
        self._database = database  # which closes once nothing refers to it
        self._left: list[T] = []  # last first
        self._is_closed = False
        self._filling = asyncio.Lock()  # an interrupted read may still be unwinding when the next begins
        self._until_closed: asyncio.Timeout | None = None  # around the read that is under way

    async def __anext__(self) -> T:
        if not await self._fill():
            raise StopAsyncIteration
        return self._take()

    async def aclose(self) -> None:
        """End it early, also for a task or thread that is waiting to read it."""
        if self._until_closed and not self._is_closed:
            self._until_closed.reschedule(-math.inf)
        self._is_closed = True

    async def _next_batch(self) -> list[T] | None:
        """None at the end. A call that does not return must consume nothing."""
        raise NotImplementedError

    async def _fill(self) -> bool:
        self._database._require_same_process()
        async with self._filling:
            while not (self._left or self._is_closed):
                try:
                    async with asyncio.timeout(None) as self._until_closed:
                        if (batch := await self._next_batch()) is None:
                            return False
                        self._left = batch[::-1]
                except TimeoutError:
                    if not self._is_closed:
                        raise
                finally:
                    self._until_closed = None
        return not self._is_closed

    def _take(self) -> T:
        item = self._left[-1]
        del self._left[-1]  # not `pop`: a signal's handler can run after any call
        return item


class AsyncWatch(AsyncStream[E]):
    """The change feed. Every change up to `commit` has been yielded, so `after=feed.commit` resumes it."""

    def __init__(
        self,
        database: "AsyncWrites",
        start: Callable[[int | LogPosition, Footing], "Feed"],
        after: int | LogPosition | None,
    ) -> None:
        super().__init__(database)
        self._commit: int | None = None
        self._complete_through = 0  # once the batch has been handed out
        self._start = start
        self._footing = Footing(database._checkout)
        self._after = database._checkout.mark_now(may_be_thin=True) if after is None else after
        self._feed: Feed | None = None
        self._known_commit = 0  # which surely came before the call
        with suppress(Error):
            self._known_commit = database._checkout.shown_position.commit

    @classmethod
    def of(
        cls, database: "AsyncWrites", start: Callable[[int | LogPosition, Footing], "Feed"], after: int | None
    ) -> Self:
        """Without `after`, the feed starts from this call, not from its first read."""
        if after is not None:
            return cls(database, start, require_commit_number(after, "commit to resume from"))
        with suppress(Corrupt):
            if view := database._checkout.fresh_view(database._max_staleness, may_be_thin=True):
                return cls(database, start, view.position)
        return cls(database, start, None)

    @property
    def commit(self) -> int | None:
        return self._commit if self._feed is None else max(self._commit or 0, self._feed.slept_through)

    def __await__(self) -> Generator[Any, None, Self]:
        yield from self._started().__await__()
        return self

    async def aclose(self) -> None:
        await super().aclose()
        async with self._filling:
            if self._feed:
                await self._feed.close()

    async def _started(self) -> "Feed":
        if self._feed is None:
            after = await self._place_of(self._after) if isinstance(self._after, Mark) else self._after
            self._commit = after.commit if isinstance(after, LogPosition) else after
            self._feed = self._start(after, self._footing)
        return self._feed

    async def _place_of(self, mark: Mark) -> int | LogPosition:
        """If the bucket was slow to answer, the feed goes back to the newest commit that was stored before it."""
        from bucketlog.history.dates import commit_at

        checkout, found = self._database._checkout, await mark.position()
        if mark.delay_s <= _PROMPT_S or found.commit <= self._known_commit:
            return found
        for margin_s in _PROMPT_S, 0:
            with suppress(HistoryGone):
                called_at = checkout.clock.fine_time() - mark.age_s
                older = await commit_at(checkout, datetime.fromtimestamp(called_at - margin_s, UTC), called_at)
                return found if older >= found.commit else max(older, self._known_commit)
        return self._known_commit

    async def _next_batch(self) -> list[E] | None:
        if (batch := await (await self._started()).next_batch()) is None:
            return None
        events, self._complete_through = batch
        if not events:
            self._commit = self._complete_through
        return events

    def _take(self) -> E:
        event = super()._take()
        if not self._left:
            self._commit = self._complete_through
        elif self._left[-1].commit != event.commit:
            self._commit = event.commit
        return event


class AsyncListing(AsyncStream[T]):
    """Read it with `async for`, or `await` it for a list."""

    def __init__(
        self, database: "AsyncWrites", next_batch: Callable[[], Awaitable[list[T] | None]], limit: int | None
    ) -> None:
        super().__init__(database)
        self._read = next_batch
        self._limit = limit
        self._was_listed = self._has_ended = False

    def __aiter__(self) -> Self:
        if self._was_listed:  # after another loop it goes on, as any iterator does
            raise Error(_ALREADY_READ)
        return self

    def __await__(self) -> Generator[Any, None, list[T]]:
        async def listed() -> list[T]:
            if self._has_ended and not self._left:
                raise Error(_ALREADY_READ)
            items = list[T]()
            try:
                async for item in self:
                    items.append(item)
            except BaseException:
                self._left += items[::-1]
                raise
            self._was_listed = True
            return items

        return listed().__await__()

    async def _next_batch(self) -> list[T] | None:
        if self._limit == 0 or (items := await self._read()) is None:
            self._has_ended = True
            return None
        if self._limit is not None:
            items = items[: self._limit]
            self._limit -= len(items)
        return items


class AsyncPositions(AsyncStream[Position]):
    """The position, each time that the local copy shows a later commit."""

    _shown: int | None = None

    async def _next_batch(self) -> list[Position]:
        checkout = self._database._checkout
        max_staleness = self._database._max_staleness if self._shown is None else None
        position = await checkout.read(lambda view: view.position, max_staleness, may_be_thin=True)
        while position.commit == self._shown:
            position = await checkout.wait_for_round(position.round, may_be_thin=True)
        self._shown = position.commit
        return [Position.of(position)]
