"""The PUT of `head`: makes one round of this process's writes and others' proposals, and keeps the score."""

import math

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Hint, Stored, Unknown
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Proposal
from bucketlog.replica.replica import Replica
from bucketlog.writer.pending import Exposure, PendingWrites, Write
from bucketlog.writer.round_builder import Agenda, RoundBuilder

_ROUNDS_BETWEEN_OPENINGS = 32


class Swaps:
    """This process's tries at replacing `head`, and the races that it has lost."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, replica: Replica, pending: PendingWrites, builder: RoundBuilder
    ) -> None:
        self._env = client.env
        self._local = local
        self._replica = replica
        self._pending = pending
        self._builder = builder
        self._unread_rounds = 0
        self._unreplaced_etag = ""  # of the head that the last failed swap named
        self.must_poll = False  # before the next
        self.lost_races = 0  # in a row
        self.outraced_at = -math.inf
        self.large_round_s = 0.0  # how long the last large write's round took to build and send

    def note_poll(self) -> None:
        self.must_poll, self._unread_rounds = False, 0

    async def agenda(self, head: Head, writes: list[Write], posted: list[Proposal]) -> Agenda | None:
        """What the round after `head` can decide. None if there was something to catch up on first: look again."""
        at = head.position
        if guest := next((write for write in writes if write.wants_turn), None):
            agenda = Agenda([self._pending.proposal(guest, at)], large=guest.large)
        else:
            own = [self._pending.proposal(write, at) for write in writes]
            agenda = self._builder.select(own + posted, head.index.floor)
        if agenda.large and agenda.large.at.round < at.round:
            try:
                await agenda.large.advance(self._replica, at)
            except Error as error:
                self._abandon(agenda, writes, error)
            return None
        self.must_poll = self._local.view().position != at or bool(agenda.large and agenda.large.at != at)
        return None if self.must_poll else agenda

    async def swap(
        self, head: Head, etag: str, writes: list[Write], agenda: Agenda, recent: RecentRounds, info: CombinerInfo
    ) -> Head | Unknown | None:
        """The new head if it was stored, or a failure that is worth a pause. Call it with no wait after `agenda`."""
        began_at = self._env.now()
        if (view := self._local.view()).position != head.position:  # another process has moved the copy on
            self.must_poll = True
            return None
        if agenda.large and info.combiner:  # or it would be deposed by others who are no quicker
            info = replace(info, turn_ms=info.turn_ms + round(1000 * agenda.large.absorb_s))
        try:
            new_head, attachments = self._builder.build(head, view, agenda, recent, info)
        except Error as error:
            self._abandon(agenda, writes, error)
            return None
        exposure = Exposure(_on(agenda, writes), new_head.position.round)
        reply = await self._replica.swap(new_head, etag, attachments)
        if agenda.large:
            self.large_round_s = self._env.now() - began_at
        if isinstance(reply, Stored):
            # Release 0.1.0 rings no bell. It can get in only while a writer on a run pauses to read.
            self._unread_rounds += not info.combiner
            self.lost_races, self.must_poll = 0, self._unread_rounds >= _ROUNDS_BETWEEN_OPENINGS
            self._pending.decide(new_head.frames[-1:])
            return new_head
        self.must_poll = True
        if reply.hint is Hint.UNSENT:
            exposure.undo()
        if reply.hint in (Hint.RACED, Hint.THROTTLED):  # some stores limit the writes of one object
            self.lost_races, self.outraced_at = self.lost_races + 1, self._env.now()
        has_no_winner, self._unreplaced_etag = etag == self._unreplaced_etag, etag
        return reply if reply.hint is not Hint.RACED or has_no_winner else None

    def _abandon(self, agenda: Agenda, writes: list[Write], error: Error) -> None:
        """A large write's trouble is its own."""
        if agenda.large is None or isinstance(error, Corrupt):
            raise error
        self._builder.preparations.keep_only([])
        for write in _on(agenda, writes):
            write.withdraw(error)


def _on(agenda: Agenda, writes: list[Write]) -> list[Write]:
    ids = {proposal.id for proposal in agenda.proposals}
    return [write for write in writes if write.id in ids]
