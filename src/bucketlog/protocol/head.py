"""`head`, the one object that orders anything: a header, the newest frames (newest first), and the index.

Any leading range of it can be checked by itself, so a poll reads only as much as it lacks.
"""

from itertools import takewhile

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import ENVELOPE_BYTES, Kind, pack, unpack, unwrap, unwrap_first, wrap
from bucketlog.protocol.frames import Frame, require_chained, whole_frames
from bucketlog.protocol.index import Index, Lineage, SnapshotRef
from bucketlog.protocol.places import plain_head
from bucketlog.protocol.position import Position
from bucketlog.tuning import Tuning

# More than S3 allows. A faster log is followed through its segments, or each swap would upload hundreds of rounds.
_MOST_ROUNDS_PER_S = 16


class CombinerInfo(Struct, frozen=True, array_like=True, gc=False):
    """Tells writers how to reach the log. Safety never depends on it."""

    combiner: bytes = b""  # the process that is to make the next round, while all others post
    crowd: int = 0  # how many writers have been heard from lately
    holder: bytes = b""  # the process that has the combiner's role, and answers the bell even while none is named
    distance_ms: int = 0  # the holder's, from the bucket
    turn_ms: int = 0  # extra time for the next round: for a large write, or an overloaded combiner

    @property
    def is_first_release(self) -> bool:
        """A combiner of release 0.1.0 hears no bell, grants no turn, and passes over `Post.newer`."""
        return bool(self.combiner) and not self.holder


class HeadHeader(Struct, frozen=True, array_like=True, gc=False):
    position: Position
    combining: CombinerInfo
    poll_s: float
    frames_bytes: int
    history_round: int = 0  # the index's, so that a poll learns what to purge; 0 from an older writer

    def is_crowded(self, now: float, tuning: Tuning) -> bool:
        """A burst is under way, so work that can wait, should. `now` is by the bucket's clock."""
        return self.combining.crowd >= tuning.upkeep_crowd and abs(now - self.position.time) < tuning.inline_recent_s


class Head(Struct, frozen=True):
    """One whole version of `head`."""

    position: Position
    combining: CombinerInfo
    frames: list[Frame]  # oldest first
    index: Index

    def header(self) -> HeadHeader:
        frames_bytes = sum(frame.size for frame in self.frames)
        return HeadHeader(self.position, self.combining, self.index.poll_s, frames_bytes, self.index.history_round)

    def encode(self) -> bytes:
        ids = self.position.store_id, self.position.lineage
        frames = (frame.data for frame in reversed(self.frames))
        return b"".join(
            [wrap(Kind.FRONT, *ids, pack(self.header())), *frames, wrap(Kind.INDEX, *ids, pack(self.index))]
        )

    def replay_bytes(self) -> int:
        """What a join must replay after the newest snapshot, attachments included."""
        newest = self.index.snapshots[-1]
        return self.position.log_bytes - newest.position.log_bytes + self.index.attached_bytes - newest.attached_bytes

    def unsealed(self) -> list[Frame]:
        return [frame for frame in self.frames if frame.round > self.index.sealed_through]

    def then(self, frame: Frame, index: Index, combining: CombinerInfo, tuning: Tuning) -> "Head":
        """The head after one more round, without the frames that are collected, or sealed and no longer polled for."""

        def stays(old: Frame) -> bool:
            depth_bytes = frame.log_bytes - old.log_bytes + old.size
            recent_s = tuning.inline_recent_s + index.poll_s - 1
            is_recent = frame.time - old.time <= recent_s and frame.round - old.round <= recent_s * _MOST_ROUNDS_PER_S
            limit = tuning.inline_max_bytes if is_recent else tuning.inline_min_bytes
            return old.round > index.sealed_through or (depth_bytes <= limit and old.round > index.history_round)

        kept = list(takewhile(stays, reversed(self.frames)))
        return Head(frame.position(self.position.store_id), combining, [*reversed(kept), frame], index)


def first_head(start: Position) -> Head:
    index = Index([Lineage(start.lineage, None, "init")], [SnapshotRef("", start, 0)], [], 0, 0)
    return Head(start, CombinerInfo(), [], index)


class HeadBytes:
    """A leading range of one version of `head`, decoded only as far as it is needed."""

    def __init__(self, data: bytes) -> None:
        envelope = unwrap_first(Kind.FRONT, data := plain_head(data))
        self.header = unpack(envelope.payload, HeadHeader)
        self.frames_at = ENVELOPE_BYTES + len(envelope.payload)
        self._index_at = self.frames_at + self.header.frames_bytes
        self._data = data

    def newest_frames(self, after_round: int) -> list[Frame]:
        return newest_frames(self.header.position, self._data[self.frames_at : self._index_at], after_round)

    def whole(self) -> Head:
        position = self.header.position
        index = unpack(unwrap(Kind.INDEX, position.store_id, self._data[self._index_at :]), Index)
        head = Head(position, self.header.combining, self.newest_frames(0), index)
        first_inline = head.frames[0].round if head.frames else position.round + 1
        agrees = index.snapshots and self.header in (header := head.header(), replace(header, history_round=0))
        if not agrees or first_inline > index.sealed_through + 1:
            raise Corrupt("head's header, rounds and index do not agree")
        return head


def newest_frames(position: Position, data: bytes, after_round: int) -> list[Frame]:
    """As many of the frames after that round as `data` holds, oldest first. It has them newest first."""
    frames: list[Frame] = []
    if position.round > after_round:
        for frame in whole_frames(data, 0, len(data)):
            frames.append(frame)
            if frame.round <= after_round + 1:
                break
    if frames and frames[0].position(position.store_id) != position:
        raise Corrupt("head's newest round is not the one that its header names")
    frames.reverse()
    require_chained(frames)
    return frames
