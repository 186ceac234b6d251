"""The open process's side: takes the calls of those who have just its own rights."""

import asyncio
import os
import socket
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from pathlib import Path

from bucketlog.bucket.credentials.identity import settings_digest
from bucketlog.handoff.line import ALIVE, EXIT, MOST_BYTES, SILENCE_S, WRITE_ID, Request, address_of, is_equal, peer_of
from bucketlog.handoff.note import write_in_note
from bucketlog.tasks import Children, stop

_PULSE_S = SILENCE_S / 4
_VACANCY_CHECK_S = 1.0
_SAME_VARIABLES = "USER", "BUCKETLOG_AUTHOR", "BUCKETLOG_REPLICATION"


class Caller:
    """One call. What it prints is held back until there is an exit code, so that the caller prints all or nothing."""

    def __init__(self, line: socket.socket, request: Request, folder: Path) -> None:
        self.request = request
        self.pid = peer_of(line)[0]
        self._line, self._folder = line, folder
        self._messages: list[bytes] = []

    def tell(self, message: bytes) -> bool:
        """True if the caller is sure to read it."""
        with suppress(OSError):
            return self._line.send(message) == len(message)
        return False

    def tell_write_id(self, id: bytes) -> bool:
        return (not id or write_in_note(self._folder, self.request.note, id)) and self.tell(WRITE_ID + id)

    def print(self, stream: int, data: bytes) -> None:
        size = MOST_BYTES // 2
        self._messages += (b"%d%b" % (stream, data[at : at + size]) for at in range(0, len(data), size))

    async def exit(self, code: int) -> None:
        for message in *self._messages, EXIT + b"%d" % code:
            await asyncio.get_running_loop().sock_sendall(self._line, message)


Serve = Callable[[Caller], Awaitable[None]]


async def host(folder: Path, serve: Serve) -> None:
    """Serves commands until cancelled. A checkout has one host, and its other open processes wait to succeed it."""
    loop, calls, settings = asyncio.get_running_loop(), Children(), ""
    try:
        while True:
            with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as door:
                settings = settings or _settings(os.environ, os.getcwd())
                door.setblocking(False)
                door.bind(address_of(folder))
                door.listen()
                while True:
                    calls.start(_answer((await loop.sock_accept(door))[0], folder, settings, serve))
            await asyncio.sleep(_VACANCY_CHECK_S)
    finally:
        await calls.close()


async def _answer(line: socket.socket, folder: Path, settings: str, serve: Serve) -> None:
    """Whatever goes wrong, it only hangs up. The caller then meets the trouble itself, if it is real."""
    loop = asyncio.get_running_loop()
    with line, suppress(Exception):
        if not is_equal(line):
            return
        async with asyncio.timeout(SILENCE_S):
            caller = Caller(line, request := Request.decode(await loop.sock_recv(line, MOST_BYTES)), folder)
        if _settings(request.environ, request.cwd) != settings:
            return
        serving = asyncio.ensure_future(serve(caller))
        loop.add_reader(line, _hung_up, line, serving)
        try:
            while not (await asyncio.wait([serving], timeout=_PULSE_S))[0]:
                caller.tell(ALIVE)
        finally:
            loop.remove_reader(line)
            await stop(serving)


def _hung_up(line: socket.socket, serving: asyncio.Future[None]) -> None:
    """The caller has given up, or died."""
    asyncio.get_running_loop().remove_reader(line)
    serving.cancel()


def _settings(environ: Mapping[str, str], cwd: str) -> str:
    """All that decides which server a command reaches, with whose keys, and in whose name."""
    return settings_digest(environ, cwd, [environ.get(name) for name in _SAME_VARIABLES])
