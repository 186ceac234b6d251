"""One writer with the log to itself."""

import argparse
import asyncio

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import race
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=20)
    parser.add_argument("--gap-s", type=float, default=0.0, help="rest between bucketlog's commits (%(default)s)")
    race.add_arguments(parser, "plain")


async def act(actor: Actor) -> None:
    async def commit_and_rest() -> None:
        await actor.commit(actor.three_records())
        await asyncio.sleep(actor.options["gap_s"])

    await closed_loop.repeat(actor, commit_and_rest)


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, 1, act)
    race.run(harness, 1)


def report(results: Results) -> Report:
    report = Report(results, f"one writer for {results.options['seconds']} s", ["requests_a_commit", "saved_p50_s"])
    closed_loop.add_rate(report, [0])
    marks = results.lead.marks
    requests = marks["acted"].since(marks["start"]).requests() / max(1, len(results.saved))
    report.add("cost", f"{requests:.2f} requests a commit, polls and upkeep included", requests_a_commit=requests)
    race.add_rows(report, 1)
    report.add_costs_and_checks()
    return report
