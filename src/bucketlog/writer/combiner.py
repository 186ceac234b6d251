"""The role of landing other writers' proposals. Safety never depends on there being only one combiner.

Its holder stands by, hearing the bell, while near writers go on swapping `head` themselves. When several write at
once it names itself, and then all of them post.
"""

import math

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal
from bucketlog.tasks import Signal
from bucketlog.writer.bell import Bell
from bucketlog.writer.inbox import Inbox
from bucketlog.writer.pacing import (
    HEAVY_CROWD,
    KEEP_ALIVE_S,
    LEAST_CROWD,
    MOST_EXTRA_MS,
    UNCOUNTED_CROWD,
    crowd_of,
    keep_alive_s,
    turnaround_s,
)

_LONGEST_FAILURE_S = 3.0
_USUAL_SWAP_S = 0.1
_EXTRA_FACTOR, _EXTRA_KEPT = 2, 0.96
_UNCOUNTED_S = 0.2
_FIRST_COUNT_S = 1.0
_LARGEST_GUESS = 1400
_REMEMBERED_ROUNDS = 128  # a post is judged only if its writer has seen one of them


class Combiner:
    """One spell in the role: its inbox, and what its next round says about who combines."""

    def __init__(
        self, id: bytes, client: BucketClient, local: LocalCopy, bell: Bell, at: Position, arrived: Signal
    ) -> None:
        self._id = id
        self._client = client
        self._env = client.env
        self._local = local
        self._info = CombinerInfo()
        self._named_at = self._crowded_at = self._swapped_at = self._env.now()
        self._failing_since = math.inf
        self._inherited_crowd = 0
        self._last_round_s = 0.0
        self.leave_at = math.inf
        self.inbox = Inbox(client, bell, at.store_id, self._held_rounds(at), arrived)

    def note_head(self, info: CombinerInfo) -> None:
        if info.combiner and not self._info.combiner:
            self._named_at = self._crowded_at = self._swapped_at = self._env.now()
            self._inherited_crowd = info.crowd if info.crowd > LEAST_CROWD else 0
        if info != self._info:
            self._info = info
            self.inbox.expect(info)

    def recent(self, head: Head) -> RecentRounds:
        recent, at = self.inbox.recent, head.position
        if recent.last_round != at.round:
            later = [frame for frame in head.frames if frame.round > recent.last_round]
            if later and recent.leads_to(later[0]):
                recent.extend(later, _REMEMBERED_ROUNDS)
            else:
                self.inbox.recent = self._held_rounds(at)
        return self.inbox.recent

    def idle_s(self) -> float:
        """How long it may wait for proposals before it must show that it is alive, or give up the role."""
        if self._info.combiner:
            return self._swapped_at + keep_alive_s(self._info.crowd) - self._env.now()
        is_leaving = self.leave_at < math.inf
        return 0.0 if is_leaving else self.inbox.last_post_at + self._env.tuning.standing_s - self._env.now()

    def note_failure(self) -> None:
        self._failing_since = min(self._failing_since, self._env.now())

    def note_success(self) -> None:
        self._failing_since = math.inf

    def is_failing(self) -> bool:
        return self._env.now() - self._failing_since > _LONGEST_FAILURE_S

    def next_info(self, has_own_writes: bool, is_outraced: bool) -> CombinerInfo:
        """What its next round should tell the writers."""
        inbox, now = self.inbox, self._env.now()
        if has_own_writes:
            inbox.note_writer(self._id)
        extra_ms = self._extra_ms()  # writers that are kept waiting do not post, but are still there
        crowd, distance_ms = inbox.crowd(extra_ms / 1000), round(1000 * self._client.distance_s)
        if (
            self._info.combiner and self._info.distance_ms and crowd >= HEAVY_CROWD
        ):  # which would slow any successor too
            distance_ms = min(distance_ms, self._info.distance_ms)
        if crowd >= LEAST_CROWD or is_outraced:
            self._crowded_at = now
        # A writer needs a poll and a post, and we a listing, before it is heard from again.
        turn_s = max(KEEP_ALIVE_S, 4 * self._client.latency_s) + turnaround_s(crowd)
        is_crowded = now == self._crowded_at or (bool(self._info.combiner) and now - self._crowded_at < turn_s)
        crowd = self._estimate(crowd) if is_crowded else 0
        if now >= self.leave_at or (not is_crowded and self.leave_at < math.inf):
            # Naming a successor that is about to poll spares the others a race.
            heir = inbox.nearest_waiting_writer() if is_crowded else None
            return CombinerInfo(heir.writer, crowd, heir.writer, heir.distance_ms) if heir else CombinerInfo()
        if guest := inbox.next_turn():
            return CombinerInfo(guest.writer, max(crowd, int(is_crowded)), self._id, distance_ms, guest.turn_ms)
        if not is_crowded and now - inbox.last_post_at >= self._env.tuning.standing_s:
            return CombinerInfo()
        return CombinerInfo(self._id if is_crowded else b"", crowd, self._id, distance_ms, extra_ms * is_crowded)

    def note_round(self, head: Head, offered: list[Proposal]) -> None:
        self.note_head(head.combining)
        self._last_round_s = self._env.now() - self._swapped_at
        self._swapped_at, self._failing_since = self._env.now(), math.inf
        self.inbox.recent.extend(head.frames[-1:], _REMEMBERED_ROUNDS)
        self.inbox.forget(offered)
        self.inbox.note_turn_given(head.combining.combiner)

    def _extra_ms(self) -> int:
        """A successor must fetch every post again, so on an overloaded fleet each takeover would cause the next."""
        if (crowd := crowd_of(self._info)) < HEAVY_CROWD or self._info.combiner != self._id:
            return 0
        slow_s = max(self._last_round_s, self._env.now() - self._swapped_at) - keep_alive_s(crowd) - _USUAL_SWAP_S
        return min(MOST_EXTRA_MS, int(max(_EXTRA_KEPT * self._info.turn_ms, 1000 * _EXTRA_FACTOR * slow_s)))

    def _estimate(self, crowd: int) -> int:
        """At first it is too soon to have heard from everyone. 0 means uncounted."""
        age_s = self._env.now() - self._named_at if self._info.combiner else 0.0
        inherited = self._inherited_crowd if self._info.combiner else 0
        if (youth := 1 - age_s / _FIRST_COUNT_S) > 0:
            crowd = max(crowd, inherited or min(_LARGEST_GUESS, round(crowd * (1 + 3 * youth))))
        return 0 if age_s < _UNCOUNTED_S and crowd < UNCOUNTED_CROWD and not inherited else max(1, crowd)

    def _held_rounds(self, at: Position) -> RecentRounds:
        frames = [frame for frame in self._local.recent_frames() if frame.round <= at.round]
        return RecentRounds.of(frames if frames and frames[-1].chain == at.chain else [], at)
