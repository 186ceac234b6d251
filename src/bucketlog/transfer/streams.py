"""Reads and writes a caller's stream, so that a pipe whose other end is idle cannot keep the program from ending.

The exit waits for an import's or export's thread. It must, since Python aborts if a thread then holds the lock of a
standard stream's buffer. So that thread waits for a pipe only where it can be told to stop.
"""

import io
import os
import select
import stat
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import IO, Final, TypeVar

from bucketlog.local.workers import raise_if_stopped
from bucketlog.standard_streams import read_some, wait_until_ready
from bucketlog.threads import settle, start_daemon

T = TypeVar("T")

_STOP_CHECK_S: Final = 0.1


def read_until_stopped(stream: IO[bytes], stop: threading.Event, most_bytes: int) -> bytes:
    """Empty only at the end. What a pipe's buffer holds waits until the pipe has more, or ends."""
    if (pipe := _pipe_under(stream)) is None:
        read = partial(read_some, stream, most_bytes)
        return _aside(read, stop) if _wraps_pipe(stream) else read()
    while not wait_until_ready(pipe.fileno(), select.POLLIN, _STOP_CHECK_S):
        raise_if_stopped(stop)
    if isinstance(stream, io.BufferedReader):
        data = stream.read1(most_bytes)
        if data or os.get_blocking(pipe.fileno()):  # otherwise it is also empty when it would have had to wait
            return data
    return read_some(pipe, most_bytes)


def write_until_stopped(stream: IO[bytes], stop: threading.Event, data: bytes) -> None:
    """Nothing tells how much a pipe will take, so a thread that the exit can leave behind writes past its buffer."""
    if (pipe := _pipe_under(stream)) is None:
        _write_all(stream, data)
        return
    stream.flush()
    _aside(partial(_write_all, pipe, data), stop)


def _aside(work: Callable[[], T], stop: threading.Event) -> T:
    def run(kept_open: object = (sys.stdin, sys.__stdin__)) -> None:  # the exit would abort as it closed a locked one
        settle(done, work)

    done = Future[T]()
    start_daemon("bucketlog stream", run)
    while not wait([done], _STOP_CHECK_S).done:
        raise_if_stopped(stop)
    return done.result()


def _wraps_pipe(stream: IO[bytes]) -> bool:
    with suppress(AttributeError, OSError, ValueError):
        return _is_pipe(stream.fileno())
    return False


def _is_pipe(descriptor: int) -> bool:
    mode = os.fstat(descriptor).st_mode
    return stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode) or os.isatty(descriptor)


def _pipe_under(stream: IO[bytes]) -> io.FileIO | None:
    """Only under Python's own file objects: a wrapper's descriptor may say nothing of what the wrapper has to give."""
    raw = getattr(stream, "raw", None) if type(stream) in (io.BufferedReader, io.BufferedWriter) else stream
    return raw if type(raw) is io.FileIO and _is_pipe(raw.fileno()) else None


def _write_all(stream: IO[bytes], data: bytes) -> None:
    """An unbuffered stream may take only some, or if it is non-blocking, none. Other objects may give no count."""
    while data:
        written: int | None = stream.write(data)
        if written is None and _is_non_blocking(stream):
            wait_until_ready(stream.fileno(), select.POLLOUT)
        else:
            data = b"" if written is None else data[written:]


def _is_non_blocking(stream: IO[bytes]) -> bool:
    with suppress(OSError):
        return isinstance(stream, io.RawIOBase) and not os.get_blocking(stream.fileno())
    return False
