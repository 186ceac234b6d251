"""Keeps all of a checkout's leases alive, whatever its loop and its local copy are busy with.

Renewals alone prove nothing after a `recover`, which may never have heard of a grant. So a lease also needs a recent
`head` of the log that granted it. The local copy gives that for nothing. When it falls behind, the side loop reads the
front of `head` instead, once for all leases: within one log, a grant passes to another only after its heartbeat has
been revoked, which no renewal survives.
"""

import asyncio
import math
from contextlib import suppress
from typing import Final

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Retry
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.checkout import Checkout, Interest
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Diverged, Error
from bucketlog.leases.deadline import GRANT_CLOSED, LOG_GONE
from bucketlog.leases.grants import BROKEN, Terms, read_grant
from bucketlog.leases.holder import HeldLease, LeaseState
from bucketlog.leases.side_loop import SideLoop
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.position import Position

_TICK_S: Final = 0.5  # sooner than any lease's first renewal
_FRONT_BYTES: Final = 1024
_SIDE_CHECK_FACTOR: Final = 1.25  # the checkout's own poll gets the first chance
_REST_S_PER_LEASE: Final = 2e-4  # between looks at the log, so that they take a small share of the loop

_holdings: dict[Checkout, "Holdings"] = {}


def holdings_of(checkout: Checkout) -> "Holdings":
    if checkout not in _holdings:
        _holdings[checkout] = Holdings(checkout)
    return _holdings[checkout]


class Holdings:
    """All of one checkout's leases. It lasts from the first until the checkout is closed."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._side = SideLoop(checkout.client)
        self._leases: dict[HeldLease, None] = {}  # both loops use it
        self._is_wanted = asyncio.Event()
        checkout.in_background(self._follow_log()).add_done_callback(self._close)

    def begin(self, name: str, terms: Terms) -> HeldLease:
        """A pending lease. Call it before the grant is sent."""
        lease = HeldLease(self._checkout, self._side, name, terms)
        self._leases[lease] = None
        if len(self._leases) == 1:  # it ends only when it finds none
            self._side.start(self._tick)
        return lease

    def note_granted(self, lease: HeldLease, decision: Decision) -> None:
        lease.note_granted(decision)
        self._look_at_log([lease])
        lease.deadline.note_open(lease.deadline.began_at)  # in case the local copy cannot show it yet
        self._is_wanted.set()

    def _close(self, _: object) -> None:
        del _holdings[self._checkout]
        for lease in self._leases.copy():
            lease.stop("its checkout was closed")
        self._side.cancel(self._tick)
        self._side.cancel(self._check_head)
        self._side.cancel(self._side.follow_move)
        self._side.close()

    def _granted(self) -> list[HeldLease]:
        return [lease for lease in self._leases.copy() if lease.state is not LeaseState.PENDING and not lease.is_lost]

    # On the checkout's loop

    async def _follow_log(self) -> None:
        """Only the local copy can show a grant closed, or a log that was rolled back and has grown again."""
        while True:
            await self._is_wanted.wait()
            self._checkout.client.holds_leases = True
            with self._checkout.watching(Interest.SYSTEM):
                await self._follow_while_held()
            self._checkout.client.holds_leases = False
            self._is_wanted.clear()

    async def _follow_while_held(self) -> None:
        retry, has_polled = Retry(self._env), False
        while granted := self._granted():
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
                    await self._checkout.poll()
                except Error as error:
                    _stop_if_diverged(granted, error)
            if (rest_s := len(granted) * _REST_S_PER_LEASE) > 0.01:
                await asyncio.sleep(rest_s)

    def _look_at_log(self, granted: list[HeldLease]) -> float:
        """Returns the age of what it saw."""
        _stop_if_diverged(granted, self._checkout.health.error)
        with suppress(Error), self._checkout.noting_damage():  # the deadlines then stay where they are
            view = self._checkout.view()
            commit, status = view.position.commit, view.status
            for lease in granted:
                if lease.open_at_commit == commit or lease.grant.is_held(view):
                    lease.open_at_commit = commit
                    if status.confirmed_at is not None:
                        lease.deadline.note_open(Moment(status.confirmed_at, status.confirmed_wall))
                elif commit >= lease.generation and lease.state is LeaseState.HELD:
                    found = read_grant(view, lease.name)
                    lease.stop(BROKEN if found and found.token == lease.grant.token else GRANT_CLOSED)
            return status.age_s(self._env)
        return math.inf

    # On the side loop

    async def _tick(self) -> None:
        timers_now = asyncio.get_running_loop().time
        while self._leases:
            began_at, timers_at = self._env.moment(), timers_now()
            await asyncio.sleep(_TICK_S)
            if self._env.age_s(began_at) > timers_now() - timers_at + _TICK_S / 2:
                self._side.overslept.notify()
            for lease in self._leases.copy():
                if lease.is_lost:
                    del self._leases[lease]
                else:
                    lease.keep_renewing()
            if any(map(self._is_overdue, self._leases.copy())):
                self._side.start(self._check_head)

    def _is_overdue(self, lease: HeldLease) -> bool:
        return self._env.age_s(lease.deadline.seen_open_at) > _SIDE_CHECK_FACTOR * lease.timing.head_check_s

    async def _check_head(self) -> None:
        """One try: the next tick makes another."""
        granted, sent_at = self._granted(), self._env.moment()
        timeout_s = min([REQUEST_TIMEOUT_S, *(lease.timing.ttl_s / 2 for lease in granted)])
        with self._side.hurrying(), suppress(Corrupt):
            if (fetched := await self._read_head(_FRONT_BYTES, timeout_s)) is None:
                return
            head = None
            if any(lease.lineage != fetched.header.position.lineage for lease in granted):
                if (fetched := await self._read_head(None, timeout_s)) is None:
                    return
                head = fetched.whole()
            for lease in granted:
                self._judge(lease, fetched.header.position, head, sent_at)

    async def _read_head(self, length: int | None, timeout_s: float) -> HeadBytes | None:
        reply = await self._side.bucket.get(names.HEAD, length=length, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            self._side.note_failure("read head", reply)
        if isinstance(reply, Fetched) and kind_of(reply.body) == Kind.CLOSED:
            self._side.start(self._side.follow_move)
            return None
        return HeadBytes(reply.body) if isinstance(reply, Fetched) else None

    def _judge(self, lease: HeldLease, position: Position, head: Head | None, sent_at: Moment) -> None:
        is_same_log = lease.lineage == position.lineage or (head and _was_only_rewound_since(lease.lineage, head))
        if is_same_log and position.store_id == self._checkout.store_id and position.commit >= lease.generation:
            lease.lineage = position.lineage
            lease.deadline.note_open(sent_at)
        else:
            lease.stop(LOG_GONE)


def _stop_if_diverged(granted: list[HeldLease], error: Error | None) -> None:
    if isinstance(error, Diverged):
        for lease in granted:
            lease.stop(LOG_GONE)


def _was_only_rewound_since(lineage: bytes, head: Head) -> bool:
    """Grants outlast a rewind, but not a recovery."""
    for later in reversed(head.index.lineages):
        if later.id == lineage:
            return True
        if later.cause != "rewind":
            break
    return False
