"""Writes that ended while they might still land: how callers learn their ids, and how later writes stay behind them."""

import asyncio
import fcntl
import os
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from traceback import walk_tb
from weakref import WeakSet

from bucketlog.errors import DiskError, Error, OutcomeUnknown, Unfinished
from bucketlog.local.disk import Descriptor, add_flag, disk_errors, entries, remove_flag, try_lock, unusable
from bucketlog.protocol.frames import ID_BYTES, Verdict
from bucketlog.protocol.proposals import window_of
from bucketlog.protocol.write_state import Stage, WriteState, in_doubt
from bucketlog.writer.awaiters import IDS, first_frame, ids_dropped_by, passed_through, tell_cancellers, tell_gatherers
from bucketlog.writer.order import blocked_loop
from bucketlog.writer.pending import Write

_NAMED_WRITES = 16  # the newest of a call, which may be a runner's whole life
_NO_ID = bytes(ID_BYTES)
_INTERRUPTIONS = asyncio.CancelledError, KeyboardInterrupt, SystemExit

_calls: ContextVar[tuple[deque[WriteState], ...]] = ContextVar("bucketlog_calls", default=())
_is_errand: ContextVar[bool] = ContextVar("bucketlog_errand", default=False)
_witness: ContextVar[Callable[[WriteState], None] | None] = ContextVar("bucketlog_witness", default=None)


@contextmanager
def naming_writes(write: WriteState | None = None) -> Iterator[None]:
    """If the block is interrupted, the exception names the writes made within it that are saved or may be."""
    writes: deque[WriteState] = deque(maxlen=_NAMED_WRITES)
    token = _calls.set((*_calls.get(), writes))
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
        except _INTERRUPTIONS as error:
            if not _is_errand.get():
                tell_cancellers([write.id.hex() for write in calls[-1] if _may_be_saved(write)])
                if isinstance(error.__context__, KeyboardInterrupt | SystemExit):  # `asyncio.run` is ending its tasks
                    name_in(error.__context__, calls[-1])
            raise
        if not _is_errand.get() and _is_whole_task():
            tell_gatherers([write.id.hex() for write in calls[-1] if _may_be_saved(write)])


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
    write.is_errand = _is_errand.get()
    if witness := _witness.get():
        witness(write)
    for call in _calls.get():
        call.append(write)


@contextmanager
def as_errand() -> Iterator[None]:
    """Writes in this block only prepare the way for the caller's, so their ids would mislead it."""
    token, errand_token = _calls.set(()), _is_errand.set(True)
    try:
        yield
    except BaseException as error:
        vars(error).pop(IDS, None)
        vars(error).pop("__notes__", None)
        raise
    finally:
        with suppress(ValueError):  # as in `naming_writes`
            _calls.reset(token)
            _is_errand.reset(errand_token)


@contextmanager
def witnessed_by(tell: Callable[[bytes], bool]) -> Iterator[None]:
    """For one commit that is made for another process. It is sent only under ids of which `tell` has said True.

    Only the last of those can be saved. If the block ends knowing that it is not, `tell` is given an empty one.
    """
    writes: list[WriteState] = []

    def witness(write: WriteState) -> None:
        if not write.id:  # one that has an id already only settles an earlier write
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
    write = WriteState()
    write.id = id
    write.note_sent(window_of(id)[-1])
    with naming_writes(write):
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
    if isinstance(error, Error):
        return [error.id] if isinstance(error, OutcomeUnknown) else list(getattr(error, IDS, ()))
    if isinstance(error, KeyboardInterrupt | SystemExit):  # `run_until_complete` leaves its tasks as they were
        loops = passed_through(error)
        left = [it for each in _all_locking() for it in each.callers_writes if it.result.get_loop() in loops]
        name_in(error, left)
        for write in filter(_may_be_saved, left):
            write.is_named = True
    ids = [*ids_dropped_by(error), *getattr(error, IDS, ())]
    if isinstance(error, BaseExceptionGroup):
        ids += [id for member in error.exceptions for id in write_ids(member)]
    if not ids and error.__cause__:
        ids = write_ids(error.__cause__)
    if isinstance(error, KeyboardInterrupt) and isinstance(error.__context__, asyncio.CancelledError):
        ids += write_ids(error.__context__) if _is_from_asyncio(error) else []  # `asyncio.run` raises it instead
    return list(dict.fromkeys(ids))


def _is_from_asyncio(error: BaseException) -> bool:
    frames = [frame for frame, _ in walk_tb(error.__traceback__)]
    return bool(frames) and frames[-1].f_globals.get("__package__") == "asyncio"


def _may_be_saved(write: WriteState) -> bool:
    if write.decision:
        return write.decision.verdict <= Verdict.EDITED
    return write.may_land or write.stage is Stage.UNKNOWN


def name_in(error: BaseException, writes: Iterable[WriteState]) -> None:
    """Those that are saved or may be, if the error is an interruption or `Unfinished`."""
    if isinstance(error, Error) and not isinstance(error, Unfinished):
        return
    named: list[str] = vars(error).setdefault(IDS, [])
    for write in filter(_may_be_saved, writes):
        if (id := write.id.hex()) not in named:
            named.append(id)
            if write.decision:
                error.add_note(f"A write was saved first, as commit {write.decision.commit}.")
            elif not isinstance(error, Unfinished):  # whose message says how to finish: an id settles only one step
                error.add_note(f"A write may or may not be saved: `bucketlog outcome {id}` settles it.")


