"""Speaks to `serve`."""

import asyncio
import json
from itertools import count

from bucketlog.cli.rpc.channels import Input
from bucketlog.cli.rpc.server import Server


def request(method, /, **params):
    return json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode() + b"\n"


class Client:
    """It is also the connection's `Channel` and `StreamWriter`."""

    is_dead = False

    def __init__(self, node):
        self.input, self.lines, self.ids = Input(), asyncio.Queue(), count(1)
        self.input.end, self.output = self.input.feed_eof, self
        self.is_reading = asyncio.Event()
        self.is_reading.set()
        self.server = vars(node).setdefault("server", Server(node.db))
        self.server.accept(self)
        *_, self.serving = self.server._connections

    def send(self, method, /, **params):
        message = {"jsonrpc": "2.0", "id": next(self.ids), "method": method, "params": params}
        self.input.feed_data(json.dumps(message).encode() + b"\n")
        return message["id"]

    async def exchange(self, line):
        self.input.feed_data(line + b"\n")
        return await self.lines.get()

    async def call(self, method, /, **params):
        """The result, or the error's name."""
        id, reply = self.send(method, **params), await self.lines.get()
        assert reply["id"] == id
        return reply["result"] if "result" in reply else reply["error"]["data"]["error"]

    def write(self, data):
        self.lines.put_nowait(json.loads(data))

    async def drain(self):
        await self.is_reading.wait()

    wait_closed = drain

    def is_closing(self):
        return self.is_dead

    close = has_gone = is_closing
