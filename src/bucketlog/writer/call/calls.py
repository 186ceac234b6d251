"""The API's write calls that are under way in this process, and the run of an event loop in which each was made.

Ctrl-C ends `run_until_complete` without telling its tasks, and a blocking call holds a loop still. So a call may stand
still while its program goes on to a later write. That write finds it here, and `sequencer.py` says what it then does.

A signal handler may come between any two lines of this, so it takes no lock.
"""

from __future__ import annotations

import asyncio
import os
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from itertools import count
from pathlib import Path
from traceback import walk_stack
from typing import TYPE_CHECKING, Final, cast

from bucketlog.errors import Error, Unavailable
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import WriteState
from bucketlog.tasks import set_to
from bucketlog.writer.call.fencing import Fence
from bucketlog.writer.call.interruptions import numbers, stands_still
from bucketlog.writer.call.large import LargeWrite, Untouched
from bucketlog.writer.call.line import Holds, Line, Place
from bucketlog.writer.call.lineage import CallLineage
from bucketlog.writer.call.tracking import tracked_call

if TYPE_CHECKING:
    from bucketlog.writer.call.pending import Write

_WITHDRAWN: Final = "Nothing was written. The write was interrupted, and has been withdrawn."
_OVERTAKEN: Final = (
    "Nothing was written. This call's event loop stopped, as at Ctrl-C, and the checkout has made a later write. "
    "If the call is still wanted, repeat it."
)


def _run_markers() -> list[object]:
    """An object for each run of a loop that this code is part of, innermost first. Its identity tells runs apart.

    A run installs a new hook for async generators. Those of `nest_asyncio` may install none, so their frames serve.
    """
    hook = sys.get_asyncgen_hooks().firstiter
    if not hasattr(loop := asyncio._get_running_loop(), "_nest_patched"):
        return [hook]
    run_code = cast(asyncio.AbstractEventLoop, loop).run_until_complete.__code__
    return [*(frame for frame, _ in walk_stack(sys._getframe()) if frame.f_code is run_code), hook]


class LoopRun:
    """The calls to one checkout that began between a loop's starting and its stopping, and have not ended."""

    def __init__(self, folder: Path, loop: asyncio.AbstractEventLoop, marker: object) -> None:
        self.folder, self.loop, self.thread = folder, loop, threading.get_ident()
        self._marker = marker
        self.key = folder, loop, id(marker)
        self.calls: dict[Call, None] = {}

    @property
    def is_current(self) -> bool:
        """Whether this very code is part of it."""
        return any(marker is self._marker for marker in _run_markers())


class Call:
    """One call of the API that writes, from its start: it may read, or prepare for minutes, before it commits."""

    def __init__(self, run: LoopRun) -> None:
        self.run = run
        self.number = next(_call_numbers)
        self.commits: dict[OpenCommit, None] = {}
        self.is_overtaken = False  # a later write has gone ahead while its loop stood still
        self.is_withdrawn = False  # it may draw no other id
        self.place: Place | None = None  # while it lasts
        self.rewound: tuple[bytes, bytes] | None = None  # from one lineage to another
        self.depth = 0  # of the blocks that are open in it, in any task

    def check(self) -> None:
        """Raises unless it may send a write."""
        if self.is_overtaken and not self.run.is_current and asyncio.get_running_loop() is self.run.loop:
            raise Unavailable(_OVERTAKEN)
        if self.is_withdrawn:
            raise Unavailable(_WITHDRAWN)

    def waits_for(self, other: Call) -> bool:
        """Of two on one loop."""
        return self.run is not other.run and self.number > other.number

    def is_followed_in(self, line: Line | None) -> bool:
        """Whether that line keeps its later calls behind this one, with no need to wait for its end."""
        place = self.place
        return bool(line and place and place.line is line and place.holds in (Holds.UNTIL_VERDICT, Holds.UNTIL_COMMIT))

    @property
    def is_running_here(self) -> bool:
        """Whether it is under way on the running loop, and may still write."""
        return self.run.loop is asyncio.get_running_loop() and self.depth > 0 and not self.is_withdrawn


