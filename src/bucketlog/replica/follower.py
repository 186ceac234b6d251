"""What an open checkout does in the background: it polls `head` within the fleet's budget, and compacts its copy.

S3 has no priorities, so polls must leave room for renewals and for the combiner. They slow down when the fleet
is large (`head` gives the pace), when requests fail, and when nobody is reading this checkout.
"""

import asyncio
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.replica import Replica
from bucketlog.tasks import Signal

_QUICK_RETRIES_S = 0.05, 0.4
_NEW_PACE_FACTOR = 1.1
_LARGE_FLEET_PACE_S = 2.0
_MOST_PACES_BEHIND = 2.5
_LONGEST_WAIT_S = 8.0, 30.0
_LOOK_AGAIN_S = 2.0, 5.0
_RETRY_S = 10.0


class Follower:
    """Decides when the replica polls, and knows whether anybody is reading."""

    def __init__(self, replica: Replica, local: LocalCopy, env: Environment) -> None:
        self._replica = replica
        self._local = local
        self._env = env
        self._read_at = env.now()
        self._watchers = 0
        self._pace_s = 1.0
        self._woken = Signal()
        self.interval_s = 1.0  # while awake, before the fleet's pace and any slowdown stretch it
        self.error: Error | None = None  # why the last poll could not be applied, if waiting will not help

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
        self._woken.notify()

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Keeps the checkout awake."""
        self._watchers += 1
        self.wake()
        try:
            yield
        finally:
            self._watchers -= 1
            self.note_read()

    async def run(self) -> None:
        tried_at, failures = self._env.now() - self._env.random.uniform(0, 1), 0
        while True:
            jitter = self._jitter()
            while (wait_s := self._due_at(tried_at, failures, jitter) - self._env.now()) > 0.001:
                await self._woken.wait(wait_s)
                self._replica.changed.notify()  # another process may have advanced the copy
            tried_at = self._env.now()
            try:
                failures = 0 if await self._replica.poll(can_wait=self._can_wait_out_a_burst()) else failures + 1
                self.error = None
            except Error as error:
                if str(error) != str(self.error):
                    logger.warning("cannot follow the log: %s", error)
                self.error, failures = error, 0
                self._replica.changed.notify()

    def _can_wait_out_a_burst(self) -> bool:
        """A very large fleet that read a burst as it grew would move gigabytes a second, and crowd out the writers."""
        is_large = self._pace_s > _LARGE_FLEET_PACE_S
        return is_large and self._env.now() - self._stamp() < _MOST_PACES_BEHIND * self._pace_s

    def _jitter(self) -> float:
        """A fleet that learns a slower pace within one second, or fails together, would go on polling together."""
        before_s, self._pace_s = self._pace_s, self._replica.header.poll_s if self._replica.header else 1.0
        if self._pace_s > _NEW_PACE_FACTOR * before_s:
            return self._env.random.uniform(0, 1)
        spread = 0.5 if self._replica.slowdown() > 1 else 0.15 if self._pace_s > 1 else 0.03
        return self._env.random.uniform(1 - spread, 1 + spread)

    def _due_at(self, tried_at: float, failures: int, jitter: float) -> float:
        if 0 < failures <= len(_QUICK_RETRIES_S) and self._replica.slowdown() == 1 and self.is_awake:
            return tried_at + _QUICK_RETRIES_S[failures - 1] * jitter
        interval_s = self.interval_s * (self._pace_s + self._replica.slowdown() - 1)
        if not self.is_awake:
            interval_s = max(interval_s, self._env.tuning.idle_poll_s)
        return max(tried_at, self._stamp()) + interval_s * jitter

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
