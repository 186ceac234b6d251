"""One checkout takes a lease again as soon as it has released it, while others wait for the same lease."""

import argparse
import asyncio
import math
from contextlib import suppress

from bucketlog import LeaseLost, OutcomeUnknown, Unavailable
from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet.harness import count

WAITERS_REST_S = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=60)
    parser.add_argument("--waiters", type=count, default=1, help="processes (%(default)s)")


async def take_a_turn(actor: Actor) -> None:
    """The write is sent with no precondition, but the model holds it to one: only the lease can have kept it."""
    key, turn = actor.key(1), [actor.now(), math.inf]
    actor.trace.notes.setdefault("turns", []).append(turn)
    with suppress(LeaseLost, OutcomeUnknown, Unavailable):
        async with actor.db.lease(key, wait=None) as lease:
            turn[1] = actor.now()
            if read := await actor.read(key):
                with actor.writing(Write(actor.index, 0.0, {key: actor.value()}, {key: read.version})) as write:
                    write.commit = (await lease.commit(put=write.put)).commit
    if actor.index:
        await asyncio.sleep(actor.random.uniform(0, 2 * WAITERS_REST_S))


async def act(actor: Actor) -> None:
    await closed_loop.repeat(actor, lambda: take_a_turn(actor))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.waiters + 1, act)


def report(results: Results) -> Report:
    title = "{waiters} waiting for a lease that its holder takes again at once, for {seconds} s"
    report = Report(results, title.format(**results.options), ["granted_p99_s", "most_passed_over"])
    report.add_outcomes()
    relocks = [turn for trace in results.traces if not trace.member for turn in trace.notes.get("turns", [])]
    waits = [turn for trace in results.traces if trace.member for turn in trace.notes.get("turns", [])]
    report.add_spread("a waiter's wait", "granted", [granted - asked for asked, granted in waits])
    passes = [sum(asked < later and sooner < granted for later, sooner in relocks) for asked, granted in waits]
    most = max(passes, default=0)
    report.add("passed over", f"median {quantile(passes, 0.5)} times, most {most}", most_passed_over=most)
    report.add_costs_and_checks()
    return report
