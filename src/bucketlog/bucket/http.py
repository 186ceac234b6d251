"""HTTP/1.1: connections that carry one request at a time, and the pool of them for one endpoint."""

import asyncio
import io
import math
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice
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

_MAX_IDLE_S = 18.0  # S3 closes an idle connection after about 20 s
_CLOSING_MARGIN_S = 1.0  # a request that crosses a server's close is lost
_ERRORS_BEFORE_MOVING = 3
_WELL_MANNERED = b"AmazonS3", b"bucketlog-lab"  # servers that say so when they are about to close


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
    """It is closed whenever a request ends without its whole reply, so no request can get another's."""

    _transport: asyncio.Transport
    _socket: socket.socket

    def __init__(self, now: Callable[[], float], scratch: memoryview, ip: str) -> None:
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
        self.ip = ip
        self.server_errors = 0  # in a row
        self.idle_since = math.inf  # until the next reply begins
        self.hung_up_after_s = 0.0  # how long it had been idle when the server closed it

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

    def _note_hang_up(self) -> None:
        if not self._closed:
            self.hung_up_after_s = self._now() - self.idle_since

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
        self._note_hang_up()
        self.close("the connection closed before the whole reply arrived")

    def connection_lost(self, exc: Exception | None) -> None:
        self._note_hang_up()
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
        self._headers, self.idle_since = {}, math.inf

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
    """A request takes an idle connection, or else opens one and takes the first that is ready. It is never resent.

    A new connection costs a far client two round trips, so connections are kept for as long as they are safe to use.
    """

    def __init__(self, dialer: Dialer, now: Callable[[], float]) -> None:
        self.endpoint = dialer.endpoint
        self._dialer = dialer
        self._now = now
        self._new_connection = partial(Connection, now, memoryview(bytearray(_SCRATCH_BYTES)))
        self._idle: dict[Connection, asyncio.TimerHandle] = {}  # oldest first, each with the timer that closes it
        self._dials: dict[asyncio.Task[Connection | Unknown], asyncio.Future[Connection | Unknown]] = {}  # and for whom
        self._server_closes_after_s = math.inf
        self._was_unanswered = self._closed = False

    async def request(self, head: bytes, body: bytes, timeout_s: float) -> Reply | Unknown:
        connection = self._take_idle() or await self._dial(timeout_s)
        if isinstance(connection, Unknown):
            return connection
        reply = await connection.exchange(self._dialer.addressed(head), body, timeout_s)
        if isinstance(reply, Unknown):
            self._note_silence(connection)
            return reply
        self._was_unanswered = False
        connection.server_errors = connection.server_errors + 1 if reply.status >= 500 else 0
        if connection.server_errors >= _ERRORS_BEFORE_MOVING:
            self._dialer.host.avoid(connection.ip)
            connection.close()
        elif _may_hang_up(reply, body):
            connection.close()
        self._keep(connection)
        return reply

    def close(self) -> None:
        """Requests that have been sent finish, and then close their connections."""
        self._closed = True
        for dial in self._dials:
            dial.cancel()
        self._dialer.host.close()
        self._drop(*self._idle)

    async def _dial(self, timeout_s: float) -> Connection | Unknown:
        dial = asyncio.create_task(self._dialer.connect(self._new_connection, timeout_s))
        waiter: asyncio.Future[Connection | Unknown] = asyncio.get_running_loop().create_future()
        self._dials[dial] = waiter
        dial.add_done_callback(self._dialled)
        try:
            return await waiter
        except asyncio.CancelledError:  # the handshake goes on, for a later request
            if not waiter.cancelled() and isinstance(connection := waiter.result(), Connection):
                self._keep(connection)
            raise

    def _dialled(self, dial: asyncio.Task[Connection | Unknown]) -> None:
        waiter = self._dials.pop(dial)
        result: Connection | Unknown = Unknown(Hint.UNSENT, "the connection was abandoned")
        if not dial.cancelled():
            error = dial.exception()
            result = Unknown(Hint.UNSENT, f"cannot connect ({error!r})") if error else dial.result()
        if not waiter.done():
            waiter.set_result(result)
        elif isinstance(result, Connection):
            self._keep(result)

    def _keep(self, connection: Connection) -> None:
        if self._closed or not connection.is_open:
            connection.close()
        elif waiter := next((waiter for waiter in self._dials.values() if not waiter.done()), None):
            waiter.set_result(connection)
        else:
            connection.idle_since = self._now()
            self._idle[connection] = asyncio.get_running_loop().call_later(_MAX_IDLE_S, self._drop, connection)

    def _take_idle(self) -> Connection | None:
        while self._idle:
            # The newest two take turns, so that a poll keeps a spare alive for the write that overlaps it.
            *_, connection = islice(reversed(self._idle), 2)
            idle_s = self._now() - connection.idle_since  # timers miss a suspend
            is_closing = abs(idle_s - self._server_closes_after_s) < _CLOSING_MARGIN_S
            if connection.is_open and idle_s < _MAX_IDLE_S and not is_closing:
                self._idle.pop(connection).cancel()
                return connection
            self._drop(connection)
        return None

    def _drop(self, *connections: Connection) -> None:
        for connection in connections:
            self._idle.pop(connection).cancel()
            self._learn_idle_limit(connection)
            connection.close()

    def _learn_idle_limit(self, connection: Connection) -> None:
        if connection.hung_up_after_s > 2 * _CLOSING_MARGIN_S:
            self._server_closes_after_s = connection.hung_up_after_s

    def _note_silence(self, connection: Connection) -> None:
        self._learn_idle_limit(connection)
        self._dialer.host.avoid(connection.ip)
        if self._was_unanswered:  # the others are probably dead too, as after a change of network
            self._drop(*self._idle)
        self._was_unanswered = True


def _may_hang_up(reply: Reply, sent_body: bytes) -> bool:
    """Servers close without warning after a refusal that left a body unread. MinIO does after most 4xx replies."""
    if reply.status in (409, 412) and reply.headers.get(b"server") in _WELL_MANNERED:
        return len(sent_body) > _WRITE_BYTES
    return reply.status >= 300 if sent_body else 400 <= reply.status < 500 and reply.status not in (404, 429)
