"""The burst's writers and commits, kept up for a minute, with the rest of the fleet following."""

import argparse
from typing import Any

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import evenly
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.workloads.burst import START_SPREAD_S
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=60, writers=1400)
    parser.add_argument("--checkouts", type=count, help="processes, writers included (ten for seven writers)")


def checkouts(options: dict[str, Any]) -> int:
    return int(max(options["writers"], options["checkouts"] or options["writers"] * 10 // 7))


def writers(options: dict[str, Any]) -> list[int]:
    return evenly(options["writers"], checkouts(options))


async def act(actor: Actor) -> None:
    if actor.index in writers(actor.options):
        await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
        await closed_loop.commit_typically(actor)


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, checkouts(harness.options), act)


def report(results: Results) -> Report:
    options = results.options
    title = f"{options['writers']:,} writers among {checkouts(options):,} checkouts for {options['seconds']} s"
    report = Report(results, title, ["saved_p99_s", "visible_p99_s", "commits_per_s"])
    closed_loop.add_rate(report, writers(options))
    report.add_visibility(results.writes)
    report.add_costs_and_checks()
    return report
