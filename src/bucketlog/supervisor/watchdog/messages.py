"""What a holder and a keeper say to each other: tuples of plain values, each after its length."""

import marshal
import os
import struct
from contextlib import suppress
from enum import IntEnum
from typing import Any, NamedTuple

FOREGROUND, BACKGROUND = b"f", b"b"  # what a holder sends the watchdog, with a command's descriptors

_LENGTH_BYTES = 4
_TIMES = struct.Struct("<4dq")


class Order(IntEnum):
    LAUNCH = 1  # a `Launch`, first of all
    TIMES = 2  # a `Times`. The first that shows time left lets the command start.
    SIGNAL = 3  # a signal to pass on
    END = 4  # the seconds between SIGTERM and SIGKILL
    WRAP_UP = 5  # the answer to LINGERING, which starts the grace: a paused holder reads no output


class Report(IntEnum):
    FORKED = 1  # the ids of the command's process group and of the keeper
    PAUSED = 2  # the signal that stopped the command
    EXPIRED = 3  # `warn_at` has come, and no later times will count
    NOT_STARTED = 4  # an errno, and the file that it is about
    EXITED = 5  # an `Exit`, once every process is gone
    LINGERING = 6  # the first process has exited, and others may have output to pass on


class Launch(NamedTuple):
    argv: list[bytes]
    environ: dict[bytes, bytes]
    cwd: bytes | None
    descriptors: list[int]  # the command's numbers for those that were sent, after the socket and the marker
    mark: bytes
    notes: list[bytes]  # files to remove at the end, of which the deadline file is the first
    table: bytes  # a file in which its times are extended, if any
    exit_file: bytes  # where to leave its `Exit`, if anywhere, should it end by itself
    open_files: int  # its soft limit


class Exit(NamedTuple):
    """How the command's first process ended."""

    status: int  # as a shell would give it
    signal: int  # that killed it, or 0
    was_told_to_end: bool  # by its keeper, while it was still there
    has_cut_output: bool = False  # perhaps: it left a process that had to be killed, and that may have been a filter

    def leave_in(self, file: bytes) -> None:
        """As a link, which appears whole and needs no block of a full disk."""
        with suppress(OSError):
            os.symlink(b" ".join(b"%d" % value for value in self), file)


def read_exit(file: os.PathLike[str] | bytes) -> Exit | None:
    with suppress(OSError):
        status, signal, *flags = map(int, os.readlink(os.fsencode(file)).split())
        return Exit(status, signal, *map(bool, flags))
    return None


class Times(NamedTuple):
    """When a keeper is to freeze, warn and kill its command, on the uptime clock."""

    freeze_at: float
    warn_at: float
    kill_at: float
    booted_at: float  # the wall clock less the uptime clock, when these were set
    order: int = 0  # the number of the order that they came with, or that they extend

    def as_row(self, deadline_file: bytes) -> bytes:
        return _row_name(deadline_file) + _TIMES.pack(*self)


def listed_times(launch: Launch) -> Times | None:
    with suppress(OSError, struct.error), open(launch.table, "rb", buffering=0) as table:
        return Times(*_TIMES.unpack_from(table.read().partition(_row_name(launch.notes[0]))[2]))
    return None


def _row_name(deadline_file: bytes) -> bytes:
    return b"times-" + deadline_file.rpartition(b"-")[2]


def encode(kind: Order | Report, *values: Any) -> bytes:
    body = marshal.dumps((int(kind), *values))
    return len(body).to_bytes(_LENGTH_BYTES) + body


def take_messages(received: bytearray) -> list[tuple[Any, ...]]:
    """Remove the whole messages from the front."""
    messages = []
    while len(received) >= (end := _LENGTH_BYTES + int.from_bytes(received[:_LENGTH_BYTES])):
        messages.append(marshal.loads(received[_LENGTH_BYTES:end]))
        del received[:end]
    return messages


def read_message(descriptor: int) -> tuple[Any, ...] | None:
    """Wait for one, and read no further. None at the end of the input."""
    received = bytearray()
    while not (messages := take_messages(received)):
        length = int.from_bytes(received[:_LENGTH_BYTES]) if len(received) >= _LENGTH_BYTES else 0
        if not (data := os.read(descriptor, _LENGTH_BYTES + length - len(received))):
            return None
        received += data
    return messages[0]
