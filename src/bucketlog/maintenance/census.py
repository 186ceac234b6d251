"""Estimates how many checkouts are awake, and sets the pace of polling so that together they stay in budget.

In each period a few awake checkouts, drawn at random, leave a marker whose name says how many it stands for.
The larger the fleet, the smaller the share that is drawn, so the cost does not grow with it.
"""

import asyncio
import math
import re
from collections.abc import Iterable
from contextlib import suppress

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, logger
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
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


def _parse(key: str) -> tuple[int, int] | None:
    """When the marker was left, and its weight. None for a name that bucketlog did not make."""
    found = re.fullmatch(MARKERS + r"(\d{12})-(\d+)-[0-9a-f]{16}", key)
    return (int(found[1]), int(found[2])) if found else None


def is_stale(key: str, now: float, tuning: Tuning) -> bool:
    marker = _parse(key)
    return marker is not None and marker[0] < now - _WINDOW_PERIODS * tuning.census_period_s


def pace_for(keys: Iterable[str], now: float, tuning: Tuning) -> float:
    """Seconds between polls. It leaves 1 only when sampling error cannot explain the count."""
    markers = [marker for key in keys if (marker := _parse(key)) and marker[0] <= now + 1]
    paces = []
    for periods in range(1, _WINDOW_PERIODS + 1):  # the short window sees a rise first, and the long one is surer
        weights = [weight for time, weight in markers if time > now - periods * tuning.census_period_s]
        awake, error = sum(weights) / periods, math.hypot(*weights) / periods
        if awake - 3 * error > tuning.fleet_polls_per_s:
            paces.append(awake if periods == _WINDOW_PERIODS else awake - 2 * error)
    return max(paces, default=tuning.fleet_polls_per_s) / tuning.fleet_polls_per_s


class Census:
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
                await self._count(is_recount=True)

    async def _mark(self) -> None:
        checkout, random = self._checkout, self._env.random
        if not checkout.health.is_awake:
            self._speaks_for_checkout = None
            return
        with suppress(OSError):
            self._speaks_for_checkout = self._speaks_for_checkout or try_lock(
                checkout.folder / "census.lock", create=True
            )
        weight = math.ceil(self._tuning.census_one_in * self._poll_s)
        if not self._speaks_for_checkout or random.randrange(weight):
            return
        key = f"{MARKERS}{int(checkout.client.time()):012d}-{weight}-{random.randbytes(8).hex()}"
        body = wrap(Kind.CENSUS, checkout.store_id, NO_LINEAGE, b"")
        reply = await checkout.bucket.put(key, body, replaces=CREATE, timeout_s=REQUEST_TIMEOUT_S)
        self._denials = 0 if isinstance(reply, Stored) else self._denials + (reply.hint is Hint.DENIED)
        if isinstance(reply, Stored) and not random.randrange(_MARKERS_PER_COUNT):
            await self._count(is_recount=False)

    async def _count(self, *, is_recount: bool) -> None:
        checkout = self._checkout
        keys, now = [entry.key for entry in await checkout.client.listing(MARKERS)], checkout.client.time()
        poll_s = pace_for(keys, now, self._tuning)
        self._note_pace()
        if is_recount and poll_s > 1:
            poll_s += self._env.random.uniform(0, 0.001)  # so that the others see that it was counted
        if poll_s > self._poll_s * _LEAST_RISE or (is_recount and poll_s != self._poll_s):
            await checkout.commit(Request(edit=Configure(poll_s=poll_s)))
        await checkout.client.delete([key for key in keys if is_stale(key, now, self._tuning)])
