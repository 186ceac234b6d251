"""A chain of steps, and then shards that one report waits for. Each job is timed from its last dependency's end."""

import argparse
import asyncio
from collections.abc import Mapping
from typing import Any

from bucketlog import RunningJob
from bucketlog_lab.bench import job_fleet
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_fleet import Hand
from bucketlog_lab.bench.job_report import JobReport
from bucketlog_lab.bench.records import Results
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    job_fleet.add_arguments(parser)
    parser.add_argument("--steps", type=count, default=100, help="in the chain (%(default)s)")
    parser.add_argument("--shards", type=count, default=1000, help="of each fan-in (%(default)s)")
    parser.add_argument("--fan-ins", type=count, default=5, help="one after another (%(default)s)")
    parser.add_argument("--shard-s", type=float, default=3.0, help="the longest that a shard runs (%(default)s)")


def graph(options: Mapping[str, Any]) -> dict[str, list[str]]:
    """Each job's dependencies."""
    jobs = {f"step-{n}": [f"step-{n - 1}"] * (n > 0) for n in range(options["steps"] + 1)}
    for n in range(options["fan_ins"]):
        shards = {f"shard-{n}-{shard}": [next(reversed(jobs))] for shard in range(options["shards"])}
        jobs |= shards | {f"report-{n}": list(shards)}
    return jobs


async def direct(hand: Hand) -> list[str]:
    run, jobs = hand.actor.run, graph(hand.actor.options)
    return await hand.submit_all(
        [
            {"name": hand.name, "id": f"{run}-{id}", "args": id, "after": [f"{run}-{it}" for it in after]}
            for id, after in jobs.items()
        ]
    )


async def act(actor: Actor) -> None:
    async def work(job: RunningJob) -> None:
        await asyncio.sleep(actor.random.uniform(0, actor.options["shard_s"] if job.args.startswith("shard") else 0.3))

    await Hand(actor).play(direct, work)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act)


def report(results: Results) -> JobReport:
    options = results.options
    what = f"{options['steps']} steps, then {options['fan_ins']} fan-ins of {options['shards']:,}"
    report = JobReport(results, what, ["step_p99_s", "report_p99_s", "puts_a_job"])
    waits: dict[str, list[float]] = {"step": [], "shard": [], "report": []}
    run = min(report.starts, key=lambda id: report.starts[id][0].at, default="").removesuffix("step-0")
    ends = {note.job: note.at for note in report.notes["end"]}
    for id, after in graph(options).items():
        if after and (starts := report.starts.get(run + id)):
            waits[id.partition("-")[0]].append(
                wait_s := starts[0].at - max(ends.get(run + it, float("inf")) for it in after)
            )
            if wait_s < 0:
                report.problems.append(f"job {id} started before its dependencies had ended")
    for kind, seconds in waits.items():
        report.add_spread(f"end to next {kind}", kind, seconds)
    report.require_single_starts()
    return report.finish()
