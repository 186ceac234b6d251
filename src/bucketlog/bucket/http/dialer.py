"""Opens connections to one endpoint: its name's addresses, a proxy if one is set, and verified TLS."""

import asyncio
import ssl
from collections.abc import Callable
from typing import Any, TypeVar

from bucketlog.bucket.http.handshakes import take_handshake
from bucketlog.bucket.http.head_start import head_start
from bucketlog.bucket.http.host import Host, ca_folder_for, tls_context
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import Endpoint, Proxy
from bucketlog.errors import InvalidInput

P = TypeVar("P", bound=asyncio.Protocol | asyncio.BufferedProtocol)


class Dialer:
    """Nothing is sent to a TLS endpoint until its certificate has been verified."""

    def __init__(
        self, endpoint: Endpoint, proxy: Proxy | None, ca_bundle: str | None, *, gets_head_start: bool = True
    ) -> None:
        self._gets_head_start = gets_head_start  # in the checkout's next command. Only one server can
        self.endpoint = endpoint
        self._proxy = proxy
        self._first_hop = proxy.endpoint if proxy else endpoint
        self.host = Host(self._first_hop.host, self._first_hop.port)
        self._ca_bundle = ca_bundle
        self._ca_folder = ca_folder_for(ca_bundle)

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
            return {"ssl": tls_context(self._ca_bundle, ca_folder), "server_hostname": hop.host} if hop.tls else {}

        server = self.endpoint.host, self.endpoint.port, self._ca_bundle
        if self._proxy is None and self.endpoint.tls and (handshake := take_handshake(server, ca_folder)):
            transport, ip = await handshake
            if not transport.is_closing():
                transport.set_protocol(connection := protocol(ip))
                connection.connection_made(transport)
                return connection
        loop, first, last = asyncio.get_running_loop(), security(self._first_hop), security(self.endpoint)
        sock, ip = await self.host.connect()
        connection = protocol(ip)
        try:
            if self._proxy is None or not self.endpoint.tls:
                await loop.create_connection(lambda: connection, sock=sock, **first)
                if self.endpoint.tls and self._gets_head_start:
                    head_start.remember(server)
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
