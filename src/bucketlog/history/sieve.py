"""Lets any number of a process's tasks wait for changes to some keys, and reads each round once for all of them."""

import asyncio
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import aclosing, contextmanager, suppress
from typing import ClassVar, Final
from weakref import WeakValueDictionary

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.history import reading
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Changes, prefix_end
from bucketlog.tasks import Flag

_FEW_PREFIXES: Final = 8  # searching a round's bytes for these is quicker than decoding it
_KEPT_ROUNDS: Final = 64
_KEPT_CHANGES: Final = 100_000  # of a usual size, beside those of the newest round


class _Sorted:
    """One round's changes, by key."""

    def __init__(self, changes: Changes) -> None:
        self._changes = changes
        self._order = sorted(range(len(changes.keys)), key=changes.keys.__getitem__)
        self.keys = list(map(changes.keys.__getitem__, self._order))
        self.weight = len(self.keys) + sum(map(len, filter(None, changes.values))) // 128

    def places(self, start: bytes, end: bytes) -> list[int]:
        return self._order[bisect_left(self.keys, start) : bisect_left(self.keys, end)]

    def between(self, start: bytes, end: bytes) -> Changes:
        places, whole = sorted(self.places(start, end)), self._changes
        keys, values, versions = whole.keys, whole.values, whole.versions
        return Changes([keys[at] for at in places], [values[at] for at in places], [versions[at] for at in places])


class Sleeper:
    """A waiting watcher. Its `woken` is set by the first round that may concern it, or by a failure to read."""

    def __init__(self, sieve: "Sieve", since: Position) -> None:
        self._sieve = sieve
        self.since = since
        self.woken = Flag()
        self._woken_at: Position | None = None

    @property
    def passed(self) -> Position:
        """No round after `since` and up to here concerns it. Safe from any thread."""
        sifted = self._sieve.sifted  # first, since it moves on only once those concerned are woken
        return self._woken_at or (sifted if sifted and sifted.round > self.since.round else self.since)

    def wake(self) -> None:
        self._woken_at = self.passed
        self.woken.set()


class Sieve:
    """It follows the log only while somebody sleeps."""

    _in_use: ClassVar["WeakValueDictionary[Checkout, Sieve]"] = WeakValueDictionary()

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._sleepers: dict[bytes, dict[Sleeper, None]] = {}  # by prefix
        self._lengths: set[int] = set()  # of those
        self._decoded: dict[bytes, _Sorted] = {}  # by chain hash
        self._task: asyncio.Task[None] | None = None
        self.sifted: Position | None = None

    @classmethod
    def of(cls, checkout: Checkout) -> "Sieve":
        return cls._in_use.setdefault(checkout, cls(checkout))

    async def changes(self, frame: Frame, start: bytes, end: bytes) -> Changes:
        """What the round's own commits wrote in that range, in their order."""
        return (await self._sorted(frame)).between(start, end)

    @contextmanager
    def sleeping(self, prefixes: Sequence[bytes], since: Position) -> Iterator[Sleeper]:
        """One who is not abreast of the local copy is woken at once, so that nobody waits while it catches up."""
        checkout, position = self._checkout, None
        with checkout.noting_damage():
            position = checkout.position
        if since != position or (self.sifted and self.sifted.round > since.round):
            (sleeper := Sleeper(Sieve(checkout), since)).wake()
            yield sleeper
            return
        if self._task is None:
            self.sifted, self._task = since, checkout.in_background(self._sift(since))
            self._task.add_done_callback(self._end)
        sleeper = Sleeper(self, since)
        for prefix in prefixes:
            self._sleepers.setdefault(prefix, {})[sleeper] = None
            self._lengths.add(len(prefix))
        try:
            yield sleeper
        finally:
            sleeper.wake()
            for prefix in prefixes:
                del self._sleepers[prefix][sleeper]
                if not self._sleepers[prefix]:
                    del self._sleepers[prefix]
            if self._task and not self._sleepers:
                self._end(self._task)

    def _end(self, task: asyncio.Task[None]) -> None:
        if task is self._task:
            task.cancel()
            for sleepers in self._sleepers.values():
                for sleeper in sleepers:
                    sleeper.wake()
            self._task = self.sifted = None

    async def _sift(self, at: Position) -> None:
        """It ends at anything but an ordinary round."""
        with suppress(Error), self._checkout.narrowing.covering(self._sleepers):
            while True:
                newest = await self._checkout.wait_for_round(at.round, may_be_thin=True)
                if newest.round > self._checkout.position.round:
                    return
                async with aclosing(self._checkout.rounds(at.round, newest.round)) as batches:
                    async for frames in batches:
                        for frame in frames:
                            if frame.is_reset or not frame.follows(at):
                                return
                            for prefix in await self._prefixes_in(frame):
                                for sleeper in self._sleepers[prefix]:
                                    if sleeper.since.round < frame.round:
                                        sleeper.wake()
                            at = self.sifted = frame.position(at.store_id)

    async def _prefixes_in(self, frame: Frame) -> list[bytes]:
        prefixes = self._sleepers
        if len(prefixes) <= _FEW_PREFIXES:
            return list(filter(frame.may_change_under, prefixes))
        changes = await self._sorted(frame)
        if len(changes.keys) * len(self._lengths) < len(prefixes):
            return sorted({key[:length] for key in changes.keys for length in self._lengths} & prefixes.keys())
        return [prefix for prefix in prefixes if changes.places(prefix, prefix_end(prefix))]

    async def _sorted(self, frame: Frame) -> _Sorted:
        if (changes := (kept := self._decoded).get(frame.chain)) is None:
            changes = _Sorted(await reading.changes_in(self._checkout, frame))
            while len(kept) >= _KEPT_ROUNDS or sum(each.weight for each in kept.values()) > _KEPT_CHANGES:
                del kept[next(iter(kept))]
            kept[frame.chain] = changes
        return changes
