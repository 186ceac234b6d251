"""The leases that a write is made under without its asking: those of open blocks and of parent processes.

A write from inside a block is that block's. Any other write of the process may be any block's, as from a thread pool,
so it borrows the fences of all that are open on its store.

A parent's lease reaches its child through a variable and a deadline file.
"""

import asyncio
import mmap
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec import Struct

from bucketlog.checkout import BorrowedFence, Checkout, Fence, borrowing_writes
from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.job_clock import JobClock, current_clock, slowest
from bucketlog.leases.grants import TOO_LATE, lease_key, lease_lost
from bucketlog.leases.notes import Stamp, is_abandoned, marker_of

FENCES_VARIABLE: Final = "BUCKETLOG_FENCES"

_SUSPENDED_POLL_S = 0.1


class _Block:
    """Code that runs under a lease or, with no fence, has opted out of those around it."""

    def __init__(self, checkout: Checkout, fence: Fence | None) -> None:
        self.scope = _scope(checkout)
        self.fence = fence
        self.clock = current_clock()
        self.pid = os.getpid()
        self.ended_well: bytearray | mmap.mmap = bytearray(1)  # a fork turns it into shared memory

    @property
    def applies(self) -> bool:
        return self.pid == os.getpid() or not self.ended_well[0]


class _Borrowed(BorrowedFence):
    def __init__(self, block: _Block, fence: Fence) -> None:
        self.scope, self.clock = block.scope, block.clock
        self.key = fence.key
        self._fence: Fence | None = fence
        self._block: _Block | None = block  # until the first check

    @property
    def generation(self) -> int:
        return self._fence.generation if self._fence else 0

    def check(self) -> None:
        # A block waits for the writes under way. One that it ended too soon to see counts as begun after it.
        if self._block and self._block.ended_well[0]:
            self._fence, self.key = None, lease_key("")
        self._block = None
        try:
            if self._fence:
                self._fence.check()
        except LeaseLost as error:
            raise LeaseLost(f"{error} If this write is no part of that work, make it in `db.unfenced()`.") from None

    async def goes_on_after(self, generation: int) -> bool:
        return self._fence is not None and await self._fence.goes_on_after(generation)


class PlainFence(NamedTuple):
    """A record's version, under which nothing is suspended or resumed."""

    key: bytes
    generation: int
    check: Callable[[], None] = lambda: None

    async def goes_on_after(self, generation: int) -> bool:
        return False


_entered: ContextVar[tuple[_Block, ...]] = ContextVar("bucketlog_fences", default=())
_open: dict[_Block, None] = {}


@contextmanager
def fenced_by(checkout: Checkout, fence: Fence | None) -> Iterator[None]:
    """Fence this thread's or task's writes to the store, and the process's unclaimed ones. None opts out of both."""
    block = _Block(checkout, fence)
    try:
        _entered.set((*_entered.get(), block))
        if fence:
            _open[block] = None
        yield
    finally:  # blocks need not end in the order that they began
        _open.pop(block, None)
        _entered.set(tuple(other for other in _entered.get() if other is not block))
        if fence and block.pid == os.getpid():
            with suppress(LeaseLost):
                fence.check()
                block.ended_well[0] = 1


def own_fences(checkout: Checkout) -> list[Fence]:
    """Those that the caller is known to run under."""
    fences: list[Fence] = []
    for block in _entered_blocks(checkout):
        fences = [*fences, block.fence] if block.fence else []
    return [*inherited_fences(checkout), *fences]


def entered_fences() -> list[Fence]:
    """Of the blocks that this thread or task is in, on any store."""
    return [block.fence for block in _entered.get() if block.fence]


def ambient_fences(checkout: Checkout) -> list[Fence]:
    """For a user's write that names no lease."""
    scope = _scope(checkout)
    blocks = [] if _entered_blocks(checkout) else [b for b in _open.copy() if b.scope == scope and b.applies]
    return [*own_fences(checkout), *(_Borrowed(block, block.fence) for block in blocks if block.fence)]


def borrowed_clock() -> JobClock | None:
    """For a thread that may be any job's, as a pool's is, whichever store it calls."""
    if not _open or current_clock() or any(block.fence is None for block in _entered.get()):
        return None
    return slowest(block.clock for block in _open.copy())


