"""Shared by the workloads whose writers each commit as fast as they can for a fixed time."""

import argparse
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from bucketlog_lab.bench.actor import Actor, open_and_follow
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Outcome, Write
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.bench.trial import Scenario, Step, run_trial
from bucketlog_lab.fleet.harness import count

FINISH_S = 60.0  # for the commits under way when the time is up
SLICE_S = 5


def add_arguments(parser: argparse.ArgumentParser, *, seconds: int, writers: int | None = None) -> None:
    parser.add_argument("--seconds", type=count, default=seconds, help="(%(default)s)")
    if writers:
        parser.add_argument("--writers", type=count, default=writers, help="processes (%(default)s)")


async def repeat(actor: Actor, step: Callable[[], Awaitable[object]]) -> None:
    while actor.now() < actor.start + actor.options["seconds"]:
        await step()


async def commit_typically(actor: Actor) -> None:
    await repeat(actor, actor.commit_typical)


async def commit_blindly(actor: Actor) -> None:
    """With no preconditions, like the peers."""
    await repeat(actor, lambda: actor.commit(actor.three_records()))


def run(harness: BenchHarness, checkouts: int, act: Step, prepare: Step = open_and_follow) -> None:
    give_up_s = harness.args.seconds + FINISH_S
    run_trial(harness, Scenario(layout=Layout.reference(checkouts), act=act, prepare=prepare, give_up_s=give_up_s))


def add_rate(report: Report, writers: Sequence[int], writes: list[Write] | None = None) -> None:
    """Counts the commits saved inside the time, of `writes` or of all. The waits also cover those that ended later."""
    results = report.results
    seconds, writes = results.options["seconds"], results.writes if writes is None else writes

    def is_in_time(write: Write) -> bool:
        return write.outcome is Outcome.SAVED and write.returned <= results.lead.start + seconds

    in_time = list(filter(is_in_time, writes))
    report.add_outcomes()
    for row, prefix, own in report.by_site("rate", writes):
        rate = sum(map(is_in_time, own)) / seconds
        report.add(row, f"{rate:,.1f} commits a second", **{f"{prefix}commits_per_s": rate})
    if seconds >= 2 * SLICE_S:  # a mean hides a stall
        for row, prefix, own in report.by_site(f"each {SLICE_S} s", in_time):
            by_slice = Counter((write.returned - results.lead.start) // SLICE_S for write in own)
            rates = [round(by_slice[number] / SLICE_S) for number in range(seconds // SLICE_S)]
            figures = {f"{prefix}rates": rates, f"{prefix}least_rate": min(rates)}
            report.add(row, " ".join(f"{rate:,}" for rate in rates), **figures)
    report.add_waits(writes)
    if len(writers) > 1:
        by_writer = Counter(write.member for write in in_time)
        shares = [by_writer[writer] for writer in writers]
        text = f"commits a writer: least {min(shares):,}, median {quantile(shares, 0.5):,}, most {max(shares):,}"
        report.add("fairness", text, starved=shares.count(0), least=min(shares), most=max(shares))
