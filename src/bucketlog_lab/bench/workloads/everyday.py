"""A quiet fleet with a peak a minute. Peaks and commits come at random times, each commit from any awake checkout."""

import argparse
import random
from bisect import bisect_left
from functools import partial
from typing import Any, NamedTuple

from bucketlog.tuning import Tuning
from bucketlog_lab.bench import combiner_faults, everyday_jobs, upkeep
from bucketlog_lab.bench.actor import Actor, TimedStep
from bucketlog_lab.bench.dataset import random_moments, zipf_rank
from bucketlog_lab.bench.floors import everyday as floor
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs
from bucketlog_lab.bench.layout import Layout, evenly
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members, Scenario, run_trial
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault
from bucketlog_lab.store.faults import REFUSALS

PEAK_EVERY_S = 60
LEAST_COMMITS = 1000  # so that a p99 means something
IDLE_AFTER_S = 60.0  # the product slows an unread checkout's polls after this long
CENSUS_S = 90.0  # until machines have left markers, corrected them and been counted again
UNCOUNTED_CHECKOUTS = 1000  # a smaller fleet polls at about its budget without that
MODELS_CENSUS_SPEED = 3  # a scale model need not wait as long to be counted
FINISH_S = 60.0  # for the last commits
JOBS_END_AFTER_S = 3.0  # so that cutting the jobs short delays none of them
USUAL_AGE_S, GUESSES = 0.35, 5  # of a commit when it shows, and how many a follower looks for
ZONE_LOST_S = 10.0
BEFORE_A_STRIKE_S, AFTER_A_STRIKE_S = 0.2, 1.0  # the writes called between these are the ones that it holds up


class Call(NamedTuple):
    moment: float
    member: int
    in_peak_s: float | None  # how far into a peak it comes
    first_rank: int  # of its keys


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=2000, help="processes (%(default)s)")
    parser.add_argument("--awake", type=count, help="of them that read and write; the rest are only open (all)")
    parser.add_argument("--runners", type=int, help="of the awake that also run jobs (seven in ten; none with --fault)")
    parser.add_argument("--seconds", type=count, help=f"(whole minutes, until there are {LEAST_COMMITS:,} commits)")
    parser.add_argument("--rate", type=count, default=2, help="commits a second (%(default)s)")
    parser.add_argument("--peak-rate", type=count, default=50, help="commits a second in a peak (%(default)s)")
    parser.add_argument("--peak-s", type=float, default=2.0, help="the length of each minute's peak (%(default)s)")
    parser.add_argument("--failing", type=float, default=0.01, help="the share of requests that fail (%(default)s)")
    parser.add_argument("--failing-with", choices=REFUSALS, default="internal", metavar="FAULT", help="(%(default)s)")
    parser.add_argument(
        "--lose-zone", choices=REFUSALS, metavar="FAULT", help="with --mirror: it fails so for 10 s from each peak"
    )
    parser.add_argument("--stands-for", type=count, metavar="N", help="poll at the pace of a fleet of N checkouts")
    combiner_faults.add_arguments(parser)
    parser.add_argument("--fault-every-s", type=count, default=15, help="(%(default)s)")


def awake(options: dict[str, Any]) -> list[int]:
    return evenly(min(options["awake"] or options["checkouts"], options["checkouts"]), options["checkouts"])


def runners(options: dict[str, Any]) -> list[int]:
    """The first of the awake, which are those in the cloud."""
    members = awake(options)
    usual = 0 if options["fault"] else len(members) * 7 // 10
    return members[: usual if options["runners"] is None else max(0, options["runners"])]


def peaks(options: dict[str, Any]) -> list[float]:
    """When each begins. Their number is fixed, so that runs have like bills."""
    rng, seconds = random.Random(f"peaks/{options['seed']}"), options["seconds"]
    return [rng.uniform(0, max(0, seconds - options["peak_s"])) for _ in range(max(1, round(seconds / PEAK_EVERY_S)))]


