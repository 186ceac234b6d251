"""Takes this process's writes to the log: by swapping `head` itself, or by posting them for a combiner.

Nobody's progress depends on winning a race. A writer that loses one posts, and rings the bell. Whoever swaps in a
busy log listens for the bell, so the winner takes the loser's write along, or summons the combiner.
"""

import asyncio
import math

from bucketlog.bucket.client import BucketClient, DamagedObject, Retry, logger
from bucketlog.bucket.interface import Unknown
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import CombinerInfo, Head, HeadHeader
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Post, Proposal
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal, stop
from bucketlog.writer.bell import Bell
from bucketlog.writer.combiner import Combiner
from bucketlog.writer.pacing import HEAVY_CROWD
from bucketlog.writer.pending import PendingWrites, Write
from bucketlog.writer.poster import Poster
from bucketlog.writer.roles import Role, Swapper
from bucketlog.writer.round_builder import Agenda, RoundBuilder
from bucketlog.writer.swaps import Swaps

_FRESH_FOR_SWAP_S = 0.05  # a head heard of this lately is used without being read again
_FRESH_FOR_POST_S = 1.5
_STANDING_POLL_S = 5.0
_SEAL_WAIT_S = 0.5
_COMBINER_SEAL_FACTOR = 8
_BUSY_S = 3.0  # a log whose last round is younger than this may be keeping someone out
_FAR_S = 0.1  # further from the bucket than the combiner by this much, a writer would lose many races
_POSTING_S = 1.0  # how long a writer goes on posting after it has lost a race
_LINGER_S = 2.0  # how long a combiner serves a crowd after it is closed
_LOSSES_BETWEEN_RINGS = 4
_LOSSES_TO_FIRST_RELEASE = 3  # whose combiner hears no bell, so only a won race takes its role
_SUMMONS_TRIES = 2
_HELD_BACK_S = 0.1
_READ_FIRST_LATENCY_S, _READ_FIRST_S = 0.15, 0.5  # a far or overloaded writer would only be later for it


