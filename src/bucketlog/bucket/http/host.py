"""A server's addresses, and the authorities that may vouch for it. A command imports this before the rest."""

import asyncio
import errno
import os
import socket
import ssl
import threading
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import cache, partial
from importlib.util import find_spec
from itertools import chain, zip_longest
from typing import Any

from bucketlog.bucket.http.head_start import Dialling
from bucketlog.errors import InvalidInput
from bucketlog.tasks import retrieve_failure, start_lazily

_Address = tuple[Any, ...]  # an entry of `getaddrinfo`

_HEAD_START_S = 0.25  # that each address has over the next, and that a new look-up has over the last one's answer

_last_found: dict[tuple[bytes, int], list[_Address]] = {}  # on any loop, since renewals have their own


class Host:
    """The addresses of one name. Neither a slow resolver nor a silent address holds up a connection for long."""

    def __init__(self, name: str, port: int) -> None:
        self._query = name.encode(), port
        self._avoided: list[str] = []  # the latest to fail is last
        self._lookup: asyncio.Task[None] | None = None

    def avoid(self, ip: str) -> None:
        """Try that address after the others."""
        self._avoided = [*(other for other in self._avoided[-15:] if other != ip), ip]

    def close(self) -> None:
        if self._lookup is not None:
            self._lookup.cancel()

    async def connect(self, early: Dialling | None = None) -> tuple[socket.socket, str]:
        """A connected socket, and its peer's address."""
        connected: dict[socket.socket, str] = {}

        async def attempt(address: _Address, begun: int | None = None) -> socket.socket:
            sock = socket.socket(address[0], address[1], address[2], begun)
            try:
                sock.setblocking(False)
                await _connect(sock, address[4])
            except BaseException:
                sock.close()
                self.avoid(address[4][0])
                raise
            connected[sock] = address[4][0]
            return sock

        if early:
            _last_found[self._query] = _by_turns(early[1])
        # The loop's own form of this race would wait for a look-up each time, and uvloop has none.
        try:
            first, *others = _by_turns(early[1]) if early else await self._ranked()
            attempts = [partial(attempt, first, early and early[0].detach()), *(partial(attempt, it) for it in others)]
            winner = await _first_to_connect(attempts)
            return winner, connected.pop(winner)
        finally:
            for loser in connected:
                loser.close()

    async def _ranked(self) -> list[_Address]:
        with suppress(socket.gaierror):
            return list(socket.getaddrinfo(*self._query, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST))
        if self._lookup is None or self._lookup.done():
            self._lookup = asyncio.create_task(self._look_up())  # it outlives a request that it is too slow for
            self._lookup.add_done_callback(retrieve_failure)
        lookup = self._lookup
        await asyncio.wait([lookup], timeout=_HEAD_START_S if self._query in _last_found else None)
        if self._query not in _last_found:
            lookup.result()
        rank = {ip: place for place, ip in enumerate(self._avoided, 1)}
        return sorted(_last_found[self._query], key=lambda address: rank.get(address[4][0], 0))

    async def _look_up(self) -> None:
        """On a thread that nothing waits for at exit, since a silent resolver cannot be interrupted."""
        found = Future[Sequence[_Address]]()
        found.set_running_or_notify_cancel()

        def ask() -> None:
            try:
                found.set_result(socket.getaddrinfo(*self._query, type=socket.SOCK_STREAM))
            except Exception as error:
                found.set_exception(error)

        threading.Thread(target=ask, name="bucketlog look-up", daemon=True).start()
        _last_found[self._query] = _by_turns(await asyncio.wrap_future(found))


async def _first_to_connect(attempts: Sequence[Callable[[], Coroutine[Any, Any, socket.socket]]]) -> socket.socket:
    """Python's `staggered_race` would do, but in 3.13.0 it fails on a loop that starts tasks eagerly."""
    waiting, tasks = list(attempts), list[asyncio.Task[socket.socket]]()
    try:
        while not (winners := [task for task in tasks if task.done() and not task.exception()]):
            if waiting:
                tasks.append(start_lazily(waiting.pop(0)()))
                tasks[-1].add_done_callback(retrieve_failure)
            if not (running := [task for task in tasks if not task.done()]):
                break
            await asyncio.wait(running, timeout=_HEAD_START_S if waiting else None, return_when=asyncio.FIRST_COMPLETED)
        return (winners or tasks)[0].result()
    finally:
        for task in tasks:
            task.cancel()


def _by_turns(found: Sequence[_Address]) -> list[_Address]:
    """The families take turns, since a dead IPv6 route silences all its addresses."""
    first, other = ([it for it in found if (it[0] == found[0][0]) is same] for same in (True, False))
    return list(filter(None, chain(*zip_longest(first, other))))


async def _connect(sock: socket.socket, address: Any) -> None:
    try:
        await asyncio.get_running_loop().sock_connect(sock, address)
    except OSError as error:
        if error.errno != errno.EISCONN:  # as one that had a head start may be
            raise


def ca_folder_for(ca_bundle: str | None) -> str | None:
    """Parsing the system's whole bundle takes 30 ms, while its folder is read one certificate at a time."""
    return None if ca_bundle else ssl.get_default_verify_paths().capath


@cache
def tls_context(ca_bundle: str | None, ca_folder: str | None) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=ca_bundle, capath=ca_folder)
    except OSError as error:
        raise InvalidInput(f"Cannot load certificates from {ca_bundle} ({error}). Check AWS_CA_BUNDLE.") from None
    is_chosen = ca_bundle or ca_folder or {"SSL_CERT_FILE", "SSL_CERT_DIR"} & os.environ.keys()
    if is_chosen:  # as botocore does, whatever Python's default: a private authority often lacks some extensions
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    elif not context.cert_store_stats()["x509_ca"]:  # as on python.org's builds for macOS
        context.load_verify_locations(_botocore_bundle())
    return context


def _botocore_bundle() -> str:
    """The authorities that the AWS tools trust, found without the cost of importing botocore."""
    spec = find_spec("botocore")
    return os.path.join(os.path.dirname((spec and spec.origin) or ""), "cacert.pem")
