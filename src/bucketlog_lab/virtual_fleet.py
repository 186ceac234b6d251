"""`bench large-fleet` in virtual time, where requests and waits do not depend on the host. It has no batches.

python -m bucketlog_lab.virtual_fleet [SHARE [SEED]]
python -m bucketlog_lab.virtual_fleet SHARE SEED teams|channel [mirror] [x10]    # laptops keep their teams' prefixes
"""

import asyncio
import bisect
import math
import re
import sys
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from random import Random
from statistics import fmean
from typing import Final, NamedTuple, Self
from unittest import mock

from msgspec.structs import replace

from bucketlog import Error, RunningJob
from bucketlog.api.database import checkout_of
from bucketlog.bucket.interface import Traffic
from bucketlog.leases.watching import election
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.actor import READ_INTERVAL_S, SEEDED_READ_SHARE
from bucketlog_lab.bench.large_fleet import absent, practice, teams
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE, STARTING_TOGETHER
from bucketlog_lab.bench.layout import CHECKOUTS_A_MACHINE, CLOUD, LINKS, THROWAWAY
from bucketlog_lab.simulation import VirtualBucket, run, true_time
from bucketlog_lab.simulation.bucket import EXPRESS_URL, Downlink, Request
from bucketlog_lab.simulation.world import Node, World

READS_PER_S: Final = 5500
_RECORD_READS_PER_S: Final = 700  # that checkouts on demand make in `bench large-fleet`, and not here
_COMMITS_PER_S: Final = 65  # with those of jobs
_VALUE_BYTES: Final = 50  # so that the log grows by about 17 kB a second
_PEAK_FACTOR, _PEAK_S = 15, 2
_NARROWING_S: Final = 30.0
_HEADER_BYTES, _LINK_STEP_S = 500, 0.05
_STAND_INS: Final = 4
_SEEDED_RECORDS: Final = 100_000
_SETTLING_S: Final = 8.0  # a real fleet does not start all at once
_SERVING_S: Final = 3.0  # after it lists the inbox or the heartbeats, a checkout stands only for itself
_KINDS: Final = re.compile("head$|watchers|segments|attachments|snapshots|parts|anchor|inbox|leases|census")


class Read(NamedTuple):
    time: float
    site: str
    kind: str
    weight: float
    is_refused: bool


class _Bucket(VirtualBucket):
    """Each read of the sample counts for all that it stands for. Over the limit, even a combiner is refused."""

    def __init__(self, seed: int, share: float) -> None:
        super().__init__(seed, profile="s3")
        self.reads: list[Read] = []
        self.is_weighing, self.taken_per_s = False, 0.0  # by others than the fleet
        self._share, self._full_until = share, 0.0
        self._listed_at: dict[str, float] = {}

    def admits(self, request: Request, cost: int) -> bool:
        if request.method not in ("GET", "LIST") or not self.is_weighing:
            return super().admits(request, cost)
        now, site = true_time(), request.client.partition("-")[0]
        kind = found[0] if (found := _KINDS.search(request.key)) else "other"
        if request.method == "LIST" and kind in ("inbox", "leases"):
            self._listed_at[request.client] = now
        if self.is_directory:
            return True
        is_serving = now < self._listed_at.get(request.client, -math.inf) + _SERVING_S
        weight = 1.0 if is_serving else 0.0 if site == "rest" else 1 / self._share
        if is_admitted := self._full_until <= now + 1:
            left_per_s = READS_PER_S - _RECORD_READS_PER_S - self.taken_per_s
            self._full_until = max(self._full_until, now) + weight / left_per_s
        self.reads.append(Read(now, site, kind if request.method == "GET" else f"list {kind}", weight, not is_admitted))
        return is_admitted


class _Metered(Downlink):
    """One machine's use of its site's link, which replies share equally, as under TCP."""

    def __init__(self, bytes_per_s: float, under_way: list[Downlink]) -> None:
        super().__init__(bytes_per_s)
        self._under_way = under_way

    async def carry(self, size: int, traffic: Traffic) -> None:
        left = size + _HEADER_BYTES
        self._under_way.append(self)
        try:
            while left:
                bytes_per_s = self.bytes_per_s / len(self._under_way)
                step = min(left, math.ceil(_LINK_STEP_S * bytes_per_s))
                await asyncio.sleep(step / bytes_per_s)
                left, self.carried_bytes = left - step, self.carried_bytes + step
                traffic.moved_bytes += step
        finally:
            self._under_way.remove(self)


class Spell(NamedTuple):
    """What happened in a stretch of time, at full size."""

    reads_per_s: Counter[str]  # by kind of object
    refused_share: float
    visible_p99_s: dict[str, float]  # by site, of the commits that were called in it


