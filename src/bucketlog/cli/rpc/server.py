"""Where clients connect: the standard streams, or a socket that only its owner may open."""

import asyncio
import os
import socket
import stat
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from io import FileIO
from typing import Final

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.cli.console import STDIN, STDOUT
from bucketlog.cli.rpc.connection import Connection
from bucketlog.cli.rpc.messages import MOST_BYTES
from bucketlog.errors import InvalidInput
from bucketlog.standard_streams import read_some, write_all
from bucketlog.tasks import call_on, stop

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_CHUNK_BYTES: Final = 1 << 16


class Server:
    """Set `ending` to end it. It first answers the calls that it has read, for up to the timeout."""

    def __init__(self, db: AsyncDatabase) -> None:
        self._db = db
        self._connections: dict[asyncio.Task[None], Connection] = {}
        self.ending = asyncio.Event()

    def accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        _read_in_chunks(writer.transport)
        connection = Connection(self._db, reader, writer)
        self._connections[task := asyncio.create_task(connection.run())] = connection
        task.add_done_callback(self._connections.pop)

    @asynccontextmanager
    async def on_socket(self, path: str) -> AsyncIterator[None]:
        with _private_socket(path) as listener:
            server = await asyncio.start_unix_server(self.accept, sock=listener, limit=MOST_BYTES, backlog=1024)
            try:
                yield
            finally:
                server.close()
                await self._finish()

    @asynccontextmanager
    async def on_standard_streams(self) -> AsyncIterator[None]:
        is_flushed = asyncio.Event()

        def on_output_closed() -> None:
            is_flushed.set()
            self.ending.set()

        ends = os.fstat(STDIN), os.fstat(STDOUT)
        are_pipes = all(stat.S_ISFIFO(end.st_mode) or stat.S_ISSOCK(end.st_mode) for end in ends)
        connect = _connect_pipes if are_pipes and not os.path.samestat(*ends) else _connect_through_threads
        were_blocking = {stream: os.get_blocking(stream) for stream in (STDIN, STDOUT)}
        self.accept(*await connect(on_output_closed))
        try:
            yield
        finally:
            await self._finish(asyncio.create_task(is_flushed.wait()))
            for stream, was_blocking in were_blocking.items():  # a script's next command may share them
                os.set_blocking(stream, was_blocking)

    async def _finish(self, *flushing: asyncio.Task[object]) -> None:
        for connection in self._connections.values():
            connection.stop_reading()
        if tasks := [*self._connections, *flushing]:
            try:
                await asyncio.wait(tasks, timeout=checkout_of(self._db).timeout_s)
            finally:
                await stop(*tasks)


def _read_in_chunks(transport: asyncio.BaseTransport) -> None:
    """asyncio's own 256 KiB is mapped and unmapped for each message."""
    vars(transport)["max_size"] = _CHUNK_BYTES


async def _connect_pipes(on_output_closed: Callable[[], None]) -> Streams:
    class Output(asyncio.StreamReaderProtocol):
        def connection_lost(self, error: Exception | None) -> None:
            super().connection_lost(None)
            on_output_closed()

    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(MOST_BYTES)
    pipe, _ = await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), FileIO(STDIN, closefd=False))
    _read_in_chunks(pipe)
    output = await loop.connect_write_pipe(lambda: Output(asyncio.StreamReader()), FileIO(STDOUT, "w", closefd=False))
    return reader, asyncio.StreamWriter(*output, None, loop)


async def _connect_through_threads(on_output_closed: Callable[[], None]) -> Streams:
    """For a file or a terminal, which an event loop cannot wait on, or must leave blocking. It is slower."""
    loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()

    def copy_input() -> None:
        with suppress(OSError), FileIO(STDIN, closefd=False) as stream:
            while data := read_some(stream, _CHUNK_BYTES):
                theirs.sendall(data)
        with suppress(OSError):
            theirs.shutdown(socket.SHUT_WR)

    def copy_output() -> None:
        with suppress(OSError):
            while data := theirs.recv(_CHUNK_BYTES):
                write_all(STDOUT, data)
        with suppress(OSError):
            theirs.shutdown(socket.SHUT_RDWR)
        call_on(loop, on_output_closed)

    for copy in copy_input, copy_output:
        threading.Thread(target=copy, name=f"bucketlog {copy.__name__}", daemon=True).start()
    return await asyncio.open_unix_connection(sock=ours, limit=MOST_BYTES)


@contextmanager
def _private_socket(path: str) -> Iterator[socket.socket]:
    with socket.socket(socket.AF_UNIX) as listener:
        try:
            _remove_if_dead(path)
            listener.bind(path)
            os.chmod(path, 0o600)  # nobody can connect before it listens
            listener.listen()
            made = os.lstat(path)
        except OSError as error:
            raise InvalidInput(f"Cannot listen at {path!r}: {error.strerror or error}. Give another path.") from None
        try:
            yield listener
        finally:
            with suppress(OSError):
                if os.path.samestat(made, now := os.lstat(path)) and made.st_mtime_ns == now.st_mtime_ns:
                    os.unlink(path)


def _remove_if_dead(path: str) -> None:
    """As after a kill."""
    with suppress(FileNotFoundError), socket.socket(socket.AF_UNIX) as probe:
        if stat.S_ISSOCK(os.lstat(path).st_mode):
            try:
                probe.setblocking(False)
                probe.connect(path)
            except ConnectionRefusedError:
                os.unlink(path)
