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
from collections.abc import Callable
from contextlib import suppress
from io import FileIO
from typing import Any, Final, NamedTuple

from bucketlog.cli.console import STDIN, STDOUT
from bucketlog.cli.rpc.messages import MOST_BYTES
from bucketlog.standard_streams import read_some, write_all
from bucketlog.tasks import call_on

_CHUNK_BYTES: Final = 1 << 16


class Input(asyncio.StreamReader):
    def __init__(self, is_all_sent: bool = False) -> None:
        super().__init__(MOST_BYTES)
        self._is_all_sent = is_all_sent  # as in a file
        self._has_ended = False

    def set_transport(self, transport: Any) -> None:
        super().set_transport(transport)
        self._source = transport
        transport.max_size = _CHUNK_BYTES  # asyncio's own 256 KiB is mapped and unmapped for each message

    def end(self) -> None:
        """It ends after what the client has sent by now, including what the kernel still holds."""
        if self._is_all_sent or self._source.is_closing():
            return
        stream = self._source.get_extra_info("socket") or self._source.get_extra_info("pipe")
        with suppress(OSError):
            left = int.from_bytes(fcntl.ioctl(stream, termios.FIONREAD, bytes(4)), sys.byteorder)
            while left and (data := os.read(stream.fileno(), left)):
                self.feed_data(data)
                left -= len(data)
        self.feed_eof()

    def feed_data(self, data: Any) -> None:
        if not self._has_ended:
            super().feed_data(data)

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
