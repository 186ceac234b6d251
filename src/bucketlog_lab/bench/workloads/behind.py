"""Checkouts that were closed for an hour, a day and two weeks catch up.

The history is made in fast-forward. Each hour's commits go through the API from many tasks at once, then the store's
clock moves on an hour and the writer does the upkeep that is due. So rounds hold many more commits than real ones do.
The store is left with dates in the future: do not reuse it.
"""

import argparse
import asyncio
import random
from collections.abc import Iterator
from typing import Any

import msgspec

from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.dataset import Checksum, seeded_record, written_value, zipf_rank
from bucketlog_lab.bench.footprint import Footprint, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count

TASKS = 600
HOUR_S = 3600


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hours", type=count, default=14 * 24, help="of history (%(default)s)")
    parser.add_argument("--commits", type=count, default=7200, help="an hour, of three records each (%(default)s)")


def _absences(hours: int) -> list[int]:
    return sorted({min(hours, absence) for absence in (1, 24, hours)})


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, hours, notes = harness.seed(), harness.args.hours, harness.record.notes
    checkouts = {absence: harness.checkout(number) for number, absence in enumerate(_absences(hours), 1)}
    # No part cache, which would hand them the parts that the others have.
    environ = harness.environ("absent") | {"BUCKETLOG_CACHE": "off"}
    harness.join([0])
    harness.say(f"making {hours} hours of history")
    task = (str(harness.checkout(0)), harness.run, harness.args.commits)
    writer = harness.fleet.spawn(_make_history, task, harness.environ("harness"))
    for hour in range(hours):
        harness.fleet.hear([writer], SET_UP_TIMEOUT_S)
        if checkout := checkouts.get(hours - hour):
            checkout.mkdir(exist_ok=True)
            run_measured([harness.command, "-C", checkout, "join", harness.url], environ)
        harness.store.set_clock_offset((hour + 1) * HOUR_S)
        harness.fleet.tell([writer], True)
    harness.fleet.hear([writer], SET_UP_TIMEOUT_S)
    harness.fleet.tell([writer], False)
    checksum, commit = harness.fleet.hear([writer], SET_UP_TIMEOUT_S)[writer]
    harness.set_profile(timed=True)
    harness.say("catching up")
    for absence, checkout in checkouts.items():
        before = harness.store.stats("absent")
        used = run_measured([harness.command, "-C", checkout, "sync", "--json"], environ)
        traffic = harness.store.stats("absent") - before
        notes[str(absence)] = used, traffic.requests(), traffic.bytes_out()
        if msgspec.json.decode(used.output)["commit"] != commit:
            churn.note_problem(harness, f"the checkout that was {absence} h behind did not reach commit {commit}")
    notes["head_bytes"], notes["objects"] = (
        len(harness.store.read(f"{harness.url}/head") or b""),
        len(harness.store.list(f"{harness.url}/")),
    )
    for checkout in checkouts.values():
        churn.check_contents(harness, checkout, seed, Checksum(*checksum))


async def _make_history(link: Link, task: tuple[str, str, int]) -> tuple[Checksum, int]:
    checkout, run, commits = task
    rng, written = random.Random(run), Checksum()
    newest: dict[str, tuple[int, Any]] = {}

    async def lane(numbers: Iterator[int]) -> None:
        for _ in numbers:
            records = {f"{seeded_record(zipf_rank(rng))[0]}.{run}": written_value(rng, run) for _ in range(3)}
            commit = (await db.commit(put=records)).commit
            newest.update({key: (commit, value) for key, value in records.items() if newest.get(key, (0,))[0] < commit})

    while await link.ask():
        async with aio.open(checkout, follow=False) as db:
            numbers = iter(range(commits))
            await asyncio.gather(*(lane(numbers) for _ in range(TASKS)))
            await db.keep_up()
            last_commit = (await db.sync()).commit
    for key, (_, value) in newest.items():
        written.add(key, value)
    return written, last_commit


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    title = f"`bucketlog sync` after up to {options['hours']} hours of {options['commits']:,} commits, keys drawn Zipf"
    report = Report(results, title, [f"requests_{absence}h" for absence in _absences(options["hours"])])
    for absence in _absences(options["hours"]):
        used, requests, size = msgspec.convert(notes[str(absence)], tuple[Footprint, int, int])
        figures = {f"requests_{absence}h": requests, f"behind_{absence}h_s": used.seconds}
        report.add(f"{absence} h behind", f"{requests} requests, {size / 1e6:,.1f} MB down; {used}", **figures)
    text = f"{notes['objects']:,} objects, and a head of {notes['head_bytes']:,} bytes"
    report.add("bucket", text, head_bytes=notes["head_bytes"])
    churn.add_checks(report)
    return report
