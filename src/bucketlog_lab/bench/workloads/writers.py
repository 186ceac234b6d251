"""Separate processes contend for one log, and then each peer takes its turn on the same store."""

import argparse

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, Layout
from bucketlog_lab.bench.peers import race
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=25, writers=64)
    parser.add_argument("--head-writes-per-s", type=count, help="answer any more swaps of `head` with 503 (no limit)")
    race.add_arguments(parser, "plain", "delta", "slatedb")


def measure(harness: BenchHarness) -> None:
    limit = harness.args.head_writes_per_s
    faults = [Fault("rate_limit", method="PUT", prefix=f"{harness.url}/head", per_second=limit)] if limit else []
    layout = Layout({CLOUD: harness.args.writers})  # as the peers' writers are
    give_up_s = harness.args.seconds + closed_loop.FINISH_S
    run_trial(harness, Scenario(layout=layout, act=closed_loop.commit_blindly, faults=faults, give_up_s=give_up_s))
    race.run(harness, harness.args.writers)


def report(results: Results) -> Report:
    writers = results.options["writers"]
    report = Report(results, f"{writers} writers for {results.options['seconds']} s", ["saved_p99_s", "commits_per_s"])
    closed_loop.add_rate(report, range(writers))
    race.add_rows(report, writers)
    report.add_costs_and_checks()
    return report
