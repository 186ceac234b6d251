"""The log of commits, past records, and the change feed."""

import asyncio
from asyncio import Task
from collections.abc import Awaitable, Callable, Generator
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, Self

from bucketlog.api.base import AsyncBase, BlockingBase, blocking
from bucketlog.api.results import Record
from bucketlog.api.streams import AsyncStream, Stream, blocking_stream
from bucketlog.errors import Corrupt, InvalidInput
from bucketlog.history.events import Commit, Event
from bucketlog.protocol.documents import decode_value, encode_key, key_range, require_commit_number, require_limit
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.tasks import retrieve_failure

if TYPE_CHECKING:
    from bucketlog.history.feed import Feed


class AsyncWatch(AsyncStream[Event]):
    """The change feed. Every change up to `commit` has been yielded, so `after=feed.commit` resumes it."""

    def __init__(
        self, database: AsyncBase, start: Callable[[int | Position], "Feed"], after: "int | Position | Task[Position]"
    ) -> None:
        super().__init__(database)
        self.commit: int | None = None
        self._complete_through = 0  # once the batch has been handed out
        self._start = start
        self._after = after
        self._feed: Feed | None = None

    def __await__(self) -> Generator[Any, None, Self]:
        yield from self._started().__await__()
        return self

    async def aclose(self) -> None:
        await super().aclose()
        if self._feed:
            await self._feed.close()

    async def _started(self) -> "Feed":
        if self._feed is None:
            after = await asyncio.shield(self._after) if isinstance(self._after, Task) else self._after
            self._feed, self.commit = self._start(after), after.commit if isinstance(after, Position) else after
        return self._feed

    async def _next_batch(self) -> list[Event] | None:
        if (batch := await (await self._started()).next_batch()) is None:
            return None
        events, self._complete_through = batch
        if not events:
            self.commit = self._complete_through
        return events

    def _take(self) -> Event:
        event = super()._take()
        if not self._left:
            self.commit = self._complete_through
        elif self._left[-1].commit != event.commit:
            self.commit = event.commit
        return event


class Watch(Stream[Event]):
    """The change feed. Every change up to `commit` has been yielded, so `after=feed.commit` resumes it."""

    _inner: AsyncWatch

    @property
    def commit(self) -> int | None:
        return self._inner.commit


class AsyncLog(AsyncStream[Commit]):
    """Read it with `async for`, or `await` it for a list."""

    def __init__(
        self, database: AsyncBase, next_batch: Callable[[], Awaitable[list[Commit] | None]], limit: int | None
    ) -> None:
        super().__init__(database)
        self._read = next_batch
        self._limit = limit

    def __await__(self) -> Generator[Any, None, list[Commit]]:
        async def listed() -> list[Commit]:
            commits = list[Commit]()
            try:
                async for commit in self:
                    commits.append(commit)
            except BaseException:
                self._left += commits[::-1]
                raise
            return commits

        return listed().__await__()

    async def _next_batch(self) -> list[Commit] | None:
        if self._limit == 0 or (commits := await self._read()) is None:
            return None
        if self._limit is not None:
            commits = commits[: self._limit]
            self._limit -= len(commits)
        return commits


class AsyncHistory(AsyncBase):
    def watch(self, prefix: str = "", after: int | None = None, *, through: int | None = None) -> AsyncWatch:
        """Each change to a key with the prefix, from now or after a commit, for ever or through a commit.

        A rewind or recovery comes as a `LineageChanged`. Raises `HistoryGone` rather than skip a change.
        """
        from bucketlog.history.feed import Feed

        checkout = self._checkout
        start = partial(Feed, checkout, key_range(prefix), through=through)
        if through is not None:
            require_commit_number(through, "last commit")
        if after is not None:
            return AsyncWatch(self, start, require_commit_number(after, "commit to resume from"))
        # The feed starts from this call, not from its first read.
        with suppress(Corrupt):
            if view := checkout.fresh_view(self._max_staleness):
                return AsyncWatch(self, start, view.position)
        syncing = asyncio.create_task(checkout.sync())
        syncing.add_done_callback(retrieve_failure)
        return AsyncWatch(self, start, syncing)

    def log(
        self,
        prefix: str | None = None,
        *,
        key: str | None = None,
        limit: int | None = None,
        after: int | None = None,
        oldest_first: bool = False,
        system: bool = False,
    ) -> AsyncLog:
        """The commits that the bucket keeps, newest first; with a prefix or key, those that changed it.

        `after` gives every commit after that one, oldest first. `system` adds those that touch only leases and jobs.
        """
        from bucketlog.history.commits import CommitLog

        keys = key_range(prefix) if prefix else None
        if key is not None:
            if prefix:
                raise InvalidInput("Give a key or a prefix, not both.")
            keys = encode_key(key), encode_key(key) + b"\0"
        require_limit(limit)
        if after is not None:
            require_commit_number(after, "commit")
        is_forwards = after is not None or oldest_first
        log = CommitLog(self._checkout, keys, system, after, is_forwards)
        return AsyncLog(self, log.next_batch, limit)

    async def get_at(self, key: str, commit: int) -> Record:
        """The record as it was at that commit. Raises `HistoryGone` if the bucket no longer keeps it."""
        from bucketlog.history.past import entry_at, lineage_at
        from bucketlog.history.reading import replanning

        checkout, encoded_key = self._checkout, encode_key(key)
        require_commit_number(commit, "commit")

        async def read(head: Head) -> Record:
            value, version = await entry_at(checkout, head, encoded_key, commit) or (b"null", 0)
            return Record(key, decode_value(value), version, commit, lineage_at(head, commit).hex())

        return await replanning(checkout, read)


class History(BlockingBase):
    _inner: AsyncHistory

    def watch(self, prefix: str = "", after: int | None = None, *, through: int | None = None) -> Watch:
        """Each change to a key with the prefix, from now or after a commit, for ever or through a commit.

        A rewind or recovery comes as a `LineageChanged`. Raises `HistoryGone` rather than skip a change.
        """

        async def start() -> AsyncWatch:
            return await self._inner.watch(prefix, after, through=through)

        return Watch(self._thread.run(start()), self._thread)

    log = blocking_stream(AsyncHistory.log)
    get_at = blocking(AsyncHistory.get_at)
