"""Calls in both directions between two of the store's processes."""

import asyncio
import itertools
import socket
from collections.abc import Callable
from typing import Any, cast

from msgspec import msgpack

Respond = Callable[[object], None]
Handler = Callable[[str, Any, Respond], None]

ANSWER = ""  # in place of a call's name
LENGTH_BYTES = 4


class Channel(asyncio.Protocol):
    def __init__(self, handler: Handler, on_close: Callable[[], None]) -> None:
        self._handler = handler
        self._on_close = on_close
        self._received = bytearray()
        self._call_numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[Any]] = {}

    async def connect(self, link: socket.socket) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self, sock=link)

    def call(self, name: str, argument: object = None) -> asyncio.Future[Any]:
        number = next(self._call_numbers)
        self._waiting[number] = answer = asyncio.get_running_loop().create_future()
        self._send(number, name, argument)
        return answer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._on_close()
        for answer in self._waiting.values():
            if not answer.done():
                answer.set_exception(ConnectionError("the other process has gone"))

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= (end := LENGTH_BYTES + int.from_bytes(received[:LENGTH_BYTES])):
            self._dispatch(*msgpack.decode(received[LENGTH_BYTES:end]))
            del received[:end]

    def _dispatch(self, number: int, name: str, argument: object) -> None:
        if name != ANSWER:
            self._handler(name, argument, lambda result: self._send(number, ANSWER, result))
        elif not (answer := self._waiting.pop(number)).cancelled():
            answer.set_result(argument)

    def _send(self, number: int, name: str, argument: object) -> None:
        if not self._transport.is_closing():
            message = msgpack.encode((number, name, argument))
            self._transport.write(len(message).to_bytes(LENGTH_BYTES) + message)
