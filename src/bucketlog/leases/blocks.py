"""The blocks of Python that run under leases, and which of them the current thread or task works for."""

import itertools
import os
import threading
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from contextvars import Context, ContextVar, Token, copy_context
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, runtime_checkable

from msgspec.structs import replace

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import DiskError, LeaseLost
from bucketlog.job_clock import JobClock, current_clock
from bucketlog.leases.ancestry import own_id
from bucketlog.leases.endings import BlockEnding
from bucketlog.leases.grants import lease_key
from bucketlog.leases.holder_files import FOLDERS, Forgotten, Hold, LatestLoss, Line, Listed, Unlisted, read_listing
from bucketlog.leases.holder_limit import FIRST_PERIOD, set_limit
from bucketlog.leases.holders_above import announce, own_descent, publish
from bucketlog.leases.losses import Losses
from bucketlog.leases.notes import leases_folder
from bucketlog.leases.parents import ParentLease
from bucketlog.leases.releases import Release
from bucketlog.leases.unseen_greenlets import callers_marks, has_gevent, has_greenlets, mark_unseen, unmark_caller

if TYPE_CHECKING:
    from bucketlog.leases.block_notes import BlockNote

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
        self.had_gevent = has_gevent()  # so that its greenlets are labelled
        self.dropped_entry: Token[tuple[Block, ...]] | None = None  # once a generator was closed in it
        self._release: Release | None = None  # once the log can show how it ends
        self.is_released_in_log = False  # as one write has found, which spares the next its wait
        self.loss = 0  # its number, if it has ended as one
        self._period, self._runner = 0, origin.get().runner
        self._ending = self._ending_if_held = BlockEnding.NONE
        self.store_id, self._env, self._folder = checkout.store_id.hex(), checkout.env, leases_folder(checkout)
        self._note: BlockNote | None = None
        self._listed: Listed | None = None
        self._is_settled = self._is_forgotten = False

    @property
    def name(self) -> str:
        return self.fence.key.removeprefix(lease_key("")).decode() if self.fence else ""

    def binds(self, is_certain: bool) -> bool:
        """Whether it fences work outside itself. A forked child knows it only as its parent's."""
        return self.pid == os.getpid() and not self._ending.lets_go(is_certain)

    def begin(self) -> None:
        """From now on it fences the unlabelled writes of this process and its descendants."""
        self.clock = current_clock()
        with _changing:
            held_blocks[self], self._period = None, next(_periods)
            try:
                self._list()
            except OSError as error:
                self._is_settled = self._is_forgotten = True  # nothing has run under it
                raise DiskError(
                    f"Cannot list the lease for the programs that this one starts: {error}. "
                    f"Let this process write in {' or '.join(FOLDERS)}."
                ) from error
            _begin_period(self.scope, self._period)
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
        """Call it after the release. Only the log can show that it `was_held`, and only the first call counts."""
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

    def forget_if_lost(self) -> None:
        """It goes on fencing the process only until its code ends."""
        if self._hold() is Hold.LOST or (self._hold() is Hold.HELD and self._is_lost()):
            self._is_forgotten = True
            self._suspect()

    def _suspect(self) -> None:
        if has_greenlets() and (self.scope not in _suspects or not self.had_gevent):
            _suspects[self.scope] = self

    def as_parent(self, is_certain: bool) -> list[ParentLease]:
        """The block's lease, as handed to another process. Empty once it binds no more."""
        from bucketlog.leases.block_notes import BlockNote, Stamped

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
            return [parent if is_certain else parent.as_likely()]

    def disown(self) -> None:
        """Lets go of the parent's note, in a forked child."""
        if self._note:
            self._note.disown()

    def _is_lost(self) -> bool:
        try:
            if self.fence:
                self.fence.check()
        except LeaseLost:
            return True
        return False

    def _hold(self) -> Hold:
        if self._is_settled:
            return Hold.LOST
        if not self.is_open:
            return Hold.RELEASING
        if isinstance(self.fence, _Suspendable):
            return Hold.LOST if self.fence.has_ended else Hold.SUSPENDED if self.fence.is_suspended else Hold.HELD
        return Hold.HELD

    def _note_change(self) -> None:
        """If the file cannot be written, descendants go on taking the lease for held, which only refuses more."""
        with _changing, suppress(OSError):
            if self not in held_blocks:
                return
            if self.is_open or not self._is_settled:
                return self._list()
            was_lost = self.binds(is_certain=False)
            if was_lost and not (self._is_forgotten or self.loss):
                self.loss = losses.setdefault(self.scope, Losses()).add(self.name, self._period, self._runner)
                self._suspect()
            if self._held:  # a cycle would keep the checkout until the next garbage collection
                self._held.on_change = lambda: None
            with suppress(OSError):
                if self.loss:
                    _publish(self.scope, _latest_loss(self.scope))
                elif was_lost and self._listed:
                    _publish_forgotten(self.scope, self.name, losses.get(self.scope, Losses()).count + 1, self._period)
            with suppress(OSError):
                _publish(self.scope, Unlisted(self._period))
            del held_blocks[self]  # last, so that a write finds the block or its loss, and a second call the rest to do
            if self._listed:
                _begin_period_if_clear(self.scope)

    def _list(self) -> None:
        generation = self.fence.generation if self.fence else 0
        listed = Listed(self._period, self.store_id, self.name, generation, self._hold(), self.release)
        if listed != self._listed:
            _publish(self.scope, listed)
            self._listed = listed


