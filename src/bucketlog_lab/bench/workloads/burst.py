"""Writers start within a second and share out the commits, each waiting for one before its next.

A write that is refused or fails is counted and followed by a new one, so the full number is always saved.
"""

import argparse
import asyncio
import math
from collections.abc import Sequence
from functools import partial
from typing import Any

from bucketlog_lab.bench import combiner_faults
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.floors import crowd
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout, evenly
from bucketlog_lab.bench.records import Outcome, Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count

START_SPREAD_S = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=2000, help="processes, all awake (%(default)s)")
    parser.add_argument("--writers", type=count, help="of them that write (seven in ten of each site)")
    parser.add_argument("--commits", type=count, help="in all (2.5 for each checkout)")
    parser.add_argument("--give-up-s", type=float, default=600, help="stop and report what was saved (%(default)s)")
    combiner_faults.add_arguments(parser, "starve-combiner")
    parser.add_argument("--fault-at-s", type=float, default=1.5, help="(%(default)s)")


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


async def prepare(actor: Actor) -> None:
    await actor.open(follow=True)
    actor.plan = plan(actor.options).get(actor.index, 0)


async def act(actor: Actor) -> None:
    async with asyncio.TaskGroup() as tasks:
        if actor.options["fault"]:
            tasks.create_task(combiner_faults.strike_if_combining(actor, actor.options["fault_at_s"]))
        await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
        await save(actor, actor.plan)


def measure(harness: BenchHarness) -> None:
    run_trial(
        harness,
        Scenario(
            layout=Layout.reference(harness.args.checkouts),
            prepare=prepare,
            act=act,
            during=partial(combiner_faults.resume_the_paused, struck_s=harness.args.fault_at_s),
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
    combiner_faults.add_strikes(report)
    for trace in results.traces:
        if trace.struck == "kill":  # the rest of its share dies with it
            owed[trace.member] = sum(write.outcome is Outcome.SAVED for write in trace.writes)
    last = report.add_all_saved(owed)
    report.add_visibility(results.writes)
    report.add_waits(results.writes)
    if (setting := Setting.of(results)) and report.figures["all_saved_s"] < math.inf:
        all_saved_s, visible_s = crowd.burst_s(setting, owed, START_SPREAD_S)
        report.add_floor("all_saved_s", all_saved_s, "floor {:.2f} s")
        report.add_floor("visible_p99_s", visible_s, "p99 {:.2f} s at that floor")
    report.add_costs_and_checks(busy_until=last)
    return report
