"""`head`, the one object that orders anything: a header, the index, the newest frames (oldest first), and a trailer.

Byte n of the log lies at byte n - origin of the object. So a poll asks for everything from its own offset, and gets
just the rounds that it lacks, with a trailer that stands in for the header. The origin moves now and then, to drop
old rounds, and each trailer says where it will move next.

A busy store with channels has sections before all that, behind a copy of the header. Most readers begin past them.
"""

import math
from itertools import takewhile
from typing import Final

from msgspec import Struct
from msgspec.structs import astuple, replace
from xxhash import xxh3_64_digest

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import ENVELOPE_BYTES, FORMAT_VERSION, Kind, pack, unpack, unwrap_first, wrap
from bucketlog.protocol.features import require_readable
from bucketlog.protocol.frames import Draft, Frame, Note, Verdict, decode_frames
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.places import Home, plain_head
from bucketlog.protocol.polling import is_tight
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Changes, Writes, digest_bytes, record_hash
from bucketlog.tuning import Tuning

# About what S3 allows. A faster log is followed through its segments, or each swap would upload hundreds of rounds.
_MOST_ROUNDS_PER_S: Final = 14
HEADER_ROOM: Final = 343  # for the longest header, in its envelope
SECTIONS_CHECKSUM_BYTES: Final = 8  # of all before it, and just before `sections_end`
_TRAILER_END: Final = 9  # its checksum and its length
_POLLS_A_MOVE: Final = 20
_NOTICE_MS: Final = 3000  # of a move, where reads are scarce. Every machine polls in that time, even if slowed
_QUIET_S: Final = 0.6  # the origin moves after such a pause, when few commits share the poll that it costs

Origins = tuple[int, int]  # where the origin is, and where it will move to


class CombinerInfo(Struct, frozen=True, array_like=True, gc=False):
    """Tells writers how to reach the log. Safety never depends on it."""

    combiner: bytes = b""  # the process that lands everyone's posts
    distance_ms: int = 0  # the combiner's, from the bucket
    crowd: int = 0  # how many writers have been heard from lately
    extra_ms: int = 0  # more time for the next round: a guest's, or an overloaded combiner's
    guest: bytes = b""  # the process that has been given the next round, for a large write
    name_key: bytes = b""  # with which to seal posts into their names
    hears_mirror: bool = False  # the combiner reads the mirror's inbox too
    carried_percent: int = 0  # of recent posts, which came in another's object and so cost the bucket no write
    deputy: bytes = b""  # the process that reads a crowd's posts too, and is first in line for the role
    refused_percent: int = 0  # of the combiner's recent reads
    origin_moves_ms: int = 0  # after this round's time, if a move has been announced

    @property
    def is_shared(self) -> bool:
        """Whether a combiner is serving several writers at once."""
        return bool(self.combiner) and self.crowd >= 3


class MirrorInfo(Struct, frozen=True, array_like=True, gc=False):
    """Tells followers that the store has a mirror, and how often to use it."""

    token: bytes
    pace_ms: int  # between the polls of the mirror by a machine with one share
    check_ms: int  # and between its reads of `head` meanwhile


class HeadHeader(Struct, frozen=True, array_like=True, gc=False):
    position: Position
    combining: CombinerInfo
    pace_ms: int  # between a machine's polls; 0 for a fleet that is too small to have been counted
    history_round: int  # the index's, so that a poll learns what to purge
    frames_bytes: int
    origins: Origins | None  # None in an older format, whose `head` is always read whole
    attached_bytes: int = 0  # the index's, so that a poll shows when upkeep may be due
    mirror: MirrorInfo | None = None
    sections_end: int = 0  # the offset of the second header; 0 if there are no sections

    def is_crowded(self, now: float, tuning: Tuning) -> bool:
        """A burst is under way, so work that can wait, should. `now` is by the bucket's clock."""
        return self.combining.crowd >= tuning.upkeep_crowd and abs(now - self.position.time) < tuning.inline_recent_s

    @property
    def frames_at(self) -> int:
        """The offset of the frames in the object. The index lies before them."""
        return self.position.log_bytes - self.frames_bytes - (self.origins[0] if self.origins else 0)

    def trailer(self, format: int = FORMAT_VERSION) -> bytes:
        """All but the position, which the last frame gives, and to which the checksum ties it.

        A poll meets no envelope, so the checksum covers the format too.
        """
        fields, seed = astuple(self)[1 : None if self.sections_end else -1], format
        if format == 2:
            fields, seed = (astuple(self.combining)[:6], *fields[1:5]), 0
        elif format == 3:
            fields = astuple(self.combining)[:9], *fields[1:]
        payload, at = pack(fields), self.position
        return payload + xxh3_64_digest(at.store_id + at.chain + payload, seed) + bytes([len(payload)])


