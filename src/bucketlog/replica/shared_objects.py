"""Lets one process of a machine download an object for all of them."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from typing import Final, TypeVar

from xxhash import xxh3_128_hexdigest

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Corrupt
from bucketlog.local.machine_cache import PartPool, SharedFiles

T = TypeVar("T")

_BEATS_PER_SILENCE: Final = 4
_PATIENCE_S: Final = 30.0
_LOOK_AGAIN_S: Final = 0.02
_OBJECT_SILENCE_S: Final = 0.3  # about a poll
_IN_THREAD_BYTES: Final = 1 << 20


class SharedObjects:
    """Reads immutable objects as `BucketClient` does, but through the machine's cache."""

    def __init__(self, client: BucketClient, files: SharedFiles, store_id: bytes) -> None:
        self._client = client
        self._files = files
        self._store = store_id.hex()

    async def read(self, key: str, decode: Callable[[bytes], T]) -> T:
        if (pool := self._files.pool) is None:
            return await self._client.read(key, decode)
        if held := self._held(key, decode):
            return held[0]
        async with turn_to_download(self._client, pool, xxh3_128_hexdigest(key.encode()), _OBJECT_SILENCE_S):
            if held := self._held(key, decode):
                return held[0]
            data, decoded = await self._client.read(key, lambda data: (data, decode(data)))
            add = partial(self._files.add, f"{self._store} {key}", data)
            add() if len(data) < _IN_THREAD_BYTES else await self._client.env.offload(add)
        return decoded

    def _held(self, key: str, decode: Callable[[bytes], T]) -> tuple[T] | None:
        with suppress(Corrupt):
            if data := self._files.read(f"{self._store} {key}"):
                decoded = decode(data)
                self._client.note_progress(key)
                return (decoded,)
        return None


@asynccontextmanager
async def turn_to_download(client: BucketClient, claims: PartPool, name: str, silence_s: float) -> AsyncIterator[None]:
    """Waits for another process that is downloading the same, unless it is stopped, failing or far too slow."""
    now, beat_s = client.env.now, silence_s / _BEATS_PER_SILENCE
    began = heard_at = now()
    heartbeats = 0
    while (claim := claims.claim(name)) is None:
        if (latest := claims.heartbeats(name)) != heartbeats:
            heartbeats, heard_at = latest, now()
            client.progress += 1
        if now() - heard_at > silence_s or now() - began > _PATIENCE_S:
            yield
            return
        await asyncio.sleep(min(beat_s, 0.5, _LOOK_AGAIN_S + (now() - began) / 4))

    async def beat() -> None:
        while True:
            failures = client.failures
            await asyncio.sleep(beat_s)
            if client.failures == failures:
                claim.beat()

    with closing(claim):
        beating = asyncio.create_task(beat())
        try:
            yield
        finally:
            beating.cancel()
