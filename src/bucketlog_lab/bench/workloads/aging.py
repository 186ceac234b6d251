"""A store and the checkouts that follow it age through weeks of writes, snapshots and collections, in fast-forward.

One machine has many checkouts and another has one. Each hour they open, catch up, and stay open for as long as they
have work to do on their files. They may not write, so all of the upkeep falls to the writer, where it is counted.
"""

import argparse
import asyncio
import os
import random
import shutil
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

import bucketlog
from bucketlog import aio
from bucketlog_lab.bench import churn, history
from bucketlog_lab.bench.actor import ending_of
from bucketlog_lab.bench.dataset import Seed
from bucketlog_lab.bench.footprint import Footprint, disk_bytes, has_other_work, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.history import History, Written
from bucketlog_lab.bench.layout import CHECKOUTS_A_CLOUD_MACHINE, CLOUD, FAR
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link, Member
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count
from bucketlog_lab.store import READ_ONLY_CLIENT

WEEKEND_HOURS = 63
BULK_SHARE = 0.01
LOOK_S, IDLE_LOOKS = 0.01, 4
SHARED, LONE = "shared", "lone"


class Hour(msgspec.Struct, array_like=True):
    changed_bytes: int
    uploaded_bytes: int  # by its upkeep
    log_bytes: int  # of those, in merged segments
    chores: list[str]
    oldest_commit: int


