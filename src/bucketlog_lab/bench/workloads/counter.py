"""Every writer adds to the same key, which needs no precondition and so is never refused."""

import argparse
import sys

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.dataset import run_key
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=20, writers=200)


async def act(actor: Actor) -> None:
    await closed_loop.repeat(actor, lambda: actor.commit({}, add={actor.key(1): actor.random.randint(1, 1000)}))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.writers, act)


def report(results: Results) -> Report:
    writers, seconds = results.options["writers"], results.options["seconds"]
    report = Report(results, f"{writers} writers add to one key for {seconds} s", ["saved_p99_s", "commits_per_s"])
    closed_loop.add_rate(report, range(writers))
    total, _ = report.add_costs_and_checks().at(run_key(results.lead.run, 1), sys.maxsize)
    acknowledged = sum(amount for write in results.saved for amount in write.add.values())
    report.add("sum", f"the key holds {total or 0:,}; the acknowledged adds come to {acknowledged:,}", total=total)
    return report
