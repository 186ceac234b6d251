"""The bytes of a section of `head`, and what a follower may conclude from its leading part. There is no I/O here.

A section is a header and one entry for each recent round, newest first. An entry names the chain of the round before,
and its checksum covers the section's id and its own round's chain. So the header vouches for the newest entry, each
entry for the next, and the last that a follower needs must name the chain that it holds.

An entry depends only on its frame and its scope. So anyone can check one, and a follower needs only its position.
Nothing is concluded from an absence, and a section never shows that a log has forked: only all of `head` does.
"""

import enum
import struct
from collections.abc import Iterator, Mapping, Sequence
from itertools import repeat
from operator import itemgetter
from typing import Final, NamedTuple, cast

from msgspec import Struct
from xxhash import xxh3_64_digest, xxh32_digest

from bucketlog.errors import Corrupt, Error
from bucketlog.protocol.channels import Channels
from bucketlog.protocol.encoding import (
    ENVELOPE_BYTES,
    FORMAT_VERSION,
    Kind,
    compress,
    expand,
    pack,
    unpack,
    unwrap_first,
)
from bucketlog.protocol.frames import Frame, Note, attachment_writes
from bucketlog.protocol.head import HEADER_ROOM, HeadHeader
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Changes

RECENT_KEYS: Final = b"all keys"  # the id of the section that has a hash of every changed key
LABEL_BYTES: Final = 96  # before each header, for a mirror's copier: 18 ids of four bytes, and the rest of a label
MARK_BYTES: Final = 8  # of a chain
_CHECKSUM_BYTES: Final = 8
_HASH_BYTES: Final = 3
_FIELDS: Final = struct.Struct("<8sQIIIIQH")  # those of `SectionHeader`, with the size of the front
SECTION_HEADER_ROOM: Final = _CHECKSUM_BYTES + _FIELDS.size + HEADER_ROOM - ENVELOPE_BYTES
_SIZE_AT: Final = _CHECKSUM_BYTES + MARK_BYTES  # in an entry
_LONG: Final = 255  # as an entry's size: four more bytes give it
_LEAST_COMPRESSED_BYTES: Final = 200
_COMPRESSED: Final = b"\x28"  # zstd's first byte
_ROW_BYTES: Final = 21  # at most, in the directory


class Attached(Struct, frozen=True, array_like=True, gc=False):
    commit: int
    key: str  # of the object
    outline: AttachmentOutline | None


class _Body(Struct, frozen=True, array_like=True, gc=False):
    """What an entry says of its round, unless that left the section alone."""


class Listed(_Body, frozen=True, tag=0):
    commit: int  # the round's last
    changes: Changes  # only the scope's
    attached: list[Attached]  # each may hold others' keys too

    def all_changes(self, payloads: Mapping[str, bytes]) -> Changes:
        """Everything to apply, in order. `payloads` has each attachment's, or `NO_WRITES` to pass it over."""
        rows: list[tuple[bytes, bytes | None, int]] = []
        for attached in self.attached:
            writes = attachment_writes(payloads[attached.key])
            rows += zip(writes.keys, writes.values, repeat(attached.commit))
        return _columns([*rows, *_rows(self.changes)]) if rows else self.changes


class InFrame(_Body, frozen=True, tag=1):
    """The changes are too large to repeat. Byte n of the log is byte n - origin of `head`, for as long as it stays."""

    start: int  # in the log's bytes
    size: int


class Hashed(_Body, frozen=True, tag=2):
    """An entry of the recent keys."""

    start: int
    size: int
    hashes: bytes
    attached: list[Attached]

    def may_change(self, key: bytes) -> bool:
        return key_hash(key) in self.hashes or self.may_attach(key)

    def may_attach(self, key: bytes) -> bool:
        return any(key >= SYSTEM or not each.outline or each.outline.keys.may_hold(key) for each in self.attached)


class _Reset(_Body, frozen=True, tag=3):
    pass


class ThinRound(Struct, frozen=True, gc=False):
    """What one section says of one round. It says nothing of any id, or of any key outside that section."""

    round: int
    mark: bytes  # the start of its chain
    previous: bytes  # and of the chain before
    body: Listed | InFrame | Hashed | None  # None if it changed nothing there

    def is_of(self, frame: Frame) -> bool:
        return frame.round == self.round and frame.chain.startswith(self.mark)


class SectionHeader(NamedTuple):
    id: bytes
    channel_bytes: int  # of all its entries since it was begun, which is only a hint
    size: int  # of those that it has
    rounds: int  # and their number
    moved_to: int  # the offset of its header, if it is no longer here
    keys_at: int  # hints that save a request: the offset of the recent keys,
    keys_bytes: int  # and their `channel_bytes`
    head: HeadHeader

    def encode(self, packed_head: bytes) -> bytes:
        covered = _FIELDS.pack(*self[:-1], len(packed_head)) + packed_head
        return xxh3_64_digest(covered, FORMAT_VERSION) + covered


class Row(Struct, frozen=True, array_like=True, gc=False):
    """A section in the directory."""

    id: bytes
    offset: int  # of its header
    bytes_per_s: int  # lately


