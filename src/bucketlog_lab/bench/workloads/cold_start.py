"""A new process on an empty disk does one thing, in a store that has been taking writes. It is timed to its exit."""

import argparse
import asyncio
import itertools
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
from bucketlog_lab.bench.peers import cold_client as peers_client
from bucketlog_lab.bench.peers import cold_stores
from bucketlog_lab.bench.peers.race import PEERS
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count

SITES = CLOUD, FAR
ON_DEMAND = "on demand"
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
    parser.add_argument("--beside", choices=["full", *cold_stores.CASES], nargs="+", default=[], help="to run in turn")
    parser.add_argument("--rate", type=float, default=0, help="of another checkout's commits a second meanwhile (0)")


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
        past.write_commits(max(1, args.commits // 4))  # since the last upkeep
        starts = _Starts(harness, seed, writer)
        other = harness.fleet.spawn(_keep_committing, (str(writer), args.rate), past.environ)
        harness.fleet.hear([other], SET_UP_TIMEOUT_S)
        harness.say("starting cold")
        for case in args.only:
            notes[case] = starts.take_in_turn(case)
        harness.set_profile(timed=False)
        harness.fleet.tell([other], None)
        harness.fleet.hear([other], SET_UP_TIMEOUT_S)
        written = past.written().checksum
        for key, value in starts.saved.items():
            written.add(key, value)
        churn.check_contents(harness, writer, seed, written)


class _Starts:
    def __init__(self, harness: BenchHarness, seed: Seed, writer: Path) -> None:
        self.saved: dict[str, str] = {}  # the records that the store must end with
        self._harness, self._seed, self._writer = harness, seed, writer
        self._random = random.Random(harness.options["seed"])
        self._systems = [ON_DEMAND]
        for system in harness.args.beside:
            if system in PEERS:
                if not harness.members_have(PEERS[system].package):
                    raise FleetError(f"{system} is not installed. Run pip install 'bucketlog[peers]'.")
                harness.call(cold_stores.create, (system, self._url_of(system), str(writer)))
            self._systems.append(system)

    def take_in_turn(self, case: str) -> dict[str, dict[str, list[Taken]]]:
        """By site and system."""
        systems = [system for system in self._systems if case in cold_stores.CASES.get(system, CASES)]
        self._harness.set_profile(timed=False)
        for system in systems:
            self._take(system, case, CLOUD)  # which compiles the modules that it needs
        self._harness.set_profile(timed=True)
        taken = {site: {system: list[Taken]() for system in systems} for site in SITES}
        for site, _, system in itertools.product(SITES, range(self._harness.args.repeats), systems):
            taken[site][system].append(self._take(system, case, site))
        return taken

    def _url_of(self, peer: str) -> str:
        return f"{self._harness.url}-lab/peers/{peer}"

    def _lines(self, system: str, case: str, key: str, value: str, checkout: Path) -> list[list[Any]]:
        harness, options = self._harness, ["--on-demand"] * (system == ON_DEMAND)
        if system in PEERS:
            return [[harness.args.python, "-m", peers_client.__name__, system, case, self._url_of(system), key, value]]
        if case == "commands":
            commands = ["join", harness.url, *options], ["put", key, json.dumps(value)]
            return [[harness.command, "-C", checkout, *words] for words in commands]
        return [[harness.args.python, "-P", cold_client.__file__, case, harness.url, key, value, checkout, *options]]

    def _take(self, system: str, case: str, site: str) -> Taken:
        harness, client, value = self._harness, f"{site}.cold", self._random.randbytes(8).hex()
        if case == "read":
            key, expected = self._seed.record(self._random.randrange(self._seed.records))
        else:
            key = run_key(f"cold.{harness.run}", len(self.saved))
            self.saved |= {} if system in PEERS else {key: value}
        if case == "job":
            harness.call(_submit, (str(self._writer), key, value))
        with tempfile.TemporaryDirectory(dir=harness.folder) as disk:
            (checkout := Path(disk, "checkout")).mkdir()
            environ = harness.environ(client, Path(disk, "cache")) | harness.keeping_bytecode()
            before = harness.store.stats(client)
            used = [run_measured(line, environ) for line in self._lines(system, case, key, value, checkout)]
            traffic = harness.store.stats(client) - before
        if case == "read" and json.loads(used[0].output) != expected:
            churn.note_problem(harness, f"the first read of {key} gave {used[0].output!r}")
        seconds, cpu_s = sum(each.seconds for each in used), sum(each.cpu_s for each in used)
        return Taken(seconds, cpu_s, traffic.requests(), traffic.bytes_out())


async def _keep_committing(link: Link, task: tuple[str, float]) -> None:
    """It deletes an absent key, so the store's records stay as they are."""
    (checkout, rate), rng = task, random.Random(0)
    async with aio.open(checkout, follow=rate > 0) as db:
        told = asyncio.ensure_future(link.ask())
        while not (await asyncio.wait([told], timeout=rng.expovariate(rate) if rate else None))[0]:
            await db.commit(delete=["absent"])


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
        for site, by_system in msgspec.convert(results.lead.notes[case], dict[str, dict[str, list[Taken]]]).items():
            _add_row(report, f"{label}, {site}", name := f"{site}_{case}", by_system.pop(ON_DEMAND))
            if setting:
                floor_s = PYTHON_START_S + cold_start_s(setting, site, writes)
                report.add_floor(f"{name}_s", floor_s, "modelled floor {:.3f} s")
            for system, taken in by_system.items():
                _add_row(report, f"  {system}", f"{system}_{name}", taken)
    churn.add_checks(report)
    return report


def _add_row(report: Report, label: str, name: str, taken: list[Taken]) -> None:
    seconds, cpu_s, requests, size = map(median, zip(*map(msgspec.structs.astuple, taken), strict=True))
    most_s = max(each.seconds for each in taken)
    text = f"{seconds:.3f} s (most {most_s:.3f}), {cpu_s:.2f} s of CPU, "
    text += f"{requests:.0f} requests, {size / 1e6:,.2f} MB down"
    figures = {"s": seconds, "max_s": most_s, "cpu_s": cpu_s, "requests": requests, "mb": size / 1e6}
    report.add(label, text, **{f"{name}_{unit}": figure for unit, figure in figures.items()})
