"""The blocks of Python that run under leases, and which of them the current thread or task works for."""

import itertools
import os
import threading
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from contextvars import ContextVar, Token
from typing import TYPE_CHECKING, Final, NamedTuple, Protocol, runtime_checkable

from msgspec.structs import replace

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import DiskError, LeaseLost
from bucketlog.job_clock import JobClock, current_clock
from bucketlog.leases.fencing.ancestor_holders import publish
from bucketlog.leases.fencing.ancestry import own_id
from bucketlog.leases.fencing.endings import BlockEnding
from bucketlog.leases.fencing.holder_files import FOLDERS, Hold, LatestLoss, Line, Listed, Unlisted, read_listing
from bucketlog.leases.fencing.parents import ParentLease
from bucketlog.leases.fencing.releases import Release
from bucketlog.leases.grants import lease_key
from bucketlog.leases.notes import leases_folder

if TYPE_CHECKING:
    from bucketlog.leases.fencing.block_notes import BlockNote

Scope = tuple[object, str]  # a process and a store. The process is None, unless it is simulated or an ancestor


@runtime_checkable
class _Held(Protocol):
    """A lease that this process holds."""

    on_change: Callable[[], object]
    closing_ids: tuple[bytes, ...]


@runtime_checkable
class _Final(Protocol):
    """A lease that no job regains, so that a command under it is stopped ahead of its deadline."""

    def renew_for_command(self) -> None: ...


@runtime_checkable
class _Suspendable(Protocol):
    """A job's lease, or one taken in a job."""

    is_suspended: bool
    has_ended: bool


