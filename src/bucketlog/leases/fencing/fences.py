"""The leases that a write is made under without its asking: those of blocks of Python, and of parent processes.

A write from inside a block, or from work that it handed to a pool or a program, is labelled as that block's. Any other
write may be any block's. So it is made under every lease that this process and its ancestors hold on its store, and is
refused for good once one is lost. Labels only narrow that, so work that lacks one is refused more, never less.
"""

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import lru_cache
from itertools import repeat
from pathlib import Path
from typing import NamedTuple

from bucketlog.checkout import BorrowedFence, Checkout, Fence, Lapse, borrowing_writes, is_held_resumably, lapse_of
from bucketlog.errors import LeaseHeld, LeaseLost
from bucketlog.job_clock import JobClock, current_clock, slowest
from bucketlog.leases.fencing.ancestor_holders import (
    HOLDERS_VARIABLE,
    HoldersFence,
    ParentsFence,
    Refusal,
    holders_fences,
    own_descent,
    possible_files,
)
from bucketlog.leases.fencing.ancestry import inherited_leases
from bucketlog.leases.fencing.blocks import (
    NO_ORIGIN,
    Block,
    Scope,
    entered,
    entered_blocks,
    held_blocks,
    inherited_in_force,
    is_labelled,
    likely_blocks,
    losses,
    not_opted_out,
    opted_out_stores,
    origin,
    own_blocks,
    possible_blocks,
    resume_after_exec,
    without_opted_out,
)
from bucketlog.leases.fencing.labels import callers_holders, for_own_writes
from bucketlog.leases.fencing.leaving import always_left
from bucketlog.leases.fencing.parents import FENCES_VARIABLE, InheritedFence, ParentLease
from bucketlog.leases.fencing.releases import ReleaseWait
from bucketlog.leases.grants import JOB_LEASES, describe, lease_key
from bucketlog.leases.notes import leases_folder, leases_folder_in
from bucketlog.local.descriptors import raise_if_shortage

_JOB_GRANTS = lease_key(JOB_LEASES)
_ADVICE = "If this write is no part of that work, make it under a lease or in `db.unfenced()`."


class _Borrowed(BorrowedFence):
    def __init__(self, checkout: Checkout, block: Block, fence: Fence, is_certain: bool) -> None:
        self._checkout = checkout
        self.scope, self.clock = block.scope, block.clock
        self.key, self._is_certain = fence.key, is_certain
        self._fence: Fence | None = fence
        self.block, self._is_checked = block, False
        self.is_waiting = False  # for the block's release, which must not wait for it in turn

    @property
    def generation(self) -> int:
        return self._fence.generation if self._fence else 0

    @property
    def lapse(self) -> Lapse | None:
        return lapse_of(self._fence) if self._fence else None

    @property
    def is_held_resumably(self) -> bool:
        return self._fence is not None and is_held_resumably(self._fence)

    def check(self) -> None:
        # A block waits for the writes under way. One that it ended too soon to see counts as begun after it.
        if not self._is_checked:
            self._drop_if_let_go()
        self._is_checked = True
        try:
            if self._fence:
                self._fence.check()
        except LeaseLost as error:
            release = self.block.release if self.block.is_releasing and not self._is_certain else None
            if release and release.is_in_time(self._checkout.env):
                return  # the grant judges it until the release lands
            raise LeaseLost(f"{error} {_ADVICE}") from None

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if only the block's own release stood in the way."""
        if self._fence is None:
            return False
        if await self._fence.goes_on_after(generation):
            return True
        wait = ReleaseWait(self._checkout, self.key, generation)
        self.is_waiting = True
        try:
            while self.block.is_releasing and not wait.is_over:
                if wait.is_still_granted and self._passes():
                    break
                was_held = await wait.was_held(release := self.block.release)
                if was_held is False and release and release.ends_job:  # its runner has the last word
                    break
                if was_held is not None:
                    self.block.settle(was_held)
        finally:
            self.is_waiting = False
        self._drop_if_let_go()
        return self._fence is None

    def _passes(self) -> bool:
        with suppress(LeaseLost):
            self.check()
            return True
        return False

    def _drop_if_let_go(self) -> None:
        if not self.block.binds(self._is_certain):
            self._fence, self.key = None, lease_key("")


class _OfAnotherStore:
    """A block's lease that the write's own log cannot judge, so that only what this process knows of it counts."""

    key, generation = lease_key(""), 0

    def __init__(self, block: Block, fence: Fence) -> None:
        self._block, self._fence, self._checked_under = block, fence, fence.generation

    @property
    def lapse(self) -> Lapse | None:
        return lapse_of(self._fence)

    def check(self) -> None:
        self._checked_under = self._fence.generation
        try:
            self._fence.check()
        except LeaseLost as error:
            if not self._block.is_releasing and self._block.binds(is_certain=True):
                raise LeaseLost(f"{error} {_ADVICE}") from None

    async def goes_on_after(self, generation: int) -> bool:
        return await self._fence.goes_on_after(self._checked_under)


