"""HTTP/1.1: connections that carry one request at a time, and the pool of them for one endpoint."""

import asyncio
import io
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import cast

import httptools
from msgspec import Struct

from bucketlog.bucket.dialer import Dialer
from bucketlog.bucket.interface import Hint, Unknown

SLOWEST_LINK_BYTES_PER_S = 8 << 10
_SCRATCH_BYTES = 320 << 10  # more than TLS reads at once: what it still holds when the server closes is lost
_PRESIZE_MAX_BYTES = 1 << 30
_WRITE_BYTES = 32 << 10  # an upload goes in slices, so that its progress can be seen
# The kernels' own numbers: a Python that was built against old headers, as conda-forge's is, has no name for them.
_TCP_NOTSENT_LOWAT = 0x201 if sys.platform == "darwin" else 25

MAX_IDLE_S = 4.0  # S3 closes idle connections after 5 s or more, and a request that crosses the close is lost


class Reply(Struct, gc=False):
    """A whole reply: its body is as long as its headers announced."""

    status: int
    headers: dict[bytes, bytes]  # names in lower case
    body: bytes
    sent_at: float
    received_at: float  # when the headers arrived


class _Received(Struct):
    status: int
    headers: dict[bytes, bytes]
    body: io.BytesIO  # filled up to its position; gives its bytes without a copy once the loop has let go of them


class Connection(asyncio.BufferedProtocol):
    _transport: asyncio.Transport
    _socket: socket.socket

    def __init__(self, now: Callable[[], float], scratch: memoryview) -> None:
        """Connections on one event loop may share `scratch`, since each read is parsed at once."""
        self._now = now
        self._scratch = scratch
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpResponseParser(self)
        self._answer: asyncio.Future[_Received | Unknown] | None = None
        self._headers: dict[bytes, bytes] = {}
        self._body = io.BytesIO()
        self._awaited_bytes = 0  # of a body whose length was announced
        self._unsent = memoryview(b"")
        self._may_write = True
        self._timeout_s = self._give_up_at = self._sent_at = self._received_at = 0.0
        self._closed = False
        self.idle_since = 0.0

    @property
    def is_open(self) -> bool:
        # uvloop closes a broken socket a moment before it says so, and then raises on a write.
        return not self._closed and not self._transport.is_closing() and self._socket.fileno() >= 0

    async def exchange(self, head: bytes, body: bytes, timeout_s: float) -> Reply | Unknown:
        if not self.is_open:
            return Unknown(Hint.UNSENT, "the server closed the connection at once", code="Unreachable")
        answer: asyncio.Future[_Received | Unknown] = self._loop.create_future()
        self._answer = answer
        self._sent_at = self._now()
        self._timeout_s = timeout_s
        self._give_up_at = self._sent_at + timeout_s
        self._watchdog = self._loop.call_later(timeout_s, self._check_progress)
        try:
            if len(body) <= _WRITE_BYTES:
                self._transport.write(head + body)
            else:
                self._transport.write(head)
                self._unsent = memoryview(body)
                self._write_more()
            received = await answer
        except BaseException:
            self.close()  # or the next request would be handed this one's reply
            raise
        finally:
            self._watchdog.cancel()
        if isinstance(received, Unknown):
            return received
        received.body.truncate()
        return Reply(received.status, received.headers, received.body.getvalue(), self._sent_at, self._received_at)

    def close(self, why: str = "the request was abandoned") -> None:
        if not self._closed:
            self._closed = True
            self._transport.abort()
        self._unsent = memoryview(b"")
        self._body, self._awaited_bytes = io.BytesIO(), 0
        self._settle(Unknown(Hint.FAILED, why))

    def _settle(self, result: _Received | Unknown) -> None:
        answer, self._answer = self._answer, None
        if answer is not None and not answer.done():
            answer.set_result(result)

    def _finish(self) -> None:
        self._settle(_Received(self._parser.get_status_code(), self._headers, self._body))
        self._body, self._awaited_bytes = io.BytesIO(), 0
        if self._unsent or not self._parser.should_keep_alive():
            self.close()

    def _moved(self, byte_count: int) -> None:
        """Bytes buy time at the slowest link's rate, up to the timeout: this ends both silence and dripping."""
        earned = self._give_up_at + byte_count / SLOWEST_LINK_BYTES_PER_S
        self._give_up_at = min(earned, self._now() + self._timeout_s)

    def _check_progress(self) -> None:
        left_s = self._give_up_at - self._now()
        if left_s > 0.001:
            self._watchdog = self._loop.call_later(left_s, self._check_progress)
        elif self._answer is not None:
            self.close(f"timed out after {self._now() - self._sent_at:.1f} s")

    def _write_more(self) -> None:
        while self._unsent and self._may_write and self.is_open:
            piece, self._unsent = self._unsent[:_WRITE_BYTES], self._unsent[_WRITE_BYTES:]
            self._transport.write(piece)
            self._moved(len(piece))

    # Called by the event loop

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._socket = transport.get_extra_info("socket")
        # Megabytes queued in buffers would make a slow upload look finished, and the wait for its reply like silence.
        self._transport.set_write_buffer_limits(_WRITE_BYTES)
        with suppress(OSError):  # a sandbox's kernel may lack it, which only makes a slow upload time out sooner
            self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _WRITE_BYTES)

    def get_buffer(self, sizehint: int) -> memoryview:
        """The rest of a large body goes from the socket straight to its place, past the parser."""
        return self._body.getbuffer()[self._body.tell() :] if self._awaited_bytes else self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        if self._awaited_bytes:
            self._body.seek(nbytes, io.SEEK_CUR)
            self._awaited_bytes -= nbytes
            if not self._awaited_bytes:
                self._finish()
                self._parser = httptools.HttpResponseParser(self)  # the old one is still waiting for those bytes
        else:
            try:
                self._parser.feed_data(self._scratch[:nbytes])
            except (httptools.HttpParserError, httptools.HttpParserUpgrade):
                self.close("the reply was not HTTP")
        if self._answer is not None:
            self._moved(nbytes)

    def eof_received(self) -> None:
        self.close("the connection closed before the whole reply arrived")

    def connection_lost(self, exc: Exception | None) -> None:
        self._closed = True
        self.close(f"the connection broke before the whole reply arrived ({exc or 'closed'})")

    def pause_writing(self) -> None:
        self._may_write = False

    def resume_writing(self) -> None:
        self._may_write = True
        self._loop.call_soon(self._write_more)  # TLS transports are not re-entrant

    # Called by the parser

    def on_message_begin(self) -> None:
        if self._answer is None:
            self.close()  # nobody asked
        self._headers = {}

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        self._received_at = self._now()
        length = int(self._headers.get(b"content-length", 0))
        if not self._closed and 0 < length <= _PRESIZE_MAX_BYTES:
            self._body, self._awaited_bytes = io.BytesIO(bytes(length)), length

    def on_body(self, chunk: bytes) -> None:
        self._body.write(chunk)
        if self._awaited_bytes:
            self._awaited_bytes -= len(chunk)

    def on_message_complete(self) -> None:
        self._awaited_bytes = 0  # a 304 may announce a length, but has no body
        if self._parser.get_status_code() >= 200:
            self._finish()


