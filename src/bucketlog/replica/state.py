"""What one process knows of the log. There is no I/O here."""

import math

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Moment
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import CombinerInfo, Head, HeadHeader, Origins
from bucketlog.protocol.polling import crowds_stretch, fleets_slowdown, is_tight
from bucketlog.replica.mirror_trust import NEVER, MirrorTrust
from bucketlog.tuning import Tuning

_MOVING_S = 0.05  # a guess that is too early costs more than one that is too late


def after_round(frames: list[Frame], round: int) -> list[Frame]:
    """Those of the frames that follow that round. They must be consecutive."""
    return frames[max(0, round + 1 - frames[0].round) :] if frames else frames


class Known(Struct, frozen=True, gc=False):
    """The newest head that this process has seen. The local copy has reached it, unless a write to that failed.

    Requests for `head` are numbered as they are sent, so that "current" depends on no clock.
    """

    header: HeadHeader | None = None
    head: Head | None = None  # if all of it was read, or this process made it
    etag: str = ""
    advanced_at: float = -math.inf  # when it was first seen
    confirmed_at: float = -math.inf  # when any process here last asked `head` or its mirror; only for timing
    confirmed_by: int = 0  # the number of this process's last request for `head` that confirmed it
    swapped_round: int = 0  # the last that this process made
    shown: Moment = NEVER  # when any process here sent the last request for `head` itself that found nothing newer
    mirror: MirrorTrust | None = None
    shown_round: int = -1  # the newest that `head` itself has shown, and not only the mirror

    @property
    def round(self) -> int:
        return self.header.position.round if self.header else -1

    @property
    def is_own(self) -> bool:
        """Whether this process made it."""
        return 0 < self.swapped_round == self.round

    @property
    def combining(self) -> CombinerInfo:
        return self.header.combining if self.header else CombinerInfo()

    @property
    def is_tight(self) -> bool:
        """Whether the fleet's polls leave few of the bucket's reads."""
        return self.header is not None and is_tight(self.header.pace_ms)

    def expects_move(self, origins: Origins | None, now: float) -> bool:
        """Whether the move from those origins that `head` announced is due. Add the link's round trip to `now`."""
        notice_s = self.combining.origin_moves_ms / 1000 if self.header and self.header.origins == origins else 0.0
        return 0 < notice_s < now - self.advanced_at - _MOVING_S

    def pace_s(self, tuning: Tuning) -> float:
        """The store's, for a machine with one share of the polls."""
        pace_s = max(self.header.pace_ms / 1000 if self.header else 0, tuning.quickest_poll_s)
        return pace_s * self.slowdown(tuning)  # or a machine that gives way would take itself for late

    def slowdown(self, tuning: Tuning) -> float:
        """Of the whole fleet's pace. Above 1 while `head` says that the bucket is overloaded, or soon may be."""
        info = self.combining
        return fleets_slowdown(info.refused_percent / 100) + crowds_stretch(info.crowd, tuning) if self.is_tight else 1

    def seeing(self, header: HeadHeader, head: Head | None, etag: str, now: float) -> "Known":
        """Replies may pass one another, so an older head changes nothing."""
        if header.position.round > self.round:
            return replace(self, header=header, head=head, etag=etag, advanced_at=now)
        is_same = self.header is not None and header.position == self.header.position
        if is_same and (head or etag != self.etag):  # a copy of the store has the same rounds under another ETag
            return replace(self, header=header, head=head, etag=etag)
        return self

    def confirming(self, sent_at: float, number: int = 0, sent_wall: float = 0.0, round: int = -1) -> "Known":
        at, shown = max(self.confirmed_at, sent_at), max(self.shown, Moment(sent_at, sent_wall))
        number, round = max(self.confirmed_by, number), max(self.shown_round, round)
        return replace(self, confirmed_at=at, shown=shown, confirmed_by=number, shown_round=round)

    def when_shown(self, frame: Frame) -> Moment:
        """When the last request was sent that found that round in `head` itself."""
        return self.shown if frame.round <= self.shown_round else NEVER

    def trusting(self, mirror: MirrorTrust) -> "Known":
        mirror = self.mirror.merged(mirror) if self.mirror else mirror
        return replace(self, confirmed_at=max(self.confirmed_at, mirror.heard_at), mirror=mirror)

    def distrusted(self) -> "Known":
        return replace(self, confirmed_at=-math.inf, shown=NEVER, mirror=None)