def borrowers(checkout: Checkout, key: bytes) -> set[object]:
    """The writes under way that have borrowed this lease's fence, as keys of `borrowing_writes`."""
    scope = _scope(checkout)
    return {
        write
        for write, fences in borrowing_writes.copy().items()
        if any(isinstance(fence, _Borrowed) and fence.key == key and fence.scope == scope for fence in fences)
    }


def _scope(checkout: Checkout) -> object:
    return checkout.env.process, checkout.store_id


def _entered_blocks(checkout: Checkout) -> list[_Block]:
    scope = _scope(checkout)
    return [block for block in _entered.get() if block.scope == scope and block.applies]


class ParentLease(Struct, frozen=True):
    """An entry of `FENCES_VARIABLE`."""

    store_id: str
    name: str
    generation: int
    deadline_file: str


class InheritedFence:
    """A parent's lease. Another store's log cannot judge it, so there only its deadline holds."""

    def __init__(self, parent: ParentLease, store_id: bytes, env: Environment) -> None:
        self._parent = parent
        self._env = env
        self._is_ours = parent.store_id == store_id.hex()
        self._asked_under = parent.generation
        self.key = lease_key(parent.name if self._is_ours else "")

    @property
    def generation(self) -> int:
        """That of the parent's latest grant."""
        with suppress(LeaseLost):  # `check` reports it
            self._asked_under = self.stamp().generation
        return self._asked_under if self._is_ours else 0

    def stamp(self) -> Stamp:
        """Raises `LeaseLost` unless the file shows time left, or work that is only suspended."""
        return self._read()[0]

    def check(self) -> None:
        if not self._read()[1]:
            raise lease_lost(self._parent.name, TOO_LATE)

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if it waited and the same grant turned out to have been renewed."""
        has_waited = False
        while True:
            try:
                stamp, has_time = self._read()
            except LeaseLost:
                return False
            if has_time:
                return has_waited or stamp.generation != (generation if self._is_ours else self._asked_under)
            if is_abandoned(marker_of(Path(self._parent.deadline_file))):
                return False
            has_waited = True
            await asyncio.sleep(_SUSPENDED_POLL_S)

    def _read(self) -> tuple[Stamp, bool]:
        """The stamp, and whether it shows time left."""
        parent = self._parent
        # The clocks come first: a process that is frozen after reading the file would wake to find it expired.
        wall_time, now = self._env.wall_time(), self._env.now()
        try:
            stamp = msgspec.json.decode(Path(parent.deadline_file).read_bytes(), type=Stamp)
        except (OSError, ValueError) as error:
            raise lease_lost(parent.name, "it has ended, or its deadline file cannot be read") from error
        is_resumed = stamp.can_resume and stamp.generation > parent.generation
        if stamp.boot_id != self._env.boot_id() or not (is_resumed or stamp.generation == parent.generation):
            raise lease_lost(parent.name, "its deadline file is from another boot or grant")
        has_time = now + stamp.slept_s(now, wall_time) < stamp.deadline
        if not has_time and not stamp.can_resume:
            raise lease_lost(parent.name, TOO_LATE)
        return stamp, has_time


def parent_leases(environ: Mapping[str, str] = os.environ) -> list[ParentLease]:
    """Outermost first."""
    if not (text := environ.get(FENCES_VARIABLE)):
        return []
    try:
        return msgspec.json.decode(text, type=list[ParentLease])
    except ValueError as error:
        raise LeaseLost(f"{FENCES_VARIABLE} is damaged, so the lease it names counts as lost: {error}.") from error


def inherited_fences(checkout: Checkout, environ: Mapping[str, str] = os.environ) -> list[InheritedFence]:
    return [InheritedFence(parent, checkout.store_id, checkout.env) for parent in parent_leases(environ)]


def _before_fork() -> None:
    for block in _open.copy():
        if isinstance(block.ended_well, bytearray):
            block.ended_well = mmap.mmap(-1, 1)


def _in_forked_child() -> None:
    """It belongs to the blocks that forked it, or else may to any. No renewal shows here, so the log alone judges."""
    entered = _entered.get()
    borrowing_writes.clear()
    for block in _open.copy():
        block.fence = block.fence and PlainFence(block.fence.key, block.fence.generation)
        block.clock = None
        if block not in entered and any(other.scope == block.scope for other in entered):
            del _open[block]


os.register_at_fork(before=_before_fork, after_in_child=_in_forked_child)
