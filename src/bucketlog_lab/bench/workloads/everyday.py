"""A quiet fleet with a peak each minute. Commits come at random times, each from an awake checkout drawn at random."""

import argparse
import asyncio
import random
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from bucketlog_lab.bench import everyday_jobs
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs
from bucketlog_lab.bench.layout import Layout, evenly
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members, Scenario, run_trial
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault

PEAK_EVERY_S = 60
LEAST_COMMITS = 1000  # so that a p99 means something
IDLE_AFTER_S = 60.0  # the product slows an unread checkout's polls after this long
UNCOUNTED_CHECKOUTS = 1000  # a larger fleet that has just started polls over its budget for a minute, until counted
FINISH_S = 60.0  # for the last commits
JOBS_END_AFTER_S = 3.0  # so that cutting the jobs short delays none of them


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=2000, help="processes (%(default)s)")
    parser.add_argument("--awake", type=count, help="of them that read and write; the rest are only open (all)")
    parser.add_argument("--runners", type=int, help="of the awake that also run jobs (seven in ten)")
    parser.add_argument("--seconds", type=count, help=f"(whole minutes, until there are {LEAST_COMMITS:,} commits)")
    parser.add_argument("--rate", type=count, default=2, help="commits a second (%(default)s)")
    parser.add_argument("--peak-rate", type=count, default=50, help="commits a second in a peak (%(default)s)")
    parser.add_argument("--peak-s", type=float, default=2.0, help="the length of each minute's peak (%(default)s)")
    parser.add_argument("--failing", type=float, default=0.01, help="the share of requests that fail (%(default)s)")


def awake(options: dict[str, Any]) -> list[int]:
    return evenly(min(options["awake"] or options["checkouts"], options["checkouts"]), options["checkouts"])


def runners(options: dict[str, Any]) -> list[int]:
    """The first of the awake, which are those in the cloud."""
    members = awake(options)
    return members[: len(members) * 7 // 10 if options["runners"] is None else max(0, options["runners"])]


def first_peak_s(options: dict[str, Any]) -> float:
    return float(min(options["seconds"], PEAK_EVERY_S) * 2 / 3)


def plan(options: dict[str, Any]) -> list[tuple[float, int, str]]:
    """When each commit is called, by whom, and whether in a peak. Every member draws the same plan."""
    rng, members, commits, moment = random.Random(options["seed"]), awake(options), [], 0.0
    while (moment := moment + rng.expovariate(options["peak_rate"] + options["rate"])) < options["seconds"]:
        in_peak = (moment - first_peak_s(options)) % PEAK_EVERY_S < options["peak_s"]
        if rng.uniform(0, options["peak_rate"] + options["rate"]) < options["peak_rate" if in_peak else "rate"]:
            commits.append((moment, rng.choice(members), "peak" if in_peak else "quiet"))
    return commits


def seconds_for_enough_commits(options: dict[str, Any]) -> int:
    seconds = PEAK_EVERY_S
    while len(plan(options | {"seconds": seconds})) < LEAST_COMMITS:
        seconds += PEAK_EVERY_S
    return seconds


async def prepare(actor: Actor) -> None:
    options, members = actor.options, awake(actor.options)
    await actor.open(follow=actor.index in members)
    steps: list[tuple[float, Callable[[], Coroutine[Any, Any, object]]]] = [
        (moment, partial(actor.commit_typical, label))
        for moment, member, label in plan(options)
        if member == actor.index
    ]
    for number, (moment, length_s) in enumerate(
        everyday_jobs.plan(options["seed"], len(runners(options)), options["seconds"])
    ):
        if actor.index == members[-1 - number % len(members)]:
            if moment is None:
                await everyday_jobs.submit(actor, number, length_s)
            else:
                steps.append((moment, partial(everyday_jobs.submit, actor, number, length_s)))
    runner = everyday_jobs.Runner(actor) if actor.index in runners(options) else None
    actor.plan = sorted(steps, key=lambda step: step[0]), runner


async def act(actor: Actor) -> None:
    steps, runner = actor.plan
    async with asyncio.TaskGroup() as tasks:
        for moment, step in steps:
            await actor.sleep_until(moment)
            tasks.create_task(step())
    if runner:
        await actor.sleep_until(actor.options["seconds"] + JOBS_END_AFTER_S)
        await runner.finish()


def mark_the_bill(harness: BenchHarness, _: Members) -> None:
    harness.mark("first peak", harness.record.start + first_peak_s(harness.options))
    harness.mark("billed", harness.record.start + harness.options["seconds"])


def measure(harness: BenchHarness) -> None:
    args, options = harness.args, harness.options
    options["seconds"] = args.seconds or seconds_for_enough_commits(options)
    some_sleep = len(awake(options)) < args.checkouts
    scenario = Scenario(
        layout=Layout.reference(args.checkouts),
        prepare=prepare,
        act=act,
        during=mark_the_bill,
        faults=[Fault("internal", probability=args.failing)] if args.failing else [],
        warm_up_s=5 + (IDLE_AFTER_S if some_sleep or args.checkouts > UNCOUNTED_CHECKOUTS else 0),
        give_up_s=options["seconds"] + FINISH_S,
    )
    run_trial(harness, scenario)


def report(results: Results) -> Report:
    options = results.options
    title = (
        f"{options['checkouts']:,} checkouts ({len(awake(options)):,} awake, {len(runners(options)):,} runners) "
        f"for {options['seconds']} s, "
        f"{options['rate']} commits a second and {options['peak_rate']} for {options['peak_s']:g} s a minute, "
        f"{options['failing']:.0%} of requests failing"
    )
    report = Report(results, title, ["saved_p50_s", "saved_p99_s", "monthly_dollars", "visible_p50_s", "visible_p99_s"])
    report.add_outcomes()
    report.add_visibility(results.writes)
    report.add_waits(results.writes)
    for label in ("quiet", "peak"):
        report.add_waits(
            [write for write in results.writes if write.label == label], f"wait, {label}", f"{label}_saved"
        )
    report.add_bill("start", "billed")
    report.add_bill("start", "first peak", "without the peaks", "quiet_monthly")
    report.add_traffic("start", "billed")
    report.add_cpu(results.lead.marks["billed"].time)
    starts = [Start(*start) for trace in results.traces for start in trace.notes.get("starts", [])]
    add_checks_with_jobs(report, {start.job for start in starts}, starts)
    return report
