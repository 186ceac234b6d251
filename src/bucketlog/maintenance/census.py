"""Estimates how many checkouts and machines are awake, so that together they poll within the store's budget.

In each period a few awake checkouts, drawn at random, leave a marker whose name says how many it stands for, and
how many share its machine. The larger the fleet, the smaller the share that is drawn, so the cost does not grow.
Machines go by the count in the `Polling` record. Checkouts of release 0.1.0 go by `poll_s`, which is kept for them.
"""

import asyncio
import math
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, logger
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.checkout import Checkout, Polling
from bucketlog.errors import Conflict, Error
from bucketlog.local.disk import Descriptor, try_lock
from bucketlog.maintenance.maintainer import staggered_s
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, wrap
from bucketlog.protocol.index import Configure
from bucketlog.protocol.proposals import Request
from bucketlog.tuning import Tuning

MARKERS = "census/"

_WINDOW_PERIODS = 2
_MARKERS_PER_COUNT = 16
_LEAST_RISE = 1.15
_CHECKOUTS_AT_FULL_SHARE = 2000
_SURE_ERRORS = 3.0  # a count that is this many of its standard errors from the record replaces it,
_LIKELY_ERRORS = 1.5  # and one that is this many moves it halfway
_OLD_PERIODS = 5  # a record this old may be of a fleet that has shrunk too far to draw a counter


class _Marker(NamedTuple):
    time: int
    weight: int
    sharers: int  # awake checkouts on its machine


def _parse(key: str) -> _Marker | None:
    """None for a name that bucketlog did not make. In one from release 0.1.0 the whole last part is random."""
    found = re.fullmatch(MARKERS + r"(\d{12})-(\d+)-(?:ffff([0-9a-f]{4})|[0-9a-f]{8})[0-9a-f]{8}", key)
    return _Marker(int(found[1]), int(found[2]), max(1, int(found[3] or "1", 16))) if found else None


class _Count(NamedTuple):
    checkouts: float
    machines: float
    checkouts_error: float
    machines_error: float


def _count(keys: Iterable[str], now: float, periods: int, tuning: Tuning) -> _Count:
    since = now - periods * tuning.census_period_s
    markers = [marker for key in keys if (marker := _parse(key)) and since < marker.time <= now + 1]
    checkouts = [marker.weight / periods for marker in markers]
    machines = [marker.weight / marker.sharers / periods for marker in markers]
    return _Count(sum(checkouts), sum(machines), math.hypot(*checkouts), math.hypot(*machines))


def is_stale(key: str, now: float, tuning: Tuning) -> bool:
    marker = _parse(key)
    return marker is not None and marker.time < now - _WINDOW_PERIODS * tuning.census_period_s


def pace_for(keys: Sequence[str], now: float, tuning: Tuning) -> float:
    """`poll_s`. It leaves 1 only when sampling error cannot explain the count."""
    paces = []
    for periods in range(1, _WINDOW_PERIODS + 1):  # the short window sees a rise first, and the long one is surer
        awake, _, error, _ = _count(keys, now, periods, tuning)
        if awake - 3 * error > tuning.fleet_polls_per_s:
            paces.append(awake if periods == _WINDOW_PERIODS else awake - 2 * error)
    return max(paces, default=tuning.fleet_polls_per_s) / tuning.fleet_polls_per_s


def recounted(old: Polling, keys: Sequence[str], now: float, tuning: Tuning) -> Polling | None:
    """None if the markers give no reason for a commit, as they never do in a fleet that is well within its budget."""
    short, long = _count(keys, now, 1, tuning), _count(keys, now, _WINDOW_PERIODS, tuning)
    count = short if short.checkouts - 2 * short.checkouts_error > long.checkouts else long
    new = replace(old, machines=count.machines, checkouts=count.checkouts, counted_at=now)
    if not count.machines or old.pace_s(tuning) == new.pace_s(tuning) == tuning.quickest_poll_s:
        return None
    changes = new.pace_s(tuning) / old.pace_s(tuning), new.machines / (old.machines or new.machines)
    errors = max(abs(math.log(change)) for change in changes) * count.machines / count.machines_error
    if errors > (_SURE_ERRORS if old.machines else _LIKELY_ERRORS):
        return new
    is_due = _is_old(old, now, tuning) or (errors > _LIKELY_ERRORS and now - old.counted_at > tuning.census_period_s)
    halfway = replace(new, machines=(old.machines + new.machines) / 2, checkouts=(old.checkouts + new.checkouts) / 2)
    return halfway if is_due else None


