"""Closes the grants of holders that have vanished. Every runner has a sweeper, and a few of them watch."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Final

from bucketlog.bucket.client import Deadline, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases import grants
from bucketlog.leases.election import SweeperElection
from bucketlog.leases.expiry import Liveness, Observations, by_heartbeat, examine, mark_absent, revoke, survey
from bucketlog.leases.grants import DEFAULT_TTL_S, RECOVERY, Grant
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request, new_id
from bucketlog.protocol.records import version_of
from bucketlog.tasks import run_all, stop

ExpiryHook = Callable[[LocalView, Grant], Request | None]

_SHORTEST_SWEEP_S = 0.5
_IDLE_LOOK_S = 1.0
_REVOCATIONS_AT_ONCE = 32
_OVERDUE_SHARE: Final = 0.45  # of the TTL, a third of which passes between renewals
_TESTED_SHARE: Final = 0.3  # of the TTL, for which the bucket must have been tested before a takeover
_TROUBLE_SHARE: Final = 0.25  # of the TTL: holders outlast more than twice this
_SHORTEST_REPRIEVE_S: Final = 15.0
_AFTER_A_RETURN_S: Final = 10.0  # while holders are still coming back, the rest are waited for
_LONGEST_RETURN_S: Final = 300.0
_TICK_S: Final = 0.25
_TEST_PAUSE_S: Final = 0.05
_FAILURES_PER_SUCCESS: Final = 2.5
_MOST_OWED: Final = 12


async def delete_dead_heartbeats(checkout: Checkout) -> int:
    await checkout.sync()
    dead = (await survey(checkout, Observations(checkout))).dead
    await checkout.client.delete(dead)
    return len(dead)


class Reprieve:
    """Spares jobs from a watcher that has just been out of touch, for one spell of watching. It only delays a takeover.

    A holder that lost its lease to an outage takes its next one as soon as the bucket is back, so a heartbeat that
    stands still says that its holder is gone only if the bucket worked meanwhile. While one is overdue, the watcher
    therefore does what its holder must: it reads `head`, and writes under `leases/`.
    """

    def __init__(self, checkout: Checkout, observations: Observations, election: SweeperElection) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._observations = observations
        self._election = election
        self._overdue: dict[str, tuple[Grant, float]] = {}  # by name, with when the first test for it began
        self._ticked_at = self._env.moment()
        self._testing_since = math.inf
        self._lapses: list[tuple[float, float]] = []  # the end and length of each that no longer one has followed
        self._returned_at = -math.inf
        if checkout.was_troubled() or election.was_failing:  # it may have started during an outage
            self._note_lapse(math.inf)

    async def notice_pauses(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            self._tick()

    @contextmanager
    def timing(self) -> Iterator[None]:
        """Around requests that are retried. Time that they take with failures is a lapse."""
        client = self._checkout.client
        began_at, failures = self._env.now(), client.failures
        try:
            yield
        except Error:
            self._note_lapse(math.inf)
            raise
        if client.failures > failures:
            self._note_lapse(self._env.now() - began_at)

    def overdue_in_s(self, grant: Grant) -> float:
        if not grant.may_be_regained:
            return math.inf
        return self._observations.time_left_s(grant) - (1 - _OVERDUE_SHARE) * grant.ttl_s

    async def test(self, surveyed: Sequence[Grant]) -> None:
        """After each survey. It makes no request while every job's heartbeat is on time."""
        before, now = self._overdue, self._env.now()
        if any(_is_successor(grant, before[grant.name][0]) for grant in surveyed if grant.name in before):
            self._returned_at = now
        overdue = [grant for grant in surveyed if self.overdue_in_s(grant) <= 0]
        if overdue:
            self._testing_since = now
            try:
                with self.timing():
                    await self._use_bucket(any(self._lapse_left_s(grant) > 0 for grant in overdue))
            finally:
                self._testing_since = math.inf
        self._overdue = {
            grant.name: kept if (kept := before.get(grant.name)) and kept[0].token == grant.token else (grant, now)
            for grant in overdue
        }

    def left_s(self, grant: Grant, is_revoked: bool) -> float:
        """Until this watcher may end the grant."""
        if not grant.may_be_regained:
            return 0.0
        self._tick()
        now, left_s = self._env.now(), self._lapse_left_s(grant)
        if left_s > -_LONGEST_RETURN_S:
            left_s = max(left_s, self._returned_at + _AFTER_A_RETURN_S - now)
        if now - self._testing_since > _trouble_s(grant):
            return math.inf
        if is_revoked:  # whoever revoked it has done the testing
            return left_s
        tested, since = self._overdue.get(grant.name, (None, now))
        if tested is None or tested.token != grant.token:
            return math.inf
        return max(left_s, since + _TESTED_SHARE * grant.ttl_s - now)

    async def _use_bucket(self, after_a_lapse: bool) -> None:
        checkout = self._checkout

        async def write() -> None:
            await self._until_reliable(self._election.can_read)
            await self._until_reliable(self._election.can_write)

        await run_all([write(), self._until_reliable(checkout.poller.poll)])
        if after_a_lapse:
            # Holders come back by a commit. Cancelling an unused id takes one round, anyone's, and changes nothing.
            await checkout.outcome(new_id((await checkout.sync()).round, 1, self._env.random))

    async def _until_reliable(self, works: Callable[[], Awaitable[bool]]) -> None:
        """Until successes have made up for the failures: soon if holders get through, and late if over 71% fail."""
        owed, deadline = 0.0, Deadline(self._env, self._checkout.timeout_s)
        while (owed := owed - _FAILURES_PER_SUCCESS if await works() else min(owed + 1, _MOST_OWED)) > 0:
            if not deadline.left_s():
                raise self._checkout.client.unavailable("test the bucket")
            await asyncio.sleep(self._env.random.uniform(0.5, 1) * _TEST_PAUSE_S)

    def _lapse_left_s(self, grant: Grant) -> float:
        ended_at = max((end for end, length_s in self._lapses if length_s > _trouble_s(grant)), default=-math.inf)
        return ended_at + max(_SHORTEST_REPRIEVE_S, min(grant.ttl_s, DEFAULT_TTL_S)) - self._env.now()

    def _tick(self) -> None:
        paused_s, self._ticked_at = self._env.age_s(self._ticked_at) - _TICK_S, self._env.moment()
        if paused_s > _TICK_S:
            self._note_lapse(paused_s)

    def _note_lapse(self, length_s: float) -> None:
        self._lapses = [*(lapse for lapse in self._lapses if lapse[1] > length_s), (self._env.now(), length_s)]