class _Trailer(Struct, frozen=True, array_like=True, gc=False):
    combining: CombinerInfo
    pace_ms: int
    history_round: int
    frames_bytes: int
    origins: Origins
    attached_bytes: int
    mirror: MirrorInfo | None
    sections_end: int = 0


class Head(Struct, frozen=True):
    """One whole version of `head`."""

    position: Position
    combining: CombinerInfo
    frames: list[Frame]  # oldest first
    index: Index
    pace_ms: int = 0
    origins: Origins | None = None  # unless everything fits with these, the object is laid out afresh
    format: int = FORMAT_VERSION  # in which it was found
    mirror: MirrorInfo | None = None
    sections_end: int = 0
    sections: bytes = b""  # all from `HEADER_ROOM` to their checksum, if that was read

    @property
    def lacks_sections(self) -> bool:
        """Only a round's builder and a mirror need them."""
        return bool(self.sections_end) and not self.sections

    def without_sections(self) -> "Head":
        return replace(self, origins=None, sections_end=0, sections=b"") if self.sections_end else self

    @property
    def names_spares_ahead(self) -> bool:
        """Whether its rounds' spares are named for the round before. Until format 3, each writer chose."""
        return self.format >= 3 and self.index.waits_for_spares

    def header(self) -> HeadHeader:
        header = self._header(_front_bytes(pack(self.index)))
        return header if self.format == FORMAT_VERSION else replace(header, origins=None)

    def _header(self, front_bytes: int) -> HeadHeader:
        start = self.frames[0].start if self.frames else self.position.log_bytes
        highest = start - front_bytes - self.sections_end
        origins = self.origins if self.origins and self.origins[0] <= highest else (highest, highest)
        at, index = self.position, self.index
        layout = at.log_bytes - start, origins, index.attached_bytes
        return HeadHeader(
            at, self.combining, self.pace_ms, index.history_round, *layout, self.mirror, self.sections_end
        )

    def encode(self) -> bytes:
        """A copy of an older store must not pass for one that keeps this format's rules."""
        ids, index, format = (self.position.store_id, self.position.lineage), pack(self.index), max(3, self.format)
        header = self._header(_front_bytes(index))
        front, end = wrap(Kind.FRONT, *ids, pack(header), format), self.sections_end
        before = []
        if end:
            size = end - SECTIONS_CHECKSUM_BYTES  # exactly, so that no fault of theirs can shift the rest
            covered = (front.ljust(HEADER_ROOM, b"\0") + self.sections).ljust(size, b"\0")[:size]
            before = [covered, xxh3_64_digest(covered)]
        front += wrap(Kind.INDEX, *ids, index, format)
        frames = (each.data for each in self.frames)
        return b"".join([*before, front.ljust(header.frames_at - end, b"\0"), *frames, header.trailer(format)])

    @property
    def recovered_end(self) -> Position | None:
        """The old log's last position, if the last round is a recovery's."""
        if not (self.frames and self.frames[-1].is_reset):
            return None
        lineage = self.index.lineages[-1]
        return lineage.fork if lineage.cause == "recover" and lineage.commit == self.position.commit else None

    @property
    def is_opening(self) -> bool:
        """Whether a move, an upgrade or a recovery made its last round. Earlier ones may then have no spares here."""
        return bool(self.frames) and (self.index.opened_round == self.position.round or bool(self.recovered_end))

    @property
    def needs_end_mark(self) -> bool:
        """Whether it is a recovery's that counts only if the old log has taken no further round."""
        return self.recovered_end is not None and self.frames[-1].found_end_free

    def replay_bytes(self, after: SnapshotRef | None = None) -> int:
        """The log after that snapshot, or else the newest, attachments included."""
        after = after or self.index.snapshots[-1]
        return self.position.log_bytes - after.position.log_bytes + self.index.attached_bytes - after.attached_bytes

    def unsealed(self) -> list[Frame]:
        return [frame for frame in self.frames if frame.round > self.index.sealed_through]

    def segment_starts(self) -> dict[str, int]:
        """Where each segment's rounds begin in the log's bytes. It is only a hint."""
        at, starts = self.position.log_bytes - sum(frame.size for frame in self.unsealed()), {}
        for ref in reversed(self.index.segments):
            starts[ref.key] = at = at - (ref.size - ENVELOPE_BYTES)
        return starts

    def then(
        self, frame: Frame, index: Index, combining: CombinerInfo, tuning: Tuning, sections_end: int = 0
    ) -> "Head":
        """The head after one more round. Older rounds stay for as long as they fit above the origin.

        It has no sections, but leaves that room for them.
        """
        has_ended = self.combining.combiner and combining == CombinerInfo()
        if has_ended and self.header().frames_bytes > 8 * tuning.inline_min_bytes:  # the next racers all read it whole
            tuning = replace(tuning, inline_recent_s=0, inline_min_bytes=0)
        # A burst's rounds are large, and each is uploaded again. But where reads are scarce, followers are then late.
        is_burst = combining.crowd >= tuning.burst_crowd and not self._has_scarce_reads
        recent_s = tuning.inline_recent_s / (3 if is_burst else 1) + self.pace_ms / 1000
        # Each move of the origin costs every follower a request. But a lone writer may upload `head` from far away.
        kept_bytes = tuning.inline_min_bytes * (2 if combining.combiner else 1)
        least_step = 2 * kept_bytes if combining.combiner else kept_bytes // 2
        is_put_off = bool(combining.combiner) and frame.time - self.position.time < _QUIET_S

        def is_needed(old: Frame) -> bool:
            is_recent = frame.time - old.time <= recent_s and frame.round - old.round <= recent_s * _MOST_ROUNDS_PER_S
            limit = tuning.inline_max_bytes if is_recent else kept_bytes
            return old.round > index.sealed_through or frame.log_bytes - old.start <= limit

        uncollected = [old for old in self.frames if old.round > min(index.history_round, index.sealed_through)]
        *_, oldest = frame, *takewhile(is_needed, reversed(uncollected))
        front_bytes = sections_end + _front_bytes(pack(index))
        highest = oldest.start - front_bytes - kept_bytes // 32  # which leaves the index room to grow
        step = max(least_step, (frame.log_bytes - oldest.start) * 3 // 4)
        if combining.combiner and not is_burst:  # at a slow pace, most polls would otherwise meet a move
            spaced = (frame.log_bytes - oldest.start) * _POLLS_A_MOVE * self.pace_ms / 1000 / (recent_s or math.inf)
            step = max(step, min(int(spaced), tuning.inline_max_bytes // 2))
        origin, next_origin = self.origins or (frame.log_bytes, 0)
        is_due = highest >= next_origin + least_step * is_put_off or self.combining.origin_moves_ms > 0
        is_bloated = frame.log_bytes - (self.frames or [frame])[0].start > 2 * tuning.inline_max_bytes
        gives_notice = self._has_scarce_reads and bool(combining.combiner) and not is_bloated
        if gives_notice and highest >= next_origin + step // 2 and not self.combining.origin_moves_ms:
            next_origin = highest  # one move then drops a whole peak, or the room that sections have left
        has_zeros = sections_end < self.sections_end and not (gives_notice and sections_end)
        notice_ms = 0
        if origin > oldest.start - front_bytes or has_zeros:
            origin, next_origin = highest, highest + step
        elif is_due and gives_notice and (left_ms := self._notice_left_ms(frame.time)):
            notice_ms = left_ms
        elif is_due and highest >= next_origin:
            # Rounds are sealed in batches. Two moves in a row would lose every follower, so a busy log makes one.
            is_busy = combining.combiner and frame.log_bytes - oldest.start > kept_bytes
            later = highest + step if is_busy else max(highest, next_origin + step)
            origin, next_origin = (next_origin, later) if least_step else (highest, highest)
        frames = [*(old for old in uncollected if old.start >= origin + front_bytes), frame]
        at, combining = frame.position(self.position.store_id), replace(combining, origin_moves_ms=notice_ms)
        return Head(
            at, combining, frames, index, self.pace_ms, (origin, next_origin), FORMAT_VERSION, self.mirror, sections_end
        )

    @property
    def _has_scarce_reads(self) -> bool:
        return is_tight(self.pace_ms) and not self.mirror

    def _notice_left_ms(self, time: float) -> int:
        """Of a move that is due. Unannounced, it would double a whole fleet's reads for one poll."""
        if left_ms := self.combining.origin_moves_ms:
            return max(0, left_ms - max(1, round(1000 * (time - self.position.time))))
        return _NOTICE_MS

    def delay_s(self, stored_at: float) -> float:
        """How long after its round's time it was stored, given that date in whole seconds; 0 if it was by `made_by`."""
        stored_by = int(stored_at) + 1
        is_in_time = not self.frames or stored_by <= self.frames[-1].made_by < math.inf
        return 0.0 if is_in_time else max(0.0, stored_by - self.position.time)

    def then_noting(
        self,
        id: bytes,
        note: Note,
        index: Index,
        time: float,
        tuning: Tuning,
        made_by: float = math.inf,
        previous_delay_s: float = 0.0,
        added: Writes | None = None,
        digest_error: int = 0,
    ) -> "Head":
        """The head after the commit of a move or an upgrade. Any records that are `added` must be new, in order."""
        index = replace(index, waits_for_spares=True, opened_round=self.position.round + 1)
        digest = digest_bytes(int.from_bytes(self.position.digest) + digest_error)
        draft = Draft(self.position.lineage, self.position.commit, digest)
        draft.decide(id, Verdict.COMMITTED, note)
        if added:
            draft.changes = Changes(added.keys, added.values, [draft.commit] * len(added.keys))
            records = zip(added.keys, added.values, strict=True)
            hashes = (record_hash(key, value, draft.commit) for key, value in records if value)
            draft.digest = digest_bytes(int.from_bytes(draft.digest) + sum(hashes))
        frame = draft.frame(self.position, time, made_by, previous_delay_s)
        head = replace(self.without_sections(), mirror=None)  # its token is the old home's
        return head.then(frame, index, CombinerInfo(), tuning)


def first_head(start: Position, home: Home | None = None) -> Head:
    index = Index([Lineage(start.lineage, None, "init")], [SnapshotRef("", start, 0)], [], 0, 0, home=home)
    return Head(start, CombinerInfo(), [], index)


def _front_bytes(packed_index: bytes) -> int:
    return HEADER_ROOM + ENVELOPE_BYTES + len(packed_index)


class HeadBytes:
    """A range of one version of `head`, from its start or its `sections_end`, decoded only as far as it is needed."""

    def __init__(self, data: bytes, start: int = 0) -> None:
        self._front = unwrap_first(Kind.FRONT, data := data if start else plain_head(data))
        self._data, self._before = data, b""
        if self._front.version == FORMAT_VERSION:
            self.header = unpack(self._front.payload, HeadHeader)
        elif self._front.version > 1:
            self.header = replace(unpack(self._front.payload, HeadHeader), origins=None)
        else:
            from bucketlog.protocol.format_1 import old_position

            self.header = HeadHeader(old_position(self._front.payload), CombinerInfo(), 0, 0, 0, None)
        if start not in (0, end := self.header.sections_end):
            raise Corrupt("head's sections end elsewhere")
        if end and not start:
            self._before, self._data = data[:end], data[end:]

    def whole(self) -> Head:
        header, position, index_at = self.header, self.header.position, ENVELOPE_BYTES + len(self._front.payload)
        if (format := self._front.version) == 1:
            from bucketlog.protocol.format_1 import old_contents

            head = Head(position, CombinerInfo(), *old_contents(self._front.payload, self._data[index_at:]), format=1)
            self.header = head.header()
        else:
            index, frames = self._contents(index_at)
            rest = header.pace_ms, header.origins, format, header.mirror, header.sections_end, self._sections()
            head = Head(position, header.combining, frames, index, *rest)
        first_inline = head.frames[0].round if head.frames else position.round + 1
        is_last = not head.frames or head.frames[-1].position(position.store_id) == position
        if not (head.index.snapshots and is_last and head.index.history_round == self.header.history_round):
            raise Corrupt("head's header, rounds and index do not agree")
        if first_inline > head.index.sealed_through + 1:
            raise Corrupt("head lacks rounds that no segment holds")
        return head

    def without_frames(self) -> Head:
        """Enough to tell what upkeep is due, and for nothing else."""
        index = unwrap_first(Kind.INDEX, self._data[ENVELOPE_BYTES + len(self._front.payload) :])
        return Head(self.header.position, self.header.combining, [], _readable(index.payload))

    def _sections(self) -> bytes:
        before, end = self._before, -SECTIONS_CHECKSUM_BYTES
        if before and xxh3_64_digest(memoryview(before)[:end]) != before[end:]:
            raise Corrupt("head's sections fail their checksum")
        if before and unwrap_first(Kind.FRONT, self._data) != self._front:
            raise Corrupt("head's two headers differ")
        return before[HEADER_ROOM:end]

    def _contents(self, index_at: int) -> tuple[Index, list[Frame]]:
        data, stored = self._data, unpack(self._front.payload, HeadHeader)
        end = (start := stored.frames_at - stored.sections_end) + stored.frames_bytes
        index = unwrap_first(Kind.INDEX, data[index_at:start])
        padding = data[index_at + ENVELOPE_BYTES + len(index.payload) : start]
        if index.store_id != self.header.position.store_id or padding.strip(b"\0"):
            raise Corrupt("head has stray bytes before its rounds")
        if data[end:] != stored.trailer(self._front.version):
            raise Corrupt("head's trailer is not that of its header")
        return _readable(index.payload), decode_frames(data[start:end]) if end > start else []


def _readable(packed: bytes) -> Index:
    require_readable((index := unpack(packed, Index)).features.to_read)
    return index


class Tail:
    """One version of `head`, from some offset to its end. What it says is only a hint until `after` has checked it."""

    def __init__(self, data: bytes, object_size: int) -> None:
        if not data or (end := len(data) - _TRAILER_END - data[-1]) < 0:
            raise Corrupt("head's trailer is cut short")
        self._data, self._start, self._end = data, object_size - len(data), end
        self.said = unpack(data[end:-_TRAILER_END], _Trailer)

    def offset_of(self, held: Position) -> int:
        """Where the rounds after that position begin. Raises `Corrupt` if they are not in the object."""
        frames_bytes, (origin, _) = self.said.frames_bytes, self.said.origins
        if not 0 <= self._start + self._end - (offset := held.log_bytes - origin) <= frames_bytes or offset <= 0:
            raise Corrupt("head does not hold the rounds that the copy lacks")
        return offset

    def after(self, held: Position) -> tuple[HeadHeader, list[Frame]] | None:
        """None if the rounds after `held` begin before these bytes do."""
        if (at := self.offset_of(held) - self._start) < 0:
            return None
        frames = continuation(held, self._data[at : self._end])
        header = HeadHeader(frames[-1].position(held.store_id) if frames else held, *astuple(self.said))
        if header.trailer() != self._data[self._end :]:
            raise Corrupt("head's trailer fails its checksum")
        return header, frames


def past_sections(data: bytes, object_size: int) -> tuple[bytes, int]:
    """From `head`'s last bytes: all that follows its sections, and where. Raises `Corrupt` unless they hold that."""
    start, end = object_size - len(data), Tail(data, object_size).said.sections_end
    if not 0 < end >= start:
        raise Corrupt("these bytes of head do not reach back to its sections")
    HeadBytes(rest := data[end - start :], end)
    return rest, end


def continuation(held: Position, log: bytes) -> list[Frame]:
    """The frames in these bytes. Raises `Corrupt` unless they can simply be applied to a copy at that position."""
    frames = decode_frames(log) if log else []
    if frames and (not frames[0].follows(held) or any(frame.needs_snapshot for frame in frames)):
        raise Corrupt("the rounds do not simply follow the copy's")
    return frames
