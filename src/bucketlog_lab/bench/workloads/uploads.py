"""All that a writer and its upkeep upload for each byte changed, beside SlateDB on the same records and commits."""

import argparse
import asyncio
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec import json

from bucketlog_lab.bench import churn, history
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import cold_stores
from bucketlog_lab.bench.peers.systems import Slate
from bucketlog_lab.bench.records import Changes, Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count

OURS, PEER = "bucketlog", "slatedb"
PHASES = {"batched": f"{history.TASKS} commits at a time", "single": "one commit at a time"}
COMPACTOR_IDLE_S = 15.0  # three times the interval at which SlateDB's looks for work


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hours", type=count, default=14 * 24, help="of history (%(default)s)")
    parser.add_argument("--commits", type=count, default=history.COMMITS_AN_HOUR, help="an hour (%(default)s)")
    parser.add_argument("--single-commits", type=count, default=1000, help="one at a time, afterwards (%(default)s)")
    parser.add_argument("--alone", action="store_true", help="skip SlateDB")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    args, notes = harness.args, harness.record.notes
    if not (args.alone or harness.members_have(PEER)):
        raise FleetError("SlateDB is not installed. Run pip install 'bucketlog[peers]', or give --alone.")
    phases = {"batched": (args.hours, args.commits, history.TASKS), "single": (1, args.single_commits, 1)}
    if not args.alone:  # first, since it cannot sign requests for a store whose clock is in the past
        notes[PEER] = _measure_slatedb(harness, phases)
    seed = history.seed_in_the_past(harness, args.hours + 1)
    with tempfile.TemporaryDirectory(dir=harness.folder) as folder:
        past = history.History(harness, writer := Path(folder, "writer"), args.hours + 1)
        notes[OURS], notes["changed"] = {}, dict.fromkeys(phases, 0)
        for phase, (hours, commits, tasks) in phases.items():
            harness.store.reset_stats()
            for _ in range(hours):
                notes["changed"][phase] += past.write_commits(commits, tasks)
                past.pass_an_hour()
            notes[OURS][phase] = harness.store.stats(history.CLIENT).bytes_in("PUT")
        churn.check_contents(harness, writer, seed, past.written().checksum)


def _measure_slatedb(harness: BenchHarness, phases: dict[str, tuple[int, int, int]]) -> dict[str, int]:
    def bytes_once_idle() -> int:
        last = -1
        while last != (last := harness.store.stats(PEER).bytes_in("PUT")):
            time.sleep(COMPACTOR_IDLE_S)
        return last

    url, uploaded = f"{harness.url}-lab/peers/{PEER}", {}
    harness.seed()
    harness.join([0])
    harness.call(cold_stores.create, (PEER, url, str(harness.checkout(0))))
    members = [
        harness.fleet.spawn(_write_slatedb, (url, harness.run, harness.args.large_records), harness.environ(PEER))
    ]
    harness.fleet.hear(members, SET_UP_TIMEOUT_S)
    before = bytes_once_idle()
    for phase, plan in phases.items():
        harness.say(f"SlateDB: {PHASES[phase]}")
        harness.fleet.tell(members, plan)
        harness.fleet.hear(members, SET_UP_TIMEOUT_S)
        uploaded[phase] = bytes_once_idle() - before
        before += uploaded[phase]
    harness.fleet.tell(members, None)
    harness.fleet.hear(members, SET_UP_TIMEOUT_S)
    return uploaded


async def _write_slatedb(link: Link, task: tuple[str, str, bool]) -> None:
    url, run, large = task
    db, drawn = Slate(), history.Commits(run, large)

    async def lane(waiting: Iterator[Changes]) -> None:
        for records in waiting:
            await db.commit({key: json.encode(value) for key, value in records.items()})

    await db.open(url, create=False)
    while plan := await link.ask():
        hours, commits, tasks = plan
        for _ in range(hours):
            waiting = iter(drawn.typical(commits))
            await asyncio.gather(*(lane(waiting) for _ in range(tasks)))


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    title = f"bytes up for each changed, over {options['hours']:,} hours of {options['commits']:,} commits"
    systems = [system for system in (OURS, PEER) if system in notes]
    report = Report(results, title, [f"{system}_{phase}" for phase in PHASES for system in systems])
    for phase, label in PHASES.items():
        report.add(label, f"{notes['changed'][phase] / 1e6:,.2f} MB changed")
        for system in systems:
            times = notes[system][phase] / notes["changed"][phase]
            text = f"{notes[system][phase] / 1e6:,.2f} MB up: {times:,.1f} times"
            report.add(f"  {system}", text, **{f"{system}_{phase}": times})
    churn.add_checks(report)
    return report