class Sweeper:
    """Revokes silent heartbeats and closes their grants, while its `SweeperElection` tells it to watch."""

    def __init__(
        self, checkout: Checkout, on_expiry: ExpiryHook | None = None, knows_of_leases: Callable[[], bool] = bool
    ) -> None:
        """`on_expiry` gives extra writes and preconditions for the commit that closes a revoked grant.

        While `knows_of_leases` is true it need not search for one, which is costly when the log moves fast.
        """
        self._knows_of_leases = knows_of_leases
        self._checkout = checkout
        self._on_expiry = on_expiry
        self._spares_jobs_until = checkout.env.now() + checkout.env.tuning.first_reprieve_s
        self._observations = Observations(checkout)
        self.election = SweeperElection(checkout)
        self._revocations = asyncio.Semaphore(_REVOCATIONS_AT_ONCE)
        self._expiring: dict[str, asyncio.Task[None]] = {}  # by `_watched_as`
        self._revoked: list[str] = []  # heartbeats to delete, unless they still have open grants
        self._work_at = -1, False  # a commit, and whether there is anything to watch at it
        self._watching: asyncio.Task[None] | None = None
        self._deleting: asyncio.Task[None] | None = None

    async def run(self) -> None:
        """It makes no request while no lease is open, and that time does not count towards its next check."""
        check_in_s = self.election.first_check_s
        try:
            while True:
                if not self._has_work():
                    await self._checkout.poller.rest(_IDLE_LOOK_S)
                    continue
                if self.election.sweep_s and (self._watching is None or self._watching.done()):
                    self._watching = asyncio.create_task(self._watch())
                if check_in_s > 0:
                    await asyncio.sleep(step_s := min(check_in_s, _IDLE_LOOK_S if self.election.sweep_s else 5.0))
                    check_in_s -= step_s
                else:
                    check_in_s = await self.election.check()
        finally:
            await stop(self._watching, self._deleting, *self._expiring.values())

    def _has_work(self) -> bool:
        if self._knows_of_leases():
            return True
        try:
            if self._checkout.position.commit != self._work_at[0]:
                view = self._checkout.local.view()
                self._work_at = view.position.commit, grants.has_open_grants(view) or grants.is_recovering(view)
            return self._work_at[1]
        except Error:  # the follower reports it, and repairs what it can
            return False

    async def _watch(self) -> None:
        reprieve = Reprieve(self._checkout, self._observations, self.election)
        noticing, was_failing = asyncio.create_task(reprieve.notice_pauses()), False
        try:
            while (sweep_s := self.election.sweep_s) and self._has_work():
                began_at, wait_s = self._checkout.env.now(), sweep_s
                try:
                    wait_s, was_failing = await self._sweep(reprieve), False
                except Error as error:
                    log, was_failing = logger.debug if was_failing else logger.warning, True
                    log("cannot watch the leases, so no dead runner is replaced from here: %s", error)
                wait_s = min(wait_s, began_at + sweep_s - self._checkout.env.now())
                await asyncio.sleep(max(_SHORTEST_SWEEP_S, wait_s + 0.001))
            if self._expiring:
                await asyncio.wait(self._expiring.values())
            await self._delete([])
        finally:
            await stop(noticing)

    async def _sweep(self, reprieve: Reprieve) -> float:
        """Returns the seconds until the next grant could expire, or fall overdue."""
        observations = self._observations
        with reprieve.timing():
            found = await survey(self._checkout, observations)
        observations.forget_closed(found.view)
        await reprieve.test(found.grants)
        revoked, waits_s = {grant.token for grant in found.seem_revoked}, [math.inf]
        due: dict[str, list[Grant]] = {}
        for grant in found.grants:
            if (marker_in_s := observations.marker_due_in_s(grant)) <= 0:
                self._begin(grant.heartbeat, partial(self._mark_absent, grant))
                left_s = _SHORTEST_SWEEP_S
            elif (left_s := self._left_s(grant, grant.token in revoked, reprieve)) <= 0:
                due.setdefault(self._watched_as(grant), []).append(grant)
                left_s = _SHORTEST_SWEEP_S  # in case that fails
            waits_s += left_s, reprieve.overdue_in_s(grant)
            if grant.ttl_s < DEFAULT_TTL_S:  # otherwise the next sweep's marker is early enough to lose no time
                waits_s.append(marker_in_s)
        for name, alike in due.items():
            self._begin(name, partial(self._expire, alike, alike[0].token in revoked, reprieve))
        if (recovery := version_of(found.view, RECOVERY)) and observations.recovery_left_s(recovery) <= 0:
            await self._checkout.commit(grants.ending_recovery(recovery))
        if (found.dead or self._revoked) and (self._deleting is None or self._deleting.done()):
            self._deleting = asyncio.create_task(self._delete(found.dead))  # sweeps must go on while writes fail
        return min(wait_s for wait_s in waits_s if wait_s > 0)

    def _left_s(self, grant: Grant, seems_revoked: bool, reprieve: Reprieve) -> float:
        left_s = 0.0 if seems_revoked else self._observations.time_left_s(grant)
        if grant.may_be_regained:  # an outage may have ended just before this sweeper began
            left_s = max(left_s, self._spares_jobs_until - self._checkout.env.now())
        return max(left_s, reprieve.left_s(grant, seems_revoked))

    async def _delete(self, dead: list[str]) -> None:
        revoked, self._revoked = self._revoked, []
        with suppress(Error):  # a later survey finds them again
            in_use = by_heartbeat(await self._checkout.read(grants.open_grants, None)) if revoked else {}
            await self._checkout.client.delete([key for key in dict.fromkeys(revoked + dead) if key not in in_use])

    def _watched_as(self, grant: Grant) -> str:
        """The same for all the grants that one request decides."""
        return grant.token if self._observations.of(grant).exclusion else grant.heartbeat

    def _begin(self, name: str, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        if name not in self._expiring:
            task = self._expiring[name] = asyncio.create_task(work())
            task.add_done_callback(lambda _: self._expiring.pop(name))

    async def _mark_absent(self, grant: Grant) -> None:
        with suppress(Error):  # the next sweep tries again
            async with self._revocations:
                if await self._checkout.read(grant.is_open, None):
                    await mark_absent(self._checkout, grant, self._observations)

    async def _expire(self, alike: list[Grant], seems_revoked: bool, reprieve: Reprieve) -> None:
        """They have one heartbeat. What fails here is tried again after the next sweep."""
        checkout = self._checkout
        try:
            # Watchers that start at the same moment, as after an outage, each take the grants in another order.
            await asyncio.sleep(checkout.env.random.uniform(0, 0.05))
            async with self._revocations:
                alike = await checkout.read(lambda view: [grant for grant in alike if grant.is_open(view)], None)
                if not alike or reprieve.left_s(alike[0], seems_revoked) > 0:
                    return
                finding = await (examine if seems_revoked else revoke)(checkout, alike[0], self._observations)
            if finding.has_stopped and reprieve.left_s(alike[0], is_revoked=True) <= 0:
                await run_all(map(self._close, alike if finding is Liveness.REVOKED else alike[:1]))
                self._revoked += [alike[0].heartbeat] * (finding is Liveness.REVOKED)
        except Error as error:
            logger.debug("could not expire %s: %s", grants.describe(alike[0].name), error)

    async def _close(self, grant: Grant) -> None:
        def closing(view: LocalView) -> Request | None:
            if not grant.is_open(view):
                return None
            return grants.closing(grant, self._on_expiry(view, grant) if self._on_expiry else None)

        try:
            if await self._checkout.update(closing, max_staleness_s=None):
                logger.info("%s expired: %s stopped renewing it", grants.describe(grant.name), grant.holder)
        except Error as error:  # as when another sweeper closed it first
            logger.debug("could not close %s: %s", grants.describe(grant.name), error)


def _trouble_s(grant: Grant) -> float:
    return _TROUBLE_SHARE * min(grant.ttl_s, DEFAULT_TTL_S)


def _is_successor(grant: Grant, old: Grant) -> bool:
    return grant.token != old.token and (grant.holder, grant.pid) == (old.holder, old.pid)
