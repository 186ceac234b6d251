"""A segment is an immutable copy of consecutive frames."""

from collections.abc import Sequence
from typing import Final

from msgspec import Struct
from xxhash import xxh3_64_digest

from bucketlog.errors import Corrupt
from bucketlog.protocol import files, names
from bucketlog.protocol.encoding import PAYLOAD_AT, Kind, compress, expand, pack, unpack, unwrap, wrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.outlines import Outline, SegmentOutline
from bucketlog.protocol.records import SYSTEM

_STAMPED: Final = b"\0"  # no compressed payload starts so
_STAMP_BYTES: Final = 8


class SegmentRef(Struct, frozen=True, array_like=True, gc=False):
    key: str
    first_round: int
    last_round: int
    last_commit: int
    last_chain: bytes
    last_time: float
    size: int
    oldest_attachment: int | None  # the lowest round in the names of the attachments that it refers to
    oldest_file: int | None = None  # and of the files that its notes list


def encode_segment(key: str, store_id: bytes, frames: Sequence[Frame]) -> tuple[SegmentRef, bytes]:
    last = frames[-1]
    data = wrap(Kind.SEGMENT, store_id, last.lineage, b"".join(frame.data for frame in frames))
    oldest_file = min((files.round_of(id) for frame in frames for id in frame.file_ids()), default=None)
    oldest = oldest_attachment(frames), oldest_file
    return SegmentRef(key, frames[0].round, last.round, last.commit, last.chain, last.time, len(data), *oldest), data


def decode_segment(ref: SegmentRef, store_id: bytes, data: bytes) -> list[Frame]:
    return decode_run(ref.first_round, ref.last_chain, unwrap(Kind.SEGMENT, store_id, data))


def decode_run(first_round: int, last_chain: bytes, data: bytes) -> list[Frame]:
    """Frames of a segment. The last one's chain vouches for them all."""
    frames = decode_frames(data)
    if frames[0].round != first_round or frames[-1].chain != last_chain:
        raise Corrupt("the segment is not the one that head refers to")
    return frames


def stamp(ref: SegmentRef, chain: bytes) -> bytes:
    """It shows by itself that a round of that very segment goes on from that chain."""
    return xxh3_64_digest(ref.key.encode() + chain)


def stamp_offset(ref: SegmentRef, round: int) -> int:
    """In the object of the segment's outline."""
    return PAYLOAD_AT + len(_STAMPED) + _STAMP_BYTES * (round - ref.first_round)


def encode_outline(ref: SegmentRef, store_id: bytes, frames: Sequence[Frame], *, only_stamps: bool = False) -> bytes:
    stamps = b"".join(stamp(ref, frame.previous) for frame in frames)
    outline = b"" if only_stamps else compress(pack(_outline_of(ref, frames)))
    return wrap(Kind.OUTLINE, store_id, frames[-1].lineage, _STAMPED + stamps + outline)


def _outline_of(ref: SegmentRef, frames: Sequence[Frame]) -> SegmentOutline:
    keys, authors, others = set[bytes](), set[str](), []
    for frame in frames:
        keys.update(frame.inline_changes().keys)
        for _, note in frame.commit_notes():
            authors.add(note.author)
            if note.attachment or frame.is_reset:
                others.append(note.outline.keys if note.outline else Outline([b""]))
    own = Outline.of(sorted(key for key in keys if key < SYSTEM), most_prefixes=256, most_filtered=len(keys))
    return SegmentOutline(ref.key, sorted(authors), [own, *others])


def decode_outline(ref: SegmentRef, store_id: bytes, data: bytes) -> SegmentOutline:
    """Raises `Corrupt` too if it has only stamps."""
    payload = unwrap(Kind.OUTLINE, store_id, data)
    start = stamp_offset(ref, ref.last_round + 1) - PAYLOAD_AT if payload.startswith(_STAMPED) else 0
    outline = unpack(expand(payload[start:]), SegmentOutline)
    if outline.segment != ref.key:
        raise Corrupt("the outline is of another segment")
    return outline


def oldest_attachment(frames: Sequence[Frame]) -> int | None:
    return min((names.round_of(key) or 0 for frame in frames for key in frame.attachment_keys()), default=None)
