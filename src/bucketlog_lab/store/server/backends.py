"""Where a request takes effect: on this machine's objects, or for a front, on those of the store behind it.

One machine cannot answer the polls of 10,000 checkouts. A *front* is another that does the HTTP, the signatures, the
waits, the faults and the counts for some of them. Its workers take their orders from the store's coordinator.
"""

import asyncio
from functools import partial
from typing import Any, Protocol

import msgspec

from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request
from bucketlog_lab.store.s3.routes import perform
from bucketlog_lab.store.server.channel import Channel, Respond
from bucketlog_lab.store.server.injector import Injector

LEAST_KEPT_BYTES, MOST_KEPT_BYTES = 1 << 14, 1 << 27  # of one body, and of all that a front's worker keeps


class Backend(Protocol):
    async def perform(self, request: Request, is_limited: bool) -> Reply:
        """`is_limited` if it counts towards the profile's rates."""


class OwnObjects:
    def __init__(self, objects: Objects, injector: Injector) -> None:
        self._objects = objects
        self._injector = injector
        self._for_fronts: set[asyncio.Task[None]] = set()

    async def perform(self, request: Request, is_limited: bool) -> Reply:
        profile = self._injector.profile_of(request) if is_limited else None
        if profile and not self._injector.admit(profile, request):
            return S3Error("SlowDown").reply()
        return await perform(self._objects, request)

    def serve_front(self, _name: str, argument: Any, respond: Respond) -> None:
        async def answer() -> None:
            request, is_limited, kept_headers = msgspec.convert(argument, tuple[Request, bool, str | None])
            reply = await self.perform(request, is_limited)
            body = None if reply.headers == kept_headers else reply.whole_body()
            reply.discard()
            respond((reply.status, reply.headers, body, reply.announced_bytes, reply.listed_keys))

        self._for_fronts.add(task := asyncio.create_task(answer()))
        task.add_done_callback(self._for_fronts.discard)


class RemoteObjects:
    """Like reads of a directory bucket share a call, but only one that leaves after all have come, so none is stale.

    They then count once towards its limit, which no run comes near.

    A large body is kept, and the store leaves it out of a reply with the same ETag and range. Or hundreds of joins at
    once would fill the network of the store's one machine.
    """

    def __init__(self, store: Channel) -> None:
        self._store = store
        self._calls: dict[object, asyncio.Future[Any]] = {}  # under way, by what they read
        self._kept: dict[object, tuple[str, bytes]] = {}  # headers and body, the least lately used first
        self._kept_bytes = 0

    async def perform(self, request: Request, is_limited: bool) -> Reply:
        if request.kind != "GET":
            return Reply(*await self._store.call("perform", (request, is_limited, None)))
        if not request.is_express:
            return await self._read(request, is_limited)
        read = request.bucket, request.target, *map(request.headers.get, ("range", "if-match", "if-none-match"))
        if earlier := self._calls.get(read):
            await earlier
        if not (call := self._calls.get(read)) or call.done():
            call = self._calls[read] = self._store.call("perform", (request, is_limited, None))
            call.add_done_callback(partial(self._forget, read))
        return Reply(*await call)

    async def _read(self, request: Request, is_limited: bool) -> Reply:
        read = request.bucket, request.target, request.headers.get("range")
        kept_headers, kept_body = self._kept.get(read, (None, b""))
        status, headers, body, *rest = await self._store.call("perform", (request, is_limited, kept_headers))
        body = kept_body if body is None else body
        if len(body) >= LEAST_KEPT_BYTES and headers.startswith("ETag"):
            self._kept_bytes += len(body) - len(self._kept.pop(read, ("", b""))[1])
            self._kept[read] = headers, body
            while self._kept_bytes > MOST_KEPT_BYTES:
                self._kept_bytes -= len(self._kept.pop(next(iter(self._kept)))[1])
        return Reply(status, headers, body, *rest)

    def _forget(self, read: object, call: asyncio.Future[Any]) -> None:
        if self._calls.get(read) is call:
            del self._calls[read]
