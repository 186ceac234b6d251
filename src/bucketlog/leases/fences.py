"""The leases that a write is made under without its asking: those of blocks of Python, and of parent processes.

A write from inside a block, or from work that it handed to a pool, is that block's. Any other write of the process may
be any block's, so it borrows the fences of all that are open on its store, and of those that started its thread.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import NamedTuple

from bucketlog.checkout import BorrowedFence, Checkout, Fence, borrowing_writes
from bucketlog.errors import LeaseLost
from bucketlog.job_clock import JobClock, current_clock, slowest
from bucketlog.leases.ancestry import inherited_leases
from bucketlog.leases.blocks import (
    Block,
    blocks_as_parents,
    entered,
    entered_blocks,
    inherited_in_force,
    likely_blocks,
    not_opted_out,
    open_blocks,
    origin,
    own_blocks,
    possible_blocks,
    without_opted_out,
    worked_for,
)
from bucketlog.leases.grants import lease_key
from bucketlog.leases.notes import leases_folder
from bucketlog.leases.parents import InheritedFence, ParentLease


class _Borrowed(BorrowedFence):
    def __init__(self, block: Block, fence: Fence, is_certain: bool) -> None:
        self.scope, self.clock = block.scope, block.clock
        self.key, self._is_certain = fence.key, is_certain
        self._fence: Fence | None = fence
        self._block, self._is_checked = block, False
        self.is_waiting = False  # for the block's release, which must not wait for it in turn

    @property
    def generation(self) -> int:
        return self._fence.generation if self._fence else 0

    def check(self) -> None:
        # A block waits for the writes under way. One that it ended too soon to see counts as begun after it.
        if not self._is_checked:
            self._drop_if_let_go()
        self._is_checked = True
        try:
            if self._fence:
                self._fence.check()
        except LeaseLost as error:
            raise LeaseLost(f"{error} If this write is no part of that work, make it in `db.unfenced()`.") from None

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if only the block's own release stood in the way."""
        if self._fence is None:
            return False
        if await self._fence.goes_on_after(generation):
            return True
        self.is_waiting = True
        try:
            await self._block.settled()
        finally:
            self.is_waiting = False
        self._drop_if_let_go()
        return self._fence is None

    def _drop_if_let_go(self) -> None:
        if not self._block.binds(self._is_certain):
            self._fence, self.key = None, lease_key("")


class PlainFence(NamedTuple):
    """A record's version, under which nothing is suspended or resumed."""

    key: bytes
    generation: int
    check: Callable[[], None] = lambda: None

    async def goes_on_after(self, generation: int) -> bool:
        return False


@contextmanager
def unfenced(checkout: Checkout) -> Iterator[None]:
    """Takes this thread's or task's writes to the store, and the work that it starts, out of every block."""
    with suppress(LeaseLost):  # a write reports it
        if any(parent.is_block for parent in parent_leases(checkout)):
            _wrap_standard_library()
    with inside(new_block(checkout, None)):
        yield


def new_block(checkout: Checkout, fence: Fence | None) -> Block:
    return Block(checkout, fence, _scope(checkout))


@contextmanager
def inside(block: Block) -> Iterator[None]:
    """Fences this thread's or task's writes to the store, and the process's unclaimed ones. `settle` it afterwards."""
    if block.fence:
        _wrap_standard_library()
    entry = None
    try:
        entry = entered.set((*entered.get(), block))
        if block.fence:
            open_blocks[block] = None
        yield
    except BaseException as error:
        block.end(error)
        if isinstance(error, GeneratorExit):
            block.dropped_entry = entry
        raise
    else:
        block.end(None)
    finally:  # blocks need not end in the order that they began
        entered.set(tuple(other for other in entered.get() if other is not block))
        open_blocks.pop(block, None)


def _wrap_standard_library() -> None:
    from bucketlog.leases.handing_on import wrap_standard_library  # which few commands need

    wrap_standard_library()


def borrowing_no_fence(checkout: Checkout) -> AbstractContextManager[None]:
    """For code that is known to work for no block but those that it is in."""
    scope = _scope(checkout)
    return nullcontext() if any(block.scope == scope for block in own_blocks()) else unfenced(checkout)


