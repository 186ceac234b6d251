"""Keeps all of a checkout's leases alive, and ends those whose grants the log shows closed."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import ClassVar, Final

from msgspec.structs import asdict, replace

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout, Interest
from bucketlog.environment import Moment
from bucketlog.errors import Diverged, Error
from bucketlog.leases.deadline import GRANT_CLOSED, LOG_GONE, LOG_UNREAD
from bucketlog.leases.grants import BROKEN, JOB_LEASES, USER_LEASES, Grant, Terms, read_grant
from bucketlog.leases.holding.held_heartbeat import Delegate, HeldHeartbeat
from bucketlog.leases.holding.held_lease import HeldLease, LeaseState
from bucketlog.leases.holding.lapsed_renewal import LapsedRenewal
from bucketlog.leases.holding.side_keeper import Renewals
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.leases.watching.expiry import delete_if_spent
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Decision
from bucketlog.tasks import call_on

_SHARING_ROUNDS = 16_384  # for which a heartbeat takes new grants. A sweeper deletes a stray one only afterwards.
_MOST_GIVEN_UP: Final = 50  # heartbeats whose grants are still open. Whoever closes those deletes the rest.
_REST_S_PER_LEASE: Final = 2e-4  # between looks at the log, so that they take a small share of the loop

_holdings: dict[Checkout, "Holdings"] = {}


def holdings_of(checkout: Checkout) -> "Holdings":
    if checkout not in _holdings:
        _holdings[checkout] = Holdings(checkout)
    return _holdings[checkout]


class Holdings:
    """All of one checkout's leases. It lasts from the first until the checkout is closed."""

    # It is offered each new heartbeat of jobs or locks.
    delegate: ClassVar[Callable[[Checkout, HeldHeartbeat[HeldLease]], Delegate | None] | None] = None

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._side = SideLoop(checkout.client, checkout.store_id)
        self._loop = asyncio.get_running_loop()
        self._heartbeats: dict[HeldHeartbeat[HeldLease], object] = {}  # each with what its leases have in common
        self._renewals = Renewals[HeldHeartbeat[HeldLease]](self._side, self._note_lost)
        self._lapsed = Renewals[LapsedRenewal](self._side)
        self._is_wanted = asyncio.Event()
        checkout.in_background(self._follow_log()).add_done_callback(self._close)

    def begin(self, name: str, terms: Terms) -> HeldLease:
        """A pending lease. Call it before the grant is sent."""
        heartbeat = self._heartbeat_for(Grant(**asdict(terms), name=name))
        first = heartbeat.first
        first_token = "" if first.token == terms.token else first.token
        terms = replace(terms, heartbeat_round=first.heartbeat_round, first_token=first_token)
        heartbeat.add(lease := HeldLease(self._checkout, heartbeat, name, terms))
        return lease

    def _heartbeat_for(self, grant: Grant) -> HeldHeartbeat[HeldLease]:
        """A watcher of one grant revokes them all, so only those share one that every watcher spares equally long."""
        delegate = Holdings.delegate if grant.name.startswith((JOB_LEASES, USER_LEASES)) else None
        kind = grant.ttl_s, grant.may_be_regained, grant.name.partition("/")[0], delegate
        self._heartbeats = {heartbeat: its for heartbeat, its in self._heartbeats.items() if heartbeat.leases}
        for heartbeat in [it for it in self._heartbeats if it.is_given_up][:-_MOST_GIVEN_UP]:
            del self._heartbeats[heartbeat]
        for heartbeat, its_kind in self._heartbeats.items():
            if its_kind == kind and heartbeat.can_take(grant.last_round):
                return heartbeat
        first = replace(grant, heartbeat_round=grant.last_round + _SHARING_ROUNDS)
        heartbeat = HeldHeartbeat(self._checkout, self._side, first)
        if delegate:
            heartbeat.hand_to(delegate(self._checkout, heartbeat))
        self._heartbeats[heartbeat] = kind
        self._renewals.add(heartbeat)
        return heartbeat

    def note_granted(self, lease: HeldLease, decision: Decision) -> None:
        heartbeat, timing = lease.heartbeat, lease.timing
        lease.note_granted(decision)
        self._look_at_log([lease])
        heartbeat.deadline.note_open(lease.asked_at)  # in case the local copy cannot show it yet
        if lease.open_at_commit < 0 and self._env.age_s(lease.asked_at) > timing.head_trust_s - timing.margin_s:
            lease.stop(LOG_UNREAD)  # the others' `head` may be of a log that was recovered without this grant
        if self._checkout.bucket is heartbeat.place:
            lease.was_granted_before_move = True
        elif heartbeat.has_written and not self._was_moved_too(heartbeat, decision.commit):
            lease.stop("the store moved while it was being granted")
        heartbeat.tell_delegate()
        self._is_wanted.set()

    def _was_moved_too(self, heartbeat: HeldHeartbeat[HeldLease], commit: int) -> bool:
        """By a move before that commit, which knew only of the heartbeats of open grants."""
        self._look_at_log(older := [lease for lease in heartbeat.leases.values() if lease.was_granted_before_move])
        return any(lease.open_at_commit >= commit for lease in older)

    async def note_closed(self, grant: Grant) -> None:
        """Call it after closing or replacing a grant, which may be another holder's."""
        for heartbeat in self._heartbeats:
            if heartbeat.key == grant.heartbeat:
                if lease := heartbeat.leases.get(grant.token):
                    lease.leave_heartbeat(GRANT_CLOSED)
                return await heartbeat.delete_if_unused(was_watched=True)
        await delete_if_spent(self._checkout, grant.heartbeat)

    def _note_lost(self, heartbeat: HeldHeartbeat[HeldLease]) -> None:
        """Only our loop can regain leases, so their heartbeat goes on at least until that has run again."""
        if not heartbeat.first.may_be_regained:
            heartbeat.end_unless_needed()
        elif renewal := heartbeat.renew_after_lapse():
            self._lapsed.add(renewal)
            call_on(self._loop, heartbeat.end_unless_needed)

    def _leases(self) -> list[HeldLease]:
        return [lease for heartbeat in self._heartbeats for lease in heartbeat.leases.values()]

    def _close(self, _: object) -> None:
        del _holdings[self._checkout]
        self._lapsed.close("its checkout was closed")
        self._renewals.close("its checkout was closed")

    async def _follow_log(self) -> None:
        """Only the local copy can show a grant closed, or a log that was rolled back and has grown again."""
        while True:
            await self._is_wanted.wait()
            self._checkout.client.holds_leases = True
            with self._checkout.poller.watching(Interest.SYSTEM):
                await self._follow_while_held()
            self._checkout.client.holds_leases = False
            self._is_wanted.clear()

    async def _follow_while_held(self) -> None:
        retry, has_polled = Retry(self._env), False
        while granted := [lease for lease in self._leases() if lease.generation and not lease.is_lost]:
            age_s = self._look_at_log(granted)
            self._forget_closed()
            timing = min((lease.timing for lease in granted), key=lambda timing: timing.ttl_s)
            if age_s < timing.head_check_s - 0.001:
                retry.reset()
                has_polled = False
                await self._checkout.changed.wait(min(1.0, timing.head_check_s - age_s))
            else:
                if has_polled:
                    await retry.pause(longest_s=2 * timing.longest_retry_s)
                has_polled = True
                try:
                    await self._checkout.poller.poll()
                except Error as error:
                    _stop_if_diverged(granted, error)
            if (rest_s := len(granted) * _REST_S_PER_LEASE) > 0.01:
                await asyncio.sleep(rest_s)

    def _look_at_log(self, granted: list[HeldLease]) -> float:
        """Returns the age of what it saw."""
        _stop_if_diverged(granted, self._checkout.health.error)
        with suppress(Error), self._checkout.noting_damage():  # the deadlines then stay where they are
            view = self._checkout.local.view()
            commit, status = view.position.commit, view.status
            for lease in granted:
                if lease.open_at_commit == commit or lease.grant.is_held(view):
                    lease.open_at_commit, lease.open_at_round = commit, view.position.round
                    if status.confirmed_at is not None:
                        lease.heartbeat.deadline.note_open(Moment(status.confirmed_at, status.confirmed_wall))
                elif commit >= lease.generation and lease.state is LeaseState.HELD:
                    found = read_grant(view, lease.name)
                    lease.stop(BROKEN if found and found.token == lease.grant.token else GRANT_CLOSED)
            return status.confirmed_age_s(self._env)
        return math.inf

    def _forget_closed(self) -> None:
        """Until then their heartbeats exclude them, which costs each sweeper a read for each renewal."""
        with suppress(Error), self._checkout.noting_damage():
            for heartbeat in self._heartbeats:
                for lease in heartbeat.ended.copy().values():
                    if _is_gone(lease.grant, self._checkout.local.view()):
                        heartbeat.forget(lease.grant.token)
                        if not heartbeat.leases:
                            self._checkout.in_background(heartbeat.delete_if_unused())


def _is_gone(grant: Grant, view: LocalView) -> bool:
    at, found = view.position, read_grant(view, grant.name)
    is_decided = at.commit >= grant.generation if grant.generation else at.round >= grant.last_round
    return is_decided and not (found and found.token == grant.token)


def _stop_if_diverged(granted: list[HeldLease], error: Error | None) -> None:
    if isinstance(error, Diverged):
        for lease in granted:
            lease.stop(LOG_GONE)
