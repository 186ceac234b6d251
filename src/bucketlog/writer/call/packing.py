"""Makes a big request small enough to post: uploads its writes as an attachment, and judges it ahead."""

import enum
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, UploadTooLarge
from bucketlog.errors import Error, InvalidInput
from bucketlog.local.copy import LocalCopy, LocalView
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, wrap
from bucketlog.protocol.forejudge import Findings, Forejudgement, forejudge, without_terms
from bucketlog.protocol.frames import attachment_payload, encode_attachment
from bucketlog.protocol.pages import index_pointer
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Forejudged, Request
from bucketlog.protocol.records import Writes
from bucketlog.replica.fetcher import fetching
from bucketlog.replica.log import Log
from bucketlog.tasks import run_all, start_lazily
from bucketlog.writer.call.large import LargeCommit, PatchedAhead, Untouched, absorb_s, keys_under
from bucketlog.writer.policy.timing import FAR_S, turn_s

T = TypeVar("T")

_NEAR_SHARE = 0.2  # of `shared_keys`. Above it, a near writer's turn delays others less than the combiner's decoding


class Route(enum.Enum):
    """The way by which a commit reaches the log. One that proves too costly takes the next."""

    PLAIN = enum.auto()
    FOREJUDGED = enum.auto()  # and posted, unless it is very large
    OWN_ROUND = enum.auto()


class Packed(Struct, eq=False):
    request: Request  # to send
    payloads: dict[str, bytes] = {}  # of its attachment, by its key
    large: LargeCommit | None = None
    fetched_at: float = -math.inf  # when those who are writing should have its attachment

    def is_of(self, request: Request) -> bool:
        return (request.attachment, request.forejudged) == (self.request.attachment, self.request.forejudged)


class Packer:
    """`announce` takes an attachment's key and size, and gives the time by which others should have fetched it."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, log: Log, announce: Callable[[str, int], Awaitable[float]]
    ) -> None:
        self._client, self._env = client, client.env
        self._local, self._log = local, log
        self._announce = announce
        self._author = self._env.author()  # as its proposals have it, even if the host is renamed later

    async def pack(
        self, request: Request, at: Position, route: Route, patched: PatchedAhead, untouched: Untouched | None
    ) -> Packed:
        """The copy must have reached `at`."""
        if route is Route.PLAIN:
            return await self._attach_and_announce(request, request.writes, at)
        ahead = partial(self._pack_ahead, request, at, route, patched, untouched)
        return await fetching(ahead, self._log.fetcher.fetch)  # once more, if its view's parts are collected

    async def _pack_ahead(
        self, request: Request, at: Position, route: Route, patched: PatchedAhead, untouched: Untouched | None
    ) -> Packed:
        env, tuning, view = self._env, self._env.tuning, self._local.view()
        if untouched:
            await untouched.require(self._log, view.position)
        if request.patches:
            if not view.is_whole:
                await self._reading(partial(view.get_many, sorted(key for key, _ in request.patches)))
            request = await self._reading(partial(patched.of, request, view))
        doomed = await self._reading(partial(keys_under, request, view)) if request.prefixes else []
        watched = untouched.keys if untouched else frozenset()
        keys = request.key_count() + len(doomed) + len(watched)
        size = request.size() + sum(map(len, doomed)) + sum(map(len, watched))
        most_keys = tuning.shared_keys * (1 if self._client.distance_s >= FAR_S else _NEAR_SHARE)
        is_shared = route is Route.FOREJUDGED and keys <= most_keys and size <= tuning.round_bytes
        attached, writes = Writes(), request.writes
        if doomed or writes.size() >= tuning.attachment_bytes or len(writes.keys) > tuning.large_keys:
            attached, request = writes, replace(request, writes=Writes())
        uploaded = Writes(attached.keys + doomed, attached.values + [None] * len(doomed))
        judge = partial(forejudge, request, attached, doomed, view, view.get_many, view.position, watched, self._author)
        uploading = start_lazily(self._attach_and_announce(request, uploaded, at))
        judging = start_lazily(self._judge(judge, view, at, is_shared))
        await run_all([uploading, judging])
        packed, (findings, forejudged) = uploading.result(), judging.result()
        judgement = await env.offload(partial(Forejudgement, packed.request, uploaded, findings))
        large = packed.large = LargeCommit(view.position, judgement)
        large.payloads, large.absorb_s = packed.payloads, absorb_s(len(judgement.results), size)
        if forejudged:
            packed.request = replace(without_terms(packed.request), forejudged=forejudged)
        return packed

    async def _reading(self, read: Callable[[], T]) -> T:
        return await fetching(partial(self._env.offload, read), self._log.fetcher.fetch)

    async def attach(self, request: Request, writes: Writes, at: Position) -> Packed:
        """Upload the writes, for the request to refer to in place of its own."""
        env = self._env
        key = names.new_object("attachments", at, env.random)
        # Then each copy soon sorts it into a run.
        paged = len(writes.keys) >= env.tuning.tail_changes or writes.size() >= env.tuning.tail_bytes

        def encode() -> tuple[bytes, bytes, bytes]:
            payload = attachment_payload(at.store_id, data := encode_attachment(writes, at, paged=paged))
            return data, payload, index_pointer(payload)

        data, payload, index = await env.offload(encode)
        await self._upload(key, data)
        if len(data) >= env.tuning.announced_bytes:
            await self._log.replica.objects.share(key, data)
        return Packed(replace(request, writes=Writes(), attachment=key, attachment_index=index), {key: payload})

    async def _upload(self, key: str, data: bytes) -> None:
        try:
            await self._client.create(key, data)
        except UploadTooLarge as error:  # a caller that waits out `Unavailable` would wait for ever
            raise InvalidInput(f"Nothing was written. {error.problem}", advice=error.advice) from error

    async def take_back(self, refused: Packed | None) -> None:
        """Its objects are made from old records, and may have come after an erasure's last listing."""
        if refused is None:
            return
        history_round = header.history_round if (header := self._log.replica.known.header) else 0
        late = [key for key in refused.request.objects() if not names.named_from(key, history_round)]
        with suppress(Error):  # the next collection takes them
            await self._client.delete(late)

    async def _attach_and_announce(self, request: Request, writes: Writes, at: Position) -> Packed:
        if not writes.keys:
            return Packed(request)
        packed = await self.attach(request, writes, at)
        [(key, payload)] = packed.payloads.items()
        packed.fetched_at = await self._announce(key, len(payload))
        return packed

    async def _judge(
        self, judge: Callable[[], Findings], view: LocalView, at: Position, is_shared: bool
    ) -> tuple[Findings, Forejudged | None]:
        def judge_and_encode() -> tuple[Findings, bytes]:
            return (findings := judge()), findings.encode() if is_shared else b""

        self._local.check_digests()  # records that no commit holds must never reach the log's digest
        findings, encoded = await self._reading(judge_and_encode)
        turn_ms = min(LONGEST_WAIT_MS, round(1000 * turn_s(self._client.distance_s, self._client.latency_s, 0)))
        if len(encoded) < self._env.tuning.attachment_bytes:
            return findings, Forejudged(view.position, turn_ms, encoded) if is_shared else None
        key = names.new_object("attachments", at, self._env.random)  # no round refers to it, so it is collected
        await self._upload(key, wrap(Kind.ATTACHMENT, at.store_id, at.lineage, encoded))
        return findings, Forejudged(view.position, turn_ms, b"", key)
