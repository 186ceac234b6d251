"""One HTTP/1.1 connection."""

import asyncio
import os
import socket
import struct
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from http import HTTPStatus
from typing import Final, cast

import httptools

from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import FileSlice, Reply, Request, http_date
from bucketlog_lab.store.server.links import TURN_BYTES, Wire
from bucketlog_lab.store.settings import IS_LIKE_MINIO

MAX_BODY_BYTES: Final = 1 << 30  # a body is held in memory; larger objects go up in parts
MAX_HEADER_BYTES: Final = 1 << 20
COPIED_BYTES: Final = 64 * 1024  # up to here, a copy costs less than a second send
PACING_STEP_S: Final = 0.0125
STATUS_LINES: Final = {status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in HTTPStatus}
_SERVER: Final = "MinIO" if IS_LIKE_MINIO else "bucketlog-lab"
# S3 sends ids this long with every reply. They are about half of an idle poll's bytes, so the counts need them.
S3_HEADERS: Final = f"x-amz-id-2: {'0' * 76}\r\nx-amz-request-id: %016d\r\nServer: {_SERVER}\r\n"


class Connection(asyncio.Protocol):
    """Answers requests in order. One that has fully arrived is carried out even if the client then leaves."""

    def __init__(
        self,
        answer: Callable[[Request, "Connection"], Awaitable[None]],
        now: Callable[[], float],
        open_connections: set["Connection"],
    ) -> None:
        self.idle_since: float | None = time.monotonic()
        self._answer = answer
        self._now = now
        self._open_connections = open_connections
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpRequestParser(self)
        self._queue: deque[tuple[Request, bool]] = deque()
        self._task: asyncio.Task[None] | None = None
        self._wakeup: asyncio.Future[None] | None = None
        self._receiving = False
        self._requests = 0
        self._received_bytes = 0
        self._allowed_bytes = MAX_HEADER_BYTES

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(0)
        self._open_connections.add(self)
        self.opened_at = time.monotonic()

    def connection_lost(self, error: Exception | None) -> None:
        # A request still being carried out keeps the connection, and so its task, alive.
        if self._task is None:
            self._open_connections.discard(self)
        self._wake()

    def resume_writing(self) -> None:
        self._wake()

    def data_received(self, data: bytes) -> None:
        self._received_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._refuse(S3Error("InvalidRequest", "This is not a plain HTTP/1.1 request."))
        if self._received_bytes > self._allowed_bytes:
            self._refuse(S3Error("EntityTooLarge"))

    def on_message_begin(self) -> None:
        self.idle_since = None
        self._receiving = True
        self._requests += 1
        self._request = Request("", b"", {}, b"", time.monotonic(), ordinal=self._requests)
        self._chunks: list[bytes] = []

    def on_url(self, fragment: bytes) -> None:
        self._request.target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        headers, key, text = self._request.headers, name.decode("latin-1").lower(), value.decode("latin-1")
        headers[key] = f"{headers[key]},{text}" if key in headers else text
        self._request.head_bytes += len(name) + len(value) + len(": \r\n")

    def on_headers_complete(self) -> None:
        headers = self._request.headers
        self._allowed_bytes = MAX_HEADER_BYTES + MAX_BODY_BYTES
        if int(headers.get("content-length", 0)) > MAX_BODY_BYTES:
            self._refuse(S3Error("EntityTooLarge"))
        elif headers.get("expect", "").lower() == "100-continue":
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        request = self._request
        request.method = self._parser.get_method().decode()
        request.head_bytes += len(request.method) + len(request.target) + len("  HTTP/1.1\r\n\r\n")
        request.body = b"".join(self._chunks)
        self._chunks.clear()
        self._receiving, self._received_bytes, self._allowed_bytes = False, 0, MAX_HEADER_BYTES
        self._queue.append((request, self._parser.should_keep_alive()))
        if self._task is None:
            self._task = self._loop.create_task(self._answer_queue())

    async def _answer_queue(self) -> None:
        try:
            while self._queue:
                request, keep_alive = self._queue.popleft()
                await self._answer(request, self)
                request.body = b""
                if not keep_alive:
                    self.close()
        except Exception:
            self.reset()
            raise
        finally:
            self._task = None
            if self._transport.is_closing():
                self._open_connections.discard(self)
            elif not self._receiving:
                self.idle_since = time.monotonic()

    async def send(self, reply: Reply, bytes_per_s: float | None = None, wire: Wire | None = None) -> None:
        """At no more than this connection's `bytes_per_s`, and in turn with the others on its `wire`."""
        head, body = self.head_of(reply), reply.body
        step_bytes = max(1, int(bytes_per_s * PACING_STEP_S)) if bytes_per_s else max(1, len(body))
        started = carried_at = time.monotonic()
        if len(body) <= min(COPIED_BYTES, step_bytes):
            if wire:
                await wire.carry(len(head) + len(body), started)
            self._write(head + reply.whole_body())
            return
        if wire:
            step_bytes, carried_at = min(step_bytes, TURN_BYTES), await wire.carry(len(head), started)
        self._write(head)
        try:
            for start in range(0, len(body), step_bytes):
                end = min(start + step_bytes, len(body))
                if wire:
                    carried_at = await wire.carry(end - start, carried_at)
                if bytes_per_s:
                    await sleep_until(started + end / bytes_per_s)
                if self._transport.is_closing():
                    return
                if isinstance(body, bytes):
                    self._write(body[start:end])
                else:
                    await self._send_file(body, start, end)
        except ConnectionError:
            self.reset()
        finally:
            reply.discard()

    async def wait_until_closed(self, timeout_s: float | None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not self._transport.is_closing():
                    await self._next_wakeup()

    def close(self) -> None:
        self._transport.close()

    def reset(self) -> None:
        if not self._transport.is_closing():
            self._socket().setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._transport.abort()

    async def _send_file(self, body: FileSlice, start: int, end: int) -> None:
        while self._transport.get_write_buffer_size() and not self._transport.is_closing():
            await self._next_wakeup()
        while start < end and not self._transport.is_closing():
            descriptor = self._socket().fileno()
            with suppress(BlockingIOError):
                if not (sent := os.sendfile(descriptor, body.file.fileno(), body.start + start, end - start)):
                    raise OSError(f"{body.file.name} is shorter than the catalog says")
                start += sent
            if start < end:
                # The loop will not watch a descriptor that a transport owns, so it gets a duplicate.
                duplicate = os.dup(descriptor)
                self._loop.add_writer(duplicate, self._wake)
                try:
                    await self._next_wakeup()
                finally:
                    self._loop.remove_writer(duplicate)
                    os.close(duplicate)

    def head_of(self, reply: Reply) -> bytes:
        length = len(reply.body) if reply.announced_bytes is None else reply.announced_bytes
        length_line = "" if reply.status in (204, 304) else f"Content-Length: {length}\r\n"
        date = http_date(int(self._now()))
        ids = S3_HEADERS % (1e6 * reply.latency_s)
        head = f"{STATUS_LINES[reply.status]}Date: {date}\r\n{ids}{reply.headers}{length_line}\r\n"
        return head.encode("latin-1")

    def _refuse(self, error: S3Error) -> None:
        reply = error.reply()
        self._write(self.head_of(reply) + reply.whole_body())
        self.close()

    def _write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def _socket(self) -> socket.socket:
        return cast(socket.socket, self._transport.get_extra_info("socket"))

    def _next_wakeup(self) -> asyncio.Future[None]:
        self._wakeup = self._loop.create_future()
        return self._wakeup

    def _wake(self) -> None:
        if self._wakeup and not self._wakeup.done():
            self._wakeup.set_result(None)


async def sleep_until(monotonic_s: float) -> None:
    if (delay_s := monotonic_s - time.monotonic()) > 0:
        await asyncio.sleep(delay_s)
