"""A queue for transactions that keep colliding on a key, so that none starves.

Tickets are records, served in the order of their versions. They are only advice: preconditions decide.
"""

import math
from contextlib import suppress

import msgspec
from xxhash import xxh3_64_digest

from bucketlog.checkout.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.local.copy import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes, prefix_end
from bucketlog.writer.doubts import as_errand
from bucketlog.writer.right_of_way import LONGEST_CLAIM_S, Claimed

_TICKETS = SYSTEM + b"turns/"
_LONGEST_TURN_S = 3.0  # then whoever is next removes the tickets ahead, since their holders may be dead
_POLL_S = 0.04


def _queue_of(key: bytes) -> bytes:
    return _TICKETS + xxh3_64_digest(key).hex().encode() + b"/"


def contended_key(view: LocalView, request: Request) -> bytes | None:
    """A key in the request that others are queueing for."""
    queues = {ticket[: len(_queue_of(b""))] for ticket, _, _ in view.scan(_TICKETS, prefix_end(_TICKETS))}
    keys = [key for key, _ in request.expect] + [check.start for check in request.ranges] if queues else []
    return next((key for key in keys if _queue_of(key) in queues), None)


class Turn:
    """One ticket in a key's queue, from joining it until the write that ends the turn."""

    def __init__(self, checkout: Checkout, key: bytes) -> None:
        self._checkout = checkout
        self._queue = _queue_of(key)
        self.ticket = self._queue + checkout.env.random.randbytes(8).hex().encode()
        self._records = {self.ticket: None}  # to delete when it ends

    async def take(self, give_up_at: float = math.inf) -> bool:
        """Join the queue, and return at the front of it. False if the time ran out first."""
        checkout, env = self._checkout, self._checkout.env
        with as_errand():
            await checkout.commit(Request(Writes([self.ticket], [b"null"])))
        first, first_since = b"", env.now()
        while env.now() < give_up_at:
            tickets = await checkout.read(self._tickets, None)
            place = tickets.index(self.ticket) if self.ticket in tickets else 0
            if place == 0:
                return True
            if tickets[0] != first:
                first, first_since = tickets[0], env.now()
            if env.now() - first_since > _LONGEST_TURN_S + (place - 1) * _POLL_S:
                # A live waiter further forward would have acted sooner. One at a time, each dead one would cost a turn.
                await self._remove(tickets[:place])
            else:
                await checkout.changed.wait(min(1.0, _POLL_S * place))
                await checkout.sync()
        return False

    async def claim_right_of_way(self, request: Request, key: bytes, seconds: float) -> None:
        """Plain writes take no turn, so have them held back from the key, or the range that starts there."""
        end = max((check.end for check in request.ranges if check.start == key), default=key + b"\0")
        claim = Claimed(key, end, self._checkout.client.fine_time() + min(seconds, LONGEST_CLAIM_S))
        self._records[claim.key] = None
        with as_errand():
            await self._checkout.commit(Request(Writes([claim.key], [msgspec.json.encode(claim)])))

    def ended_by(self, request: Request) -> Request:
        request.writes.keys += self._records
        request.writes.values += self._records.values()
        return request

    async def leave(self) -> None:
        with suppress(Error):
            await self._remove(list(self._records), timeout_s=_LONGEST_TURN_S)

    async def _remove(self, tickets: list[bytes], timeout_s: float | None = None) -> None:
        with as_errand():
            await self._checkout.commit(Request(Writes(tickets, [None] * len(tickets))), timeout_s=timeout_s)

    def _tickets(self, view: LocalView) -> list[bytes]:
        return [row[0] for row in sorted(view.scan(self._queue, prefix_end(self._queue)), key=lambda row: row[2])]
