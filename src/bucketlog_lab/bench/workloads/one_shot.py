"""A burst in which every commit is a new `bucketlog put` process, so no combiner outlives its own write for long."""

import argparse
import asyncio
import sysconfig
from asyncio.subprocess import PIPE
from collections.abc import Sequence

import msgspec

import bucketlog
from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.bench.workloads.burst import START_SPREAD_S, shares
from bucketlog_lab.fleet.harness import count

COMMAND = f"{sysconfig.get_path('scripts')}/bucketlog"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--writers", type=count, default=200, help="checkouts that run commands (%(default)s)")
    parser.add_argument("--commits", type=count, default=1000, help="in all (%(default)s)")
    parser.add_argument("--give-up-s", type=float, default=300, help="stop and report what was saved (%(default)s)")


async def put(actor: Actor, program: Sequence[str] = (COMMAND,), label: str = "") -> None:
    """The program takes the arguments of `bucketlog`, and answers as it does."""
    key, value = actor.key(dataset.zipf_rank(actor.random)), actor.value()
    arguments = "-C", actor.checkout, "put", key, msgspec.json.encode(value), "--json"
    with actor.writing(Write(actor.index, 0.0, {key: value}, label=label)) as write:
        command = await asyncio.create_subprocess_exec(*program, *arguments, stdout=PIPE, stderr=PIPE)
        try:
            output, complaint = await command.communicate()
        except asyncio.CancelledError:
            command.kill()
            raise
        if command.returncode == bucketlog.Unavailable.exit_code:
            raise bucketlog.Unavailable(complaint.decode())
        if command.returncode == bucketlog.OutcomeUnknown.exit_code:
            raise bucketlog.OutcomeUnknown(complaint.decode(), "")
        if command.returncode:
            raise RuntimeError(f"`bucketlog put` exited with {command.returncode}: {complaint.decode()}")
        write.commit = msgspec.json.decode(output)["commit"]


async def stay_closed(_: Actor) -> None:
    """Nothing holds the checkout open between commands."""


async def act(actor: Actor) -> None:
    await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
    for _ in range(shares(range(actor.options["writers"]), actor.options["commits"])[actor.index]):
        await put(actor)


def measure(harness: BenchHarness) -> None:
    run_trial(
        harness,
        Scenario(
            layout=Layout.reference(harness.args.writers),
            prepare=stay_closed,
            act=act,
            give_up_s=harness.args.give_up_s,
        ),
    )


def report(results: Results) -> Report:
    options = results.options
    title = f"{options['writers']:,} checkouts run {options['commits']:,} commands, timed from start to exit"
    report = Report(results, title, ["saved", "saved_p99_s", "all_saved_s"])
    report.add_outcomes()
    last = report.add_all_saved(shares(range(options["writers"]), options["commits"]))
    report.add_waits(results.writes)
    report.add_costs_and_checks(busy_until=last)
    return report
