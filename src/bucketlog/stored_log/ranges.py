"""Fetches by ranges the pieces of objects that a read needs. Each is checked by the pointer that leads to it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing, suppress
from copy import copy
from functools import partial
from typing import Final

from bucketlog.bucket.client import Action, BucketClient, garbled
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.local.holding import Miss, Need, Remote, outgrown
from bucketlog.local.pieces import WHOLE, Span
from bucketlog.local.table import BLOCK_BYTES
from bucketlog.tasks import run_each

_GAP_BLOCKS: Final = 8  # reading across this many costs less than another request
_LONGEST_SPAN_BYTES: Final = 2 << 20
_LARGEST_OBJECT_BYTES: Final = 1 << 32
_REQUESTS: Final = 32
_LARGE_REQUESTS: Final = 6
_MOST_STEPS: Final = 12  # four reach any block, but the cache may be trimmed between them
_DOUBTS_BEFORE_WHOLE: Final = 3


class RangeReader:
    """Reads that need the same bytes at once share a request. `pace` is given each one's size, and may delay it."""

    def __init__(self, client: BucketClient, pace: Callable[[int], Awaitable[None]] | None = None) -> None:
        self._client = client
        self._pace = pace
        self._small, self._large = asyncio.Semaphore(_REQUESTS), asyncio.Semaphore(_LARGE_REQUESTS)
        self._under_way: dict[tuple[Remote, Span], asyncio.Future[Error | None]] = {}

    async def fetch(self, sources: Iterable[Remote], need: Need) -> None:
        """Raises `Missing` or `DamagedObject` only on the evidence that `BucketClient.read` asks for."""

        async def meet_need(source: Remote) -> None:
            for _ in range(_MOST_STEPS):
                with suppress(Miss):  # of a piece that was there a moment ago
                    if not (spans := list(_joined(source.lacking(need)))):
                        return
                    await run_each(spans, partial(self._fetch_span, source), min(len(spans), _REQUESTS))
            raise outgrown()

        await run_each(sources, meet_need, _REQUESTS)

    async def fetch_missed(self, miss: Miss) -> None:
        """A scan reads ahead of what it gives, and may pass many deletions. So its need may have to grow."""
        await self.fetch(miss.sources, need := miss.need)
        while miss.piece and not need.sorted_keys and not miss.source.holds(miss.piece):
            if need.size > _LARGEST_OBJECT_BYTES:
                raise outgrown()
            await self.fetch([miss.source], need := need._replace(size=4 * need.size))

    async def _fetch_span(self, source: Remote, span: Span) -> None:
        """If another read is fetching it, this one shares what that finds, but not the end of its patience."""
        if under_way := self._under_way.get((source, span)):
            left_s = self._client.env.patience(self._client.patience_s)
            if (failure := await asyncio.shield(under_way)) and not (type(failure) is Unavailable and left_s()):
                raise copy(failure)
            return
        self._under_way[source, span] = asyncio.get_running_loop().create_future()
        size, failure = span.end - span.start, None
        try:
            async with self._large if size >= _LONGEST_SPAN_BYTES // 2 else self._small:
                if self._pace:
                    await self._pace(size)
                if span != WHOLE and (data := await read_span(self._client, source.key, span)):
                    source.store(span.start, data)
                else:
                    source.store(0, await self._client.read(source.key, source.verified))
                self._client.progress += 1
        except Error as error:
            failure = copy(error)  # without its traceback, which would keep this frame and its files
            raise
        finally:
            self._under_way.pop((source, span)).set_result(failure)


async def read_span(client: BucketClient, key: str, span: Span) -> bytes | None:
    """None if the object may be lost or damaged, which only a read of all of it can show."""
    doubts = 0

    async def attempt() -> bytes | Unknown | None:
        nonlocal doubts
        reply = await tries.next()
        if isinstance(reply, Fetched) and span.is_in(reply.body):
            return reply.body
        doubts += not isinstance(reply, Unknown) or reply.may_be_missing or reply.status == 416
        if doubts >= _DOUBTS_BEFORE_WHOLE:
            return None
        return reply if isinstance(reply, Unknown) else garbled(key, Corrupt("a piece fails its checksum"))

    async with aclosing(client.tries_at_range(key, span.start, span.end - span.start)) as tries:
        return await client.until_answered(Action.READ, f"read {key}", attempt)


def _joined(spans: Iterable[Span]) -> Iterator[Span]:
    groups: list[list[Span]] = []
    for span in sorted(set(spans)):
        gap = _GAP_BLOCKS * min(span.end - span.start, BLOCK_BYTES)
        if groups and span.start - groups[-1][-1].end <= gap and span.end - groups[-1][0].start <= _LONGEST_SPAN_BYTES:
            groups[-1].append(span)
        else:
            groups.append([span])
    for group in groups:
        pieces = tuple(piece for span in group for piece in span.pieces)
        yield Span(group[0].start, max(span.end for span in group), pieces)
