"""Every runner holds a job when the store goes down for longer than the TTL.

Half of the jobs end as the outage begins. The others take a step every tenth of the TTL until it is over.
"""

import argparse
import asyncio
from itertools import pairwise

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
    parser.add_argument("--past-ttl-s", type=float, default=15, help="that the outage lasts (%(default)s)")


async def act(actor: Actor) -> None:
    hand = Hand(actor)

    down_at, ttl_s = job_fleet.all_busy_s(actor.options), actor.options["ttl"]

    async def body(job: RunningJob) -> None:
        if job.args % 2:
            await actor.sleep_until(down_at + 1)
            return
        steps = [hand.elapsed_s]
        while steps[-1] < down_at + ttl_s + actor.options["past_ttl_s"]:
            await asyncio.sleep(ttl_s / 10)
            steps.append(hand.elapsed_s)
        if len(steps) > 1:
            hand.note("freeze", job.id, job.generation, steps[-2])
            hand.note("thaw", job.id, job.generation, steps[-1])

    await hand.play(job_fleet.one_job_each, body)


def cut_off(harness: BenchHarness, _: Members) -> None:
    job_fleet.fault_while_busy(harness, [Fault("outage")], harness.args.ttl + harness.args.past_ttl_s)
    for second in range(1, int(harness.args.ttl) + 11):
        harness.mark(f"after {second}", harness.hosts.now() + 1)


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act, cut_off)


def report(results: Results) -> JobReport:
    report = JobReport(results, "an outage", ["stopped_max_s", "resumed_p50_s", "resumed_max_s", "peak_requests_per_s"])
    lead, ttl_s = results.lead, results.options["ttl"]
    down, up = (lead.marks[name].time - lead.start for name in ("fault", "healed"))
    report.require_single_starts()
    stops = [note.at - down for note in report.notes["freeze"]]
    report.add_spread("outage to last step", "stopped", stops)
    if late := sum(seconds > ttl_s for seconds in stops):
        report.problems.append(f"{late} of {len(stops):,} jobs took a step later than the TTL into the outage")
    report.add_spread("return to next step", "resumed", [note.at - up for note in report.notes["thaw"]])
    marks = [mark for name, mark in lead.marks.items() if name == "healed" or name.startswith("after ")]
    peak = max(b.since(a).requests() / (b.time - a.time) for a, b in pairwise(marks))
    throttled = marks[-1].since(marks[0]).requests(status=503)
    text = f"{peak:,.0f} requests in the busiest second; {throttled:,} got 503"
    report.add("on return", text, peak_requests_per_s=round(peak), throttled_on_return=throttled)
    return report.finish()
