"""One read of `head`: what to ask for, and what the reply requires of the local copy. There is no I/O here.

Promises 3 and 5 say that a checkout shows a prefix of the log, and is called current only on evidence. So:

1. The read begins by noting what the copy holds. Other processes may advance the copy afterwards, but a reply is
   compared only with what was known before its request left: an honest bucket cannot be behind that.
2. A 304 confirms only the position whose ETag was sent. Any other reply counts only as far as its checksums hold.
3. Rounds are applied only if they chain from the held position to the reply's own. Anything else takes all of
   `head`, whose index says whether to replay segments or to restore.

A failed request has no step here. It leaves the copy, and the time of its last confirmation, as they were.
"""

import enum

from msgspec import Struct

from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head, HeadBytes, HeadHeader
from bucketlog.protocol.position import Position


class Step(enum.Enum):
    CONFIRM = enum.auto()  # the copy is current
    APPLY = enum.auto()  # the reply holds every round that the copy lacks
    REREAD = enum.auto()  # too little of `head` was asked for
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
        is_enough = held is not None and _leads_from(held, frames, header)
        head = fetched.whole() if self.is_whole or (len(body) == object_size and not is_enough) else None
        divergence.require_same_store(self._store_id, header.position)
        for earlier in held, self._seen:
            if earlier:
                divergence.require_not_ahead(earlier, header.position)
        if held is None or self._must_restore:
            return Finding(Step.RESTORE, header, frames, head)
        if not is_enough:
            return Finding(Step.CATCH_UP if head else Step.REREAD, header, frames, head)
        if frames:
            divergence.require_follows(held, frames[0])
        return Finding(Step.APPLY if frames else Step.CONFIRM, header, frames, head)


def _leads_from(held: Position, frames: list[Frame], header: HeadHeader) -> bool:
    """Whether these frames alone take a copy from `held` to that head."""
    if header.position.round <= held.round:
        return True
    return bool(frames) and frames[0].round == held.round + 1 and not any(frame.is_reset for frame in frames)
