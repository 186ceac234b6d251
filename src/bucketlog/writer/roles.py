"""What `head` makes of a process, and how a round made without the combiner's role passes that role on."""

import enum

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.proposals import Post
from bucketlog.writer.pacing import HEAVY_CROWD, LEAST_CROWD, MOST_EXTRA_MS, is_clearly_nearer

_FIRST_ROUNDS_MS = 500  # a successor has a whole crowd's posts to fetch


class Role(enum.Enum):
    WRITER = enum.auto()  # it has only its own writes to see to
    STANDING = enum.auto()  # it has the combiner's role, but others may swap too
    COMBINING = enum.auto()  # it is to make the next round, of everyone's posts
    GUEST = enum.auto()  # it has been given one round, for a large write
    YIELDING = enum.auto()  # it has the combiner's role, and has given a guest the next round

    @classmethod
    def of(cls, id: bytes, info: CombinerInfo) -> "Role":
        if info.combiner == id:
            return cls.GUEST if info.holder not in (id, b"") else cls.COMBINING
        if info.holder == id:
            return cls.YIELDING if info.combiner else cls.STANDING
        return cls.WRITER

    @property
    def is_holder(self) -> bool:
        return self not in (Role.WRITER, Role.GUEST)


class Swapper(Struct, frozen=True, kw_only=True):
    """A process that is about to make a round, and does not have the role."""

    id: bytes
    distance_s: float
    is_staying: bool  # it follows the log, and so is likely to be there for the next ring
    is_on_a_run: bool  # it made the last round too
    has_posted: bool  # and nobody has answered
    others: int  # the writers whom it has heard to be waiting

    def info_after(self, info: CombinerInfo, is_recent: bool, guest: Post | None) -> CombinerInfo:
        """What its round should tell the writers, given what the last one did. `guest` has asked for a turn."""
        info = self._with_the_role_placed(info, is_recent)
        return replace(info, combiner=guest.writer, turn_ms=guest.turn_ms) if guest and info.holder else info

    def _with_the_role_placed(self, info: CombinerInfo, is_recent: bool) -> CombinerInfo:
        standing = CombinerInfo(b"", 0, self.id, round(1000 * self.distance_s))
        if info.combiner == self.id:  # a guest hands back
            return replace(info, combiner=info.holder if info.crowd else b"", turn_ms=0)
        if info.combiner:  # a takeover
            if is_recent and max(info.crowd, self.others + 1) >= LEAST_CROWD:
                extra_ms = min(MOST_EXTRA_MS, info.turn_ms + _FIRST_ROUNDS_MS) if info.crowd >= HEAVY_CROWD else 0
                return replace(standing, combiner=self.id, crowd=info.crowd, turn_ms=extra_ms)
            return standing if is_recent and self.is_staying else CombinerInfo()
        if self.others and self.is_on_a_run:  # it would outrace any other holder
            return standing
        is_better = is_clearly_nearer(self.distance_s, info.distance_ms) and (self.is_staying or self.others)
        if info.holder and not (self.has_posted or is_better):
            return replace(info, combiner=info.holder) if self.others else info
        if self.others:
            return replace(standing, combiner=self.id)
        return standing if self.is_staying and (info.holder or self.has_posted) else CombinerInfo()
