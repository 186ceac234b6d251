"""Near writers commit by themselves for a while, and then for as long beside guests that are far, slow or exiting.

Neither side should suffer. A write that gets no verdict counts as an infinite wait.
"""

import argparse
import asyncio
import time

from bucketlog_lab.bench import closed_loop, commands
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, FAR, Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count

STALL_S, RUN_S = 0.15, 0.01  # a slow guest's loop is blocked, and free, in turn


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=40, writers=8)
    parser.add_argument("--gap-s", type=float, default=3.0, help="a near writer's mean rest (%(default)s)")
    parser.add_argument("--kind", choices=["far", "slow", "exiting"], default="far", help="of guest (%(default)s)")
    parser.add_argument("--guests", type=count, default=3, help="processes (%(default)s)")
    parser.add_argument("--guest-gap-s", type=float, default=1.0, help="a guest's mean rest (%(default)s)")


async def prepare(actor: Actor) -> None:
    if actor.index < actor.options["writers"] or actor.options["kind"] != "exiting":
        await actor.open(follow=True)


async def stall(actor: Actor, until: float) -> None:
    while actor.now() < until:
        time.sleep(STALL_S)
        await asyncio.sleep(RUN_S)


async def act(actor: Actor) -> None:
    options, is_guest = actor.options, actor.index >= actor.options["writers"]
    guests_from, end = (actor.start + phases * options["seconds"] for phases in (1, 2))
    async with asyncio.TaskGroup() as tasks:
        if is_guest:
            await actor.sleep_until(options["seconds"])
            if options["kind"] == "slow":
                tasks.create_task(stall(actor, end))
        while actor.now() < end:
            label = "guest" if is_guest else "alone" if actor.now() < guests_from else "beside"
            if is_guest and options["kind"] == "exiting":
                await commands.put(actor, commands.UNCLOSED_SCRIPT, label)
            else:
                await actor.commit(actor.three_records(), label=label)
            await asyncio.sleep(actor.random.uniform(0, 2 * options["guest_gap_s" if is_guest else "gap_s"]))


def measure(harness: BenchHarness) -> None:
    args = harness.args
    layout = Layout({CLOUD: args.writers, FAR: 0})
    layout.sizes[FAR if args.kind == "far" else CLOUD] += args.guests
    give_up_s = 2 * args.seconds + closed_loop.FINISH_S
    run_trial(harness, Scenario(layout=layout, prepare=prepare, act=act, give_up_s=give_up_s))


def report(results: Results) -> Report:
    title = "{writers:,} near writers for {seconds} s, and as long beside {guests} {kind} ones".format(
        **results.options
    )
    report = Report(results, title, ["guest_p99_s", "near_slowdown_p50", "near_slowdown_p99"])
    report.add_outcomes()
    waits = {}
    for label, row in ("alone", "near, alone"), ("beside", "near, with guests"), ("guest", "guests"):
        waits[label] = [write.wait_s for write in results.writes if write.label == label]
        report.add_spread(row, label, waits[label])
    p50, p99 = (quantile(waits["beside"], share) / quantile(waits["alone"], share) for share in (0.5, 0.99))
    text = f"wait {p50:.2f} times as long at p50, and {p99:.2f} at p99"
    report.add("near writers", text, near_slowdown_p50=p50, near_slowdown_p99=p99)
    report.add_costs_and_checks()
    return report
