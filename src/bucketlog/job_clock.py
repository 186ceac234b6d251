"""What a job knows of its runner's touch with the bucket, so that no outage or pause makes one of its calls give up.

The runner sets it every second. Code in the runner's process finds it in its context, and a command in a file. Read it
through `Environment.work_time` and `Environment.patience`.
"""

import fcntl
import math
import os
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Final, NamedTuple

CLOCK_VARIABLE: Final = "BUCKETLOG_CLOCK"

_FORMAT: Final = struct.Struct("<5d")
CLOCK_BYTES: Final = 2 * _FORMAT.size  # at the start of that file: the first state, and the table of later ones
_REREAD_S: Final = 0.1


class JobClockState(NamedTuple):
    """Its times are uptimes. With the defaults it is an ordinary clock."""

    left_out_s: float = 0.0  # how long the clock has stood so far
    runs_until: float = math.inf  # when a poll or a renewal will be overdue, and it will stand again
    sound_since: float = -math.inf  # when it last stood
    sound_until: float = math.inf  # when the last confirmed renewal was sent
    unseen_s: float = 0.0  # the longest outage that can come and go between two of those

    def time_at(self, now: float) -> float:
        return min(now, self.runs_until) - self.left_out_s

    def proven_s(self, since: float, now: float) -> float:
        """For how long the bucket has surely worked. It starts again after each outage."""
        return min(now, self.sound_until) - max(since, self.sound_since) - self.unseen_s

    def updated(self, now: float, runs_until: float, sound_until: float, unseen_s: float) -> "JobClockState":
        if runs_until <= now:
            return self
        sound_since = now if now > self.runs_until else self.sound_since
        return JobClockState(
            now - self.time_at(now), max(runs_until, self.runs_until), sound_since, sound_until, unseen_s
        )

    def encode(self) -> bytes:
        return _FORMAT.pack(*self)


JobClock = Callable[[float], JobClockState]  # as it is at that uptime


def slowest(clocks: Iterable[JobClock | None]) -> JobClock | None:
    """The clock of a call that may be any of these jobs'. It waits by the first, and gives up only when all would."""
    if not (known := [clock for clock in clocks if clock]):
        return None

    def joined(now: float) -> JobClockState:
        left_out_s, runs_until, since, until, unseen_s = zip(*(clock(now) for clock in known), strict=True)
        return JobClockState(left_out_s[0], runs_until[0], max(since), min(until), max(unseen_s))

    return joined


class _FileClock:
    """The file is locked for as long as the command has a keeper. After that the clock runs freely."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._state = JobClockState()
        self._row = b""
        self._read_at = -math.inf

    def __call__(self, now: float) -> JobClockState:
        if now >= min(self._state.runs_until, self._read_at + _REREAD_S):
            self._state, self._read_at = self._read() or JobClockState(self._state.left_out_s), now
        return self._state

    def _read(self) -> JobClockState | None:
        with suppress(OSError, struct.error), open(self._path, "rb", buffering=0) as file:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return None
            data = os.pread(file.fileno(), CLOCK_BYTES, 0)
            if row := row_of(self._path, os.fsdecode(data[_FORMAT.size :].rstrip(b"\0"))):
                self._row = row[: _FORMAT.size]
            return JobClockState(*_FORMAT.unpack_from(self._row or data))
        return None


def row_of(path: str, table: str) -> bytes:
    """What follows a file's name in the table beside it, where a runner updates all of its commands' files at once."""
    folder, name = os.path.split(path)
    with suppress(OSError, ValueError), open(os.path.join(folder, table), "rb", buffering=0) as file:
        return file.read().partition(name.encode())[2]
    return b""


_inherited = _FileClock(_path) if (_path := os.environ.get(CLOCK_VARIABLE)) else None
_in_context: ContextVar[JobClock | None] = ContextVar("bucketlog_job_clock", default=None)
os.register_at_fork(after_in_child=lambda: _in_context.set(None))  # nothing updates it there


def current_clock() -> JobClock | None:
    """None outside a job."""
    return _in_context.get() or _inherited


@contextmanager
def on_clock(clock: JobClock | None) -> Iterator[None]:
    """Sets the clock of this task, and of the tasks and threads that take its context. None changes nothing."""
    before = _in_context.get()
    _in_context.set(clock or before)
    try:
        yield
    finally:
        _in_context.set(before)
