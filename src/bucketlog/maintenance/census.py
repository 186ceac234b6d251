"""Counts the machines that are awake, so that together they poll within the store's budget.

Each keeps one marker in the bucket, whose name gives its expiry, its share of the polls and its awake checkouts. It
leaves a newer one when those change, if only to say that none is awake. An idle narrow checkout still has a share.
Awake machines, drawn at random, add up the markers, and commit the sum if it changes the pace.
"""

import asyncio
import math
import re
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, logger
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Error
from bucketlog.local.disk import Descriptor, try_lock
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, wrap
from bucketlog.protocol.polling import Polling, share_of_polls
from bucketlog.tuning import Tuning

MARKERS = "census/"

_CHECKS_A_PERIOD = 20  # so a machine that wakes is counted within this part of one
_COUNTS_A_CHECK = 2  # by the whole fleet, which costs about $2 a month
_LEAVING_TIMEOUT_S = 1.0
_LEAST_CHANGE = 0.02  # of the pace, that is worth a commit
_LEAST_OWN_CHANGE = 0.1  # of a machine's share or checkouts, that is worth a marker


class _Marker(NamedTuple):
    expires: int
    share: float
    checkouts: int
    token: str  # a machine keeps it, since a renewal may overlap the marker before


class _Note(NamedTuple):
    """What a machine remembers of its last marker. Times are by its own clock."""

    token: bytes = b""
    made_at: float = -math.inf
    until: float = -math.inf
    share: float = 0.0
    checkouts: int = 0


def _parse(key: str) -> _Marker | None:
    """None for a name that bucketlog did not make."""
    found = re.fullmatch(MARKERS + r"(\d{12})-(\d{1,9})-([0-9a-f]{4})([0-9a-f]{12})", key)
    return _Marker(int(found[1]), int(found[2]) / 100, int(found[3], 16), found[4]) if found else None


def is_stale(key: str, now: float, tuning: Tuning) -> bool:
    """Expired, or dated by a clock that was wrong."""
    marker = _parse(key)
    return marker is not None and not now < marker.expires < now + 2 * tuning.census_period_s


def counted(old: Polling, keys: Iterable[str], now: float, tuning: Tuning) -> Polling:
    newest = {it.token: it for key in sorted(keys) if (it := _parse(key)) and not is_stale(key, now, tuning)}
    markers = [marker for marker in newest.values() if marker.checkouts]
    checkouts, shares = sum(marker.checkouts for marker in markers), sum(marker.share for marker in markers)
    idle = sum(marker.share for marker in newest.values() if not marker.checkouts)  # as so many machines would poll
    machines, shares = round(len(markers) + idle, 2), round(shares + idle, 2)
    new = replace(old, machines=machines, checkouts=checkouts, shares=shares, counted_at=now)
    return new if new.pace_ms(tuning) else Polling(old.budget)


def is_worth_a_commit(old: Polling, new: Polling, tuning: Tuning) -> bool:
    """Never in a fleet that is well within its budget."""
    is_changed = abs(new.pace_ms(tuning) - old.pace_ms(tuning)) > _LEAST_CHANGE * old.pace_ms(tuning)
    is_resized = abs(new.machines - old.machines) > 10 * _LEAST_CHANGE * old.machines
    return is_changed or is_resized or _is_old(old, new.counted_at, tuning)


def _is_old(polling: Polling, now: float, tuning: Tuning) -> bool:
    """It may be of a fleet that has shrunk too far to draw a counter."""
    return bool(polling.machines) and abs(now - polling.counted_at) > tuning.census_period_s