class Origin(NamedTuple):
    """Where the work of a thread came from."""

    certain: tuple[Block, ...] = ()  # they handed this piece of work to a pool
    likely: tuple[Block, ...] = ()  # they started this thread, which may since have been given anyone's work
    suspected: tuple[Block, ...] = ()  # they are lost, and may have made the greenlet that it comes from
    parents: tuple[ParentLease, ...] = ()  # another process's blocks handed it to a pool
    starts_worker: bool = False  # a pool is starting one, which will do anyone's work
    opted_out: frozenset[str] = frozenset()  # the stores on which another process handed it over in `unfenced`
    shared_on: frozenset[str] = frozenset()  # the stores on which this thread was started in `unfenced`
    heard: Mapping[Scope, int] = {}  # how many of the first losses it is clear of
    runner: object = None  # the call of `work` that it is a part of


entered: ContextVar[tuple[Block, ...]] = ContextVar("bucketlog_fences", default=())
origin: ContextVar[Origin] = ContextVar("bucketlog_origin", default=Origin())  # noqa: B039
held_blocks: dict[Block, None] = {}  # until their code and their release have both ended
losses: dict[Scope, Losses] = {}

_suspects: dict[Scope, Block] = {}  # one that stands for all unforgotten losses, as the maker of unseen greenlets
_periods = itertools.count(FIRST_PERIOD, 2)  # see `holder_limit`
_left_by_exec: list[Line] | None = None  # once it has been read
_changing = threading.RLock()


def resume_after_exec() -> None:
    """`exec` keeps a process's name and descendants, so its file goes on. Nothing can release what was held then."""
    global _left_by_exec, _periods
    if _left_by_exec is not None:
        return
    with _changing:
        if _left_by_exec is None and (listing := read_listing(own_id())):
            _periods = itertools.count(max(FIRST_PERIOD, (own_descent().periods.get(own_id(), 0) + 1) | 1), 2)
            for loss in listing.losses.values():  # no thread is left that had their work in hand
                losses[None, loss.store_id] = Losses(loss.number, loss.number, loss.name, loss.since)
            for lease in listing.leases.values():
                losses.setdefault((None, lease.store_id), Losses()).add(lease.name, lease.block, None)
            _left_by_exec = [*listing._replace(leases={}).lines(), *map(_latest_loss, losses)]
        _left_by_exec = _left_by_exec or []


