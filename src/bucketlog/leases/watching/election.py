"""Chooses the few sweepers that watch for the whole fleet. It is only advice: any number may watch safely.

Each sweeper draws a rank between 0 and 1, and the lowest ranks take the seats in one small object. The seated ranks
also tell a sweeper about how many stand before it. A brief one adds 1, so that it never keeps out one that stays,
and of those the one that has watched for longest comes first.

Any sweeper may be the only one left, so each reads the seats often. The first to find that none of them is being
refreshed stands in with a further seat, and its refreshing keeps the rest away. In a large fleet they skip those
reads while the log has a fresh `beacon`.

Sweepers on one machine die together. So if all that are seated are on one, the best from elsewhere has a further seat.
"""

import asyncio
import math
import zlib
from collections.abc import Sequence
from contextlib import suppress
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Retry
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.names import HEARTBEATS

WATCHERS: Final = HEARTBEATS + "watchers"
SEATS: Final = 3
SWEEP_S: Final = 2.0
_LAST_SWEEPING_PLACE: Final = 8
_REFRESH_S: Final = 1.4
_CHECK_S: Final = 2.0  # two of these are most of the 5 s by which a dead holder's lease may outlast its TTL
_BEACON_TRUST_S: Final = 3.2, 2 * _CHECK_S  # by rank, so that the first to stand in keeps most others from trying
_GIVING_WAY_S: Final = 5.0  # by rank, while the bucket refuses polls
_FEW_IN_LINE: Final = 50
_HOPEFULS: Final = 200  # of a fleet's checkouts, whose ranks are low enough to ask for a seat on arrival
_FAILURES_TO_DOUBT_ITSELF: Final = 3
_SEATED_RETRY_S: Final = 6.0
_LONGEST_RETRY_S: Final = 60.0
_TIMER_ERROR_S: Final = 0.01
_LAPSE_S: Final = 1.5 * _CHECK_S
_LAPSE_KEPT_S: Final = 60.0  # holders have come back by then
_RESIGNING_S: Final = 1.0
_VACANT_AFTER_S: Final = 15.0
_SWEEP_S_PER_PLACE: Final = 1.0
_FIRST_CHECKS_S: Final = 1.0


class _Seat(Struct, frozen=True, array_like=True, omit_defaults=True):
    rank: float
    refreshed_at: float  # by the bucket's clock
    where: tuple[int, ...] = ()  # hashes of its machine, of its name there, and of its process
    watching_since: float = 0.0  # by the bucket's clock

    @property
    def seniority(self) -> tuple[float, float]:
        return self.watching_since, self.rank

    @property
    def order(self) -> tuple[float, ...]:
        return min(self.rank, 1), *self.seniority


class _Seats(Struct, array_like=True):
    seats: list[_Seat]