class VirtualFleet:
    """Use it in a `with` block. Runners are idle. Unless it `has_teams`, laptops keep all that the commits write."""

    def __init__(self, share: float, seed: int = 0, *, has_teams: bool = False, has_channel: bool = False) -> None:
        self._has_teams, self._has_channel = has_teams, has_channel
        self._teams: dict[Node, list[int]] = {}
        self.commits_per_s: float = _COMMITS_PER_S
        self.bucket = _Bucket(seed, share)
        self.world = World(seed, bucket=self.bucket)
        self.cold_starts_s: list[float] = []
        self.runners: list[Node] = []
        self._share, self._random = share, Random(seed)
        self._line = mock.patch.object(election, "_FEW_IN_LINE", election._FEW_IN_LINE * share)
        self._writers: dict[bool, list[Node]] = {True: [], False: []}  # by whether they are of the sample
        self._links: dict[str, list[Downlink]] = {}
        self._shown: dict[Node, list[tuple[int, float]]] = {}
        self._saved: list[tuple[float, int]] = []  # when each commit was called, and its number

    def __enter__(self) -> Self:
        self.world.__enter__()
        self._line.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._line.stop()
        self.world.__exit__()

    async def start(self) -> None:
        stand_ins = self._writers[False] = [await self.world.start(f"rest-{n}") for n in range(_STAND_INS)]
        first = stand_ins[0]
        records = {f"seeded/{n:06d}": self._random.randbytes(40).hex() for n in range(_SEEDED_RECORDS)}
        await first.run(first.db.commit(put=records))
        await first.run(first.db.snapshot(full=True))
        if self._has_channel:
            await first.run(practice.set_expiry(first.db, self.world.folder, {}, has_channel=True))
        count = replace(absent.full_count(None, self._has_channel), counted_at=self.bucket.time())
        await first.run(checkout_of(first.db).update(lambda view: count.replacing(view, "count the fleet")))
        for key in absent.markers(self._share, self.bucket.time(), self._has_channel):
            self.bucket.write(key, b"")
        for node in stand_ins:
            node.spawn(self._follow(node, []))
        first.spawn(first.db.work({"long": _work_for_ever}))
        await first.run(first.db.jobs.submit("long"))
        for site, size in FULL_SIZE.sizes.items():
            await self._add(site, size)
        self.cold_starts_s.clear()
        first.spawn(self._keep_committing())
        await asyncio.sleep(_SETTLING_S)
        self.bucket.is_weighing = True

    async def add_mirror(self) -> None:
        await (first := self._writers[False][0]).run(first.db.set_mirror(EXPRESS_URL))

    async def storm(self) -> None:
        await self._add(THROWAWAY, STARTING_TOGETHER)

    def spell(self, begins: float, ends: float) -> Spell:
        """A commit that has not shown yet counts as showing now."""
        reads, per_s = [read for read in self.bucket.reads if begins <= read.time < ends], Counter[str]()
        for read in reads:
            per_s[read.kind] += read.weight / (ends - begins)  # type: ignore[assignment]
        refused_per_s = sum(read.weight for read in reads if read.is_refused) / (ends - begins)
        waits_s: dict[str, list[float]] = {}
        for node, shown in self._shown.items():
            for called_at, commit in self._saved:
                if shown and max(begins, shown[0][1]) <= called_at < ends:
                    at = bisect.bisect_left(shown, (commit, 0.0))
                    shown_at = shown[at][1] if at < len(shown) else true_time()
                    waits_s.setdefault(self.kind_of(node), []).append(shown_at - called_at)
        return Spell(per_s, refused_per_s / per_s.total(), {site: _p99(each) for site, each in waits_s.items()})

    def kind_of(self, node: Node) -> str:
        return node.name.partition("-")[0]

    def downloads(self) -> dict[Node, int]:
        """By laptop, with headers."""
        return {node: self.bucket.downlinks[node.machine.name].carried_bytes for node in self._teams}

    async def _add(self, site: str, at_full_size: int) -> None:
        size, starts = max(1, round(self._share * at_full_size)), []
        for number in range(size):
            machine = self.world.machine(f"{site}-{len(self.world.machines)}")
            if number % CHECKOUTS_A_MACHINE.get(site, 1) == 0:
                host = machine.with_cache()
            else:
                machine.beside(host)
            self.bucket.distances_s[machine.name] = LINKS[site].round_trip_s if site in LINKS else 0.0
            node = machine.new_node()
            if self._has_teams and site in LINKS:
                self._teams[node] = teams.laptops_teams(self._random)
                under_way = self._links.setdefault(site, [])
                self.bucket.downlinks[machine.name] = _Metered(LINKS[site].bytes_per_s * self._share, under_way)
            starts.append(node.spawn(self._start(node, site)))
        await asyncio.gather(*starts)

    async def _start(self, node: Node, site: str) -> None:
        """From an empty disk to its first saved commit, as `throwaways` does it."""
        began_at = true_time()
        keep = teams.kept_prefixes(self._teams[node]) if node in self._teams else ["live/"] * (site in LINKS)
        await node.join(**({} if site == CLOUD else {"on_demand": True, "keep": keep}))
        db = await node.open()
        if site == THROWAWAY:
            for suffix in "", ".absent", ".absent":
                await db.get(f"seeded/{self._random.randrange(_SEEDED_RECORDS):06d}{suffix}")
            await self._commit(node)
            self.cold_starts_s.append(true_time() - began_at)
        else:
            self._writers[True].append(node)
            if node in self._teams:
                node.spawn(self._keep_reading(node))
        node.spawn(self._follow(node, self._shown.setdefault(node, [])))
        if site in (CLOUD, THROWAWAY):
            self.runners.append(node)
            node.spawn(db.work({"never": _work_for_ever}))

    async def _follow(self, node: Node, shown: list[tuple[int, float]]) -> None:
        async for position in node.db.follow():
            shown.append((position.commit, true_time()))

    async def _keep_reading(self, node: Node) -> None:
        """As the benchmark's laptops do, now and then outside their teams."""
        while True:
            await asyncio.sleep(self._random.expovariate(1 / READ_INTERVAL_S))
            area = dataset.area_prefix(teams.draw_area(self._random, self._teams[node]))
            key = f"{area}{dataset.zipf_rank(self._random)}"
            if self._random.random() < SEEDED_READ_SHARE:
                key = f"seeded/{self._random.randrange(_SEEDED_RECORDS):06d}"
            with suppress(Error):
                await node.db.get(key)

    async def _keep_committing(self) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(self.commits_per_s))
            node = self._random.choice(self._writers[self._random.random() < self._share])
            node.spawn(self._commit(node))

    async def _commit(self, node: Node) -> None:
        area = teams.draw_area(self._random, self._teams.get(node, [])) if self._has_teams else None
        prefix = "live/" if area is None else dataset.area_prefix(area)
        keys, called_at = [f"{prefix}{dataset.zipf_rank(self._random)}" for _ in range(3)], true_time()
        with suppress(Error):
            saved = await node.db.commit(put={key: self._random.randbytes(_VALUE_BYTES).hex() for key in keys})
            self._saved.append((called_at, saved.commit))


