"""Brings a local copy as far as the bucket's segments, snapshots and the remains of `head` lead."""

import math
from collections import defaultdict
from collections.abc import AsyncIterator, Container, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import Bucket, Listed
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Diverged, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import FORMATS, Kind, envelope_start, unpack, unwrap_first
from bucketlog.protocol.format_1 import old_index
from bucketlog.protocol.frames import Frame, Verdict, whole_frames
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.manifest import decode_manifest, total_digest
from bucketlog.protocol.names import is_segment
from bucketlog.protocol.places import Forward, forward_in, is_end_mark, unsaved_notice
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.segments import encode_segment
from bucketlog.recovery.ancestry import Ancestry, of_unknown_origin, stretch_of
from bucketlog.recovery.head_status import sound_head
from bucketlog.recovery.origins import Origins
from bucketlog.recovery.waivers import Waivers, unread
from bucketlog.stored_log.anchor import last_stated_round
from bucketlog.stored_log.end_marks import rounds_in
from bucketlog.stored_log.trail import Stretch, read_stretches
from bucketlog.tasks import run_each

_SMALL_BYTES = 1000
_SMALL_AT_ONCE = 48  # where ETags are no MD5s, every spare is read


class _Span(Struct, frozen=True):
    """Consecutive rounds: a sound segment, which is read again when needed, or what was found in another object."""

    first: int
    last: int
    key: str
    frames: list[Frame]
    marks: Stretch
    lineage: bytes  # of the last


class Remains(Struct, frozen=True):
    """An object's last round with a commit, or a snapshot. No sound `head` need refer to it."""

    url: str
    tip: Position
    is_snapshot: bool = False


