"""One process starts a great many puts at once. All should be saved, in bounded memory."""

import argparse
import asyncio

from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count

GIVE_UP_S = 600.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--puts", type=count, default=100_000, help="(%(default)s)")


async def act(actor: Actor) -> None:
    await asyncio.gather(*(actor.commit({actor.key(rank): actor.value()}) for rank in range(actor.options["puts"])))


def measure(harness: BenchHarness) -> None:
    run_trial(harness, Scenario(layout=Layout.reference(1), act=act, give_up_s=GIVE_UP_S))


def report(results: Results) -> Report:
    puts = results.options["puts"]
    report = Report(results, f"one process gathers {puts:,} puts", ["saved", "all_saved_s", "member_peak_mb"])
    report.add_outcomes()
    last = report.add_all_saved({0: puts})
    report.add_waits(results.writes)
    report.add_costs_and_checks(busy_until=last)
    return report
