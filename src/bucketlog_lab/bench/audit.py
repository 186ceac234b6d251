"""After a trial, a new checkout with an empty cache says what the store holds."""

import tempfile
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from bucketlog import Change, aio
from bucketlog_lab.bench.actor import ending_of
from bucketlog_lab.bench.dataset import BUSY_AREA, SUBAREAS, Checksum, Seed, area_prefix
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Audit, Changes
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S

WHOLE_SCAN_RECORDS = 2_000_000
SCANS_A_HOST = 4


class Order(msgspec.Struct):
    url: str
    checkout: str
    seed: Seed
    first_commit: int
    start: str | None = None
    end: str | None = None


class Scanned(msgspec.Struct):
    seeded: Checksum
    written: Checksum
    last_change: int


def take(harness: BenchHarness, seed: Seed) -> None:
    hosts, first_commit = harness.hosts, harness.record.first_commit
    claimed = hosts.exchange(sorted(write.commit for trace in harness.record.traces for write in trace.writes))
    with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
        ranges = _key_ranges(seed, hosts.count)[hosts.index :: hosts.count]
        orders = [Order(harness.url, f"{scratch}/{n}", seed, first_commit, *keys) for n, keys in enumerate(ranges)]
        launches = [(order, harness.environ("harness", Path(f"{order.checkout}-cache"))) for order in orders]
        own = harness.fleet.map(_scan, launches, SCANS_A_HOST, SET_UP_TIMEOUT_S)
        scans = msgspec.convert([scanned for host in hosts.exchange(own) for scanned in host], list[Scanned])
        if hosts.leads:
            seeded, written = Checksum(), Checksum()
            for scanned in scans:
                seeded.merge(scanned.seeded)
                written.merge(scanned.written)
            Path(scratch, "claimed").write_bytes(msgspec.json.encode([commit for host in claimed for commit in host]))
            task = orders[0], f"{scratch}/claimed", max(scanned.last_change for scanned in scans)
            found = harness.call(_find_unclaimed, task, cache=Path(f"{orders[0].checkout}-cache"))
            ending, unclaimed = msgspec.convert(found, tuple[tuple[int, str], dict[int, Changes]])
            harness.record.audit = Audit(ending, _is_small(seed), seeded, written, unclaimed)


def _is_small(seed: Seed) -> bool:
    return seed.records <= WHOLE_SCAN_RECORDS


def _key_ranges(seed: Seed, hosts: int) -> list[tuple[str | None, str | None]]:
    """A large store's busy area is shared out, or the other hosts would wait a minute for one."""
    count = 1 if _is_small(seed) else min(SCANS_A_HOST * hosts, SUBAREAS)
    return list(pairwise([None, *(area_prefix(SUBAREAS * n // count) for n in range(1, count)), None]))


async def _scan(_: Link, argument: Any) -> Scanned:
    order, scanned = msgspec.convert(argument, Order), Scanned(Checksum(), Checksum(), 0)
    is_small = _is_small(order.seed)
    await (aio.join(order.url, order.checkout) if is_small else aio.join(order.url, order.checkout, on_demand=True))
    async with aio.open(order.checkout) as db:
        await db.sync()
        async for record in await db.scan("" if is_small else f"{BUSY_AREA}/", start=order.start, end=order.end):
            if record.version <= order.seed.commit:
                scanned.seeded.add(record.key, record.value)
            elif record.version > order.first_commit:
                scanned.written.add(record.key, record.value, record.version)
                scanned.last_change = max(scanned.last_change, record.version)
    return scanned


async def _find_unclaimed(_: Link, task: Any) -> tuple[tuple[int, str], dict[int, Changes]]:
    """The commits that no writer was told were its own."""
    order, claimed_path, last_change = msgspec.convert(task, tuple[Order, str, int])
    claimed = msgspec.json.decode(Path(claimed_path).read_bytes(), type=set[int])
    async with aio.open(order.checkout) as db:
        position = await db.sync()
        unclaimed: dict[int, Changes] = {}
        if not claimed.issuperset(range(order.first_commit + 1, last_change + 1)):
            async for change in db.watch(after=order.first_commit, through=last_change):
                if isinstance(change, Change) and change.commit not in claimed:
                    unclaimed.setdefault(change.commit, {})[change.key] = change.value
    return ending_of(position), unclaimed
