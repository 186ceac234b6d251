"""Notes on an exception the writes that it interrupted. They are for a person: a program uses a handle."""

import asyncio
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar

from bucketlog.errors import Error, OutcomeUnknown, Unfinished
from bucketlog.local.descriptors import NoDescriptor
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import WriteState, in_doubt
from bucketlog.tasks import set_to
from bucketlog.writer.call.calls import Call, current_call, outside_any_call
from bucketlog.writer.call.tracking import untracked

_NAMED_WRITES = 16  # past which those of calls that have ended are dropped, since a block may be a runner's whole life
_IDS = "bucketlog_noted_ids"  # an attribute of exceptions
_INTERRUPTIONS = asyncio.CancelledError, KeyboardInterrupt, SystemExit


class _Named:
    """The writes that one block would name."""

    def __init__(self) -> None:
        self._writes: deque[tuple[WriteState, Call | None]] = deque()

    def add(self, write: WriteState, call: Call | None) -> None:
        self._writes.append((write, call))
        if len(self._writes) <= _NAMED_WRITES:
            return
        with suppress(IndexError):  # the block may be ending on another thread
            while len(self._writes) > _NAMED_WRITES and not ((oldest := self._writes[0][1]) and oldest.depth):
                self._writes.popleft()

    def clear(self) -> None:
        self._writes.clear()

    def __iter__(self) -> Iterator[WriteState]:
        return (write for write, _ in list(self._writes))


_calls: ContextVar[tuple[_Named, ...]] = ContextVar("bucketlog_calls", default=())
_is_internal: ContextVar[bool] = ContextVar("bucketlog_internal", default=False)
_witness: ContextVar[Callable[[WriteState], None] | None] = ContextVar("bucketlog_witness", default=None)


@contextmanager
def naming_writes(write: WriteState | None = None, *, is_own_call: bool = False) -> Iterator[None]:
    """If the block is interrupted, the exception names the writes made within it that are saved or may be.

    With `is_own_call` the blocks around it are not told of them: a signal handler's are no part of what it interrupts.
    """
    writes = _Named()
    token = _calls.set((writes,) if is_own_call else (*_calls.get(), writes))
    if write:
        enlist(write)
    try:
        yield
    except BaseException as error:
        name_in(error, list(writes))
        raise
    finally:
        writes.clear()  # tasks that were started within it have a copy of the context
        with suppress(ValueError):  # a task that is dropped with its loop ends in another context
            _calls.reset(token)


def name_in_current_error(writes: Iterable[WriteState]) -> None:
    """For writes that end because an interruption is closing their database."""
    if isinstance(error := sys.exception(), _INTERRUPTIONS):
        name_in(error, writes)


def enlist(write: WriteState) -> None:
    """Tell the blocks around it of a write, before it is sent."""
    write.is_internal = _is_internal.get()
    if witness := _witness.get():
        witness(write)
    for named in _calls.get():
        named.add(write, current_call())


@contextmanager
def internal_writes() -> Iterator[None]:
    """Writes in this block only prepare the way for the caller's, so their ids would mislead it."""
    try:
        with set_to(_calls, ()), set_to(_is_internal, True), outside_any_call(), untracked():
            yield
    except BaseException as error:
        vars(error).pop(_IDS, None)
        vars(error).pop("__notes__", None)
        raise


@contextmanager
def witnessed_by(tell: Callable[[bytes], bool], only: Callable[[Request], bool] = lambda _: True) -> Iterator[None]:
    """For a commit that others must be able to look up. It is sent only under ids of which `tell` has said True.

    Only the last of those can be saved. If the block ends knowing that it is not, `tell` is given an empty one.
    """
    from bucketlog.writer.call.pending import Write

    writes: list[WriteState] = []

    def witness(write: WriteState) -> None:
        # One that has an id already only settles an earlier write.
        if not write.id and isinstance(write, Write) and write.request and only(write.request):
            write.witness = tell
            writes.append(write)

    try:
        with set_to(_witness, witness):
            yield
    finally:
        if writes and not any(write.may_be_saved for write in writes):
            tell(b"")


@contextmanager
def left_in_doubt(id: bytes) -> Iterator[WriteState]:
    """The write that another process may have sent for this one. No error says "nothing was written" until it is so."""
    with naming_writes(write := WriteState.sent_as(id)):
        try:
            yield write
        except Error as error:
            if write.may_be_saved and not isinstance(error, OutcomeUnknown):
                raise in_doubt(id, Error(error.problem.replace("Nothing was written", "").strip(". ") + ".")) from error
            raise


def noted_ids(error: BaseException) -> list[str]:
    """Those that its notes speak of. They are all that may be saved only if it came out of a block around them all."""
    return list(getattr(error, _IDS, ()))


def name_in(error: BaseException, writes: Iterable[WriteState]) -> None:
    """Those that are saved or may be, if the error is an interruption or `Unfinished`."""
    if isinstance(error, Error) and not isinstance(error, Unfinished | NoDescriptor):
        return
    named: list[str] = vars(error).setdefault(_IDS, [])
    for write in writes:
        if write.may_be_saved and (id := write.id.hex()) not in named:
            named.append(id)
            if write.decision:
                error.add_note(f"A write was saved first, as commit {write.decision.commit}.")
            elif not isinstance(error, Unfinished):  # whose message says how to finish: an id settles only one step
                error.add_note(f"A write may or may not be saved: `bucketlog outcome {id}` settles it.")