class Pool:
    """A request takes an idle connection or opens its own. It never queues, and is never resent."""

    def __init__(self, dialer: Dialer, now: Callable[[], float]) -> None:
        self.endpoint = dialer.endpoint
        self._dialer = dialer
        self._now = now
        self._scratch = memoryview(bytearray(_SCRATCH_BYTES))
        self._idle: dict[Connection, asyncio.TimerHandle] = {}  # oldest first, each with the timer that closes it
        self._unclaimed_dials: set[asyncio.Task[Connection | Unknown]] = set()
        self._closed = False

    async def request(self, head: bytes, body: bytes, timeout_s: float) -> Reply | Unknown:
        connection = self._take_idle() or await self._dial(timeout_s)
        if isinstance(connection, Unknown):
            return connection
        reply = await connection.exchange(head, body, timeout_s)
        if isinstance(reply, Reply) and _may_hang_up(reply.status, body):
            connection.close()
        self._keep(connection)
        return reply

    def close(self) -> None:
        """Requests under way finish, and then close their connections."""
        self._closed = True
        for dial in self._unclaimed_dials:
            dial.cancel()
        for connection in list(self._idle):
            self._drop(connection)

    async def _dial(self, timeout_s: float) -> Connection | Unknown:
        # A cancelled request leaves its handshake to finish for the next: uvloop logs an error if one is cut short.
        dial = asyncio.create_task(self._dialer.connect(lambda: Connection(self._now, self._scratch), timeout_s))
        try:
            return await asyncio.shield(dial)
        except asyncio.CancelledError:
            self._unclaimed_dials.add(dial)
            dial.add_done_callback(self._adopt)
            raise

    def _adopt(self, dial: asyncio.Task[Connection | Unknown]) -> None:
        self._unclaimed_dials.discard(dial)
        if not dial.cancelled() and not dial.exception() and isinstance(connection := dial.result(), Connection):
            self._keep(connection)

    def _keep(self, connection: Connection) -> None:
        if self._closed or not connection.is_open:
            connection.close()
        else:
            connection.idle_since = self._now()
            self._idle[connection] = asyncio.get_running_loop().call_later(MAX_IDLE_S, self._drop, connection)

    def _take_idle(self) -> Connection | None:
        while self._idle:
            connection, timer = self._idle.popitem()
            timer.cancel()
            if connection.is_open and self._now() - connection.idle_since < MAX_IDLE_S:  # timers miss a suspend
                return connection
            connection.close()
        return None

    def _drop(self, connection: Connection) -> None:
        self._idle.pop(connection).cancel()
        connection.close()


def _may_hang_up(status: int, sent_body: bytes) -> bool:
    """Servers close without warning after a refusal that left a body unread. MinIO does after most 4xx replies."""
    return status >= 300 if sent_body else 400 <= status < 500 and status not in (404, 429)
