"""Concurrent writes in one process, which should share their rounds."""

import argparse
import asyncio

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import race
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=20)
    parser.add_argument("--tasks", type=count, default=64, help="(%(default)s)")
    race.add_arguments(parser, "slatedb")


async def act(actor: Actor) -> None:
    await asyncio.gather(*(closed_loop.commit_blindly(actor) for _ in range(actor.options["tasks"])))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, 1, act)
    race.run(harness, harness.args.tasks)


def report(results: Results) -> Report:
    tasks, seconds = results.options["tasks"], results.options["seconds"]
    report = Report(results, f"{tasks} tasks in one process for {seconds} s", ["saved_p99_s", "commits_per_s"])
    closed_loop.add_rate(report, [0])
    if setting := Setting.of(results):
        report.add_floor("commits_per_s", tasks / setting.profile.write.mean_s, "ceiling {:,.0f}, one PUT for all")
    race.add_rows(report, tasks)
    report.add_costs_and_checks()
    return report