class PlainFence(NamedTuple):
    """A record's version, under which nothing is suspended or resumed."""

    key: bytes
    generation: int
    check: Callable[[], None] = lambda: None

    async def goes_on_after(self, generation: int) -> bool:
        return False


@always_left
def unfenced(checkout: Checkout) -> Iterator[None]:
    """Takes this thread's or task's writes to the store, and the work that it starts, out of every block."""
    _wrap_standard_library()
    with inside(new_block(checkout, None)):
        yield


def new_block(checkout: Checkout, fence: Fence | None) -> Block:
    return Block(checkout, fence, _scope(checkout))


@always_left
def inside(block: Block) -> Iterator[None]:
    """Fences this thread's or task's writes to the store, and the process's unlabelled ones. `settle` it afterwards."""
    if block.fence:
        _wrap_standard_library()
    entry, has_returned = None, False
    try:
        entry = entered.set((*entered.get(), block))
        if block.fence:
            block.begin()
        yield
        has_returned = True
    except GeneratorExit:
        block.dropped_entry = entry
        raise
    finally:
        try:
            _leave(block, has_returned)
        except BaseException:  # from a signal's handler
            _leave(block, has_returned)
            raise


def _leave(block: Block, has_returned: bool) -> None:
    """It can be repeated. Blocks need not end in the order that they began."""
    block.end(has_returned)
    entered.set(tuple(other for other in entered.get() if other is not block))


def _wrap_standard_library() -> None:
    try:
        from bucketlog.leases.fencing.handing_on import wrap_standard_library  # which few commands need

        wrap_standard_library()
    except OSError as error:
        raise_if_shortage(error)
        raise


def borrowing_no_fence(checkout: Checkout) -> AbstractContextManager[None]:
    """Wraps code that is known to work for no block but those that it is in."""
    return nullcontext() if is_labelled(_scope(checkout)) else inside(new_block(checkout, None))


def own_fences(checkout: Checkout) -> list[Fence]:
    """Those that the caller is known to run under for as long as it runs."""
    parents = parent_leases(checkout)
    blocks = [block.fence for block in not_opted_out(_entered_blocks(checkout)) if block.fence]
    return [*inherited_fences(checkout, parents), *_holders_fences(checkout, parents), *blocks]


def known_fences(checkout: Checkout) -> list[Fence]:
    """The `own_fences` of one write, with those of the blocks that handed its work to a pool.

    A block in a thread is also inside those that started the thread.
    """
    has_starters = is_labelled(_scope(checkout)) or not checkout.is_fenced  # or they come with all the others
    fences = _with_starters(checkout, likely_blocks() if has_starters else [])
    return [*fences, *_other_stores_fences(checkout)]


def _other_stores_fences(checkout: Checkout) -> list[Fence]:
    process, store_id = _scope(checkout)
    blocks = [it for it in not_opted_out(own_blocks()) if it.scope[0] is process and it.store_id != store_id]
    return [_OfAnotherStore(it, it.fence) for it in blocks if it.fence and store_id not in opted_out_stores()]


def enclosing_fences(checkout: Checkout) -> list[Fence]:
    """Those that a block would be inside, if the caller entered one."""
    return _with_starters(checkout, likely_blocks())


def _with_starters(checkout: Checkout, starters: list[Block]) -> list[Fence]:
    handed = [block for block in not_opted_out(own_blocks()) if block not in entered.get()]
    borrowed = *_borrowed(checkout, handed, is_certain=True), *_borrowed(checkout, starters, is_certain=False)
    return [*own_fences(checkout), *borrowed]


class Surroundings:
    """The blocks around the one that holds a lease. A write through that lease is their work too, from any thread."""

    def __init__(self, checkout: Checkout, lease: Fence) -> None:
        self._checkout, self._lease = checkout, lease
        self._blocks = [it for it in (*likely_blocks(), *not_opted_out(own_blocks())) if it.fence is not lease]
        self._parents = without_opted_out(origin.get().parents)

    def fences(self) -> list[Fence]:
        """Those that the caller's `known_fences` lack. Each lets go once its block has ended with its lease held."""
        checkout, own = self._checkout, own_blocks()
        if checkout.store_id.hex() in opted_out_stores() or any(block.fence is self._lease for block in own):
            return []
        blocks = [block for block in self._blocks if block not in own and block.binds(is_certain=False)]
        parents = [parent.as_likely() for parent in self._parents if parent not in origin.get().parents]
        return [*inherited_fences(checkout, parents), *_borrowed(checkout, blocks, is_certain=False)]


def entered_fences() -> list[Fence]:
    """The fences of the blocks that this thread or task is in, on any store."""
    return [block.fence for block in entered.get() if block.fence]


