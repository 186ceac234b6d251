"""Tells a slow link or a slow bucket from a dead one, without waiting any longer for one that is dead."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Generic, TypeVar

from bucketlog.bucket.interface import Hint, Traffic, Unknown
from bucketlog.environment import Environment
from bucketlog.tasks import Signal, stop

T = TypeVar("T")

_VAIN_TRANSFERS = 3
_FIRST_WINDOW_BYTES = 4 << 20
LARGE_UPLOAD_BYTES = 16 << 10


class Headway:
    """Tells, after each timeout, whether to wait on. Transfers that keep ending with nothing gained stop counting."""

    def __init__(self, traffic: Callable[[], Traffic], gains: Callable[[], int] = int) -> None:
        self._traffic, self._gains = traffic, gains
        self._seen = traffic().moved_bytes, traffic().ended, gains()
        self._restarts = 0

    def was_made(self) -> bool:
        """Whether a slow transfer has moved since it was last asked."""
        traffic = self._traffic()
        (moved_bytes, ended, gains), self._seen = self._seen, (traffic.moved_bytes, traffic.ended, self._gains())
        self._restarts = self._restarts + (traffic.ended != ended) if self._gains() == gains else 0
        return traffic.moved_bytes != moved_bytes and self._restarts <= _VAIN_TRANSFERS


class UploadWindow:
    """Lets large uploads share the link by degrees, so that none takes much longer than the last one did.

    Behind a proxy that hides their progress, that is all there is to tell a slow upload from a dead one.
    """

    def __init__(self, env: Environment) -> None:
        self._env = env
        self._allowed_bytes, self.bytes = _FIRST_WINDOW_BYTES, 0
        self._ended = Signal()
        self._took_s = 0.0

    @asynccontextmanager
    async def place_for(self, size: int) -> AsyncIterator[float]:
        """Gives how long the upload can be expected to take, if that is known."""
        if size < LARGE_UPLOAD_BYTES:
            yield 0.0
            return
        while self.bytes and self.bytes + size > self._allowed_bytes:
            await self._ended.wait()
        began_at, self.bytes = self._env.now(), self.bytes + size
        try:
            yield self._took_s
            self._allowed_bytes += size
            self._took_s = max(self._env.now() - began_at, self._took_s / 2)
        finally:
            self.bytes -= size
            self._ended.notify()


class OverlappingTries(Generic[T]):
    """Tries at one request. Once one has timed out, each later one is left open while the next is sent."""

    def __init__(
        self,
        request: Callable[[float], Awaitable[T | Unknown]],
        traffic: Callable[[], Traffic],
        usual_s: float,
        longest_s: float,
        left_s: Callable[[], float],
    ) -> None:
        self._request = request
        self._traffic = traffic
        self._left_s = left_s
        self._usual_s, self._longest_s = usual_s, max(usual_s, longest_s)
        self._has_timed_out = False
        self._open: list[asyncio.Task[T | Unknown]] = []

    async def next(self) -> T | Unknown:
        if not self._has_timed_out:
            reply = await self._request(self._usual_s)
            self._has_timed_out = isinstance(reply, Unknown) and reply.is_timeout
            return reply
        if not any(each.done() for each in self._open):
            self._open.append(asyncio.ensure_future(self._request(self._longest_s)))
        headway = Headway(self._traffic)
        while True:
            wait_s = min(self._usual_s, self._left_s())
            await asyncio.wait(self._open, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
            if ended := [each.result() for each in self._open if each.done()]:
                self._open = [each for each in self._open if not each.done()]
                return next((reply for reply in ended if not isinstance(reply, Unknown)), ended[0])
            if not headway.was_made():
                return Unknown(Hint.FAILED, "no answer in time", is_timeout=True)

    async def aclose(self) -> None:
        if self._open:
            await stop(*self._open)