def strikes(options: dict[str, Any]) -> list[float]:
    """When the combiner is killed or paused. A commit is called at each."""
    rng, every_s = random.Random(f"strikes/{options['seed']}"), options["fault_every_s"]
    numbers = range(1, options["seconds"] // every_s) if options["fault"] else ()
    return [(number + rng.uniform(0, 0.25)) * every_s for number in numbers]


def plan(options: dict[str, Any]) -> list[Call]:
    """Every member draws the same plan."""
    rng, members, seconds = random.Random(options["seed"]), awake(options), options["seconds"]

    moments = partial(random_moments, rng)
    starts, length_s = peaks(options), options["peak_s"]
    times = [*moments(options["rate"], seconds), *strikes(options)]
    times += [start + s for start in starts for s in moments(options["peak_rate"] - options["rate"], length_s)]
    calls = []
    for moment in sorted(times):
        in_peak_s = max((moment - start for start in starts if 0 <= moment - start < length_s), default=None)
        calls.append(Call(moment, rng.choice(members), in_peak_s, zipf_rank(rng)))
    return calls


def likely_new_ranks(actor: Actor, calls: list[Call]) -> list[int]:
    """The first keys of the commits that are likeliest to have just shown."""
    aim = actor.now() - actor.start - USUAL_AGE_S
    place = bisect_left(calls, aim, key=lambda call: call.moment)
    near = sorted(calls[max(0, place - GUESSES) : place + GUESSES], key=lambda call: abs(call.moment - aim))
    return [call.first_rank for call in near[:GUESSES]] or [1]


def seconds_for_enough_commits(options: dict[str, Any]) -> int:
    seconds = PEAK_EVERY_S
    while len(plan(options | {"seconds": seconds})) < LEAST_COMMITS:
        seconds += PEAK_EVERY_S
    return seconds


async def prepare(actor: Actor) -> None:
    options, members, calls = actor.options, awake(actor.options), plan(actor.options)
    actor.may_be_killed = options["fault"] == "kill-combiner"
    actor.likely_new_ranks = partial(likely_new_ranks, actor, calls)
    await actor.open(follow=actor.index in members)
    steps: list[TimedStep] = [
        (call.moment, partial(actor.commit_typical, "quiet" if call.in_peak_s is None else "peak", call.first_rank))
        for call in calls
        if call.member == actor.index
    ]
    for number, (moment, length_s) in enumerate(
        everyday_jobs.plan(options["seed"], len(runners(options)) * everyday_jobs.JOBS_A_RUNNER_S, options["seconds"])
    ):
        if actor.index == members[-1 - number % len(members)]:
            if moment is None:
                await everyday_jobs.submit(actor, number, length_s)
            else:
                steps.append((moment, partial(everyday_jobs.submit, actor, number, length_s)))
    runner = everyday_jobs.Runner(actor) if actor.index in runners(options) else None
    actor.plan = steps, runner


async def act(actor: Actor) -> None:
    steps, runner = actor.plan
    await actor.take_steps(steps)
    if runner:
        await actor.sleep_until(actor.options["seconds"] + JOBS_END_AFTER_S)
        await runner.finish()


def usual_faults(args: argparse.Namespace) -> list[Fault]:
    return [Fault(args.failing_with, probability=args.failing)] if args.failing else []


def zone_losses(options: dict[str, Any]) -> list[float]:
    """When each begins: half way through a peak."""
    return sorted(start + options["peak_s"] / 2 for start in peaks(options)) if options.get("lose_zone") else []


def lose_the_zone(harness: BenchHarness) -> None:
    for moment in zone_losses(harness.options) if harness.hosts.leads else ():
        harness.hosts.sleep_until(harness.record.start + moment)
        harness.store.add_fault(Fault(harness.args.lose_zone, prefix=harness.store.express_url("")))
        harness.hosts.sleep_until(harness.record.start + min(moment + ZONE_LOST_S, harness.options["seconds"]))
        harness.store.set_faults(usual_faults(harness.args))


def during(harness: BenchHarness, members: Members) -> None:
    lose_the_zone(harness)
    combiner_faults.strike_the_busiest(harness, members, strikes(harness.options))
    harness.mark("billed", harness.record.start + harness.options["seconds"])


def scaled_tuning(share: float) -> dict[str, float]:
    """That share of a fleet has that share of the bounds on its polls."""
    usual, bounds = Tuning(), [name for name in Tuning.__struct_fields__ if name.endswith("polls_per_s")]
    sizes = {name: share * getattr(usual, name) for name in bounds}
    return sizes | {"census_period_s": usual.census_period_s / MODELS_CENSUS_SPEED}


def measure(harness: BenchHarness) -> None:
    args, options = harness.args, harness.options
    if args.fault and args.runners:
        raise FleetError("--fault needs a fleet without runners, since a struck runner's job would not end in the run.")
    if args.lose_zone and (args.fault or not args.mirror):
        raise FleetError("--lose-zone needs --mirror, and no --fault.")
    options["seconds"] = args.seconds or seconds_for_enough_commits(options)
    some_sleep = len(awake(options)) < args.checkouts
    census_s = CENSUS_S * (some_sleep or args.checkouts > UNCOUNTED_CHECKOUTS)
    if args.stands_for:
        options["tuning"], census_s = scaled_tuning(args.checkouts / args.stands_for), CENSUS_S / MODELS_CENSUS_SPEED
    scenario = Scenario(
        layout=Layout.reference(args.checkouts),
        prepare=prepare,
        act=act,
        during=during,
        faults=usual_faults(args),
        warm_up_s=5 + IDLE_AFTER_S * some_sleep + census_s,
        give_up_s=options["seconds"] + FINISH_S,
    )
    harness.forget_earlier_fleets()
    run_trial(harness, scenario)
    upkeep.count_requests(harness)


def add_struck_waits(report: Report) -> None:
    struck, start = combiner_faults.add_strikes(report), report.results.lead.start
    held_up = [
        write
        for moment, member in struck
        for write in report.results.writes
        if write.member != member and -BEFORE_A_STRIKE_S <= write.called - start - moment <= AFTER_A_STRIKE_S
    ]
    if struck:
        report.add_waits(held_up, "wait, at a strike", "struck_saved")
        report.headline.append("struck_saved_max_s")


def add_floor(report: Report, setting: Setting) -> None:
    options = report.results.options
    calls, seconds = [call[:3] for call in plan(options)], options["seconds"]
    peak_share = min(1, len(peaks(options)) * options["peak_s"] / seconds)
    if calls:
        load = floor.Load(awake(options), calls, seconds, peak_share, options["failing"])
        if p99_s := floor.visible_p99_s(setting, load, report.figures["monthly_dollars"]):
            report.add_floor("visible_p99_s", p99_s, "floor of the p99 at this bill {:.2f} s", models_mirror=True)


def report(results: Results) -> Report:
    options = results.options
    title = (
        f"{options['checkouts']:,} checkouts ({len(awake(options)):,} awake, {len(runners(options)):,} runners) "
        f"for {options['seconds']} s, "
        f"{options['rate']} commits a second and {options['peak_rate']} for {options['peak_s']:g} s a minute, "
        f"{options['failing']:.0%} of requests failing ({options['failing_with']})"
    )
    report = Report(results, title, ["saved_p50_s", "saved_p99_s", "monthly_dollars", "visible_p50_s", "visible_p99_s"])
    if size := options.get("stands_for"):
        report.add("a scale model", f"each machine polls as in a fleet of {size:,}; the bill is only the model's own")
    report.add_outcomes()
    report.add_visibility(results.writes)
    if losses := [results.lead.start + moment for moment in zone_losses(options)]:
        meanwhile = [write for write in results.writes if any(0 <= write.called - at < ZONE_LOST_S for at in losses)]
        report.add_visibility(meanwhile, "with the zone lost", "zone_lost_visible")
        report.headline.append("zone_lost_visible_p99_s")
    report.add_waits(results.writes)
    for label in ("quiet", "peak"):
        report.add_waits(
            [write for write in results.writes if write.label == label], f"wait, {label}", f"{label}_saved"
        )
    add_struck_waits(report)
    marks = results.lead.marks
    report.add_bill("start", "billed", hourly=marks["after upkeep"].since(marks["before upkeep"]))
    first_ms, last_ms = marks["start"].pace_ms, marks["billed"].pace_ms
    if first_ms or last_ms:
        report.add("the pace", f"{first_ms:,} ms at the start, and {last_ms:,} at the end", pace_ms=last_ms)
    if not size and (setting := Setting.of(results)):
        add_floor(report, setting)
    report.add_traffic("start", "billed")
    report.add_cpu(results.lead.marks["billed"].time)
    starts = [Start(*start) for trace in results.traces for start in trace.notes.get("starts", [])]
    add_checks_with_jobs(report, {start.job for start in starts}, starts)
    return report