def ambient_fences(checkout: Checkout) -> list[Fence]:
    """The fences of a user's write that names no lease."""
    if not (held_blocks or losses or entered.get()) and origin.get() is NO_ORIGIN:
        files = _files_of_holders(checkout.folder, os.environ.get(FENCES_VARIABLE), os.environ.get(HOLDERS_VARIABLE))
        if files is not None and not any(map(os.access, files, repeat(os.F_OK))):
            return []
    if is_labelled(scope := _scope(checkout)) or not checkout.is_fenced:
        return known_fences(checkout)
    borrowed = _borrowed(checkout, possible_blocks(), is_certain=False)  # before the losses, which they may join
    if (loss := losses.get(scope)) and loss.number > origin.get().heard.get(scope, 0):
        return [Refusal(f"This process lost {describe(loss.name)}, and may still be doing its work. {_ADVICE}")]
    return [*known_fences(checkout), *borrowed]


@lru_cache(maxsize=64)
def _files_of_holders(folder: Path, *variables: str | None) -> tuple[str, ...] | None:
    """Most processes have nothing to do with leases, and need only see that none of these has appeared."""
    return None if inherited_leases(leases_folder_in(folder)) else possible_files()


def job_among(fences: Sequence[Fence]) -> str | None:
    """The id of the innermost job whose work a write under these is known to be."""
    # Each key is read once, since a fence that is let go meanwhile loses it.
    jobs = [(it.generation, key) for it in fences if (key := it.key).startswith(_JOB_GRANTS) and _is_certain(it)]
    return max(jobs)[1].removeprefix(_JOB_GRANTS).decode() if jobs else None


def _is_certain(fence: Fence) -> bool:
    if isinstance(fence, _Borrowed):
        return fence._is_certain
    return fence.parent.is_certain if isinstance(fence, InheritedFence) else not isinstance(fence, HoldersFence)


def require_not_under(fences: list[Fence], name: str) -> None:
    """Refuses a wait for the caller's own lease, which would never end. Work that may outlive a block does wait."""
    for fence in fences:
        if isinstance(fence, HoldersFence) or (isinstance(fence, _Borrowed) and fence.block.is_releasing):
            continue
        fence.check()
        if fence.key == lease_key(name) and not (isinstance(fence, InheritedFence) and fence.is_block):
            raise LeaseHeld(f"This command already runs under {describe(name)}, and would wait for itself.")


def _holders_fences(checkout: Checkout, parents: list[ParentLease]) -> list[Fence]:
    if checkout.env.process is not None or not checkout.is_fenced:  # a simulated process has no ancestors
        return []
    return holders_fences(checkout, callers_holders(), own_descent(), parents)


def _borrowed(checkout: Checkout, blocks: list[Block], is_certain: bool) -> list[Fence]:
    scope = _scope(checkout)
    return [_Borrowed(checkout, it, it.fence, is_certain) for it in blocks if it.fence and it.scope == scope]


def borrowed_clock() -> JobClock | None:
    """For a thread that may be any job's, as a pool's is, whichever store it calls."""
    if not held_blocks or current_clock() or any(block.fence is None for block in own_blocks()):
        return None
    return slowest(block.clock for block in held_blocks.copy() if block.is_open)


def writers_clock(checkout: Checkout) -> JobClock | None:
    """Of the jobs whose work a call that writes may be. A loss does not take it away, so no outage hides the loss."""
    if not held_blocks:
        return None
    is_known = is_labelled(scope := _scope(checkout)) or not checkout.is_fenced
    blocks = [*not_opted_out(own_blocks()), *(likely_blocks() if is_known else possible_blocks())]
    return slowest(block.clock for block in blocks if block.scope == scope)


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


def _scope(checkout: Checkout) -> Scope:
    resume_after_exec()  # before any use of the losses
    return checkout.env.process, checkout.store_id.hex()


def _entered_blocks(checkout: Checkout) -> list[Block]:
    scope = _scope(checkout)
    return [block for block in entered_blocks() if block.scope == scope]


def parent_leases(checkout: Checkout) -> list[ParentLease]:
    """Outermost first."""
    inherited = inherited_in_force(for_own_writes(inherited_leases(leases_folder(checkout))))
    return [*inherited, *without_opted_out(origin.get().parents)]


def inherited_fences(checkout: Checkout, parents: list[ParentLease] | None = None) -> list[InheritedFence]:
    """On another store, a block of Python fences only the programs that are certainly its own."""
    is_opted_out = (store_id := checkout.store_id.hex()) in opted_out_stores()
    return [
        ParentsFence(checkout, parent)
        for parent in (parent_leases(checkout) if parents is None else parents)
        if not parent.is_block or parent.store_id == store_id or (parent.is_certain and not is_opted_out)
    ]


os.register_at_fork(after_in_child=borrowing_writes.clear)
os.register_at_fork(after_in_child=_files_of_holders.cache_clear)
