"""The one loop of a process's writes: it gives the `Machine` the facts, and carries out its actions."""

import asyncio
import math
from collections import deque
from collections.abc import Sequence
from contextlib import AsyncExitStack, nullcontext, suppress
from typing import cast

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, logger
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.head import CombinerInfo, HeadHeader
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.polling import Polling, is_tight
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Post
from bucketlog.replica.bulletin import Interest
from bucketlog.replica.confirmation import Unconfirmed
from bucketlog.replica.log import Log
from bucketlog.replica.state import Known
from bucketlog.tasks import Children, Flag, retrieve_failure
from bucketlog.writer.call.interruptions import CANCELLATION_TURNS
from bucketlog.writer.call.narrow_writes import suit_a_narrow_checkout
from bucketlog.writer.call.pending import PendingWrites, SyncNotes, Write
from bucketlog.writer.inbox.answers import Answerer, AnswerFetcher
from bucketlog.writer.inbox.mailbox import OutgoingPost, seal_with
from bucketlog.writer.inbox.mirrored_listener import MirroredListener
from bucketlog.writer.inbox.outbox import Outbox
from bucketlog.writer.inbox.place import Inbox
from bucketlog.writer.inbox.turns import Turns
from bucketlog.writer.policy.lag import is_fresh_for_post
from bucketlog.writer.policy.lookout import Lookout
from bucketlog.writer.policy.machine import Machine, State
from bucketlog.writer.policy.starvation import Starvation
from bucketlog.writer.policy.timing import (
    GATHERING_S,
    LINGER_S,
    MIRRORS_PACING,
    ROUND_S,
    SCARCE_PACING,
    STORES_PACING,
    is_calm,
    is_listed,
    post_gap_s,
    round_gap_s,
    shards_for,
    shares_posts,
)
from bucketlog.writer.policy.upload_delay import UploadDelay
from bucketlog.writer.policy.vocabulary import (
    Action,
    Ask,
    Facts,
    Heard,
    InboxMode,
    Look,
    Peek,
    Read,
    RequestResult,
    Send,
    Swap,
    Wait,
)
from bucketlog.writer.round.races import Races
from bucketlog.writer.round.rounds import Rounds

_REMEMBERED_ROUNDS = 512  # a post is judged only if its writer has seen one of them
_REMEMBERED_POSTS = 16
_SETTLING_S = 1.0
_STALE_POST_S = 5.0  # one that still waits has been sent again
_READING_BEAT_S, _NARROW_BEAT_S = 0.1, 1.0
_WIDE_S = 2.0
_PROVEN_RIGHTS_S = 30.0
# Each step looks at every waiting write. Without a rest, each new one of a busy process would cost a step.
_FEW_WRITES, _REST_A_WRITE_S = 32, 30e-6
_GATHERINGS_SHARE = (
    0.08  # of the gap between advances on a full host, where writers that are woken together run in turn
)