class Salvage:
    """It crosses a gap in the log only to a snapshot that is proven to descend from the local copy."""

    def __init__(self, checkout: Checkout, waivers: Waivers) -> None:
        self._waivers = waivers
        self._checkout = checkout
        self._client = checkout.client
        self._spans: list[_Span] = []
        self._bridges: list[Head] = []  # each is a snapshot, or a reset with its snapshot
        self._listed: dict[str, Listed] = {}
        self._surveyed: dict[tuple[str, str], Container[str]] = {}  # by URL and endpoint: the keys of its last run
        self._noted: set[tuple[tuple[str, str], Listed]] = set()  # with their places: objects that need no more reads
        self._unread: dict[int, Unavailable] = {}  # by the round that the object might have led to
        self.ancestry = Ancestry(checkout)
        self.origins = Origins(checkout.store_id)
        self.first_rounds: dict[bytes, int] = {}  # the lowest in the names of each lineage's objects
        self.indexes: list[Index] = []  # that were intact in what is left of a `head`
        self.remains: defaultdict[Remains, set[str]] = defaultdict(set)  # with the keys of the objects
        self.ends: dict[tuple[str, str], set[Position]] = {}  # by URL and endpoint: each object's last round
        self.unproven: set[Position] = set()  # snapshots that it might have gone on from, but for lack of proof
        self.set_aside: Position | None = None  # the copy that it gave up for one of those
        self.left_by: dict[tuple[str, str], Forward] = {}  # by URL and endpoint: the newest forwarding address there
        self.stated_rounds: dict[tuple[str, str], int] = {}  # likewise: the anchor's, from before the last run
        self.highest_round = self.highest_commit = 0  # of which the bucket shows any trace

    async def run(self, heads: list[bytes], *, is_copy: bool) -> None:
        held, self._spans, self._bridges = self._checkout.position, [], []
        self.stated_rounds[address := self._address] = await self.stated_round(self._client)
        listed = await self._stored_keys()  # a failed read lists again
        named = {key: round for key in listed if (round := names.round_of(key)) is not None}
        self._surveyed[address] = named
        self.highest_round = max([self.highest_round, *named.values()])
        for key, round in named.items():
            lineage = names.lineage_of(key)
            self.first_rounds[lineage] = min(round, self.first_rounds.get(lineage, round))

        def may_have_news(key: str) -> bool:
            """A rival may have any round and any date. Only a copy's `head` is sure to show those with lower rounds."""
            if unsaved_notice(named[key], key) in heads:
                return False
            is_new = not is_copy and (address, listed[key]) not in self._noted
            may_be_rival = named[key] == held.round and ("/heads/" in key or is_segment(key))
            return named[key] > held.round or is_new or may_be_rival

        async def note(key: str) -> None:
            if key not in named or may_have_news(key):
                self._noted.add((address, listed[key]))
                await self._note_object(key)

        self._note_spares_of(self._checkout.local.recent_frames())
        keys = [*named, *filter(names.LINEAGE_NOTE.fullmatch, listed)]
        keys.sort(key=lambda key: -listed[key].size)  # segments before their spares
        large = sum(listed[key].size > _SMALL_BYTES for key in keys)
        await run_each(keys[:large], note)
        await run_each(keys[large:], note, _SMALL_AT_ONCE)
        for head in heads:
            await self._note_head(head, names.HEAD)
        # The rounds that lead up to an earlier recovery may be those that it discarded.
        lineages = {span.lineage for span in self._spans if span.last >= held.round + RECOVERY_GAP}
        await self._cross([bridge for bridge in self._bridges if bridge.position.lineage in lineages])
        await self._follow_spans()
        while await self._cross(self._bridges) or await self._start_from_bucket():
            await self._follow_spans()

    @property
    def _address(self) -> tuple[str, str]:
        return self._client.bucket.url, self._client.bucket.endpoint

    def _note_spares_of(self, frames: Iterable[Frame]) -> None:
        """Only its bytes tell a round's spare from its rival's."""
        for frame in frames:
            entry = self._listed.get(key := names.spare(frame.lineage, frame.round, frame.previous))
            if entry and is_etag_of(encode_segment(key, self._checkout.store_id, [frame])[1], entry.etag):
                self._noted.add((self._address, entry))

    async def stated_round(self, client: BucketClient, below: float = math.inf) -> int:
        with self._waivers.needing(client, names.TRAIL):
            return await last_stated_round(client, self._checkout.store_id, below)
        return 0

    def forget_head(self, url: str, head: Head) -> None:
        """As a trace of its last round."""
        self.remains.pop(Remains(url, head.position), None)

    def has_met(self, bucket: Bucket, key: str) -> bool:
        return key in self._surveyed.get((bucket.url, bucket.endpoint), ())

    def require_nothing_unread(self) -> None:
        """A failed read proves no loss, so the local copy must have come past that object some other way."""
        for round, error in self._unread.items():
            if round > self._checkout.position.round:
                advice = "Try again. If the server has lost that object for good, delete it from the bucket first."
                raise Unavailable(f"Nothing was recovered. {error.problem}", advice=advice) from error

    async def trace_back(self, round: int, head: Head | None) -> None:
        """Learn how the local copy came from that round, as far as this place's segments and trail show."""
        stretches = [stretch_of(head.frames)] if head and head.frames else []
        needless: set[str] = set()  # the spares of the rounds that it has read

        async def note(key: str) -> None:
            with suppress(Missing, DamagedObject):
                if key not in needless and (frames := await self._read(key)):
                    stretches.append(stretch_of(frames))
                    needless.update(names.spare(f.lineage, f.round, by) for f in frames for by in (f.previous, f.chain))

        with suppress(Unavailable):  # it only spares a refusal
            stored = await self._stored_keys()
            keys = [key for key in stored if is_segment(key) and (names.round_of(key) or 0) > round]
            await run_each(sorted(keys, key=lambda key: -stored[key].size), note)
            stretches += await read_stretches(self._client, self._checkout.store_id)
        for stretch in sorted(stretches, key=lambda stretch: -stretch.last_round):
            self.ancestry.link(stretch)

    async def _stored_keys(self) -> dict[str, Listed]:
        """Every store has an anchor, so a listing that hides one which can be read is no listing of this place."""
        client = self._client
        self._listed = {entry.key: entry for entry in await client.whole_listing(names.LINEAGES)}
        if names.ANCHOR in self._listed or self._waivers.covers(name := f"{client.bucket.url}/{names.ANCHOR}"):
            return self._listed
        try:
            is_hidden = await client.listed(names.ANCHOR)
        except Unavailable as error:
            raise unread([name], error) from error
        if is_hidden:
            raise client.unavailable(f"list all of {client.bucket.url}/{names.LINEAGES}")
        return self._listed

    @asynccontextmanager
    async def _unless_lost(self, key: str, leads_to: int) -> AsyncIterator[None]:
        """Around the reading of that object, or else of `head`, with all that it refers to."""
        try:
            yield
        except DamagedObject:
            pass
        except Missing as missing:  # if listings keep naming it, they may be garbling the name of a sound object
            if missing.key in self._listed and missing.key in await self._stored_keys():
                raise
        except Unavailable as error:
            self._waivers.do_without(self._client, key or names.HEAD, error)
            await self._stored_keys()  # which raises in an outage
            self._unread[leads_to] = error

    async def _read(self, key: str) -> list[Frame]:
        def decode(data: bytes) -> list[Frame]:
            if is_end_mark(data):
                self._note_forward(data)
            return rounds_in(self._checkout.store_id, data)

        return await self._client.read(key, decode)

    async def _note_object(self, key: str) -> None:
        is_kept_head = "/heads/" in key  # its rounds may go on past its name
        async with self._unless_lost(key, (names.round_of(key) or 0) + is_kept_head):
            if is_segment(key):
                await self._note_segment(key)
            elif "/snapshots/" in key:
                await self._note_snapshot(key)
            elif names.LINEAGE_NOTE.fullmatch(key):
                await self.origins.read(self._client, key)
            elif is_kept_head:
                await self._note_head(await self._read_kept_head(key), key)

    async def _read_kept_head(self, key: str) -> bytes:
        """It may have been damaged when it was kept, and then only the server can vouch for its bytes."""
        try:
            return await self._client.read(key, sound_head)
        except DamagedObject as damaged:
            return damaged.body

    async def _note_segment(self, key: str) -> None:
        try:
            if frames := await self._read(key):
                self._note(frames, key)
                self._note_spares_of(frames)
        except DamagedObject as damaged:
            await self._note_remains(damaged.body, key)

    async def _note_snapshot(self, key: str) -> None:
        manifest = await self._client.read(key, partial(decode_manifest, self._checkout.store_id))
        if total_digest(manifest.tables) == manifest.position.digest:  # or it is of an import or a rewind
            self._bridges.append(self._head_from(SnapshotRef(key, manifest.position, manifest.size), []))
            self.remains[Remains(self._client.bucket.url, manifest.position, is_snapshot=True)].add(key)

    def _note_forward(self, data: bytes) -> None:
        with suppress(Corrupt):
            if forward := forward_in(data):
                known = self.left_by.get(self._address, forward)
                self.left_by[self._address] = max(forward, known, key=lambda it: it.round)

    async def _note_head(self, data: bytes, key: str) -> None:
        self._note_forward(data)
        if index := _intact_index(data, self._checkout.store_id):
            self.indexes.append(index)
        await self._note_remains(data, key)

    async def _note_remains(self, data: bytes, key: str) -> None:
        for frame in await self._checkout.env.offload(partial(_intact_frames, data)):
            self._note([frame], key, is_sound_segment=False)

    def _note(self, frames: list[Frame], key: str, is_sound_segment: bool = True) -> None:
        last, (segment, kept) = frames[-1], (key, []) if is_sound_segment else ("", frames)
        self._spans.append(_Span(frames[0].round, last.round, segment, kept, stretch_of(frames), last.lineage))
        self.ends.setdefault(self._address, set()).add(last.position(self._checkout.store_id))
        self._bridges += [self._head_at_reset(frame) for frame in frames if frame.is_reset]
        if newest := next((frame for frame in reversed(frames) if Verdict.COMMITTED in frame.verdicts()), None):
            self.remains[Remains(self._client.bucket.url, newest.position(self._checkout.store_id))].add(key)
        self.highest_round = max(self.highest_round, last.round)
        self.highest_commit = max(self.highest_commit, last.commit)

    async def _follow_spans(self) -> None:
        """Of two rival rounds, the one with a spare comes before one that only a `head` holds."""
        for span in sorted(self._spans, key=lambda span: (span.first, -span.last, not span.key, span.key)):
            held = self._checkout.position
            if span.first <= held.round + 1 <= span.last:
                async with self._unless_lost(span.key, span.last):
                    frames = (span.frames or await self._read(span.key))[held.round + 1 - span.first :]
                    if frames[0].follows(held):
                        await self._apply(frames)
        self._compare_spans()

    def _compare_spans(self) -> None:
        for span in sorted(self._spans, key=lambda span: -span.last):
            self.ancestry.is_contradicted |= not self.ancestry.link(span.marks)

    async def _apply(self, frames: list[Frame]) -> None:
        checkout, start = self._checkout, 0
        try:
            for end, frame in enumerate(frames):
                if frame.is_reset:
                    await checkout.rebuilder.apply(frames[start:end])
                    recent = [*checkout.local.recent_frames(), frame]  # which the recovery will add to the trail
                    await checkout.rebuilder.pass_reset(replace(self._head_at_reset(frame), frames=recent))
                    start = end + 1
            await checkout.rebuilder.apply(frames[start:])
        finally:
            if applied := [frame for frame in frames if frame.round <= checkout.position.round]:
                self.ancestry.add(applied[-1].position(checkout.store_id), applied)

    async def _cross(self, bridges: list[Head]) -> bool:
        self._compare_spans()
        for bridge in self._ahead(bridges):
            async with self._unless_lost(bridge.index.snapshots[-1].key, bridge.position.round):
                if await self._leap_to(self._with_lineages(bridge)):
                    return True
                self.unproven.add(bridge.position)
        return False

    async def _start_from_bucket(self) -> bool:
        """Once, and only if the user has asked for that."""
        checkout = self._checkout
        for bridge in self._ahead(self._bridges) if self._waivers.set_aside and not self.set_aside else ():
            async with self._unless_lost(bridge.index.snapshots[-1].key, bridge.position.round):
                held = checkout.position
                await checkout.rebuilder.keep_copy()
                await checkout.rebuilder.restore(self._at_its_source(bridge), proved=None)
                if checkout.position != held:
                    self.set_aside = held
                    self.ancestry.start_again(checkout)
                    return True
        return False

    def _ahead(self, bridges: list[Head]) -> list[Head]:
        """Newest first, but the store may have gone on without a recovery that never finished."""
        held = self._checkout.position

        def has_news(at: Position) -> bool:
            return not self._may_be_unfinished(at) or (at.digest != held.digest and self.ancestry.is_later(at, held))

        ahead = (each for each in bridges if each.position.round > held.round and has_news(each.position))
        return sorted(ahead, key=lambda each: (self._may_be_unfinished(each.position), -each.position.round))

    def _with_lineages(self, bridge: Head) -> Head:
        """Their forks lead back through the trail."""
        own, held = bridge.position.lineage, self._checkout.position
        for stated in *self.origins.ancestors_of([own]), *(index.lineages for index in self.indexes):
            ids = [lineage.id for lineage in stated]
            if own in ids and held.lineage in ids[: (end := ids.index(own) + 1)]:
                return replace(bridge, index=replace(bridge.index, lineages=stated[:end]))
        return replace(bridge, index=replace(bridge.index, lineages=[of_unknown_origin(held.lineage)]))

    def _may_be_unfinished(self, at: Position) -> bool:
        """Whether it is a recovery's snapshot that no round is known to follow."""
        is_followed = any(span.lineage == at.lineage or span.last >= at.round for span in self._spans)
        return at.round >= self._checkout.position.round + RECOVERY_GAP and not is_followed

    async def _leap_to(self, head: Head) -> bool:
        checkout, held = self._checkout, self._checkout.position
        if head.position.round <= held.round:
            return False
        try:
            if not (await checkout.is_proven_prefix(held, head) or await self._is_proven_by_origin(head)):
                return False
            await checkout.rebuilder.restore(self._at_its_source(head), proved=held)
        except Diverged:
            return False
        self.ancestry.add(checkout.position, checkout.local.recent_frames())
        return True

    def _at_its_source(self, head: Head) -> Head:
        """A recovery's snapshot that no round follows holds just the position from which that recovery was begun."""
        at, snapshot = head.position, head.index.snapshots[-1]
        source = self.origins.made_from.get(at.lineage)
        if not (source and self._may_be_unfinished(at) and source.digest == at.digest):
            return head
        return (
            self._head_from(replace(snapshot, position=source), [])
            if source.round > self._checkout.position.round
            else head
        )

    async def _is_proven_by_origin(self, head: Head) -> bool:
        """A recovery holds all of the position from which it was begun, whether or not it opened."""
        held, source = self._checkout.position, self.origins.made_from.get(head.position.lineage)
        if source is None or source.round < held.round:
            return False
        at_source = self._head_from(replace(head.index.snapshots[-1], position=source), [])
        return source == held or await self._checkout.is_proven_prefix(held, self._with_lineages(at_source))

    def _head_at_reset(self, frame: Frame) -> Head:
        """Of the position before it, a restore needs only the round and the chain."""
        before = replace(frame.position(self._checkout.store_id), round=frame.round - 1, chain=frame.previous)
        key = (frame.notes()[0].key or b"").decode()
        return self._head_from(SnapshotRef(key, replace(before, commit=frame.commit - 1), 0, frame.commit), [frame])

    def _head_from(self, snapshot: SnapshotRef, frames: list[Frame]) -> Head:
        end = frames[-1].position(self._checkout.store_id) if frames else snapshot.position
        return Head(end, CombinerInfo(), frames, Index([], [snapshot], [], snapshot.position.round, 0))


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


def _intact_index(head: bytes, store_id: bytes) -> Index | None:
    for version in reversed(FORMATS):
        if (at := head.rfind(envelope_start(Kind.INDEX, store_id, version))) >= 0:
            with suppress(Corrupt):
                payload = unwrap_first(Kind.INDEX, head[at:]).payload
                return old_index(payload) if version == 1 else unpack(payload, Index)
    return None
