"""The one loop that sends a process's polls of `head`, when its `Schedule` says so."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final

from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, logger
from bucketlog.errors import Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.bulletin import Interest
from bucketlog.replica.replica import Replica
from bucketlog.replica.schedule import Facts, Next, Schedule
from bucketlog.tasks import Children, Flag, Signal, retrieve_failure

_DOZE_S: Final = 4.0, 5.0
_SPIKE_S: Final = 0.3


class Poller:
    """It runs while the checkout follows the log, or somebody wants a poll."""

    def __init__(self, replica: Replica, local: LocalCopy, client: BucketClient, interval_s: float | None) -> None:
        self._replica = replica
        self._local = local
        self._client = client
        self._env = env = client.env
        self.schedule = Schedule(env.tuning, env.random, interval_s)
        self._error: Error | None = None
        self._children = Children()
        self._woken, self._landed = Flag(), Signal()
        self._is_dozing, self._roused = False, Signal()
        self._read_at = env.now()
        self._watchers = dict.fromkeys(Interest, 0)
        self._asked: asyncio.Future[bool] | None = None  # the end of the next poll
        self._wants_whole = False
        self._wholes = 0  # under way
        self._followers = 0
        self._took_s = 0.0, 0.0  # the last two polls

    @property
    def error(self) -> Error | None:
        """Why the log cannot be followed, if waiting will not help."""
        return self._error or self._client.keys_error

    # Demands

    async def poll(self, *, whole: bool = False) -> bool:
        """Try once, with a request that is sent after this call. A restore goes on if the caller stops waiting."""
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

    def want_fresh(self, max_age_s: float) -> None:
        """Poll, unless a process of this machine has done so within that time."""
        self.schedule.look(self._env.now() - max_age_s)
        self._wake()

    def follow(self) -> None:
        self._followers += 1
        if not self.schedule.is_following:
            self.schedule.follow(self._env.now())
            self._wake()

    def unfollow(self) -> None:
        self.schedule.is_following = False
        self._woken.set()

    @contextmanager
    def following(self) -> Iterator[None]:
        """For a call that waits on the log, in a process that may follow it at no other time."""
        self.follow()
        try:
            yield
        finally:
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
    def is_awake(self) -> bool:
        return self._is_read or sum(self._watchers.values()) > self._watchers[Interest.VERDICTS]

    @property
    def awaits_verdicts(self) -> bool:
        return self._watchers[Interest.VERDICTS] > 0

    @property
    def _is_read(self) -> bool:
        return self._env.now() - self._read_at < self._env.tuning.idle_after_s

    def note_read(self) -> bool:
        """Safe from any thread. True if it was not being read: call `wake` on its loop."""
        was_read, self._read_at = self._is_read, self._env.now()
        return not was_read

    def wake(self) -> None:
        self.note_read()
        self._wake()

    @contextmanager
    def watching(self, interest: Interest = Interest.ALL) -> Iterator[None]:
        """Keeps the process woken for the news that concerns it."""
        before = self._interest()
        if interest is Interest.IDLE:
            self._read_at = -math.inf  # the reads with which it started up
        self._watchers[interest] += 1
        if self._interest() is not before:
            self._wake()
        try:
            yield
        finally:
            self._watchers[interest] -= 1
            if interest is Interest.ALL:
                self.note_read()

    async def rest(self, seconds: float) -> None:
        """For loops that look round now and then. If the process is dozing, they wait until it wakes anyway."""
        if self._is_dozing:
            began_at = self._env.now()
            await self._roused.wait()
            seconds -= self._env.now() - began_at
        await asyncio.sleep(seconds)

    async def close(self) -> None:
        await self._children.close()
        if self._asked:
            self._asked.cancel()

    # The loop

    def _wake(self) -> None:
        self._woken.set()
        if not self.schedule.has_nothing_to_do:
            self._children.ensure(self._run)

    def _interest(self) -> Interest | None:
        if self.schedule.is_following and self._is_read:
            return Interest.ALL
        return next((interest for interest, count in self._watchers.items() if count), None)

    async def _run(self) -> None:
        replica, schedule = self._replica, self.schedule
        while not schedule.has_nothing_to_do or self._interest():
            self._woken.clear()
            if bulletin := replica.bulletin:
                bulletin.listen(self._interest(), self._woken.set)
                if not (schedule.is_asked or self._wholes):  # news would outrun the reply
                    await replica.take_news()
            facts, now = self._facts(), self._env.now()
            due = schedule.next(facts, now)
            if due.at <= now + 0.001:
                if bulletin and (rota := facts.rota) and not due.is_retry:
                    if schedule.is_poller(facts):
                        rota = replace(rota, poller=facts.name, failure_share=schedule.failure_share)
                    bulletin.sign(replace(rota, polled_at=now))
                self._send(now)
                continue
            if bulletin and facts.rota and due.is_deputy and facts.rota.deputy_at != due.at:
                bulletin.sign(replace(facts.rota, deputy=facts.name, deputy_at=due.at))
            if self._may_doze(facts, due):
                self._is_dozing = True
                await self._woken.wait(max(due.at - now, self._env.random.uniform(*_DOZE_S)))
                self._is_dozing = False
                self._roused.notify()
            elif not await self._woken.wait(due.at - now) and not bulletin:
                replica.changed.notify()  # another process may have advanced the copy
        if bulletin := replica.bulletin:
            bulletin.leave()

    def _may_doze(self, facts: Facts, due: Next) -> bool:
        """Whether a poller and its deputy are both at work, and will wake this process for all that it wants."""
        rota = facts.rota
        if not rota or self._interest() is not Interest.IDLE or facts.name in (rota.poller, rota.deputy):
            return False
        is_well = facts.knows_time and not (facts.lacks_news or facts.is_stuck or due.is_retry or due.is_deputy)
        return is_well and rota.deputy_at > self._env.now()

    def _facts(self) -> Facts:
        replica, client, bulletin, stamp = self._replica, self._client, self._replica.bulletin, -math.inf
        is_stuck = self.error is not None or replica.is_damaged
        if self.schedule.is_following and (is_stuck or not bulletin):
            with suppress(Error):  # the poll will meet it too, and report it
                stamp = ((status := self._local.status()) and status.confirmed_at) or stamp
        return Facts(
            replica.known,
            self.is_awake,
            bool(replica.applying or self._wholes),
            is_stuck,
            replica.lacks_news,
            client.clock.is_settled,
            stamp,
            replica.requests.reply_bytes,
            client.distance_s,
            client.latency_s,
            bulletin.awake_checkouts() if bulletin else 1,
            *((bulletin.name, bulletin.rota()) if bulletin else ("", None)),
        )

    def _send(self, now: float) -> None:
        asked, whole = self._asked, self._wants_whole
        self._asked, self._wants_whole = None, False
        self._wholes += whole
        self.schedule.sent(now)
        self._children.start(self._poll(asked, whole, now))

    async def _poll(self, asked: asyncio.Future[bool] | None, whole: bool, sent_at: float) -> None:
        succeeded = True
        try:
            succeeded, self._error = await self._replica.read_head(whole), None
            if asked:
                asked.set_result(succeeded)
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
                self._replica.changed.notify()
            if asked:
                asked.cancel()
            self._wholes -= whole
            now = self._env.now()
            self._took_s = self._took_s[1], now - sent_at
            self.schedule.ended(succeeded, now - sent_at >= HEAD_TIMEOUT_S and not succeeded, now)
            bulletin = None if succeeded else self._replica.bulletin
            if bulletin and (rota := bulletin.rota()).polled_at == sent_at:
                bulletin.sign(replace(rota, failure_share=self.schedule.failure_share))  # for the next poller
            self._landed.notify()
            self._woken.set()
