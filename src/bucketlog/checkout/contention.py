"""A queue for transactions that keep colliding on a key, so that none starves.

Tickets are records, served in the order of their versions. They are only advice: preconditions decide.
The holder of the first has a few seconds, and renews them if its function is known to need more.
"""

import math
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from itertools import pairwise

import msgspec

from bucketlog.checkout.checkout import Checkout
from bucketlog.checkout.limits import restart_timeout
from bucketlog.checkout.tickets import TicketQueue, adding, removing
from bucketlog.errors import Conflict, Error, Unavailable
from bucketlog.local.copy import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes, prefix_end, shared_prefix, version_of
from bucketlog.tasks import Flag, start_lazily, stop
from bucketlog.writer.call.naming import internal_writes
from bucketlog.writer.round.right_of_way import LONGEST_CLAIM_S, Claimed

TICKETS = SYSTEM + b"turns/"
_LONGEST_AT_FRONT_S = 3.0  # then the next in line removes the tickets ahead, since their holders may be dead
_RENEWALS = SYSTEM + b"turn-renewals/"  # rewriting a ticket would send it to the back
_RENEWAL_GAP_S = _LONGEST_AT_FRONT_S / 3
_POLL_S = 0.04
_MOST_CLAIMS = 16

_waiting: dict[tuple[Checkout, bytes], "PlaceInQueue"] = {}  # by ticket, until it is at the front or has given up


def contended_key(view: LocalView, request: Request) -> bytes | None:
    """A key in the request that others are queueing for."""
    queues = {ticket[: ticket.rindex(b"/") + 1] for ticket, _, _ in view.scan(TICKETS, prefix_end(TICKETS))}
    keys = [key for key, _ in request.expect] + [check.start for check in request.ranges] if queues else []
    return next((key for key in keys if TicketQueue(TICKETS, key).prefix in queues), None)


def _ranges_read_by(request: Request) -> list[tuple[bytes, bytes]]:
    """Every round is checked against each, so past a few, the most alike neighbours are joined."""
    read = [(key, key + b"\0") for key, _ in request.expect] + [(check.start, check.end) for check in request.ranges]
    read = sorted(dict(sorted(read)).items())
    gaps = sorted(range(1, len(read)), key=lambda at: len(shared_prefix(read[at - 1][0], read[at][0])))
    cuts = [0, *sorted(gaps[: _MOST_CLAIMS - 1]), len(read)]
    return [(read[first][0], max(end for _, end in read[first:last])) for first, last in pairwise(cuts)]


def _renewal_of(ticket: bytes) -> bytes:
    return _RENEWALS + ticket.removeprefix(TICKETS)


class PlaceInQueue:
    """One ticket in a key's queue, from joining it until the write that gives it up."""

    def __init__(self, checkout: Checkout, key: bytes, left_s: Callable[[], float] = lambda: math.inf) -> None:
        self._checkout = checkout
        self.left_s = left_s
        self._queue = TicketQueue(TICKETS, key)
        self.ticket = self._queue.new_ticket(checkout.env.random)
        self._records = {self.ticket: None}  # to delete when it ends
        self._has_waited = Flag()
        self._is_first = False
        self._outage: Unavailable | None = None

    async def take(self) -> bool:
        """Join the queue, and return at the front of it. False if the time ran out first.

        Behind another of this checkout's tasks, its time starts afresh when that one gets to the front.
        """
        _waiting[self._checkout, self.ticket] = self
        try:
            await self.send(adding(self.ticket))
            self._is_first = await self._reach_the_front()
            return self._is_first
        except Unavailable as error:
            self._outage = error
            raise
        finally:
            del _waiting[self._checkout, self.ticket]
            self._has_waited.set()

    async def _reach_the_front(self) -> bool:
        checkout, env = self._checkout, self._checkout.env
        first, first_since = (b"", 0), env.work_time()
        while self.left_s():
            tickets, renewed_at = await checkout.read(self._tickets_and_renewal, None)
            place = tickets.index(self.ticket) if self.ticket in tickets else 0
            if place == 0:
                return True
            if ahead := _waiting.get((checkout, tickets[place - 1])):
                await ahead._has_waited.wait(math.inf)  # which watches the queue for both
                if ahead._is_first:
                    self.left_s = env.patience(checkout.timeout_s)
                    restart_timeout()
                elif ahead._outage and not self.left_s():
                    raise ahead._outage
                continue
            if (tickets[0], renewed_at) != first:
                first, first_since = (tickets[0], renewed_at), env.work_time()
            if env.work_time() - first_since > _LONGEST_AT_FRONT_S + (place - 1) * _POLL_S:
                # A live waiter further forward would have acted sooner. One at a time, each dead one would cost a wait.
                await self._remove([*tickets[:place], *map(_renewal_of, tickets[:place])])
            else:
                heard_at = checkout.health.confirmed_at
                await checkout.changed.wait(min(1.0, _POLL_S * place))
                if checkout.health.confirmed_at == heard_at:
                    await checkout.sync()
        return False

    def _tickets_and_renewal(self, state: State) -> tuple[list[bytes], int]:
        """With the commit that last renewed the first."""
        tickets = self._queue.tickets(state)
        return tickets, version_of(state, _renewal_of(tickets[0])) if tickets else 0

    @asynccontextmanager
    async def kept_for(self, seconds: float) -> AsyncIterator[None]:
        """Keep the front during the block, but for no longer than this, since a function may stall."""
        if seconds < _LONGEST_AT_FRONT_S:
            yield
            return
        self._records[_renewal_of(self.ticket)] = None
        has_ended = Flag()
        renewing = start_lazily(self._renew(self._checkout.env.patience(seconds), has_ended))
        try:
            yield
            has_ended.set()
            await renewing  # a write that is interrupted takes longer to settle
        finally:
            await stop(renewing)

    async def _renew(self, left_s: Callable[[], float], has_ended: Flag) -> None:
        checkout, request = self._checkout, adding(_renewal_of(self.ticket))
        with suppress(Error), internal_writes():
            if not (version := await checkout.read(lambda view: version_of(view, self.ticket), None)):
                return
            request.expect = [(self.ticket, version)]  # so that no renewal outlives its ticket
            next_at = checkout.env.now()
            while not await has_ended.wait(next_at - checkout.env.now()) and left_s():
                next_at = checkout.env.now() + _RENEWAL_GAP_S
                await checkout.commit(request)

    async def claim_right_of_way(self, request: Request, seconds: float) -> None:
        """Plain writes do not queue, so have them held back from all that the request rests on."""
        until = self._checkout.clock.fine_time() + min(seconds, LONGEST_CLAIM_S)
        claims = {claim.key: claim for claim in (Claimed(*keys, until) for keys in _ranges_read_by(request))}
        self._records |= dict.fromkeys(claims)
        await self.send(Request(Writes(list(claims), list(map(msgspec.json.encode, claims.values())))))

    def ended_by(self, request: Request) -> Request:
        request.writes.keys += self._records
        request.writes.values += self._records.values()
        return request

    async def leave(self) -> None:
        with suppress(Error):
            await self._remove(list(self._records), timeout_s=_LONGEST_AT_FRONT_S)

    async def _remove(self, tickets: list[bytes], timeout_s: float | None = None) -> None:
        await self.send(removing(tickets), timeout_s)

    async def send(self, request: Request, timeout_s: float | None = None) -> None:
        """One that changes only the queue. It rests on no read, so it is as good after a rewind."""
        while True:
            try:
                with internal_writes():
                    await self._checkout.commit(request, timeout_s=timeout_s)
                return
            except Conflict:
                if not self.left_s():
                    raise