class Writer:
    """One task drives all of a process's writes, so that concurrent ones share a round or a post."""

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self._replica = replica
        self._id = self._env.random.randbytes(8)
        self._work = Signal()
        replica.changed.relays.append(self._work)
        self._hurry = Signal()
        self._pending = PendingWrites(replica, client.env)
        self._bell = Bell(client, replica.store_id, self._answer_a_summons)
        self._poster = Poster(client, replica, self._pending, self._bell, self._work)
        self.builder = RoundBuilder(client, local, replica, self._work)
        self._swaps = Swaps(client, local, replica, self._pending, self.builder)
        self._combiner: Combiner | None = None
        self._driver: asyncio.Task[None] | None = None
        self._retry = Retry(self._env)
        self._leave_at = math.inf
        self.is_staying = False  # it follows the log, and so is worth leaving the combiner's role with

    @property
    def role(self) -> Role:
        header = self._replica.header
        return Role.of(self._id, header.combining) if header else Role.WRITER

    @property
    def is_combining(self) -> bool:
        return self._combiner is not None and self.role in (Role.COMBINING, Role.YIELDING)

    def add(self, write: Write) -> None:
        self._pending.add(write)
        self._start()

    def withdraw(self, write: Write, reason: Error) -> None:
        write.withdraw(reason)
        self._work.notify()
        self._hurry.notify()  # little time is left to land the cancellation

    async def close(self) -> None:
        self._pending.give_up(Unavailable("The checkout was closed while the write was waiting."))
        self._leave_at = self._env.now() + _LINGER_S
        self._work.notify()
        try:
            if self._driver and (self.role.is_holder or self._is_summoned()):
                await asyncio.wait([self._driver], timeout=2 * _LINGER_S)
        finally:
            await stop(self._driver)
            await self._stop_combining()
            await self._poster.close()
            await self._bell.close()
            await self.builder.close()

    def _start(self) -> None:
        self._work.notify()
        if self._driver is None or self._driver.done():
            self._driver = asyncio.create_task(self._drive())

    def _answer_a_summons(self) -> None:
        if self._leave_at == math.inf and self._is_summoned():
            self._start()

    async def _drive(self) -> None:
        self._retry, self._swaps.lost_races = Retry(self._env), 0
        while self._pending.waiting() or self.role.is_holder or self._combiner or self._is_summoned():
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
        self._poster.note_all_decided()

    async def _step(self) -> None:
        replica = self._replica
        if self._combiner and (not self.role.is_holder or self._combiner.is_failing()):
            await (self._resign() if self.role.is_holder else self._stop_combining())
            return
        if has_polled := self._needs_poll():
            will_swap = not (replica.header and self._should_post(replica.header))
            if will_swap and (replica.header is None or self._may_keep_others_out()):
                self._bell.overhear()
            header = None if will_swap or self._would_stamp_an_old_lineage() else replica.header
            max_age_s = self._poster.shared_poll_s(header.combining) if header else 0
            if not await replica.poll(whole=will_swap, max_age_s=max_age_s):
                await self._back_off()
                return
            self._swaps.note_poll()
        if (header := replica.header) is None:
            return
        await self._pending.read_decisions(header.position)
        if replica.header is not header or self._would_stamp_an_old_lineage():  # since the poll was sent
            return
        if has_polled or not self._pending.waiting():
            self._poster.note_poll(header)
        if self.role.is_holder:
            await self._combine(header)
        elif self._should_post(header):
            self._swaps.lost_races = 0
            if not await self._post(header) and self._pending.waiting():
                self._poster.next_poll_at = min(self._poster.next_poll_at, self._env.now() + 2)
                await self._work.wait(self._poster.next_step_at(header.combining) - self._env.now())
        elif replica.head:
            await self._swap_own(replica.head, replica.etag)
            if header.combining.is_first_release and self._swaps.lost_races >= _LOSSES_TO_FIRST_RELEASE:
                self._pending.note_whole_sums(self._local.view())
        if self._swaps.lost_races % _LOSSES_BETWEEN_RINGS == 1 and (header := replica.header):
            await self._pending.read_decisions(header.position)  # a poll may have ended during the swap
            if replica.header is header and not self._would_stamp_an_old_lineage():
                await self._post(header)

    def _should_post(self, header: HeadHeader) -> bool:
        """Whether another process has the role, seems to be at work, and will be quicker than a race."""
        info = header.combining
        if self.role is not Role.WRITER or not (info.combiner or info.holder) or self._poster.should_take_over(header):
            return False
        if info.combiner or self._env.now() - self._swaps.outraced_at < _POSTING_S:
            return True
        is_far = self._client.distance_s > info.distance_ms / 1000 + _FAR_S
        return is_far or self._pending.has_posted()

    def _may_keep_others_out(self) -> bool:
        header = self._replica.header
        return not self._combiner and header is not None and self._client.time() - header.position.time < _BUSY_S

    def _needs_poll(self) -> bool:
        replica, now, header = self._replica, self._env.now(), self._replica.header
        if header is None or self._swaps.must_poll or replica.is_damaged or self._would_stamp_an_old_lineage():
            return True
        age_s, role = now - replica.heard_at, self.role
        if self._should_post(header):
            is_due = bool(self._poster.due(self._pending.waiting(), header.combining))
            return now >= self._poster.next_poll_at or (is_due and age_s > _FRESH_FOR_POST_S)
        if role is Role.STANDING and self._combiner and not self._has_work(self._combiner):
            return age_s > _STANDING_POLL_S
        if role is Role.YIELDING:
            return age_s > _FRESH_FOR_SWAP_S / 4
        return replica.head is None or (role in (Role.WRITER, Role.STANDING) and age_s > _FRESH_FOR_SWAP_S)

    def _has_work(self, combiner: Combiner) -> bool:
        combiner.leave_at = self._leave_at
        return bool(self._pending.waiting()) or combiner.inbox.has_work or combiner.idle_s() <= 0

    def _would_stamp_an_old_lineage(self) -> bool:
        """Another process may have brought the copy past a rewind, and a new write's caller may have read that."""
        if (header := self._replica.header) and any(write.seen is None for write in self._pending.waiting()):
            status = self._local.status()
            return status is not None and status.position.lineage != header.position.lineage
        return False

    async def _post(self, header: HeadHeader) -> bool:
        """False if nothing was due."""
        if not (due := self._poster.due(self._sendable(header.position), header.combining)):
            return False
        if not await self._poster.post(due, header, self._id, self._swaps.large_round_s):
            await self._back_off()
        elif not self._swaps.lost_races:
            self._retry.reset()
        return True

    async def _combine(self, header: HeadHeader) -> None:
        """Make the next round as the role's holder, or wait until there is a reason to."""
        replica, info, at = self._replica, header.combining, header.position
        combiner = self._combiner = self._combiner or self._new_combiner(at)
        combiner.note_head(info)
        if self.role is Role.YIELDING and replica.confirmed_at - replica.advanced_at < info.turn_ms / 1000:
            await self._work.wait(_FRESH_FOR_SWAP_S / 4)
        elif not self._has_work(combiner):
            combiner.note_success()
            self._retry.reset()
            await self._work.wait(min(_STANDING_POLL_S, combiner.idle_s()))
        elif (head := replica.head) is None:
            self._swaps.must_poll = True
        else:
            await self._swap_for_all(head, replica.etag, combiner)

    async def _swap_for_all(self, head: Head, etag: str, combiner: Combiner) -> None:
        inbox, recent = combiner.inbox, combiner.recent(head)
        seal_factor = _COMBINER_SEAL_FACTOR if head.combining.crowd else 1
        self.builder.sealer.start_if_due(head, self._env.tuning.seal_bytes * seal_factor)
        writes = self._sendable(head.position)
        if (agenda := await self._swaps.agenda(head, writes, inbox.proposals())) is None:
            return
        if not (agenda.proposals or inbox.next_turn()) and combiner.idle_s() > 0 and self.role is not Role.YIELDING:
            await self._work.wait(min(_HELD_BACK_S, combiner.idle_s()))
            return
        info = combiner.next_info(bool(writes), is_outraced=self._swaps.lost_races >= 2)
        if new_head := await self._swap(head, etag, writes, agenda, recent, info):
            combiner.note_round(new_head, agenda.proposals)

    async def _swap_own(self, head: Head, etag: str) -> None:
        """Make the next round without having the role, which it may take with that round."""
        at, info, has_posted = head.position, head.combining, self._pending.has_posted()
        posted, guest = await self._prepare_to_leave(head, has_posted)
        if self._replica.head is not head or self._would_stamp_an_old_lineage():
            return
        writes, recent = self._sendable(at), RecentRounds.of(head.frames if self._bell.last_ring or posted else [], at)
        if heard := self._bell.unanswered(recent, self._id):
            posted, guest = posted + heard.all_proposals(), guest or (heard if heard.turn else None)
        if (agenda := await self._swaps.agenda(head, writes, posted)) is None:
            return
        if not (agenda.proposals or heard):
            await self._work.wait(_HELD_BACK_S)
            return
        if is_on_a_run := 0 < self._replica.swapped_round == at.round and self._may_keep_others_out():
            self._bell.overhear()
        swapper = Swapper(
            id=self._id,
            distance_s=self._client.distance_s,
            is_staying=self.is_staying and not agenda.large,  # it will be busy taking its own write in
            is_on_a_run=is_on_a_run,
            has_posted=has_posted,
            others=max(heard is not None, len(posted) - len(writes) * has_posted),
        )
        is_recent = self._client.time() - at.time < 2 * _LINGER_S + info.turn_ms / 1000
        guest = guest if guest and guest.writer not in (self._id, info.combiner) else None
        if not (self.role is Role.GUEST and agenda.large and agenda.large.keeps_turn):
            info = swapper.info_after(info, is_recent, guest)
        await self._swap(head, etag, writes, agenda, recent, info)
        self._poster.note_take_over()

    async def _prepare_to_leave(self, head: Head, has_posted: bool) -> tuple[list[Proposal], Post | None]:
        """This round may be the process's last, so it first sees to sealing, and to whoever is waiting."""
        info, distance_s, sealer = head.combining, self._client.distance_s, self.builder.sealer
        sealer.start_if_due(head, self._env.tuning.seal_bytes)
        if not (self.is_staying or self._swaps.lost_races or info.combiner):
            await sealer.wait(_SEAL_WAIT_S)
        if self._may_keep_others_out():
            await self._bell.heard_once(_FRESH_FOR_SWAP_S + distance_s)
        is_deposing = self.role is Role.WRITER and (info.combiner or (info.holder and has_posted))
        if not is_deposing or info.crowd >= HEAVY_CROWD or self._client.latency_s >= _READ_FIRST_LATENCY_S:
            return [], None
        inbox = self._new_combiner(head.position).inbox
        try:
            await inbox.read_once(_READ_FIRST_S)
            return inbox.proposals(), inbox.next_turn()
        finally:
            await inbox.close()

    def _is_summoned(self) -> bool:
        """Whether it has heard a ring that nobody else is there to answer."""
        head, has_tried = self._replica.head, self._swaps.lost_races > _SUMMONS_TRIES or self._retry.failures
        if head is None or head.combining.holder or head.combining.combiner or has_tried:
            return False
        ring = self._bell.last_ring and self._bell.unanswered(RecentRounds.of(head.frames, head.position), self._id)
        return ring is not None and self._env.now() < self._leave_at

    async def _swap(
        self, head: Head, etag: str, writes: list[Write], agenda: Agenda, recent: RecentRounds, info: CombinerInfo
    ) -> Head | None:
        ending = await self._swaps.swap(head, etag, writes, agenda, recent, info)
        if isinstance(ending, Unknown):
            await self._back_off()
            return None
        if ending:
            self._retry.reset()
        return ending

    def _sendable(self, at: Position) -> list[Write]:
        """Refuses, at no cost, the unsent writes whose preconditions fail at a head confirmed since they began."""
        writes = self._pending.ready(at)
        for write in writes:
            request = write.request
            is_current = self._replica.last_confirmed > write.head_requests_before
            if request and is_current and not (write.may_land or write.large) and request.has_preconditions():
                view = self._local.view()
                if view.position == at and (refusal := Judge(view, at).refusal(request)):
                    write.decide(Decision(write.id, refusal[0], at.commit, at.lineage, at.round, refusal[1]))
        return [write for write in writes if not write.result.done()]

    def _new_combiner(self, at: Position) -> Combiner:
        return Combiner(self._id, self._client, self._local, self._bell, at, self._work)

    async def _resign(self) -> None:
        """Leave the role without a swap; waiting writers will take it over."""
        self._id = self._env.random.randbytes(8)
        await self._stop_combining()

    async def _stop_combining(self) -> None:
        combiner, self._combiner = self._combiner, None
        if combiner:
            await combiner.inbox.close()

    async def _back_off(self) -> None:
        if self._combiner:
            self._combiner.note_failure()
        first_s, longest_s = (0.01, 0.1) if self._combiner else (0.04, 2.0)
        await self._hurry.wait(self._retry.next_pause_s(first_s, longest_s))
