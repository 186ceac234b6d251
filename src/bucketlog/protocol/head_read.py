"""One read of `head`: what to ask for, and what the reply requires of the local copy. There is no I/O here.

Promises 3 and 5 say that a checkout shows a prefix of the log, and is called current only on evidence. So:

1. The read begins by noting what the copy holds. Other processes may advance the copy afterwards, but a reply is
   compared only with what was known before its request left: an honest bucket cannot be behind that.
2. A 304 confirms only the position whose ETag was sent. Any other reply counts only as far as its checksums hold.
3. A reply from an offset counts only if its rounds chain from the held position to its trailer. Whatever else it may
   be proves nothing, and takes all of `head`, whose index says whether to replay segments or to restore.

A failed request has no step here. It leaves the copy, and the time of its last confirmation, as they were.
"""

import enum
from contextlib import suppress

from msgspec import Struct

from bucketlog.errors import Corrupt, Error
from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head, HeadBytes, HeadHeader, Origins, Tail
from bucketlog.protocol.position import Position

_MOST_OFFSETS = 3  # the origin, where it was to move, and where a trailer says that it is


class Step(enum.Enum):
    APPLY = enum.auto()  # the reply holds every round that the copy lacks, if it lacks any
    CATCH_UP = enum.auto()  # rounds must come from segments, or the copy from a snapshot
    RESTORE = enum.auto()  # there is no sound copy to add to


class Finding(Struct, frozen=True):
    step: Step
    header: HeadHeader
    frames: list[Frame]  # those after the held position that the reply has, oldest first
    head: Head | None  # if all of it was read


class HeadRead:
    """`held` is the copy's position, if it has one. `seen` is the newest that this process has heard of.

    `saved_round` is the newest that the checkout has saved, which its copy may lack.
    """

    def __init__(
        self, store_id: bytes, held: Position | None, seen: Position | None, *, is_damaged: bool, saved_round: int = 0
    ) -> None:
        self._saved_round = saved_round
        self._store_id = store_id
        self._held = held
        self._seen = seen
        self._is_damaged = is_damaged
        self._offsets: list[int] = []
        self._tries = 0

    def aim(self, origins: Origins | None) -> int | None:
        """The offset to ask from, if `head` had these origins when it was last heard of. None if there is none."""
        if self._held and origins and not self._is_damaged:
            self._offsets = [self._held.log_bytes - origin for origin in dict.fromkeys(origins)]
        return self.next_offset()

    def aim_by(self, front: bytes) -> int | None:
        """Like `aim`, after a glance at the start of `head`. That is only a hint, and confirms nothing."""
        with suppress(Error):
            header = HeadBytes(front).header
            if self._held and header.position.log_bytes - self._held.log_bytes <= header.frames_bytes:
                self._tries -= 1  # this offset takes the place of the last
                return self.aim(header.origins)
        return None

    def next_offset(self) -> int | None:
        """The offset to try after one that lay past the end, or past the rounds that are lacking."""
        self._tries += 1
        offset = self._offsets.pop(0) if self._offsets and self._tries <= _MOST_OFFSETS else 0
        return offset if offset > 0 else None

    def classify_tail(self, body: bytes, object_size: int) -> Finding | None:
        """None if it is of no use: ask from `next_offset`. Raises `Diverged` if the bucket has gone back."""
        try:
            if self._held and (found := (tail := Tail(body, object_size)).after(self._held)):
                self._require_not_behind(found[0].position)
                return Finding(Step.APPLY, *found, None)
            self._offsets = [tail.offset_of(self._held)] if self._held else []
        except Corrupt:  # as when the origin has moved, and the offset fell inside the trailer
            pass
        return None

    def classify_whole(self, body: bytes, start: int = 0) -> Finding:
        """Raises `Corrupt` if the bytes are not a head's, and `Diverged` if the copy is no prefix of its log."""
        held, head = self._held, (fetched := HeadBytes(body, start)).whole()
        self._require_not_behind(head.position)
        frames = [frame for frame in head.frames if held and frame.round > held.round]
        if held is None or self._is_damaged:
            return Finding(Step.RESTORE, fetched.header, frames, head)
        if held.round + len(frames) < head.position.round or any(frame.is_reset for frame in frames):
            return Finding(Step.CATCH_UP, fetched.header, frames, head)
        if frames:
            divergence.require_follows(held, frames[0])
        return Finding(Step.APPLY, fetched.header, frames, head)

    def _require_not_behind(self, position: Position) -> None:
        divergence.require_same_store(self._store_id, position)
        for earlier in self._held, self._seen:
            if earlier:
                divergence.require_not_ahead(earlier, position)
        if position.round < self._saved_round:
            raise divergence.lost_write()
