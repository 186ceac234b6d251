"""One process's handle on a checkout: its local copy, and the log that it follows and writes to."""

import asyncio
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager, contextmanager, nullcontext, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from bucketlog.bucket.client import BucketClient, BucketHandle, DamagedObject, logger
from bucketlog.checkout.access import WriteAccess
from bucketlog.checkout.faces import LocalData, PollControl, Rebuilder
from bucketlog.checkout.fetching import Fetching
from bucketlog.checkout.limits import SILENCE_S, ended_by_silence, step
from bucketlog.checkout.mark import Mark
from bucketlog.errors import (
    CLOSED,
    Conflict,
    Corrupt,
    DiskError,
    Diverged,
    Error,
    InvalidInput,
    NotRestored,
    OutcomeUnknown,
    Unavailable,
)
from bucketlog.job_clock import JobClock, current_clock, on_clock, slowest
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.local.damage_note import leave_damage_note, take_damage_note
from bucketlog.local.disk import is_absent, unusable
from bucketlog.local.holding import not_whole
from bucketlog.local.stamps import Stamps
from bucketlog.places.aliases import ProbeDenied
from bucketlog.places.residence import require_format
from bucketlog.protocol import divergence
from bucketlog.protocol.files import require_listed
from bucketlog.protocol.frames import Decision, Frame, Verdict
from bucketlog.protocol.head import Head, HeadHeader
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.places import is_amazon
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState, in_doubt
from bucketlog.replica.announced import fetch_announced
from bucketlog.replica.background_compaction import keep_compact
from bucketlog.replica.bulletin import Bulletin
from bucketlog.replica.fetcher import fetching
from bucketlog.replica.log import Log
from bucketlog.replica.replica import NOT_RESTORED
from bucketlog.tasks import Children, Progress, retrieve_failure, stop
from bucketlog.writer.call.calls import as_one_call, current_place, earlier_runs, queued_lineage
from bucketlog.writer.call.fencing import Fence
from bucketlog.writer.call.interruptions import behind_interrupted
from bucketlog.writer.call.large import LargeWrite, Untouched
from bucketlog.writer.call.line import Holds, Line, Place, current_line
from bucketlog.writer.call.lineage import CallLineage
from bucketlog.writer.call.tracking import tracked_call
from bucketlog.writer.call.unsettled import UnsettledWrites

if TYPE_CHECKING:
    from bucketlog.writer.caller_order import Sequencer
    from bucketlog.writer.commit import Committer
    from bucketlog.writer.driver import Writer

T = TypeVar("T")

_FROZEN_S = 2.0
_STAMP_EVERY_S, _CROWDED_STAMP_EVERY_S = 0.5, 4.0
_QUICK_S = 0.5  # for a reply

borrowing_writes: dict[object, Sequence[Fence]] = {}  # under way in any of this process's checkouts, with their fences


class BorrowedFence:
    """A fence on a write that may be no part of its lease's work, so that the holder should let the write finish."""

    clock: JobClock | None  # of that work


class Health(NamedTuple):
    """What one process knows of the log and of its own copy, at one moment."""

    header: HeadHeader | None  # of the newest head that it has seen
    head: Head | None  # if all of that was read
    etag: str
    confirmed_at: float  # when the last request that confirmed it was sent
    head_requests: int
    slowdown: float  # above 1 while its polls show an outage or an overload
    is_refused: bool  # its machine's last poll failed, or many of the recent ones
    pace_s: float  # between a machine's polls, by the store's budget
    is_behind: bool  # the log is busy, and its polls are late, as on a full link
    is_awake: bool
    is_damaged: bool
    error: Error | None  # why the last poll could not be applied, if waiting will not help
    is_combining: bool  # for several writers
    has_role: bool  # of the combiner, however few post
    swapped_round: int  # the last round that it made
    sealed_keys: tuple[str, ...]  # the last segments that it began to upload
    sections: int  # that it polls in place of the log. While there are any, its copy and `header` stand still


