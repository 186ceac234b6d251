"""A client's two streams, over a socket or over the standard streams, whatever those are."""

import asyncio
import fcntl
import os
import select
import socket
import stat
import sys
import termios
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from io import FileIO
from typing import Any, Final, NamedTuple, cast

from bucketlog.checkout import CallLineage
from bucketlog.cli.console import STDIN, STDOUT
from bucketlog.cli.rpc.messages import MOST_BYTES
from bucketlog.standard_streams import read_some, write_all
from bucketlog.tasks import call_on

_CHUNK_BYTES: Final = 1 << 16
_MOST_ARRIVALS: Final = 1 << 16  # after which the newest serves for what follows
_CAUGHT_UP_BYTES: Final = MOST_BYTES // 2


class Input(asyncio.StreamReader):
    def __init__(self, is_all_sent: bool = False) -> None:
        super().__init__(MOST_BYTES)
        self._is_all_sent = is_all_sent  # as in a file
        self._has_ended = False
        self._source: Any = None
        self._begin_lineage: Callable[[], CallLineage] | None = None
        self._arrivals: deque[tuple[int, CallLineage]] = deque()  # each for the bytes after so many
        self._received = 0
        self._is_backed_up = False  # what comes now may have waited at the client since the last arrival

    def note_arrivals(self, begin_lineage: Callable[[], CallLineage]) -> None:
        """A write may wait here long before it is read, and must pass no rewind meanwhile."""
        self._begin_lineage = begin_lineage
        self._arrivals.append((0, begin_lineage()))

    def lineage_of_last_message(self) -> CallLineage:
        """Call it after each."""
        unread = self._unread
        while len(self._arrivals) > 1 and self._arrivals[1][0] < self._received - len(unread):
            self._arrivals.popleft()
        if self._is_backed_up and len(unread) < _CAUGHT_UP_BYTES and unread[-1:] in b"\n":
            self._is_backed_up = bool(self._bytes_in_kernel())
        return self._arrivals[0][1]

    @property
    def _unread(self) -> bytearray:
        return cast(bytearray, vars(self)["_buffer"])

    @property
    def _stream(self) -> Any:
        return self._source and (self._source.get_extra_info("socket") or self._source.get_extra_info("pipe"))

    def _bytes_in_kernel(self) -> int:
        if self._stream and not self._source.is_closing():
            with suppress(OSError):
                return int.from_bytes(fcntl.ioctl(self._stream, termios.FIONREAD, bytes(4)), sys.byteorder)
        return 0

    def set_transport(self, transport: Any) -> None:
        super().set_transport(transport)
        self._source = transport
        transport.max_size = _CHUNK_BYTES  # asyncio's own 256 KiB is mapped and unmapped for each message

    def end(self) -> None:
        """It ends after what the client has sent by now, including what the kernel still holds."""
        if self._is_all_sent or self._source.is_closing():
            return
        left = self._bytes_in_kernel()
        with suppress(OSError):
            while left and (data := os.read(self._stream.fileno(), left)):
                self.feed_data(data)
                left -= len(data)
        self.feed_eof()

    def feed_data(self, data: Any) -> None:
        if self._has_ended:
            return
        is_new = not (self._is_all_sent or self._is_backed_up)
        if is_new and self._begin_lineage and len(self._arrivals) < _MOST_ARRIVALS:
            self._arrivals.append((self._received, self._begin_lineage()))
        self._received += len(data)
        super().feed_data(data)
        self._is_backed_up |= len(self._unread) > 2 * MOST_BYTES  # where asyncio stops reading

    def feed_eof(self) -> None:
        self._has_ended = True
        super().feed_eof()


class Channel(NamedTuple):
    input: Input
    output: asyncio.StreamWriter
    descriptor: int  # where the replies end up

    def has_gone(self) -> bool:
        """Whether nobody can read a reply any more. It asks the kernel, since the loop may hear of it much later."""
        if self.output.is_closing():
            return True
        (poll := select.poll()).register(self.descriptor, select.POLLOUT)
        return any(events & (select.POLLERR | select.POLLHUP) for _, events in poll.poll(0))


def socket_protocol(accept: Callable[[Channel], object]) -> asyncio.Protocol:
    input = Input()

    def on_connected(_: object, output: asyncio.StreamWriter) -> None:
        accept(Channel(input, output, output.get_extra_info("socket").fileno()))

    return asyncio.StreamReaderProtocol(input, on_connected)


async def standard_channel(on_output_closed: Callable[[], None]) -> Channel:
    return Channel(await _standard_input(), await _standard_output(on_output_closed), STDOUT)


async def _standard_input() -> Input:
    def copy() -> None:
        with suppress(OSError), FileIO(STDIN, closefd=False) as stream, FileIO(writing, "w"):
            while data := read_some(stream, _CHUNK_BYTES):
                write_all(writing, data)

    reading, mode = STDIN, os.fstat(STDIN).st_mode
    if not (stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode)):
        reading, writing = os.pipe()
        _in_a_thread(copy)
    protocol = asyncio.StreamReaderProtocol(input := Input(is_all_sent=stat.S_ISREG(mode)))
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, FileIO(reading, closefd=False))
    return input


async def _standard_output(on_closed: Callable[[], None]) -> asyncio.StreamWriter:
    """asyncio takes a pipe that it can read for a closed one, so it is given as a pipe only what cannot be read."""

    class Output(asyncio.StreamReaderProtocol):
        def connection_lost(self, error: Exception | None) -> None:
            super().connection_lost(None)
            if writing == STDOUT:
                on_closed()

    def copy() -> None:
        with suppress(OSError), FileIO(reading) as stream:
            while data := read_some(stream, _CHUNK_BYTES):
                write_all(STDOUT, data)
        call_on(loop, on_closed)

    loop, writing, mode = asyncio.get_running_loop(), STDOUT, os.fstat(STDOUT).st_mode
    protocol = Output(asyncio.StreamReader())
    transport: asyncio.WriteTransport
    if stat.S_ISSOCK(mode) and not os.path.sameopenfile(STDIN, STDOUT):  # or this would read the calls
        transport, _ = await loop.connect_accepted_socket(lambda: protocol, socket.socket(fileno=os.dup(STDOUT)))
    else:
        if not stat.S_ISFIFO(mode) or fcntl.fcntl(STDOUT, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY:
            reading, writing = os.pipe()
            _in_a_thread(copy)
        transport, _ = await loop.connect_write_pipe(lambda: protocol, FileIO(writing, "w", closefd=writing != STDOUT))
    return asyncio.StreamWriter(transport, protocol, None, loop)


def _in_a_thread(copy: Callable[[], None]) -> None:
    """For a file or a terminal, which an event loop cannot wait on, or must leave blocking. It is slower."""
    threading.Thread(target=copy, name="bucketlog streams", daemon=True).start()
