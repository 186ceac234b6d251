"""Every writer increments the same key in a transaction. Each must make progress."""

import argparse
import asyncio
from typing import Any

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=25, writers=16)
    parser.add_argument("--think-s", type=float, default=0.0, help="how long the function takes (%(default)s)")
    parser.add_argument(
        "--adds-per-s", type=count, help="by one more checkout, to a key that the function reads (none)"
    )


async def increment(actor: Actor) -> None:
    """The write records the last run of the function, so the model holds the commit to what that run read."""
    key, by = actor.key(1), actor.value()["by"]

    async def attempt(tx: Any) -> None:
        record, added_to = await tx.get(key), await tx.get(actor.key(2))
        await asyncio.sleep(actor.options["think_s"])
        write.expect = {key: record.version, added_to.key: added_to.version}
        write.put = {key: {"count": record.value["count"] + 1 if record.exists else 1, "by": by}}
        tx.put(key, write.put[key])
        actor.trace.notes["runs"] = actor.trace.notes.get("runs", 0) + 1

    with actor.writing(Write(actor.index, 0.0, {}, label="transaction")) as write:
        write.commit = (await actor.db.transact(attempt)).commit or 0


async def add(actor: Actor) -> None:
    await asyncio.gather(actor.commit({}, add={actor.key(2): 1}), asyncio.sleep(1 / actor.options["adds_per_s"]))


async def act(actor: Actor) -> None:
    step = increment if actor.index < actor.options["writers"] else add
    await closed_loop.repeat(actor, lambda: step(actor))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.writers + bool(harness.args.adds_per_s), act)


def report(results: Results) -> Report:
    writers, seconds = results.options["writers"], results.options["seconds"]
    report = Report(results, f"{writers} writers rewrite one key for {seconds} s", ["saved_max_s", "commits_per_s"])
    closed_loop.add_rate(report, range(writers), [write for write in results.writes if write.label])
    if adds := [write for write in results.writes if write.add]:
        report.add_spread("the adds' wait", "add", [write.wait_s for write in adds])
    counts = sorted(value["count"] for write in results.saved for value in write.put.values())
    runs = sum(trace.notes.get("runs", 0) for trace in results.traces) / max(1, len(counts))
    report.add("reruns", f"the function ran {runs:.1f} times for each commit", runs_a_commit=runs)
    if len(set(counts)) < len(counts):
        report.problems.append("two saved transactions wrote the same count")
    report.add_costs_and_checks()
    return report
