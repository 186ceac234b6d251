"""What an attempt prints, masked. If it is shared, it goes to the bucket in numbered chunks while the job runs."""

import asyncio
import codecs
import os
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from copy import copy
from typing import Final

from msgspec import Struct, field

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput, Unavailable
from bucketlog.history.outputs import CHUNK_BYTES, END, chunk_name, unwrap_chunk, wrap_chunk
from bucketlog.jobs.model import OUTPUT_BYTES, Attempt, Job, Outcome, Output
from bucketlog.jobs.output import output
from bucketlog.jobs.output.masking import Secrets

FIRST_BYTES: Final = 16 << 20  # past these, only the last chunk's worth is kept
_PAUSES_S: Final = 2.0, 30.0  # between uploads: each costs a PUT, so they slow down as the job goes on
_PAUSE_SHARE: Final = 0.2  # of the time that it has run
_FOLLOW_S: Final = 1.0
_CUT_SHORT: Final = "\n[any further output did not reach the bucket]\n"
_NO_START: Final = "[any earlier output did not reach the bucket]\n"


class Transcript:
    """Masks, bounds and uploads what one attempt prints. A slow bucket never holds the job up."""

    def __init__(
        self, checkout: Checkout, id: str, secret_names: Collection[str], is_shared: bool, env: Mapping[str, str] = {}
    ) -> None:
        self._checkout, self._id = checkout, id
        self._is_shared = is_shared
        self.secrets = Secrets({**os.environ, **env} if env else os.environ, secret_names)
        self._masker = self.secrets.masker()
        self._lock = threading.Lock()
        self._size = 0
        self._tail = b""
        self._unsent = bytearray()
        self._overflow = bytearray()
        self._sending = b""  # an upload is tried again with the same bytes
        self._chunks = 0
        self._is_closed = False

    @property
    def tail(self) -> bytes:
        """The end of the output so far."""
        with self._lock:
            return (self._tail + copy(self._masker).feed(b"", is_last=True))[-OUTPUT_BYTES:]

    def write(self, data: bytes, *, is_last: bool = False) -> bytes:
        """Gives the next part of the masked output. Safe from any thread."""
        with self._lock:
            data, room = self._masker.feed(data, is_last=is_last), max(FIRST_BYTES - self._size, 0)
            if self._is_closed:
                return data
            self._size, self._tail = self._size + len(data), (self._tail + data)[-OUTPUT_BYTES:]
            if self._is_shared:
                self._unsent += data[:room]
                self._overflow += data[room:]
                del self._overflow[:-CHUNK_BYTES]
            if is_last:
                left_out = self._size - FIRST_BYTES - len(self._overflow)
                self._unsent += f"\n[{left_out:,} bytes are left out here]\n".encode() * (left_out > 0) + self._overflow
                self._is_closed = True
            return data

    async def keep_uploading(self, generation: int) -> None:
        began_at, (shortest_s, longest_s) = self._checkout.env.now(), _PAUSES_S
        while True:
            await asyncio.sleep(min(max(shortest_s, (self._checkout.env.now() - began_at) * _PAUSE_SHARE), longest_s))
            with suppress(Unavailable):
                await self._upload(generation)

    async def finish(self, generation: int, exception: str) -> None:
        """Upload the rest, and then the end, which says how many chunks there are. It may be called again."""
        self.write(b"", is_last=True)
        if self._needs_chunks():
            await self._upload(generation)
        await output.share(self._checkout, generation, self._end(exception, self._chunks))

    def rest(self, exception: str) -> dict[str, bytes]:
        """The objects that `finish` has yet to upload, by the last parts of their keys."""
        self.write(b"", is_last=True)
        unsent = (bytes(self._unsent[at : at + CHUNK_BYTES]) for at in range(0, len(self._unsent), CHUNK_BYTES))
        parts = filter(None, [self._sending, *unsent]) if self._needs_chunks() else ()
        chunks = {chunk_name(number): wrap_chunk(part) for number, part in enumerate(parts, self._chunks)}
        return chunks | {END: output.encode_end(self._end(exception, self._chunks + len(chunks)))}

    def _needs_chunks(self) -> bool:
        """Otherwise the end holds all of it."""
        return bool(self._chunks or self._sending or self._size > OUTPUT_BYTES)

    def _end(self, exception: str, chunks: int) -> output.Tail:
        return output.Tail(self._id, self._tail.decode(errors="replace"), exception, chunks)

    async def _upload(self, generation: int) -> None:
        while self._sending or self._unsent:
            if not self._sending:
                with self._lock:
                    self._sending, self._unsent[:CHUNK_BYTES] = bytes(self._unsent[:CHUNK_BYTES]), b""
            key = output.chunk_key(self._id, generation, self._chunks)
            await output.upload(self._checkout, key, wrap_chunk(self._sending))
            self._sending, self._chunks = b"", self._chunks + 1
            if len(self._unsent) < CHUNK_BYTES and not self._is_closed:
                return


