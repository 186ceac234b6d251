"""The leases that a write is made under without its asking: those of open blocks and of parent processes.

A write from inside a block is that block's. Any other write of the process may be any block's, as from a thread pool,
so it borrows the fences of all that are open on its store.
"""

import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar

from bucketlog.checkout import Checkout, Fence, writes_under_way
from bucketlog.errors import LeaseLost
from bucketlog.leases.grants import lease_key
from bucketlog.leases.inherited import inherited_fences


class _Block:
    """Code that runs under a lease or, with no fence, has opted out of those around it."""

    def __init__(self, checkout: Checkout, fence: Fence | None) -> None:
        self.scope = _scope(checkout)
        self.fence = fence
        self.pid = os.getpid()
        self.ended_well: bytearray | mmap.mmap = bytearray(1)  # a fork turns it into shared memory

    @property
    def applies(self) -> bool:
        return self.pid == os.getpid() or not self.ended_well[0]


class _Borrowed:
    def __init__(self, block: _Block, fence: Fence) -> None:
        self.scope = block.scope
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


class _Forked:
    """A lease of the process that this one was forked from. Its renewals do not show here, so the log alone judges."""

    def __init__(self, fence: Fence) -> None:
        self.key, self.generation = fence.key, fence.generation

    def check(self) -> None:
        pass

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


def ambient_fences(checkout: Checkout) -> list[Fence]:
    """For a user's write that names no lease."""
    scope = _scope(checkout)
    blocks = [] if _entered_blocks(checkout) else [b for b in _open.copy() if b.scope == scope and b.applies]
    return [*own_fences(checkout), *(_Borrowed(block, block.fence) for block in blocks if block.fence)]


def borrowers(checkout: Checkout, key: bytes) -> set[object]:
    """The writes under way that have borrowed this lease's fence, as keys of `writes_under_way`."""
    scope = _scope(checkout)
    return {
        write
        for write, fences in writes_under_way.copy().items()
        if any(isinstance(fence, _Borrowed) and fence.key == key and fence.scope == scope for fence in fences)
    }


def _scope(checkout: Checkout) -> object:
    return checkout.env.process, checkout.store_id


def _entered_blocks(checkout: Checkout) -> list[_Block]:
    scope = _scope(checkout)
    return [block for block in _entered.get() if block.scope == scope and block.applies]


def _before_fork() -> None:
    for block in _open.copy():
        if isinstance(block.ended_well, bytearray):
            block.ended_well = mmap.mmap(-1, 1)


def _in_forked_child() -> None:
    """It belongs to the blocks that forked it, or else may to any."""
    entered = _entered.get()
    writes_under_way.clear()
    for block in _open.copy():
        block.fence = block.fence and _Forked(block.fence)
        if block not in entered and any(other.scope == block.scope for other in entered):
            del _open[block]


os.register_at_fork(before=_before_fork, after_in_child=_in_forked_child)
