"""Writers start within a second and share out the commits, each waiting for one before its next.

A write that is refused or fails is counted and followed by a new one, so the full number is always saved.
"""

import argparse
import asyncio
import math
from collections.abc import Sequence
from typing import Any

from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout, evenly
from bucketlog_lab.bench.records import Outcome, Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members, Scenario, run_trial
from bucketlog_lab.fleet.harness import count

START_SPREAD_S = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=2000, help="processes, all awake (%(default)s)")
    parser.add_argument("--writers", type=count, help="of them that write (seven in ten of each site)")
    parser.add_argument("--commits", type=count, help="in all (2.5 for each checkout)")
    parser.add_argument("--give-up-s", type=float, default=600, help="stop and report what was saved (%(default)s)")
    parser.add_argument("--fault", choices=["kill-combiner", "pause-combiner"])
    parser.add_argument("--fault-at-s", type=float, default=1.5, help="(%(default)s)")
    parser.add_argument("--pause-s", type=float, default=3.0, help="before a paused combiner wakes (%(default)s)")


def shares(writers: Sequence[int], commits: int) -> dict[int, int]:
    """Each writer's commits. Those that make one more are spread over the sites too."""
    return {
        writer: (rank + 1) * commits // len(writers) - rank * commits // len(writers)
        for rank, writer in enumerate(writers)
    }


def plan(options: dict[str, Any]) -> dict[int, int]:
    checkouts = options["checkouts"]
    writers = min(checkouts, options["writers"] or math.ceil(checkouts * 7 / 10))
    return shares(evenly(writers, checkouts), options["commits"] or checkouts * 5 // 2)


async def save(actor: Actor, commits: int) -> None:
    while commits:
        commits -= (await actor.commit_typical()).outcome is Outcome.SAVED


async def strike_if_combining(actor: Actor) -> None:
    """Only the process knows that it combines, and this way needs no word between hosts."""
    await actor.sleep_until(actor.options["fault_at_s"])
    if actor.db.is_combining:
        actor.strike(actor.options["fault"].removesuffix("-combiner"))


async def prepare(actor: Actor) -> None:
    await actor.open(follow=True)
    actor.plan = plan(actor.options).get(actor.index, 0)


async def act(actor: Actor) -> None:
    async with asyncio.TaskGroup() as tasks:
        if actor.options["fault"]:
            tasks.create_task(strike_if_combining(actor))
        await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
        await save(actor, actor.plan)


def resume_the_paused(harness: BenchHarness, members: Members) -> None:
    harness.hosts.sleep_until(harness.record.start + harness.args.fault_at_s + harness.args.pause_s)
    for member in members.values():
        if member.paused:
            member.resume()


def measure(harness: BenchHarness) -> None:
    during = resume_the_paused if harness.args.fault == "pause-combiner" else None
    run_trial(
        harness,
        Scenario(
            layout=Layout.reference(harness.args.checkouts),
            prepare=prepare,
            act=act,
            during=during,
            give_up_s=harness.args.give_up_s,
        ),
    )


def report(results: Results) -> Report:
    options = results.options
    owed = plan(options)
    title = f"{len(owed):,} writers among {options['checkouts']:,} checkouts make {sum(owed.values()):,} commits"
    report = Report(
        results, title, ["saved", "refused", "all_saved_s", "saved_p99_s", "visible_p50_s", "visible_p99_s"]
    )
    report.add_outcomes()
    struck = [trace for trace in results.traces if trace.struck]
    if options["fault"]:
        moments = ", ".join(f"member {trace.member} at {trace.notes['struck_s']:.2f} s" for trace in struck)
        report.add(options["fault"], moments or "nobody", struck=len(struck))
        if not struck:
            report.problems.append("nobody was combining at --fault-at-s, so the fault was not tested")
    for trace in struck:
        if trace.struck == "kill":  # the rest of its share dies with it
            owed[trace.member] = sum(write.outcome is Outcome.SAVED for write in trace.writes)
    last = report.add_all_saved(owed)
    report.add_visibility(results.writes)
    report.add_waits(results.writes)
    report.add_costs_and_checks(busy_until=last)
    return report
