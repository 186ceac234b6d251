"""Keeps the sections of `head` from round to round: what each holds, and where it lies. There is no I/O here.

A follower polls a fixed offset, so a section stays where it is while it fits. The frames lie behind all sections, and
each change of their total size costs every other follower a request, so that size changes in large steps.

No answer depends on any of this. A section that is misplaced, short or missing only sends its followers elsewhere.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Final, NamedTuple

from msgspec import Struct

from bucketlog.errors import Corrupt
from bucketlog.protocol.channels import Channels
from bucketlog.protocol.encoding import ENVELOPE_BYTES, Kind, pack, unpack, unwrap_first, wrap
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HEADER_ROOM, SECTIONS_CHECKSUM_BYTES, Head, HeadHeader
from bucketlog.protocol.index import Index
from bucketlog.protocol.records import Changes
from bucketlog.protocol.sections import (
    LABEL_BYTES,
    MARK_BYTES,
    RECENT_KEYS,
    SECTION_HEADER_ROOM,
    Row,
    SectionHeader,
    bodies_of,
    directory_bytes,
    entries_in,
    entry_of,
    plain,
    read_directory,
    stored_section,
)
from bucketlog.tuning import Tuning

_FRONT_BYTES: Final = LABEL_BYTES + SECTION_HEADER_ROOM  # of a section, and all that stays where one has left
_KEPT_POLLS: Final = 4
_LONGEST_KEEP_S: Final = 60.0
_MOST_ROUNDS_PER_S: Final = 32  # a faster log keeps fewer seconds
_TICKS: Final = 6  # in the time for which entries are kept
_MOST_FORMER_PLACES: Final = 8
_LATEST_S, _PEAK_S = 0.4, 2.5  # over which the present rate is taken, and for which a new room allows it to last
_OVERSIZED, _OVERSIZED_QUIET = 4, 0.25  # a room of so many times its need is a past peak's, and shrinks sooner
_NOTES_BYTES, _PLACE_BYTES = ENVELOPE_BYTES + 32 + 19 * (_TICKS + 3), 16 + 15 * _MOST_FORMER_PLACES  # at most

Tick = tuple[int, float]  # a round, and its time
FormerPlace = tuple[int, float]  # a header's offset, and until when it stays


class _Notes(Struct, frozen=True, array_like=True):
    """What only the next builder needs."""

    busy_at: float
    ticks: list[Tick]
    places: list[tuple[int, float, tuple[FormerPlace, ...]]]  # as in `_Section`, in the directory's order


class _Section(Struct, gc=False):
    id: bytes
    offset: int = 0  # of its header; 0 until it is placed
    room: int = 0  # for entries
    filled_at: float = 0.0  # when it last needed over half of that
    former: tuple[FormerPlace, ...] = ()
    entries: bytes = b""
    totals: tuple[int, ...] = (0,)  # its `channel_bytes` before each entry, oldest first, and then now
    need: int = 0  # the size of the entries that it should hold
    usual_per_s: float = 0.0  # of its bytes, in the time for which entries are kept

    def after(self, entry: bytes, needed_rounds: int, most_rounds: int) -> "_Section":
        totals = (*self.totals, self.totals[-1] + len(entry))[-most_rounds - 1 :]
        need = totals[-1] - totals[max(0, len(totals) - 1 - needed_rounds)]
        place = self.id, self.offset, self.room, self.filled_at, self.former
        return _Section(*place, entry + self.entries, totals, need)

    def bytes_in(self, rounds: int) -> int:
        """Its last so many, as far as it has them."""
        return self.totals[-1] - self.totals[max(0, len(self.totals) - 1 - rounds)]

    def trim(self) -> None:
        """Older entries stay as far as they fit, since zeros would cost as much."""
        self.totals = totals = self.totals[bisect_left(self.totals, self.totals[-1] - self.room) :]
        self.entries = self.entries[: totals[-1] - totals[0]]

    @property
    def end(self) -> int:
        return self.offset + SECTION_HEADER_ROOM + self.room

    def spans(self) -> Iterator[tuple[int, int]]:
        if self.offset:
            yield self.offset - LABEL_BYTES, self.end
        for offset, _ in self.former:
            yield offset - LABEL_BYTES, offset + SECTION_HEADER_ROOM


class Layout(NamedTuple):
    """The sections of one version of `head`. It never changes, so a swap that fails leaves nothing to undo."""

    sections: Sequence[_Section] = ()
    ticks: Sequence[Tick] = ()
    busy_at: float = 0.0
    sections_end: int = 0  # 0 if there are none

    @classmethod
    def inherited(cls, head: Head, channels: Channels, unchecked: Sequence[Frame], tuning: Tuning) -> "Layout":
        """Raises `Corrupt` unless its entries are sound, and are what `unchecked`, which are its last frames, give."""
        data, sections = bytes(HEADER_ROOM) + head.sections, []
        rows = read_directory(head.sections).values()
        notes = unpack(unwrap_first(Kind.PLACES, head.sections[directory_bytes(len(rows)) :]).payload, _Notes)
        bodies = [bodies_of(frame, channels, tuning.section_body_bytes) for frame in reversed(unchecked)]
        due = dict(zip(_ids(channels), zip(*bodies, strict=True), strict=False))
        for row, (room, *place) in zip(rows, notes.places, strict=False):
            header, entries = stored_section(data[row.offset : row.offset + SECTION_HEADER_ROOM + room], row.id)
            found = list(entries_in(entries, row.id, head.position.chain[:MARK_BYTES], header.rounds))
            if header.head.position != head.position or len(found) != header.rounds:
                raise Corrupt("a section does not end at head's round")
            pairs = zip((body for _, body, _ in found), due.get(row.id, ()), strict=False)
            if any(stored != body and plain(stored) != plain(body) for stored, body in pairs):  # zstd may vary
                raise Corrupt("a section does not say what its rounds do")
            totals = accumulate((size for *_, size in reversed(found)), initial=header.channel_bytes - header.size)
            sections.append(_Section(row.id, row.offset, room, *place, entries, tuple(totals)))  # type: ignore[arg-type,call-arg]
        return cls(sections, notes.ticks, notes.busy_at, head.sections_end)

    def then(
        self,
        frame: Frame,
        changes: Changes | None,
        channels: Channels,
        index: Index,
        pace_ms: int,
        is_busy: bool,
        tuning: Tuning,
        only_keys: bool = False,
        earlier: Sequence[Frame] = (),
    ) -> "Layout":
        """After one more round. A log that has been quiet for a while has none: everyone can afford all of it."""
        now = frame.time
        busy_at = now if is_busy else self.busy_at
        if not (channels.scopes and (is_busy or (self.sections and abs(now - busy_at) < tuning.section_quiet_s))):
            return Layout()
        keep_s = kept_s(pace_ms, tuning)
        ticks = _ticked(self.ticks, frame, keep_s)
        needed_rounds = min(frame.round + 1 - ticks[0][0], 1 + int(keep_s * _MOST_ROUNDS_PER_S))
        since_snapshots = frame.round - index.snapshots[-2:][0].position.round
        most_rounds, old = frame.round - index.history_round, {each.id: each for each in self.sections}
        bodies = bodies_of(frame, channels, tuning.section_body_bytes, changes)
        sections = [
            (old.get(id) or _Section(id)).after(
                entry_of(id, frame, body), since_snapshots if id == RECENT_KEYS else needed_rounds, most_rounds
            )
            for id, body in zip(_ids(channels), bodies, strict=True)
            if id == RECENT_KEYS or not only_keys
        ]
        for section in sections:
            section.usual_per_s = section.bytes_in(frame.round + 1 - ticks[0][0]) / max(1.0, now - ticks[0][1])
        end = _Placer(sections, now, _surge(sections, frame, earlier), tuning).place() + SECTIONS_CHECKSUM_BYTES
        for section in sections:
            section.trim()
        ample = min(end + end // 8, max(end, tuning.sections_most_bytes))
        is_kept = end <= self.sections_end <= ample + ample // 4
        return Layout(sections, ticks, busy_at, self.sections_end if is_kept else ample)

    def is_wasted(self, head: Head, tuning: Tuning) -> bool:
        """Whether they are large, and even the quietest is too much of the log for anyone to begin to follow it."""
        if self.sections_end < tuning.sections_most_bytes // 8 or len(self.sections) < 2:
            return False
        least_bytes, seconds = min(it.need for it in self.sections[:-1]), head.position.time - self.ticks[0][1]
        return least_bytes > tuning.narrow_share * _log_bytes_per_s(head, tuning) * max(1.0, seconds)

    def encode(self, header: HeadHeader) -> bytes:
        """For `Head.sections`."""
        data, packed = bytearray(self.sections_end), pack(header)
        ids = header.position.store_id, header.position.lineage

        def put(at: int, part: bytes) -> None:
            data[at : at + len(part)] = part

        rows = [Row(it.id, it.offset, int(it.usual_per_s)) for it in self.sections]
        notes = _Notes(self.busy_at, list(self.ticks), [(it.room, it.filled_at, it.former) for it in self.sections])
        put(HEADER_ROOM, wrap(Kind.DIRECTORY, *ids, pack(rows)))
        put(HEADER_ROOM + directory_bytes(len(rows)), wrap(Kind.PLACES, *ids, pack(notes)))
        rest = self.sections[-1].offset, self.sections[-1].totals[-1], header
        for each in self.sections:
            own = SectionHeader(each.id, each.totals[-1], len(each.entries), len(each.totals) - 1, 0, *rest)
            put(each.offset, own.encode(packed) + each.entries)
            for offset, _ in each.former:
                put(offset, SectionHeader(each.id, each.totals[-1], 0, 0, each.offset, *rest).encode(packed))
        return bytes(memoryview(data)[HEADER_ROOM:-SECTIONS_CHECKSUM_BYTES])


def kept_s(pace_ms: int, tuning: Tuning) -> float:
    """For how long a section has its entries, at least."""
    return min(_LONGEST_KEEP_S, max(tuning.section_keep_s, _KEPT_POLLS * pace_ms / 1000))


def is_busy(head: Head, tuning: Tuning) -> bool:
    """Whether the log comes so fast that some follower may soon do better with a section. A lone writer's never is."""
    return bool(head.combining.combiner) and _log_bytes_per_s(head, tuning) >= tuning.sections_from_bytes_per_s


