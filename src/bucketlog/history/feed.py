"""The change feed: every change after a commit, in order, with no gap or repeat."""

import math
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from typing import Any

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone, Unavailable
from bucketlog.history import reading
from bucketlog.history.archive import Archive
from bucketlog.history.events import Change, Event, LineageChanged
from bucketlog.history.footing import Footing
from bucketlog.history.sieve import Sieve, Sleeper
from bucketlog.protocol import divergence
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Changes, shared_prefix

Batch = tuple[list[Any], int]  # with the commit through which the feed is then complete


def decoded(changes: Changes, start: bytes, end: bytes, lineage: str, after: int = 0) -> list[Change]:
    return [
        Change(key.decode(), None if value is None else decode_value(value), value is None, commit, lineage)
        for key, value, commit in zip(changes.keys, changes.values, changes.versions, strict=True)
        if start <= key < end and commit > after
    ]


class Feed(reading.Resumable[Batch]):
    """The changes to a range of keys, after one commit and through another, or for ever."""

    def __init__(
        self,
        checkout: Checkout,
        keys: tuple[bytes, bytes],
        after: int | Position,
        footing: Footing,
        through: int | None,
        events_in: Callable[[Changes, int], list[Any]] | None = None,
    ) -> None:
        """`events_in` makes other events than changes, of a round's commits after the one that it is given."""
        self._events_in = events_in
        self._checkout = checkout
        self._footing = footing  # from when it was asked for, which may be long before it is read
        self._start, self._end = keys
        self._through = math.inf if through is None else through
        self._commit = after.commit if isinstance(after, Position) else after  # all up to here has been given
        self._round = after.round if isinstance(after, Position) else 0  # no later commit is in a round up to here
        self._chain = after.chain if isinstance(after, Position) else None  # at that round, if known
        self._is_placed = isinstance(after, Position)
        self._import_from = self._start  # how far into an import's records the feed is
        self._sieve = Sieve.of(checkout)
        self._sleeper: Sleeper | None = None
        self._read_to = after if isinstance(after, Position) else None
        super().__init__(self._follow)

    @property
    def slept_through(self) -> int:
        """The commit through which it was last complete with nothing to give. Safe from any thread."""
        return sleeper.passed.commit if (sleeper := self._sleeper) else 0

    async def _follow(self) -> AsyncGenerator[Batch, None]:
        """It raises if it cannot start. From then on it waits out any outage."""
        if not self._is_placed:
            head = await self._checkout.head()
            await self._footing.require(head.position)
            reading.require_made(head, self._commit)
            self._find_place(head)
        prefixes = [SYSTEM if self._events_in else shared_prefix(self._start, self._end)]
        with self._checkout.narrowing.covering(prefixes):
            async with aclosing(self._follow_from_place()) as batches:
                async for batch in batches:
                    yield batch

    async def _follow_from_place(self) -> AsyncGenerator[Batch, None]:
        retry, is_lost = Retry(self._checkout.env), False
        while self._commit < self._through:
            try:
                if is_lost:  # the rounds that are gone may have held no commit, or be the gap before a recovery
                    lost_at, head = self._round, await self._checkout.head()
                    await self._footing.require(self._read_to)
                    self._find_place(head)
                    if self._round <= lost_at:
                        raise reading.history_gone(head, self._commit + 1)
                is_lost = False
                await self._sleep()
                newest = await self._checkout.wait_for_round(self._round, may_be_thin=True)
                retry.reset()
                async with aclosing(self._read(newest.round)) as batches:
                    async for batch in batches:
                        yield batch
            except _RoundsGone:
                is_lost = True
            except Unavailable as error:
                self._checkout.client.require_keys()
                logger.warning("the change feed is waiting for the bucket: %s", error)
                await retry.pause(first_s=1)

    async def _sleep(self) -> None:
        """Through the rounds that leave its keys alone."""
        if self._through == math.inf and (since := self._read_to) and since.round == self._round:
            with self._sieve.sleeping([shared_prefix(self._start, self._end)], since) as self._sleeper:
                try:
                    await self._sleeper.woken.wait(math.inf)
                finally:
                    at = self._read_to = self._sleeper.passed
                    self._round, self._chain, self._commit = at.round, at.chain, max(self._commit, at.commit)

    def _find_place(self, head: Head) -> None:
        self._round, self._chain, self._is_placed = reading.round_before(head, self._commit + 1), None, True

    async def _read(self, through_round: int) -> AsyncGenerator[Batch, None]:
        checkout, stretch, copy_round = self._checkout, None, 0
        with checkout.noting_damage():
            if through_round > (copy_round := checkout.position.round) and self._chain and not self._events_in:
                stretch = checkout.local.thin_after(self._round, self._chain)
        if stretch and stretch.reach.covers(self._start, self._end):
            await self._footing.require(self._read_to)
            at = stretch.position
            after, self._commit = self._commit, max(self._commit, int(min(at.commit, self._through)))
            changes = stretch.changes_between(after, self._commit)
            self._round, self._chain, self._read_to = at.round, at.chain, at
            if after < self._commit:
                yield decoded(changes, self._start, self._end, at.lineage.hex()), self._commit
            return
        if copy_round <= self._round:
            copy_round = (await checkout.sync()).round
        through_round = min(through_round, copy_round)
        async with aclosing(self._checkout.rounds(self._round, through_round)) as rounds:
            while self._commit < self._through:
                try:
                    frames = await anext(rounds)
                except StopAsyncIteration:
                    return
                except HistoryGone:
                    raise _RoundsGone from None
                await self._footing.require(self._read_to)
                for frame in frames:
                    if self._chain not in (None, frame.previous):
                        raise divergence.diverged(f"the bucket has a different history up to commit {self._commit}")
                    if self._commit < min(frame.commit, self._through):
                        async with aclosing(self._events(frame)) as batches:
                            async for batch in batches:
                                yield batch
                    self._round, self._chain = frame.round, frame.chain
                    self._read_to = frame.position(self._checkout.store_id)

    async def _events(self, frame: Frame) -> AsyncGenerator[Batch, None]:
        checkout, lineage = self._checkout, frame.lineage.hex()
        started, archive = None, Archive(checkout, keeps=False)
        if frame.is_reset or reading.first_commit(frame) > self._commit + 1:
            head = await archive.refresh()
            if reading.commit_before(head, frame) > self._commit:
                raise reading.history_gone(head, self._commit + 1)
            started = reading.lineage_started_by(head, frame.commit)
            if self._through < frame.commit:
                divergence.require_kept(int(self._through), head.index.lineages)
        events: list[Event] = []
        if started:
            events.append(LineageChanged(frame.commit, lineage, started.cause, started.went_back_to))
        elif self._events_in:
            events += self._events_in(await self._sieve.changes(frame, self._start, self._end), self._commit)
        elif frame.is_reset:
            async with aclosing(archive.imported_by(frame.commit, self._import_from, self._end)) as imported:
                async for changes in imported:
                    if changes.keys:
                        if events:  # the last batch is held back, to go with the import's own commit
                            self._import_from = changes.keys[0]
                            yield events, self._commit
                        events = [*decoded(changes, self._start, self._end, lineage)]
            self._import_from = self._start
        else:
            changes = await self._sieve.changes(frame, self._start, self._end)
            events += decoded(changes, self._start, self._end, lineage, self._commit)
        self._commit = int(min(frame.commit, self._through))
        if self._commit < frame.commit:
            events = [event for event in events if event.commit <= self._commit]
        yield events, self._commit


class _RoundsGone(Exception):
    """Unlike `HistoryGone`, this does not yet prove that a commit is lost."""
