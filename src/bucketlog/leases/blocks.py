"""The blocks of Python that run under leases, and which of them the current thread or task works for."""

import asyncio
import mmap
import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from contextvars import ContextVar, Token
from typing import TYPE_CHECKING, Final, NamedTuple

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import LeaseLost
from bucketlog.job_clock import current_clock
from bucketlog.leases.endings import BlockEnding
from bucketlog.leases.grants import lease_key
from bucketlog.leases.notes import leases_folder
from bucketlog.leases.parents import ParentLease

if TYPE_CHECKING:
    from bucketlog.leases.block_notes import BlockNote

_LOOK_S: Final = 0.01  # a write may wait on any loop, or in a forked child
_LONGEST_WAIT_S: Final = 120.0  # the release may need an event loop that is blocked, waiting for this very write


class Block:
    """Code that runs under a lease or, with no fence, has opted out of those around it."""

    def __init__(self, checkout: Checkout, fence: Fence | None, scope: object) -> None:
        self.scope, self.fence = scope, fence
        self.clock = current_clock()
        self.pid = os.getpid()
        self.is_open = True
        self.dropped_entry: Token[tuple[Block, ...]] | None = None  # once a generator was closed in it
        self._ending: bytearray | mmap.mmap = bytearray(1)
        self._ending_if_held = BlockEnding.NONE
        self.store_id, self._env, self._folder = checkout.store_id.hex(), checkout.env, leases_folder(checkout)
        self._note: BlockNote | None = None
        self._is_settled = self._may_be_lost = False
        self._lock = threading.RLock()

    @property
    def applies(self) -> bool:
        """To its own code. A process that was forked from that may have gone on to other work."""
        return self.pid == os.getpid() or self.binds(is_certain=False)

    def binds(self, is_certain: bool) -> bool:
        """Whether it fences work outside itself."""
        return not BlockEnding(self._ending[0]).lets_go(is_certain)

    def end(self, error: BaseException | None) -> None:
        """Its work stays bound until `settle`, since only the log knows whether the lease is still held."""
        if not (self.fence and self.pid == os.getpid()):
            return
        with self._lock:
            self.is_open = False
            try:
                self.fence.check()
            except LeaseLost:
                self.settle(was_held=False)
            if not self._is_settled:
                self._may_be_lost = isinstance(error, LeaseLost)  # unnoticed by the holder, or else another lease is
                self._ending_if_held = BlockEnding.RETURNED if error is None else BlockEnding.RAISED
                self._ending[0] = BlockEnding.UNDECIDED
                if self._note:
                    self._note.await_ending()

    def settle(self, was_held: bool, is_confirmed: bool = True) -> None:
        """Once the release is over, which the log may not have confirmed. Only the first call counts."""
        was_held = was_held and (is_confirmed or not self._may_be_lost)
        with self._lock:
            if self.pid == os.getpid() and not self._is_settled:
                self._is_settled = True
                self._ending[0] = ending = self._ending_if_held if was_held else BlockEnding.NONE
                if self._note:
                    self._note.end(ending)

    async def settled(self) -> None:
        """Returns at once while it is open, and if its holder has died."""
        give_up_at = self._env.now() + _LONGEST_WAIT_S
        with suppress(OSError):
            while self._ending[0] == BlockEnding.UNDECIDED and self._env.now() < give_up_at:
                os.kill(self.pid, 0)
                await asyncio.sleep(_LOOK_S)

    def as_parent(self, is_certain: bool) -> list[ParentLease]:
        """For another process. Empty once it binds no more."""
        from bucketlog.leases.block_notes import BlockNote, Stamped

        with self._lock:
            if not (self.fence and self.binds(is_certain)):
                return []
            name, generation = self.fence.key.removeprefix(lease_key("")).decode(), self.fence.generation
            if not (self._note or self._is_settled) and isinstance(self.fence, Stamped):
                with suppress(OSError):
                    self._note = BlockNote(self._folder, self.fence, self._env)
                    if not self.is_open:
                        self._note.await_ending()
            path, ending_at = (str(self._note.path), self._note.ending_at) if self._note else ("", None)
            return [ParentLease(self.store_id, name, generation, path, True, ending_at, is_certain)]

    def share_ending(self) -> None:
        """Before a fork."""
        with self._lock:
            if not self._is_settled and isinstance(self._ending, bytearray):
                shared = mmap.mmap(-1, 1)
                shared[0] = self._ending[0]
                self._ending = shared

    def note_fork(self, fence: Fence | None) -> None:
        """In the child."""
        self.fence, self.clock, self._lock = fence, None, threading.RLock()
        if self._note:
            self._note.disown()


