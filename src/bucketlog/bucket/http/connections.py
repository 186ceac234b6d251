"""HTTP/1.1: connections that carry one request at a time, and the pool of them for one endpoint."""

import asyncio
import io
import math
import os
import re
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import cast
from weakref import WeakSet

import httptools
from msgspec import Struct

from bucketlog.bucket.http.dialer import Dialer
from bucketlog.bucket.http.forks import FORKED
from bucketlog.bucket.interface import SLOWEST_LINK_BYTES_PER_S, WITHHELD, Hint, MaySend, Traffic, Unknown

_SLOW_TRANSFER_S = 1.0
_SCRATCH_BYTES = 320 << 10  # more than TLS reads at once: what it still holds when the server closes is lost
_PRESIZE_MAX_BYTES = 1 << 30
_WRITE_BYTES = 32 << 10  # an upload goes in slices, so that its progress can be seen
_BULKY_BYTES, _BULKY_GROWTH = 128 << 10, 4  # more than an everyday `head`
_QUICK_UPLOAD_S = 0.5  # one that should take less is queued whole, since each slice waits for a turn of the loop
# The kernels' own numbers: a Python that was built against old headers, as conda-forge's is, has no name for them.
_TCP_NOTSENT_LOWAT = 0x201 if sys.platform == "darwin" else 25

_MAX_IDLE_S = 18.0  # S3 closes an idle connection after about 20 s
_CLOSING_MARGIN_S = 1.0  # a request that crosses a server's close is lost
_DOCUMENT_REQUEST = re.compile(rb"(?:GET|POST) [^ ?]*\?(?!versionId=)")
_PARTING_S = 60.0
_ERRORS_BEFORE_MOVING = 3
_DISTANT_S = 0.03  # no reply is quicker than this, so a handshake costs about as much as a request
_STEADY_REQUESTS, _STEADY_GAP_S = 8, 2.5
_WARM_CONNECTIONS = 5  # a post, a ring and three polls
_SLOW_FIRST_REPLY_S, _FAN_OUT_CONNECTIONS = 0.1, 16
_RESTING_S = 2.0  # between a spare's requests. S3 closes a connection after 100, so in even turns all would end at once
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


def _is_whole_xml(body: bytes) -> bool:
    from xml.parsers.expat import ExpatError, ParserCreate

    try:
        ParserCreate().Parse(body, True)
    except (ExpatError, ValueError, LookupError):
        return False
    return True


