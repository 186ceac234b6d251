"""What a job knows of its runner's touch with the bucket, so that no outage or pause makes one of its calls give up.

The runner winds it every second. Code in the runner's process finds it in its context, and a command in a file. Read it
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
_REREAD_S: Final = 0.1


class Winding(NamedTuple):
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

    def wound(self, now: float, runs_until: float, sound_until: float, unseen_s: float) -> "Winding":
        if runs_until <= now:
            return self
        sound_since = now if now > self.runs_until else self.sound_since
        return Winding(now - self.time_at(now), max(runs_until, self.runs_until), sound_since, sound_until, unseen_s)

    def encode(self) -> bytes:
        """Twice over, since it is written in place and a reader may meet that half way."""
        return 2 * _FORMAT.pack(*self)


JobClock = Callable[[float], Winding]  # as it is at that uptime


def slowest(clocks: Iterable[JobClock | None]) -> JobClock | None:
    """For a call that may be any of these jobs'. It waits by the first, and gives up only when all of them would."""
    if not (known := [clock for clock in clocks if clock]):
        return None

    def joined(now: float) -> Winding:
        left_out_s, runs_until, since, until, unseen_s = zip(*(clock(now) for clock in known), strict=True)
        return Winding(left_out_s[0], runs_until[0], max(since), min(until), max(unseen_s))

    return joined


class _FileClock:
    """The file is locked for as long as the command has a keeper. After that the clock runs freely."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._winding = Winding()
        self._read_at = -math.inf

    def __call__(self, now: float) -> Winding:
        if now >= min(self._winding.runs_until, self._read_at + _REREAD_S):
            self._winding, self._read_at = self._read() or Winding(self._winding.left_out_s), now
        return self._winding

    def _read(self) -> Winding | None:
        with suppress(OSError, struct.error), open(self._path, "rb", buffering=0) as file:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return None
            data = os.pread(file.fileno(), 2 * _FORMAT.size, 0)
            return winding if (winding := Winding(*_FORMAT.unpack_from(data))).encode() == data else self._winding
        return None


_inherited = _FileClock(_path) if (_path := os.environ.get(CLOCK_VARIABLE)) else None
_in_context: ContextVar[JobClock | None] = ContextVar("bucketlog_job_clock", default=None)
os.register_at_fork(after_in_child=lambda: _in_context.set(None))  # nothing winds it there


def current_clock() -> JobClock | None:
    """None outside a job."""
    return _in_context.get() or _inherited


@contextmanager
def on_clock(clock: JobClock | None) -> Iterator[None]:
    """For this task, and the tasks and threads that take its context. None changes nothing."""
    before = _in_context.get()
    _in_context.set(clock or before)
    try:
        yield
    finally:
        _in_context.set(before)