class Doubts:
    """The ids of this checkout's abandoned writes. Each is also an empty file, for a script's next command."""

    def __init__(self, folder: Path) -> None:
        self.checkout_folder = folder
        self._folder = folder / "doubts"
        self._own: dict[bytes, None] = {}
        self.under_way = _UnderWay(folder / "sending")

    def add(self, id: bytes) -> bool:
        """False if the disk could not take it."""
        self._own[id] = None
        add_flag(self._folder, id.hex())
        return os.access(self._folder / id.hex(), os.F_OK)

    def note_end(self, write: Write) -> None:
        if write.stage is Stage.UNKNOWN and not self.add(write.id):
            self.under_way.let_go()  # so that others take its id from there, as if this process had died
        self.under_way.forget(write)

    def ids(self) -> list[bytes]:
        self.under_way.take_over(self.add)  # first, since another process that does so adds before it deletes
        ids = dict(self._own) | dict.fromkeys(self.under_way.standing_still())
        with disk_errors(self._folder):
            for path in entries(self._folder):
                with suppress(ValueError):
                    ids[bytes.fromhex(path.name)] = None
        return [id for id in ids if len(id) == ID_BYTES]

    def remove(self, id: bytes) -> None:
        with suppress(DiskError):
            self.under_way.take_over(self.add)  # or a note that nobody holds would bring it back
        self._own.pop(id, None)
        remove_flag(self._folder, id.hex())


class _UnderWay:
    """A process that is killed notes nothing, so each keeps the ids that it has sent in a file that it holds a lock on.

    The file is a row of slots, and is never synced. A write whose id the disk cannot take is not sent.
    """

    def __init__(self, folder: Path) -> None:
        self._folder, self._name = folder, str(folder)
        self._file: Descriptor | None = None
        self._file_name = ""
        self._slots: dict[Write, int] = {}
        self._free: list[int] = []

    @property
    def writes(self) -> list[Write]:
        return list(self._slots)

    @property
    def callers_writes(self) -> list[Write]:
        return [write for write in self.writes if not write.is_errand]

    def standing_still(self) -> list[bytes]:
        """What this process's other databases of the checkout have sent from a loop that is blocked or has stopped.

        A write that is cancelled in vain is sent again, and then left alone, or it could starve.
        """
        twins = [each for each in _all_locking() if each is not self and each._name == self._name]
        ids = []
        for write in (it for each in twins for it in each.writes):
            id, loop = write.id, write.result.get_loop()
            is_due = write.is_named or write.result.cancelled() or write.cancelled_id in (b"", id)
            if id and is_due and (loop is blocked_loop() or not loop.is_running()):
                write.cancelled_id = id
                ids.append(id)
        return ids

    def note(self, write: Write, id: bytes) -> None:
        if write not in self._slots:
            self._slots[write] = self._free.pop() if self._free else len(self._slots)
        try:
            os.pwrite((self._file or self._create(id.hex())).number, id, self._slots[write] * ID_BYTES)
        except OSError as error:
            raise DiskError(f"Nothing was written. {unusable(self._folder, error.strerror)}") from error

    def forget(self, write: Write) -> None:
        if (slot := self._slots.pop(write, None)) is not None:
            self._free.append(slot)
            if self._file:
                with suppress(OSError):
                    os.pwrite(self._file.number, _NO_ID, slot * ID_BYTES)

    def take_over(self, add: Callable[[bytes], bool]) -> None:
        """Hand over the ids of the processes that have died."""
        with disk_errors(self._folder), suppress(FileNotFoundError, NotADirectoryError):
            for name in os.listdir(self._name):
                if name != self._file_name and not name.startswith("."):
                    with suppress(FileNotFoundError, IsADirectoryError):
                        self._take_over_file(self._folder / name, add)

    def _take_over_file(self, path: Path, add: Callable[[bytes], bool]) -> None:
        if try_lock(path, shared=True):
            data = path.read_bytes()
            ids = sorted({data[at : at + ID_BYTES] for at in range(0, len(data), ID_BYTES)} - {_NO_ID})
            if all([add(id) for id in ids]):  # noqa: C419
                with suppress(OSError):
                    path.unlink()

    def close(self) -> None:
        if self._file and not self._slots:
            with suppress(OSError):
                (self._folder / self._file_name).unlink()
        self.let_go()

    def let_go(self) -> None:
        self._file, self._file_name = None, ""

    def _create(self, name: str) -> Descriptor:
        self._folder.mkdir(exist_ok=True)
        file = Descriptor(draft := self._folder / f".{name}", os.O_WRONLY | os.O_CREAT)  # nobody may see it unlocked
        fcntl.flock(file.number, fcntl.LOCK_EX | fcntl.LOCK_NB)
        draft.replace(self._folder / name)
        self._file, self._file_name = file, name
        _locking.add(self)
        return file


def _all_locking() -> list[_UnderWay]:
    while True:
        with suppress(RuntimeError):  # another thread has added one
            return list(_locking)


def _in_forked_child() -> None:
    """Or it would keep its dead parent's locks."""
    for under_way in _locking:
        under_way.let_go()


_locking: WeakSet[_UnderWay] = WeakSet()
os.register_at_fork(after_in_child=_in_forked_child)
