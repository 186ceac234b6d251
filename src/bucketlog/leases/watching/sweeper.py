"""Closes the grants of holders that have vanished. Every runner has a sweeper, and a few of them watch."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, Final

from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases import grants
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import DEFAULT_TTL_S, RECOVERY, Grant
from bucketlog.leases.watching import beacon
from bucketlog.leases.watching.election import SWEEP_S, SweeperElection
from bucketlog.leases.watching.expiry import Liveness, Survey, by_heartbeat, examine, mark_absent, revoke, survey
from bucketlog.leases.watching.observations import Observations
from bucketlog.leases.watching.reprieve import Reprieve
from bucketlog.local.view import LocalView
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import version_of
from bucketlog.tasks import run_all, stop

ExpiryHook = Callable[[LocalView, Grant], Request | None]

FINISH_WAIT_TTLS: Final = 10  # for which a grant whose work has finished stays open after its lease has ended

_SHORTEST_SWEEP_S = 0.5
_IDLE_LOOK_S = 1.0
_REVOCATIONS_AT_ONCE = 32
_DATES_ERROR_S = 1.5
_LAST_SURVEY_S = 5.0
_PARTING_LOOK_S = 0.1


async def delete_dead_heartbeats(checkout: Checkout) -> int:
    await checkout.sync()
    dead = (await survey(checkout, Observations(checkout))).dead
    await checkout.client.delete(dead)
    return len(dead)


class Sweeper:
    """Revokes silent heartbeats and closes their grants, while its `SweeperElection` tells it to watch."""

    def __init__(
        self,
        checkout: Checkout,
        on_expiry: ExpiryHook | None = None,
        knows_of_leases: Callable[[], bool] = bool,
        *,
        is_brief: bool = False,
        is_wanted: Callable[[LocalView, Grant], bool] = lambda view, grant: True,
    ) -> None:
        """`on_expiry` gives extra writes and preconditions for the commit that closes a revoked grant.

        While `knows_of_leases` is true it need not search for one, which is costly when the log moves fast.
        It waits for a silent holder to save finished work only while that `is_wanted`.
        """
        self._knows_of_leases = knows_of_leases
        self._checkout = checkout
        self._on_expiry = on_expiry
        self._is_wanted = is_wanted
        self._renewed_at: dict[str, float] = {}  # of the last survey
        self._spares_jobs_until = checkout.env.now() + checkout.env.tuning.first_reprieve_s
        self._observations = Observations(checkout)
        self.election = SweeperElection(checkout, is_brief)
        self._revocations = asyncio.Semaphore(_REVOCATIONS_AT_ONCE)
        self._expiring: dict[str, asyncio.Task[None]] = {}  # by `_watched_as`
        self._revoked: list[str] = []  # heartbeats to delete, unless they still have open grants
        self._work_at = -1, False  # a commit, and whether there is anything to watch at it
        self._watching: asyncio.Task[None] | None = None
        self._deleting: asyncio.Task[None] | None = None
        self._stood_aside = False  # since it last began to watch
        self._awaited: dict[str, float] = {}  # of `Survey.renewed_at`: it watches until these change, seated or not
        self._last_in_turn: dict[str, float] = {}
        self._is_parting = False
        self.is_exiting = False  # then it asks for no seat, which it would give up at once

    async def run(self) -> None:
        """It makes no request while no lease is open, and that time does not count towards its next check."""
        check_in_s = self.election.first_check_s
        with suppress(Error):
            self.election.guess_place(Polling.of(self._checkout.local.view()).checkouts)
        try:
            while True:
                if not self._has_work():
                    self.election.note_rest()
                    await self._checkout.poller.rest(_IDLE_LOOK_S)
                    continue
                if self.election.sweep_s:
                    self._start_watching()
                if check_in_s > 0:
                    await asyncio.sleep(step_s := min(check_in_s, _IDLE_LOOK_S if self.election.sweep_s else 5.0))
                    check_in_s -= step_s
                else:
                    check_in_s = await self._check()
                    self._stood_aside |= self.election.stands_aside
        finally:
            await stop(self._watching, self._deleting, *self._expiring.values())

    async def _check(self) -> float:
        if self.is_exiting and not self.election.is_seated:
            return math.inf
        is_bystander = self.election.stands_aside and not (self._awaited or self._is_parting)
        return await (beacon.check_if_silent(self._checkout, self.election) if is_bystander else self.election.check())

    async def finish(self, warn: Callable[[str], None]) -> None:
        """Returns once no holder seems dead, or one that has watched for longer is seen to go on. It needs `run`.

        What it has seen is no evidence for another. So if each left before a TTL was over, no lease would ever end.
        """
        self._is_parting, self._last_in_turn = True, {}
        try:
            if silent := await self._seem_silent():
                grant = max(silent, key=lambda grant: grant.ttl_s)
                warn(f"This runner stays to see whether {grant.holder} still renews {grants.describe(grant.name)}.")
                await self._watch_out(grant.ttl_s)
        finally:
            self._is_parting = False

    async def _watch_out(self, ttl_s: float) -> None:
        """After a TTL it goes on only while the bucket answers, and takes its writes."""
        began_at = (now := self._checkout.env.now)()
        ask_at = began_at + ttl_s
        while self._awaited and self._has_work() and now() < began_at + 2 * ttl_s + DEFAULT_TTL_S:
            self._start_watching()
            if self.election.relieved_at >= began_at:
                return
            if now() >= ask_at:
                try:
                    async with asyncio.timeout(_LAST_SURVEY_S):
                        await self._checkout.sync()
                        while not (await self.election.can_read() and await self.election.can_write()):
                            await asyncio.sleep(_SHORTEST_SWEEP_S)
                except (Error, TimeoutError):
                    return
                ask_at = now() + _LAST_SURVEY_S
            await asyncio.sleep(_PARTING_LOOK_S)

    async def _seem_silent(self) -> list[Grant]:
        """By the bucket's dates. It makes no request while every grant is too new for that."""
        checkout = self._checkout
        with suppress(Error, TimeoutError):
            async with asyncio.timeout(_LAST_SURVEY_S):
                known = await checkout.read(grants.open_grants, None)
                if any(_is_overdue(grant, checkout.clock.time() - grant.granted_at) for grant in known):
                    found, now = await self._survey(), checkout.clock.time()
                    dated = ((grant, found.renewed_at[grant.token]) for grant in found.grants)
                    self._awaited = {grant.token: at for grant, at in dated if _is_overdue(grant, now - at)}
                    self._note_renewals(found)
                    return [grant for grant in found.grants if grant.token in self._awaited]
        return []

    async def _survey(self) -> Survey:
        """Without the grants that wait for their holders, which need no watching until that wait is over."""
        found = await survey(self._checkout, self._observations)
        self._renewed_at = found.renewed_at
        if not (finished := list(filter(self._has_finished, found.grants))):
            return found
        waiting = await self._checkout.read(lambda view: {it.token for it in finished if self._waits(view, it)}, None)
        return replace(
            found,
            grants=[grant for grant in found.grants if grant.token not in waiting],
            seem_revoked=[grant for grant in found.seem_revoked if grant.token not in waiting],
            renewed_at={token: at for token, at in found.renewed_at.items() if token not in waiting},
        )

    def _has_finished(self, grant: Grant) -> bool:
        return grant.token in self._observations.of(grant).finished

    def _waits(self, view: LocalView, grant: Grant) -> bool:
        """Dates end the wait too, or watchers that each stay for less would never see it out."""
        if not self._has_finished(grant):
            return False
        counted_s = self._checkout.env.now() - self._observations.of(grant).since
        dated_s = self._checkout.clock.due_time() - self._renewed_at.get(grant.token, math.inf)
        return max(counted_s, dated_s) < (1 + FINISH_WAIT_TTLS) * grant.ttl_s and self._is_wanted(view, grant)

    def _note_renewals(self, found: Survey) -> None:
        """It also awaits those that are overdue by its own count."""
        now, counts_from = self._checkout.env.now(), self._observations.counts_from
        overdue = [grant for grant in found.grants if _is_overdue(grant, now - counts_from(grant))]
        self._awaited = {token: at for token, at in self._awaited.items() if found.renewed_at.get(token) == at}
        self._awaited |= {grant.token: found.renewed_at[grant.token] for grant in overdue + found.seem_revoked}

    def _start_watching(self) -> None:
        if self._watching is None or self._watching.done():
            was_blind, self._stood_aside = self._stood_aside and self.election.may_have_missed_an_outage, False
            self._watching = asyncio.create_task(self._watch(was_blind))

    def _sweep_s(self) -> float | None:
        """One that loses its turn finishes the counts that it has begun, since its successor's begin later."""
        if not self.election.sweep_s:
            self._awaited, self._last_in_turn = self._awaited | self._last_in_turn, {}
        return SWEEP_S if self._awaited else self.election.sweep_s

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

    async def _watch(self, was_blind: bool) -> None:
        self.election.watching_since = self._checkout.clock.time()
        reprieve = Reprieve(self._checkout, self._observations, self.election, was_blind)
        noticing, was_failing = asyncio.create_task(reprieve.notice_pauses()), False
        showing = asyncio.create_task(beacon.keep_showing(self._checkout, self.election))
        self._checkout.client.refusals.watches += 1
        try:
            while (sweep_s := self._sweep_s()) and self._has_work():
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
            self._checkout.client.refusals.watches -= 1
            self.election.watching_since = math.inf
            await stop(noticing, showing)

    async def _sweep(self, reprieve: Reprieve) -> float:
        """Returns the seconds until the next grant could expire, or fall overdue."""
        observations = self._observations
        with reprieve.timing():
            found = await self._survey()
        observations.forget_closed(found.view)
        self._note_renewals(found)
        if self.election.sweep_s and not self._is_parting:
            self._last_in_turn = found.renewed_at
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
            waits_s += left_s, reprieve.overdue_in_s(grant), marker_in_s
        for name, alike in due.items():
            self._begin(name, partial(self._expire, alike, alike[0].token in revoked, reprieve))
        if (recovery := version_of(found.view, RECOVERY)) and observations.recovery_left_s(recovery) <= 0:
            await self._checkout.commit(grants.ending_recovery(recovery))
        if (found.dead or self._revoked) and (self._deleting is None or self._deleting.done()):
            self._deleting = asyncio.create_task(self._delete(found.dead))  # sweeps must go on while writes fail
        return min(wait_s for wait_s in waits_s if wait_s > 0)

    def was_unused(self, grant: Grant) -> bool:
        return (exclusion := self._observations.of(grant).exclusion) is not None and exclusion.is_unused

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

        def may_end() -> bool:
            return reprieve.left_s(alike[0], seems_revoked) <= 0

        try:
            # Watchers that start at the same moment, as after an outage, each take the grants in another order.
            await asyncio.sleep(checkout.env.random.uniform(0, 0.05))
            async with self._revocations:
                alike = await checkout.read(lambda view: [grant for grant in alike if grant.is_open(view)], None)
                if not (alike and may_end()):
                    return
                test = examine if seems_revoked else partial(revoke, may_swap=may_end)
                finding = await test(checkout, alike[0], self._observations)
            if finding.has_stopped and reprieve.left_s(alike[0], is_revoked=True) <= 0:
                await run_all(map(self._close, alike if finding is Liveness.REVOKED else alike[:1]))
                self._revoked += [alike[0].heartbeat] * (finding is Liveness.REVOKED)
        except Error as error:
            logger.debug("could not expire %s: %s", grants.describe(alike[0].name), error)

    async def _close(self, grant: Grant) -> None:
        def closing(view: LocalView) -> Request | None:
            if not grant.is_open(view) or self._waits(view, grant):
                return None
            return grants.closing(grant, self._on_expiry(view, grant) if self._on_expiry else None)

        try:
            if await self._checkout.update(closing, max_staleness_s=None):
                logger.info("%s expired: %s stopped renewing it", grants.describe(grant.name), grant.holder)
        except Error as error:  # as when another sweeper closed it first
            logger.debug("could not close %s: %s", grants.describe(grant.name), error)


def _is_overdue(grant: Grant, silent_s: float) -> bool:
    """A renewal that is dated ahead says nothing of its age."""
    return not -2 * _DATES_ERROR_S <= silent_s <= Timing(grant.ttl_s, grant.ttl_s).renewal_s + _DATES_ERROR_S
