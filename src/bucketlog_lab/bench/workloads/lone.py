"""One writer with the log to itself."""

import argparse
import asyncio

from bucketlog import aio
from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor, open_and_follow, stay_closed
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import race
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=20)
    parser.add_argument("--gap-s", type=float, default=0.0, help="rest between bucketlog's commits (%(default)s)")
    parser.add_argument(
        "--reopen", action="store_true", help="open and close the checkout for each commit, and time all"
    )
    race.add_arguments(parser, "plain")


async def open_and_commit(actor: Actor) -> None:
    with actor.writing(Write(actor.index, 0.0, actor.three_records())) as write:
        async with aio.open(actor.checkout) as db:
            write.commit = (await db.commit(put=write.put)).commit


async def act(actor: Actor) -> None:
    async def commit_and_rest() -> None:
        await (open_and_commit(actor) if actor.options["reopen"] else actor.commit(actor.three_records()))
        await asyncio.sleep(actor.options["gap_s"])

    await closed_loop.repeat(actor, commit_and_rest)


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, 1, act, prepare=stay_closed if harness.args.reopen else open_and_follow)
    race.run(harness, 1)


def report(results: Results) -> Report:
    report = Report(results, f"one writer for {results.options['seconds']} s", ["requests_a_commit", "saved_p50_s"])
    closed_loop.add_rate(report, [0])
    if setting := Setting.of(results):
        report.add_floor("saved_p50_s", setting.profile.write.p50_s, "floor of the p50 {:.3f} s, one PUT")
    marks = results.lead.marks
    requests = marks["acted"].since(marks["start"]).requests() / max(1, len(results.saved))
    report.add("cost", f"{requests:.2f} requests a commit, polls and upkeep included", requests_a_commit=requests)
    race.add_rows(report, 1)
    report.add_costs_and_checks()
    return report
