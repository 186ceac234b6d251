"""The passing role of landing other writers' proposals. Safety never depends on there being only one combiner."""

import math

from bucketlog.bucket.client import BucketClient
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal
from bucketlog.tasks import Signal
from bucketlog.writer.inbox import Inbox
from bucketlog.writer.pacing import KEEP_ALIVE_S, UNCOUNTED_CROWD, crowd_delay_s

_LONGEST_FAILURE_S = 3.0
_UNCONTENDED_TURNS = 4
_UNCOUNTED_S = 0.2
_FIRST_COUNT_S = 1.0
_LARGEST_GUESS = 1400
_REMEMBERED_ROUNDS = 128  # a post is judged only if its writer has seen one of them


class Combiner:
    def __init__(self, client: BucketClient, local: LocalCopy, head: Head, arrived: Signal) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self._id = head.combining.combiner
        self._began_at = self._swapped_at = self._env.now()
        self._inherited_crowd = head.combining.crowd
        self.leave_at = math.inf
        self.inbox = Inbox(client, head.position.store_id, self._held_rounds(head.position), arrived)
        self.inbox.expect(head.combining.crowd)

    def recent(self, at: Position) -> RecentRounds:
        if self.inbox.recent.last_round != at.round:
            self.inbox.recent = self._held_rounds(at)
        return self.inbox.recent

    def idle_s(self) -> float:
        """How long it may wait for proposals before it must show that it is alive, or step down."""
        return self._swapped_at + KEEP_ALIVE_S - self._env.now()

    def is_failing(self) -> bool:
        return self._env.now() - self._swapped_at > _LONGEST_FAILURE_S

    def next_traffic(self, poll_s: float, has_own_writes: bool) -> CombinerInfo:
        if has_own_writes:
            self.inbox.note_writer(self._id)
        now, crowd = self._env.now(), self.inbox.crowd(poll_s)
        if (youth := 1 - (now - self._began_at) / _FIRST_COUNT_S) > 0:  # too soon to have heard from everyone
            crowd = max(crowd, self._inherited_crowd or min(_LARGEST_GUESS, round(crowd * (1 + 3 * youth))))
        # A writer needs a poll and a post, and we a listing, before it is heard from again.
        turn_s = max(KEEP_ALIVE_S, 4 * self._client.latency_s) + crowd_delay_s(crowd, poll_s)
        if self.inbox.quiet_for_s() >= turn_s or self.inbox.uncontended_for_s() >= _UNCONTENDED_TURNS * turn_s:
            return CombinerInfo()
        if now - self._began_at < _UNCOUNTED_S and crowd < UNCOUNTED_CROWD:
            crowd = 0
        if now >= self.leave_at:
            # Naming a successor that is about to poll spares the others a race.
            return CombinerInfo(self.inbox.a_waiting_writer(), crowd)
        return CombinerInfo(self._id, crowd)

    def note_round(self, head: Head, offered: list[Proposal]) -> None:
        self._swapped_at = self._env.now()
        self.inbox.recent.extend(head.frames[-1:], _REMEMBERED_ROUNDS)
        self.inbox.forget(offered)
        self.inbox.expect(head.combining.crowd)

    def _held_rounds(self, at: Position) -> RecentRounds:
        frames = [frame for frame in self._local.recent_frames() if frame.round <= at.round]
        return RecentRounds.of(frames if frames and frames[-1].chain == at.chain else [], at)
