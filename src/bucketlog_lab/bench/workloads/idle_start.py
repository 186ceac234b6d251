"""Jobs are submitted one at a time, each after the last has ended, to runners that are all idle."""

import argparse
import asyncio
import math

from bucketlog_lab.bench import job_fleet
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_fleet import Hand
from bucketlog_lab.bench.job_report import JobReport
from bucketlog_lab.bench.records import Results
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    job_fleet.add_arguments(parser)
    parser.add_argument("--jobs", type=count, default=100, help="(%(default)s)")


async def direct(hand: Hand) -> list[str]:
    ids = []
    for number in range(hand.actor.options["jobs"]):
        ids += await hand.submit(range(number, number + 1))
        hand.note("saved", ids[-1])
        await hand.actor.db.jobs.wait(ids[-1])
        await asyncio.sleep(hand.actor.random.uniform(0, 0.3))
    return ids


async def act(actor: Actor) -> None:
    await Hand(actor).play(direct)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act)


def report(results: Results) -> JobReport:
    report = JobReport(results, f"{results.options['jobs']} single jobs", ["start_p50_s", "start_p99_s", "puts_a_job"])
    saved_at = {note.job: note.at for note in report.notes["saved"]}
    pairs = [(note, starts[0]) for note in report.notes["submit"] if (starts := report.starts.get(note.job))]
    report.add_spread("submit to start", "start", [start.at - note.at for note, start in pairs])
    if pairs:
        note, start = max(pairs, key=lambda pair: pair[1].at - pair[0].at)
        saved_s = saved_at.get(note.job, math.inf) - note.at
        report.add("the slowest", f"{note.job} at {note.at:.0f} s, saved in {saved_s:.2f} s, on member {start.member}")
    report.require_single_starts()
    return report.finish()
