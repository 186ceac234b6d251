"""What an open checkout does in the background: it polls `head` within the fleet's budget, and compacts its copy.

S3 has no priorities, so polls must leave room for renewals and for the combiner. They slow down when the fleet
is large, when requests fail, and when nobody is reading this checkout.

The processes of a machine keep one pace between them. Whoever polled last goes on. A deputy looks just after each
poll is due, and steps in if it was not sent. The rest sleep until there is news, or for a second.
"""

import asyncio
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.budget import Polling, uncounted_pace_s
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal

_QUICK_RETRIES_S = 0.03, 0.15
_HOT_FACTOR = 2
_GRACE_S = 0.06  # how late a poll may be before another process sends it
_READING_CROWD, _CROWDED_STRETCH_S = 1000, 0.1  # whose combiner needs most of the bucket's reads
_NAP_S = 1.0
_UNHEARD_NAPS = 3  # then a process polls, whatever the rota says
_OWN_POLL_S = 120.0  # and at least this often, to keep the bucket's time
_PACE_CHECK_S = 2.0
_NEW_PACE_FACTOR = 1.1
_LARGE_FLEET_PACE_S = 2.0
_MOST_PACES_BEHIND = 2.5
_LONGEST_WAIT_S = 8.0, 30.0
_LOOK_AGAIN_S = 2.0, 5.0
_RETRY_S = 10.0