class OutputReader:
    """Gives each attempt's output in turn, a chunk at a time. A call that does not return consumes nothing."""

    def __init__(self, checkout: Checkout, load: Callable[[], Awaitable[Job | None]], follow: bool) -> None:
        """To `follow` is to go on until the job has ended."""
        self._checkout, self._load, self._follow = checkout, load, follow
        self._job: Job | None = None
        self._is_read = False  # all that there was when the job was last loaded
        self._places: dict[int, _Place] = defaultdict(_Place)  # by generation

    async def next_batch(self) -> list[Output] | None:
        """None at the end."""
        try:
            return await self._next_batch()
        except Unavailable as error:
            if not self._awaits_more():
                raise
            self._checkout.client.require_keys()
            logger.warning("waiting for the bucket, to go on with the job's output: %s", error)
            self._is_read = True
            return []

    def _awaits_more(self) -> bool:
        if not (self._follow and (job := self._job)):
            return False
        return not job.has_ended or any(each.outcome == "running" for each in job.attempts)

    async def _next_batch(self) -> list[Output] | None:
        if (job := self._job) and self._is_read:
            if not self._awaits_more():
                return None
            await asyncio.sleep(_FOLLOW_S)
        if job is None or self._is_read:
            if (job := await self._load()) is None:
                raise InvalidInput("There is no such job. It was never submitted, or has been pruned.")
            self._job, self._is_read = job, False
            for place in self._places.values():
                place.count = None
        for number, attempt in enumerate(job.attempts, 1):
            if (text := await self._next_text(job.id, attempt, self._places[attempt.generation])) is not None:
                return [Output(number, text)] if text else []
        self._is_read = True
        return []

    async def _next_text(self, id: str, attempt: Attempt, place: "_Place") -> str | None:
        if place.ended_as == attempt.outcome:
            return None
        if place.count is None:
            place.count, place.ending = await self._extent(id, attempt, place.chunks)
        if place.chunks < place.count:
            key = output.chunk_key(id, attempt.generation, place.chunks)
            chunk = await self._checkout.client.read(key, unwrap_chunk)
            place.chunks += 1
            return place.decoder.decode(chunk)
        if attempt.outcome == "running":
            return None
        place.ended_as = attempt.outcome
        return place.decoder.decode(b"", final=True) + place.ending

    async def _extent(self, id: str, attempt: Attempt, count: int) -> tuple[int, str]:
        """How many chunks there are, and what follows them. Only an attempt's end proves that none is missing."""
        checkout, generation = self._checkout, attempt.generation
        prefix, listed = output.prefix_of(id, generation), set[str]()
        if not attempt.is_output_shared:
            listing = checkout.client.listing if attempt.outcome == "running" else checkout.client.whole_listing
            listed = {entry.key for entry in await listing(prefix)}
        if attempt.is_output_shared or (attempt.outcome != "running" and prefix + END in listed):
            tail = await output.read_shared(checkout.client, id, generation)
            return tail.chunks, "" if tail.chunks else tail.output
        while output.chunk_key(id, generation, count) in listed:
            count += 1
        if not count and (kept := output.read_kept(checkout, id, generation)):
            is_partial = attempt.is_output_late and len(kept.output.encode()) >= OUTPUT_BYTES
            return 0, _NO_START * is_partial + kept.output
        return count, _CUT_SHORT if count or attempt.is_output_late else ""


class _Place(Struct):
    """How far one attempt's output has been read."""

    decoder: codecs.IncrementalDecoder = field(default_factory=lambda: codecs.getincrementaldecoder("utf-8")("replace"))
    chunks: int = 0
    count: int | None = None
    ending: str = ""
    ended_as: Outcome | None = None  # a lost attempt may come back
