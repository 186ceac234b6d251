"""One read of `head`: what to ask for, and what the reply requires of the local copy. There is no I/O here.

Promises 3 and 5 say that a checkout shows a prefix of the log, and is called current only on evidence. So:

1. The read begins by noting what the copy holds. Other processes may advance the copy afterwards, but a reply is
   compared only with what was known before its request left: an honest bucket cannot be behind that.
2. A 304 confirms only the position whose ETag was sent. Any other reply counts only as far as its checksums hold.
3. Rounds are applied only if they chain from the held position to the reply's own. Those that a short reply lacks
   may come from any later version of `head`, since each is named by the hash in the one after it. Anything else
   takes all of `head`, whose index says whether to replay segments or to restore.

A failed request has no step here. It leaves the copy, and the time of its last confirmation, as they were.
"""

import enum
from contextlib import suppress

from msgspec import Struct

from bucketlog.errors import Corrupt
from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame, whole_frames
from bucketlog.protocol.head import Head, HeadBytes, HeadHeader
from bucketlog.protocol.position import Position

_HEADER_SLACK_BYTES = 48  # a later header may be this much shorter or longer


class Step(enum.Enum):
    CONFIRM = enum.auto()  # the copy is current
    APPLY = enum.auto()  # the reply holds every round that the copy lacks
    FILL = enum.auto()  # `head` holds them, but too little of it was asked for
    REREAD = enum.auto()  # its index is needed, and was not asked for
    CATCH_UP = enum.auto()  # rounds must come from segments, or the copy from a snapshot
    RESTORE = enum.auto()  # there is no sound copy to add to


class Finding(Struct, frozen=True):
    step: Step
    header: HeadHeader
    frames: list[Frame]  # those after the held position that the reply has, oldest first
    head: Head | None  # if all of it was read and is needed


class HeadRead:
    """`held` is the copy's position, if it has one. `seen` is the newest that this process has heard of."""

    def __init__(
        self, store_id: bytes, held: Position | None, seen: Position | None, *, is_damaged: bool, wants_index: bool
    ) -> None:
        self._store_id = store_id
        self._held = held
        self._seen = seen
        self._must_restore = held is None or is_damaged
        self.is_whole = wants_index or self._must_restore

    def condition(self, held_etag: str, known_etag: str) -> str | None:
        """The ETag to send, if a 304 would tell all that is wanted. `known_etag` is of a head that is in memory."""
        needs_bytes = self.is_whole or self._seen is not None  # a process that has seen a head must keep up with it
        if self._must_restore or (needs_bytes and held_etag != known_etag):
            return None
        return held_etag or None

    def classify(self, body: bytes, object_size: int) -> Finding:
        """Raises `Corrupt` if the bytes are not a head's, and `Diverged` if the copy is no prefix of its log."""
        held, fetched = self._held, HeadBytes(body)
        header = fetched.header
        frames = fetched.newest_frames(held.round) if held else []
        is_enough = held is not None and leads_from(held, frames, header)
        head = fetched.whole() if self.is_whole or (len(body) == object_size and not is_enough) else None
        divergence.require_same_store(self._store_id, header.position)
        for earlier in held, self._seen:
            if earlier:
                divergence.require_not_ahead(earlier, header.position)
        if held is None or self._must_restore:
            return Finding(Step.RESTORE, header, frames, head)
        if not is_enough:
            is_inline = header.position.log_bytes - held.log_bytes <= header.frames_bytes
            is_inline &= header.position.lineage == held.lineage and not any(frame.is_reset for frame in frames)
            return Finding(Step.CATCH_UP if head else Step.FILL if is_inline else Step.REREAD, header, frames, head)
        if frames:
            divergence.require_follows(held, frames[0])
        return Finding(Step.APPLY if frames else Step.CONFIRM, header, frames, head)


class Gap:
    """The rounds between a copy and those in a short reply. Each round added to `head` moves them further back."""

    def __init__(self, held: Position, found: Finding, reply: bytes) -> None:
        self._held = held
        self._header = found.header
        self.frames = found.frames
        self.start = HeadBytes(reply).frames_at + sum(frame.size for frame in found.frames)  # where they last were

    @property
    def size(self) -> int:
        return self._header.position.log_bytes - self._held.log_bytes - sum(frame.size for frame in self.frames)

    @property
    def is_open(self) -> bool:
        return not self.frames or self.frames[0].round > self._held.round + 1

    def range(self, growth_bytes: int) -> tuple[int, int]:
        """The start and length to ask for, if `head` may have gained this much."""
        start = max(0, self.start - _HEADER_SLACK_BYTES)
        return start, self.start - start + self.size + growth_bytes + _HEADER_SLACK_BYTES

    def fill(self, data: bytes, start: int) -> bool:
        """Take what these bytes, from that offset of any `head`, hold of the gap. False if they hold nothing."""
        before, at = len(self.frames), -1
        while len(self.frames) == before and (at := data.find(self._next_chain(), at + 1)) >= 0:
            end = at
            with suppress(Corrupt):  # the hash is also in the frame after it, and the index follows the last
                for frame in whole_frames(data, at, len(data)):
                    if not self.is_open or frame.chain != self._next_chain():
                        break
                    self.frames, end = [frame, *self.frames], end + frame.size
                    self.start = start + end
        return len(self.frames) > before

    def finding(self) -> Finding:
        """Raises `Diverged` if the rounds do not follow from the copy."""
        if not leads_from(self._held, self.frames, self._header):
            return Finding(Step.REREAD, self._header, self.frames, None)
        divergence.require_follows(self._held, self.frames[0])
        return Finding(Step.APPLY, self._header, self.frames, None)

    def _next_chain(self) -> bytes:
        return self.frames[0].previous if self.frames else self._header.position.chain


def leads_from(held: Position, frames: list[Frame], header: HeadHeader) -> bool:
    """Whether these frames alone take a copy from `held` to that head."""
    if header.position.round <= held.round:
        return True
    return bool(frames) and frames[0].round == held.round + 1 and not any(frame.is_reset for frame in frames)
