"""What the checkouts that are not run would leave in the bucket and the log, so that the sample meets a full fleet."""

import asyncio
import contextlib
import random
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import Final

from bucketlog import OutcomeUnknown, Unavailable, aio
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.runner import runner
from bucketlog.leases.watching import election
from bucketlog.maintenance.census import MARKERS
from bucketlog.protocol.polling import Polling, share_of_polls
from bucketlog.protocol.proposals import Request
from bucketlog.tuning import Tuning
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.large_fleet import teams
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE, Plan
from bucketlog_lab.bench.layout import LINKS
from bucketlog_lab.fleet import Link

MARKERS_LAST_S: Final = 2 * Tuning().census_period_s - 10  # one that is dated later does not count
_UPLOADS_AT_ONCE: Final = 16


def _share_of_polls(site: str, checkouts: int, has_channel: bool) -> float:
    """A narrow laptop polls a section for each of its teams."""
    share = share_of_polls(checkouts, LINKS[site].round_trip_s if site in LINKS else 0.0, Tuning())
    return share * (teams.MEAN_TEAMS if has_channel and site in LINKS else 1)


def markers(share: float, now: float, has_channel: bool = False) -> list[str]:
    """So the census counts the whole fleet, and the product sets the pace that it would at full size."""
    rng, expires, keys = random.Random(0), int(now + MARKERS_LAST_S), []
    for site in FULL_SIZE.sizes:
        machines = FULL_SIZE.machines(site)
        for machine in machines[round(share * len(machines)) :]:
            polls = round(100 * _share_of_polls(site, len(machine), has_channel))
            keys.append(f"{MARKERS}{expires:012d}-{polls}-{len(machine):04x}{rng.randbytes(6).hex()}")
    return keys


def leave_markers(harness: BenchHarness, plan: Plan, has_channel: bool) -> None:
    keys = markers(plan.share, time.time(), has_channel)
    with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as pool:
        list(pool.map(lambda key: harness.store.write(f"{harness.url}/{key}", b""), keys))


def full_count(budget: float | None, has_channel: bool = False) -> Polling:
    shares = sum(
        _share_of_polls(site, len(each), has_channel) for site in FULL_SIZE.sizes for each in FULL_SIZE.machines(site)
    )
    return Polling(budget, FULL_SIZE.machine_count, sum(FULL_SIZE.sizes.values()), time.time(), shares)


async def set_count(_: Link, task: tuple[str, tuple[float | None, float, float, float, float]]) -> None:
    async with aio.open(task[0], follow=False) as db:
        checkout = checkout_of(db)
        await checkout.update(lambda view: Polling(*task[1]).replacing(view, "count the fleet"))


def scale_the_line_of_sweepers(share: float) -> None:
    """The first sweeper tells how many runners there are from the ranks of a few, and writes its beacon if many."""
    election._FEW_IN_LINE *= share  # type: ignore[misc, assignment]


def scale_the_lookout(share: float) -> None:
    """The runner that is next in line polls often. A fleet has one, but the sample's reads each count for many."""
    runner._LOOKOUT_POLL_S /= share  # type: ignore[misc]


class IdleRunners:
    """Their places in line, which every join fetches. Each one's coming and going is a commit."""

    _CAPABILITIES: Final = ledger.Capabilities({"never-submitted": "default"}, ["default"])

    def __init__(self, db: aio.Database, rng: random.Random) -> None:
        self._checkout, self._random = checkout_of(db), rng
        self._places: deque[bytes] = deque()

    async def come(self, count: int = 1) -> None:
        places = [keys.slot_key(f"ci@runner-{self._random.randbytes(8).hex()}", 0) for _ in range(count)]
        self._places += places
        changes: dict[bytes, bytes | None] = dict.fromkeys(places, ledger.encode(self._CAPABILITIES.hash))
        if count > 1:
            changes[keys.CAPABILITIES + self._CAPABILITIES.hash.encode()] = ledger.encode(self._CAPABILITIES)
        await self._commit(changes, "runner is free")

    async def go(self, count: int = 1) -> None:
        await self._commit({self._places.popleft(): None for _ in range(count) if self._places}, "runner leaves")

    async def all_go(self) -> None:
        await self.go(len(self._places))

    async def _commit(self, changes: dict[bytes, bytes | None], message: str) -> None:
        while changes:  # it is safe to repeat
            with contextlib.suppress(Unavailable, OutcomeUnknown):
                await self._checkout.commit(Request(ledger.writes_of(changes), message=message))
                return
            await asyncio.sleep(1)
