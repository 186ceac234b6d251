"""Local reads, a prefix scan and an export, on a checkout with many changes since its snapshot."""

import argparse
import asyncio
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

import bucketlog
from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.churn import Churn
from bucketlog_lab.bench.dataset import BUSY_AREA, Checksum, Seed
from bucketlog_lab.bench.footprint import Footprint, disk_bytes, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, count
from bucketlog_lab.store import READ_ONLY_CLIENT

SETTLE_S = 3.0


class Plan(msgspec.Struct):
    checkout: str
    seed: Seed
    churn: Churn
    gets: int
    random_seed: int

    def questions(self, api: str) -> list[tuple[str, Any]]:
        """Keys drawn evenly, so that no cache helps: eight in ten seeded, one changed and one absent."""
        rng, asked = random.Random(f"{self.random_seed}/{api}"), []
        for kind in rng.choices(["seeded", "changed", "absent"], [8, 1, 1], k=self.gets):
            number = rng.randrange(self.churn.changes if kind == "changed" else self.seed.records)
            key, value = (
                (self.churn.key(number), self.churn.value(number)) if kind == "changed" else self.seed.record(number)
            )
            asked.append((f"{key}.absent", None) if kind == "absent" else (key, value))
        return asked


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--changes", type=count, default=1_000_000, help="since the snapshot (%(default)s)")
    parser.add_argument("--gets", type=count, default=200_000, help="through each API (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, notes, reader = harness.seed(), harness.record.notes, harness.checkout(1)
    changes = Churn(harness.run, harness.args.changes, seed.large_records)
    harness.join(range(2))
    written = churn.write_changes(harness, harness.checkout(0), changes)
    harness.set_profile(timed=True)
    harness.say("reading")
    # It may not write, or its own upkeep would publish a snapshot of the changes.
    environ = harness.environ(READ_ONLY_CLIENT)
    plan = Plan(str(reader), seed, changes, harness.args.gets, harness.options["seed"])
    notes |= harness.fleet.map(_read, [(plan, environ)], 1, SET_UP_TIMEOUT_S)[0]
    notes["disk_bytes"] = disk_bytes(reader)
    if notes["wrong"]:
        churn.note_problem(harness, f"{notes['wrong']:,} reads gave a wrong answer")
    harness.say("exporting")
    with tempfile.NamedTemporaryFile(dir=harness.folder) as file:
        notes["export"] = run_measured([harness.command, "-C", reader, "export"], environ, output=file.file)
        _check_export(harness, Path(file.name), seed, written)


async def _read(_: Link, argument: Any) -> dict[str, Any]:
    plan = msgspec.convert(argument, Plan)
    async with aio.open(plan.checkout) as db:
        await db.sync()
        await asyncio.sleep(SETTLE_S)
        status, times, wrong = await db.status(), [], 0
        for key, value in plan.questions("async"):
            began = time.perf_counter()
            record = await db.get(key)
            times.append(time.perf_counter() - began)
            wrong += record.value != value
            await asyncio.sleep(0)  # as a real program would, which lets it poll
    notes = await asyncio.to_thread(_read_blocking, plan)
    snapshot_bytes = status.bucket.snapshot_bytes if status.bucket else 0
    return notes | {"async": _spread(times), "wrong": notes["wrong"] + wrong, "snapshot_bytes": snapshot_bytes}


def _read_blocking(plan: Plan) -> dict[str, Any]:
    times, wrong, seeded = [], 0, Checksum()
    with bucketlog.open(plan.checkout) as db:
        db.sync()
        for key, value in plan.questions("blocking"):
            began = time.perf_counter()
            record = db.get(key)
            times.append(time.perf_counter() - began)
            wrong += record.value != value
        began = time.perf_counter()
        scanned = sum(1 for _ in db.scan(f"{BUSY_AREA}/"))
        scan_s = time.perf_counter() - began
        others = 0
        for record in db.scan(f"{BUSY_AREA}/"):
            if record.version <= plan.seed.commit:
                seeded.add(record.key, record.value)
            else:
                others += 1
    wrong += seeded != plan.seed.busy_area or scanned != seeded.count + others
    return {"blocking": _spread(times), "wrong": wrong, "scanned": scanned, "scan_s": scan_s}


def _spread(seconds: list[float]) -> list[float]:
    return [1e6 * quantile(seconds, fraction) for fraction in (0.5, 0.99, 0.999)]


def _check_export(harness: BenchHarness, path: Path, seed: Seed, written: Checksum) -> None:
    found, size, lines = Checksum(), path.stat().st_size, 0
    tasks = [(str(path), size * n // CORES, size * (n + 1) // CORES, harness.run) for n in range(CORES)]
    launches = [(task, harness.environ("harness")) for task in tasks]
    for checksum, line_count in harness.fleet.map(_sum_lines, launches, CORES, SET_UP_TIMEOUT_S):
        found.merge(Checksum(*checksum))
        lines += line_count
    written.merge(seed.everything)
    harness.record.notes |= {"exported": lines, "records_checked": found.count + 2 * harness.args.gets}
    if found != written:
        churn.note_problem(harness, f"the export holds other records ({found.count:,}) than were written")


async def _sum_lines(_: Link, task: tuple[str, int, int, str]) -> tuple[Checksum, int]:
    """Of the lines that start in a range of bytes. Keys with another run's suffix are only counted."""
    path, start, stop, run = task
    found, lines = Checksum(), 0
    for record in map(msgspec.json.decode, _lines_in(path, start, stop)):
        lines += 1
        if record["key"].partition(".")[2] in ("", run):
            found.add(record["key"], record["value"])
    return found, lines


def _lines_in(path: str, start: int, stop: int) -> Iterator[bytes]:
    with open(path, "rb") as file:
        if start:
            file.seek(start - 1)
            start += len(file.readline()) - 1
        while start < stop and (line := file.readline()):
            start += len(line)
            yield line


def report(results: Results) -> Report:
    notes, title = results.lead.notes, f"{results.options['changes']:,} changes since the snapshot, in every part"
    report = Report(results, title, ["blocking_p50_us", "blocking_p99_us", "scan_per_s", "export_per_s"])
    for api in "blocking", "async":
        p50, p99, p999 = notes[api]
        text = f"p50 {p50:.1f}  p99 {p99:.1f}  p99.9 {p999:.1f} microseconds"
        report.add(f"get, {api}", text, **{f"{api}_p50_us": p50, f"{api}_p99_us": p99})
    rate = notes["scanned"] / notes["scan_s"]
    report.add(
        "prefix scan", f"{rate:,.0f} decoded records a second, over {notes['scanned']:,}", scan_per_s=round(rate)
    )
    used = msgspec.convert(notes["export"], Footprint)
    rate = notes["exported"] / used.seconds
    report.add("export", f"{rate:,.0f} records a second: {used}", export_per_s=round(rate), export_mb=used.peak_mb)
    ratio = notes["disk_bytes"] / max(1, notes["snapshot_bytes"])
    report.add("local disk", f"{notes['disk_bytes'] / 1e6:,.1f} MB, {ratio:.2f} times the snapshot", disk_ratio=ratio)
    churn.add_checks(report)
    return report