async def _work_for_ever(_: RunningJob) -> None:
    await asyncio.Event().wait()


def _p99(values: Sequence[float]) -> float:
    return sorted(values)[len(values) * 99 // 100]


async def _report(share: float, seed: int) -> None:
    with VirtualFleet(share, seed) as fleet:
        await fleet.start()
        spells = []
        for name, seconds in ("calm", 30), ("600 start", 15), ("others take 2,000", 30), ("after", 15):
            spells.append((name, true_time(), true_time() + seconds))
            fleet.bucket.taken_per_s = 2000 if name.startswith("others") else 0.0
            await asyncio.gather(asyncio.sleep(seconds + 2), *([fleet.storm()] if name == "600 start" else []))
        await asyncio.sleep(5)
        for name, begins, ends in spells:
            per_s, refused_share, p99_s = fleet.spell(begins, ends)
            print(f"{name}: {per_s.total():.0f} reads a second, {refused_share:.1%} refused")
            print("  ", *(f"{kind} {rate:.0f}," for kind, rate in per_s.most_common(9)))
            print("   visible p99:", *(f"{site} {seconds:.2f} s" for site, seconds in p99_s.items()))
        log_bytes = HeadBytes(fleet.bucket.read("head") or b"").header.position.log_bytes
        print(f"the log grew by {log_bytes / true_time() / 1000:.0f} kB a second")
        print(f"the slowest start took {max(fleet.cold_starts_s):.1f} s", flush=True)


async def _report_laptops(share: float, seed: int, options: Sequence[str]) -> None:
    with VirtualFleet(share, seed, has_teams=True, has_channel="channel" in options) as fleet:
        await fleet.start()
        if "mirror" in options:
            await fleet.add_mirror()
        await asyncio.sleep(_NARROWING_S)
        spells = []
        usual = ("calm", 60, 1), ("peak", _PEAK_S, _PEAK_FACTOR), ("after", 20, 1)
        for name, seconds, factor in (("rising", 15, 10), ("ten times", 45, 10)) if "x10" in options else usual:
            began_at, before, fleet.commits_per_s = true_time(), fleet.downloads(), factor * _COMMITS_PER_S
            await asyncio.sleep(seconds)
            rates: dict[str, list[float]] = {}
            for node, size in fleet.downloads().items():
                rates.setdefault(fleet.kind_of(node), []).append((size - before[node]) / seconds / 1000)
            spells.append((name, began_at, true_time(), rates))
        await asyncio.sleep(10)
        for name, begins, ends, rates in spells:
            per_s, refused_share, p99_s = fleet.spell(begins, ends)
            print(f"{name}: {per_s.total():.0f} reads a second, {refused_share:.1%} refused")
            print("   visible p99:", *(f"{kind} {seconds:.2f} s," for kind, seconds in p99_s.items()))
            print("   kB a second:", *(f"{kind} {fmean(each):.1f}," for kind, each in rates.items()), flush=True)


if __name__ == "__main__":
    size = float(sys.argv[1]) if sys.argv[1:] else 0.02, int(sys.argv[2]) if sys.argv[2:] else 0
    run(_report_laptops(*size, sys.argv[3:]) if sys.argv[3:] else _report(*size))