class Census:
    """One process's part in the count."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._tuning = checkout.env.tuning
        self._speaks_for_checkout: Descriptor | None = None  # its processes share their polls, so one of them counts
        self._check_s = self._tuning.census_period_s / _CHECKS_A_PERIOD
        self._denials = 0
        self._own_note = _Note()

    async def run(self) -> None:
        """It ends once it is clear that this checkout may not write."""
        check_s = self._check_s
        await asyncio.sleep(self._env.random.uniform(check_s / 3, check_s))  # a brief command is not counted
        try:
            while self._denials < 3:
                try:
                    if (checkouts := self._awake_checkouts()) is not None:
                        has_marked = await self._mark(checkouts)
                        if checkouts and self._is_drawn(has_marked):
                            await self._count()
                except Error as error:
                    logger.debug("could not take the census: %s", error)
                left_s = self._note().until - self._env.now()
                await asyncio.sleep(
                    left_s + self._env.random.uniform(0, check_s / 30) if 0 < left_s < check_s else check_s
                )
        except asyncio.CancelledError:
            await self._leave()
            raise
        finally:
            self._speaks_for_checkout = None

    async def _leave(self) -> None:
        """A runner on demand may live for less time than its marker, which would slow the whole fleet's polls."""
        checkout, note = self._checkout, self._note()
        is_counted = (
            note.share and note.until > self._env.now() and checkout.health.pace_s > self._tuning.quickest_poll_s
        )
        if is_counted and not checkout.is_whole and not (checkout.bulletin and checkout.bulletin.others_awake()):
            await self._put_marker(note, 0.0, 0, _LEAVING_TIMEOUT_S)

    def _note(self) -> _Note:
        bulletin = self._checkout.bulletin
        return max(self._own_note, (bulletin and bulletin.read("census", _Note)) or _Note(), key=lambda it: it.made_at)

    def _remember(self, note: _Note) -> None:
        self._own_note = note
        if bulletin := self._checkout.bulletin:
            bulletin.write("census", note)

    def _awake_checkouts(self) -> int | None:
        """On this machine. None if another process is to say, or the bucket has trouble enough."""
        health, bulletin = self._checkout.health, self._checkout.bulletin
        is_old_format = not (health.header and health.header.origins)  # whose releases would miscount its marker
        if is_old_format or health.slowdown > 1 or not health.is_awake:
            self._speaks_for_checkout = None
            return None if is_old_format or health.slowdown > 1 or (bulletin and bulletin.others_awake()) else 0
        with suppress(OSError):
            lock = self._checkout.folder / "census.lock"
            self._speaks_for_checkout = self._speaks_for_checkout or try_lock(lock, create=True)
        return (bulletin.awake_checkouts() if bulletin else 1) if self._speaks_for_checkout else None

    async def _mark(self, checkouts: int) -> bool:
        checkout, now, old = self._checkout, self._env.now(), self._note()
        period_s, check_s = self._tuning.census_period_s, self._check_s
        share, left_s = share_of_polls(checkouts, checkout.client.distance_s, self._tuning), old.until - now
        if sections := checkout.health.sections:  # each takes a poll of its own
            awake = checkouts * share_of_polls(1, checkout.client.distance_s, self._tuning)
            share = sections * (awake or checkout.health.pace_s / checkout.narrowing.longest_gap_s)
        if 0 < left_s <= period_s:
            pairs = (share, old.share), (checkouts, old.checkouts)
            if now - old.made_at < check_s or all(math.isclose(*each, rel_tol=_LEAST_OWN_CHANGE) for each in pairs):
                return False
        elif not share:
            return False
        return await self._put_marker(old, share, checkouts, REQUEST_TIMEOUT_S)

    async def _put_marker(self, old: _Note, share: float, checkouts: int, timeout_s: float) -> bool:
        checkout, random, now = self._checkout, self._env.random, self._env.now()
        period_s, check_s, left_s = self._tuning.census_period_s, self._check_s, old.until - now
        # It outlasts the one before, which makes it the newest. A first one is shorter, or all would renew together.
        least_s = period_s if -check_s < left_s <= 0 else min(period_s, max(left_s + check_s, period_s / 10))
        lasts_s, token = random.uniform(least_s, period_s), old.token or random.randbytes(6)
        self._remember(_Note(token, now, now + lasts_s, share, checkouts))
        expires = int(checkout.clock.time() + lasts_s + check_s + 1)  # after its renewal
        key = f"{MARKERS}{expires:012d}-{round(100 * share)}-{min(checkouts, 0xFFFF):04x}{token.hex()}"
        body = wrap(Kind.CENSUS, checkout.store_id, NO_LINEAGE, b"")
        reply = await checkout.bucket.put(key, body, replaces=CREATE, timeout_s=timeout_s)
        self._denials = 0 if isinstance(reply, Stored) else self._denials + (reply.hint is Hint.DENIED)
        if not isinstance(reply, Stored):
            self._remember(old._replace(token=token, made_at=now))
        return isinstance(reply, Stored)

    def _is_drawn(self, has_marked: bool) -> bool:
        """Once the last count is old the odds double at each check, since the fleet may be far smaller than it says."""
        if not ((header := self._checkout.health.header) and header.pace_ms):  # it was too small to be counted
            return has_marked
        polling, status = Polling.of(self._checkout.local.view()), self._checkout.local.status()
        unseen_s = status.age_s(self._env) if status else math.inf  # in which another may have counted
        age_s = abs(self._checkout.clock.time() - polling.counted_at) - unseen_s
        overdue = _CHECKS_A_PERIOD * (age_s / self._tuning.census_period_s - 1)
        return self._env.random.uniform(0, polling.machines) < _COUNTS_A_CHECK * math.pow(2, min(max(0, overdue), 30))

    async def _count(self) -> None:
        checkout = self._checkout
        keys, now = [entry.key for entry in await checkout.client.listing(MARKERS)], checkout.clock.time()
        old = Polling.of(view := checkout.local.view())
        with suppress(Conflict):  # another has just counted
            if is_worth_a_commit(old, new := counted(old, keys, now, self._tuning), self._tuning):
                await checkout.commit(new.replacing(view, f"{round(new.machines) or 'Few'} machines are awake"))
            await checkout.client.delete([key for key in keys if is_stale(key, now, self._tuning)])