class SweeperElection:
    """One sweeper's seat, or its place in line."""

    def __init__(self, checkout: Checkout, is_brief: bool = False) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._rank = checkout.env.random.random() + is_brief
        where = self._env.boot_id(), self._env.author(), str(self._env.process_id())
        self._where = tuple(zlib.crc32(each.encode()) for each in where)
        self._place: float | None = None  # in line; None while seated or asking for a seat
        self._retry = Retry(checkout.env)
        self._last_read: tuple[list[_Seat], str] = [], CREATE
        self.is_seated = False
        self.seat_before_many: int | None = None  # which it has, counted from 0, if many may be in line
        self.others_alive_at = 0.0  # by the bucket's clock, as the seats last showed
        self._has_skipped_reads = False
        self.was_failing = False  # just before its last check
        self.first_check_s = self._rank % 1 * _FIRST_CHECKS_S  # low ranks go first, so the rest find the seats taken
        self._others: dict[float, float] = {}  # by rank, each other seat's `refreshed_at` as last read
        self._read_at = -math.inf  # when that was asked for
        self._still_since = math.inf  # when it last saw another's refresh
        self._written_at = math.inf  # when it last saw that anyone's write had worked
        self._lapsed_at = -math.inf  # the end of the last long gap between those
        self.watching_since = math.inf  # by the bucket's clock
        self.relieved_at = -math.inf  # after which one that has watched for longer was still alive

    @property
    def may_have_missed_an_outage(self) -> bool:
        return self._is_lapsing or self._env.now() < self._lapsed_at + _LAPSE_KEPT_S

    @property
    def _is_lapsing(self) -> bool:
        return self._env.now() > self._written_at + _LAPSE_S

    def note_rest(self) -> None:
        """Nobody refreshes a seat while no lease is open."""
        self._written_at = math.inf

    @property
    def sweep_s(self) -> float | None:
        """How often to sweep, if at all. The next in line do so slowly, so as not to start from nothing."""
        if self.is_seated:
            return SWEEP_S
        return self._place * _SWEEP_S_PER_PLACE if self._place and self._place < _LAST_SWEEPING_PLACE else None

    @property
    def stands_aside(self) -> bool:
        """Whether it is too far back in line to sweep."""
        return self._place is not None and not self.sweep_s

    def guess_place(self, checkouts: float) -> None:
        """Before its first check. Thousands may start together, and nearly all would only learn that they are last."""
        if (place := self._rank % 1 * checkouts) > _HOPEFULS:
            self._place = place

    def skip_check(self, beacon_age_s: float) -> float:
        """The seconds for which a beacon of that age puts off the next check, if any."""
        least_s, most_s = _BEACON_TRUST_S
        if (left_s := least_s + self._rank % 1 * (most_s - least_s) - beacon_age_s) < _TIMER_ERROR_S:
            return 0.0
        self._has_skipped_reads, self._still_since = True, self._env.now() - beacon_age_s
        self._note_write()
        return min(left_s, _CHECK_S)

    def give_way(self, silent_s: float) -> float:
        """Like `skip_check`, while an overload may be what holds up the beacon. The first in line do not wait."""
        left_s = _BEACON_TRUST_S[0] + self._rank % 1 * _GIVING_WAY_S - silent_s
        return min(left_s, _CHECK_S) if left_s > _TIMER_ERROR_S else 0.0

    async def check(self) -> float:
        """Take, keep or give up a seat. Returns the seconds until the next check."""
        self.was_failing = self._retry.failures > 1
        if await self._update():
            self._retry.reset()
            return _REFRESH_S * self._env.random.uniform(0.8, 1.2) if self.is_seated else _CHECK_S
        if self._retry.failures >= _FAILURES_TO_DOUBT_ITSELF:
            self.seat_before_many = None
        pause_s = self._retry.next_pause_s(0.5, _SEATED_RETRY_S if self.is_seated else _LONGEST_RETRY_S)
        return pause_s if self._place is None else max(pause_s, _CHECK_S)  # failures never quicken those in line

    async def resign(self) -> None:
        """It tries once. A seat that is left falls vacant in the end."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_RESIGNING_S):
                if self.is_seated and not isinstance(found := await self._read(), Unknown):
                    await self._write([seat for seat in found[0] if seat.rank != self._rank], found[1])

    async def can_read(self) -> bool:
        if isinstance(found := await self._read(), Unknown):
            self._checkout.client.note_failure("read the watchers' seats", found)
            return False
        self._last_read = found
        return True

    async def can_write(self) -> bool:
        """Write the seats back as `can_read` found them. A lost race shows that another's write worked."""
        reply = await self._write(*self._last_read)
        if isinstance(reply, Unknown) and reply.hint is not Hint.RACED:
            self._checkout.client.note_failure("write the watchers' seats", reply)
            return False
        return True

    async def _read(self) -> tuple[list[_Seat], str] | Unknown:
        reply = await self._checkout.client.get(WATCHERS)
        if isinstance(reply, Fetched):
            return self._decode(reply.body), reply.etag
        return ([], CREATE) if reply.hint in (Hint.MISSING, Hint.DENIED) else reply

    async def _write(self, seats: list[_Seat], etag: str) -> Stored | Unknown:
        body = wrap(Kind.CENSUS, self._checkout.store_id, NO_LINEAGE, pack(_Seats(seats)))
        return await self._checkout.bucket.put(WATCHERS, body, replaces=etag, timeout_s=REQUEST_TIMEOUT_S)

    async def _update(self) -> bool:
        checkout, asked_at = self._checkout, self._env.now()
        if isinstance(found := await self._read(), Unknown):
            return False
        seats, etag = found
        now = checkout.clock.time()
        own = _Seat(self._rank, checkout.clock.fine_time(), self._where, min(self.watching_since, now))
        self._note_others([seat for seat in seats if seat.rank != own.rank], own, asked_at)
        others = [s for s in seats if s.rank != self._rank and abs(now - s.refreshed_at) < _VACANT_AFTER_S]
        seats = _seated([*others, own])
        self._place = None if own in seats else _place(self._rank, seats[SEATS - 1].rank)
        self.others_alive_at = max((seat.refreshed_at for seat in others), default=0.0)
        if own not in seats:
            if asked_at < self._still_since + _CHECK_S - _TIMER_ERROR_S:
                self.is_seated, self.seat_before_many = False, None
                return True
            seats.append(own)
        if not isinstance(await self._write(seats, etag), Stored):
            return False
        self._note_write()
        self.is_seated, self.seat_before_many = True, seats.index(own) if _may_have_many_behind(seats) else None
        return True

    def _note_others(self, others: list[_Seat], own: _Seat, asked_at: float) -> None:
        refreshed = [seat for seat in others if self._others.get(seat.rank) != seat.refreshed_at]
        if self._has_skipped_reads:  # the last was too long ago to compare with
            refreshed = [seat for seat in refreshed if abs(own.refreshed_at - seat.refreshed_at) < _CHECK_S]
            self._has_skipped_reads = False
        if refreshed:
            self._still_since = self._env.now()
            self._note_write()
        if any(seat.seniority < own.seniority for seat in refreshed):
            self.relieved_at = self._read_at
        self._others, self._read_at = {seat.rank: seat.refreshed_at for seat in others}, asked_at

    def _note_write(self) -> None:
        if self._is_lapsing:
            self._lapsed_at = self._env.now()
        self._written_at = self._env.now()

    def _decode(self, body: bytes) -> list[_Seat]:
        try:
            return unpack(unwrap(Kind.CENSUS, self._checkout.store_id, body), _Seats).seats
        except Corrupt:
            return []


def _place(rank: float, last_seated_rank: float) -> float:
    """About how many stand before it. A brief one's rank does not show that."""
    return SEATS * rank / max(last_seated_rank, 1e-9) if rank < 1 else math.inf


def _may_have_many_behind(seats: Sequence[_Seat]) -> bool:
    """The last seat alone will not do: any newcomer may have just filled it."""
    ranks = [seat.rank for seat in seats[:SEATS]]
    return (len(ranks) == SEATS and ranks[-1] >= 1) or any(
        rank < place / _FEW_IN_LINE for place, rank in enumerate(ranks[1:], 2)
    )


def _seated(candidates: Sequence[_Seat]) -> list[_Seat]:
    ranked = sorted(candidates, key=lambda seat: seat.order)
    seats = ranked[:SEATS]
    for depth in range(1, len(seats[0].where) + 1):
        if len(shared := {seat.where[:depth] for seat in seats}) > 1:
            break
        if outsider := next((seat for seat in ranked if seat.where[:depth] not in shared), None):
            return [*seats, outsider]
    return seats
