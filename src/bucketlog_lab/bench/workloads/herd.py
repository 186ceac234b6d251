"""Closed checkouts miss a burst, then all open at the same moment."""

import argparse
import asyncio
import math

from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.bench.workloads.burst import save
from bucketlog_lab.fleet.harness import count

WRITERS = 8
TASKS_A_WRITER = 32  # so that rounds are about as large as a burst's


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=800, help="that are behind (%(default)s)")
    parser.add_argument("--commits", type=count, default=5000, help="that they have missed (%(default)s)")


async def prepare(actor: Actor) -> None:
    if actor.index < WRITERS:
        await actor.open(follow=False)
        share = range(actor.index, actor.options["commits"], WRITERS)
        await asyncio.gather(*(save(actor, len(share[task::TASKS_A_WRITER])) for task in range(TASKS_A_WRITER)))
        await actor.close()


async def act(actor: Actor) -> None:
    if actor.index >= WRITERS:
        await actor.open(follow=False)
        actor.trace.notes |= {"current_s": actor.now() - actor.start, "commit": actor.db.position.commit}
        await actor.read(actor.key(dataset.zipf_rank(actor.random)))
        await actor.close()


def measure(harness: BenchHarness) -> None:
    def requests() -> list[int]:
        return [
            harness.store.stats(harness.client(member)).requests() for member in harness.members if member >= WRITERS
        ]

    counts: list[list[int]] = []
    layout = Layout.reference(harness.args.checkouts)
    layout.sizes[CLOUD] += WRITERS
    scenario = Scenario(
        layout=layout,
        prepare=prepare,
        act=act,
        before=lambda: counts.append(requests()),
        after=lambda: counts.append(requests()),
        give_up_s=120,
    )
    run_trial(harness, scenario)
    harness.record.notes["requests"] = [after - before for before, after in zip(*counts, strict=True)]


def report(results: Results) -> Report:
    options = results.options
    title = f"{options['checkouts']:,} checkouts catch up on {options['commits']:,} commits, timed from opening"
    report = Report(results, title, ["most_requests", "current_max_s"])
    herd = [trace for trace in results.traces if trace.member >= WRITERS]
    for row, prefix, own in report.by_site("current after", herd):
        report.add_spread(row, f"{prefix}current", [trace.notes.get("current_s", math.inf) for trace in own])
    requests = [number for host in results.hosts for number in host.notes["requests"]]
    report.add("requests each", f"median {quantile(requests, 0.5)}, most {max(requests)}", most_requests=max(requests))
    last_commit = max(write.commit for write in results.writes)
    if behind := sum(trace.notes.get("commit", last_commit) < last_commit for trace in herd):
        report.problems.append(f"{behind} checkouts were still short of commit {last_commit} after syncing")
    report.add_costs_and_checks()
    return report
