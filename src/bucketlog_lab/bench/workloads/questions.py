"""Filters, totals and Arrow over every seeded record, with and without an index. A plain loop checks each answer."""

import argparse
import asyncio
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

import bucketlog
from bucketlog import aio
from bucketlog.api.database import AsyncDatabase
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.dataset import FIRST_TS, STATES, TS_BITS
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count
from bucketlog_lab.store import READ_ONLY_CLIENT

INDEX = '[indexes.failed]\nfields = ["owner", "state", "ts"]\n'
OWNERS, ANSWERS = 600, 20


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--repeats", type=count, default=5, help="of each question, each way (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, notes = harness.seed(), harness.record.notes
    harness.join(range(1))
    harness.say("asking")
    plan = str(harness.checkout(0)), str(harness.command), seed.records, harness.args.repeats
    notes |= harness.fleet.map(_ask, [(plan, harness.environ(READ_ONLY_CLIENT))], 1, SET_UP_TIMEOUT_S)[0]
    for question in notes["wrong"]:
        churn.note_problem(harness, f"{question} gave a wrong answer")


async def _ask(_: Link, plan: tuple[str, str, int, int]) -> dict[str, Any]:
    checkout, command, records, repeats = plan
    config = Path(checkout, "bucketlog.toml")
    async with aio.open(checkout, max_staleness=None, follow=False) as db:
        asker = await asyncio.to_thread(_Asker, db, checkout, command, records)
        try:
            for _repeat in range(repeats):
                await asker.filter("filter")
                await asker.group()
                await asyncio.to_thread(asker.read_arrow)
            config.write_text(INDEX)
            with asker.timing("building the index"):
                await db.scan(where=[("owner", "==", "")]).count()
            for _repeat in range(repeats):
                await asker.filter("indexed filter")
        finally:
            config.unlink(missing_ok=True)
            await asyncio.to_thread(asker.blocking.close)
    return {"seconds": asker.seconds, "wrong": sorted(asker.wrong), "records_checked": asker.counts.total()}


class _Asker:
    def __init__(self, db: AsyncDatabase, checkout: str, command: str, records: int) -> None:
        self.blocking = bucketlog.open(checkout, max_staleness=None, follow=False)
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)
        self.wrong: set[str] = set()
        self.counts, self._sums = Counter[str | None](), Counter[str | None]()
        self._db, self._scan_command = db, [command, "-C", checkout, "scan", "--offline", "--json"]
        self._since = FIRST_TS + int((1 - ANSWERS * OWNERS * len(STATES) / max(1, records)) * 2**TS_BITS)
        self._failed: defaultdict[str | None, list[str]] = defaultdict(list)
        self._filters = 0
        for record in self.blocking.scan():
            value = record.value if isinstance(record.value, dict) else {}
            self.counts[owner := value.get("owner")] += 1
            self._sums[owner] += value.get("ts", 0)
            if value.get("state") == "failed" and value["ts"] >= self._since:
                self._failed[owner].append(record.key)

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.seconds[name].append(time.perf_counter() - began)

    async def filter(self, name: str) -> None:
        """For a new owner each time, so that nothing is answered from what the last question read."""
        self._filters += 1
        owner = f"u{self._filters % OWNERS}"
        where = [("owner", "==", owner), ("state", "==", "failed"), ("ts", ">=", self._since)]

        def blocking() -> list[str]:
            with self.timing(f"{name}, blocking"):
                return [record.key for record in self.blocking.scan(where=where)]

        answers = [await asyncio.to_thread(blocking)]
        with self.timing(f"{name}, async"):
            answers.append([record.key async for record in self._db.scan(where=where)])
        lines = self._command(name, *("--where={}{}{}".format(*each) for each in where))
        self._check(name, self._failed[owner], *answers, [line["key"] for line in lines])

    async def group(self) -> None:
        def blocking() -> list[bucketlog.Group]:
            with self.timing("groups, blocking"):
                return self.blocking.scan().group_by("owner", sum="ts")

        answers: list[Any] = [await asyncio.to_thread(blocking)]
        with self.timing("groups, async"):
            answers.append(await self._db.scan().group_by("owner", sum="ts"))
        answers = [*msgspec.to_builtins(answers), self._command("groups", "--group-by=owner", "--sum=ts")]
        totals = [{it["group"]["owner"]: (it["count"], it["sum"]["ts"]) for it in groups} for groups in answers]
        self._check("groups", {owner: (n, self._sums[owner]) for owner, n in self.counts.items()}, *totals)

    def read_arrow(self) -> None:
        if find_spec("pyarrow"):
            pyarrow = import_module("pyarrow")
            with self.timing("two fields as arrow"):
                table = pyarrow.table(self.blocking.scan(fields=["owner", "ts"]))
            rows = table.group_by("owner").aggregate([("ts", "sum")]).to_pylist()
            self._check("Arrow", dict(self._sums), {row["owner"]: row["ts_sum"] or 0 for row in rows})

    def _command(self, name: str, *options: str) -> list[Any]:
        with self.timing(f"{name}, command"):
            done = subprocess.run([*self._scan_command, *options], capture_output=True, check=True)
        return msgspec.json.Decoder().decode_lines(done.stdout)

    def _check(self, name: str, expected: object, *answers: object) -> None:
        if any(answer != expected for answer in answers):
            self.wrong.add(name)


def report(results: Results) -> Report:
    headline = ["filter_blocking_ms", "indexed_filter_blocking_ms", "groups_blocking_ms"]
    report = Report(results, f"a filter with about {ANSWERS} answers, and a count and a sum by owner", headline)
    for name, seconds in results.lead.notes["seconds"].items():
        low, middle, high = (1000 * pick(seconds) for pick in (min, median, max))
        figure = {f"{name.replace(',', '').replace(' ', '_')}_ms": middle}
        report.add(name, f"{middle:,.1f} ms, from {low:,.1f} to {high:,.1f}", **figure)
    churn.add_checks(report)
    return report