def own_fences(checkout: Checkout) -> list[Fence]:
    """Those that the caller is known to run under for as long as it runs."""
    fences: list[Fence] = []
    for block in _entered_blocks(checkout):
        if isinstance(block.fence, PlainFence):  # the block is another process's, and may let this one go
            fences.append(_Borrowed(block, block.fence, is_certain=False))
        else:
            fences = [*fences, block.fence] if block.fence else []
    return [*inherited_fences(checkout), *fences]


def known_fences(checkout: Checkout) -> list[Fence]:
    """For one write. With those of the blocks that handed its work to a pool."""
    handed = [block for block in not_opted_out(own_blocks()) if block not in entered.get()]
    return [*own_fences(checkout), *_borrowed(checkout, handed, is_certain=True)]


def entered_fences() -> list[Fence]:
    """Of the blocks that this thread or task is in, on any store."""
    return [block.fence for block in entered.get() if block.fence]


def ambient_fences(checkout: Checkout) -> list[Fence]:
    """For a user's write that names no lease."""
    if _entered_blocks(checkout):
        return known_fences(checkout)
    in_hand = without_opted_out(it.as_likely() for it in worked_for.copy() if it not in origin.get().parents)
    borrowed = _borrowed(checkout, possible_blocks(), is_certain=False)
    return [*known_fences(checkout), *inherited_fences(checkout, in_hand), *borrowed]


def _borrowed(checkout: Checkout, blocks: list[Block], is_certain: bool) -> list[Fence]:
    return [_Borrowed(it, it.fence, is_certain) for it in blocks if it.fence and it.scope == _scope(checkout)]


def borrowed_clock() -> JobClock | None:
    """For a thread that may be any job's, as a pool's is, whichever store it calls."""
    if not open_blocks or current_clock() or any(block.fence is None for block in own_blocks()):
        return None
    return slowest(block.clock for block in open_blocks.copy())


def borrowers(checkout: Checkout, key: bytes) -> set[object]:
    """The writes under way that have borrowed this lease's fence, as keys of `borrowing_writes`.

    Not those that wait for any block's release, since that may be waiting for a write that waits for this one.
    """
    scope = _scope(checkout)
    return {
        write
        for write, fences in borrowing_writes.copy().items()
        if any(isinstance(it, _Borrowed) and (it.key, it.scope) == (key, scope) for it in fences)
        and not any(isinstance(it, _Borrowed) and it.is_waiting for it in fences)
    }


def _scope(checkout: Checkout) -> object:
    return checkout.env.process, checkout.store_id


def _entered_blocks(checkout: Checkout) -> list[Block]:
    scope = _scope(checkout)
    return [block for block in entered_blocks() if block.scope == scope]


def parent_leases(checkout: Checkout) -> list[ParentLease]:
    """Outermost first."""
    return [*inherited_in_force(inherited_leases(leases_folder(checkout))), *without_opted_out(origin.get().parents)]


def inherited_fences(checkout: Checkout, parents: list[ParentLease] | None = None) -> list[InheritedFence]:
    """A block of Python fences only its own store, in its programs as in itself."""
    return [
        InheritedFence(parent, checkout.store_id, checkout.env)
        for parent in (parent_leases(checkout) if parents is None else parents)
        if not parent.is_block or parent.store_id == checkout.store_id.hex()
    ]


def _before_fork() -> None:
    blocks_as_parents(likely_blocks())  # only this process can keep the deadline files for the child's programs
    for block in [*open_blocks.copy(), *_working_for()]:
        block.share_ending()


def _in_forked_child() -> None:
    """It belongs to the blocks that forked it, or else may to any. No renewal shows here, so the log alone judges."""
    own = own_blocks()
    borrowing_writes.clear()
    worked_for.clear()
    for block in dict.fromkeys([*open_blocks, *_working_for()]):
        block.note_fork(block.fence and PlainFence(block.fence.key, block.fence.generation))
        if origin.get().starts_worker or (block not in own and any(other.scope == block.scope for other in own)):
            open_blocks.pop(block, None)


def _working_for() -> list[Block]:
    return [*origin.get().certain, *origin.get().likely, *entered.get()]


os.register_at_fork(before=_before_fork, after_in_child=_in_forked_child)
