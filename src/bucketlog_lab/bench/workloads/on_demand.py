"""A checkout on demand beside a full one: what each downloads to follow batches, and how quickly each then reads."""

import argparse
import asyncio
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

import bucketlog
from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.dataset import BUSY_AREA, Checksum, Seed, written_value
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count

KEPT = "flags/"
JOINS: dict[str, dict[str, Any]] = {"full": {}, "on_demand": {"on_demand": True, "keep": [KEPT]}}
SAMPLED_RECORDS = 2000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--batches", type=count, default=30, help="(%(default)s)")
    parser.add_argument("--batch-records", type=count, default=1000, help="(%(default)s)")
    parser.add_argument("--records-a-day", type=count, default=25_000_000, help="the pace (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, args, fleet, notes = harness.seed(), harness.args, harness.fleet, harness.record.notes
    harness.join([0])
    with tempfile.TemporaryDirectory(dir=harness.folder) as disks:
        followers = {}
        for kind in JOINS:
            environ = harness.environ(kind, Path(disks, f"{kind}-cache"))
            followers[kind] = fleet.spawn(_follow, (harness.url, f"{disks}/{kind}", kind, seed), environ)
        fleet.hear(followers.values(), SET_UP_TIMEOUT_S)
        harness.set_profile(timed=True)
        harness.say("following")
        before = {kind: harness.store.stats(kind) for kind in JOINS}
        pace = args.batches, args.batch_records, 86_400 * args.batch_records / args.records_a_day
        commit, written = harness.call(_publish, (str(harness.checkout(0)), harness.run, seed.large_records, *pace))
        fleet.tell(followers.values(), commit)
        fleet.hear(followers.values(), SET_UP_TIMEOUT_S)
        notes["bytes"] = {kind: (harness.store.stats(kind) - before[kind]).bytes_out() for kind in JOINS}
        harness.set_profile(timed=False)
        for kind, follower in followers.items():
            fleet.tell([follower], None)
            notes[kind], is_right = fleet.hear([follower], SET_UP_TIMEOUT_S)[follower]
            if not is_right:
                churn.note_problem(harness, f"the {kind} checkout read other records than were seeded")
        churn.check_contents(harness, Path(disks, "on_demand"), seed, Checksum(*written))


async def _publish(_: Link, task: tuple[str, str, bool, int, int, float]) -> tuple[int, Checksum]:
    checkout, run, large, batches, size, gap_s = task
    rng, written, began = random.Random(run), Checksum(), time.monotonic()
    async with aio.open(checkout, follow=False) as db:
        for batch in range(batches):
            await asyncio.sleep(began + batch * gap_s - time.monotonic())
            records = {f"{BUSY_AREA}/{batch:06d}/{n:05d}.{run}": written_value(rng, run, large) for n in range(size)}
            await db.commit(put=records)
            await db.keep_up()  # or it would fall to a follower, which in a fleet seldom has any to do
            for key, value in records.items():
                written.add(key, value)
        return (await db.sync()).commit, written


async def _follow(link: Link, task: Any) -> tuple[dict[str, float], bool]:
    url, checkout, kind, seed = msgspec.convert(task, tuple[str, str, str, Seed])
    await aio.join(url, checkout, **JOINS[kind])
    async with aio.open(checkout) as following:
        watching = asyncio.ensure_future(anext(following.watch(KEPT)))  # which keeps it awake
        await following.sync(await link.ask())
        watching.cancel()
    await link.ask()
    records = dict(map(seed.record, range(min(SAMPLED_RECORDS, seed.records))))
    kept = [key for key in records if key.startswith(KEPT)]
    with bucketlog.open(checkout) as db:
        is_right = all(db.get(key).value == value for key, value in records.items())
        others = [key for key in records if not key.startswith(KEPT)]
        return {"kept": _median_us(db.get, kept), "reread": _median_us(db.get, others)}, is_right


def _median_us(get: Callable[[str], object], keys: list[str]) -> float:
    def microseconds(key: str) -> float:
        began = time.perf_counter()
        get(key)
        return 1e6 * (time.perf_counter() - began)

    return median(map(microseconds, keys))


def report(results: Results) -> Report:
    options, notes = results.options, results.lead.notes
    title = f"{options['batches']} batches of {options['batch_records']:,} records, outside the kept prefix"
    report = Report(results, title, ["bytes_percent", "on_demand_reread_us", "full_reread_us"])
    for kind, size in notes["bytes"].items():
        figures = {"mb": size / 1e6, "kept_us": notes[kind]["kept"], "reread_us": notes[kind]["reread"]}
        text = "{mb:,.3f} MB down; a get takes {kept_us:.0f} µs in the kept prefix, and {reread_us:.0f} if read before"
        report.add(kind.replace("_", " "), text.format(**figures), **{f"{kind}_{it}": figures[it] for it in figures})
    percent = 100 * notes["bytes"]["on_demand"] / notes["bytes"]["full"]
    report.add("its share", f"{percent:.1f}% of the full checkout's bytes, polls included", bytes_percent=percent)
    churn.add_checks(report)
    return report
