"""The blocks of Python that run under leases, and which of them the current thread or task works for."""

import mmap
import os
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from enum import IntEnum
from typing import TYPE_CHECKING, NamedTuple

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import LeaseLost
from bucketlog.job_clock import current_clock
from bucketlog.leases.grants import lease_key
from bucketlog.leases.notes import leases_folder
from bucketlog.leases.parents import ParentLease

if TYPE_CHECKING:
    from bucketlog.leases.block_notes import BlockNote


class _Ending(IntEnum):
    NONE = 0  # it is open, or its lease was lost
    RAISED = 1
    RETURNED = 2


class Block:
    """Code that runs under a lease or, with no fence, has opted out of those around it."""

    def __init__(self, checkout: Checkout, fence: Fence | None, scope: object) -> None:
        self.scope, self.fence = scope, fence
        self.clock = current_clock()
        self.pid = os.getpid()
        self._ending: bytearray | mmap.mmap = bytearray(1)
        self.store_id, self._env, self._folder = checkout.store_id.hex(), checkout.env, leases_folder(checkout)
        self._notes: dict[bool, BlockNote] = {}
        self._is_open = True
        self._lock = threading.RLock()

    @property
    def applies(self) -> bool:
        """To its own code. A process that was forked from that may have gone on to other work."""
        return self.pid == os.getpid() or self.binds(is_certain=False)

    def binds(self, is_certain: bool) -> bool:
        """Whether it fences work outside itself. What is certainly its own is not let go by an exception."""
        return self._ending[0] < (_Ending.RETURNED if is_certain else _Ending.RAISED)

    def end(self, error: BaseException | None) -> None:
        if self.fence and self.pid == os.getpid():
            with self._lock:
                self._is_open = False
                with suppress(LeaseLost):
                    self.fence.check()
                    if not isinstance(error, LeaseLost):  # the log may have said so before the holder has noticed
                        self._ending[0] = _Ending.RETURNED if error is None else _Ending.RAISED
                for is_certain, note in self._notes.items():
                    note.end(lets_go=not self.binds(is_certain))

    @contextmanager
    def releasing(self) -> Iterator[None]:
        """After it has ended. The release may be the first to hear of a loss, and then its work is bound again."""
        try:
            yield
        except LeaseLost as error:
            if self.pid == os.getpid():
                self._ending[0] = _Ending.NONE
                self.end(error)
            raise

    def as_parent(self, is_certain: bool) -> list[ParentLease]:
        """For another process. Empty once it binds no more."""
        from bucketlog.leases.block_notes import BlockNote, Stamped

        with self._lock:
            if not (self.fence and self.binds(is_certain)):
                return []
            name, generation = self.fence.key.removeprefix(lease_key("")).decode(), self.fence.generation
            if is_certain not in self._notes and self._is_open and isinstance(self.fence, Stamped):
                with suppress(OSError):
                    self._notes[is_certain] = BlockNote(self._folder, self.fence, self._env)
            note = self._notes.get(is_certain)
            return [ParentLease(self.store_id, name, generation, str(note.path) if note else "", is_block=True)]

    def share_ending(self) -> None:
        """Before a fork."""
        with self._lock:
            if self._is_open and isinstance(self._ending, bytearray):
                self._ending = mmap.mmap(-1, 1)

    def note_fork(self, fence: Fence | None) -> None:
        """In the child."""
        self.fence, self.clock, self._lock = fence, None, threading.RLock()
        for note in self._notes.values():
            note.disown()


class Origin(NamedTuple):
    """Where the work of a thread came from."""

    certain: tuple[Block, ...] = ()  # they handed this piece of work to a pool
    likely: tuple[Block, ...] = ()  # they started this thread, which may since have been given anyone's work
    parents: tuple[ParentLease, ...] = ()  # another process's blocks handed it to a pool
    starts_worker: bool = False  # a pool is starting one, which will do anyone's work


entered: ContextVar[tuple[Block, ...]] = ContextVar("bucketlog_fences", default=())
origin: ContextVar[Origin] = ContextVar("bucketlog_origin", default=Origin())  # noqa: B039
open_blocks: dict[Block, None] = {}


def own_blocks() -> list[Block]:
    """Those that the caller certainly works for, on any store, outermost first."""
    handed = [block for block in origin.get().certain if block.binds(is_certain=True)]
    return [*handed, *(block for block in entered.get() if block.applies)]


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
    return [*origin.get().parents, *own, *(it for block in borrowed for it in block.as_parent(is_certain=False))]


def not_opted_out(blocks: list[Block]) -> list[Block]:
    kept: list[Block] = []
    for block in blocks:
        kept = [*kept, block] if block.fence else [other for other in kept if other.scope != block.scope]
    return kept
