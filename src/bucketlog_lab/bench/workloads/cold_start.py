"""A new process on an empty disk does one thing, in a store that has been taking writes. It is timed to its exit."""

import argparse
import json
import random
import tempfile
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

from bucketlog import aio
from bucketlog_lab.bench import churn, cold_client, history
from bucketlog_lab.bench.dataset import Seed, run_key
from bucketlog_lab.bench.floors.cold_start import cold_start_s
from bucketlog_lab.bench.floors.setting import PYTHON_START_S, Setting
from bucketlog_lab.bench.footprint import run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.history import History
from bucketlog_lab.bench.layout import CLOUD, FAR
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import count

SITES = CLOUD, FAR
CASES = {  # with the writes that each must make in a row
    "read": ("join and read a record", 0),
    "write": ("join and save a write", 1),
    "commands": ("`join`, then `put`", 1),
    "job": ("join and run a waiting job", 2),
}


class Taken(msgspec.Struct, array_like=True):
    seconds: float
    cpu_s: float
    requests: int
    bytes_down: int


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--repeats", type=count, default=5, help="of each, after one to warm up (%(default)s)")
    parser.add_argument("--only", choices=CASES, nargs="+", default=list(CASES), help="leave the others out")
    parser.add_argument("--hours", type=count, default=24, help="of writes since the store was seeded (%(default)s)")
    parser.add_argument("--commits", type=count, default=history.COMMITS_AN_HOUR, help="an hour (%(default)s)")
    parser.add_argument("--ended-jobs", type=count, help="in the ledger, written as by `ledger` (none)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    args, notes, seed = harness.args, harness.record.notes, history.seed_in_the_past(harness, harness.args.hours)
    with tempfile.TemporaryDirectory(dir=harness.folder) as folder:
        writer = Path(folder, "writer")
        past = History(harness, writer, args.hours)
        if args.ended_jobs:
            from bucketlog_lab.bench.workloads.ledger import fill_ledger  # which is not written on the public API

            harness.call(fill_ledger, (str(writer), args.ended_jobs))
        harness.say(f"making {args.hours} hours of history")
        for _ in range(args.hours):
            past.write_commits(args.commits)
            past.pass_an_hour()
        harness.say("starting cold")
        starts = _Starts(harness, seed, writer)
        for case in args.only:
            harness.set_profile(timed=False)
            starts.take(case, CLOUD)  # which compiles the modules that it needs
            harness.set_profile(timed=True)
            notes[case] = {site: [starts.take(case, site) for _ in range(args.repeats)] for site in SITES}
        harness.set_profile(timed=False)
        written = past.written().checksum
        for key, value in starts.saved.items():
            written.add(key, value)
        churn.check_contents(harness, writer, seed, written)


class _Starts:
    def __init__(self, harness: BenchHarness, seed: Seed, writer: Path) -> None:
        self.saved: dict[str, str] = {}  # the records that the store must end with
        self._harness, self._seed, self._writer = harness, seed, writer
        self._random = random.Random(harness.options["seed"])

    def take(self, case: str, site: str) -> Taken:
        harness, client = self._harness, f"{site}.cold"
        if case == "read":
            key, expected = self._seed.record(self._random.randrange(self._seed.records))
        else:
            key = run_key(f"cold.{harness.run}", len(self.saved))
            self.saved[key] = self._random.randbytes(8).hex()
        value = self.saved.get(key, "")
        if case == "job":
            harness.call(_submit, (str(self._writer), key, value))
        with tempfile.TemporaryDirectory(dir=harness.folder) as disk:
            (checkout := Path(disk, "checkout")).mkdir()
            environ = harness.environ(client, Path(disk, "cache")) | harness.keeping_bytecode()
            lines: list[list[Any]] = [
                [harness.args.python, "-P", cold_client.__file__, case, harness.url, checkout, key, value]
            ]
            if case == "commands":
                lines = [
                    [harness.command, "-C", checkout, *words]
                    for words in (_join(harness.url), ["put", key, json.dumps(value)])
                ]
            before = harness.store.stats(client)
            used = [run_measured(line, environ) for line in lines]
            traffic = harness.store.stats(client) - before
        if case == "read" and json.loads(used[0].output) != expected:
            churn.note_problem(harness, f"the first read of {key} gave {used[0].output!r}")
        seconds, cpu_s = sum(each.seconds for each in used), sum(each.cpu_s for each in used)
        return Taken(seconds, cpu_s, traffic.requests(), traffic.bytes_out())


def _join(url: str) -> list[str]:
    """As `cold_client.join`, for the command."""
    return ["join", url]


async def _submit(_: Link, task: tuple[str, str, str]) -> None:
    checkout, name, value = task
    async with aio.open(checkout, follow=False) as db:
        await db.jobs.submit(name, args=value)


def report(results: Results) -> Report:
    options, setting = results.options, Setting.of(results)
    title = f"new processes on empty disks, after {options['hours']} hours of writes"
    title += f", with {options['ended_jobs'] or 0:,} ended jobs; the median of {options['repeats']}"
    report = Report(results, title, [f"{site}_{case}_s" for case in options["only"] for site in SITES])
    for case in options["only"]:
        label, writes = CASES[case]
        for site, taken in msgspec.convert(results.lead.notes[case], dict[str, list[Taken]]).items():
            seconds, cpu_s, requests, size = map(median, zip(*map(msgspec.structs.astuple, taken), strict=True))
            name, most_s = f"{site}_{case}", max(each.seconds for each in taken)
            text = f"{seconds:.3f} s (most {most_s:.3f}), {cpu_s:.2f} s of CPU, "
            text += f"{requests:.0f} requests, {size / 1e6:,.2f} MB down"
            figures = {"s": seconds, "max_s": most_s, "cpu_s": cpu_s, "requests": requests, "mb": size / 1e6}
            report.add(f"{label}, {site}", text, **{f"{name}_{unit}": figure for unit, figure in figures.items()})
            if setting:
                floor_s = PYTHON_START_S + cold_start_s(setting, site, writes)
                report.add_floor(f"{name}_s", floor_s, "modelled floor {:.3f} s")
    churn.add_checks(report)
    return report
