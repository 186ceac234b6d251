"""Gets large commits ready to judge, a slice at a time, so that small ones do not wait for them."""

import asyncio
from collections.abc import Iterable, Iterator
from functools import partial

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import attachment_payload, attachment_writes
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Entry, Row, State
from bucketlog.tasks import Signal, retrieve_failure

_SLICE_KEYS = 256


class Prepared:
    """An attachment, with the records that it overwrites as they were at `round`."""

    def __init__(self, payload: bytes, round: int) -> None:
        self.payload = payload
        self.writes = attachment_writes(payload)
        self.round = round
        self.overwritten: dict[bytes, Entry | None] = {}

    def advance(self, local: LocalCopy, to: Position) -> None:
        """Forget the records that have changed since they were read."""
        frames = local.frames_after(self.round) if self.round <= to.round else None
        attachments = None if frames is None else local.attachments(frames)
        if frames is None or attachments is None or any(frame.is_reset for frame in frames):
            self.overwritten.clear()
        else:
            for frame in frames:
                for key in frame.changes(attachments).keys:
                    self.overwritten.pop(key, None)
        self.round = to.round


class ReadAhead:
    """A state, some of whose records were read earlier."""

    def __init__(self, state: State, prepared: Iterable[Prepared]) -> None:
        self._state = state
        self._known: dict[bytes, Entry | None] = {}
        for attachment in prepared:
            self._known.update(attachment.overwritten)

    def get(self, key: bytes) -> Entry | None:
        return self._known[key] if key in self._known else self._state.get(key)

    def scan(self, start: bytes, end: bytes) -> Iterator[Row]:
        return self._state.scan(start, end)


class Attachments:
    def __init__(self, client: BucketClient, local: LocalCopy, store_id: bytes, progressed: Signal) -> None:
        self._client = client
        self._local = local
        self._store_id = store_id
        self._progressed = progressed
        self._preparing: dict[str, asyncio.Task[Prepared | None]] = {}
        self.own: dict[str, bytes] = {}  # payloads that need no download

    def prepared(self, key: str) -> Prepared | None:
        """None until it is ready; `progressed` is signalled then. Raises `Corrupt` if the local copy is damaged."""
        if key not in self._preparing:
            task = self._preparing[key] = asyncio.create_task(self._prepare(key))
            task.add_done_callback(retrieve_failure)
            task.add_done_callback(lambda _: self._progressed.notify())
        task = self._preparing[key]
        if not task.done():
            return None
        if task.exception() or task.result() is None:
            del self._preparing[key]
        return task.result()

    def keep_only(self, keys: Iterable[str]) -> None:
        for key in sorted(self._preparing.keys() - keys):
            self._preparing.pop(key).cancel()

    async def _prepare(self, key: str) -> Prepared | None:
        try:
            payload = self.own.get(key) or await self._client.read(key, partial(attachment_payload, self._store_id))
        except (Unavailable, Corrupt) as error:
            logger.warning("skipping a large commit for now: %s", error)
            await asyncio.sleep(1)
            return None
        view = self._local.view()
        prepared = Prepared(payload, view.position.round)
        keys = sorted(prepared.writes.keys)
        for start in range(0, len(keys), _SLICE_KEYS):
            some = keys[start : start + _SLICE_KEYS]
            prepared.overwritten.update(zip(some, view.get_many(some), strict=True))
            await asyncio.sleep(0)
        return prepared
