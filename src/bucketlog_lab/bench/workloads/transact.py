"""Every writer increments the same key in a transaction. Each must make progress."""

import argparse
from typing import Any

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=25, writers=16)


async def increment(actor: Actor) -> None:
    """The write records the last run of the function, so the model holds the commit to what that run read."""
    key, by = actor.key(1), actor.value()["by"]

    async def attempt(tx: Any) -> None:
        record = await tx.get(key)
        write.expect = {key: record.version}
        write.put = {key: {"count": record.value["count"] + 1 if record.exists else 1, "by": by}}
        tx.put(key, write.put[key])
        actor.trace.notes["runs"] = actor.trace.notes.get("runs", 0) + 1

    with actor.writing(Write(actor.index, 0.0, {})) as write:
        await actor.db.transact(attempt)


async def act(actor: Actor) -> None:
    await closed_loop.repeat(actor, lambda: increment(actor))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.writers, act)


def report(results: Results) -> Report:
    writers, seconds = results.options["writers"], results.options["seconds"]
    report = Report(results, f"{writers} writers rewrite one key for {seconds} s", ["saved_max_s", "commits_per_s"])
    closed_loop.add_rate(report, range(writers))
    runs = sum(trace.notes.get("runs", 0) for trace in results.traces) / max(1, len(results.saved))
    report.add("reruns", f"the function ran {runs:.1f} times for each commit", runs_a_commit=runs)
    counts = sorted(value["count"] for write in results.saved for value in write.put.values())
    if len(set(counts)) < len(counts):
        report.problems.append("two saved transactions wrote the same count")
    report.add_costs_and_checks()
    return report
