"""The line of those who wait for a lease. Its tickets are records, served in the order of their versions.

It is only advice: a grant's precondition decides who holds the lease.
"""

from contextlib import suppress
from typing import Final

from bucketlog.checkout import Checkout, internal_writes
from bucketlog.checkout.tickets import TicketQueue, adding, removing
from bucketlog.errors import Error
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State

WAITERS: Final = SYSTEM + b"lease-waiters/"

_TURN_S: Final = 3.0  # beyond one poll, for the first in line to take a lease that has fallen free
_MOST_STAGGERED: Final = 4  # those further back wait a second longer each, so that the next live one goes first
_ERRAND_TIMEOUT_S: Final = 3.0


class Line:
    """One caller's view of a lease's line, and its own ticket."""

    def __init__(self, checkout: Checkout, name: str) -> None:
        self._checkout = checkout
        self._queue = TicketQueue(WAITERS, name.encode())
        self._ticket: bytes | None = None  # from when it may be in the log
        self._is_in = False
        self._free_since: tuple[bytes, float] | None = None  # with the first ticket at that time
        self.ahead: list[bytes] = []

    def look(self, state: State) -> None:
        tickets = self._queue.tickets(state)
        self._is_in = self._ticket in tickets
        self.ahead = tickets[: tickets.index(self._ticket)] if self._ticket and self._is_in else tickets

    def note_held(self) -> None:
        self._free_since = None

    def must_yield(self, poll_s: float) -> bool:
        """Call it while the lease is free. Those ahead who let their turn pass are taken for dead."""
        now = self._checkout.env.now()
        if not self.ahead:
            return False
        if self._free_since is None or self._free_since[0] != self.ahead[0]:
            self._free_since = self.ahead[0], now
        return now < self._free_since[1] + poll_s + _TURN_S + min(len(self.ahead) - 1, _MOST_STAGGERED)

    def passing(self) -> Request:
        """The part of a grant's commit that deletes the caller's ticket, and any that are still ahead."""
        return removing([*self.ahead, *([self._ticket] if self._ticket else [])])

    async def join(self) -> None:
        """Takes a ticket, unless the last look found the caller in line."""
        if not self._is_in:
            self._ticket = self._ticket or self._queue.new_ticket(self._checkout.env.random)
            await self._write(adding(self._ticket))

    async def leave(self) -> None:
        if self._ticket:
            await self._write(removing([self._ticket]))

    async def _write(self, request: Request) -> None:
        with suppress(Error), internal_writes():
            await self._checkout.commit(request, timeout_s=_ERRAND_TIMEOUT_S)
