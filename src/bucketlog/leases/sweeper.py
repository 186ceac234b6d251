"""Closes the grants of holders that have vanished. Every runner has a sweeper, and a few of them watch."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases import grants
from bucketlog.leases.election import SweeperElection
from bucketlog.leases.expiry import Liveness, by_heartbeat, examine, mark_absent, revoke, survey
from bucketlog.leases.grants import DEFAULT_TTL_S, RECOVERY, Grant
from bucketlog.leases.observations import Observations
from bucketlog.leases.reprieve import Reprieve
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import version_of
from bucketlog.tasks import run_all, stop

ExpiryHook = Callable[[LocalView, Grant], Request | None]

_SHORTEST_SWEEP_S = 0.5
_IDLE_LOOK_S = 1.0
_REVOCATIONS_AT_ONCE = 32


async def delete_dead_heartbeats(checkout: Checkout) -> int:
    await checkout.sync()
    dead = (await survey(checkout, Observations(checkout))).dead
    await checkout.client.delete(dead)
    return len(dead)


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
        check_in_s, stood_aside = self.election.first_check_s, False
        try:
            while True:
                if not self._has_work():
                    await self._checkout.poller.rest(_IDLE_LOOK_S)
                    continue
                if self.election.sweep_s and (self._watching is None or self._watching.done()):
                    self._watching, stood_aside = asyncio.create_task(self._watch(stood_aside)), False
                if check_in_s > 0:
                    await asyncio.sleep(step_s := min(check_in_s, _IDLE_LOOK_S if self.election.sweep_s else 5.0))
                    check_in_s -= step_s
                else:
                    check_in_s = await self.election.check()
                    stood_aside |= self.election.stands_aside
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

    async def _watch(self, stood_aside: bool) -> None:
        reprieve = Reprieve(self._checkout, self._observations, self.election, stood_aside)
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