class Checkout:
    """All that the layers above may do with the log: `read`, `commit`, `update`, `sync` and `rounds`.

    The rest is in six faces, so that code which needs only one can take that in place of the whole checkout:

    - `local`: what this machine holds.
    - `poller`: when it asks for news.
    - `clock`: the bucket's time. `stamps` has this machine's own count.
    - `client`: the bucket's objects, other than `head` and the inbox.
    - `rebuilder`: for a recovery.
    - `fetching`: for reads of a copy on demand, outside `read`, `update` and `repairing`.

    A narrow checkout has *thin* rounds beyond its copy. Only a call that says `may_be_thin` is given them, and only for
    users' records. Any other first brings the copy up to them, and keeps the process wide for a while.

    Call it on its loop, unless a method says otherwise.
    """

    def __init__(self, folder: Path, store_id: bytes, client: BucketClient, interval_s: float | None = None) -> None:
        self.folder = folder  # the .bucketlog directory
        self.store_id = store_id
        self.is_fenced = True  # by every lease of the process, and not only by those of a write's own blocks
        self.client = client
        self.env = env = client.env
        self.timeout_s = client.patience_s
        self._local = local = LocalCopy(folder, env, store_id)
        self._log = log = Log(client, local, store_id, interval_s)
        self._replica, self._poller = log.replica, log.poller
        self._access = WriteAccess(folder, client)
        self._unsettled = UnsettledWrites(folder)
        self._saved_by_host: Decision | None = None
        self._commands_lineage: CallLineage | None = None
        self._is_write_expected = self._has_sought_damage_note = False
        self._is_following = self._is_tended = False
        self._is_closing = False
        self._is_closed = False
        self._background = Children()
        self._marks: list[Mark] = []
        self._readings: dict[asyncio.Task[Any], None] = {}

        self.line: Line | None = Line()  # none for threads, which have no order among themselves
        self.local: LocalData = local
        self.poller: PollControl = log.poller
        self.narrowing = log.poller.narrowing
        self.clock = client.clock
        self.stamps, self._write_stamped_at = Stamps(folder, env, local.identity), -math.inf
        self.rebuilder = Rebuilder(client, local, log.replica)
        self.fetching = Fetching(local, log, self.while_progressing, client.patience_s)
        self.changed, self.residence = log.replica.changed, log.replica.residence
        # Of attempts that began by a commit. The API sets it for upkeep, which lies below jobs.
        self.erase_pruned_output: Callable[[Checkout, int], Awaitable[None]] | None = None

    @cached_property
    def _committer(self) -> "Committer":
        from bucketlog.writer.commit import Committer  # a command that only reads need not load the write side

        committer = Committer(self.client, self._local, self._log, self._unsettled)
        committer.is_closed = self._is_closing
        return committer

    @cached_property
    def _sequencer(self) -> "Sequencer":
        from bucketlog.writer.caller_order import Sequencer

        return Sequencer(self.client, self._committer, self._unsettled, self._log, self._require_writable)

    @property
    def _writer(self) -> "Writer | None":
        return self._committer.writer if "_committer" in vars(self) else None

    @property
    def bucket(self) -> BucketHandle:
        """It changes when the store moves."""
        return self.client.bucket

    @property
    def url(self) -> str:
        return self.bucket.url

    @property
    def bulletin(self) -> Bulletin | None:
        """What this machine's processes share, if they can."""
        return self._replica.bulletin

    @property
    def health(self) -> Health:
        """Makes no request. Safe from any thread."""
        replica, known, poller, writer = self._replica, self._replica.known, self._poller, self._writer
        confirmed_at = max(known.confirmed_at, replica.narrowly_known.confirmed_at)
        seen = known.header, known.head, known.etag, confirmed_at, replica.requests.count
        trouble = poller.schedule.slowdown, poller.schedule.failures.are_frequent
        pace = *trouble, known.pace_s(self.env.tuning), replica.requests.is_behind(known)
        polls = poller.is_awake, replica.is_damaged, poller.error
        has_role = writer is not None and writer.has_role
        written = known.swapped_round, writer.rounds.builder.sealer.last_keys if writer else ()
        is_combining = has_role and known.combining.is_shared and self.env.now() - known.advanced_at < 1
        return Health(*seen, *pace, *polls, is_combining, has_role, *written, self.narrowing.section_count)

    @property
    def poll_overdue_at(self) -> float:
        """When a checkout that is awake should have heard from the bucket again."""
        heard_at = self._replica.known.confirmed_at
        with suppress(Error):  # another process may be polling for this one
            heard_at = max(heard_at, ((status := self._local.status()) and status.confirmed_at) or -math.inf)
        return heard_at + 2 * self._poller.schedule.interval_s(self._replica.known.pace_s(self.env.tuning))

    @property
    def was_denied_writes(self) -> bool:
        return self._access.is_doubted

    def was_troubled(self) -> bool:
        """Whether its reads of `head` have just been failing or hanging."""
        return self._poller.schedule.was_troubled(self.env.now())

    def ended_by_outage(self, after_s: float, silence_s: float) -> AbstractAsyncContextManager[None]:
        """From `after_s` on, the block raises `Unavailable` once reads of `head` have failed for `silence_s`."""

        def is_silent() -> bool:
            return self.was_troubled() and self.env.now() - self._replica.known.confirmed_at >= silence_s

        return ended_by_silence(self.client, after_s, is_silent)

    def keeping_to(self, wait_s: float | None, unless: Callable[[], bool] = bool) -> AbstractAsyncContextManager[None]:
        """For a wait for others. One of 0 is a single look, and has the whole timeout, as a slow bucket does."""
        client, failures = self.client, self.client.failures

        def is_refusing() -> bool:
            is_slow = client.last_failure is None or client.last_failure.is_timeout or client.latency_s > _QUICK_S
            is_unconfirmed = self.env.now() - self._replica.known.confirmed_at >= SILENCE_S
            return is_unconfirmed and not is_slow and client.failures > failures + 2 and self.was_troubled()

        if not wait_s or wait_s == math.inf:
            return nullcontext()
        return ended_by_silence(client, wait_s + SILENCE_S, lambda: is_refusing() and not unless())

    def show_restores(self, progress: Progress) -> None:
        self._replica.catch_up.progress = progress

    def follow(self) -> None:
        """Keep up with the log until closed."""
        if not self._is_following and not self._is_closing:
            self._is_following = True
            self._committer.writer.machine.following_since = self.env.now()
            _ = self._sequencer  # loaded now, since a crowd's first writes all come at once
            self._poller.follow()
            self._start_tending()

    def _start_tending(self) -> None:
        """What a copy needs while rounds keep arriving. It sends no poll."""
        if not self._is_tended:
            self._is_tended = True
            self.in_background(keep_compact(self._local, self._replica, self.client, self.note_damage))
            if self.is_whole:
                self.in_background(fetch_announced(self._replica, self.client))
            else:
                self.in_background(self.fetching.keep_moving_on())

    async def keep_stamping(self) -> None:
        """It waits first, so that a stamp holds up no read."""
        while True:
            await asyncio.sleep(self._stamp_gap_s)
            if not self._stamp():
                await self.changed.wait()

    @property
    def _stamp_gap_s(self) -> float:
        """Each stamp wakes the process, and in a burst every process on a machine has one to make."""
        is_burst = self._replica.known.combining.crowd >= self.env.tuning.burst_crowd
        return _CROWDED_STAMP_EVERY_S if is_burst else _STAMP_EVERY_S

    def _stamp(self) -> bool:
        return not is_amazon(self.bucket.endpoint) and self.stamps.add()

    @property
    def is_whole(self) -> bool:
        """False if it fetches records on demand."""
        return self._local.keep_prefixes is None

    def require_whole(self, what: str) -> None:
        with suppress(Corrupt):
            self._local.status()  # it may have been joined again
        if not self.is_whole:
            raise not_whole(what)

    def in_background(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `work` until it ends or the checkout is closed."""
        return self._background.start(work)

    @property
    def position(self) -> Position:
        """Where the local copy is, with no claim that this is current."""
        if (status := self._local.status()) is None:
            raise NotRestored(NOT_RESTORED)
        return status.position

    @property
    def shown_position(self) -> Position:
        """Like `position`, counting thin rounds."""
        position = self.position
        return self._local.shown_position() if self._local.has_thin else position

    async def sync(self, *, may_be_thin: bool = False) -> Position:
        """Reach a position that was current after this call began."""
        is_for_a_write, self._is_write_expected = self._is_write_expected, False
        syncing = self._committer.writer.read_ahead() if is_for_a_write else self._log.sync(may_be_thin)
        await self.while_progressing(syncing)
        return self.shown_position if may_be_thin else self.position

    def begin_lineage(self) -> CallLineage:
        """For a call that begins now."""
        return self._commands_lineage or queued_lineage() or CallLineage(self.client, self._local, self._log)

    def begin_call(self, holds: Holds) -> AbstractContextManager[Place | None]:
        """For a call of the API that writes. It gives no place to one that is only a step of another."""
        return as_one_call(self.folder, self.begin_lineage(), self.line and current_line(self.line), holds)

    def _place(self) -> Place:
        """Each of bucketlog's own writes is a call by itself, and in no line. Nor are those of a call's other tasks."""
        if (place := current_place(self.folder)) and place.is_in_line and place.task is asyncio.current_task():
            return place
        return Place(place.lineage if place else CallLineage(self.client, self._local, self._log))

    async def reach_front(self, place: Place) -> None:
        if place.ahead:
            await self._sequencer.reach_front(place, self.timeout_s)

    def hold_line(self, holds: Holds, stands_at: bytes | None = None) -> Place:
        """For a call that finds that it is more than one plain commit.

        With `stands_at`, which may be empty, it writes nothing after a conflict at that key or at a user's.
        """
        place = self._place()
        place.holds, place.stands_at = holds, stands_at
        return place

    def keep_to_one_lineage(self, age_s: float = 0.0) -> None:
        """All later calls are parts of one command, which began `age_s` ago."""
        self._commands_lineage = CallLineage(self.client, self._local, self._log, age_s)

    async def current_lineage(self) -> bytes:
        """The only one in which the current call may write."""
        return await self._place().lineage.settle(self.client, self._log, self.timeout_s)

    def mark_now(self, *, may_be_thin: bool = False) -> Mark:
        """A `sync` for a caller that cannot wait for it. Writes do, so that they come after the position."""
        mark = Mark(partial(self.sync, may_be_thin=may_be_thin), self.env)
        self._marks = [*(old for old in self._marks if not old.is_placed), mark]
        return mark

    async def _after_marks(self, timeout_s: float) -> None:
        try:
            async with self.env.timeout(timeout_s, unless=self.client.headway().was_made):
                while self._marks:
                    with suppress(Unavailable):
                        await self._marks[0].position()
                    self._marks = [mark for mark in self._marks if not mark.is_placed]
        except TimeoutError:
            raise self.client.nothing_written() from None

    def expect_a_write(self) -> None:
        """Has the next `sync` serve a write too, for a caller that plans the write from what it reads."""
        self._is_write_expected = not self._replica.known.is_tight  # there it will post, which needs no whole head
        self._poller.schedule.put_off(self.env.now())

    async def head(self, *, only_index: bool = False) -> Head:
        """Like `sync`, giving all of `head`. With `only_index` it is a hint, and may have no rounds."""
        return await self.while_progressing(self._log.index_of_head() if only_index else self._log.whole_head())

    def head_stored_at(self) -> float:
        return self._replica.head_stored_at()

    def rounds(self, after: int, through: int) -> AsyncGenerator[list[Frame], None]:
        """Batches of the rounds in (after, through], from the local copy or the bucket."""
        return self._log.rounds(after, through)

    async def changes_in(self, frame: Frame) -> Changes:
        return await self._log.changes_in(frame)

    async def view_at(self, head: Head, snapshot: SnapshotRef, round: int) -> LocalView:
        """The records after a past round, built beside the local copy."""
        from bucketlog.replica.restore import view_at

        return await view_at(self.client, self._local, head, snapshot, round)

    async def is_proven_prefix(self, held: Position, head: Head, at: BucketClient | None = None) -> bool:
        """False if the bucket no longer has the evidence. Raises `Diverged` if it shows the opposite.

        `at` is a client of the place with that `head`, if it is not the checkout's.
        """
        return await self._replica.catch_up.is_proven_prefix(held, head, at)

    async def while_progressing(self, reading: Awaitable[T], what: str = "catch up with") -> T:
        """Raises `Unavailable` once a whole timeout passes in which no object arrives, and no slow one moves."""
        with step(self.client, self.timeout_s) as timeout_s:
            return await self._while_progressing(reading, what, timeout_s)

    async def _while_progressing(self, reading: Awaitable[T], what: str, timeout_s: float) -> T:
        task = asyncio.ensure_future(reading)
        task.add_done_callback(retrieve_failure)
        self._readings[task] = None
        headway = self.client.headway()
        try:
            while not self._is_closed:
                progress, began_at = self.client.progress, self.env.now()
                with suppress(TimeoutError):
                    async with self.env.timeout(timeout_s):
                        await asyncio.wait([task])
                if task.done():
                    if task.cancelled():
                        break
                    return task.result()
                # As by Ctrl-Z. A job's timeout has allowed for that already.
                was_frozen = self.env.now() - began_at > timeout_s + _FROZEN_S and not current_clock()
                if self.client.progress != progress:
                    headway = self.client.headway()
                elif not (was_frozen or headway.was_made()):
                    raise self.client.unavailable(f"{what} {self.url}")
            raise Error(CLOSED)
        finally:
            del self._readings[task]
            if not task.done():
                await stop(task)  # the caller may be about to close the generator that it is reading

    def fresh_view(self, max_staleness_s: float | None, may_be_thin: bool = False) -> LocalView | None:
        """The local copy, if it may answer without asking the bucket. Safe from any thread."""
        if max_staleness_s is not None and not self._has_sought_damage_note:  # an offline read cannot wait for a repair
            self._has_sought_damage_note = True
            if take_damage_note(self.folder):
                self._replica.note_damage()
        if self._replica.is_damaged:
            return None
        thin_round, owed, view = self._replica.narrowly_known.round, self._local.owed.highest(), self._local.view()
        if view.status.is_diverged or view.position.round < self._replica.known.round:
            return None  # it may hold what no commit does
        if not may_be_thin:
            self.narrowing.note_demand()
        if self._local.has_thin:
            if may_be_thin and (shown := self._local.shown_view()):
                view = shown
            elif view.position.round < self._local.shown_position().round:
                return None
        if view.position.round < thin_round or not view.has_round(owed):
            return None  # it lacks what this process has seen, or a write that some process of this checkout saved
        if max_staleness_s is None:
            return view
        return view if view.status.age_s(self.env) < max_staleness_s else None

    async def read(
        self, reader: Callable[[LocalView], T], max_staleness_s: float | None, *, may_be_thin: bool = False
    ) -> T:
        """Run `reader` on a view that is fresh enough, repairing the local copy if it meets damage."""
        was_idle = self._poller.note_read() or self._poller.may_lack_news
        if self._poller.may_lack_news:
            await self._poller.hear_news()

        async def read_once() -> T:
            try:
                if (
                    (view := self.fresh_view(max_staleness_s, may_be_thin)) is None
                    and max_staleness_s
                    and self._replica.bulletin
                ):
                    await self.while_progressing(self._replica.take_news())
                    view = self.fresh_view(max_staleness_s, may_be_thin)
                if view is None and max_staleness_s and self._replica.requests.is_behind(self._replica.known):
                    called_at = self.env.moment()  # the poll under way may be recent enough, and the next is far off
                    await self.while_progressing(self._poller.landing())
                    view = self.fresh_view(max_staleness_s + self.env.age_s(called_at), may_be_thin)
                if view is None and may_be_thin:
                    await self.sync(may_be_thin=True)
                    view = self._local.shown_view()
                if view is None:
                    await self.sync()
            except Unavailable as error:
                if max_staleness_s is None and (status := self._local.status()) and status.is_diverged:
                    raise divergence.diverged("so the bucket last showed, and it cannot be asked again") from error
                raise
            finally:
                if was_idle:  # only now, or the poller would send a request of its own
                    self._poller.wake()
            if view and view.is_thin:  # what it fetches serves only that view
                return await view.fetching(partial(reader, view))
            return reader(view or self._local.view())

        return await self.repairing(read_once)

    async def read_as_is(self, reader: Callable[[LocalView], T]) -> T:
        """Reads even a copy that may not answer for its records. Use it only to describe the copy."""

        async def read_once() -> T:
            if self._replica.is_damaged:
                await self.sync()
            return reader(self._local.view())

        return await self.repairing(read_once)

    async def repairing(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work`. If it meets damage in the local copy, restore that from the bucket and run it once more.

        It also fetches what the work misses, and runs it again.
        """
        try:
            return await fetching(work, self.fetching.fetch)
        except Corrupt as error:
            self.note_damage(error)
        await self.sync()
        return await self.fetching.run(work)

    @contextmanager
    def noting_damage(self) -> Iterator[None]:
        """Wraps work that can be left undone: damage ends the block, and the next poll repairs it."""
        try:
            yield
        except Corrupt as error:
            self.note_damage(error)

    def note_damage(self, error: Corrupt) -> None:
        """The next poll repairs the local copy. Safe from any thread."""
        if isinstance(error, DamagedObject):
            return
        if not self._replica.is_damaged:
            logger.warning("%s. It will be repaired from the bucket.", error.problem)
            self._has_sought_damage_note = True
            leave_damage_note(self.folder)
        self._replica.note_damage()

    async def confirm(self, head: Head) -> None:
        """Confirms the last round of `head`, as a write would first. If that has a rival, this stops the store."""
        await self._log.confirmer.confirm_last(head)

    async def refresh_mirror(self) -> None:
        """Try once to copy `head` to the mirror that it names, if it names one."""
        if mirror := self._log.mirror.current():
            await mirror.refresh()

    async def require_home(self) -> None:
        """Call it before sending. Raises `NotLive` at a copy, and `NeedsUpgrade` at a store that it only reads."""
        await self.residence.require(self.head)
        held = None
        with self.noting_damage():
            held = self._local.status()
        if held is None or (self._replica.known.header or held).origins is None:
            require_format(self.bucket, await self.head())
        else:
            held.features.require_writable()

    async def commit(
        self,
        request: Request,
        fences: Sequence[Fence] = (),
        timeout_s: float | None = None,
        large: LargeWrite | Untouched | None = None,
    ) -> Decision:
        """Save the request, or raise. Every later `read` shows the write, but `view` and `position` may be behind."""
        if saved := self._saved_by_host:
            self._saved_by_host = None
            return self._noted(await self._committer.adopt(saved, request))
        require_listed(request.writes, request.files)
        place, timeout_s = self._place(), timeout_s or self.timeout_s
        write, clocks = object(), [fence.clock for fence in fences if isinstance(fence, BorrowedFence)]
        if clocks:
            borrowing_writes[write] = fences
        try:
            with on_clock(slowest(clocks)) if clocks else nullcontext(), step(self.client, timeout_s) as timeout_s:
                if self._marks:
                    await self._after_marks(timeout_s)
                saved = self._noted(await self._sequencer.commit(request, place, fences, timeout_s, large))
            if call := tracked_call():
                call.note_saved(saved)
            return saved
        except OutcomeUnknown:
            if self.client.was_denied:
                with suppress(DiskError):
                    self._access.doubt()
            raise
        finally:
            borrowing_writes.pop(write, None)

    async def require_write_access(self) -> None:
        await self._access.require()

    async def _require_writable(self) -> None:
        await self.require_home()
        if self._access.is_doubted:
            await self._access.require()
        self._local.owed.prepare()

    def _noted(self, saved: Decision) -> Decision:
        """A write is called saved only once none of the checkout's processes can read past it."""
        chains = (frame.chain for frame in reversed(self._replica.latest) if frame.round == saved.round)
        self._local.owed.add(saved.round, next(chains, b""), must_stay=self._local.contradicts)
        if self._local.owed.is_unnoted and self._may_be_read_before(saved.round):
            raise in_doubt(saved.id, unusable(self._local.owed.folder, "it takes no change"))
        if (now := self.env.now()) >= self._write_stamped_at + self._stamp_gap_s:  # the process may end at once
            self._write_stamped_at = now
            self._stamp()
        return saved

    def _may_be_read_before(self, round: int) -> bool:
        try:
            return self.position.round < round
        except (Corrupt, DiskError):  # the disk may come back with the copy as it was, unless that has been deleted
            return not is_absent(self._local.folder)
        except (Diverged, NotRestored):  # such a copy answers no read
            return False

    async def update(
        self,
        plan: Callable[[LocalView], Request | None],
        fences: Sequence[Fence] = (),
        max_staleness_s: float | None = 0,
    ) -> Decision | None:
        """Commit the request that `plan` makes of the records, if it makes one. After a `Conflict`, plan again.

        Only bucketlog's own writes are planned again after a rewind or a recovery.
        """
        await self.settle_abandoned_writes()
        left_s = self.env.patience(self.timeout_s)
        while request := await self.plan_in_line(plan, max_staleness_s):
            try:
                return await self.commit(request, fences)
            except Conflict as conflict:
                if conflict.ends_call and current_place(self.folder):
                    raise
            if not left_s():
                raise Unavailable("Others kept changing the same records, so nothing was written. Try again.")
            max_staleness_s = 0
        if (place := self._place()).is_linked:  # it was to be the call's one commit
            place.end(None)
        return None

    async def plan_in_line(self, plan: Callable[[LocalView], T], max_staleness_s: float | None) -> T:
        """Like `read`. A request's preconditions are judged in its turn, but to find none, or a fault, it must wait."""
        if (place := current_place(self.folder)) and place.is_in_line and place.ahead:
            with suppress(Conflict, InvalidInput):
                if request := await self.read(plan, max_staleness_s):
                    return request
            await self.reach_front(place)
            await self.settle_abandoned_writes()
            max_staleness_s = None  # which shows all that this checkout has saved
        return await self.read(plan, max_staleness_s)

    async def settle_abandoned_writes(self) -> None:
        """Afterwards each write that this checkout had abandoned shows in every read, or can never land.

        `commit` and `update` begin with it. So must any other call that reads to see whether it need write, since
        "there is nothing to do" takes its place in the caller's order of writes as a commit does.
        """
        await behind_interrupted(self.client, self.folder, self.timeout_s)
        if earlier_runs():
            await self._sequencer.behind_earlier_calls(self.timeout_s)
        if self._unsettled.has_any():
            await self.require_home()
            await self._committer.settle_abandoned_writes(self.timeout_s)

    def mark_writes_as_served(self) -> None:
        """They are for clients that may die first, so the checkout's other processes must stay behind them."""
        self._unsettled.under_way.mark_as_served()

    def vouch_for_clients(self) -> None:
        """Each whose write is under way is alive, so the checkout's other processes need not stay behind those."""
        self._unsettled.under_way.vouch()

    async def outcome(self, id: bytes, timeouts: int = 1) -> Decision | None:
        """The decision on a write whose outcome was unknown. None if it was never made, and never will be."""
        may_be_clone = False
        try:
            await self.require_home()  # a copy cannot tell
        except Unavailable as error:
            if not (may_be_clone := isinstance(error.__cause__, ProbeDenied)):
                raise OutcomeUnknown(str(self.client.unavailable("read the log")), id.hex()) from error
        if self._access.is_doubted:  # it may have to cancel the write, but one that only reads may still ask
            with suppress(Unavailable):
                await self._access.require()
        was_unsettled = may_be_clone and id in self._unsettled.ids()
        decision = await self._committer.outcome(id, self.timeout_s * timeouts)
        if may_be_clone and not await self.residence.is_in_homes_log(self.position):
            if was_unsettled:
                self._unsettled.add(id)
            raise OutcomeUnknown(
                "This endpoint is not among the store's, and could not be shown to have its log. Ask at a listed one, "
                "or have it added with `bucketlog endpoints --add`.",
                id.hex(),
            )
        return decision and self._noted(decision)

    async def take_over(self, write: WriteState, lineage: bytes) -> None:
        """Settle what another process sent for this one's next commit. If it was saved, that commit only says so.

        Otherwise the command keeps to the `lineage` that the other settled, if it did.
        """
        self._commands_lineage = self.begin_lineage()
        self._commands_lineage.settle_as(lineage)
        self._unsettled.add(write.id)
        write.decide(decision := await self.outcome(write.id))
        self._saved_by_host = decision if decision and decision.verdict is Verdict.COMMITTED else None

    async def wait_for_round(
        self, after: int, timeout_s: float | None = None, *, may_be_thin: bool = False
    ) -> Position:
        """The local position once it is past that round, or after the timeout. It keeps the checkout awake."""
        give_up_at = math.inf if timeout_s is None else self.env.work_time() + timeout_s
        if not self._is_closing:
            self._start_tending()
        while True:
            if (position := self._sound_position(may_be_thin) or await self.sync()).round > after:
                return position
            if (left_s := None if timeout_s is None else self.env.left_s(give_up_at)) == 0:
                return position
            await (self._replica.advanced.wait(left_s) if self._is_closing else self._poller.watch(left_s, may_be_thin))
            if error := self._poller.error:
                raise error

    def _sound_position(self, may_be_thin: bool) -> Position | None:
        try:
            if self._replica.is_damaged or self._is_closed:
                return None
            return self.shown_position if may_be_thin else self.position
        except Corrupt as error:
            self.note_damage(error)
            return None

    async def retire(self) -> None:
        """Give up the combiner's role, and stay open."""
        if self._writer:
            await self._writer.retire()

    @property
    def is_closed(self) -> bool:
        return self._is_closing

    async def _reach_own_writes(self) -> None:
        """A narrow checkout hears of them before it shows them, and until it does, it answers no read offline."""
        with suppress(Error, TimeoutError):
            if self._local.has_thin and not self._local.shows(self._local.owed.highest()):
                async with asyncio.timeout(self.env.tuning.parting_upkeep_s):
                    await self._poller.poll(may_be_thin=True)

    async def close(self) -> None:
        try:
            await self._background.close()
            self._is_closing = True
            self._poller.unfollow()
            if self._writer:
                await self._committer.close()
                await self._reach_own_writes()
            # Short-lived commands must finish these, or a checkout used only by them would never recover.
            with suppress(Error):
                if self._replica.is_damaged:
                    await self.sync()
                elif self._replica.known.confirmed_by or self._replica.narrowly_known.confirmed_by:
                    self._stamp()
                    if not self.client.refusals.pause_s:  # thousands may be leaving, most of them for good
                        await self.fetching.move_on_in_parting()
                    if self._local.needs_compacting():
                        await self.env.offload(lambda: self._local.compact(quick=True))
        finally:
            self._is_closed = True
            self._replica.wake_all()
            await stop(*self._readings)
            await self._log.close()
            self._local.close()
