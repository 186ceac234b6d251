"""How far a machine may rely on the mirror. There is no I/O and no clock here.

That the mirror has nothing new proves nothing, since whoever swapped `head` may have died before copying it. And it
may be ahead of a `head` that was put back. So it is *trusted* only for a short time after it was shown to be current:
by a label that vouches against a version which a poll found, or by a reply from `head` with the same last round.
Only a trusted mirror gives rounds, and the copy is dated by that evidence alone.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Moment

if TYPE_CHECKING:
    from bucketlog.protocol.mirror_versions import Label

NEVER: Final = Moment(-math.inf, 0.0)
TRUST_S: Final = 2.5
_VOUCHING_S: Final = 0.85  # for some machine's turn to come, and for it to read `head` and copy it
_SOONEST_VOUCH_S: Final = 1.0
_OLDEST_LABEL_S: Final = TRUST_S + 2  # two clocks read the bucket's, each to a second


class MirrorTrust(Struct, frozen=True, array_like=True, gc=False):
    """What a machine's polls of the mirror have found. Its processes pass it on with their news."""

    token: bytes = b""
    polls: dict[int, Moment] = {}  # by version, latest last: when the last poll that found it was sent
    current_at: Moment = NEVER  # the mirror and the copy have both held all that was saved before then
    etag: str = ""  # of the latest version, if the copy has reached it,
    chain: bytes = b""  # and of its last round
    heard_at: float = -math.inf
    silent_at: float = -math.inf  # with no further answer by then, polls go back to `head`

    def finding(self, label: Label, sent: Moment) -> MirrorTrust:
        """The trust after a poll has found a version that the copy has yet to reach."""
        return replace(self._polled(label.id, sent), etag="", chain=b"")

    def finding_again(self, sent: Moment) -> MirrorTrust:
        """The trust after a poll that got a 304."""
        return self._polled(next(reversed(self.polls)), sent)

    def vouched_at(self, label: Label) -> Moment:
        """`current_at`, once the copy has reached that version. One that has been put back dates nothing again."""
        polls = () if label.id in self.polls else self.polls.items()
        return max([self.current_at, *(sent for id, sent in polls if label.vouches_against(id))])

    def reaching(self, label: Label, etag: str, chain: bytes, sent: Moment) -> MirrorTrust:
        return replace(self._polled(label.id, sent), etag=etag, chain=chain)

    def dated(self, moment: Moment) -> MirrorTrust:
        return replace(self, current_at=moment) if moment > self.current_at else self

    def compared(self, chain: bytes, shown: Moment) -> MirrorTrust:
        """Given a round that `head` had not passed at that moment."""
        return self.dated(shown) if chain == self.chain else self

    def merged(self, other: MirrorTrust) -> MirrorTrust:
        """With a neighbour's, whose news the copy has taken."""
        older, newer = (self, other) if self.heard_at <= other.heard_at else (other, self)
        return newer.dated(older.current_at) if older.token == newer.token else newer

    def _polled(self, id: int, sent: Moment) -> MirrorTrust:
        from bucketlog.protocol.mirror_versions import KEPT_IDS  # only a store with a mirror needs that module

        others = [(other, at) for other, at in self.polls.items() if other != id][-KEPT_IDS:]
        return replace(self, polls=dict([*others, (id, max(sent, self.polls.get(id, NEVER)))]))


def vouch_after_s(pace_s: float) -> float:
    """It spares two polls: trust dates from the one before a vouch, and is renewed by the one after the next."""
    return max(_SOONEST_VOUCH_S, TRUST_S - _VOUCHING_S - 2 * pace_s)


def is_recent(label: Label, asked_time: float) -> bool:
    """By the bucket's clock. It only refuses, and so limits the harm of a mirror that replays old versions in order."""
    return asked_time - label.time < _OLDEST_LABEL_S