# What a reading comes to


class Verified(NamedTuple):
    """One thin round for each after the held position, oldest first, up to `header.head.position`."""

    header: SectionHeader
    rounds: list[ThinRound]
    used_bytes: int  # what the request needed to ask for


class Gap(NamedTuple):
    """The section does not reach back so far. These rounds end at its position, and do not continue the copy."""

    header: SectionHeader
    rounds: list[ThinRound]


class Short(NamedTuple):
    """Ask again from the same offset. This length would have been enough, and the section may have grown since."""

    length: int
    header: SectionHeader | None = None  # if that much had come


class Moved(NamedTuple):
    offset: int
    length: int = 0  # as in `Short`, if that is known


class Lacking(enum.Enum):
    SECTION = enum.auto()  # these bytes are not its, or are damaged: try the directory, and then the ordinary path
    HEAD = enum.auto()  # a lower round, another log or a reset: only all of `head` can say what follows


Reading = Verified | Gap | Short | Moved | Lacking


def read_section(data: bytes, id: bytes, held: Position, held_bytes: int | None = None) -> Reading:
    """`data` was read at the section's offset. `held_bytes` is its `channel_bytes` at `held`, if that is known."""
    if (found := _header_in(data, id)) is None or isinstance(found, Short):
        return found or Lacking.SECTION
    (header, start), rounds = found, list[ThinRound]()
    at = header.head.position
    if header.moved_to:
        return Moved(header.moved_to, 0 if held_bytes is None else start + header.channel_bytes - held_bytes)
    if (at.store_id, at.lineage) != (held.store_id, held.lineage) or at.round < held.round:
        return Lacking.HEAD
    count, end, mark = min(header.rounds, at.round - held.round), start, at.chain[:MARK_BYTES]
    try:
        for previous, packed, size in entries_in(memoryview(data)[start:], id, mark, count):
            body = unpack(plain(packed), cast(type[Listed], Listed | InFrame | Hashed | _Reset)) if packed else None
            if isinstance(body, _Reset):
                return Lacking.HEAD
            rounds.append(ThinRound(at.round - len(rounds), mark, previous, body))
            mark, end = previous, end + size
    except Corrupt:
        return Lacking.SECTION
    hinted, whole = start + header.channel_bytes - (held_bytes or 0), start + header.size
    if len(rounds) < count and len(data) >= whole:
        return Lacking.SECTION
    if held.round + count < at.round:
        return Gap(header, rounds[::-1])
    if len(rounds) < count:
        return Short(hinted if len(data) < hinted < whole else whole, header)
    return Verified(header, rounds[::-1], end) if held.chain.startswith(mark) else Lacking.HEAD


def _header_in(data: bytes, id: bytes) -> tuple[SectionHeader, int] | Short | None:
    """With the offset of its entries."""
    if len(data) < (front_at := _CHECKSUM_BYTES + _FIELDS.size):
        return None
    found_id, *fields, front_bytes = _FIELDS.unpack_from(data, _CHECKSUM_BYTES)
    if found_id != id or (end := front_at + front_bytes) > SECTION_HEADER_ROOM:
        return None
    if len(data) < end:
        return Short(SECTION_HEADER_ROOM)
    if xxh3_64_digest(data[_CHECKSUM_BYTES:end], FORMAT_VERSION) != data[:_CHECKSUM_BYTES]:
        return None
    return SectionHeader._make([id, *fields, unpack(data[front_at:end], HeadHeader)]), end


def stored_section(data: bytes, id: bytes) -> tuple[SectionHeader, bytes]:
    """Its header and its entries, which are yet to be checked."""
    if (found := _header_in(data, id)) is None or isinstance(found, Short):
        raise Corrupt("a section's header fails its checksum")
    header, start = found
    return header, data[start : start + header.size]


def entries_in(data: bytes | memoryview, id: bytes, mark: bytes, count: int) -> Iterator[tuple[bytes, bytes, int]]:
    """Each one's previous mark, body and whole size, from the round with that mark back. It stops at one cut short."""
    at = 0
    for _ in range(count):
        if (body_at := at + _SIZE_AT + 1) > len(data):
            return
        if (size := data[body_at - 1]) == _LONG:
            size, body_at = int.from_bytes(data[body_at : body_at + 4], "little"), body_at + 4
        if (end := body_at + size) > len(data):
            return
        covered = bytes(data[at + _CHECKSUM_BYTES : end])
        if xxh3_64_digest(id + mark + covered) != data[at : at + _CHECKSUM_BYTES]:
            raise Corrupt("an entry of a section fails its checksum")
        mark = covered[:MARK_BYTES]
        yield mark, covered[len(covered) - size :], end - at
        at = end


def directory_bytes(sections: int) -> int:
    """The most that the directory of so many takes, from `HEADER_ROOM` on. The recent keys count as one."""
    return ENVELOPE_BYTES + 3 + _ROW_BYTES * sections


def read_directory(data: bytes) -> dict[bytes, Row]:
    """By id, from the bytes at `HEADER_ROOM`. It is only a hint, and is empty if they are anything else."""
    try:
        return {row.id: row for row in unpack(unwrap_first(Kind.DIRECTORY, data).payload, list[Row])}
    except Error:
        return {}


