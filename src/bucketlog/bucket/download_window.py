"""How many large objects a holder of leases downloads at once.

On a full link, downloads side by side gain nothing, and the replies that its leases need would queue behind them all.
So the number doubles, unless a narrow link has made them slow. A bucket that is far or failing is as slow for one, and
so is one that answers a small request promptly meanwhile.
"""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Final, Protocol

from bucketlog.bucket.interface import Bucket, Fetched
from bucketlog.environment import Environment
from bucketlog.protocol.names import HEAD

_FIRST_SIZE: Final = 2
_SLOW_S: Final = 2.0
_SLOW_DISTANCES: Final = 3
_NARROW_BYTES_PER_S: Final = 1 << 20
_PROBE_GAP_S, _PROMPT_S, _PROBE_BYTES = 1.0, 0.3, 256


class _Client(Protocol):
    env: Environment
    failures: int
    holds_leases: bool

    @property
    def bucket(self) -> Bucket: ...

    @property
    def distance_s(self) -> float: ...


class DownloadWindow:
    """Downloads begin in the order that they were asked for."""

    def __init__(self, client: _Client) -> None:
        self._client = client
        self._size = _FIRST_SIZE
        self._probed_at = -math.inf
        self._clear_at = -math.inf  # when a small request last got past slow downloads
        self._waiting: deque[asyncio.Event] = deque()
        self._running: set[asyncio.Event] = set()

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[Callable[[], None]]:
        """Gives a way to leave early, for one that has failed: its retries must not keep the others out."""

        def leave() -> None:
            if not admitted.is_set():
                self._waiting.remove(admitted)
            self._running.discard(admitted)
            self._admit()

        self._waiting.append(admitted := asyncio.Event())
        try:
            self._admit()
            await admitted.wait()
            client, traffic = self._client, self._client.bucket.traffic
            began_at, moved_bytes, failures = client.env.now(), traffic.moved_bytes, client.failures
            probing = asyncio.create_task(self._probe()) if client.holds_leases else None
            try:
                yield leave
            finally:
                if probing:
                    probing.cancel()
            self._resize(client.env.now() - began_at, traffic.moved_bytes - moved_bytes, client.failures > failures)
        finally:
            leave()

    def _admit(self) -> None:
        while self._waiting and (len(self._running) < self._size or not self._client.holds_leases):
            (admitted := self._waiting.popleft()).set()
            self._running.add(admitted)

    async def _probe(self) -> None:
        """For as long as one download lasts, or until a reply is late."""
        client = self._client
        while True:
            await asyncio.sleep(_PROBE_GAP_S)
            if (sent_at := client.env.now()) > self._probed_at + _PROBE_GAP_S / 2:
                self._probed_at = sent_at
                reply = await client.bucket.get(HEAD, length=_PROBE_BYTES, timeout_s=_SLOW_S)
                is_late = client.env.now() - sent_at > _PROMPT_S + 2 * client.distance_s
                if is_late or not isinstance(reply, Fetched):
                    self._clear_at = -math.inf
                    return
                self._clear_at = client.env.now()

    def _resize(self, took_s: float, moved_bytes: int, has_any_failed: bool) -> None:
        is_slow = took_s > max(_SLOW_S, _SLOW_DISTANCES * self._client.distance_s, moved_bytes / _NARROW_BYTES_PER_S)
        is_slow &= self._client.env.now() - self._clear_at > 2 * _PROBE_GAP_S
        if is_slow and not has_any_failed:
            self._size = max(1, min(self._size, len(self._running)) // 2)
        elif self._waiting and not is_slow:
            self._size += 1
