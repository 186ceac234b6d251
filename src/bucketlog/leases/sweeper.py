"""Closes the grants of holders that have vanished. Every runner has a sweeper, and a few of them watch."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import Conflict, Error, LeaseLost
from bucketlog.leases import grants
from bucketlog.leases.election import SweeperElection
from bucketlog.leases.grants import RECOVERY, Grant
from bucketlog.leases.observations import Observations
from bucketlog.leases.reprieve import Reprieve
from bucketlog.leases.survey import survey
from bucketlog.leases.takeover import Sighting, examine, revoke
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import version_of
from bucketlog.tasks import stop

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
    def __init__(
        self, checkout: Checkout, on_expiry: ExpiryHook | None = None, knows_of_leases: Callable[[], bool] = bool
    ) -> None:
        """`on_expiry` gives extra writes and preconditions for the commit that closes a revoked grant.

        While `knows_of_leases` is true it need not search for one, which is costly when the log moves fast.
        """
        self._knows_of_leases = knows_of_leases
        self._checkout = checkout
        self._on_expiry = on_expiry
        self._observations = Observations(checkout)
        self._roster = SweeperElection(checkout)
        self._revocations = asyncio.Semaphore(_REVOCATIONS_AT_ONCE)
        self._expiring: dict[str, asyncio.Task[None]] = {}
        self._closed: list[str] = []  # heartbeats to delete
        self._work_at = -1, False  # a commit, and whether there is anything to watch at it
        self._watching: asyncio.Task[None] | None = None
        self._deleting: asyncio.Task[None] | None = None

    async def run(self) -> None:
        """It makes no request while no lease is open, and that time does not count towards its next check."""
        check_in_s = self._roster.first_check_s
        try:
            while True:
                if not self._has_work():
                    await asyncio.sleep(_IDLE_LOOK_S)
                    continue
                if self._roster.sweep_s and (self._watching is None or self._watching.done()):
                    self._watching = asyncio.create_task(self._watch())
                if check_in_s > 0:
                    await asyncio.sleep(step_s := min(check_in_s, _IDLE_LOOK_S if self._roster.sweep_s else 5.0))
                    check_in_s -= step_s
                else:
                    check_in_s = await self._roster.check()
        finally:
            await stop(self._watching, self._deleting, *self._expiring.values())

    @property
    def is_seated(self) -> bool:
        return self._roster.is_seated

    def _has_work(self) -> bool:
        if self._knows_of_leases():
            return True
        try:
            if self._checkout.position.commit != self._work_at[0]:
                view = self._checkout.view()
                self._work_at = view.position.commit, grants.has_open_grants(view) or grants.is_recovering(view)
            return self._work_at[1]
        except Error:  # the follower reports it, and repairs what it can
            return False

    async def _watch(self) -> None:
        reprieve = Reprieve(self._checkout, self._observations, self._roster)
        noticing = asyncio.create_task(reprieve.notice_pauses())
        try:
            while (sweep_s := self._roster.sweep_s) and self._has_work():
                began_at, wait_s = self._checkout.env.now(), sweep_s
                try:
                    wait_s = await self._sweep(reprieve)
                except Error as error:
                    logger.debug("could not sweep leases: %s", error)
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
        for grant in found.grants:
            if (left_s := self._left_s(grant, grant.token in revoked, reprieve)) <= 0:
                self._begin_expiry(grant, grant.token in revoked, reprieve)
            waits_s += left_s, reprieve.overdue_in_s(grant)
        if (recovery := version_of(found.view, RECOVERY)) and observations.recovery_left_s(recovery) <= 0:
            await self._checkout.commit(grants.ending_recovery(recovery))
        if (found.dead or self._closed) and (self._deleting is None or self._deleting.done()):
            self._deleting = asyncio.create_task(self._delete(found.dead))  # sweeps must go on while writes fail
        return min(wait_s for wait_s in waits_s if wait_s > 0)

    def _left_s(self, grant: Grant, seems_revoked: bool, reprieve: Reprieve) -> float:
        return max(0 if seems_revoked else self._observations.time_left_s(grant), reprieve.left_s(grant, seems_revoked))

    async def _delete(self, dead: list[str]) -> None:
        closed, self._closed = self._closed, []
        with suppress(Error):  # a later survey finds them again
            await self._checkout.client.delete(list(dict.fromkeys(closed + dead)))

    def _begin_expiry(self, grant: Grant, seems_revoked: bool, reprieve: Reprieve) -> None:
        if grant.token not in self._expiring:
            task = self._expiring[grant.token] = asyncio.create_task(self._expire(grant, seems_revoked, reprieve))
            task.add_done_callback(lambda _: self._expiring.pop(grant.token))

    async def _expire(self, grant: Grant, seems_revoked: bool, reprieve: Reprieve) -> None:
        """What fails here is tried again after the next sweep."""
        checkout = self._checkout
        try:
            # Watchers that start at the same moment, as after an outage, each take the grants in another order.
            await asyncio.sleep(checkout.env.random.uniform(0, 0.05))
            async with self._revocations:
                if not await checkout.read(grant.is_open, None) or reprieve.left_s(grant, seems_revoked) > 0:
                    return
                finding = await (examine if seems_revoked else revoke)(checkout, grant, self._observations)
            if finding is Sighting.REVOKED and reprieve.left_s(grant, is_revoked=True) <= 0:
                await self._close(grant)
        except Error as error:
            logger.debug("could not expire %s: %s", grants.describe(grant.name), error)

    async def _close(self, grant: Grant) -> None:
        def closing(view: LocalView) -> Request | None:
            if not grant.is_open(view):
                return None
            return grants.closing(grant, self._on_expiry(view, grant) if self._on_expiry else None)

        for _ in range(3):
            if (request := await self._checkout.read(closing, None)) is None:
                break
            with suppress(Conflict, LeaseLost):
                await self._checkout.commit(request)
                logger.info("%s expired: %s stopped renewing it", grants.describe(grant.name), grant.holder)
        if not await self._checkout.read(grant.is_open, None):
            self._closed.append(grant.heartbeat)
