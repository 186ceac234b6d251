"""A segment is an immutable copy of consecutive frames."""

from collections.abc import Sequence

from msgspec import Struct

from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, compress, expand, pack, unpack, unwrap, wrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.outlines import Outline, SegmentOutline
from bucketlog.protocol.records import SYSTEM


class SegmentRef(Struct, frozen=True, array_like=True, gc=False):
    key: str
    first_round: int
    last_round: int
    last_commit: int
    last_chain: bytes
    last_time: float
    size: int
    oldest_attachment: int | None  # the lowest round in the names of the attachments that it refers to


def encode_segment(key: str, store_id: bytes, frames: Sequence[Frame]) -> tuple[SegmentRef, bytes]:
    last = frames[-1]
    data = wrap(Kind.SEGMENT, store_id, last.lineage, b"".join(frame.data for frame in frames))
    ref = SegmentRef(
        key, frames[0].round, last.round, last.commit, last.chain, last.time, len(data), oldest_attachment(frames)
    )
    return ref, data


def decode_segment(ref: SegmentRef, store_id: bytes, data: bytes) -> list[Frame]:
    return decode_run(ref.first_round, ref.last_chain, unwrap(Kind.SEGMENT, store_id, data))


def decode_run(first_round: int, last_chain: bytes, data: bytes) -> list[Frame]:
    """Frames of a segment. The last one's chain vouches for them all."""
    frames = decode_frames(data)
    if frames[0].round != first_round or frames[-1].chain != last_chain:
        raise Corrupt("the segment is not the one that head refers to")
    return frames


def encode_outline(ref: SegmentRef, store_id: bytes, frames: Sequence[Frame]) -> bytes:
    keys, authors, others = set[bytes](), set[str](), []
    for frame in frames:
        keys.update(frame.inline_changes().keys)
        for _, note in frame.commit_notes():
            authors.add(note.author)
            if note.attachment or frame.is_reset:
                others.append(note.outline.keys if note.outline else Outline([b""]))
    own = Outline.of(sorted(key for key in keys if key < SYSTEM), most_prefixes=256, most_filtered=len(keys))
    outline = SegmentOutline(ref.key, sorted(authors), [own, *others])
    return wrap(Kind.OUTLINE, store_id, frames[-1].lineage, compress(pack(outline)))


def decode_outline(ref: SegmentRef, store_id: bytes, data: bytes) -> SegmentOutline:
    outline = unpack(expand(unwrap(Kind.OUTLINE, store_id, data)), SegmentOutline)
    if outline.segment != ref.key:
        raise Corrupt("the outline is of another segment")
    return outline


def oldest_attachment(frames: Sequence[Frame]) -> int | None:
    return min((names.round_of(key) or 0 for frame in frames for key in frame.attachment_keys()), default=None)
