"""One process asks for a great many leases at once, holds them all together, and then writes under each."""

import argparse
import asyncio
import math
from collections import Counter
from contextlib import suppress

from bucketlog import LeaseLost, OutcomeUnknown, Unavailable
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count

GIVE_UP_S = 600.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--leases", type=count, default=10_000, help="(%(default)s)")
    parser.add_argument("--ttl", type=float, default=30.0, help="(%(default)s)")
    parser.add_argument("--hold-s", type=float, default=45.0, help="once all have been answered (%(default)s)")


async def act(actor: Actor) -> None:
    ranks, notes, time_is_up = range(actor.options["leases"]), actor.trace.notes, asyncio.Event()
    granted: dict[str, int] = {}
    fates: dict[int, str] = {}
    notes |= {"granted": granted, "fates": fates}

    async def hold(rank: int) -> None:
        try:
            async with actor.db.lease(key := actor.key(rank), ttl=actor.options["ttl"]) as lease:
                granted[key], fates[rank] = lease.generation, "unfinished"
                await time_is_up.wait()
                with actor.writing(Write(actor.index, 0.0, {key: actor.value()})) as write:
                    write.commit = (await lease.commit(put=write.put)).commit
            fates[rank] = "kept" if write.commit else "unwritten"
        except (Unavailable, OutcomeUnknown, LeaseLost):
            fates[rank] = "lost" if key in granted else "refused"

    async with asyncio.TaskGroup() as tasks:
        for rank in ranks:
            tasks.create_task(hold(rank))
        while len(fates) < len(ranks):
            await asyncio.sleep(0.05)
        notes["answered_s"] = actor.now() - actor.start
        await asyncio.sleep(actor.options["hold_s"])
        with suppress(Unavailable):
            notes["listed"] = {lease.name: lease.generation for lease in await actor.db.leases()}
        time_is_up.set()


def measure(harness: BenchHarness) -> None:
    scenario = Scenario(layout=Layout.reference(1), act=act, give_up_s=GIVE_UP_S + harness.args.hold_s)
    run_trial(harness, scenario)


def report(results: Results) -> Report:
    title = "one process holds {leases:,} leases with a TTL of {ttl:g} s for {hold_s:g} s".format(**results.options)
    report = Report(results, title, ["kept", "answered_s", "member_peak_mb"])
    notes = results.traces[0].notes
    fates, answered_s = Counter(notes["fates"].values()), notes.get("answered_s", math.inf)
    text = ", ".join(f"{number:,} {fate}" for fate, number in fates.most_common())
    report.add("leases", f"{text}; answered in {answered_s:.1f} s", kept=fates["kept"], answered_s=answered_s)
    report.add_outcomes()
    report.add_waits(results.writes)
    # The list was taken before the writes, so it must hold the grant of each write that was saved.
    for key in (key for write in results.saved for key in write.put if "listed" in notes):
        if notes["listed"].get(key) != notes["granted"][key]:
            report.problems.append(f"a write was saved under the lease {key}, whose grant had ended")
    report.add_costs_and_checks()
    return report
