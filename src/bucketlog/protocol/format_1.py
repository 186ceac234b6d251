"""Decodes the `head` of format 1: a front envelope, frames with the newest first, and an index envelope.

Every other object of format 1 that is still read decodes as in later formats. Its posts are never read.
"""

from msgspec import Raw, Struct, json
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import Kind, unpack, unwrap
from bucketlog.protocol.frames import Frame, require_chained, whole_frames
from bucketlog.protocol.index import DEFAULT_HISTORY_S, Index, Lineage, SnapshotRef
from bucketlog.protocol.places import Home
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import SegmentRef

_HOME = "init at "  # and then JSON, in the first lineage's cause


class _Front(Struct, array_like=True):
    position: Position
    combining: Raw
    poll_s: float
    frames_bytes: int


class _Index(Struct, array_like=True):
    lineages: list[Lineage]
    snapshots: list[SnapshotRef]
    segments: list[SegmentRef]
    sealed_through: int
    floor: int
    poll_s: float = 1.0
    history_s: float = DEFAULT_HISTORY_S
    attached_bytes: int = 0
    collected: Position | None = None


def old_position(front: bytes) -> Position:
    return unpack(front, _Front).position


def old_contents(front: bytes, rest: bytes) -> tuple[list[Frame], Index]:
    """`front` is the first envelope's payload, and `rest` all that follows that envelope."""
    header = unpack(front, _Front)
    index = old_index(unwrap(Kind.INDEX, header.position.store_id, rest[header.frames_bytes :]))
    frames = list(whole_frames(rest, 0, header.frames_bytes))[::-1]
    if sum(frame.size for frame in frames) != header.frames_bytes:
        raise Corrupt("head's rounds are cut short")
    require_chained(frames)
    return frames, index


def old_index(payload: bytes) -> Index:
    old, home = unpack(payload, _Index), None
    if old.lineages and (first := old.lineages[0]).cause.startswith(_HOME):
        try:
            home = json.decode(first.cause.removeprefix(_HOME), type=Home)
        except ValueError as error:
            raise Corrupt(f"head's home is malformed: {error}") from error
        old.lineages[0] = replace(first, cause="init")
    stored = old.lineages, old.snapshots, old.segments, old.sealed_through, old.floor
    return Index(*stored, old.history_s, old.attached_bytes, old.collected, home)