class Follower:
    """Decides when the replica polls, and knows whether anybody is reading."""

    def __init__(self, replica: Replica, local: LocalCopy, client: BucketClient, interval_s: float | None) -> None:
        self._replica = replica
        self._local = local
        self._client = client
        self._env = env = client.env
        self._interval_s = interval_s  # the user's, in place of the store's pace
        self._read_at = env.now()
        self._watchers = 0
        self._woken = Signal()
        self._is_woken = False
        self._tried_at = self._pace_read_at = -math.inf
        self._failures = 0  # in a row
        self._jitter = 1.0
        self._counted_pace_s = 0.0  # until the fleet has been counted
        self.error: Error | None = None  # why the last poll could not be applied, if waiting will not help

    @property
    def pace_s(self) -> float:
        """The store's, as this machine last read it."""
        header = self._replica.header
        return self._counted_pace_s or uncounted_pace_s(header.poll_s if header else 1, self._env.tuning)

    @property
    def is_awake(self) -> bool:
        return self._watchers > 0 or self._env.now() - self._read_at < self._env.tuning.idle_after_s

    def note_read(self) -> bool:
        """Safe from any thread. True if the follower was idle: call `wake` on its loop."""
        now, before = self._env.now(), self._read_at
        self._read_at = now
        return now - before >= self._env.tuning.idle_after_s

    def wake(self) -> None:
        self.note_read()
        self._wake()

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Keeps the checkout awake."""
        if not self.is_awake:
            self._wake()
        self._watchers += 1
        try:
            yield
        finally:
            self._watchers -= 1
            self.note_read()

    async def run(self) -> None:
        replica = self._replica
        self._tried_at = self._env.now() - self._env.random.uniform(0, min(self._gap_s(), _NAP_S))
        while True:
            self._is_woken = False
            if bulletin := replica.bulletin:
                bulletin.listen(self._wake) if self.is_awake else bulletin.leave()
                await replica.take_news()
            if (wait_s := self._look_at() - self._env.now()) <= 0.001:
                await self._poll()
            elif not self._is_woken:
                await self._woken.wait(wait_s)
                if not bulletin:
                    replica.changed.notify()  # another process may have advanced the copy

    def _wake(self) -> None:
        self._is_woken = True
        self._woken.notify()

    async def _poll(self) -> None:
        replica, before_s, is_retry = self._replica, self.pace_s, self._is_retrying()
        self._tried_at = self._env.now()
        self._read_pace()
        if not is_retry:
            self._sign()
        try:
            self._failures = 0 if await replica.poll_unasked(self._can_wait_out_a_burst()) else self._failures + 1
            self.error = None
        except Error as error:
            if str(error) != str(self.error):
                logger.warning("cannot follow the log: %s", error)
            self.error, self._failures = error, 0
            replica.changed.notify()
        if self._failures and not is_retry:
            self._sign()  # so that the machine's next poller counts the failure
        # A fleet that learns a slower pace at one moment, or fails together, would go on polling together.
        spread = 0.5 if replica.slowdown() > 1 else 0.15 if self.pace_s > 1 else 0.03
        is_slower = self.pace_s > _NEW_PACE_FACTOR * before_s
        self._jitter = self._env.random.uniform(*((0, 1) if is_slower else (1 - spread, 1 + spread)))

    def _sign(self) -> None:
        """Claim the machine's next poll too, unless this one is only for this process's own sake."""
        if (bulletin := self._replica.bulletin) and not self.error:
            rota = bulletin.rota()
            if rota.poller == bulletin.name or not 0 <= self._tried_at - rota.polled_at < self._gap_s():
                shared = {"pace_s": self._counted_pace_s, "failure_share": self._replica.failures.share}
                bulletin.sign(replace(rota, poller=bulletin.name, polled_at=self._tried_at, **shared))

    def _read_pace(self) -> None:
        replica, now = self._replica, self._env.now()
        if replica.may_have_new_pace and self.is_awake and now - self._pace_read_at >= _PACE_CHECK_S:
            with suppress(Error):  # a poll or a read will meet it too, and report it
                self._pace_read_at, polling = now, Polling.of(self._local.view())
                self._counted_pace_s = polling.pace_s(self._env.tuning) if polling.machines else 0.0
                replica.may_have_new_pace = False

    def _can_wait_out_a_burst(self) -> bool:
        """A very large fleet that read a burst as it grew would move gigabytes a second, and crowd out the writers."""
        is_large = self.pace_s > _LARGE_FLEET_PACE_S
        return is_large and self._env.now() - self._stamp() < _MOST_PACES_BEHIND * self.pace_s

    def _gap_s(self) -> float:
        """Between polls, as this process wants them."""
        header, stretch = self._replica.header, self._replica.slowdown() - 1
        if header and header.combining.crowd >= _READING_CROWD:
            stretch += _CROWDED_STRETCH_S
        gap_s = self._interval_s * (max(1, self.pace_s) + stretch) if self._interval_s else self._hot_pace_s() + stretch
        return gap_s if self.is_awake else max(gap_s, self._env.tuning.idle_poll_s)

    def _hot_pace_s(self) -> float:
        return self.pace_s / _HOT_FACTOR if self._replica.heat.is_hot(self._env.now()) else self.pace_s

    def _is_retrying(self) -> bool:
        is_worth_it = self._replica.slowdown() == 1 and self.is_awake and self._replica.confirmed_at < self._tried_at
        return 0 < self._failures <= len(_QUICK_RETRIES_S) and is_worth_it

    def _look_at(self) -> float:
        """When to decide again. If that time has come, it is time to poll."""
        replica, now, bulletin = self._replica, self._env.now(), self._replica.bulletin
        if self._is_retrying():
            return self._tried_at + _QUICK_RETRIES_S[self._failures - 1] * self._jitter
        if not replica.last_confirmed and not self._failures and not self.error:
            return self._tried_at + min(self._gap_s(), _NAP_S)  # the machine's news needs one reply of its own
        if not bulletin or self.error or replica.is_damaged:
            gap_s, stamp = max(self._gap_s(), _NAP_S if self.error else 0), self._stamp()
            grace_s = _GRACE_S + self._client.latency_s if stamp > replica.confirmed_at else 0  # another's poll
            return max(self._tried_at, stamp) + gap_s * self._jitter + grace_s
        rota = bulletin.rota()
        is_second = rota.poller != bulletin.name and self._tried_at < rota.polled_at <= now
        if is_second and now - rota.polled_at < self._env.tuning.idle_poll_s:
            replica.failures.share = rota.failure_share
            self._counted_pace_s, replica.may_have_new_pace = rota.pace_s, True
        gap_s = self._gap_s()
        nap_s, heard_at = max(gap_s, _NAP_S), max(self._tried_at, replica.confirmed_at)
        own_poll_s = max(_OWN_POLL_S, gap_s) if self._client.clock.is_settled else nap_s
        alone_at = min(heard_at + _UNHEARD_NAPS * nap_s, self._tried_at + own_poll_s * self._jitter)
        after_s = gap_s * self._jitter + (2 * _GRACE_S if self._failures else 0)  # others may have better luck
        if replica.lacks_news or not is_second:
            return min(alone_at, (self._tried_at if replica.lacks_news else heard_at) + after_s)
        grace_s = _GRACE_S * (3 if self._failures else 1)
        due_at = min(alone_at, max(heard_at, rota.polled_at) + gap_s + grace_s * self._jitter)
        if due_at <= now or self._failures or not self.is_awake:
            return due_at
        if rota.deputy != bulletin.name and now - _GRACE_S < rota.deputy_at < due_at + _GRACE_S:
            return max(due_at, min(alone_at, now + _NAP_S))
        bulletin.sign(replace(rota, deputy=bulletin.name, deputy_at=due_at))
        return due_at

    def _stamp(self) -> float:
        """Any process's confirmation counts, so that a checkout polls at one pace however many have it open."""
        try:
            status = self._local.status()
        except Error:  # the poll will meet it too, and report it
            status = None
        return status.confirmed_at if status and status.confirmed_at is not None else -math.inf


async def keep_compact(
    local: LocalCopy, replica: Replica, client: BucketClient, note_damage: Callable[[Corrupt], None]
) -> None:
    """A burst fills every checkout's tail at once, just when the fleet has no CPU to spare. So this waits for calm.

    In a burst that goes on it does only what cannot wait, each checkout at a different moment.
    """
    env = client.env

    def is_crowded() -> bool:
        return replica.header is not None and replica.header.is_crowded(client.time(), env.tuning)

    is_unfinished = False
    while True:
        await replica.changed.wait()
        try:
            is_owed = is_unfinished or replica.catch_up.left_uncompacted
            if replica.is_damaged or not (local.needs_compacting() or (is_owed and not is_crowded())):
                continue
            give_up_at = env.now() + env.random.uniform(*_LONGEST_WAIT_S)
            while (is_unfinished or is_crowded()) and env.now() < give_up_at:
                await asyncio.sleep(env.random.uniform(*_LOOK_AGAIN_S))
            is_unfinished, replica.catch_up.left_uncompacted = is_crowded(), False
            await env.offload(partial(local.compact, quick=is_unfinished))
        except Corrupt as error:
            note_damage(error)
        except Error as error:
            logger.warning("could not compact the local copy: %s", error)
            await asyncio.sleep(_RETRY_S)
