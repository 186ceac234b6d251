"""Every runner holds one long job while the store throttles. No job may be cut short or started again."""

import argparse

from bucketlog import RunningJob
from bucketlog_lab.bench import job_fleet
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_fleet import Hand
from bucketlog_lab.bench.job_report import JobReport
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.trial import Members
from bucketlog_lab.store import Fault


def add_arguments(parser: argparse.ArgumentParser) -> None:
    job_fleet.add_arguments(parser)
    parser.add_argument("--seconds", type=float, default=600, help="of throttling (%(default)s)")
    parser.add_argument("--share", type=float, default=0.5, help="of requests that get 503 (%(default)s)")


async def act(actor: Actor) -> None:
    async def body(_: RunningJob) -> None:
        await actor.sleep_until(job_fleet.all_busy_s(actor.options) + actor.options["seconds"] + 1)

    await Hand(actor).play(job_fleet.one_job_each, body)


def throttle(harness: BenchHarness, _: Members) -> None:
    # A delay too short to matter makes the store count the reads of heartbeats.
    counter = Fault("latency", method="GET,LIST", prefix=f"{harness.url}/leases/", seconds=1e-9)
    faults = [counter, Fault("slow_down", probability=harness.args.share)]
    job_fleet.fault_while_busy(harness, faults, harness.args.seconds)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act, throttle)


def report(results: Results) -> JobReport:
    options = results.options
    began, seconds = job_fleet.all_busy_s(options), options["seconds"]
    what = f"leases held for {seconds:g} s while {options['share']:.0%} of requests get 503"
    report = JobReport(results, what, ["held", "lost", "taken", "watch_requests_per_s"])
    held, lost = sum(note.at < began for note in report.notes["start"]), len(report.notes["cut"])
    taken = len(report.notes["start"]) - len(report.starts)
    report.add("leases", f"{held:,} held from the start, {lost} lost, {taken} taken", held=held, lost=lost, taken=taken)
    rate = results.lead.notes["fired"][0] / seconds
    report.add("watching", f"{rate:.1f} reads and listings of heartbeats a second", watch_requests_per_s=rate)
    report.require_single_starts()
    return report.finish()