def _log_bytes_per_s(head: Head, tuning: Tuning) -> float:
    since = head.position.time - tuning.inline_recent_s
    start = next((frame.start for frame in head.frames if frame.time >= since), head.position.log_bytes)
    return (head.position.log_bytes - start) / (tuning.inline_recent_s or 1)


def _surge(sections: Sequence[_Section], frame: Frame, earlier: Sequence[Frame]) -> float:
    """Their present rate, in times their usual one. One alone has too few commits to show it."""
    if since := next((it for it in reversed(earlier) if it.time <= frame.time - _LATEST_S), None):
        latest_per_s = sum(it.bytes_in(frame.round - since.round) for it in sections) / (frame.time - since.time)
        return latest_per_s / max(1.0, sum(it.usual_per_s for it in sections))
    return 1.0


def _ids(channels: Channels) -> list[bytes]:
    return [*(scope.id for scope in channels.scopes), RECENT_KEYS]


def _ticked(ticks: Sequence[Tick], frame: Frame, keep_s: float) -> Sequence[Tick]:
    """The first is the newest that is at least that old, if any is."""
    if not ticks or frame.time - ticks[-1][1] >= keep_s / _TICKS:
        ticks = [*ticks[-_TICKS - 2 :], (frame.round, frame.time)]
    return ticks[max(0, sum(time <= frame.time - keep_s for _, time in ticks) - 1) :]


