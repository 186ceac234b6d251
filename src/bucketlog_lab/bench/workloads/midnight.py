"""Every runner defines the same many schedules, which all have their slot at one moment."""

import argparse
import asyncio
import math
from datetime import UTC, datetime

from bucketlog import JobDefinition, RunningJob
from bucketlog_lab.bench import job_fleet
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_fleet import Hand
from bucketlog_lab.bench.job_report import JobReport
from bucketlog_lab.bench.records import Results
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    job_fleet.add_arguments(parser)
    parser.add_argument("--jobs", type=count, default=1500, help="(%(default)s)")
    parser.add_argument("--job-s", type=float, default=10.0, help="that each one takes (%(default)s)")
    parser.add_argument("--notice-s", type=float, default=15.0, help="for runners to start and fall idle (%(default)s)")


def names(hand: Hand) -> list[str]:
    return [f"{hand.name}-{number}" for number in range(hand.actor.options["jobs"])]


def defined(hand: Hand, slot: int) -> dict[str, JobDefinition]:
    async def body(_: RunningJob) -> None:
        await asyncio.sleep(hand.actor.options["job_s"])

    at = datetime.fromtimestamp(slot, UTC)
    schedule = f"{at.second} {at.minute} {at.hour} * * *"
    return dict.fromkeys(names(hand), JobDefinition(function=hand.function(body), schedule=schedule))


async def direct(hand: Hand) -> list[str]:
    bucket_time = hand.actor.now() + hand.actor.clock.epoch_s
    slot = math.ceil(bucket_time + hand.actor.options["notice_s"])
    hand.actor.trace.notes["midnight_s"] = hand.elapsed_s + slot - bucket_time
    await hand.actor.db.apply(defined(hand, slot))
    await hand.post_notice(f"{hand.name}-midnight", slot)
    return [f"{name}@{datetime.fromtimestamp(slot, UTC):%Y-%m-%dT%H:%M:%SZ}" for name in names(hand)]


async def act(actor: Actor) -> None:
    hand, definitions = Hand(actor), {}
    if hand.is_runner:
        definitions = defined(hand, await hand.wait_for_notice(f"{hand.name}-midnight"))
    await hand.play(direct, definitions=definitions)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act)


def report(results: Results) -> JobReport:
    report = JobReport(
        results, f"{results.options['jobs']:,} jobs due at once", ["start_p50_s", "start_p99_s", "puts_a_job"]
    )
    midnight = report.director.get("midnight_s", 0.0)
    slots = job_fleet.runners_in(results.options) * results.options["concurrency"]
    # The first starts each had a free runner from midnight, and the later ones from the ends, in order.
    free_from = [midnight] * slots + [note.at for note in report.notes["end"]]
    waits = [note.at - since for note, since in zip(report.notes["start"], free_from, strict=False)]
    report.add_spread("start, runner free", "start", waits)
    report.require_single_starts()
    return report.finish()
