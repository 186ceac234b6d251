"""Chooses the few sweepers that watch for the whole fleet. It is only advice: any number may watch safely.

Each sweeper draws a rank between 0 and 1, and the lowest ranks take the seats in one small object. The seated ranks
also tell a sweeper about how many stand before it, and it checks the seats that much less often. So the next in
line step in quickly, and the fleet's checks grow only with the logarithm of its size.

Sweepers on one machine die together. So if all that are seated are on one, the best from elsewhere has a further seat.
"""

import zlib
from collections.abc import Sequence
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
_SWEEP_S: Final = 2.0
_LAST_SWEEPING_PLACE: Final = 8
_REFRESH_S: Final = 6.0
_VACANT_AFTER_S: Final = 15.0
_CHECK_S_PER_PLACE: Final = 1.0
_LONGEST_CHECK_S: Final = 300.0
_FIRST_CHECKS_S: Final = 1.0


class _Seat(Struct, frozen=True, array_like=True, omit_defaults=True):
    rank: float
    refreshed_at: float  # by the bucket's clock
    where: tuple[int, ...] = ()  # hashes of its machine, of its name there, and of its process


class _Seats(Struct, array_like=True):
    seats: list[_Seat]


class SweeperElection:
    """One sweeper's seat, or its place in line."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._rank = checkout.env.random.random()
        where = self._env.boot_id(), self._env.author(), str(self._env.process_id())
        self._where = tuple(zlib.crc32(each.encode()) for each in where)
        self._place: float | None = None  # in line; None while seated or asking for a seat
        self._retry = Retry(checkout.env)
        self._last_read: tuple[list[_Seat], str] = [], CREATE
        self.is_seated = False
        self.was_failing = False  # just before its last check
        self.first_check_s = self._rank * _FIRST_CHECKS_S  # low ranks go first, so the rest find the seats taken

    @property
    def sweep_s(self) -> float | None:
        """How often to sweep, if at all. The next in line do so slowly, so as not to start from nothing."""
        if self.is_seated:
            return _SWEEP_S
        return self._place * _CHECK_S_PER_PLACE if self._place and self._place < _LAST_SWEEPING_PLACE else None

    @property
    def stands_aside(self) -> bool:
        """Whether it is too far back in line to sweep."""
        return self._place is not None and not self.sweep_s

    async def check(self) -> float:
        """Take, keep or give up a seat. Returns the seconds until the next check."""
        self.was_failing = self._retry.failures > 1
        if await self._update():
            self._retry.reset()
        else:
            pause_s = self._retry.next_pause_s(0.5, _REFRESH_S if self.is_seated else _VACANT_AFTER_S * 4)
            if self._place is None:  # so that failures never quicken the checks of those in line
                return pause_s
        usual_s = _REFRESH_S if self._place is None else min(_LONGEST_CHECK_S, self._place * _CHECK_S_PER_PLACE)
        return usual_s * self._env.random.uniform(0.8, 1.2)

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
        checkout = self._checkout
        if isinstance(found := await self._read(), Unknown):
            return False
        seats, etag = found
        now = checkout.clock.time()
        others = [s for s in seats if s.rank != self._rank and abs(now - s.refreshed_at) < _VACANT_AFTER_S]
        seats = _seated([*others, own := _Seat(self._rank, now, self._where)])
        if own not in seats:
            self.is_seated, self._place = False, SEATS * self._rank / max(seats[SEATS - 1].rank, 1e-9)
            return True
        self._place = None
        if not isinstance(await self._write(seats, etag), Stored):
            return False
        self.is_seated = True
        return True

    def _decode(self, body: bytes) -> list[_Seat]:
        try:
            return unpack(unwrap(Kind.CENSUS, self._checkout.store_id, body), _Seats).seats
        except Corrupt:
            return []


def _seated(candidates: Sequence[_Seat]) -> list[_Seat]:
    ranked = sorted(candidates, key=lambda seat: seat.rank)
    seats = ranked[:SEATS]
    for depth in range(1, len(seats[0].where) + 1):
        if len(shared := {seat.where[:depth] for seat in seats}) > 1:
            break
        if outsider := next((seat for seat in ranked if seat.where[:depth] not in shared), None):
            return [*seats, outsider]
    return seats
