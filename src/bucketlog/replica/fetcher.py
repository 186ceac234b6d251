"""Fetches what reads of a copy on demand miss, and moves that copy to newer snapshots."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import cached_property, partial
from itertools import takewhile
from typing import TYPE_CHECKING, Final, TypeVar, cast

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, Retry, logger
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.local.holding import Keep, Miss, Need, outgrown
from bucketlog.protocol.head import Head
from bucketlog.replica.replica import Replica

if TYPE_CHECKING:
    from bucketlog.local.thin_view import ThinView
    from bucketlog.stored_log.ranges import RangeReader

T = TypeVar("T")
ReadHead = Callable[[], Awaitable[Head]]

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
        self, client: BucketClient, local: LocalCopy, replica: Replica, whole_head: ReadHead, index_of_head: ReadHead
    ) -> None:
        self._client = client
        self._local = local
        self._replica, self._lost = replica, replica.catch_up.lost_snapshots
        self._whole_head, self._index_of_head = whole_head, index_of_head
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
                if self._local.files.state().snapshot == miss.snapshot and self._client.bucket is bucket:
                    await self._lost.note(await self._index_of_head(), error.key)
                    await self.move_on()
                state, view = self._local.files.state(), cast(LocalView | None, miss.view)
                has_moved = state.snapshot != miss.snapshot or state.keep is None
                if has_moved and view and self._local.renew_tables_of(view):
                    return
                if has_moved or (view and view.was_renewed):  # then its tail may be older than the history
                    raise Collected(miss.snapshot) from error
                if self._client.bucket is bucket:
                    raise Unavailable(error.problem, advice="Run `bucketlog verify --bucket`.") from error

    async def move_on(self) -> None:
        """To the newest snapshot that may serve, unless the copy is there or is a full one."""
        async with self._moving:
            await self._restore(lambda: self._local.keep_prefixes)

    async def shorten_tail(self) -> None:
        """Like `move_on`, but while the copy's own tail will do, it reads only the index of `head`."""
        async with self._moving:
            head, state = await self._index_within_reach(), self._local.files.state()
            newest = head.index.snapshots[-1]  # a base may have replaced later layers, and then the next is soon due
            is_there = state.snapshot == newest.key or state.base.round > newest.position.round
            has_moved = is_there or await self._move_by_tail(head) or await self._move_by_thin(head)
            if not (has_moved and await self._erase(head)):
                await self._restore(lambda: self._local.keep_prefixes)
        if state.keep == ():  # then every read of a record needs it, and a job's start would wait
            await self._fetch_manifest()

    async def view_to_widen(self, view: "ThinView") -> LocalView:
        """One of all records, from which only a little of the log leads to that view."""
        if self._local.files.state().position.round < view.position.round:
            async with self._moving:
                with suppress(Missing, DamagedObject):
                    await self._move_by_thin(await self._index_within_reach(view.position.round - 1))
        base = self._local.base_view()
        is_nearer = not base.is_whole and view.under.position.round < base.position.round < view.position.round
        return base if is_nearer else view.under

    async def _index_within_reach(self, through: int | None = None) -> Head:
        """Without the snapshots that a narrow checkout's thin rounds have yet to reach."""
        head = self._lost.left_out_of(await self._index_of_head())
        if thin := self._local.thin_state():
            through = through or thin.position.round
            if snapshots := list(takewhile(lambda it: it.position.round <= through, head.index.snapshots)):
                return replace(head, index=replace(head.index, snapshots=snapshots))
        return head

    async def _move_by_thin(self, head: Head) -> bool:
        if self._local.thin_state() and not self._replica.is_damaged:
            await self._replica.catch_up.move_by_thin(head)
        return self._local.files.state().snapshot == head.index.snapshots[-1].key

    async def _fetch_manifest(self) -> None:
        from bucketlog.local.split_tables import SplitTables

        files = self._local.files
        with suppress(Missing, Corrupt):  # the next read meets it too
            if isinstance(tables := files.consistently(files.tables), SplitTables):
                await self._ranges.fetch([tables.manifest], Need())

    async def merge_runs(self, *, quick: bool = False) -> None:
        """It makes no request."""
        from bucketlog.local.kept_runs import merge_kept_runs

        await self._rewrite(partial(merge_kept_runs, self._local.files, quick))

    async def _move_by_tail(self, head: Head) -> bool:
        from bucketlog.local.kept_runs import move_by_tail

        return bool(await self._rewrite(partial(move_by_tail, self._local.files, head.index)))

    async def _erase(self, head: Head) -> bool:
        """False if the copy still rests on what has been erased. It makes no request."""
        from bucketlog.local.kept_runs import fold_kept

        if not self._local.files.state().rests_on_erased:
            return True
        return bool(await self._rewrite(partial(fold_kept, self._local.files, head.index)))

    async def _rewrite(self, work: Callable[[], T]) -> T | None:
        """None if the copy is damaged. The next read of `head` repairs it."""
        if self._replica.is_damaged:
            return None
        try:
            result = await self._client.env.offload(work)
            await self._client.env.offload(self._local.sweep)
        except Corrupt as error:
            logger.warning("%s. It will be repaired from the bucket.", error.problem)
            self._replica.note_damage()
            return None
        return result

    async def hold(self, keep: Keep | None) -> None:
        """Make a copy on demand keep those prefixes, or with None every record. A full copy stays as it is."""
        if self._local.files.state().keep != keep:
            await self._restore(lambda: keep)

    async def _restore(self, keep: Callable[[], Keep | None]) -> None:
        retry, began = Retry(self._client.env), self._local.files.state()
        while True:
            head = self._lost.left_out_of(await self._whole_head())
            state = self._local.files.state()
            is_newer = state.snapshot != began.snapshot or state.snapshot == head.index.snapshots[-1].key
            if state.keep is None:
                return
            if state.keep == keep() and (is_newer or await self._move_by_tail(head)) and await self._erase(head):
                return
            try:
                await self._replica.catch_up.rebuild(head, keep())
            except Missing:
                if self._lost.left_out_of(await self._whole_head()).index == head.index:
                    raise
            now = self._local.files.state()
            if now.table_sets != state.table_sets and now.keep == keep() and await self._erase(head):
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
