"""One spell as the combiner: when its next round is due, and what that round tells the writers. No I/O."""

import math
from typing import Final

from msgspec.structs import replace

from bucketlog.protocol.head import CombinerInfo
from bucketlog.writer.policy.timing import KEEP_ALIVE_S, MOST_EXTRA_MS, ROUND_S, SPARE_S, is_calm
from bucketlog.writer.policy.vocabulary import Facts, Heard, Swap, Wait

_LONE_POSTS: Final = 8  # in a row from one writer, who is then better off swapping
_COUNTING_S: Final = 1.0  # until then, it is too soon to have heard from everyone
_STANDING_TRIPS: Final = 7  # from one of a writer's posts until its next is heard, on the slowest links
_STARVED_S: Final = 0.5
_MOSTLY_STARVED: Final = 0.5  # of the writers, and then a successor would probably be no quicker
_DEPUTY_S: Final = 15.0
_UNCOUNTED_STALL: Final = 0.3  # beyond it, writers who have not been heard from may still be there
_FALLING_BACK_S: Final = 1.0  # a crowd whose posts fail at the mirror seems small for so long, and must not then ring
_EXTRA_KEPT: Final = 0.93  # from one round to the next


class Term:
    def __init__(self, inherited: CombinerInfo, standing_s: float, now: float) -> None:
        self._standing_s = standing_s
        self._began_at = self._swapped_at = now
        self._inherited_crowd = inherited.crowd
        self._crowded_until = -math.inf
        self._extra_ms = 0 if inherited.guest else inherited.extra_ms
        self._awaited_since = math.inf  # for its next round
        self._named = b"", -math.inf  # its deputy, and when
        self._round_s = 0.0  # how long the last was awaited

    def note_round(self, now: float) -> None:
        self._round_s, self._swapped_at, self._awaited_since = now - self._awaited_since, now, math.inf

    def next(self, facts: Facts, leave_at: float, now: float) -> Swap | Wait:
        heard, old = facts.heard, facts.known.combining
        crowd = max(heard.crowd + bool(facts.writes), self._inherited_crowd * (now - self._began_at < _COUNTING_S))
        is_counting = heard.is_unread and not (heard.is_deaf or old.crowd)
        if is_counting and is_calm(crowd):  # a small count would have a burst's writers hurry
            crowd = 0
        if old.hears_mirror and not is_calm(crowd):
            self._crowded_until = now + _FALLING_BACK_S
        is_heir = not is_calm(self._inherited_crowd)  # perhaps every host is starved, and each handover costs
        is_hard_of_hearing = heard.stall > _UNCOUNTED_STALL or (facts.starved_s > 0 and not is_heir)
        if is_hard_of_hearing or (is_calm(crowd) and now < self._crowded_until):
            crowd = max(crowd, old.crowd)
        standing_s = max(self._standing_s, _STANDING_TRIPS * facts.latency_s)
        retire_at = min(leave_at, max(heard.last_post_at, self._began_at) + standing_s)
        may_leave = leave_at < math.inf and not (heard.is_unread or replace(old, crowd=crowd).is_shared)
        is_needless = heard.lone_posts >= _LONE_POSTS and not (facts.writes or heard.turn)
        is_starved = not is_calm(old.crowd) and facts.starved_s > _STARVED_S * (8 if is_heir else 1)
        is_starved &= heard.starved_share < _MOSTLY_STARVED
        is_unfit = is_starved or (heard.stall > 1 and not is_calm(old.crowd))
        if now >= retire_at or may_leave or is_needless or is_unfit:  # a crowd's first in line takes over
            info = CombinerInfo() if is_calm(crowd) else CombinerInfo(crowd=crowd, deputy=old.deputy)
            return Swap(info, True, leave_at < math.inf)
        has_work = bool(facts.writes or heard.others or heard.turn)
        is_awaited = has_work or old.guest or not is_calm(max(crowd, old.crowd))
        alive_at = max(self._swapped_at, heard.last_post_at if is_calm(old.crowd) else -math.inf) + KEEP_ALIVE_S
        if not (has_work or (is_awaited and now >= alive_at)):
            self._awaited_since = math.inf
            look_at = now + ROUND_S if leave_at < math.inf or (heard.stall and is_awaited) else math.inf
            return Wait(min(alive_at if is_awaited else retire_at, look_at))
        self._awaited_since = min(self._awaited_since, now if is_calm(old.crowd) else self._swapped_at)
        # A crowd slows anybody.
        distance_ms = min(round(1000 * facts.serving_distance_s), old.distance_ms + is_calm(crowd))
        info = CombinerInfo(old.combiner, distance_ms, crowd, self._extra(now), refused_percent=heard.refused_percent)
        info = replace(info, carried_percent=heard.carried_percent, deputy=self._deputy(heard, crowd, now))
        return Swap(with_guest(info, heard), even_if_empty=now >= alive_at or bool(heard.turn))

    def _deputy(self, heard: Heard, crowd: int, now: float) -> bytes:
        """It is replaced now and then, since it gives no sign of life."""
        if is_calm(crowd):
            self._named = b"", -math.inf
        elif heard.volunteer and now - self._named[1] > _DEPUTY_S:
            self._named = heard.volunteer, now
        return self._named[0]

    def _extra(self, now: float) -> int:
        """An overloaded combiner asks for patience, since a successor would be no quicker."""
        slow_ms = 1000 * (max(now - self._awaited_since, self._round_s) - KEEP_ALIVE_S - ROUND_S - SPARE_S)
        self._extra_ms = min(MOST_EXTRA_MS, int(max(_EXTRA_KEPT * self._extra_ms, 2 * slow_ms)))
        return self._extra_ms


def with_guest(info: CombinerInfo, heard: Heard) -> CombinerInfo:
    return replace(info, guest=heard.turn[0], extra_ms=heard.turn[1]) if heard.turn else info