class Writer:
    """One task drives all of a process's writes, so that concurrent ones share a round or a post."""

    def __init__(self, client: BucketClient, local: LocalCopy, log: Log, sync_notes: SyncNotes) -> None:
        self._client, self._sync_notes = client, sync_notes
        self._env = env = client.env
        self._local, self._log = local, log
        self._replica, self._poller = log.replica, log.poller
        self._inbox = Inbox(client)
        self._work = Flag()
        self._replica.changed.relays.append(self._work)
        self._lookout = Lookout(client, log, lambda: self.machine.id)
        self._pending = PendingWrites(log, local, env, self._work, self._lookout.for_successor)
        self.machine = Machine(env.tuning, env.random, env.now())
        self.rounds = Rounds(client, local, log, self._pending, self._work, sync_notes, self._serve_as_named)
        self._children, self._listening = Children(), Children()
        self._answerer = Answerer(client, log, self._children)
        self._answer_fetcher = AnswerFetcher(client, local, log, self._pending, self.machine.lag, self._work)
        self._turns = Turns(client, log.replica, self._children, self._work)
        self._races = Races(env, log.replica)
        self._upload_delay = UploadDelay(client, self._children)
        self._driving: asyncio.Task[None] | None = None
        self._listener: MirroredListener | None = None
        self._starvation = Starvation(env, lambda: not is_calm(self._replica.known.combining.crowd))
        self._moved_at = client.moved_at
        self._seals_names = self._is_reading_decisions = False
        self._stored_post_at = -math.inf
        self._fell_back_at = -math.inf  # from the mirror's inbox to the store's
        self._children.start(self._settle_in())
        self._own_posts: deque[str] = deque(maxlen=_REMEMBERED_POSTS)

    async def _settle_in(self) -> None:
        """A process that stays loads in good time what it would need in a crowd."""
        await asyncio.sleep(_SETTLING_S)
        self._seals_names = bool(seal_with(bytes(16)))

    @property
    def is_behind(self) -> bool:
        is_outrun = self.machine.lag.was_outrun(self._env.now()) or self._poller.narrowing.is_on
        return is_outrun or self._replica.requests.is_behind(self._replica.known)

    async def read_ahead(self) -> Position:
        """Sync, for a caller that plans its write from what it reads. The write then need not read `head` again."""
        if self.machine.state is State.IDLE:
            self._listen(InboxMode.BELL, self._replica.known.combining)
        head = await self._log.whole_head()
        if is_fresh_for_post(self._env.now() - self._replica.known.confirmed_at, self._client.distance_s):
            self.machine.read_ended(True, self._env.now())
        return head.position

    def add(self, write: Write) -> None:
        self._pending.add(write)
        if self._local.keep_prefixes is not None and write.request and not self._has_combiner:
            with suppress(Error):  # so that they come while `head` is being read
                if not is_tight(Polling.of(view := self._local.view()).pace_ms(self._env.tuning)):  # or it will post
                    self.rounds.builder.old_records.are_held(view, write.request)
        self._start()
        if self._is_reading_decisions:
            self._children.ensure(self._post_meanwhile)

    async def _post_meanwhile(self) -> None:
        """Confirming a round takes a trip or two, and the next may be there by then, so a new write does not wait."""
        while self._is_reading_decisions and any(write.is_new for write in self._pending.waiting()):
            writes = None
            try:
                if (writes := self.machine.post_meanwhile(self._facts(None), self._env.now())) is None:
                    return
                if writes:
                    await self._send(cast(Sequence[Write], writes), None)
            except Error:  # the next step meets it too
                self.machine.send_ended(writes or [], RequestResult.FAILED, self._env.now())
                return self._work.set()
            await asyncio.sleep(ROUND_S / 4)

    @property
    def _has_combiner(self) -> bool:
        return (header := self._replica.newest_header) is not None and bool(header.combining.combiner)

    def withdraw(self, write: Write, reason: Error) -> None:
        write.withdraw(reason)
        self.machine.hurry()
        self._work.set()
        self.attend_to(write)

    def attend_to(self, write: Write) -> None:
        """Its loop rests while every write is held."""
        if not write.has_ended:
            self._start()

    @property
    def has_role(self) -> bool:
        return self._replica.known.combining.combiner == self.machine.id

    async def retire(self) -> None:
        """For a process that is ending, but may still write. From now on it does so as a short command would."""
        self.machine.following_since = math.inf
        self._leave_soon()
        give_up_at = self._env.now() + 2 * LINGER_S
        while self.has_role and self._driving and not self._driving.done() and self._env.now() < give_up_at:
            await self._replica.changed.wait(_READING_BEAT_S)

    def _leave_soon(self) -> None:
        self.machine.leave_at = self._env.now() + LINGER_S
        self._work.set()

    async def close(self) -> None:
        self._pending.give_up(Unavailable("The checkout was closed while the write was waiting."))
        self._leave_soon()
        try:
            if self._driving and self.has_role:
                await asyncio.wait([self._driving], timeout=2 * LINGER_S)
        finally:
            await self._children.close()
            await self._listening.close()
            await self.rounds.syncs.close()
            await self.rounds.builder.close()

    def _start(self) -> None:
        self._work.set()
        self._driving = self._children.ensure(self._drive)

    async def _drive(self) -> None:
        while True:
            if (self._local.has_thin or self._poller.narrowing.has_chosen) and self._poller.decide_narrow():
                with suppress(Error):  # the ordinary way meets it too
                    if await self._drive_narrowly():
                        return
            if await self._drive_widely():
                return

    async def _drive_widely(self) -> bool:
        """Like `_drive_narrowly`. It lets go now and then, or a steady writer would never become narrow."""
        narrowing, let_go_at = self._poller.narrowing, self._env.now() + _WIDE_S
        with self._poller.watching(Interest.VERDICTS, may_be_thin=True), narrowing.staying_wide(lingers=False):
            if self._replica.known.combining.hears_mirror:  # nobody is woken to hear that it still answers
                await self._replica.take_news(may_wait=False)
            while not (narrowing.has_chosen and self._env.now() > let_go_at and self._is_only_posting):
                is_repairing = self._replica.is_damaged
                try:
                    if not await self._step():
                        return True
                except Unconfirmed:
                    self.machine.swap_ended(RequestResult.FAILED, self._env.now())
                except Error as error:
                    self.machine.abdicate()
                    if isinstance(error, Corrupt) and not (is_repairing or isinstance(error, DamagedObject)):
                        self._replica.note_damage()
                    else:
                        logger.debug("cannot write: %s", error)
                        self._pending.give_up(error)
                        self._stop_listening()
                except Exception as error:  # or the inbox would be listed for ever, and writes would blame the bucket
                    self._pending.give_up(Error(f"bucketlog failed while writing ({error!r}). Please report this."))
                    self.machine.abdicate()
                    self._stop_listening()
                    raise
        return False

    @property
    def _is_only_posting(self) -> bool:
        return self.machine.state is State.POSTING and not self._listener

    async def _drive_narrowly(self) -> bool:
        """True once there is nothing left to do, and False as soon as it needs the whole log."""
        replica, poller = self._replica, self._poller
        with poller.watching(Interest.VERDICTS, may_be_thin=True):
            while poller.decide_narrow() and not (self.has_role or self._listener):
                if header := replica.known.header:  # whole rounds may have come, as a neighbour's news
                    await self._pending.read_decisions(header.position)
                self._work.clear()
                known, writes = replica.narrowly_known, self._pending.waiting()
                facts = self._facts(None)._replace(known=known, time=self._client.clock.fine_time())
                if facts.is_outdated or not suit_a_narrow_checkout(writes, known.round, self._env.tuning):
                    break
                if known.round < replica.known.round:
                    facts = facts._replace(known=replica.known)
                if (actions := self.machine.step_narrowly(facts, self._env.now())) is None:
                    break
                if not actions:
                    return True
                for action in actions:
                    match action:
                        case Send(posted, ahead):
                            await self._send(cast(Sequence[Write], posted), ahead)
                        case Ask():
                            self._request(action)
                        case Look(max_age_s):
                            poller.want_fresh(max_age_s, may_be_thin=True)
                        case Read():
                            self.machine.read_ended(await poller.poll(may_be_thin=True), self._env.now())
                        case Wait(until):
                            await self._work.wait(min(_NARROW_BEAT_S, until - self._env.now()))
        return False

    async def _step(self) -> bool:
        """False if there is nothing left to do."""
        while header := self._replica.known.header:
            self._is_reading_decisions = True
            try:
                read = await self._pending.read_decisions(header.position)
            finally:
                self._is_reading_decisions = False
            if not read:
                break
            if any(write.has_ended for write in read):
                for _ in range(3 + CANCELLATION_TURNS):  # tasks that were just answered add to the next round
                    await asyncio.sleep(0)
        self._work.clear()
        facts = self._facts(header)
        if self._answerer.owed and header and self._replica.known.is_own and (listener := self._listener):
            listener.recent = self._recent(listener.recent, header.position)
            self._answerer.answer(listener.recent)
        actions = self.machine.step(facts, self._env.now())
        self._client.refusals.is_combining = self.machine.is_awaited(facts, self._env.now())
        self._client.refusals.waiting_writes = len(facts.writes)
        for action in actions:
            match action:
                case InboxMode():
                    self._listen(action, facts.known.combining)
                case Send(writes, ahead):
                    await self._send(cast(Sequence[Write], writes), ahead)
                case Peek() | Ask():
                    self._request(action)
                case Look(max_age_s, is_of_head):
                    self._poller.want_fresh(max_age_s, is_of_head)
                    self._lookout.note_look()
                case Read(whole):
                    may_swap = whole and facts.known.header  # a first read mostly finds a combiner to post to
                    with self._replica.wanting_sections() if may_swap else nullcontext():
                        await self._read(whole)
                case Swap():
                    async with AsyncExitStack() as checks:
                        await self._swap(action, checks)
                case Wait(until):
                    self._lookout.note_wait(self.machine.state is State.POSTING and bool(facts.writes))
                    if len(facts.writes) > _FEW_WRITES:
                        await asyncio.sleep(min(until - self._env.now(), len(facts.writes) * _REST_A_WRITE_S))
                    await self._work.wait(until - self._env.now())
                    self.machine.note_wake(self._env.now())
        if self.machine.state is State.IDLE and self._listener and self._listener.is_overhearing:
            await self._work.wait(math.inf)
            return True
        return self.machine.state is not State.IDLE

    def _request(self, action: Action) -> None:
        answer_fetcher = self._answer_fetcher
        self._children.start(
            answer_fetcher.ask(cast(Write, action.write).id) if isinstance(action, Ask) else answer_fetcher.peek()
        )

    async def _read(self, whole: bool) -> None:
        """On a full link it may last for minutes, so the wait ends once the writes can do without it."""
        reading = asyncio.create_task(self._poller.poll(whole=whole))
        reading.add_done_callback(retrieve_failure)
        try:
            while not (await asyncio.wait([reading], timeout=_READING_BEAT_S))[0]:
                facts, now = self._facts(None), self._env.now()
                if self.machine.ahead(facts, now):
                    return
                for action in self.machine.lag.requests(facts, now):
                    self._request(action)
            self.machine.read_ended(reading.result(), self._env.now())
        finally:
            reading.cancel()

    def _facts(self, header: HeadHeader | None) -> Facts:
        client, known, pending, now = self._client, self._replica.known, self._pending, self._env.now()
        is_outdated = (
            self._replica.is_damaged or known.confirmed_at < client.moved_at or pending.would_stamp_an_old_lineage()
        )
        is_outdated |= self._poller.error is not None  # a read will meet it again, if it lasts
        if self._moved_at != client.moved_at:  # its posts lie in an inbox that nobody reads any more
            self._moved_at = client.moved_at
            self.machine.send_ended(pending.waiting(), RequestResult.FAILED, now)
        heard, writes = Heard(), pending.unheld()
        if header and (listener := self._listener):
            if listener.is_serving or listener.has_news:
                listener.recent = self._recent(listener.recent, header.position)
                listener.room.prune(listener.recent, client.time())
            listener.put_off_fetching(self.machine.has_lost and bool(writes))
            heard = listener.heard(now, header.combining.extra_ms / 1000)
        delays = client.distance_s, client.latency_s, self._poller.schedule.slowdown
        time = client.clock.fine_time() if known.header else 0
        load = self._starvation.starved_s, self._poller.download_s, self._poller.advance_gap_s
        is_whole = self._local.keep_prefixes is None
        known = self._turns.attend(known, self.machine.id, writes, self.rounds.large_round_s)
        # On a full host, quicker looks would only take the combiner's CPU.
        is_quick = known.combining.hears_mirror and not self._poller.advance_gap_s and self._poller.serving_mirror()
        pacing = MIRRORS_PACING if is_quick else SCARCE_PACING if client.refusals.pace_s else STORES_PACING
        fetches = (old_records := self.rounds.builder.old_records).fetching_since, old_records.fetched_at
        limits = client.batch_bytes, client.refusals.pause_s
        return Facts(known, writes, heard, time, *delays, is_outdated, *load, is_whole, pacing, *fetches, *limits)

    def _recent(self, recent: RecentRounds | None, at: Position) -> RecentRounds:
        if recent and recent.last_round == at.round:
            return recent
        later = [frame for frame in self._replica.latest if recent and recent.last_round < frame.round <= at.round]
        if recent and later and recent.leads_to(later[0]) and later[-1].chain == at.chain:
            recent.extend(later, _REMEMBERED_ROUNDS)
            return recent
        head = self._replica.known.head
        held = [frame for frame in self._local.recent_frames() if frame.round <= at.round]
        frames = max(held if held and held[-1].chain == at.chain else [], head.frames if head else [], key=len)
        return RecentRounds.of(frames, at)

    def _listen(self, inbox_mode: InboxMode, info: CombinerInfo) -> None:
        if inbox_mode is InboxMode.OFF:
            self.rounds.builder.rest()
            if self._listener and (self._listener.is_serving or self.machine.state is not State.IDLE):
                self._stop_listening()
            return
        if self._listener and self._listener.is_serving and inbox_mode is InboxMode.BELL:
            self._stop_listening()
        if self._listener is None:
            self._listener = MirroredListener(
                self._client,
                self._inbox,
                self._mirror_client,
                self._replica.store_id,
                self._own_posts,
                self._listening,
                self._work,
            )
            self._listener.on_post = self._note_post
        if (
            inbox_mode is not InboxMode.BELL
            and not self._listener.is_serving
            and (header := self._replica.known.header)
        ):
            self._listener.recent = self._recent(self._listener.recent, header.position)
            head, stale_at = self._replica.known.head, self._client.clock.fine_time() - _STALE_POST_S
            frames = head.frames if head else self._replica.latest
            self._listener.first_round = max((frame.round for frame in frames if frame.time < stale_at), default=0)
        if inbox_mode is InboxMode.SERVE and not is_calm(info.crowd):
            self._listening.ensure(self._starvation.watch)
        if inbox_mode is InboxMode.STAND_BY:
            self._answerer.owed.clear()  # their writers ask again
            if self._env.now() - self._replica.known.advanced_at > 2 * ROUND_S or not info.combiner:
                self.rounds.builder.get_ready(self._listener.room.proposals(), info)
            else:
                self.rounds.builder.rest()
        self._listener.is_listed = is_listed(self._replica.known.header)
        self._listener.listen(inbox_mode, info)

    def _serve_as_named(self, info: CombinerInfo) -> None:
        """Writers post as its round says from now on, so it listens for them while it stores that round's spare."""
        if info.combiner == self.machine.id:
            self._listen(InboxMode.SERVE, info)

    def _note_post(self, post: Post) -> None:
        self.rounds.builder.read_ahead(post)
        self._answerer.note(post)

    def _stop_listening(self) -> None:
        self._answerer.owed.clear()
        self._listener = None
        self._listening.cancel()

    def _mirror_client(self) -> BucketClient | None:
        return mirror.client if (mirror := self._log.mirror.current()) else None

    def _will_hear_mirror(self) -> bool:
        """Until it has tried that inbox, its polls are the evidence. Or each new term would send writers to `head`."""
        if (listener := self._listener) and (listener.hears_mirror or listener.is_deaf_to_mirror):
            return listener.hears_mirror
        return (mirror := self._log.mirror.current()) is not None and mirror.serves

    def _inbox_for(self, writes: Sequence[Write], info: CombinerInfo) -> Inbox:
        """A write that has hung at the mirror, or has waited there in vain, goes to the store's own.

        Such posts are timed by the mirror's pace, so they go there only as often as the store's pace allows.
        """
        if info.hears_mirror and (mirror := self._poller.serving_mirror()):
            inbox, now = Inbox.of_mirror(mirror.client, self._client), self._env.now()
            gap_s = post_gap_s(info.crowd, pacing=STORES_PACING)
            patience_s = max(0.9 * inbox.timeout_s, self.machine.rank * gap_s)  # or a crowd would all turn at once
            if now < self._fell_back_at + gap_s or all(now - write.first_sent_at < patience_s for write in writes):
                return inbox
            self._fell_back_at = now
        return self._inbox

    async def _send(self, writes: Sequence[Write], ahead: Known | None) -> None:
        known, round_s = ahead or self._replica.known, self.rounds.large_round_s
        self._pending.ready((header := cast(HeadHeader, known.header)).position)
        if not (writes := [write for write in writes if write.may_be_sent]):
            return
        for write in writes:
            write.anchor_first &= ahead is None and self._lookout.wants_anchor_first
        name_key = header.combining.name_key if self._seals_names else b""
        terms = self.machine.id, round_s, name_key, ahead is not None, self.machine.is_staying(self._env.now())
        inbox, endpoints = self._inbox_for(writes, header.combining), self._replica.residence.endpoints
        load = self._poller.advance_gap_s > 0, round_gap_s(header.combining.crowd, self._replica.latest)
        outgoing = OutgoingPost(self._client, inbox, self._pending, writes, known, header, *terms, *load, endpoints)
        moved_at = self._client.moved_at
        await outgoing.send_guard.wait_for_notes(self._sync_notes)
        outbox = None if ahead else self._outbox_for(writes, header)
        if outbox and outgoing.leave_in(outbox):
            self.machine.post_left(writes, header.position.round, self._env.now())
            return self._work.set()
        outbox = outbox if outbox and outbox.open() else None
        if not outbox:  # or it may have others' posts in it
            self._own_posts.append(outgoing.key)
        sent_at, size = self._env.now(), sum(write.size for write in writes)

        def on_uploaded() -> None:
            self.machine.note_upload(size, self._upload_delay.transfer_s(self._env.now() - sent_at))
            self._work.set()

        async def send() -> None:
            if outbox:
                gathering_s = GATHERING_S + _GATHERINGS_SHARE * self._poller.advance_gap_s
                self.machine.posts_gathered(await outgoing.gather_from(outbox, gathering_s))
            ending = await outgoing.send(self._upload_delay, on_uploaded)
            ending = ending if moved_at == self._client.moved_at else RequestResult.FAILED  # it lies in the old place
            took_s = (now := self._env.now()) - sent_at
            if ending is RequestResult.CONTENDED and inbox is self._inbox:
                self._client.refusals.note_storm()
            self.machine.send_ended(writes, ending, now, took_s * outgoing.is_bulky, self._client.refusals.pause_s)
            self.machine.lag.note_trip(took_s)
            if ending is not RequestResult.DONE:
                self._seals_names &= not outgoing.is_name_refused
                self._work.set()
            else:
                self._stored_post_at = sent_at

        sending = self._children.start(send())
        if outbox:
            sending.add_done_callback(lambda _: outbox.collect())  # it may be cancelled before it begins

    def _outbox_for(self, writes: Sequence[Write], header: HeadHeader) -> Outbox | None:
        """None if their post must go by itself."""
        if not ((bulletin := self._replica.bulletin) and bulletin.has_neighbours):
            return None
        outbox = Outbox(bulletin.outbox_path)
        if any(write.sends > 1 for write in writes):  # even if the crowd has shrunk while they waited there
            outbox.replace()
            return None
        if not shares_posts(header.combining.crowd):
            return None
        # Only this process can check a fence as the request leaves, and it must not write by a neighbour's rights.
        is_plain = all(write.request and not (write.fences or write.is_large) for write in writes)
        return outbox if is_plain and self._env.now() - self._stored_post_at < _PROVEN_RIGHTS_S else None

    async def _swap(self, swap: Swap, checks: AsyncExitStack) -> None:
        if (head := (known := self._replica.known).head) is None:
            return
        if not self.rounds.builder.sections.can_follow(head):
            with self._replica.wanting_sections():
                return await self._read(whole=True)
        if self.machine.state is State.RACING and self._races.leave_to_a_neighbour(head.position):
            return self.machine.swap_ended(RequestResult.LOST, self._env.now())
        await self.rounds.prepare(head, swap.may_be_last, checks)
        if self._replica.known.round > head.position.round:  # a far writer that never lost would never post
            return self.machine.swap_ended(RequestResult.OUTDATED, self._env.now())
        if self._replica.known.head is not head or self._pending.would_stamp_an_old_lineage():
            return
        listener, recent, posted = self._listener, RecentRounds(head.position), []
        expires = math.inf
        if swap.info.combiner == self.machine.id and self._will_hear_mirror():
            swap = swap._replace(info=replace(swap.info, hears_mirror=True))
        if listener and not listener.room.is_empty:
            listener.recent = recent = self._recent(listener.recent, head.position)
            listener.room.prune(recent, self._client.time())  # at the last moment: this process may have been paused
            posted, expires = listener.room.proposals(), listener.room.first_expiry()
            if is_calm(head.combining.crowd) and shards_for(swap.info.crowd) > shards_for(head.combining.crowd):
                del posted[1:]  # a first large round is slow to judge, and until it lands the crowd rings and resends
        ending, offered = await self.rounds.make(head, known.etag, posted, recent, swap, expires)
        self.machine.swap_ended(ending, self._env.now())
        if listener and ending is RequestResult.DONE:
            listener.room.served(offered, swap.info.guest)