class Origin(NamedTuple):
    """Where the work of a thread came from."""

    certain: tuple[Block, ...] = ()  # they handed this piece of work to a pool
    likely: tuple[Block, ...] = ()  # they started this thread, which may since have been given anyone's work
    parents: tuple[ParentLease, ...] = ()  # another process's blocks handed it to a pool
    starts_worker: bool = False  # a pool is starting one, which will do anyone's work
    opted_out: frozenset[str] = frozenset()  # the stores on which another process handed it over in `unfenced`


entered: ContextVar[tuple[Block, ...]] = ContextVar("bucketlog_fences", default=())
origin: ContextVar[Origin] = ContextVar("bucketlog_origin", default=Origin())  # noqa: B039
open_blocks: dict[Block, None] = {}
worked_for: list[ParentLease] = []  # in a pool's worker, the leases of the work in hand


def entered_blocks() -> list[Block]:
    """The caller's. asyncio closes a dropped generator in a new task, which cannot take the caller out of it."""
    for block in (blocks := entered.get()):
        if block.dropped_entry:
            with suppress(ValueError, RuntimeError):  # only the context that entered can, so the block's tasks stay in
                entered.reset(block.dropped_entry)
                entered.set(blocks := tuple(other for other in blocks if other is not block))
    return [block for block in blocks if block.applies]


def own_blocks() -> list[Block]:
    """Those that the caller certainly works for, on any store, outermost first."""
    handed = [block for block in origin.get().certain if block.binds(is_certain=True)]
    return [*handed, *entered_blocks()]


def possible_blocks() -> list[Block]:
    """Those that it may work for, on the stores where it has none of its own."""
    claimed, stores = {block.scope for block in own_blocks()}, {parent.store_id for parent in origin.get().parents}
    blocks = dict.fromkeys([*origin.get().likely, *open_blocks.copy()])
    return [it for it in blocks if it.scope not in claimed and it.store_id not in stores and it.binds(is_certain=False)]


def likely_blocks() -> list[Block]:
    """Of the possible ones, those that started its thread."""
    likely = origin.get().likely
    return [block for block in possible_blocks() if block in likely] if likely else []


def blocks_as_parents(borrowed: Iterable[Block] = ()) -> list[ParentLease]:
    """For a process that the caller starts: its own, and those `borrowed`."""
    own = [parent for block in not_opted_out(own_blocks()) for parent in block.as_parent(is_certain=True)]
    handed = without_opted_out(origin.get().parents)
    return [*handed, *own, *(it for block in borrowed for it in block.as_parent(is_certain=False))]


def without_opted_out(parents: Iterable[ParentLease]) -> list[ParentLease]:
    """`unfenced` lifts other processes' blocks too, but not the lease of a command."""
    return _without_blocks_on(_unfenced_stores(), parents)


def inherited_in_force(inherited: Iterable[ParentLease]) -> list[ParentLease]:
    """A pool's worker has its maker's, whoever its work comes from."""
    return _without_blocks_on(opted_out_stores(), inherited)


def opted_out_stores() -> frozenset[str]:
    return origin.get().opted_out | _unfenced_stores()


def _unfenced_stores() -> frozenset[str]:
    return frozenset(block.store_id for block in own_blocks() if not block.fence)


def _without_blocks_on(stores: frozenset[str], parents: Iterable[ParentLease]) -> list[ParentLease]:
    return [parent for parent in parents if not (parent.is_block and parent.store_id in stores)]


def not_opted_out(blocks: list[Block]) -> list[Block]:
    kept: list[Block] = []
    for block in blocks:
        kept = [*kept, block] if block.fence else [other for other in kept if other.scope != block.scope]
    return kept
