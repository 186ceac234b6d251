"""Brings a local copy as far as the bucket's segments, snapshots and the remains of `head` lead."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec import Struct

from bucketlog.bucket.client import DamagedObject, Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMAT_VERSION, Kind, unpack, unwrap, unwrap_first, wrap
from bucketlog.protocol.format_1 import old_index
from bucketlog.protocol.frames import Frame, decode_frames, whole_frames
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.manifest import decode_manifest, total_digest
from bucketlog.tasks import in_lanes


class _Span(Struct, frozen=True):
    """Consecutive rounds: a sound segment, which is read again when needed, or what was found in a damaged object."""

    first: int
    last: int
    key: str
    frames: list[Frame]


class Salvage:
    """A round that is damaged or gone ends it there. An object that is listed and cannot be read makes it raise."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._spans: list[_Span] = []
        self._listed: set[str] = set()
        self.rewinds: list[Lineage] = []  # that it has passed
        self.highest_round = self.highest_commit = 0  # of which the bucket shows any trace

    async def run(self, damaged_head: bytes, *, may_skip: bool) -> None:
        """With `may_skip`, a snapshot can bridge rounds that are gone, though nothing proves that it follows."""
        after = self._checkout.position.round
        named = [(names.round_of(key) or 0, key) for key in await self._stored_keys()]
        self.highest_round, self._spans = max([self.highest_round, *(round for round, _ in named)]), []
        later = [key for round, key in sorted(named) if round > after]
        await in_lanes([key for key in later if "/segments/" in key], self._note_segment)
        await self._note_remains(damaged_head)
        await self._follow_spans()
        for key in reversed(later):
            if may_skip and "/snapshots/" in key and await self._skip_to(key):
                await self._follow_spans()
                break

    async def _stored_keys(self) -> set[str]:
        """Every store has an anchor, so a listing that hides one which can be read is no listing of this place."""
        client = self._client
        self._listed = {entry.key for entry in await client.whole_listing(names.LINEAGES)}
        if names.ANCHOR not in self._listed and await client.listed(names.ANCHOR):
            raise client.unavailable(f"list all of {client.bucket.url}/{names.LINEAGES}")
        return self._listed

    @asynccontextmanager
    async def _unless_lost(self) -> AsyncIterator[None]:
        try:
            yield
        except DamagedObject:
            pass
        except Missing as missing:  # if listings keep naming it, they may be garbling the name of a sound object
            if missing.key in self._listed and missing.key in await self._stored_keys():
                raise

    async def _read(self, key: str) -> list[Frame]:
        return await self._client.read(
            key, lambda data: decode_frames(unwrap(Kind.SEGMENT, self._checkout.store_id, data))
        )

    async def _note_segment(self, key: str) -> None:
        async with self._unless_lost():
            try:
                self._note(await self._read(key), key)
            except DamagedObject as damaged:
                await self._note_remains(damaged.body)

    async def _note_remains(self, data: bytes) -> None:
        for frame in await self._checkout.env.offload(partial(_intact_frames, data)):
            self._note([frame], "")

    def _note(self, frames: list[Frame], key: str) -> None:
        self._spans.append(_Span(frames[0].round, frames[-1].round, key, [] if key else frames))
        self.highest_round = max(self.highest_round, frames[-1].round)
        self.highest_commit = max(self.highest_commit, frames[-1].commit)

    async def _follow_spans(self) -> None:
        for span in sorted(self._spans, key=lambda span: (span.first, -span.last, span.key)):
            held = self._checkout.position
            if span.first <= held.round + 1 <= span.last:
                async with self._unless_lost():
                    frames = (span.frames or await self._read(span.key))[held.round + 1 - span.first :]
                    if frames[0].follows(held):
                        await self._apply(frames)

    async def _apply(self, frames: list[Frame]) -> None:
        checkout, start = self._checkout, 0
        for end, frame in enumerate(frames):
            if frame.is_reset:
                await checkout.apply_salvaged(frames[start:end])
                before, manifest_key = checkout.position, (frame.notes()[0].key or b"").decode()
                await self._restore(SnapshotRef(manifest_key, before, 0, frame.commit), [frame])
                if frame.lineage != before.lineage:
                    self.rewinds.append(Lineage(frame.lineage, before, "rewind", frame.commit))
                start = end + 1
        await checkout.apply_salvaged(frames[start:])

    async def _skip_to(self, key: str) -> bool:
        held = self._checkout.position
        async with self._unless_lost():
            manifest = await self._client.read(key, partial(decode_manifest, held.store_id))
            at = manifest.position
            if at.lineage == held.lineage and at.round > held.round and total_digest(manifest.parts) == at.digest:
                if held.commit:
                    await self._checkout.keep_copy()
                await self._restore(SnapshotRef(key, at, manifest.size), [])
                return True
        return False

    async def _restore(self, snapshot: SnapshotRef, frames: list[Frame]) -> None:
        end = frames[-1].position(self._checkout.store_id) if frames else snapshot.position
        head = Head(end, CombinerInfo(), frames, Index([], [snapshot], [], snapshot.position.round, 0))
        await self._checkout.restore_salvaged(head)


def _intact_frames(data: bytes) -> list[Frame]:
    """Each piece of a damaged object has its own checksum, so it is looked for at every offset."""
    frames, at = [], 0
    while at < len(data):
        try:
            frames.append(frame := next(whole_frames(data, at, len(data))))
            at += frame.size
        except (Corrupt, StopIteration):
            at += 1
    return frames


def intact_index(head: bytes, store_id: bytes) -> Index | None:
    for version, decode in (FORMAT_VERSION, partial(unpack, type=Index)), (1, old_index):
        start = wrap(Kind.INDEX, store_id, b"", b"", version)
        if (at := head.rfind(start[: start.index(store_id) + len(store_id)])) >= 0:
            with suppress(Corrupt):
                return decode(unwrap_first(Kind.INDEX, head[at:]).payload)
    return None
