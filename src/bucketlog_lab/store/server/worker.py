"""A process that serves HTTP. It reads objects itself and sends writes to the coordinator."""

import asyncio
import gc
import os
import socket
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request
from bucketlog_lab.store.s3.parsing import address
from bucketlog_lab.store.server.backends import Backend, OwnObjects, RemoteObjects
from bucketlog_lab.store.server.channel import Channel, Respond
from bucketlog_lab.store.server.connection import Connection
from bucketlog_lab.store.server.exchange import Exchange
from bucketlog_lab.store.server.injector import Injector, Orders
from bucketlog_lab.store.server.meter import Meter
from bucketlog_lab.store.settings import CONTROL_BUCKET, CONTROL_HEADER

TICK_S = 0.05
ACCEPT_PAUSE_S = 1.0


class Worker:
    _backend: Backend

    def __init__(self, injector: Injector) -> None:
        self._injector = injector
        self._meter = Meter()
        self._connections: set[Connection] = set()
        self._opening: set[asyncio.Task[Any]] = set()
        self._coordinator = Channel(self._obey, on_close=partial(os._exit, 0))
        self._ordered = asyncio.Event()

    async def run(
        self, folder: Path, link: socket.socket, listener: socket.socket, fronts: socket.socket | None
    ) -> None:
        await self._coordinator.connect(link)
        await self._ordered.wait()  # the first orders come once the catalog is ready
        self._backend = own = OwnObjects(Objects(folder, partial(self._coordinator.call, "commit")), self._injector)
        if fronts:
            await asyncio.get_running_loop().create_server(partial(Channel, own.serve_front, lambda: None), sock=fronts)
        await self._serve(listener)

    async def run_in_front(self, front: str, link: socket.socket, listener: socket.socket) -> None:
        await self._coordinator.connect(link)
        objects_port, orders = msgspec.convert(await self._coordinator.call("join", front), tuple[int, Orders])
        if not self._ordered.is_set():
            self._injector.obey(orders)
        store = Channel(self._obey, on_close=partial(os._exit, 0))
        await store.connect(socket.create_connection((link.getpeername()[0], objects_port)))
        self._backend = RemoteObjects(store)
        await self._serve(listener)

    async def _serve(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        asyncio.get_running_loop().add_reader(listener, self._accept_all, listener)
        gc.freeze()
        gc.set_threshold(50_000)
        while True:
            due = time.monotonic() + TICK_S
            await asyncio.sleep(TICK_S)
            self._meter.note_lag(time.monotonic() - due)
            self._close_idle_connections()

    def _accept_all(self, listener: socket.socket) -> None:
        """All at once, or under load a crowd would wait through many turns of the loop."""
        loop = asyncio.get_running_loop()
        connect = partial(Connection, self._answer, self._injector.date, self._connections)
        while True:
            try:
                accepted, _ = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                print(f"bucketlog-lab store: cannot accept ({error}); raise `ulimit -Hn` or --workers", file=sys.stderr)
                loop.remove_reader(listener)
                loop.call_later(ACCEPT_PAUSE_S, loop.add_reader, listener, self._accept_all, listener)
                return
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            opening = loop.create_task(loop.connect_accepted_socket(connect, accepted))
            self._opening.add(opening)
            opening.add_done_callback(self._opening.discard)

    async def _answer(self, request: Request, connection: Connection) -> None:
        is_control = CONTROL_HEADER in request.headers
        try:
            address(request)
            if is_control:
                await connection.send(await self._control(request))
            else:
                await Exchange(request, connection, self._backend, self._injector, self._meter).run()
            return
        except S3Error as error:
            reply = error.reply()
        except OSError as error:
            print(f"bucketlog-lab store: {request.method} {request.path!r}: {error}", file=sys.stderr)
            reply = S3Error("InternalError").reply()
        if request.method == "HEAD":
            reply.body = b""
        if not is_control:
            self._meter.count(request, reply.status, len(connection.head_of(reply)) + len(reply.body))
        await connection.send(reply)

    async def _control(self, request: Request) -> Reply:
        if request.bucket != CONTROL_BUCKET:
            request.now = self._injector.now()
            return await self._backend.perform(request, is_limited=False)
        status, body = await self._coordinator.call("control", (request.key, request.body))
        return Reply(status, body=body)

    def _obey(self, name: str, argument: Any, respond: Respond) -> None:
        result: object = None
        match name:
            case "orders":
                self._injector.obey(msgspec.convert(argument, Orders))
                self._ordered.set()
            case "stats":
                result = self._meter.rows(argument)
            case "clients":
                result = self._meter.rows_by_client()
            case "lags":
                result = list(self._meter.lags_ms.items())
            case "reset_stats":
                self._meter.clear()
            case "held":
                result = sum(len(armed.holding) for armed in self._injector.armed.values())
            case "release":
                for armed in self._injector.armed.values():
                    armed.release()
        respond(result)

    def _close_idle_connections(self) -> None:
        idle_close_s, profile = self._injector.settings.idle_close_s, self._injector.profile
        if idle_close_s is None and profile:
            idle_close_s = profile.idle_close_s
        if idle_close_s is None:
            return
        cutoff = time.monotonic() - idle_close_s
        for connection in list(self._connections):
            if connection.idle_since is not None and connection.idle_since < cutoff:
                connection.close()
