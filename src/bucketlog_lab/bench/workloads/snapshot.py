"""Writers make small commits at an easy pace while another checkout takes a snapshot of many changes."""

import argparse
import asyncio
import itertools
import random
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec

from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.churn import Churn
from bucketlog_lab.bench.dataset import Checksum, run_key, written_value
from bucketlog_lab.bench.footprint import Footprint, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, client_of, count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--changes", type=count, default=1_000_000, help="since the last snapshot (%(default)s)")
    parser.add_argument("--one-area", action="store_true", help="change a sixteenth of the key space, not all of it")
    parser.add_argument("--full", action="store_true", help="fold the changes into a new base, and upload all of it")
    parser.add_argument("--writers", type=count, default=8, help="processes (%(default)s)")
    parser.add_argument("--gap-s", type=float, default=1.0, help="a writer's mean rest (%(default)s)")
    parser.add_argument("--seconds", type=count, default=30, help="of writing before the snapshot (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    args, seed, notes, writers = harness.args, harness.seed(), harness.record.notes, range(1, harness.args.writers + 1)
    harness.join(range(args.writers + 1))
    changes = Churn(harness.run, args.changes, seed.large_records, args.one_area)
    written = churn.write_changes(harness, harness.checkout(0), changes)
    members = [
        harness.fleet.spawn(
            _write,
            (str(harness.checkout(n)), harness.run, args.changes + n, args.writers, args.gap_s, seed.large_records),
            harness.environ(client_of(n)),
        )
        for n in writers
    ]
    harness.fleet.hear(members, SET_UP_TIMEOUT_S)
    harness.set_profile(timed=True)
    harness.say("writing, then taking the snapshot")
    harness.fleet.tell(members)
    harness.fleet.hear(members, SET_UP_TIMEOUT_S)
    time.sleep(args.seconds)
    began = time.monotonic()
    line = [harness.command, "-C", harness.checkout(0), "snapshot", "--json", *["--full"] * args.full]
    notes["snapshot"] = run_measured(line, harness.environ("harness"))
    ended = time.monotonic()
    harness.fleet.tell(members)
    notes["before"], notes["during"] = [], []
    for checksum, spans in harness.fleet.hear(members, SET_UP_TIMEOUT_S).values():
        written.merge(Checksum(*checksum))
        for called, returned in (span for span in spans if span[0] < ended):
            notes["before" if returned < began else "during"].append(returned - called)
    harness.set_profile(timed=False)
    with tempfile.TemporaryDirectory(dir=harness.folder) as fresh:
        run_measured(
            [harness.command, "-C", fresh, "join", harness.url], harness.environ("harness") | {"BUCKETLOG_CACHE": "off"}
        )
        churn.check_contents(harness, Path(fresh), seed, written)


async def _write(
    link: Link, task: tuple[str, str, int, int, float, bool]
) -> tuple[Checksum, list[tuple[float, float]]]:
    checkout, run, first_rank, writers, gap_s, large = task
    rng, ranks, written, spans = random.Random(first_rank), itertools.count(first_rank, writers), Checksum(), []
    # They do not follow, or their own upkeep would take the snapshot early.
    async with aio.open(checkout, follow=False) as db:
        await db.sync()
        await link.ask()
        stopping = asyncio.create_task(link.ask())
        while not (await asyncio.wait([stopping], timeout=rng.uniform(0, 2 * gap_s)))[0]:
            records: dict[str, Any] = {run_key(run, next(ranks)): written_value(rng, run, large) for _ in range(3)}
            called = time.monotonic()
            await db.commit(put=records)
            spans.append((called, time.monotonic()))
            for key, value in records.items():
                written.add(key, value)
    return written, spans


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    where = "a sixteenth of the key space" if options["one_area"] else "every part"
    title = f"a snapshot after {options['changes']:,} changes in {where}, beside {options['writers']} writers"
    report = Report(results, title, ["snapshot_s", "uploaded_parts", "before_p99_s", "during_p99_s"])
    used = msgspec.convert(notes["snapshot"], Footprint)
    made = msgspec.json.decode(used.output)
    report.add("snapshot", str(used), snapshot_s=used.seconds, snapshot_mb=used.peak_mb)
    text = f"{made['uploaded_parts']} of {made['parts']} parts, {made['uploaded_bytes'] / 1e6:,.1f} MB"
    report.add("uploaded", text, uploaded_parts=made["uploaded_parts"], parts=made["parts"])
    report.add_spread("commits before it", "before", notes["before"])
    report.add_spread("commits during it", "during", notes["during"])
    report.add("their p99", f"{quantile(notes['during'], 0.99) / quantile(notes['before'], 0.99):.2f} times as long")
    churn.add_checks(report)
    return report
