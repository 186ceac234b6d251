"""A burst in which every commit is a new `bucketlog put` process, so no combiner outlives its own write for long."""

import argparse

from bucketlog_lab.bench import commands
from bucketlog_lab.bench.actor import Actor, stay_closed
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.bench.workloads.burst import START_SPREAD_S, shares
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--writers", type=count, default=200, help="checkouts that run commands (%(default)s)")
    parser.add_argument("--commits", type=count, default=1000, help="in all (%(default)s)")
    parser.add_argument("--give-up-s", type=float, default=300, help="stop and report what was saved (%(default)s)")
    parser.add_argument("--unclosed", action="store_true", help="run Python scripts that end without `close()`")


async def act(actor: Actor) -> None:
    await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
    for _ in range(shares(range(actor.options["writers"]), actor.options["commits"])[actor.index]):
        await commands.put(actor, commands.UNCLOSED_SCRIPT if actor.options["unclosed"] else commands.COMMAND)


def measure(harness: BenchHarness) -> None:
    run_trial(
        harness,
        Scenario(
            layout=Layout.reference(harness.args.writers),
            prepare=stay_closed,
            act=act,
            give_up_s=harness.args.give_up_s,
        ),
    )


def report(results: Results) -> Report:
    options = results.options
    title = f"{options['writers']:,} checkouts run {options['commits']:,} commands, timed from start to exit"
    report = Report(results, title, ["saved", "saved_p99_s", "all_saved_s"])
    report.add_outcomes()
    last = report.add_all_saved(shares(range(options["writers"]), options["commits"]))
    report.add_waits(results.writes)
    report.add_costs_and_checks(busy_until=last)
    return report
