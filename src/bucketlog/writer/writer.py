"""Takes this process's writes to the log: by swapping `head` itself, or through the combiner that `head` names.

Concurrent writes share a round or a post. A writer that keeps losing races names itself the combiner.
"""

import asyncio
import math

from bucketlog.bucket.client import BucketClient, DamagedObject, Retry, logger
from bucketlog.bucket.interface import Hint, Stored
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import CombinerInfo, Head, HeadHeader
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal, stop
from bucketlog.writer.combiner import Combiner
from bucketlog.writer.pending import Exposure, PendingWrites, Write
from bucketlog.writer.poster import Poster
from bucketlog.writer.round_builder import RoundBuilder

_FRESH_FOR_SWAP_S = 0.05  # a head heard of this lately is used without being read again
_FRESH_FOR_POST_S = 0.2
_SEAL_WAIT_S = 0.5
_COMBINER_SEAL_FACTOR = 8
_LOSSES_BEFORE_COMBINING = 2
_BUSY_ROUNDS, _BUSY_S = 3, 0.25  # others' rounds this close together show contention before any race is lost
_ROUNDS_BETWEEN_OPENINGS = 4
_LINGER_S = 2.0  # how long a combiner serves others after it is closed


class Writer:
    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self._replica = replica
        self._id = self._env.random.randbytes(8)
        self._work = Signal()
        self._hurry = Signal()
        self._pending = PendingWrites(replica, client.env)
        self._poster = Poster(client, replica, self._pending)
        self.builder = RoundBuilder(client, local, replica.store_id, self._work)
        self._combiner: Combiner | None = None
        self._driver: asyncio.Task[None] | None = None
        self._retry, self._lost_races = Retry(client.env), 0
        self._own_round = 0
        self._unreplaced_etag = ""  # of the head that the last failed swap named
        self._must_poll = True
        self._leave_at = math.inf

    @property
    def is_combining(self) -> bool:
        return self._combiner is not None

    def add(self, write: Write) -> None:
        self._pending.add(write)
        self._work.notify()
        if self._driver is None or self._driver.done():
            self._driver = asyncio.create_task(self._drive())

    def withdraw(self, write: Write, reason: Error) -> None:
        write.withdraw(reason)
        self._work.notify()
        self._hurry.notify()  # little time is left to land the cancellation

    async def close(self) -> None:
        self._pending.give_up(Unavailable("The checkout was closed while the write was waiting."))
        self._leave_at = self._env.now() + _LINGER_S
        try:
            if self._driver and self._is_named():
                await asyncio.wait([self._driver], timeout=2 * _LINGER_S)
        finally:
            await stop(self._driver)
            await self._stop_combining()
            await self.builder.close()

    async def _drive(self) -> None:
        self._retry, self._lost_races = Retry(self._env), 0
        while self._pending.waiting() or self._is_named() or self._combiner:
            is_repairing = self._replica.is_damaged
            try:
                await self._step()
            except Error as error:
                await self._resign()
                if isinstance(error, Corrupt) and not (is_repairing or isinstance(error, DamagedObject)):
                    self._replica.is_damaged = True
                else:
                    logger.debug("cannot write: %s", error)
                    self._pending.give_up(error)
            except Exception as error:  # or the inbox would be listed for ever, and writes would blame the bucket
                self._pending.give_up(Error(f"bucketlog failed while writing ({error!r}). Please report this."))
                await self._resign()
                raise
            # Tasks that were just answered get to add their next writes to the next round.
            for _ in range(3):
                await asyncio.sleep(0)

    async def _step(self) -> None:
        replica = self._replica
        if self._combiner and not self._is_named():
            await self._stop_combining()
            return
        if self._combiner and self._combiner.is_failing() and self._retry.failures:
            await self._resign()
            return
        if has_polled := self._needs_poll():
            if not await replica.poll(whole=self._other_combiner() is None):
                await self._back_off()
                return
            self._must_poll = False
        if replica.header:
            await self._pending.read_decisions(replica.header.position)
        if self._would_stamp_an_old_lineage():  # since the poll was sent
            return
        if header := self._other_combiner():
            self._lost_races = 0
            if has_polled or not self._pending.waiting():
                self._poster.note_poll(header)
            await self._post_or_wait(header)
        elif replica.head:
            await self._swap(replica.head, replica.etag)

    def _is_named(self) -> bool:
        return self._replica.header is not None and self._replica.header.combining.combiner == self._id

    def _other_combiner(self) -> HeadHeader | None:
        """The front, if it names another process that seems to be at work."""
        header = self._replica.header
        if header is None or header.combining.combiner in (b"", self._id) or self._poster.should_take_over(header):
            return None
        return header

    def _needs_poll(self) -> bool:
        replica, now = self._replica, self._env.now()
        if self._must_poll or replica.is_damaged or self._would_stamp_an_old_lineage():
            return True
        if self._other_combiner():
            has_news = any(self._poster.is_due(write) for write in self._pending.waiting())
            return now >= self._poster.next_poll_at or (has_news and now - replica.heard_at > _FRESH_FOR_POST_S)
        return replica.head is None or (not self._combiner and now - replica.heard_at > _FRESH_FOR_SWAP_S)

    def _would_stamp_an_old_lineage(self) -> bool:
        """Another process may have brought the copy past a rewind, and a new write's caller may have read that."""
        if (header := self._replica.header) and any(write.seen is None for write in self._pending.waiting()):
            status = self._local.status()
            return status is not None and status.position.lineage != header.position.lineage
        return False

    async def _post_or_wait(self, header: HeadHeader) -> None:
        poster = self._poster
        if due := [write for write in self._sendable(header.position) if poster.is_due(write)]:
            if await poster.post(due, header, self._id):
                self._retry.reset()
            else:
                await self._back_off()
        elif self._pending.waiting():
            poster.next_poll_at = min(poster.next_poll_at, self._env.now() + 2)
            await self._work.wait(poster.next_poll_at - self._env.now())

    async def _swap(self, head: Head, etag: str) -> None:
        if self._is_named() and not self._combiner:
            self._combiner = Combiner(self._client, self._local, head, self._work)
        combiner, at = self._combiner, head.position
        seal_bytes = self._env.tuning.seal_bytes
        self.builder.sealer.start_if_due(head, seal_bytes * (_COMBINER_SEAL_FACTOR if combiner else 1))
        if not combiner and not self._lost_races:
            await self.builder.sealer.wait(_SEAL_WAIT_S)  # this process may be gone before another round
        view = self._local.view()
        writes = self._sendable(at) if view.position == at else []
        if view.position != at or not (writes or combiner):
            self._must_poll = bool(self._pending.waiting()) or combiner is not None
            return
        proposals = [self._pending.proposal(write, at) for write in writes]
        if combiner:
            combiner.leave_at = self._leave_at
            proposals += combiner.inbox.proposals()
        offered, prepared = self.builder.select(proposals, head.index.floor)
        if not offered and (wait_s := combiner.idle_s() if combiner else 1.0) > 0:
            await self._work.wait(wait_s)
            return
        recent = combiner.recent(at) if combiner else RecentRounds(at)
        combining = combiner.next_traffic(head.index.poll_s, bool(writes)) if combiner else self._traffic_after(head)
        new_head, attachments = self.builder.build(head, view, offered, prepared, recent, combining)
        exposure = Exposure(writes, new_head.position.round)
        reply = await self._replica.swap(new_head, etag, attachments)
        self._poster.note_take_over()
        if isinstance(reply, Stored):
            self._retry, self._lost_races = Retry(self._env), 0
            self._own_round = new_head.position.round
            # Swapping again without reading would beat, for ever, rivals who must read first.
            self._must_poll = not combiner and self._own_round % _ROUNDS_BETWEEN_OPENINGS == 0
            self._pending.decide(new_head.frames[-1:])
            if combiner:
                combiner.note_round(new_head, offered)
            return
        self._must_poll = True
        if reply.hint is Hint.UNSENT:
            exposure.undo()
        self._lost_races += reply.hint is Hint.RACED
        has_no_winner, self._unreplaced_etag = etag == self._unreplaced_etag, etag
        if reply.hint is not Hint.RACED or has_no_winner:
            await self._back_off()
        elif self._lost_races > _LOSSES_BEFORE_COMBINING:
            # Only enough to fall out of step with the winner: a long pause would starve the writer who waited longest.
            await asyncio.sleep(self._env.random.uniform(0, self._client.latency_s))

    def _traffic_after(self, head: Head) -> CombinerInfo:
        """Combining costs listings and a slower path for everyone, so it waits for real contention."""
        if head.combining.combiner and self._client.time() - head.position.time < 2 * _LINGER_S:
            return CombinerInfo(self._id, head.combining.crowd)  # a takeover: others may be waiting
        recent = head.frames[-_BUSY_ROUNDS:]
        is_busy = (
            len(recent) == _BUSY_ROUNDS
            and recent[0].round > self._own_round
            and self._client.fine_time() - recent[0].time < _BUSY_S
        )
        return CombinerInfo(self._id) if is_busy or self._lost_races >= _LOSSES_BEFORE_COMBINING else CombinerInfo()

    def _sendable(self, at: Position) -> list[Write]:
        """Refuses, at no cost, the unsent writes whose preconditions fail at a head confirmed since they began."""
        writes = self._pending.ready(at)
        for write in writes:
            request = write.request
            is_current = self._replica.last_confirmed > write.head_requests_before
            if request and is_current and not write.may_land and request.has_preconditions():
                view = self._local.view()
                if view.position == at and (refusal := Judge(view, at).refusal(request)):
                    write.decide(Decision(write.id, refusal[0], at.commit, at.lineage, at.round, refusal[1]))
        return [write for write in writes if not write.result.done()]

    async def _resign(self) -> None:
        """Leave the role without a swap; waiting writers will take it over."""
        self._id = self._env.random.randbytes(8)
        await self._stop_combining()

    async def _stop_combining(self) -> None:
        combiner, self._combiner = self._combiner, None
        if combiner:
            await combiner.inbox.close()

    async def _back_off(self) -> None:
        first_s, longest_s = (0.01, 0.1) if self._combiner else (0.04, 2.0)
        await self._hurry.wait(self._retry.next_pause_s(first_s, longest_s))
