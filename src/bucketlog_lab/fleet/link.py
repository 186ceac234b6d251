"""The socket between the harness and one member. It is silent while a workload is being timed."""

import asyncio
import socket
from typing import Any

from msgspec import Struct, msgpack

LENGTH_BYTES = 4


class Launch(Struct):
    """Asks the zygote for a member that runs `await function(link, argument)` and sends back the result."""

    function: str  # module:name
    argument: Any
    environ: dict[str, str]
    preload: list[str]  # other names that it will resolve


class Message(Struct, array_like=True):
    value: Any = None
    traceback: str = ""


def frame(message: Message) -> bytes:
    body = msgpack.encode(message)
    return len(body).to_bytes(LENGTH_BYTES) + body


def receive(connection: socket.socket) -> Message | None:
    """The next message, or None if the other end has gone."""
    try:
        length = int.from_bytes(connection.recv(LENGTH_BYTES, socket.MSG_WAITALL))
        body = connection.recv(length, socket.MSG_WAITALL) if length else b""
    except ConnectionError:
        return None
    return msgpack.decode(body, type=Message) if length and len(body) == length else None


class Link:
    """A member's end."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    def send(self, value: Any = None) -> None:
        self._connection.sendall(frame(Message(value)))

    async def ask(self, value: Any = None) -> Any:
        """Send a value and wait for the harness's answer, while the member's other tasks run."""
        self.send(value)
        loop, readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._connection.fileno(), readable.set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(self._connection.fileno())
        if (message := receive(self._connection)) is None:
            raise ConnectionError("the harness has gone")
        return message.value