class Connection(asyncio.BufferedProtocol):
    """It is closed whenever a request ends without its whole reply, so no request can get another's."""

    _transport: asyncio.Transport
    _socket: socket.socket

    def __init__(self, now: Callable[[], float], scratch: memoryview, traffic: Traffic, ip: str) -> None:
        """Connections on one event loop may share `scratch`, since each read is parsed at once."""
        self._now = now
        self._scratch = scratch
        self._traffic = traffic
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpResponseParser(self)
        self._answer: asyncio.Future[_Received | Unknown] | None = None
        self._headers: dict[bytes, bytes] = {}
        self._body = io.BytesIO()
        self._awaited_bytes = 0  # of a body whose length was announced
        self._unsent = memoryview(b"")
        self._may_write = True
        self._timeout_s = self._give_up_at = self._unseen_until = self._sent_at = self._received_at = 0.0
        self._moving_since = math.inf
        self._is_slow = self._closed = self._is_swap = self._wants_document = self._ends_at_hang_up = False
        self.parting: asyncio.TimerHandle | None = None  # it is out of use, but has not hung up
        self.ip = ip
        self.requests = 0
        self.server_errors = 0  # in a row
        self._queue_bytes = 0
        self.idle_since = math.inf  # until the next reply begins
        self.hung_up_after_s = 0.0  # how long it had been idle when the server closed it

    @property
    def is_open(self) -> bool:
        # uvloop closes a broken socket a moment before it says so, and then raises on a write.
        return not self._closed and not self._transport.is_closing() and self._socket.fileno() >= 0

    def limit_send_queue(self, byte_count: int) -> None:
        """Megabytes in the kernel would make a slow upload look finished, and the wait for its reply like silence."""
        if byte_count != self._queue_bytes and self.is_open:
            self._queue_bytes = byte_count
            with suppress(OSError):  # a sandbox's kernel may lack it, which only makes a slow upload time out sooner
                self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, byte_count)

    async def exchange(self, head: bytes, body: bytes, timeout_s: float, unseen_s: float = 0) -> Reply | Unknown:
        """For `unseen_s`, silence is taken to mean that the body is still moving beyond a proxy."""
        if not self.is_open:
            return Unknown(Hint.UNSENT, "the server closed the connection at once", code="Unreachable")
        answer: asyncio.Future[_Received | Unknown] = self._loop.create_future()
        self._answer, self._is_swap = answer, b"\r\nif-match:" in head
        self._wants_document, self._ends_at_hang_up = bool(_DOCUMENT_REQUEST.match(head)), False
        self._sent_at, self._moving_since = self._now(), math.inf
        self._traffic.first_sent_at = self._traffic.first_sent_at or self._sent_at
        self._timeout_s = timeout_s
        self._give_up_at, self._unseen_until = self._sent_at + timeout_s, self._sent_at + unseen_s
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
            self._abandon()  # or the next request would be handed this one's reply
            raise
        finally:
            self._watchdog.cancel()
            self._traffic.under_way -= self._is_slow
            self._traffic.ended += self._is_slow
            self._is_slow = False
        if isinstance(received, Unknown):
            return received
        # No `truncate`: it raises while a profiler keeps the loop's frame, and with it a view of the body.
        whole = received.body.getvalue()[: received.body.tell()]
        return Reply(received.status, received.headers, whole, self._sent_at, self._received_at)

    def close(self, why: str = "the request was abandoned", is_timeout: bool = False) -> None:
        if not self._closed or self.parting:
            if self.parting:
                self.parting.cancel()
            self._closed, self.parting = True, None
            self._transport.abort()
        self._unsent = memoryview(b"")
        self._body, self._awaited_bytes = io.BytesIO(), 0
        self._settle(Unknown(Hint.FAILED, why, is_timeout=is_timeout))

    def _abandon(self, why: str = "the request was abandoned", is_timeout: bool = False) -> None:
        """A swap is left to end. On a hang-up MinIO frees the key's lock, though the write may still be on its way."""
        if self._is_swap and not (self._closed or self._unsent):
            self._closed, self.parting = True, self._loop.call_later(_PARTING_S, self.close)
            self._settle(Unknown(Hint.FAILED, why, is_timeout=is_timeout))
        elif not self.parting:
            self.close(why, is_timeout)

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
        """Bytes buy time at a share of the slowest link, up to the timeout: this ends both silence and dripping."""
        now, traffic = self._now(), self._traffic
        self._moving_since = min(self._moving_since, now)
        if now - self._moving_since > _SLOW_TRANSFER_S:
            traffic.under_way += not self._is_slow
            traffic.moved_bytes += byte_count
            self._is_slow = True
        earned_s = byte_count * max(1, traffic.under_way) / SLOWEST_LINK_BYTES_PER_S
        self._give_up_at = min(self._give_up_at + earned_s, now + self._timeout_s)

    def _check_progress(self) -> None:
        left_s = self._give_up_at - self._now()
        if left_s > 0.001:
            self._watchdog = self._loop.call_later(left_s, self._check_progress)
        elif self._now() < self._unseen_until:
            self._moved(1)
            self._watchdog = self._loop.call_later(_SLOW_TRANSFER_S, self._check_progress)
        elif self._answer is not None:
            self._abandon(f"timed out after {self._now() - self._sent_at:.1f} s", is_timeout=True)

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
        self._transport.set_write_buffer_limits(_WRITE_BYTES)
        self.limit_send_queue(_WRITE_BYTES)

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
        """Only the server's own documents may end so, since their XML shows whether they are whole."""
        is_document = self._ends_at_hang_up and (self._wants_document or self._parser.get_status_code() >= 300)
        if is_document and _is_whole_xml(self._body.getvalue()):
            self._finish()
        self._note_hang_up()
        self.close("the connection closed before the whole reply arrived")

    def connection_lost(self, exc: Exception | None) -> None:
        self._note_hang_up()
        if self.parting:
            self.parting.cancel()
        self._closed, self.parting = True, None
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
        self._headers, self.idle_since, self._moving_since = {}, math.inf, math.inf

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        self._received_at = self._now()
        self._ends_at_hang_up = self._headers.keys().isdisjoint([b"content-length", b"transfer-encoding"])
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

    def __init__(self, dialer: Dialer, now: Callable[[], float], traffic: Traffic) -> None:
        self.endpoint = dialer.endpoint
        self._dialer = dialer
        self._pid = os.getpid()
        self._now = now
        self._traffic = traffic
        self._dialling_ahead: asyncio.TimerHandle | None = None
        self._new_connection = partial(Connection, now, memoryview(bytearray(_SCRATCH_BYTES)), traffic)
        self._idle: dict[Connection, float] = {}  # oldest first, each with the loop's time at which it is closed
        self._expiry: asyncio.TimerHandle | None = None
        self._dials: dict[asyncio.Task[Connection | Unknown], asyncio.Future[Connection | Unknown]] = {}  # and for whom
        self._parting: WeakSet[Connection] = WeakSet()
        self._server_closes_after_s = math.inf
        self._was_unanswered = self._closed = False
        self._quickest_s = math.inf
        self._answered_at, self._steady_answers, self._in_use = -math.inf, 0, 0
        self._last_bulky = 0.0, -math.inf  # how long that upload took, and when it timed out if it did
        self._upload_bytes_per_s = 0.0  # of that upload, if it was accepted

    async def request(
        self, head: bytes, body: bytes, timeout_s: float, may_send: MaySend | None = None
    ) -> Reply | Unknown:
        if os.getpid() != self._pid:  # on its parent's sockets it could be handed the reply to another's swap
            return Unknown(Hint.UNSENT, FORKED)
        if self._traffic.will_fan_out and not self._dialling_ahead:
            self._dialling_ahead = asyncio.get_running_loop().call_later(
                _SLOW_FIRST_REPLY_S, self._dial_ahead, timeout_s
            )
        connection = self._take_idle() or await self._dial(timeout_s)
        if isinstance(connection, Unknown):
            return connection
        if may_send and not may_send():
            self._keep(connection)
            return WITHHELD
        self._in_use += 1
        connection.requests += 1
        is_bulky = len(body) > _BULKY_BYTES
        began_at, unseen_s = self._now(), self._unseen_s(len(body)) if is_bulky else 0.0
        is_quick = is_bulky and len(body) < self._upload_bytes_per_s * _QUICK_UPLOAD_S
        connection.limit_send_queue(_WRITE_BYTES + len(body) * is_quick)
        try:
            reply = await connection.exchange(self._dialer.addressed(head), body, timeout_s, unseen_s)
        finally:
            self._in_use -= 1
            if connection.parting and self._closed:
                connection.close()
            elif connection.parting:
                self._parting.add(connection)
        is_timeout = isinstance(reply, Unknown) and reply.is_timeout
        if is_bulky:
            self._last_bulky = (took_s := self._now() - began_at), self._now() if is_timeout else -math.inf
            self._upload_bytes_per_s = len(body) / max(took_s, 0.01) if reply.status == 200 else 0.0
        elif is_timeout:
            self._last_bulky = 0.0, -math.inf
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
        self._keep_warm(reply, timeout_s)
        return reply

    def _unseen_s(self, size: int) -> float:
        """A proxy may take in a body at once and pass it on slowly. So a bulky one may take longer than the last did.

        If that timed out, the server must have answered something else since.
        """
        took_s, timed_out_at = self._last_bulky
        is_likely = self._answered_at > timed_out_at
        return min(_BULKY_GROWTH * took_s, size / SLOWEST_LINK_BYTES_PER_S) if is_likely else 0.0

    def close(self) -> None:
        """Requests that have been sent finish, and then close their connections."""
        self._closed = True
        for dial in self._dials:
            dial.cancel()
        self._dialer.host.close()
        for connection in list(self._parting):
            connection.close()
        self._drop(*self._idle)
        if self._expiry:
            self._expiry.cancel()

    @property
    def _wanted(self) -> int:
        """So many connections are used now and then, which keeps them all open."""
        return _WARM_CONNECTIONS if self._steady_answers >= _STEADY_REQUESTS and self._quickest_s > _DISTANT_S else 2

    def _keep_warm(self, reply: Reply, timeout_s: float) -> None:
        """A distant client that polls dials ahead, so that no write or poll waits for a handshake."""
        is_steady = reply.received_at - self._answered_at < _STEADY_GAP_S
        self._steady_answers, self._answered_at = (self._steady_answers + 1) * is_steady, reply.received_at
        self._quickest_s = min(self._quickest_s, reply.received_at - reply.sent_at)
        if self._wanted > max(2, len(self._idle) + len(self._dials) + self._in_use) and not self._closed:
            self._start_dialling(timeout_s).cancel()

    def _dial_ahead(self, timeout_s: float) -> None:
        """The server seems distant, so the requests after its first reply must not each wait for a handshake."""
        if self._answered_at == -math.inf and not self._closed:
            for _ in range(_FAN_OUT_CONNECTIONS - len(self._dials) - self._in_use):
                self._start_dialling(timeout_s).cancel()

    def _start_dialling(self, timeout_s: float) -> asyncio.Future[Connection | Unknown]:
        dial = asyncio.create_task(self._dialer.connect(self._new_connection, timeout_s))
        waiter = self._dials[dial] = asyncio.get_running_loop().create_future()
        dial.add_done_callback(self._dialled)
        return waiter

    async def _dial(self, timeout_s: float) -> Connection | Unknown:
        waiter = self._start_dialling(timeout_s)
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
            self._idle[connection] = asyncio.get_running_loop().time() + _MAX_IDLE_S
            if not self._expiry:
                self._expire(-math.inf)

    def _expire(self, until: float) -> None:
        self._drop(*[connection for connection, close_at in self._idle.items() if close_at <= until])
        next_at = min(self._idle.values(), default=None)
        self._expiry = None if next_at is None else asyncio.get_running_loop().call_at(next_at, self._expire, next_at)

    def _take_idle(self) -> Connection | None:
        while self._idle:
            warm = list(islice(reversed(self._idle), self._wanted))
            is_due = self._now() - warm[-1].idle_since > _RESTING_S
            connection = warm[-1] if is_due else max(warm, key=lambda each: each.requests)
            idle_s = self._now() - connection.idle_since  # timers miss a suspend
            is_closing = abs(idle_s - self._server_closes_after_s) < _CLOSING_MARGIN_S
            if connection.is_open and idle_s < _MAX_IDLE_S and not is_closing:
                del self._idle[connection]
                return connection
            self._drop(connection)
        return None

    def _drop(self, *connections: Connection) -> None:
        for connection in connections:
            del self._idle[connection]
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
    if reply.status in (403, 409, 412, 416) and reply.headers.get(b"server") in _WELL_MANNERED:
        return len(sent_body) > _WRITE_BYTES
    return reply.status >= 300 if sent_body else 400 <= reply.status < 500 and reply.status not in (404, 429)