def joined(readings: Sequence[Verified]) -> tuple[HeadHeader, list[ThinRound]] | None:
    """Several scopes' readings from one position, as far as all have reached. None if they are of different logs."""
    slowest = min(readings, key=lambda reading: len(reading.rounds))
    rounds = []
    for alike in zip(*(reading.rounds for reading in readings), strict=False):
        if any(each.mark != alike[0].mark for each in alike):
            return None
        bodies = [each.body for each in alike if each.body]
        body = next((each for each in bodies if not isinstance(each, Listed)), None) or _merged(bodies)
        rounds.append(ThinRound(alike[0].round, alike[0].mark, alike[0].previous, body))
    return slowest.header.head, rounds


def _merged(bodies: Sequence[object]) -> Listed | None:
    if len(listed := cast(Sequence[Listed], bodies)) < 2:
        return listed[0] if listed else None
    values = {(key, version): value for body in listed for key, value, version in _rows(body.changes)}
    attached = {each.commit: each for body in listed for each in body.attached}
    changes = _columns([(key, value, version) for (key, version), value in values.items()])
    return Listed(listed[0].commit, changes, [attached[commit] for commit in sorted(attached)])


def rounds_to_fetch(
    key: bytes, recent: Sequence[ThinRound], after: Position, through: Position
) -> list[ThinRound] | None:
    """Those between the two that may have changed the key, oldest first. None unless `recent` speaks for them all.

    `recent` are consecutive rounds of the recent keys, from any readings. They may reach further at either end.
    """
    first = after.round + 1 - (recent[0].round if recent else 0)
    end = first + through.round - after.round
    span, mark, suspects = recent[max(0, first) : max(0, end)], after.chain[:MARK_BYTES], []
    for each in span:
        if each.previous != mark or not isinstance(each.body, Hashed):
            return None
        mark = each.mark
        if each.body.may_change(key):
            suspects.append(each)
    return suspects if through.chain.startswith(mark) else None


# Writing


def key_hash(key: bytes) -> bytes:
    return xxh32_digest(key)[:_HASH_BYTES]


def bodies_of(frame: Frame, channels: Channels, most_bytes: int, changes: Changes | None = None) -> list[bytes]:
    """For each scope, and then for the recent keys. `changes` are the frame's own, if they are at hand."""
    if frame.is_reset:
        return [pack(_Reset())] * (len(channels.scopes) + 1)
    changes = changes or frame.inline_changes()
    keys, values, versions = changes.keys, changes.values, changes.versions
    attached = _attached_in(frame)
    most_bytes = max(most_bytes, frame.expanded_bytes // 4)  # or every laptop would fetch all of a crowd's round
    bodies, packed = [], dict[tuple[int, ...], bytes]()  # a shared prefix gives many scopes the same
    for scope, places in zip(channels.scopes, channels.route(keys), strict=True):
        reaching = [each for each in attached if scope.is_reached_by(each.outline)] if attached else attached
        if not (places or reaching):
            bodies.append(b"")
            continue
        if (body := packed.get(what := (*places, *[-each.commit for each in reaching]))) is None:
            own = Changes([keys[at] for at in places], [values[at] for at in places], [versions[at] for at in places])
            if len(body := pack(Listed(frame.commit, own, reaching))) > most_bytes:
                body = pack(InFrame(frame.start, frame.size))
            packed[what] = body = min(body, compress(body), key=len) if len(body) >= _LEAST_COMPRESSED_BYTES else body
        bodies.append(body)
    hashes = b"".join([key_hash(key) for key in dict.fromkeys(keys)])
    return [*bodies, pack(Hashed(frame.start, frame.size, hashes, attached))]


def listed_in(frame: Frame) -> Listed:
    """What it would say to a section of every key."""
    return Listed(frame.commit, frame.inline_changes(), _attached_in(frame))


def _attached_in(frame: Frame) -> list[Attached]:
    notes: list[tuple[int, Note]] = frame.commit_notes() if frame.has_attachments else []
    return [Attached(commit, note.attachment, note.outline) for commit, note in notes if note.attachment]


def plain(body: bytes) -> bytes:
    return expand(body) if body.startswith(_COMPRESSED) else body


def entry_of(id: bytes, frame: Frame, body: bytes) -> bytes:
    size = len(body).to_bytes() if len(body) < _LONG else struct.pack("<BI", _LONG, len(body))
    covered = frame.previous[:MARK_BYTES] + size + body
    return xxh3_64_digest(id + frame.chain[:MARK_BYTES] + covered) + covered


def _rows(changes: Changes) -> Iterator[tuple[bytes, bytes | None, int]]:
    return zip(changes.keys, changes.values, changes.versions, strict=True)


def _columns(rows: list[tuple[bytes, bytes | None, int]]) -> Changes:
    """In the order of their commits, and otherwise as they come."""
    rows.sort(key=itemgetter(2))
    return Changes([row[0] for row in rows], [row[1] for row in rows], [row[2] for row in rows])
