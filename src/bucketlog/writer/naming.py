"""Tells callers the ids of writes that are saved or may be, on the exceptions that interrupted them."""

import asyncio
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from traceback import walk_tb

from bucketlog.errors import Error, OutcomeUnknown, Unfinished
from bucketlog.local.descriptors import NoDescriptor
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import Stage, WriteState, in_doubt
from bucketlog.writer.awaiters import (
    IDS,
    Id,
    first_frame,
    ids_dropped_by,
    is_left_by,
    keep_on_task,
    note_if_awaited,
    passed_through,
    tell_gatherers,
    tell_of_failure,
)
from bucketlog.writer.calls import Call, LoopRun, current_call, loop_runs, outside_any_call
from bucketlog.writer.pending import Write
from bucketlog.writer.replaced_errors import replaced_by

_NAMED_WRITES = 16  # past which those of calls that have ended are dropped, since a block may be a runner's whole life
_IS_INTERNAL = "bucketlog_is_internal"  # an attribute of exceptions
_INTERRUPTIONS = asyncio.CancelledError, KeyboardInterrupt, SystemExit


class _Named:
    """The writes that one block would name."""

    def __init__(self) -> None:
        self._writes: deque[tuple[WriteState, Call | None]] = deque()

    def add(self, write: WriteState, call: Call | None) -> None:
        self._writes.append((write, call))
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


@contextmanager
def naming_to_awaiters() -> Iterator[None]:
    """Like `naming_writes`, around one commit. It also names it to those who await this task and may drop its news."""
    with naming_writes():
        calls = _calls.get()
        try:
            yield
        except (*_INTERRUPTIONS, Exception) as error:
            if not _is_internal.get():
                tell_of_failure(ids := [it.id.hex() for it in calls[-1] if _may_be_saved(it)], asyncio.current_task())
                if _is_whole_task():
                    keep_on_task(ids)
                if isinstance(error, _INTERRUPTIONS) and isinstance(error.__context__, KeyboardInterrupt | SystemExit):
                    name_in(error.__context__, calls[-1])  # `asyncio.run` is ending its tasks
            raise
        if not _is_internal.get() and _is_whole_task():
            tell_gatherers(ids := [write.id.hex() for write in calls[-1] if _may_be_saved(write)])
            keep_on_task(ids)
            note_if_awaited()


def _is_whole_task() -> bool:
    """Whether the task is a call of the API and no more, so that none of the user's code hears how it ends."""
    frame = first_frame(task) if (task := asyncio.current_task()) else None
    return frame is not None and frame.f_globals.get("__package__") == "bucketlog.api"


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
    token, internal_token = _calls.set(()), _is_internal.set(True)
    callers_error = sys.exception()
    try:
        with outside_any_call():
            yield
    except BaseException as error:
        vars(error).pop(IDS, None)
        vars(error).pop("__notes__", None)
        earlier = error.__context__
        while earlier and earlier is not callers_error and _IS_INTERNAL not in vars(earlier):
            vars(earlier)[_IS_INTERNAL], earlier = True, earlier.__context__
        raise
    finally:
        with suppress(ValueError):  # as in `naming_writes`
            _calls.reset(token)
            _is_internal.reset(internal_token)


@contextmanager
def witnessed_by(tell: Callable[[bytes], bool], only: Callable[[Request], bool] = lambda _: True) -> Iterator[None]:
    """For a commit that others must be able to look up. It is sent only under ids of which `tell` has said True.

    Only the last of those can be saved. If the block ends knowing that it is not, `tell` is given an empty one.
    """
    writes: list[WriteState] = []

    def witness(write: WriteState) -> None:
        # One that has an id already only settles an earlier write.
        if not write.id and isinstance(write, Write) and write.request and only(write.request):
            write.witness = tell
            writes.append(write)

    token = _witness.set(witness)
    try:
        yield
    finally:
        _witness.reset(token)
        if writes and not any(map(_may_be_saved, writes)):
            tell(b"")