class Command(msgspec.Struct):
    used: Footprint
    bytes_up: int
    bytes_down: int


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hours", type=count, default=30 * 24, help="of history (%(default)s)")
    parser.add_argument("--commits", type=count, default=history.COMMITS_AN_HOUR, help="an hour (%(default)s)")
    parser.add_argument("--checkouts", type=count, default=CHECKOUTS_A_CLOUD_MACHINE, help="on a machine (%(default)s)")
    parser.add_argument("--gets", type=count, default=100_000, help="afterwards (%(default)s)")
    parser.add_argument("--history-hours", type=count, help="that the store keeps (the product's default)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed = history.seed_in_the_past(harness, harness.args.hours)
    with tempfile.TemporaryDirectory(dir=harness.folder) as folder:
        run = _Run(harness, seed, Path(folder))
        run.age()
        run.measure_the_aged()
        run.snapshot_an_hour()


class _Run:
    """Each machine is a folder, which holds its cache and its checkouts."""

    def __init__(self, harness: BenchHarness, seed: Seed, folder: Path) -> None:
        self._harness, self._seed, self._folder, self._notes = harness, seed, folder, harness.record.notes
        self._history = History(harness, folder / "writer", harness.args.hours)
        self._followers: dict[str, list[Member]] = {SHARED: [], LONE: []}
        if hours := harness.args.history_hours:
            line = [harness.command, "-C", folder / "writer", "gc", f"--keep-history={hours}h", "--remember", "--yes"]
            run_measured(line, self._history.environ)
        for machine, checkouts in (SHARED, harness.args.checkouts), (LONE, 1):
            for number in range(checkouts):
                task, environ = (harness.url, f"{folder}/{machine}/{number}"), self._environ(machine, READ_ONLY_CLIENT)
                self._followers[machine].append(harness.fleet.spawn(_follow_hourly, task, environ))
                harness.fleet.hear(self._followers[machine][-1:], SET_UP_TIMEOUT_S)

    def age(self) -> None:
        args, notes = self._harness.args, self._notes
        notes["away_hours"] = away = min(WEEKEND_HOURS, args.hours)
        notes["hours"], notes["peak_disk"] = [], dict.fromkeys(self._followers, 0)
        for hours_left in range(args.hours, 0, -1):
            if hours_left == away:
                self._command("laptop", FAR, "join", self._harness.url)
            changed_bytes = self._history.write_commits(args.commits)
            if hours_left == (away + 1) // 2:
                changed_bytes += self._history.write_bulk(round(BULK_SHARE * self._seed.records))
            notes["hours"].append(self._pass_an_hour(changed_bytes))
            self._ask_followers("follow")
            if hours_left % 24 == 1:
                notes["disk"] = {machine: disk_bytes(self._folder / machine) for machine in self._followers}
                notes["peak_disk"] = {name: max(size, notes["disk"][name]) for name, size in notes["peak_disk"].items()}
                self._harness.say(f"days left: {hours_left // 24}; the machine has {notes['disk'][SHARED]:,} bytes")

    def measure_the_aged(self) -> None:
        harness, notes, written = self._harness, self._notes, self._history.written()
        stories = self._ask_followers("end")
        notes["cpu_s"] = {machine: [cpu_s for _, cpu_s in stories[machine]] for machine in stories}
        endings = {tuple(ending) for machine in stories.values() for ending, _ in machine}
        if len(endings) > 1 or min(endings)[0] != written.commit:
            churn.note_problem(harness, f"the store is at {written.commit}, and its followers ended at {endings}")
        harness.set_profile(timed=True)
        notes["sync"] = self._command("laptop", FAR, "sync")
        notes["join"] = self._command(SHARED, CLOUD, "join", harness.url, checkout="neighbour")
        notes["join_disk"] = disk_bytes(self._folder / SHARED) - notes["disk"][SHARED]
        notes["gets_us"] = self._time_gets(written)
        harness.set_profile(timed=False)
        for checkout in "laptop/0", f"{SHARED}/neighbour", f"{SHARED}/0", f"{LONE}/0":
            churn.check_contents(harness, self._folder / checkout, self._seed, written.checksum)
        for machine in "laptop", SHARED, LONE:
            shutil.rmtree(self._folder / machine)

    def snapshot_an_hour(self) -> None:
        harness, writer = self._harness, self._folder / "writer"
        run_measured([harness.command, "-C", writer, "snapshot"], self._history.environ)
        self._notes["hour_bytes"] = self._history.write_commits(harness.args.commits)
        harness.set_profile(timed=True)
        self._notes["snapshot"] = self._measure(writer, history.CLIENT, self._history.environ, "snapshot")
        harness.set_profile(timed=False)
        self._notes["fresh_join"] = self._command("fresh", CLOUD, "join", harness.url)
        churn.check_contents(harness, self._folder / "fresh/0", self._seed, self._history.written().checksum)

    def _pass_an_hour(self, changed_bytes: int) -> Hour:
        store, lineages = self._harness.store, f"{self._harness.url}/lineages/"
        before, old_keys = store.stats(history.CLIENT), set(store.list(lineages))
        upkeep = self._history.pass_an_hour()
        uploaded_bytes = (store.stats(history.CLIENT) - before).bytes_in()
        segments = [key for key in store.list(lineages) if "/segments/" in key and key not in old_keys]
        log_bytes = sum(len(store.read(key) or b"") for key in segments)
        return Hour(changed_bytes, uploaded_bytes, log_bytes, upkeep.chores, upkeep.oldest_commit)

    def _ask_followers(self, step: str) -> dict[str, list[Any]]:
        everyone = [member for members in self._followers.values() for member in members]
        self._harness.fleet.tell(everyone, step)
        answers = self._harness.fleet.hear(everyone, SET_UP_TIMEOUT_S)
        return {machine: [answers[member] for member in members] for machine, members in self._followers.items()}

    def _time_gets(self, written: Written) -> list[float]:
        """Keys are drawn evenly, so that no cache helps: eight in ten seeded, one written and one absent."""
        harness, rng, sample = self._harness, random.Random(self._harness.options["seed"]), list(written.sample.items())
        questions = []
        for kind in rng.choices(["seeded", "written", "absent"], [8, 1, 1], k=harness.args.gets):
            key, value = (
                rng.choice(sample) if kind == "written" else self._seed.record(rng.randrange(self._seed.records))
            )
            questions.append((f"{key}.absent", None) if kind == "absent" else (key, value))
        reader = harness.fleet.spawn(_get, f"{self._folder}/{SHARED}/0", self._environ(SHARED, READ_ONLY_CLIENT))
        harness.fleet.hear([reader], SET_UP_TIMEOUT_S)
        harness.fleet.tell([reader], questions)
        seconds, wrong = harness.fleet.hear([reader], SET_UP_TIMEOUT_S)[reader]
        if wrong:
            churn.note_problem(harness, f"{wrong:,} gets gave a wrong answer")
        return [1e6 * quantile(seconds, fraction) for fraction in (0.5, 0.99)]

    def _environ(self, machine: str, client: str) -> dict[str, str]:
        return self._harness.environ(client, self._folder / machine / "cache")

    def _command(self, machine: str, site: str, *words: str, checkout: str = "0") -> Command:
        (folder := self._folder / machine / checkout).mkdir(parents=True, exist_ok=True)
        return self._measure(folder, f"{site}.{machine}", self._environ(machine, f"{site}.{machine}"), *words)

    def _measure(self, checkout: Path, client: str, environ: dict[str, str], *words: str) -> Command:
        before = self._harness.store.stats(client)
        used = run_measured([self._harness.command, "-C", checkout, *words], environ)
        traffic = self._harness.store.stats(client) - before
        return Command(used, traffic.bytes_in(), traffic.bytes_out())


async def _follow_hourly(link: Link, task: tuple[str, str]) -> tuple[tuple[int, str], list[float]]:
    """Returns where it ended, and each hour's CPU, with that of the processes that it started."""
    url, checkout = task
    position, cpu_s = await aio.join(url, checkout), []
    while await link.ask() == "follow":
        before_s = _cpu_s()
        async with aio.open(checkout) as db:
            position, idle_looks = await db.sync(), 0
            while idle_looks < IDLE_LOOKS:
                await asyncio.sleep(LOOK_S)
                looked_at_s = time.thread_time()
                idle_looks = 0 if has_other_work() else idle_looks + 1
                before_s += time.thread_time() - looked_at_s
        cpu_s.append(_cpu_s() - before_s)
    return ending_of(position), cpu_s


def _cpu_s() -> float:
    times = os.times()
    return time.process_time() + times.children_user + times.children_system


async def _get(link: Link, checkout: str) -> tuple[list[float], int]:
    def ask(questions: list[tuple[str, Any]]) -> tuple[list[float], int]:
        seconds, wrong = [], 0
        with bucketlog.open(checkout) as db:
            db.sync()
            for key, value in questions:
                began = time.perf_counter()
                record = db.get(key)
                seconds.append(time.perf_counter() - began)
                wrong += record.value != value
        return seconds, wrong

    return await asyncio.to_thread(ask, await link.ask())


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    title = (
        f"{options['hours']:,} hours of {options['commits']:,} commits, keys drawn Zipf, and a {BULK_SHARE:.0%} bulk"
    )
    headline = ["snapshot_mb", "snapshot_bytes_a_byte", "sync_s", "times_one_disk", "times_one_fold_cpu", "get_p50_us"]
    report, hours = Report(results, title, headline), msgspec.convert(notes["hours"], list[Hour])
    snapshot, sync, join, fresh = (
        msgspec.convert(notes[n], Command) for n in ("snapshot", "sync", "join", "fresh_join")
    )

    text = f"{snapshot.bytes_up / 1e6:,.2f} MB up for {notes['hour_bytes'] / 1e6:,.2f} changed; {snapshot.used}"
    report.add("an hour's snapshot", text, snapshot_mb=snapshot.bytes_up / 1e6, snapshot_cpu_s=snapshot.used.cpu_s)
    _add_upkeep(report, hours)
    changed_bytes = sum(hour.changed_bytes for hour in hours[-notes["away_hours"] :])
    text = (
        f"{sync.bytes_down / 1e6:,.1f} MB down, {sync.bytes_down / changed_bytes:.1f} times what changed; {sync.used}"
    )
    figures = {"sync_mb": sync.bytes_down / 1e6, "sync_bytes_a_byte": sync.bytes_down / changed_bytes}
    report.add(f"a far `sync` after {notes['away_hours']} h", text, sync_s=sync.used.seconds, **figures)
    _add_machines(report)
    text = f"{join.bytes_down / 1e6:,.1f} MB down, where one alone takes {fresh.bytes_down / 1e6:,.1f}; "
    text += f"{notes['join_disk'] / 1e6:,.1f} MB more disk; {join.used}"
    figures = {"join_mb": join.bytes_down / 1e6, "join_s": join.used.seconds, "lone_join_mb": fresh.bytes_down / 1e6}
    report.add("a join beside them", text, **figures)
    p50, p99 = notes["gets_us"]
    report.add("`get` in one of them", f"p50 {p50:.1f}  p99 {p99:.1f} microseconds", get_p50_us=p50, get_p99_us=p99)
    churn.add_checks(report)
    return report


def _add_upkeep(report: Report, hours: list[Hour]) -> None:
    """Snapshots are charged with all that upkeep uploads but merged segments, so with its swaps of `head` too."""

    def snapshot_bytes_a_byte(span: list[Hour]) -> float:
        return sum(hour.uploaded_bytes - hour.log_bytes for hour in span) / sum(hour.changed_bytes for hour in span)

    chores = {name: sum(name in hour.chores for hour in hours) for name in ("merge", "snapshot", "collect")}
    changed_bytes, ratio = sum(hour.changed_bytes for hour in hours), snapshot_bytes_a_byte(hours)
    text = "{merge:,} merges, {snapshot:,} snapshots and {collect:,} collections".format(**chores)
    report.add("upkeep", f"{text}, for {changed_bytes / 1e6:,.1f} MB changed", chores=chores)
    merged = sum(hour.log_bytes for hour in hours) / changed_bytes
    text = f"{ratio:,.1f} of snapshots, and {merged:,.1f} of merged log"
    report.add("  bytes up for each", text, snapshot_bytes_a_byte=ratio, merged_bytes_a_byte=merged)
    early = [hour for hour in hours if hour.oldest_commit == hours[0].oldest_commit]
    text = (
        f"{snapshot_bytes_a_byte(early):,.1f} of snapshots, in the {len(early):,} hours before any history was dropped"
    )
    report.add("  early on", text, early_snapshot_bytes_a_byte=snapshot_bytes_a_byte(early), early_hours=len(early))


def _add_machines(report: Report) -> None:
    """What a checkout spends above its median hour is taken for folding: the API does not tell them apart."""
    notes, machines = report.results.lead.notes, (SHARED, LONE)
    total_s = {name: sum(map(sum, notes["cpu_s"][name])) for name in machines}
    usual_s = {name: sum(median(hours) * len(hours) for hours in notes["cpu_s"][name]) for name in machines}
    rows = {
        "disk": ("disk", "MB", {name: notes["disk"][name] / 1e6 for name in machines}),
        "peak_disk": ("the fullest day's", "MB", {name: notes["peak_disk"][name] / 1e6 for name in machines}),
        "cpu": ("CPU", "s", total_s),
        "fold_cpu": ("above median hours", "s", {name: max(0.0, total_s[name] - usual_s[name]) for name in machines}),
    }
    report.add("the machine", f"{report.results.options['checkouts']} checkouts, against one on a machine of its own")
    for figure, (label, unit, amounts) in rows.items():
        times = amounts[SHARED] / amounts[LONE] if amounts[LONE] else float("nan")
        figures = {f"{name}_{figure}_{unit.lower()}": amounts[name] for name in machines}
        text = f"{amounts[SHARED]:,.1f} {unit} against {amounts[LONE]:,.1f}: {times:.1f} times"
        report.add(f"  {label}", text, **figures, **{f"times_one_{figure}": times})