class Block:
    """Code that runs under a lease or, with no fence, has opted out of those around it."""

    def __init__(self, checkout: Checkout, fence: Fence | None, scope: Scope) -> None:
        self.scope, self.fence = scope, fence
        self._held = fence if fence and isinstance(fence, _Held) else None
        self.clock: JobClock | None = None
        self.pid = os.getpid()
        self.is_open = True
        self.dropped_entry: Token[tuple[Block, ...]] | None = None  # once a generator was closed in it
        self._release: Release | None = None  # once the log can show how it ends
        self._number = 0
        self._ending = self._ending_if_held = BlockEnding.NONE
        self.store_id, self._env, self._folder = checkout.store_id.hex(), checkout.env, leases_folder(checkout)
        self._note: BlockNote | None = None
        self._listed: Listed | None = None
        self._is_settled = False

    @property
    def name(self) -> str:
        return self.fence.key.removeprefix(lease_key("")).decode() if self.fence else ""

    def binds(self, is_certain: bool) -> bool:
        """Whether it fences work outside itself. A forked child knows it only as its parent's."""
        return self.pid == os.getpid() and not self._ending.lets_go(is_certain)

    @property
    def is_loss(self) -> bool:
        return self._is_settled and self._ending is BlockEnding.NONE

    def begin(self) -> None:
        """From now on it fences the unlabelled writes of this process and its descendants."""
        self.clock = current_clock()
        with _changing:
            held_blocks[self], self._number = None, next(_numbers)
            try:
                self._list()
            except OSError as error:
                self._ending_if_held = BlockEnding.RAISED
                self.settle(was_held=True)  # nothing has run under it
                raise DiskError(
                    f"Cannot list the lease for the programs that this one starts: {error}. "
                    f"Let this process write in {' or '.join(FOLDERS)}."
                ) from error
        if self._held:
            self._held.on_change = self._note_change

    def end(self, has_returned: bool) -> None:
        """Its work stays bound until `settle`, since only the log knows whether the lease is still held.

        A second call of either only finishes what a signal's handler may have cut short.
        """
        if not (self.fence and self.pid == os.getpid()):
            return
        with _changing:
            if self.is_open and self._is_lost():
                self.settle(was_held=False)
            if self.is_open and not self._is_settled:
                self._ending_if_held = BlockEnding.RETURNED if has_returned else BlockEnding.RAISED
                self._ending = BlockEnding.UNDECIDED
            self.is_open = False
            if self._note and self.is_releasing:
                self._note.await_ending()
            self._note_change()

    @property
    def release(self) -> Release | None:
        """The ids are read first: a runner takes back its word before it closes a cancelled job's grant."""
        ids, release = self._held.closing_ids if self._held else (), self._release
        return release and replace(release, write_ids=ids)

    def note_release(self, release: Release | None) -> None:
        self._release = release
        self._note_change()

    def settle(self, was_held: bool) -> None:
        """Only the log can show that it `was_held`, and only the first call counts."""
        with _changing:
            if self.pid != os.getpid():
                return
            if not self._is_settled:
                self._ending = self._ending_if_held if was_held else BlockEnding.NONE
                self._is_settled = True
            if self._note:
                self._note.end(self._ending)
            self._note_change()

    @property
    def is_releasing(self) -> bool:
        return self._ending is BlockEnding.UNDECIDED

    def as_parent(self, is_certain: bool) -> list[ParentLease]:
        """The block's lease, as handed to another process. Empty once it binds no more."""
        from bucketlog.leases.fencing.block_notes import BlockNote, Stamped

        with _changing:
            if not (self.fence and self.binds(is_certain)):
                return []
            if not (self._note or self._is_settled) and isinstance(self.fence, Stamped):
                if isinstance(self.fence, _Final):  # the program may be `lock`
                    self.fence.renew_for_command()
                with suppress(OSError):
                    self._note = BlockNote(self._folder, self.fence, self._env)
                    if not self.is_open:
                        self._note.await_ending()
            path, ending_at = (str(self._note.path), self._note.ending_at) if self._note else ("", None)
            parent = ParentLease(self.store_id, self.name, self.fence.generation, path, True, ending_at, True, own_id())
            return [replace(parent if is_certain else parent.as_likely(), is_lost=self.is_loss)]

    def disown(self) -> None:
        """Its programs no longer wait for this process to tell them how it ended."""
        if self._note:
            self._note.disown()

    def _is_lost(self) -> bool:
        try:
            if self.fence:
                self.fence.check()
        except LeaseLost:
            return True
        return False

    def _note_change(self) -> None:
        """If the file cannot be written, descendants go on taking the lease for held, which only refuses more."""
        with _changing, suppress(OSError):
            if self not in held_blocks:
                return
            if not self._is_settled:
                has_ended = self.fence.has_ended if isinstance(self.fence, _Suspendable) else self._is_lost()
                # Its code may run on for long, and what later blocks start meanwhile is to be clear of the loss.
                return self.settle(was_held=False) if self.is_open and has_ended else self._list()
            if self._held:  # a cycle would keep the checkout until the next garbage collection
                self._held.on_change = lambda: None
            if self.is_loss:
                losses[self.scope] = LatestLoss(self.store_id, self.name, next(_numbers))
                with suppress(OSError):
                    self._publish(losses[self.scope])
            with suppress(OSError):
                self._publish(Unlisted(self._number))
            del held_blocks[self]  # last, so that a write finds the block or its loss, and a second call the rest to do

    def _list(self) -> None:
        is_suspended = isinstance(self.fence, _Suspendable) and self.fence.is_suspended
        hold = Hold.RELEASING if not self.is_open else Hold.SUSPENDED if is_suspended else Hold.HELD
        generation = self.fence.generation if self.fence else 0
        listed = Listed(self._number, self.store_id, self.name, generation, hold, self.release, self._ending_if_held)
        if listed != self._listed:
            self._publish(listed)
            self._listed = listed

    def _publish(self, line: Line) -> None:
        if self.scope[0] is None:
            publish(line, (loss for (process, _), loss in losses.items() if process is None))


class Origin(NamedTuple):
    """Where the work of a thread came from."""

    certain: tuple[Block, ...] = ()  # they handed this piece of work to a pool
    likely: tuple[Block, ...] = ()  # they started this thread, which may since have been given anyone's work
    parents: tuple[ParentLease, ...] = ()  # another process's blocks handed it to a pool
    starts_worker: bool = False  # a pool is starting one, which will do anyone's work
    opted_out: frozenset[str] = frozenset()  # the stores on which another process handed it over in `unfenced`
    shared_on: frozenset[str] = frozenset()  # the stores on which this thread was started in `unfenced`
    heard: Mapping[Scope, int] = {}  # the number up to which it is clear of losses, since a later block started it


NO_ORIGIN: Final = Origin()

entered: ContextVar[tuple[Block, ...]] = ContextVar("bucketlog_fences", default=())
origin: ContextVar[Origin] = ContextVar("bucketlog_origin", default=NO_ORIGIN)
held_blocks: dict[Block, None] = {}  # until they are settled
losses: dict[Scope, LatestLoss] = {}
losses_at_fork: dict[Scope, LatestLoss] = {}  # the parent's