def _publish(scope: Scope, line: Line) -> None:
    if scope[0] is None:
        announce()
        publish(line, _left_by_exec or ())


def _begin_period(scope: Scope, period: int) -> None:
    if scope[0] is None:
        set_limit(own_id(), period)


def _begin_period_if_clear(scope: Scope) -> None:
    if not held_blocks and all(lost.since is None for lost in losses.values()):
        _begin_period(scope, next(_periods) + 1)


def _latest_loss(scope: Scope) -> LatestLoss:
    return LatestLoss(scope[1], losses[scope].latest, losses[scope].count, losses[scope].since)


def _publish_forgotten(scope: Scope, name: str, number: int, since: int) -> None:
    _begin_period(scope, period := next(_periods))
    _publish(scope, Forgotten(scope[1], name, number, since, period))


def forget_losses(scope: Scope) -> None:
    with _changing:
        for block in held_blocks:
            if block.scope == scope:
                block.forget_if_lost()
        unmark_caller(lambda block: block.scope == scope)
        if suspect := _suspects.get(scope):
            mark_unseen(suspect, suspect.had_gevent, _lost_starters)
            del _suspects[scope]
        if (lost := losses.get(scope)) and lost.since is not None:
            try:
                _publish_forgotten(scope, lost.latest, lost.count, lost.since)
                _publish(scope, LatestLoss(scope[1], lost.latest, lost.count, since=None))
            except OSError as error:
                raise DiskError(f"Cannot tell the programs that this one has started: {error}.") from error
            lost.forget()
            _begin_period_if_clear(scope)


def _lost_starters(greenlet: Any) -> tuple[Block, ...]:
    with suppress(ValueError):  # it is running in another thread
        likely = (greenlet.gr_context or {}).get(origin, Origin()).likely
        return tuple(block for block in likely if block.loss or block._is_forgotten)
    return ()


def suspected_blocks() -> tuple[Block, ...]:
    """They refuse what an unforgotten loss would: nothing in another block, nor from code that has left them."""
    came_from = origin.get()
    marks = (*came_from.suspected, *callers_marks())
    return tuple(it for it in marks if not (0 < it.loss <= came_from.heard.get(it.scope, 0) or is_labelled(it.scope)))


def callers_context() -> Context:
    """For a call that goes on in another thread, where the marks of the caller's greenlet do not show."""
    context = copy_context()
    if callers_marks():
        context.run(origin.set, origin.get()._replace(suspected=suspected_blocks()))
    return context


def hear_of(scope: Scope, after: int, through: int) -> None:
    """The caller has been told of those losses. That clears it only if it is clear of the earlier ones."""
    came_from = origin.get()
    if after <= max(came_from.heard.get(scope, 0), losses[scope].forgotten) < through:
        origin.set(came_from._replace(heard={**came_from.heard, scope: through}))


def heard_by_caller() -> dict[Scope, int]:
    """For work that it starts. Code in a block is no part of the work under any lease that was lost before."""
    scopes = [*(block.scope for block in own_blocks()), *((None, it.store_id) for it in origin.get().parents)]
    return {**origin.get().heard, **all_losses(filter(is_labelled, scopes))}


def all_losses(scopes: Iterable[Scope]) -> dict[Scope, int]:
    return {scope: losses[scope].count for scope in scopes if scope in losses}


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
    blocks = dict.fromkeys([*origin.get().likely, *suspected_blocks(), *held_blocks.copy()])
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
    starters = *likely_blocks(), *suspected_blocks()
    likely = [parent for block in starters for parent in block.as_parent(is_certain=False)]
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
    global _changing, _left_by_exec
    _changing, _left_by_exec = threading.RLock(), []
    for block in held_blocks:
        block.disown()
    held_blocks.clear()
    _suspects.clear()
    for lost in losses.values():
        lost.forget()


os.register_at_fork(after_in_child=_in_forked_child)