def _is_old(polling: Polling, now: float, tuning: Tuning) -> bool:
    is_slowed = polling.pace_s(tuning) > tuning.quickest_poll_s
    return is_slowed and abs(now - polling.counted_at) > _OLD_PERIODS * tuning.census_period_s


class Census:
    """One process's part in the count."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._tuning = checkout.env.tuning
        self._speaks_for_checkout: Descriptor | None = None  # its processes share their polls, so one of them counts
        self._poll_s = 1.0
        self._recount_at = math.inf
        self._denials = 0

    async def run(self) -> None:
        """It ends once it is clear that this checkout may not write."""
        period_s = self._tuning.census_period_s
        mark_at = self._env.now() + self._env.random.uniform(0, period_s)
        try:
            while self._denials < 3:
                await asyncio.sleep(max(0.001, min(mark_at, self._recount_at) - self._env.now()))
                try:
                    self._note_pace()
                    if self._env.now() >= mark_at:
                        mark_at = self._env.now() + period_s
                        await self._mark()
                    if self._env.now() >= self._recount_at:
                        await self._recount()
                except Error as error:
                    logger.debug("could not take the census: %s", error)
        finally:
            self._speaks_for_checkout = None

    def _note_pace(self) -> None:
        """Each count changes a slowed pace a little. If none does, the fleet has shrunk too far to draw a counter."""
        header = self._checkout.health.header
        if header and header.poll_s != self._poll_s:
            self._poll_s = header.poll_s
            self._wait_for_a_count()

    def _wait_for_a_count(self) -> None:
        period_s = self._tuning.census_period_s
        self._recount_at = self._env.now() + period_s + staggered_s(self._env, period_s)
        if self._poll_s == 1:
            self._recount_at = math.inf

    async def _recount(self) -> None:
        self._wait_for_a_count()
        if self._checkout.health.is_awake:
            head = await self._checkout.head()
            if head.index.poll_s == self._poll_s:
                await self._count_markers(is_recount=True)

    async def _mark(self) -> None:
        checkout, random = self._checkout, self._env.random
        if not checkout.health.is_awake:
            self._speaks_for_checkout = None
            return
        with suppress(OSError):
            self._speaks_for_checkout = self._speaks_for_checkout or try_lock(
                checkout.folder / "census.lock", create=True
            )
        if not self._speaks_for_checkout or random.randrange(self._tuning.census_one_in):
            return
        polling, now = Polling.of(checkout.view()), checkout.client.time()
        is_old = _is_old(polling, now, self._tuning)
        thinning = 1 if is_old else math.ceil(max(self._poll_s, polling.checkouts / _CHECKOUTS_AT_FULL_SHARE - 0.5))
        if random.randrange(thinning):
            return
        weight, sharers = self._tuning.census_one_in * thinning, min(checkout.awake_on_machine(), 0xFFFF)
        key = f"{MARKERS}{int(now):012d}-{weight}-ffff{sharers:04x}{random.randbytes(4).hex()}"
        body = wrap(Kind.CENSUS, checkout.store_id, NO_LINEAGE, b"")
        reply = await checkout.bucket.put(key, body, replaces=CREATE, timeout_s=REQUEST_TIMEOUT_S)
        self._denials = 0 if isinstance(reply, Stored) else self._denials + (reply.hint is Hint.DENIED)
        if isinstance(reply, Stored) and (is_old or not random.randrange(_MARKERS_PER_COUNT)):
            await self._count_markers(is_recount=False)

    async def _count_markers(self, *, is_recount: bool) -> None:
        checkout = self._checkout
        keys, now = [entry.key for entry in await checkout.client.listing(MARKERS)], checkout.client.time()
        poll_s = pace_for(keys, now, self._tuning)
        self._note_pace()
        if is_recount and poll_s > 1:
            poll_s += self._env.random.uniform(0, 0.001)  # so that the others see that it was counted
        if poll_s > self._poll_s * _LEAST_RISE or (is_recount and poll_s != self._poll_s):
            await checkout.commit(Request(edit=Configure(poll_s=poll_s)))
        if new := recounted(Polling.of(view := checkout.view()), keys, now, self._tuning):
            with suppress(Conflict):  # another has just counted
                await checkout.commit(new.replacing(view, f"About {new.machines:,.0f} machines are awake"))
        await checkout.client.delete([key for key in keys if is_stale(key, now, self._tuning)])