_numbers = itertools.count(1)  # of blocks and losses. A forked child counts on, since its contexts may have `heard`
_has_resumed = False
_changing = threading.RLock()


def resume_after_exec() -> None:
    """`exec` keeps a process's name and descendants, so its file goes on. Nothing can release what was held then."""
    global _has_resumed, _numbers
    if _has_resumed:
        return
    with _changing:
        if not _has_resumed and (listing := read_listing(own_id())):
            _numbers = itertools.count(max([0, *listing.leases, *(it.number for it in listing.losses.values())]) + 1)
            losses.update(((None, store_id), loss) for store_id, loss in listing.losses.items())
            for lease in listing.leases.values():
                losses[None, lease.store_id] = LatestLoss(lease.store_id, lease.name, next(_numbers))
        _has_resumed = True


def heard_by_caller() -> dict[Scope, int]:
    """For work that it starts. That of a block is no part of the work under another, which was lost before."""
    own, came_from = own_blocks(), origin.get()
    scopes = {*(block.scope for block in own), *((None, it.store_id) for it in came_from.parents)}
    scopes -= {block.scope for block in not_opted_out([*came_from.likely, *own]) if block.is_loss}
    return {**came_from.heard, **numbers_in(losses, filter(is_labelled, scopes))}


def numbers_in(lost: Mapping[Scope, LatestLoss], scopes: Iterable[Scope]) -> dict[Scope, int]:
    return {scope: lost[scope].number for scope in scopes if scope in lost}


def entered_blocks() -> list[Block]:
    """The caller's. asyncio closes a dropped generator in a new task, which cannot take the caller out of it."""
    for block in (blocks := entered.get()):
        if block.dropped_entry:
            with suppress(ValueError, RuntimeError):  # only the context that entered can, so the block's tasks stay in
                entered.reset(block.dropped_entry)
                entered.set(blocks := tuple(other for other in blocks if other is not block))
    return [block for block in blocks if block.pid == os.getpid()]


def own_blocks() -> list[Block]:
    """Those that the caller certainly works for, on any store, outermost first."""
    handed = [block for block in origin.get().certain if block.binds(is_certain=True)]
    return [*handed, *entered_blocks()]


def possible_blocks() -> list[Block]:
    """Those that it may work for, on the stores where it has none of its own."""
    blocks = dict.fromkeys([*origin.get().likely, *held_blocks.copy()])
    return [it for it in blocks if it.binds(is_certain=False) and not is_labelled(it.scope)]


def likely_blocks() -> list[Block]:
    """Those that started the caller's thread. A lease of its own does not take it out of them, as `unfenced` does."""
    if not (likely := origin.get().likely):
        return []
    own = own_blocks()
    return [it for it in not_opted_out([*likely, *own]) if it not in own and it.binds(is_certain=False)]


def is_labelled(scope: Scope) -> bool:
    """Whether the caller's work on that store is known to be that of certain blocks, or of none."""
    handed = (it for it in origin.get().parents if it.holder and it.store_id == scope[1])
    return any(block.scope == scope for block in own_blocks()) or any(it.binds() for it in handed)


def blocks_as_parents() -> list[ParentLease]:
    """The leases to hand to a process that the caller starts."""
    own = [parent for block in not_opted_out(own_blocks()) for parent in block.as_parent(is_certain=True)]
    likely = [parent for block in likely_blocks() for parent in block.as_parent(is_certain=False)]
    return [*without_opted_out(origin.get().parents), *own, *likely]


def without_opted_out(parents: Iterable[ParentLease]) -> list[ParentLease]:
    """`unfenced` lifts other processes' blocks too, but not the lease of a command."""
    return _without_blocks_on(_unfenced_stores(), parents)


def inherited_in_force(inherited: Iterable[ParentLease]) -> list[ParentLease]:
    """A pool's worker has its maker's, whoever its work comes from."""
    shared_on, in_force = origin.get().shared_on, _without_blocks_on(opted_out_stores(), inherited)
    return [it.as_likely() if it.is_block and it.store_id in shared_on else it for it in in_force]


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


def _in_forked_child() -> None:
    global _changing, _has_resumed
    _changing, _has_resumed = threading.RLock(), True
    for block in held_blocks:
        block.disown()
    held_blocks.clear()
    losses_at_fork.clear()
    losses_at_fork.update(losses)
    losses.clear()  # they refuse this process through the parent's file


os.register_at_fork(after_in_child=_in_forked_child)
