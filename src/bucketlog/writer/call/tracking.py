"""The commits of the one call that is made through a handle, and how they ended.

A sender draws an id and then calls `check`. Whoever settles the call closes it and then reads the ids. So no id that it
does not see is ever sent, whichever threads the two are on.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar

from bucketlog.errors import Error, HistoryGone, InvalidInput, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.write_state import WriteState, in_doubt
from bucketlog.tasks import set_to

_UNFINISHED = "The call takes several steps, and may have taken only some. Make it again to finish."


class TrackedCall:
    def __init__(self) -> None:
        self.has_returned = False
        self._is_used = self._is_closed = False
        self._task: asyncio.Task[object] | None = None  # while it is under way
        self._is_in_steps = False
        self._writes: dict[WriteState, bool] = {}  # those whose ends the call has not heard, and whether each is a step
        self._saved: Decision | None = None  # the latest
        self._is_complete = False  # its last commit is saved
        self._refusal: Decision | None = None

    @contextmanager
    def made(self, is_in_steps: bool) -> Iterator[None]:
        if self._is_used or self._is_closed:
            raise InvalidInput("A handle makes one call, and none after `settle`. Take a new one from `write()`.")
        self._is_used, self._is_in_steps, self._task = True, is_in_steps, asyncio.current_task()
        try:
            with set_to(_call, self):
                yield
            self.has_returned = True
        finally:
            self._task = None

    def enlist(self, write: WriteState) -> None:
        """Before it draws an id."""
        self._writes[write] = self._is_in_steps

    def check(self) -> None:
        """Raises unless it may send a write."""
        if self._is_closed:
            raise Unavailable("Nothing was written, since the write's handle has been settled.")

    def note_saved(self, decision: Decision) -> None:
        for write in list(self._writes):
            if write.id == decision.id:
                self._note_end(write, decision)

    def _note_end(self, write: WriteState, decision: Decision | None) -> None:
        if decision is None or decision.verdict > Verdict.EDITED:
            self._refusal = decision
        else:
            self._saved = max(self._saved or decision, decision, key=lambda it: it.round)
            self._is_complete |= not self._writes.get(write, True)
        self._writes.pop(write, None)

    async def settle(self, outcome: Callable[[bytes], Awaitable[Decision | None]]) -> Decision | None:
        """The decision that saved the call or, if none ever will, any that refused it."""
        self._is_closed = True
        for write, is_step in list(self._writes.items()):
            if self._is_complete or (self._saved and self.has_returned):
                break
            if not write.id or (write.has_ended and not write.may_be_saved):
                self._note_end(write, write.decision)
                continue
            try:
                self._note_end(write, await outcome(id := write.id))
            except Error as error:
                if is_step:  # whose id would say nothing of the others
                    raise Unfinished(_UNFINISHED) from error
                if isinstance(error, OutcomeUnknown | HistoryGone):
                    raise
                raise in_doubt(id, error) from error
        if self._saved and not (self._is_complete or self.has_returned):
            raise Unfinished(_UNFINISHED)
        return self._saved or self._refusal


_call: ContextVar[TrackedCall | None] = ContextVar("bucketlog_tracked_call", default=None)


def tracked_call() -> TrackedCall | None:
    """The one that a commit made here belongs to."""
    return call if (call := _call.get()) and call._task else None


def note_whether_in_steps(is_in_steps: bool) -> None:
    """For a call that learns as it goes whether its next commit will finish it."""
    if call := tracked_call():
        call._is_in_steps = is_in_steps


def untracked() -> AbstractContextManager[None]:
    """For the caller's own code, and for writes that only prepare the way."""
    return set_to(_call, None)


def untracked_if_inherited() -> AbstractContextManager[None]:
    """For a call of the API. A callback or a signal's handler may have started its task, with a copy of the context."""
    return untracked() if (call := _call.get()) and call._task is not asyncio.current_task() else nullcontext()
