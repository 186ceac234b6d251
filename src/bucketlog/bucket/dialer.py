"""Opens connections to one endpoint: plain, or with verified TLS, through a proxy if one is set."""

import asyncio
import binascii
import socket
import ssl
from collections.abc import Callable
from functools import cache
from typing import TypeVar
from urllib.parse import unquote, urlsplit

from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import Endpoint, Settings
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput

P = TypeVar("P", bound=asyncio.BaseProtocol)


class Dialer:
    def __init__(self, settings: Settings, bucket: str, env: Environment) -> None:
        self.endpoint = settings.endpoint(bucket)
        self._proxy_url = settings.proxy_for(self.endpoint)
        self._env = env
        self._ca_bundle = settings.ca_bundle
        # Parsing the system's whole bundle takes 30 ms, while its folder is read one certificate at a time.
        self._ca_folder = ssl.get_default_verify_paths().capath if self.endpoint.tls and not self._ca_bundle else None

    async def connect(self, protocol: Callable[[], P], timeout_s: float) -> P | Unknown:
        origin = self.endpoint.origin + (" through HTTPS_PROXY" if self._proxy_url else "")
        ca_folder = self._ca_folder
        try:
            async with asyncio.timeout(timeout_s):
                return await self._open(protocol, ca_folder, timeout_s)
        except ssl.SSLCertVerificationError as error:
            if ca_folder is not None:
                self._ca_folder = None
                return await self.connect(protocol, timeout_s)
            detail = f"the certificate of {origin} is not trusted ({error.verify_message})"
            return Unknown(Hint.UNSENT, detail, code="BadCertificate")
        except (OSError, UnicodeError) as error:
            detail = f"cannot connect to {origin} ({str(error) or type(error).__name__})"
            return Unknown(Hint.UNSENT, detail, code="Unreachable")

    async def _open(self, protocol: Callable[[], P], ca_folder: str | None, timeout_s: float) -> P:
        loop, endpoint, proxy_url = asyncio.get_running_loop(), self.endpoint, self._proxy_url
        tls = _tls_context(self._ca_bundle, ca_folder) if endpoint.tls else None
        if proxy_url is None:
            return (await loop.create_connection(protocol, endpoint.host, endpoint.port, ssl=tls))[1]
        tunnel = await self._env.offload(lambda: _tunnel(proxy_url, endpoint, timeout_s))
        return (await loop.create_connection(protocol, sock=tunnel, ssl=tls, server_hostname=endpoint.host))[1]


@cache
def _tls_context(ca_bundle: str | None, ca_folder: str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_bundle, capath=ca_folder)
    except OSError as error:
        raise InvalidInput(f"Cannot load certificates from {ca_bundle} ({error}). Check AWS_CA_BUNDLE.") from None


def _tunnel(proxy_url: str, endpoint: Endpoint, timeout_s: float) -> socket.socket:
    import http.client

    proxy = urlsplit(proxy_url)
    headers = {}
    if proxy.username:
        login = unquote(f"{proxy.username}:{proxy.password or ''}").encode()
        headers["Proxy-Authorization"] = f"Basic {binascii.b2a_base64(login, newline=False).decode()}"
    try:
        client = http.client.HTTPConnection(proxy.hostname or "", proxy.port or 80, timeout=timeout_s)
        client.set_tunnel(endpoint.host, endpoint.port, headers)
        client.connect()
    except http.client.HTTPException as error:
        raise OSError("the proxy does not speak HTTP") from error
    tunnel: socket.socket = client.sock
    return tunnel
