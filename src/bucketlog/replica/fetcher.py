"""Fetches what reads of a copy on demand miss, and moves that copy to newer snapshots."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import cached_property
from typing import TYPE_CHECKING, Final, TypeVar

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, Retry
from bucketlog.errors import Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.local.holding import Keep, Miss, outgrown
from bucketlog.protocol.head import Head
from bucketlog.replica.catch_up import CatchUp

if TYPE_CHECKING:
    from bucketlog.stored_log.ranges import RangeReader

T = TypeVar("T")

_MOST_REPEATS: Final = 4  # of one miss in one piece of work


class Collected(Unavailable):
    """A view's objects are gone, and its copy has moved to a snapshot that does without them."""

    def __init__(self, snapshot: str) -> None:
        problem = "The bucket no longer keeps the files that this view of a checkout on demand was reading"
        super().__init__(problem, advice="Read again, at a newer commit.")
        self.snapshot = snapshot


class Fetcher:
    """Its calls are patient, and the caller sets the time limit."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, catch_up: CatchUp, whole_head: Callable[[], Awaitable[Head]]
    ) -> None:
        self._client = client
        self._local = local
        self._catch_up = catch_up
        self._whole_head = whole_head
        self._moving = asyncio.Lock()

    @cached_property
    def _ranges(self) -> "RangeReader":
        from bucketlog.stored_log.ranges import RangeReader  # a full checkout never needs it

        return RangeReader(self._client)

    async def fetch(self, miss: Miss) -> None:
        while True:
            bucket = self._client.bucket
            try:
                return await self._ranges.fetch_missed(miss)
            except (Missing, DamagedObject) as error:
                await self.move_on()
                state, view = self._local.files.state(), miss.view
                has_moved = state.snapshot != miss.snapshot or state.keep is None
                if has_moved and view and self._local.renew_tables_of(view):
                    return
                if has_moved or (view and view.was_renewed):  # then its tail may be older than the history
                    raise Collected(miss.snapshot) from error
                if self._client.bucket is bucket:
                    raise Unavailable(error.problem, advice="Run `bucketlog verify --bucket`.") from error

    async def move_on(self) -> None:
        """To the newest snapshot, unless the copy is there or is a full one."""
        async with self._moving:
            await self._restore(lambda: self._local.keep_prefixes)

    async def hold(self, keep: Keep | None) -> None:
        """Make a copy on demand keep those prefixes, or with None every record. A full copy stays as it is."""
        if self._local.files.state().keep != keep:
            await self._restore(lambda: keep)

    async def _restore(self, keep: Callable[[], Keep | None]) -> None:
        retry, began = Retry(self._client.env), self._local.files.state()
        while True:
            head = await self._whole_head()
            state = self._local.files.state()
            is_newer = state.snapshot != began.snapshot or state.snapshot == head.index.snapshots[-1].key
            if state.keep is None or (state.keep == keep() and is_newer):
                return
            try:
                await self._catch_up.rebuild(head, keep())
            except Missing:
                if (await self._whole_head()).index == head.index:
                    raise
            if (now := self._local.files.state()).table_sets != state.table_sets and now.keep == keep():
                return
            await retry.pause()


async def fetching(work: Callable[[], Awaitable[T]], fetch: Callable[[Miss], Awaitable[None]]) -> T:
    """Run `work` until it misses nothing."""
    repeats: dict[object, int] = {}
    while True:
        try:
            try:
                return await work()
            except Miss as miss:
                repeats[miss.what] = repeats.get(miss.what, 0) + 1
                if repeats[miss.what] > _MOST_REPEATS:
                    raise outgrown() from None
                await fetch(miss)
        except Collected as collected:
            if collected.snapshot in repeats:  # it keeps to its view
                raise
            repeats[collected.snapshot] = 1
