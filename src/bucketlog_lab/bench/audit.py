"""After a trial, a new checkout with an empty cache restores the store and says what it holds."""

import tempfile
from pathlib import Path
from typing import Any

import msgspec

from bucketlog import Change, aio
from bucketlog_lab.bench.actor import ending_of
from bucketlog_lab.bench.dataset import BUSY_AREA, Checksum, Seed
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Audit, Changes
from bucketlog_lab.fleet import Link

WHOLE_SCAN_RECORDS = 2_000_000


class Order(msgspec.Struct):
    url: str
    checkout: str
    seed: Seed
    first_commit: int
    claimed_path: str  # the commits that writers were told were theirs


def take(harness: BenchHarness, seed: Seed) -> None:
    claimed = harness.hosts.exchange(sorted(write.commit for trace in harness.record.traces for write in trace.writes))
    if harness.hosts.leads:
        with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
            order = Order(harness.url, f"{scratch}/checkout", seed, harness.record.first_commit, f"{scratch}/claimed")
            Path(order.claimed_path).write_bytes(msgspec.json.encode([commit for host in claimed for commit in host]))
            harness.record.audit = msgspec.convert(harness.call(_audit, order, cache=Path(scratch, "cache")), Audit)


async def _audit(_: Link, argument: Any) -> Audit:
    order = msgspec.convert(argument, Order)
    claimed = msgspec.json.decode(Path(order.claimed_path).read_bytes(), type=set[int])
    whole_store, seeded, written = order.seed.records <= WHOLE_SCAN_RECORDS, Checksum(), Checksum()
    await aio.join(order.url, order.checkout)
    async with aio.open(order.checkout) as db:
        position = await db.sync()
        last_change = 0
        async with db.view() as view:
            async for record in view.scan("" if whole_store else f"{BUSY_AREA}/"):
                if record.version <= order.seed.commit:
                    seeded.add(record.key, record.value)
                elif record.version > order.first_commit:
                    written.add(record.key, record.value, record.version)
                    last_change = max(last_change, record.version)
        unclaimed: dict[int, Changes] = {}
        if not claimed.issuperset(range(order.first_commit + 1, last_change + 1)):
            async for change in db.watch(after=order.first_commit, through=last_change):
                if isinstance(change, Change) and change.commit not in claimed:
                    unclaimed.setdefault(change.commit, {})[change.key] = change.value
    return Audit(ending_of(position), whole_store, seeded, written, unclaimed)