@contextmanager
def left_in_doubt(id: bytes) -> Iterator[WriteState]:
    """The write that another process may have sent for this one. No error says "nothing was written" until it is so."""
    with naming_writes(write := WriteState.sent_as(id)):
        try:
            yield write
        except Error as error:
            if _may_be_saved(write) and not isinstance(error, OutcomeUnknown):
                raise in_doubt(id, Error(error.problem.replace("Nothing was written", "").strip(". ") + ".")) from error
            raise


def write_ids(error: BaseException) -> list[str]:
    """The ids of the writes that may be saved although their call raised `error`. `db.outcome` settles each.

    It takes a `KeyboardInterrupt`, a `CancelledError`, the `TimeoutError` of `asyncio.timeout`, or any other.
    """
    errors, ids = [error], list[Id]()
    for each in errors:
        if _IS_INTERNAL not in vars(each):
            _withdraw_calls_left_by(each)
            ids += [each.id] if isinstance(each, OutcomeUnknown) else []
            ids += [*ids_dropped_by(each), *getattr(each, IDS, ())]
        errors += [hidden for hidden in _hidden_by(each) if not any(hidden is seen for seen in errors)]
    return list(dict.fromkeys(id for each in ids for id in _spelled_out(each)))


def _spelled_out(id: Id) -> list[str]:
    return [id] if isinstance(id, str) else [write.id.hex() for write in id.fix_ids() if _may_be_saved(write)]


def _hidden_by(error: BaseException) -> list[BaseException]:
    """The exceptions that its catcher hears of only through it."""
    if isinstance(error, Error) and error.__suppress_context__:  # it has settled its cause, or speaks for it
        return []
    hidden = [*(error.exceptions if isinstance(error, BaseExceptionGroup) else ()), error.__cause__, replaced_by(error)]
    if isinstance(error, KeyboardInterrupt) and isinstance(error.__context__, asyncio.CancelledError):
        hidden += [error.__context__] if _is_from_asyncio(error) else []  # `asyncio.run` raises it instead
    return [each for each in hidden if each is not None]


def _withdraw_calls_left_by(error: BaseException) -> None:
    """They would go on, perhaps under ids that they have not drawn yet."""
    ended = _runs_ended_by(error) if isinstance(error, KeyboardInterrupt | SystemExit) else []
    left = [call for run in loop_runs() for call in list(run.calls) if run in ended or is_left_by(error, call.task)]
    _name_in(error, [write for call in left for write in call.withdraw()])


def _runs_ended_by(error: BaseException) -> list[LoopRun]:
    """`run_until_complete` leaves its tasks as they were."""
    ended = [run for run in loop_runs() if run.thread == threading.get_ident() and not run.is_current]
    if any(frame.f_globals.get("__package__") == "uvloop" for frame, _ in walk_tb(error.__traceback__)):
        return ended  # its frames do not say which loop
    return [run for run in ended if run.loop in passed_through(error)]


def _is_from_asyncio(error: BaseException) -> bool:
    frames = [frame for frame, _ in walk_tb(error.__traceback__)]
    return bool(frames) and frames[-1].f_globals.get("__package__") == "asyncio"


def _may_be_saved(write: WriteState) -> bool:
    if write.decision:
        return write.decision.verdict <= Verdict.EDITED
    return write.may_land or write.stage is Stage.UNKNOWN


def name_in(error: BaseException, writes: Iterable[WriteState]) -> None:
    """Those that are saved or may be, if the error is an interruption or `Unfinished`."""
    if not isinstance(error, Error) or isinstance(error, Unfinished | NoDescriptor):
        _name_in(error, writes)


def _name_in(error: BaseException, writes: Iterable[WriteState]) -> None:
    named: list[str] = vars(error).setdefault(IDS, [])
    for write in filter(_may_be_saved, writes):
        if (id := write.id.hex()) not in named:
            named.append(id)
            if write.decision:
                error.add_note(f"A write was saved first, as commit {write.decision.commit}.")
            elif not isinstance(error, Unfinished):  # whose message says how to finish: an id settles only one step
                error.add_note(f"A write may or may not be saved: `bucketlog outcome {id}` settles it.")
