"""Where clients connect: the standard streams, or a socket that only its owner may open."""

import asyncio
import os
import socket
import stat
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.cli.console import STDIN, STDOUT, ReaderLeft
from bucketlog.cli.rpc.channels import Channel, socket_protocol, standard_channel
from bucketlog.cli.rpc.connection import Connection
from bucketlog.cli.rpc.writes import ServedWrites
from bucketlog.errors import InvalidInput
from bucketlog.tasks import stop


class Server:
    """Set `ending` to end it. It first answers every call that was sent, and refuses those not begun by the timeout."""

    def __init__(self, db: AsyncDatabase) -> None:
        self._db = db
        self._writes = ServedWrites(checkout_of(db))
        self._connections: dict[asyncio.Task[None], Connection] = {}
        self.ending = asyncio.Event()

    def accept(self, channel: Channel) -> Connection:
        connection = Connection(self._db, channel, self._writes)
        self._connections[task := asyncio.create_task(connection.run())] = connection
        task.add_done_callback(self._connections.pop)
        if self.ending.is_set():
            connection.end_input()
        return connection

    @asynccontextmanager
    async def on_socket(self, path: str) -> AsyncIterator[None]:
        with _private_socket(path) as listener:
            protocol = partial(socket_protocol, self.accept)
            server = await asyncio.get_running_loop().create_unix_server(protocol, sock=listener, backlog=1024)
            try:
                yield
            finally:
                server.close()
                await self.finish()

    @asynccontextmanager
    async def on_standard_streams(self) -> AsyncIterator[None]:
        is_flushed = asyncio.Event()

        def on_output_closed() -> None:
            is_flushed.set()
            self.ending.set()

        were_blocking = {stream: os.get_blocking(stream) for stream in (STDIN, STDOUT)}
        connection = self.accept(await standard_channel(on_output_closed))
        try:
            yield
        finally:
            await self.finish(asyncio.create_task(is_flushed.wait()))
            for stream, was_blocking in were_blocking.items():  # a script's next command may share them
                os.set_blocking(stream, was_blocking)
        if connection.abandoned_writes or not is_flushed.is_set():
            raise ReaderLeft

    async def finish(self, *flushing: asyncio.Task[object]) -> None:
        """It gives up only on clients that have read nothing for a whole timeout, while no call was running."""
        connections = self._connections.values()
        for connection in connections:
            connection.end_input()
        try:
            while tasks := [task for task in (*self._connections, *flushing) if not task.done()]:
                progress = {connection: connection.progress for connection in connections}
                await asyncio.wait(tasks, timeout=checkout_of(self._db).timeout_s)
                for connection in connections:
                    connection.refuse_the_rest()
                if progress == {it: it.progress for it in connections} and not any(it.running for it in connections):
                    return
        finally:
            await stop(*self._connections, *flushing)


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
