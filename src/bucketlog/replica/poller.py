"""The one loop that sends a process's polls of `head`, when its `Schedule` says so."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from typing import TYPE_CHECKING, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, logger
from bucketlog.errors import Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.bulletin import Interest
from bucketlog.replica.narrow import Narrowing
from bucketlog.replica.replica import Replica
from bucketlog.replica.schedule import OWN_POLL_S, Facts, Next, Schedule
from bucketlog.tasks import Children, Flag, Signal, retrieve_failure

if TYPE_CHECKING:
    from bucketlog.replica.mirror.mirror import Mirror

_DOZE_S: Final = 4.0, 5.0
_LEAST_DOZERS, _MOST_DOZERS = 8, 20  # checkouts on a machine. Among so many, one is always about to look
_YIELD_FACTOR, _LONGEST_YIELD_S, _MIRROR_TRIPS = 5, 1.0, 40
_SPIKE_S: Final = 0.3
_REPEATING_S: Final = 2.0  # for so long, a lone process that hears nothing new polls without planning
_READING_S: Final = 3.0  # after its last read, a process that is not watched leaves the news until its next
_STANDING_PLAN_S: Final = 0.4  # news only puts a poll off, so one that is further away than this is not planned again


class _Repeats(Struct, gc=False):
    """Polls that are planned together."""

    gap_s: float
    until: float
    most_flying: int


class Poller:
    """It runs while the checkout follows the log, or somebody wants a poll."""

    def __init__(self, replica: Replica, local: LocalCopy, client: BucketClient, interval_s: float | None) -> None:
        self._replica = replica
        self._local = local
        self._client = client
        self._env = env = client.env
        self.schedule = Schedule(env.tuning, env.random, interval_s)
        self.narrowing = Narrowing(client, local, replica, interval_s)
        self.mirror: Callable[[], Mirror | None] = lambda: None  # which its `Log` sets
        self._serving: Mirror | None = None  # to which the polls that are planned go
        self._head_polled_at = env.now()
        self._error: Error | None = None
        self._children = Children()
        self._woken, self._landed = Flag(), Signal()
        self._doze_s = 0.0  # for so long it leaves the polls to its neighbours, without a look at the rota
        self._resting: dict[Flag, float] = {}  # each with the time from which it may be woken
        self._due_at = -math.inf  # of the next poll, while the plan for it stands
        self._repeats: _Repeats | None = None
        self._alarm: asyncio.TimerHandle | None = None
        self.may_lack_news = False  # it is not woken for every round: call `hear_news` before a read
        self._read_at = env.now()
        self._watchers = dict.fromkeys(Interest, 0)
        self._asked: asyncio.Future[bool] | None = None  # the end of the next poll
        self._wants_whole = self._wants_log = False  # all of `head`, and more than sections
        self._wholes = 0  # under way
        self._followers = 0
        self._took_s = 0.0, 0.0  # the last two polls
        self._mirror_took_s = deque[float](maxlen=_MIRROR_TRIPS)  # `distance_s` is slow to see a new link

    @property
    def error(self) -> Error | None:
        """Why the log cannot be followed, if waiting will not help."""
        return self._error or self._client.keys_error

    # Demands

    async def poll(self, *, whole: bool = False, may_be_thin: bool = False) -> bool:
        """Try once, with a request that is sent after this call. A restore goes on if the caller stops waiting."""
        if not may_be_thin:
            self._widen()
        if self._asked is None:
            self._asked = asyncio.get_running_loop().create_future()
            self._asked.add_done_callback(retrieve_failure)
        self.schedule.is_asked, self._wants_whole = True, self._wants_whole or whole
        self._wake()
        return await asyncio.shield(self._asked)

    async def landing(self) -> None:
        """Wait for the end of a poll that is under way, if one is."""
        if self.schedule.flying:
            await self._landed.wait()

    def want_fresh(self, max_age_s: float, is_of_head: bool = False, may_be_thin: bool = False) -> None:
        """Poll, unless a process of this machine has done so within that time."""
        if not may_be_thin:
            self._widen()
        if is_of_head:
            self._head_polled_at = -math.inf
        self.schedule.look(self._env.now() - max_age_s)
        self._wake()

    def _widen(self) -> None:
        self._wants_log = True
        self.narrowing.note_demand()

    def follow(self) -> None:
        self._followers += 1
        if not self.schedule.is_following:
            self.schedule.follow(self._env.now())
            self._wake()

    def unfollow(self) -> None:
        self.schedule.is_following = False
        self._plan_again()

    async def watch(self, timeout_s: float | None, may_be_thin: bool = False) -> None:
        """Wait until the copy may have advanced, even in a process that follows the log at no other time."""
        self.follow()
        self._begin_watching(Interest.ALL)
        try:
            with nullcontext() if may_be_thin else self.narrowing.staying_wide():
                await self._replica.advanced.wait(timeout_s)
        finally:
            self._end_watching(Interest.ALL)
            self._followers -= 1
            if not self._followers:
                self.unfollow()

    @property
    def download_s(self) -> float:
        """How long polls take, if they are bringing much. A single slow one counts for less."""
        replica, schedule = self._replica, self.schedule
        if replica.requests.is_heavy or replica.applying or self._client.bucket.traffic.under_way:
            flying_s = self._env.now() - schedule.sent_at if schedule.flying else 0.0
            return max(sorted([*self._took_s, flying_s])[1], flying_s - _SPIKE_S)
        return 0.0

    @property
    def advance_gap_s(self) -> float:
        """That it should leave between advances, which is 0 unless many are writing and its host is short of cores."""
        header, bulletin = self._replica.known.header, self._replica.bulletin
        return bulletin.load.advance_gap_s(header.combining) if header and bulletin else 0.0

    @property
    def _is_dozing(self) -> bool:
        return self._doze_s > 0 and not self._watchers[Interest.VERDICTS]

    @property
    def is_awake(self) -> bool:
        is_read = self._env.now() - self._read_at < self._env.tuning.idle_after_s
        return is_read or sum(self._watchers.values()) > self._watchers[Interest.VERDICTS]

    @property
    def awaits_verdicts(self) -> bool:
        return self._watchers[Interest.VERDICTS] > 0

    def note_read(self) -> bool:
        """Safe from any thread. True if it was not being read: call `wake` on its loop."""
        before, self._read_at = self._read_at, self._env.now()
        return self._read_at - before >= self._env.tuning.idle_after_s

    def wake(self) -> None:
        self.note_read()
        self._wake()

    async def hear_news(self) -> None:
        """Take the rounds that it was not woken for. It never waits."""
        if bulletin := self._replica.bulletin:
            bulletin.listen(Interest.ALL, self._woken.set)
            await self._replica.take_news(may_wait=False)
        self.may_lack_news = False

    @contextmanager
    def watching(self, interest: Interest = Interest.ALL, may_be_thin: bool = False) -> Iterator[None]:
        """Keeps the process woken for the news that concerns it."""
        self._begin_watching(interest)
        try:
            with nullcontext() if may_be_thin else self.narrowing.staying_wide():
                yield
        finally:
            self._end_watching(interest)

    def _begin_watching(self, interest: Interest) -> None:
        before = self._interest()
        if interest is Interest.IDLE:
            self._read_at = -math.inf  # the reads with which it started up
        self._watchers[interest] += 1
        if self._interest() is not before or (self._doze_s and interest is Interest.SYSTEM):
            self._wake()

    def _end_watching(self, interest: Interest) -> None:
        self._watchers[interest] -= 1
        if interest is Interest.ALL:
            self.note_read()

    async def rest(self, seconds: float) -> None:
        """For loops that look round now and then. They wait somewhat longer, until the process wakes anyway."""
        self._resting[woken := Flag()] = self._env.now() + seconds
        try:
            await woken.wait(seconds + (_DOZE_S[1] if self._is_dozing else min(seconds / 2, _DOZE_S[1])))
        finally:
            del self._resting[woken]

    async def close(self) -> None:
        await self._children.close()
        self.narrowing.rest()
        if self._asked:
            self._asked.cancel()

    # The loop

    def _wake(self) -> None:
        self._plan_again()
        if not self.schedule.has_nothing_to_do:
            self._children.ensure(self._run)

    def _plan_again(self) -> None:
        self._due_at, self._repeats = -math.inf, None
        self._woken.set()

    def _ring(self) -> None:
        repeats, bulletin, now = self._repeats, self._replica.bulletin, self._env.now()
        if (
            repeats
            and bulletin
            and bulletin.is_alone
            and now < repeats.until
            and self.schedule.flying < repeats.most_flying
        ):
            self._send(now)
            self._due_at = now + repeats.gap_s
            self._set_alarm(repeats.gap_s)
            self._end_rests(now)
            return
        self._plan_again()
        if not bulletin or self.narrowing.is_on:
            self._replica.wake_all()  # another process may have advanced the copy

    def _end_rests(self, now: float) -> None:
        for woken, rested_at in self._resting.items():
            if rested_at <= now:
                woken.set()

    def _interest(self) -> Interest | None:
        watchers = self._watchers
        unread_s = self._env.now() - self._read_at if self.schedule.is_following else math.inf
        if watchers[Interest.ALL]:
            return Interest.ALL
        if unread_s >= self._env.tuning.idle_after_s:
            return next((interest for interest, count in watchers.items() if count), None)
        if unread_s < _READING_S or not (bulletin := self._replica.bulletin) or bulletin.is_alone:
            return Interest.ALL
        return Interest.SYSTEM if watchers[Interest.SYSTEM] or watchers[Interest.VERDICTS] else Interest.IDLE

    async def _run(self) -> None:
        replica, schedule = self._replica, self.schedule
        try:
            while (interest := self._interest()) or not schedule.has_nothing_to_do:
                self._woken.clear()
                if bulletin := replica.bulletin:
                    bulletin.listen(interest, self._woken.set)
                    self.may_lack_news = schedule.is_following and interest is not Interest.ALL
                    if not (bulletin.is_alone or schedule.is_asked or self._wholes):  # news would outrun the reply
                        await replica.take_news()
                now = self._env.now()
                if is_due := self._due_at < now + max(_STANDING_PLAN_S, self._doze_s / 4) or replica.lacks_news:
                    self._plan(now)
                if is_due or not self._is_dozing:
                    self._end_rests(now)
                await self._woken.wait(math.inf)
            if bulletin := replica.bulletin:
                bulletin.leave()
        finally:
            self.may_lack_news, self._doze_s = False, 0.0
            self._set_alarm(math.inf)
            self.narrowing.rest()

    def _plan(self, now: float) -> None:
        """Send any poll that is due, and set the alarm for the next."""
        schedule, bulletin, facts = self.schedule, self._replica.bulletin, self._facts()
        while (due := schedule.next(facts, now)).at <= now + 0.001:
            if bulletin and (rota := facts.rota) and not due.is_retry:
                if schedule.is_poller(facts):
                    rota = replace(rota, poller=facts.name, failures=schedule.failures)
                facts.rota = replace(rota, polled_at=now)
                bulletin.sign(facts.rota)
            self._send(now)
            facts.is_busy |= self._wholes > 0
        if bulletin and facts.rota and due.is_deputy and facts.rota.deputy_at != due.at:
            bulletin.sign(replace(facts.rota, deputy=facts.name, deputy_at=due.at))
        self._repeats = _Repeats(due.gap_s, now + _REPEATING_S, max(1, schedule.flying)) if due.gap_s else None
        self._doze_s = (share := self._share_of_a_doze(facts, due)) and share * self._env.random.uniform(*_DOZE_S)
        self._due_at = max(due.at, now + self._doze_s)
        self._set_alarm(self._due_at - now)

    def _set_alarm(self, delay_s: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm = asyncio.get_running_loop().call_later(delay_s, self._ring) if delay_s < math.inf else None

    def _share_of_a_doze(self, facts: Facts, due: Next) -> float:
        """0 unless a poller and its deputy are both at work, and will wake this process for all that it wants."""
        rota = facts.rota
        if not rota or facts.name in (rota.poller, rota.deputy) or rota.deputy_at <= self._env.now():
            return 0.0
        if not facts.knows_time or facts.lacks_news or facts.is_stuck or due.is_retry or due.is_deputy:
            return 0.0
        if self._interest() is Interest.IDLE:
            return 1.0
        is_among_many = facts.sharers >= _LEAST_DOZERS and not self._watchers[Interest.SYSTEM]
        is_covered = due.at >= self._env.now() + _STANDING_PLAN_S and rota.deputy_at <= due.at < math.inf
        return min(1.0, facts.sharers / _MOST_DOZERS) if is_among_many and is_covered else 0.0

    def _facts(self) -> Facts:
        replica, client, bulletin, stamp = self._replica, self._client, self._replica.bulletin, -math.inf
        is_stuck = self.error is not None or replica.is_damaged
        if self.decide_narrow():
            return self._narrow_facts()
        if self.schedule.is_following and (is_stuck or not bulletin):
            with suppress(Error):  # the poll will meet it too, and report it
                stamp = ((status := self._local.status()) and status.confirmed_at) or stamp
        header, self._serving = replica.known.header, self.serving_mirror()
        return Facts(
            replica.known,
            self._serving.info.pace_ms if self._serving else header.pace_ms if header else 0,
            self.is_awake,
            bool(replica.applying or self._wholes),
            is_stuck,
            replica.lacks_news,
            not bulletin or bulletin.is_alone or client.clock.is_settled,
            stamp,
            replica.requests.reply_bytes,
            client.distance_s,
            client.latency_s,
            bulletin.sharers if bulletin else 1,
            bulletin.name if bulletin else "",
            bulletin.rota() if bulletin else None,
            0.0 if bulletin and bulletin.has_neighbours else self.advance_gap_s,
            is_mirrored=self._serving is not None,
            giving_way_s=client.refusals.pause_s,
        )

    def decide_narrow(self) -> bool:
        """Whether its next poll is for sections."""
        is_lasting = (self.schedule.is_following and self.is_awake) or self._watchers[Interest.SYSTEM] > 0
        is_narrow = self.narrowing.decide(is_lasting or self._watchers[Interest.IDLE] > 0)
        return is_narrow and not (self._wants_log or self.error or self._replica.is_damaged)

    def _narrow_facts(self) -> Facts:
        """Sections make no news, so it shares its polls only with its own checkout's processes, by their stamp."""
        replica, client, stamp, self._serving = self._replica, self._client, -math.inf, self.serving_mirror()
        with suppress(Error):
            if (thin := self._local.thin_state()) and thin.boot_id == self._env.boot_id():
                stamp = thin.confirmed_at
        facts = Facts(replica.narrowly_known, header.pace_ms if (header := replica.newest_header) else 0, self.is_awake)
        if self._serving:
            facts.pace_ms, facts.is_mirrored = self._serving.info.pace_ms, True
        facts.is_busy = True  # so that polls take turns, and only one fills a gap
        facts.stamp, facts.idle_gap_s = stamp, self.narrowing.longest_gap_s
        facts.distance_s, facts.latency_s = client.distance_s, client.latency_s
        if self._serving:  # on a full link, its quick polls' spare bytes would starve the largest teams
            queued_s = min(self._took_s) - min(self._mirror_took_s, default=math.inf)
            facts.advance_gap_s = min(_LONGEST_YIELD_S, _YIELD_FACTOR * queued_s)
        return facts

    def serving_mirror(self) -> "Mirror | None":
        if (
            self.awaits_verdicts
            and (header := self._replica.newest_header)
            and (info := header.combining).combiner
            and not info.hears_mirror
        ):
            return None  # that combiner's rounds may reach the mirror only when someone checks it
        return mirror if (mirror := self._wanted_mirror()) and mirror.serves else None

    def _wanted_mirror(self) -> "Mirror | None":
        """A process that polls seldom, or only briefly, gains nothing by one."""
        if (mirror := self.mirror() if self.schedule.is_following else None) and self.is_awake:
            has_read_head = self._replica.known.confirmed_by or self._replica.narrowly_known.confirmed_by
            is_well = has_read_head and self._client.clock.is_settled
            return mirror if is_well and not (self.error or self._replica.is_damaged) else None
        return None

    def _send(self, now: float) -> None:
        self.schedule.sent(now)
        if self._serving and not self._asked and now < self._head_polled_at + OWN_POLL_S:
            self._children.start(self._poll_mirror(self._serving, now))
            return
        self._head_polled_at = now
        asked, whole, is_narrow = self._asked, self._wants_whole, self.decide_narrow()
        self._asked, self._wants_whole, self._wants_log = None, False, False
        self._wholes += whole
        self._children.start(self._poll(asked, whole, is_narrow, now))

    async def _poll_mirror(self, mirror: "Mirror", sent_at: float) -> None:
        before = self._replica.newest_header
        try:
            await mirror.poll()
            self._consider_narrowing()
        finally:
            self._took_s = self._took_s[1], (now := self._env.now()) - sent_at
            self._mirror_took_s.append(now - sent_at)
            is_sooner = self.schedule.ended(True, False, now)  # a failure says nothing of the store's bucket
            self._landed.notify()
            if is_sooner or before is not self._replica.newest_header or self._due_at == math.inf or not mirror.serves:
                self._plan_again()

    def _consider_narrowing(self) -> None:
        if self.schedule.is_following and self.narrowing.is_worth_considering():
            self._children.ensure(self.narrowing.consider)

    async def _poll(self, asked: asyncio.Future[bool] | None, whole: bool, is_narrow: bool, sent_at: float) -> None:
        succeeded, before = True, (self._replica.newest_header, self._replica.bulletin, self._error)
        try:
            succeeded, self._error = (
                await (self.narrowing.poll() if is_narrow else self._replica.read_head(whole)),
                None,
            )
            if asked:
                asked.set_result(succeeded)
            if succeeded and (mirror := self._wanted_mirror()):
                mirror.try_again(self._plan_again)
            if succeeded and not is_narrow:
                self._consider_narrowing()
        except Exception as error:
            if asked:
                asked.set_exception(error)
            if not isinstance(error, Error):
                raise
            if not asked and str(error) != str(self._error):
                logger.warning("cannot follow the log: %s", error)
            self._error = error
        except (KeyboardInterrupt, SystemExit):  # the loop may run again, and a cancellation would pass for closing
            succeeded = False
            if asked and not asked.done():
                asked.set_result(succeeded)
            raise
        finally:
            if self.error:
                self._replica.wake_all()
            if asked:
                asked.cancel()
            self._wholes -= whole
            now = self._env.now()
            self._took_s = self._took_s[1], now - sent_at
            is_sooner = self.schedule.ended(succeeded, now - sent_at >= HEAD_TIMEOUT_S and not succeeded, now)
            bulletin = None if succeeded else self._replica.bulletin
            if bulletin and (rota := bulletin.rota()).polled_at == sent_at:
                bulletin.sign(replace(rota, failures=self.schedule.failures))  # for the next poller
            self._landed.notify()
            has_changed = before != (self._replica.newest_header, self._replica.bulletin, self._error)
            if is_sooner or has_changed or asked or self._due_at == math.inf:
                self._plan_again()
