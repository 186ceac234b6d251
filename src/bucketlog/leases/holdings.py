"""Keeps all of a checkout's leases alive, and ends those whose grants the log shows closed."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import ClassVar, Final

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout, Interest
from bucketlog.environment import Moment
from bucketlog.errors import Diverged, Error
from bucketlog.leases.deadline import GRANT_CLOSED, LOG_GONE
from bucketlog.leases.grants import BROKEN, Terms, read_grant
from bucketlog.leases.holder import Delegate, HeldLease, LeaseState
from bucketlog.leases.lapsed_renewal import LapsedRenewal
from bucketlog.leases.renewals import Renewals
from bucketlog.leases.side_loop import SideLoop
from bucketlog.protocol.frames import Decision
from bucketlog.tasks import call_on

_REST_S_PER_LEASE: Final = 2e-4  # between looks at the log, so that they take a small share of the loop

_holdings: dict[Checkout, "Holdings"] = {}


def holdings_of(checkout: Checkout) -> "Holdings":
    if checkout not in _holdings:
        _holdings[checkout] = Holdings(checkout)
    return _holdings[checkout]


class Holdings:
    """All of one checkout's leases. It lasts from the first until the checkout is closed."""

    delegate: ClassVar[Callable[[Checkout, HeldLease], Delegate | None] | None] = None  # is offered every new lease

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._side = SideLoop(checkout.client, checkout.store_id)
        self._loop = asyncio.get_running_loop()
        self._renewals = Renewals[HeldLease](self._side, self._note_lost)
        self._lapsed = Renewals[LapsedRenewal](self._side)
        self._is_wanted = asyncio.Event()
        checkout.in_background(self._follow_log()).add_done_callback(self._close)

    def begin(self, name: str, terms: Terms) -> HeldLease:
        """A pending lease. Call it before the grant is sent."""
        lease = HeldLease(self._checkout, self._side, name, terms)
        if delegate := Holdings.delegate:
            lease.hand_to(delegate(self._checkout, lease))
        self._renewals.add(lease)
        return lease

    def note_granted(self, lease: HeldLease, decision: Decision) -> None:
        lease.note_granted(decision)
        self._look_at_log([lease])
        lease.deadline.note_open(lease.deadline.began_at)  # in case the local copy cannot show it yet
        lease.tell_delegate()
        self._is_wanted.set()

    def _note_lost(self, lease: HeldLease) -> None:
        """Only our loop can replace it, so its heartbeat goes on at least until that has run again."""
        if renewal := lease.renew_after_lapse():
            self._lapsed.add(renewal)
            call_on(self._loop, lease.withdraw_unless_awaited)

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
        while granted := self._renewals.granted():
            age_s = self._look_at_log(granted)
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
                    lease.open_at_commit = commit
                    if status.confirmed_at is not None:
                        lease.deadline.note_open(Moment(status.confirmed_at, status.confirmed_wall))
                elif commit >= lease.generation and lease.state is LeaseState.HELD:
                    found = read_grant(view, lease.name)
                    lease.stop(BROKEN if found and found.token == lease.grant.token else GRANT_CLOSED)
            return status.confirmed_age_s(self._env)
        return math.inf


def _stop_if_diverged(granted: list[HeldLease], error: Error | None) -> None:
    if isinstance(error, Diverged):
        for lease in granted:
            lease.stop(LOG_GONE)
