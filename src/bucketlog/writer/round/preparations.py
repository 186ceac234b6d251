"""Gets proposals that are attached or judged ahead ready for the judge, while rounds go on without them."""

import asyncio
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import partial

from msgspec import Struct, field

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Error
from bucketlog.protocol.forejudge import Findings, Forejudgement
from bucketlog.protocol.frames import Frame, attachment_payload, attachment_writes
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Forejudged, Request
from bucketlog.protocol.records import Changes, Writes
from bucketlog.replica.log import Log
from bucketlog.tasks import Flag, retrieve_failure
from bucketlog.tuning import Tuning
from bucketlog.writer.call.large import LargeCommit, Overtaken
from bucketlog.writer.call.packing import Packed

_CATCH_UP_S = 0.2  # the rounds are nearly always at hand, and everyone waits meanwhile
_KEPT_COMMITS = 4  # the keys of so many of the largest commits that share a round


class Prepared(Struct):
    payload: bytes = b""  # of its attachment
    writes: Writes = field(default_factory=Writes)
    large: LargeCommit | None = None  # without it, a request that was judged ahead is sent back to its writer

    @property
    def keys(self) -> Collection[bytes]:
        """Those that it writes, and its request does not name."""
        return self.large.judgement.results.keys() if self.large else self.writes.keys


class _RecentChanges:
    """The log, for judgements that all take in the same rounds. Each is decoded once, and none if it is very large."""

    def __init__(self, log: Log, tuning: Tuning) -> None:
        self._log, self.rounds = log, log.rounds
        self._most = _KEPT_COMMITS * tuning.shared_keys
        self._keys: dict[bytes, list[bytes]] = {}  # by chain, oldest first
        self._count = 0

    async def changes_in(self, frame: Frame) -> Changes:
        """With their keys alone."""
        if frame.change_count > self._most:
            raise Overtaken("A very large commit came first.")
        if (keys := self._keys.get(frame.chain)) is None:
            keys = (await self._log.changes_in(frame)).keys
        if frame.chain not in self._keys:
            self._keys[frame.chain], self._count = keys, self._count + 1 + len(keys)
        while self._count > self._most:
            self._count -= 1 + len(self._keys.pop(next(iter(self._keys))))
        return Changes(keys, [None] * len(keys), [0] * len(keys))


class Preparations:
    def __init__(self, client: BucketClient, log: Log, progressed: Flag) -> None:
        self._env = client.env
        self._log, self._replica = log, log.replica
        self._progressed = progressed
        self._preparing: dict[bytes, asyncio.Task[Prepared | None]] = {}
        self._recent = _RecentChanges(log, self._env.tuning)
        self.own: list[Packed] = []  # which need no download

    def prepared(self, id: bytes, request: Request) -> Prepared | None:
        """None until it is ready; `progressed` is signalled then."""
        if id not in self._preparing:
            task = self._preparing[id] = asyncio.create_task(self._prepare(request))
            task.add_done_callback(retrieve_failure)
            task.add_done_callback(lambda _: self._progressed.set())
        task = self._preparing[id]
        if not task.done():
            return None
        if task.exception() or task.result() is None:
            del self._preparing[id]
        return task.result()

    async def catch_up(self, to: Position) -> None:
        """Bring the judgements that are ready up to the head that is about to be replaced."""
        for task in list(self._preparing.values()):
            if task.done() and not task.exception() and (prepared := task.result()) and (large := prepared.large):
                try:
                    async with asyncio.timeout(_CATCH_UP_S):
                        await large.advance(self._recent, to)
                except (Error, TimeoutError):
                    prepared.large = None

    def keep_only(self, ids: Iterable[bytes]) -> None:
        if not self._preparing:
            return
        for id in sorted(self._preparing.keys() - ids):
            self._preparing.pop(id).cancel()
        if not self._preparing:
            self._recent = _RecentChanges(self._log, self._env.tuning)

    async def _prepare(self, request: Request) -> Prepared | None:
        own = next((packed for packed in self.own if packed.is_of(request)), None)
        try:
            payloads = own.payloads if own else {key: await self._payload(key) for key in request.objects()}
            prepared = Prepared(payloads.get(request.attachment, b""))
            if request.forejudged is None:
                prepared.writes = attachment_writes(prepared.payload)
                return prepared
        except Error as error:
            logger.warning("skipping a large commit for now: %s", error)
            await asyncio.sleep(1)
            return None
        with suppress(Error):
            decode = partial(_large_commit, request, request.forejudged, payloads)
            prepared.large = await self._advanced(own.large if own and own.large else await self._env.offload(decode))
        return prepared

    async def _payload(self, key: str) -> bytes:
        return await self._replica.objects.read(key, partial(attachment_payload, self._replica.store_id))

    async def _advanced(self, large: LargeCommit) -> LargeCommit:
        if header := self._replica.known.header:
            if header.position.round - large.at.round > self._env.tuning.tail_rounds:
                raise Overtaken("It was judged too long ago.")
            await large.advance(self._recent, header.position)
        return large


def _large_commit(request: Request, forejudged: Forejudged, payloads: dict[str, bytes]) -> LargeCommit:
    uploaded = attachment_writes(payloads[request.attachment]) if request.attachment else Writes()
    findings = Findings.decode(forejudged.findings or payloads.get(forejudged.key, b""))
    return LargeCommit(forejudged.at, Forejudgement(request, uploaded, findings))
