"""Lets one process of a machine download an object for all of them."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial
from typing import Final, TypeVar

from xxhash import xxh3_128_hexdigest

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, Deadline, is_throttled
from bucketlog.bucket.interface import Fetched, NotModified, Unknown
from bucketlog.errors import Corrupt
from bucketlog.local.machine_cache import PartPool, SharedFiles

T = TypeVar("T")

_BEATS_PER_SILENCE: Final = 4
_FIRST_TRY_AFTER_S: Final = 0.6
_WAIT_GROWTH: Final = 4
_LOOK_AGAIN_S: Final = 0.02
_SILENCE_S: Final = 0.3  # about a poll
_IN_THREAD_BYTES: Final = 1 << 20


class SharedObjects:
    """Reads immutable objects as `BucketClient` does, but through the machine's cache."""

    def __init__(self, client: BucketClient, files: SharedFiles, store_id: bytes) -> None:
        self._client = client
        self._files = files
        self._store = store_id.hex()
        self._fetching: dict[str, asyncio.Event] = {}

    async def read(self, key: str, decode: Callable[[bytes], T]) -> T:
        await self._after_fetching_ahead(key)
        return await self._read(key, decode, self._client.read)

    async def read_of_log(self, key: str, decode: Callable[[bytes], T]) -> T:
        await self._after_fetching_ahead(key)
        return await self._read(key, decode, self._client.read_of_log)

    async def _after_fetching_ahead(self, key: str) -> None:
        if fetched := self._fetching.get(key):  # it has this very link, so no second try could be quicker
            await fetched.wait()

    async def fetch_ahead(self, key: str, check: Callable[[bytes], object]) -> None:
        """Into the cache, unless there is none or another process is seeing to it."""
        if self._files.pool and (claim := self._files.pool.claim(xxh3_128_hexdigest(f"ahead {key}".encode()))):
            self._fetching[key] = asyncio.Event()
            try:
                await self._read(key, check, self._client.read)  # out of turn, or the log would wait for it
            finally:
                self._fetching.pop(key).set()
                claim.close()

    async def share(self, name: str, data: bytes) -> None:
        add = partial(self._files.add, f"{self._store} {name}", data)
        add() if len(data) < _IN_THREAD_BYTES else await self._client.env.offload(add)

    async def _read(self, key: str, decode: Callable[[bytes], T], read: Callable[..., Awaitable[tuple[bytes, T]]]) -> T:
        return await self._once(key, decode, partial(read, key, lambda data: (data, decode(data))))

    async def read_range(self, key: str, span: range, decode: Callable[[bytes], T]) -> T:
        """One try, unless a large fleet is throttled. Raises `Corrupt` after any failure, which proves nothing."""
        client = self._client

        async def get(_: float) -> Fetched | NotModified | Unknown:
            async with client.log_downloads.turn():
                return await client.bucket.get(key, start=span.start, length=len(span), timeout_s=REQUEST_TIMEOUT_S)

        def is_final(failure: Unknown) -> bool:
            return not (client.refusals.pace_s and is_throttled(failure))

        async def download() -> tuple[bytes, T]:
            reply = await client.ask(Action.READ, get, Deadline(client.env, client.patience_s / 2), is_final)
            data = reply.body if isinstance(reply, Fetched) else b""
            return data, decode(data)

        return await self._once(f"{key} {span}", decode, download)

    async def _once(
        self, name: str, decode: Callable[[bytes], T], download: Callable[[], Awaitable[tuple[bytes, T]]]
    ) -> T:
        def held() -> tuple[T] | None:
            with suppress(Corrupt):
                if data := self._files.read(f"{self._store} {name}"):
                    return (decode(data),)
            return None

        async def obtain() -> tuple[T]:
            if found := held():
                return found
            data, decoded = await download()
            await self.share(name, data)
            return (decoded,)

        pool, claim = self._files.pool, xxh3_128_hexdigest(name.encode())
        found = held() or await (download_once(self._client, pool, claim, _SILENCE_S, obtain) if pool else obtain())
        self._client.note_progress(name)
        return found[0]


async def download_once(
    client: BucketClient, claims: PartPool, name: str, silence_s: float, obtain: Callable[[], Awaitable[T]]
) -> T:
    """Runs `obtain` after another process that is downloading the same, unless that is stopped, failing or slower.

    Only trying can show that it is slower. So one of the machine's waiters tries, for a small share of its wait.
    """
    now, beat_s = client.env.now, silence_s / _BEATS_PER_SILENCE
    began = heard_at = now()
    heartbeats, try_after_s, second = 0, _FIRST_TRY_AFTER_S, None
    try:
        while (claim := claims.claim(name)) is None:
            if (latest := claims.heartbeats(name)) != heartbeats:
                heartbeats, heard_at = latest, now()
                client.progress += 1
            if now() - heard_at > silence_s:
                return await obtain()
            if (waited_s := now() - began) > try_after_s and (second := second or claims.claim("second")):
                try_after_s = _WAIT_GROWTH * waited_s
                with suppress(TimeoutError):
                    async with asyncio.timeout(waited_s / 2):
                        return await obtain()
            else:
                await asyncio.sleep(min(beat_s, 0.5, _LOOK_AGAIN_S + waited_s / 4))
    finally:
        if second:
            second.close()

    async def beat() -> None:
        while True:
            failures = client.failures
            await asyncio.sleep(beat_s)
            if client.failures == failures:
                claim.beat()

    with closing(claim):
        beating = asyncio.create_task(beat())
        try:
            return await obtain()
        finally:
            beating.cancel()
