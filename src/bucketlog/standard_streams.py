"""Descriptors 0, 1 and 2, which a program may have been started without, or another may have made non-blocking."""

import os
import select
import sys
from typing import IO


def fill_closed_streams() -> None:
    """Opens /dev/null on each, or a socket or a checkout's file could become standard output and be printed to."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def is_open_stream(descriptor: int) -> bool:
    """False if it is closed, or if a file that the program opened for itself has since been given its number."""
    try:
        return os.get_inheritable(descriptor)
    except OSError:
        return False


def wait_until_ready(descriptor: int, event: int, timeout_s: float | None = None) -> bool:
    """`select` takes only 1,024 descriptors, and macOS's `poll` is known to miss the end of a named pipe."""
    if sys.platform == "darwin":
        reading, writing = ([descriptor], []) if event == select.POLLIN else ([], [descriptor])
        return any(select.select(reading, writing, [], timeout_s))
    (poll := select.poll()).register(descriptor, event)
    return bool(poll.poll(None if timeout_s is None else timeout_s * 1000))


def read_some(stream: IO[bytes], most_bytes: int) -> bytes:
    """Empty only at the end, even of a pipe that another program has made non-blocking."""
    while (data := stream.read(most_bytes)) is None:
        wait_until_ready(stream.fileno(), select.POLLIN)
    return data


def write_all(descriptor: int, data: bytes) -> None:
    left = memoryview(data)
    while left:
        try:
            left = left[os.write(descriptor, left) :]
        except BlockingIOError:  # another program that shares the pipe made it non-blocking
            wait_until_ready(descriptor, select.POLLOUT)
