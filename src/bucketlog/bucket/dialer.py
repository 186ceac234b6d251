"""Opens connections to one endpoint: its name's addresses, a proxy if one is set, and verified TLS."""

import asyncio
import os
import socket
import ssl
from asyncio.staggered import staggered_race
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from importlib.util import find_spec
from itertools import chain, zip_longest
from typing import Any, TypeVar

from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import Endpoint, Proxy
from bucketlog.errors import InvalidInput
from bucketlog.tasks import retrieve_failure

P = TypeVar("P", bound=asyncio.Protocol | asyncio.BufferedProtocol)
_Address = tuple[Any, ...]  # an entry of `getaddrinfo`

_HEAD_START_S = 0.25  # that each address has over the next, and that a new look-up has over the last one's answer


class Host:
    """The addresses of one name. Neither a slow resolver nor a silent address holds up a connection for long."""

    def __init__(self, name: str, port: int) -> None:
        self._query = name.encode(), port
        self._addresses: list[_Address] = []
        self._avoided: list[str] = []  # the latest to fail is last
        self._lookup: asyncio.Task[None] | None = None

    def avoid(self, ip: str) -> None:
        """Try that address after the others."""
        self._avoided = [*(other for other in self._avoided[-15:] if other != ip), ip]

    def close(self) -> None:
        if self._lookup is not None:
            self._lookup.cancel()

    async def connect(self) -> tuple[socket.socket, str]:
        """A connected socket, and its peer's address."""
        connected: dict[socket.socket, str] = {}

        async def attempt(address: _Address) -> socket.socket:
            sock = socket.socket(*address[:3])
            try:
                sock.setblocking(False)
                await asyncio.get_running_loop().sock_connect(sock, address[4])
            except BaseException:
                sock.close()
                self.avoid(address[4][0])
                raise
            connected[sock] = address[4][0]
            return sock

        # The loop's own form of this race would wait for a look-up each time, and uvloop has none.
        try:
            attempts = [partial(attempt, address) for address in await self._ranked()]
            winner, _, errors = await staggered_race(attempts, _HEAD_START_S)
            if winner is None:
                raise errors[0] or OSError()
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
        await asyncio.wait([lookup], timeout=_HEAD_START_S if self._addresses else None)
        if not self._addresses:
            lookup.result()
        rank = {ip: place for place, ip in enumerate(self._avoided, 1)}
        return sorted(self._addresses, key=lambda address: rank.get(address[4][0], 0))

    async def _look_up(self) -> None:
        found = await asyncio.get_running_loop().getaddrinfo(*self._query, type=socket.SOCK_STREAM)
        # The families take turns, since a dead IPv6 route silences all its addresses.
        first, other = ([it for it in found if (it[0] == found[0][0]) is same] for same in (True, False))
        self._addresses = list(filter(None, chain(*zip_longest(first, other))))


class Dialer:
    """Nothing is sent to a TLS endpoint until its certificate has been verified."""

    def __init__(self, endpoint: Endpoint, proxy: Proxy | None, ca_bundle: str | None) -> None:
        self.endpoint = endpoint
        self._proxy = proxy
        self._first_hop = proxy.endpoint if proxy else endpoint
        self.host = Host(self._first_hop.host, self._first_hop.port)
        self._ca_bundle = ca_bundle
        # Parsing the system's whole bundle takes 30 ms, while its folder is read one certificate at a time.
        self._ca_folder = None if ca_bundle else ssl.get_default_verify_paths().capath

    def addressed(self, head: bytes) -> bytes:
        """A request's head as it is sent. Without TLS there is no tunnel, so it must tell a proxy where it is going."""
        if self._proxy is None or self.endpoint.tls:
            return head
        absolute = head.replace(b" /", f" {self.endpoint.origin}/".encode(), 1)
        return absolute[:-2] + f"{self._proxy.login_header}cache-control: no-cache, no-store\r\n\r\n".encode()

    async def connect(self, protocol: Callable[[str], P], timeout_s: float) -> P | Unknown:
        """`protocol` is given the peer's address."""
        origin = self.endpoint.origin + (f" through {self._proxy.variable}" if self._proxy else "")
        ca_folder = self._ca_folder
        try:
            async with asyncio.timeout(timeout_s):
                return await self._open(protocol, ca_folder)
        except ssl.SSLCertVerificationError as error:
            if ca_folder is not None:
                self._ca_folder = None
                return await self.connect(protocol, timeout_s)
            detail = f"the certificate of {origin} is not trusted ({error.verify_message})"
            return Unknown(Hint.UNSENT, detail, code="BadCertificate")
        except (OSError, UnicodeError) as error:
            detail = f"cannot connect to {origin} ({str(error) or type(error).__name__})"
            return Unknown(Hint.UNSENT, detail, code="Unreachable")
        except InvalidInput as error:
            return Unknown(Hint.DENIED, str(error), code="BadSettings")

    async def _open(self, protocol: Callable[[str], P], ca_folder: str | None) -> P:
        def security(hop: Endpoint) -> dict[str, Any]:
            return {"ssl": _tls_context(self._ca_bundle, ca_folder), "server_hostname": hop.host} if hop.tls else {}

        loop, first, last = asyncio.get_running_loop(), security(self._first_hop), security(self.endpoint)
        sock, ip = await self.host.connect()
        connection = protocol(ip)
        try:
            if self._proxy is None or not self.endpoint.tls:
                await loop.create_connection(lambda: connection, sock=sock, **first)
                return connection
            transport, tunnel = await loop.create_connection(_Tunnel, sock=sock, **first)
            try:
                await tunnel.open(transport, self.endpoint, self._proxy)
                secured = await loop.start_tls(transport, connection, last["ssl"], server_hostname=self.endpoint.host)
            except BaseException:
                transport.abort()
                raise
            if secured is None:
                raise OSError("the proxy closed the tunnel")
            connection.connection_made(secured)
            return connection
        except BaseException:
            self.host.avoid(ip)
            raise


class _Tunnel(asyncio.Protocol):
    """Speaks to a proxy until it has agreed to carry the connection."""

    def __init__(self) -> None:
        self._reply = asyncio.StreamReader()

    async def open(self, transport: asyncio.Transport, to: Endpoint, proxy: Proxy) -> None:
        transport.write(f"CONNECT {to.address} HTTP/1.1\r\nhost: {to.address}\r\n{proxy.login_header}\r\n".encode())
        try:
            status = int((await self._reply.readuntil(b"\r\n\r\n"))[9:12])
        except (EOFError, asyncio.LimitOverrunError, ValueError):
            raise OSError("the proxy does not speak HTTP") from None
        if status != 200:
            raise OSError(f"the proxy answered {status}")

    def data_received(self, data: bytes) -> None:
        self._reply.feed_data(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._reply.feed_eof()


@cache
def _tls_context(ca_bundle: str | None, ca_folder: str | None) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=ca_bundle, capath=ca_folder)
    except OSError as error:
        raise InvalidInput(f"Cannot load certificates from {ca_bundle} ({error}). Check AWS_CA_BUNDLE.") from None
    is_chosen = ca_bundle or ca_folder or {"SSL_CERT_FILE", "SSL_CERT_DIR"} & os.environ.keys()
    if not is_chosen and not context.cert_store_stats()["x509_ca"]:  # as on python.org's builds for macOS
        context.load_verify_locations(_botocore_bundle())
    return context


def _botocore_bundle() -> str:
    """The authorities that the AWS tools trust, found without the cost of importing botocore."""
    spec = find_spec("botocore")
    return os.path.join(os.path.dirname((spec and spec.origin) or ""), "cacert.pem")
