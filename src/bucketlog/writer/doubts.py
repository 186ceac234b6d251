"""Writes that ended while they might still land: how callers learn their ids, and how later writes stay behind them."""

import os
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path

from bucketlog.errors import Error, OutcomeUnknown
from bucketlog.local.disk import entries
from bucketlog.protocol.frames import ID_BYTES, Verdict
from bucketlog.protocol.write_state import Stage, WriteState

_NAMED_WRITES = 16  # the newest of a call, which may be a runner's whole life
_IDS = "bucketlog_write_ids"

_calls: ContextVar[tuple[deque[WriteState], ...]] = ContextVar("bucketlog_calls", default=())


@contextmanager
def naming_writes(write: WriteState | None = None) -> Iterator[None]:
    """If the block is interrupted, the exception names the writes made within it that are saved or may be."""
    writes: deque[WriteState] = deque(maxlen=_NAMED_WRITES)
    token = _calls.set((*_calls.get(), writes))
    if write:
        for call in _calls.get():
            call.append(write)
    try:
        yield
    except BaseException as error:
        if not isinstance(error, Error):
            _name(error, [write for write in list(writes) if _may_be_saved(write)])
        raise
    finally:
        _calls.reset(token)


@contextmanager
def as_errand() -> Iterator[None]:
    """Writes in this block only prepare the way for the caller's, so their ids would mislead it."""
    token = _calls.set(())
    try:
        yield
    except BaseException as error:
        vars(error).pop(_IDS, None)
        vars(error).pop("__notes__", None)
        raise
    finally:
        _calls.reset(token)


def write_ids(error: BaseException) -> list[str]:
    """The ids of the writes that may be saved although their call raised `error`. `db.outcome` settles each.

    It takes a `KeyboardInterrupt`, a `CancelledError`, the `TimeoutError` of `asyncio.timeout`, or any other.
    """
    if isinstance(error, Error):
        return [error.id] if isinstance(error, OutcomeUnknown) else []
    return list(getattr(error, _IDS, ())) or (write_ids(error.__cause__) if error.__cause__ else [])


def _may_be_saved(write: WriteState) -> bool:
    if write.decision:
        return write.decision.verdict <= Verdict.EDITED
    return write.may_land or write.stage is Stage.UNKNOWN


def _name(error: BaseException, writes: list[WriteState]) -> None:
    named: list[str] = vars(error).setdefault(_IDS, [])
    for write in writes:
        if (id := write.id.hex()) not in named:
            named.append(id)
            if write.decision:
                error.add_note(f"A write was saved first, as commit {write.decision.commit}.")
            else:
                error.add_note(f"A write may or may not be saved: `bucketlog outcome {id}` settles it.")


class Doubts:
    """The ids of this checkout's abandoned writes. Each is also an empty file, for a script's next command."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / "doubts"
        self._name = str(self._folder)
        self._own: dict[bytes, None] = {}

    def add(self, id: bytes) -> None:
        self._own[id] = None
        for _ in range(2):  # another process may remove the folder between the two steps
            with suppress(OSError):
                self._folder.mkdir(exist_ok=True)
                (self._folder / id.hex()).touch()
                return

    def ids(self) -> list[bytes]:
        """With none, it costs one system call."""
        ids = dict(self._own)
        if os.access(self._name, os.F_OK):
            for path in sorted(entries(self._folder)):
                with suppress(ValueError):
                    ids[bytes.fromhex(path.name)] = None
        return [id for id in ids if len(id) == ID_BYTES]

    def remove(self, id: bytes) -> None:
        self._own.pop(id, None)
        with suppress(OSError):
            (self._folder / id.hex()).unlink(missing_ok=True)
            self._folder.rmdir()
