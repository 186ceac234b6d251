"""Reads and writes a caller's stream, so that a pipe whose other end is idle cannot keep the program from ending.

The exit waits for an import's or export's thread. It must, since Python aborts if a thread then holds the lock of a
standard stream's buffer. So that thread waits for a pipe only where it can be told to stop.
"""

import io
import os
import select
import stat
import threading
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import IO, Final

from bucketlog.local.workers import raise_if_stopped
from bucketlog.standard_streams import read_some, wait_until_ready
from bucketlog.threads import settle, start_daemon

_STOP_CHECK_S: Final = 0.1


def read_until_stopped(stream: IO[bytes], stop: threading.Event, most_bytes: int) -> bytes:
    """Empty only at the end. What a pipe's buffer holds waits until the pipe has more, or ends."""
    if (pipe := _pipe_under(stream)) is None:
        return read_some(stream, most_bytes)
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
    written = Future[None]()
    start_daemon("bucketlog export", partial(settle, written, partial(_write_all, pipe, data)))
    while not wait([written], _STOP_CHECK_S).done:
        raise_if_stopped(stop)
    written.result()


def _pipe_under(stream: IO[bytes]) -> io.FileIO | None:
    """Only under Python's own file objects: a wrapper's descriptor may say nothing of what the wrapper has to give."""
    raw = getattr(stream, "raw", None) if type(stream) in (io.BufferedReader, io.BufferedWriter) else stream
    if type(raw) is not io.FileIO:
        return None
    mode = os.fstat(raw.fileno()).st_mode
    return raw if stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode) or raw.isatty() else None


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
