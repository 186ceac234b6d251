"""Whether a write that is made under leases may be sent.

A lease may lapse while the one loop that can replace it is blocked, perhaps by the write itself.
The runner goes on with the heartbeat until that loop has done so. A renewal that it stores after a lapse does not
prove the lease, since a takeover deletes the heartbeat and some servers then accept a new one. But a heartbeat is
deleted only after its grant has closed, and the log refuses a write whose grant has. So a write that is sent within a
TTL of such a renewal, and saved, was made under a live lease. Nothing but a write may rely on it.
"""

import asyncio
import enum
from collections.abc import Sequence
from typing import Final, Protocol
from weakref import WeakSet

from bucketlog.errors import LeaseLost
from bucketlog.tasks import start_lazily

_LOOK_S: Final = 0.1
_LOOKS_FOR_THE_LOOP: Final = 50  # counted, so that a pause of the whole process uses none up


class Fence(Protocol):
    """A grant that a write is made under."""

    @property
    def key(self) -> bytes:
        """The record whose version is the grant's generation for as long as it is open."""

    @property
    def generation(self) -> int: ...

    def check(self) -> None:
        """Raises `LeaseLost` once the holder's deadline has passed. It is called before every send."""

    async def goes_on_after(self, generation: int) -> bool:
        """Waits while the work is suspended. True if it has gone on under a later grant than that one."""


class Lapse(enum.IntEnum):
    """What has become of the heartbeat of a lease that has lapsed, while its own loop has not yet replaced it."""

    UNRENEWED = enum.auto()
    RENEWED = enum.auto()  # within its TTL
    ENDED = enum.auto()  # as by a takeover


_held_back: WeakSet[BaseException] = WeakSet()


def lapse_of(fence: Fence) -> Lapse | None:
    """Only a fence whose lease a renewer may keep has a `lapse`."""
    return getattr(fence, "lapse", None)


def is_held_resumably(fence: Fence) -> bool:
    """Whether its holder knows of no loss, and would suspend the work on hearing of one."""
    return getattr(fence, "is_held_resumably", False)


def require_fences(fences: Sequence[Fence]) -> None:
    """Raises `LeaseLost` unless a write whose precondition is their grants may be sent now."""
    for fence in fences:
        try:
            fence.check()
        except LeaseLost as error:
            if lapse_of(fence) is not Lapse.RENEWED:
                _held_back.add(error)
                raise


async def may_write_again(fences: Sequence[Fence], generations: Sequence[int], error: Exception) -> bool:
    """Whether to resend a write that failed with that error. It waits while the work under a fence is suspended."""
    is_held_back = error in _held_back
    for fence, generation in zip(fences, generations, strict=True):
        if isinstance(error, LeaseLost) and error.closed_grant == fence.key:
            await _until_holder_has_heard(fence, generation)
    if any([await _goes_on(fence, old, is_held_back) for fence, old in zip(fences, generations, strict=True)]):
        return True
    return is_held_back and (not _is_refused(fences) or Lapse.UNRENEWED in map(lapse_of, fences))


async def _until_holder_has_heard(fence: Fence, generation: int) -> None:
    """The log may tell a write of a loss first, but only the holder can say whether that ends the work."""
    for _ in range(_LOOKS_FOR_THE_LOOP):
        if not is_held_resumably(fence) or fence.generation != generation:
            return
        await asyncio.sleep(_LOOK_S)


async def _goes_on(fence: Fence, generation: int, is_held_back: bool) -> bool:
    """Its `goes_on_after`, which may be waiting for a blocked loop, and so is given up as its lapse requires."""
    if not hasattr(type(fence), "lapse"):
        return await fence.goes_on_after(generation)
    waiting, looks = start_lazily(fence.goes_on_after(generation)), _LOOKS_FOR_THE_LOOP
    try:
        while True:
            await (asyncio.sleep(_LOOK_S) if waiting.done() else asyncio.wait([waiting], timeout=_LOOK_S))
            lapse = lapse_of(fence)
            if waiting.done() and (waiting.result() or lapse is None):
                return waiting.result()
            if lapse is Lapse.RENEWED and is_held_back:
                return False
            if lapse in (Lapse.RENEWED, Lapse.ENDED) and not (looks := looks - 1):  # only a new grant could help
                return False
    finally:
        waiting.cancel()


def _is_refused(fences: Sequence[Fence]) -> bool:
    try:
        require_fences(fences)
    except LeaseLost:
        return True
    return False
