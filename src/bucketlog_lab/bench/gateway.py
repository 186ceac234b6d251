"""Makes the test store look as S3 does to a real runner: behind TLS, at a distance, and reached with a role's keys.

The store's own links charge for a handshake with the first request. Here it takes real time, as it happens.
"""

import asyncio
import json
import shlex
import ssl
import subprocess
import time
from asyncio import StreamReader, StreamWriter
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, closing, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from bucketlog_lab.store.settings import SECRET_KEY, client_environ

_LOOPBACK = "127.0.0.1"
_ROLE_VARIABLE = "AWS_CONTAINER_CREDENTIALS_FULL_URI"
_CERTIFY = (
    "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=bucketlog-lab -addext subjectAltName=IP:127.0.0.1"
    " -addext keyUsage=digitalSignature,keyCertSign -out certificate.pem -keyout key.pem"
)


async def open_gateway(stack: AsyncExitStack, store: str, round_trip_s: float, folder: Path) -> dict[str, str]:
    """The variables that send a command through it, and give it no keys but the role's."""

    async def listen(serve: Callable[..., Awaitable[None]], tls: ssl.SSLContext | None = None) -> int:
        async def served(reader: StreamReader, writer: StreamWriter) -> None:
            with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
                await serve(reader, writer)

        stack.callback((server := await asyncio.start_server(served, _LOOPBACK, 0, ssl=tls)).close)
        return int(server.sockets[0].getsockname()[1])

    folder.mkdir(parents=True)
    subprocess.run(_CERTIFY.split(), cwd=folder, check=True, capture_output=True)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    secured = await listen(partial(_relay, urlsplit(store).hostname or "", urlsplit(store).port or 80, 0.0), tls)
    distant = await listen(partial(_relay, _LOOPBACK, secured, round_trip_s))
    environ = client_environ(f"https://{_LOOPBACK}:{distant}", "", "")
    return {name: value for name, value in environ.items() if value} | {
        "AWS_CA_BUNDLE": str(folder / "certificate.pem"),
        _ROLE_VARIABLE: f"http://{_LOOPBACK}:{await listen(_give_keys)}/role",
        "HOME": str(folder),
        "XDG_CACHE_HOME": str(folder / "cache"),
    }


def with_credential_process(environ: dict[str, str], folder: Path) -> dict[str, str]:
    """A gateway's variables, with the keys coming from a program that answers at once, in place of the role."""
    keys, config = folder / "keys.json", folder / "config"
    keys.write_text(json.dumps({"Version": 1, "SessionToken": "dummy"} | _keys()))
    config.write_text(f"[default]\ncredential_process = cat {shlex.quote(str(keys))}\n")
    return {name: value for name, value in environ.items() if name != _ROLE_VARIABLE} | {"AWS_CONFIG_FILE": str(config)}


def _keys() -> dict[str, str]:
    expires = (datetime.now(UTC) + timedelta(hours=6)).isoformat()
    return {"AccessKeyId": "role", "SecretAccessKey": SECRET_KEY, "Expiration": expires}


async def _give_keys(reader: StreamReader, writer: StreamWriter) -> None:
    await reader.readuntil(b"\r\n\r\n")
    body = json.dumps({"Token": "dummy"} | _keys())
    writer.write(f"HTTP/1.1 200 OK\r\ncontent-length: {len(body)}\r\nconnection: close\r\n\r\n{body}".encode())


async def _relay(host: str, port: int, round_trip_s: float, reader: StreamReader, writer: StreamWriter) -> None:
    connected_at = time.monotonic() + round_trip_s  # TCP's handshake
    far_reader, far_writer = await asyncio.open_connection(host, port)
    await asyncio.gather(
        _carry(reader, far_writer, round_trip_s / 2, connected_at), _carry(far_reader, writer, round_trip_s / 2, 0.0)
    )


async def _carry(source: StreamReader, sink: StreamWriter, delay_s: float, not_before: float) -> None:
    on_the_way = asyncio.Queue[tuple[float, bytes]]()

    async def send() -> None:
        with suppress(OSError):
            while data := await source.read(1 << 20):
                on_the_way.put_nowait((max(time.monotonic(), not_before) + delay_s, data))
        on_the_way.put_nowait((0.0, b""))

    async def deliver() -> None:
        with closing(sink):
            while (piece := await on_the_way.get())[1]:
                await asyncio.sleep(piece[0] - time.monotonic())
                if not sink.is_closing():
                    sink.write(piece[1])

    await asyncio.gather(send(), deliver())