class _Placer:
    """Gives one round's sections their rooms and offsets."""

    def __init__(self, sections: list[_Section], now: float, surge: float, tuning: Tuning) -> None:
        self._sections, self._now, self._tuning = sections, now, tuning
        self._coming_s = max(0.0, surge - 1) * _PEAK_S  # of its usual bytes, so that a peak moves a section once
        count = len(sections)
        self._start = HEADER_ROOM + directory_bytes(count) + _NOTES_BYTES + _PLACE_BYTES * count

    def place(self) -> int:
        """Gives where the last of them ends."""
        sections = self._sections
        for each in sections:
            if each.former:
                each.former = tuple(it for it in each.former if it[1] > self._now and self._is_clear(it[0]))
            if not self._is_clear(each.offset):  # the directory has grown
                each.offset = 0
        rooms = self._rooms()
        moving = [each for each, room in zip(sections, rooms, strict=True) if room > each.room or not each.offset]
        for each in moving:
            self._leave(each)
        for each, room in zip(sections, rooms, strict=True):
            each.room = room
        if moving:
            gaps = self._gaps()
            for each in moving:
                each.offset = _take(gaps, each.room)
        else:
            self._lower_last()
        end = max(each.end for each in sections)
        if moving and end + SECTIONS_CHECKSUM_BYTES > self._tuning.sections_most_bytes:
            gaps = [[self._start, end]]  # all are laid out afresh, since gaps have taken what was left
            for each in sections:
                each.offset, each.former = _take(gaps, each.room), ()
            end = sections[-1].end
        return max([end, *(offset + SECTION_HEADER_ROOM for each in sections for offset, _ in each.former)])

    def _is_clear(self, offset: int) -> bool:
        return offset - LABEL_BYTES >= self._start

    def _rooms(self) -> list[int]:
        tuning, rooms = self._tuning, []
        for each in self._sections:
            quiet_s = tuning.section_quiet_s * (_OVERSIZED_QUIET if each.room > _OVERSIZED * each.need else 1)
            is_refitted = not each.room or each.need > each.room or self._now > each.filled_at + quiet_s
            if is_refitted or 2 * each.need > each.room:
                each.filled_at = self._now
            fitting = each.need * 3 // 2 + int(self._coming_s * each.usual_per_s)
            room = max(tuning.section_least_bytes, fitting) if is_refitted else each.room
            rooms.append(room if each.need > each.room or not each.room else min(room, each.room))
        rooms[-1] = min(rooms[-1], tuning.sections_most_bytes // 8)  # the recent keys'
        budget = tuning.sections_most_bytes * 3 // 4 - self._start - _FRONT_BYTES * len(rooms)
        if sum(rooms) > budget:  # the largest lose their oldest entries, and do not move for a little more room
            level = _level(rooms, budget)
            olds = (each.room for each in self._sections)
            pairs = zip((min(room, level) for room in rooms), olds, strict=True)
            rooms = [room if 2 * room > 3 * old else min(room, old) for room, old in pairs]
        return rooms

    def _leave(self, section: _Section) -> None:
        if section.offset:
            place = section.offset, self._now + self._tuning.section_moved_s
            section.former, section.offset = (*section.former, place)[-_MOST_FORMER_PLACES:], 0

    def _lower_last(self) -> None:
        """Once a peak has passed, sections shrink where they lie, and the gaps between them are filled."""
        last = max(self._sections, key=lambda each: each.offset)
        is_sparse = 2 * (last.end - self._start) > 3 * sum(_FRONT_BYTES + each.room for each in self._sections)
        if is_sparse and (offset := _take(self._gaps(), last.room)) < last.offset:
            self._leave(last)
            last.offset = offset

    def _gaps(self) -> list[list[int]]:
        gaps, at = [], self._start
        for start, end in sorted(span for each in self._sections for span in each.spans()):
            if start - at > _FRONT_BYTES:
                gaps.append([at, start])
            at = end
        return [*gaps, [at, at]]


def _take(gaps: list[list[int]], room: int) -> int:
    """The offset for a header in the first gap that is large enough. The last has no end."""
    gap = next((gap for gap in gaps if gap[1] - gap[0] >= _FRONT_BYTES + room), gaps[-1])
    gap[0] += _FRONT_BYTES + room
    return gap[0] - room - SECTION_HEADER_ROOM


def _level(rooms: list[int], budget: int) -> int:
    """The size to which the largest must be cut, for all to fit."""
    for done, room in enumerate(sorted(rooms)):
        if room * (len(rooms) - done) > budget:
            return max(0, budget // (len(rooms) - done))
        budget -= room
    return max(rooms)
