"""Each job kills its first runner, at a random point of the renewal cycle, while the store is healthy."""

import argparse
import asyncio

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
    parser.add_argument("--jobs", type=count, default=100, help="at most half as many as runners (%(default)s)")


async def direct(hand: Hand) -> list[str]:
    options = hand.actor.options
    return await hand.submit(range(max(1, min(options["jobs"], job_fleet.runners_in(options) // 2))))


async def act(actor: Actor) -> None:
    hand = Hand(actor)

    async def body(job: RunningJob) -> None:
        if job.attempt == 1:
            await asyncio.sleep(actor.random.uniform(0, actor.options["ttl"] * 2 / 3))
            hand.strike("kill", job)

    await hand.play(direct, body)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act)


def report(results: Results) -> JobReport:
    report = JobReport(results, "runners die holding jobs", ["takeover_p50_s", "takeover_max_s"])
    waits = [starts[1].at - note.at for note in report.notes["kill"] if len(starts := report.starts[note.job]) > 1]
    report.add_spread("death to next start", "takeover", waits)
    return report.finish()