class OpenCommit:
    """A commit whose caller is waiting for it, with all that its sender needs.

    Its own task sends it. A later write that takes it over sends a copy, which then stands in for it.
    """

    write: Write | None = None  # its latest. Any before that is known not to be saved
    earlier: tuple[OpenCommit, ...] = ()  # those that it stands in for
    is_dropped = False  # by its sender, so that another may take it over

    def __init__(
        self,
        request: Request,
        place: Place,
        fences: Sequence[Fence],
        timeout_s: float,
        large: LargeWrite | Untouched | None,
    ) -> None:
        self.request, self.place, self.fences, self.timeout_s, self.large = request, place, fences, timeout_s, large
        self.call, self.tracked, self.loop = current_call(), tracked_call(), asyncio.get_running_loop()
        self.number = next(numbers)  # a check of the disk that begins later serves it, whoever makes that
        self._task = asyncio.current_task()
        self._cancellations = self._task.cancelling() if self._task else 0  # a task may write as it cleans up
        # Its one entry is added with `setdefault`, which is atomic, so only one of two rivals ends it.
        self._ending: dict[None, OpenCommit | Decision | Error] = {}

    def state(self) -> OpenCommit | Decision | Error:
        """Its outcome, or else the copy that stands for it now, which may be itself."""
        ending = self._ending.get(None, self)
        return ending.state() if ending is not self and isinstance(ending, OpenCommit) else ending

    def copies(self) -> list[OpenCommit]:
        ending = self._ending.get(None)
        return [ending, *ending.copies()] if isinstance(ending, OpenCommit) else []

    def end(self, outcome: Decision | Error) -> None:
        """It does nothing once it has ended, or been taken over."""
        self._ending.setdefault(None, outcome)

    def taken_over(self, place: Place, timeout_s: float) -> OpenCommit | None:
        """A copy for the running task to send. None if it has ended, or its sender is making progress."""
        if not (self.is_dropped or stands_still(self.loop)):
            return None
        own = OpenCommit(self.request, place, self.fences, timeout_s, self.large)
        own.call, own.tracked, own.earlier = self.call, self.tracked, (*self.earlier, self)
        return own if self._ending.setdefault(None, own) is own else None

    @property
    def can_be_taken_over(self) -> bool:
        """Not if its caller has given it up, nor if only its own database can build its round."""
        is_cancelled = self._task is not None and self._task.cancelling() > self._cancellations
        is_given_up = self.call is None or self.call.is_withdrawn or self.call.run.loop.is_closed() or is_cancelled
        return not (is_given_up or isinstance(self.large, LargeWrite))

    def attach(self, write: Write) -> None:
        self.write, write.check = write, self.check
        self.place.attach(write)
        if self.tracked:
            self.tracked.enlist(write)

    def check(self) -> None:
        """Raises unless it may send a write."""
        if self.call:
            self.call.check()
        if self.tracked:
            self.tracked.check()
        if self._ending:
            raise Error("Another sender has taken this write over.")  # which no caller hears, since `end` drops it

    def exposed_write(self) -> WriteState | None:
        """One that has an id counts as sent until it has ended, since this may be another thread's."""
        if (write := self.write) is None or not write.id:
            return None
        return write if write.has_ended else WriteState.sent_as(write.id)

    def __enter__(self) -> OpenCommit:
        if self.call:
            self.call.check()  # or yet another write could take it over, behind the one that overtook the call
            self.call.commits[self] = None
        return self

    def __exit__(self, *_: object) -> None:
        while isinstance(last := self.state(), OpenCommit):
            last.end(Error(_WITHDRAWN))
        if self.call:
            del self.call.commits[self]


_runs: dict[tuple[Path, asyncio.AbstractEventLoop, int], LoopRun] = {}  # oldest first
_call_numbers = count()
_call: ContextVar[Call | None] = ContextVar("bucketlog_write_call", default=None)
_place: ContextVar[Place] = ContextVar("bucketlog_call_place")
_queued: ContextVar[Sequence[CallLineage]] = ContextVar("bucketlog_queued_lineage", default=())
os.register_at_fork(after_in_child=_runs.clear)


def current_call() -> Call | None:
    """None for bucketlog's own writes, which are no part of a caller's order."""
    call = _call.get()
    return call if call and call.depth and call.run.loop is asyncio.get_running_loop() else None


def current_place(folder: Path) -> Place | None:
    return _place.get() if (call := current_call()) and call.run.folder == folder else None


def queued_lineage() -> CallLineage | None:
    return next(iter(_queued.get()), None)


@contextmanager
def queued_in(lineage: CallLineage | None) -> Iterator[None]:
    """The block's calls were asked for when that was begun, and may have waited since."""
    held = [lineage] if lineage else []
    try:
        with set_to(_queued, held):
            yield
    finally:
        held.clear()  # tasks that were started within it have a copy of the context


@contextmanager
def as_one_call(
    folder: Path, lineage: CallLineage, line: Line | None = None, holds: Holds = Holds.NOT
) -> Iterator[Place | None]:
    """Gives the block's writes to that checkout one lineage, and one place in their caller's order.

    An inner block that is only a step of the same call shares both, and is given None.
    """
    if (call := current_call()) is None or call.run.folder != folder:
        key = folder, (loop := asyncio.get_running_loop()), id(marker := _run_markers()[0])
        call = Call(_runs.get(key) or _runs.setdefault(key, LoopRun(folder, loop, marker)))
        call.run.calls[call] = None
    elif (outer := _place.get()).task is asyncio.current_task() and not outer.runs_callers_code:
        yield None
        return
    call.depth += 1
    place, error = Place(lineage, line, holds, call), None
    call.place = call.place or place
    token, place_token = _call.set(call), _place.set(place)
    try:
        yield place
    except BaseException as raised:
        error = raised
        raise
    finally:
        place.end(error)
        del error  # which refers to this frame
        call.depth -= 1
        if not call.depth:
            call.place = None
            del call.run.calls[call]
            if not call.run.calls:
                _runs.pop(call.run.key, None)
        try:
            _call.reset(token)
            _place.reset(place_token)
        except ValueError:  # a task that is dropped with its loop ends in another context
            pass


def note_callers_code() -> None:
    _place.get().runs_callers_code = True


def outside_any_call() -> AbstractContextManager[None]:
    return set_to(_call, None)


def earlier_runs() -> list[tuple[LoopRun, list[Call]]]:
    """The earlier calls that the current one may not simply run beside: its own loop's, and those that stand still.

    To finish those it must also deal with whatever their threads began before them, though that may be running again.
    """
    if len(_runs) < 2 or (call := current_call()) is None:
        return []
    earlier: list[tuple[LoopRun, list[Call]]] = []
    for run in reversed(list(_runs.values())):
        is_around_it = run.loop is call.run.loop and run.is_current  # if runs are nested
        if run.folder == call.run.folder and run is not call.run and not is_around_it:
            is_ahead = run.loop is call.run.loop or any(run.thread == later.thread for later, _ in earlier)
            calls = list(run.calls) if is_ahead or stands_still(run.loop) else []
            if calls := [other for other in calls if other.number < call.number]:
                earlier.append((run, calls))
    return earlier[::-1]


def forget_if_closed(run: LoopRun) -> None:
    if run.loop.is_closed():
        _runs.pop(run.key, None)
