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

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Retry
from bucketlog.bucket.interface import Fetched, Unknown
from bucketlog.checkout import Checkout
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Diverged, Error
from bucketlog.leases.deadline import GRANT_CLOSED, LOG_GONE
from bucketlog.leases.grants import Grant, Terms
from bucketlog.leases.renewal import Renewal
from bucketlog.leases.side_loop import SideLoop
from bucketlog.protocol import names
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.position import Position

_TICK_S: Final = 0.5
_FRONT_BYTES: Final = 1024
_SIDE_CHECK_FACTOR: Final = 1.25  # the checkout's own poll gets the first chance
_REST_S_PER_LEASE: Final = 2e-4  # between looks at the log, so that they take a small share of the loop

_keepers: dict[Checkout, "Keeper"] = {}


def keeper_of(checkout: Checkout) -> "Keeper":
    if checkout not in _keepers:
        _keepers[checkout] = Keeper(checkout)
    return _keepers[checkout]


class _Kept(Struct):
    renewal: Renewal
    grant: Grant
    lineage: bytes  # the newest that is known to carry the grant
    open_at_commit: int = -1


class Keeper:
    """It lasts from a checkout's first lease until that is closed."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._side = SideLoop(checkout.client)
        self._renewals: dict[Renewal, _Kept | None] = {}  # None while the grant is pending; both loops use it
        self._is_wanted = asyncio.Event()
        checkout.in_background(self._follow_log()).add_done_callback(self._close)

    def renew(self, name: str, terms: Terms) -> Renewal:
        """Begin before the grant is sent."""
        renewal = Renewal(self._checkout, self._side, name, terms)
        self._renewals[renewal] = None
        self._side.start(self._tick)
        return renewal

    def note_granted(self, renewal: Renewal, grant: Grant, lineage: bytes) -> None:
        kept = _Kept(renewal, grant, lineage)
        self._look_at_log([kept])
        renewal.deadline.note_open(renewal.deadline.began_at)  # in case the local copy cannot show it yet
        self._renewals[renewal] = kept
        self._is_wanted.set()

    def _close(self, _: object) -> None:
        del _keepers[self._checkout]
        for renewal in self._renewals.copy():
            renewal.stop("its checkout was closed")
        self._side.cancel(self._tick)
        self._side.cancel(self._check_head)
        self._side.close()

    def _granted(self) -> list[_Kept]:
        return [kept for kept in self._renewals.copy().values() if kept and not kept.renewal.deadline.has_ended]

    # On the checkout's loop

    async def _follow_log(self) -> None:
        """Only the local copy can show a grant closed, or a log that was rolled back and has grown again."""
        retry, has_polled = Retry(self._env), False
        while True:
            self._is_wanted.clear()
            if not (granted := self._granted()):
                await self._is_wanted.wait()
                continue
            age_s = self._look_at_log(granted)
            timing = min((kept.renewal.timing for kept in granted), key=lambda timing: timing.ttl_s)
            if age_s < timing.head_check_s - 0.001:
                retry.reset()
                has_polled = False
                await self._checkout.changed.wait(min(1.0, timing.head_check_s - age_s))
            else:
                if has_polled:
                    await retry.pause(longest_s=2 * timing.longest_retry_s)
                has_polled = True
                await self._poll(granted)
            if (rest_s := len(granted) * _REST_S_PER_LEASE) > 0.01:
                await asyncio.sleep(rest_s)

    async def _poll(self, granted: list[_Kept]) -> None:
        with suppress(Error):
            try:
                await self._checkout.poll()
            except Diverged:
                _stop(granted, LOG_GONE)

    def _look_at_log(self, granted: list[_Kept]) -> float:
        """Returns the age of what it saw."""
        checkout = self._checkout
        if isinstance(checkout.health.error, Diverged):
            _stop(granted, LOG_GONE)
        try:
            view = checkout.view()
            commit, status = view.position.commit, view.status
            for kept in granted:
                if kept.open_at_commit == commit or kept.grant.is_held(view):
                    kept.open_at_commit = commit
                    if status.confirmed_at is not None:
                        kept.renewal.deadline.note_open(Moment(status.confirmed_at, status.confirmed_wall))
                elif commit >= kept.grant.generation and not kept.renewal.is_closing:
                    kept.renewal.stop(GRANT_CLOSED)
            return status.age_s(self._env)
        except Corrupt as error:
            checkout.note_damage(error)
        except Error:  # the deadlines stay where they are
            pass
        return math.inf

    # On the side loop

    async def _tick(self) -> None:
        while self._renewals:
            began_at = self._env.moment()
            await asyncio.sleep(_TICK_S)
            if self._env.age_s(began_at) > 1.5 * _TICK_S:
                self._side.overslept.notify()
            for renewal in self._renewals.copy():
                if renewal.deadline.has_ended:
                    del self._renewals[renewal]
            if self._overdue():
                self._side.start(self._check_head)

    def _overdue(self) -> list[Renewal]:
        return [
            renewal
            for renewal in self._renewals.copy()
            if self._env.age_s(renewal.deadline.seen_open_at) > _SIDE_CHECK_FACTOR * renewal.timing.head_check_s
        ]

    async def _check_head(self) -> None:
        """One try: the next tick makes another."""
        granted, sent_at = self._granted(), self._env.moment()
        timeout_s = min([REQUEST_TIMEOUT_S, *(kept.renewal.timing.ttl_s / 2 for kept in granted)])
        with self._side.hurrying(), suppress(Corrupt):
            if (fetched := await self._read_head(_FRONT_BYTES, timeout_s)) is None:
                return
            head = None
            if any(kept.lineage != fetched.header.position.lineage for kept in granted):
                if (fetched := await self._read_head(None, timeout_s)) is None:
                    return
                head = fetched.whole()
            for kept in granted:
                self._judge(kept, fetched.header.position, head, sent_at)

    async def _read_head(self, length: int | None, timeout_s: float) -> HeadBytes | None:
        reply = await self._side.bucket.get(names.HEAD, length=length, timeout_s=timeout_s)
        if isinstance(reply, Unknown):
            self._side.note_failure("read head", reply)
        return HeadBytes(reply.body) if isinstance(reply, Fetched) else None

    def _judge(self, kept: _Kept, position: Position, head: Head | None, sent_at: Moment) -> None:
        is_same_log = kept.lineage == position.lineage or (head and _was_only_rewound_since(kept.lineage, head))
        if is_same_log and position.store_id == self._checkout.store_id and position.commit >= kept.grant.generation:
            kept.lineage = position.lineage
            kept.renewal.deadline.note_open(sent_at)
        else:
            kept.renewal.stop(LOG_GONE)


def _stop(granted: list[_Kept], reason: str) -> None:
    for kept in granted:
        kept.renewal.stop(reason)


def _was_only_rewound_since(lineage: bytes, head: Head) -> bool:
    """Grants outlast a rewind, but not a recovery."""
    for later in reversed(head.index.lineages):
        if later.id == lineage:
            return True
        if later.cause != "rewind":
            break
    return False
