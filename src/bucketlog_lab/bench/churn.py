"""Shared by the workloads that need a large store with a past: many changes, and a check of every record."""

import asyncio
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from bucketlog import aio
from bucketlog_lab.bench.dataset import AREAS, Checksum, Seed, run_key, seeded_record, written_value
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S

CHANGES_A_COMMIT = 500
COMMITS_AT_ONCE = 4


class Churn(msgspec.Struct):
    """Change n writes a key of its own, with a value that follows from n, so any read of it can be checked."""

    run: str
    changes: int
    large_records: bool
    in_one_area: bool = False  # otherwise they lie evenly among all the seeded keys, and touch every part

    def key(self, number: int) -> str:
        return run_key(self.run, number) if self.in_one_area else f"{seeded_record(number)[0]}.{self.run}"

    def value(self, number: int) -> dict[str, Any]:
        return written_value(random.Random(number), self.run, self.large_records)


class Contents(msgspec.Struct):
    seeded: Checksum
    written: Checksum  # the keys of this run


def require_one_host(harness: BenchHarness) -> None:
    if harness.args.hosts > 1:
        raise FleetError("This workload runs on one host.")


def write_changes(harness: BenchHarness, checkout: Path, churn: Churn, cache: Path | None = None) -> Checksum:
    """With no upkeep, so that they all come after the newest snapshot."""
    harness.say(f"writing {churn.changes:,} changes")
    return Checksum(*harness.call(_write, (str(checkout), churn), cache))


async def _write(_: Link, task: tuple[str, Any]) -> Checksum:
    churn, written = msgspec.convert(task[1], Churn), Checksum()

    async def lane(firsts: Iterator[int]) -> None:
        for first in firsts:
            numbers = range(first, min(churn.changes, first + CHANGES_A_COMMIT))
            records = {churn.key(number): churn.value(number) for number in numbers}
            await db.commit(put=records)
            for key, value in records.items():
                written.add(key, value)

    async with aio.open(task[0], follow=False) as db:
        await db.snapshot()
        firsts = iter(range(0, churn.changes, CHANGES_A_COMMIT))
        await asyncio.gather(*(lane(firsts) for _ in range(COMMITS_AT_ONCE)))
    return written


def check_contents(harness: BenchHarness, checkout: Path, seed: Seed, written: Checksum | None = None) -> None:
    """Reads every record of the local copy as it is. A difference goes to the notes' "problems"."""
    harness.say("checking every record")
    seeded, found = Checksum(), Checksum()
    bounds = ["", *AREAS[1:], None]
    tasks = [(str(checkout), *bounds[n : n + 2], seed.commit, harness.run) for n in range(len(AREAS))]
    launches = [(task, harness.environ("harness")) for task in tasks]
    for area in harness.fleet.map(_read_area, launches, CORES, SET_UP_TIMEOUT_S):
        contents = msgspec.convert(area, Contents)
        seeded.merge(contents.seeded)
        found.merge(contents.written)
    harness.record.notes["records_checked"] = (
        harness.record.notes.get("records_checked", 0) + seeded.count + found.count
    )
    if seeded != seed.everything:
        note_problem(harness, f"{checkout.name} holds other records ({seeded.count:,}) than were seeded")
    if found != (written or Checksum()):
        note_problem(harness, f"{checkout.name} holds other records ({found.count:,}) than this run wrote")


def note_problem(harness: BenchHarness, problem: str) -> None:
    harness.record.notes.setdefault("problems", []).append(problem)


async def _read_area(_: Link, task: tuple[str, str, str | None, int, str]) -> Contents:
    checkout, start, end, seed_commit, run = task
    contents, suffix = Contents(Checksum(), Checksum()), f".{run}"
    async with aio.open(checkout, max_staleness=None, follow=False) as db:
        for record in await db.scan(start=start, end=end):
            if record.version <= seed_commit:
                contents.seeded.add(record.key, record.value)
            elif record.key.endswith(suffix):
                contents.written.add(record.key, record.value)
    return contents


def add_checks(report: Report) -> None:
    notes = report.results.lead.notes
    report.problems += notes.get("problems", [])
    report.add("checked", f"{notes['records_checked']:,} records", reads_checked=notes["records_checked"])
