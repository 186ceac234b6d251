"""A large store goes through each of its heavy chores, while others commit, follow and start cold.

One machine does the chores, as commands. The follower has a machine of its own and may not write, and the writers
are on demand and do not follow, so nobody else does a chore early.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import shutil
import tempfile
import time
from bisect import bisect_left
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import msgspec

from bucketlog import aio
from bucketlog_lab.bench import churn, cold_client
from bucketlog_lab.bench.churn import Churn
from bucketlog_lab.bench.dataset import Checksum, Seed, run_key, written_value
from bucketlog_lab.bench.footprint import Footprint, disk_bytes, has_other_work, kilobytes, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count
from bucketlog_lab.store import READ_ONLY_CLIENT

LEAST_KEEP_S = 10
LOOK_S, IDLE_LOOKS = 0.01, 100
CHORES, FOLLOWER = "chores", "follower"


class Phase(msgspec.Struct):
    name: str
    began: float
    ended: float = 0.0
    used: Footprint | None = None
    bytes_up: int = 0


class Saved(msgspec.Struct, array_like=True):
    called: float
    returned: float
    commit: int


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--expiring", default="tests/p00", help="a prefix (%(default)s, which has a record in 320)")
    parser.add_argument("--changes", type=count, default=200_000, help="before the snapshot (%(default)s)")
    parser.add_argument("--writers", type=count, default=4, help="processes (%(default)s)")
    parser.add_argument("--gap-s", type=float, default=0.5, help="a writer's mean rest (%(default)s)")
    parser.add_argument("--seconds", type=count, default=15, help="of calm, first and last (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed = harness.seed()
    with tempfile.TemporaryDirectory(dir=harness.folder) as folder:
        _Life(harness, seed, Path(folder)).live()


class _Life:
    def __init__(self, harness: BenchHarness, seed: Seed, folder: Path) -> None:
        self._harness, self._seed, self._folder, self._notes = harness, seed, folder, harness.record.notes
        self._notes |= {"phases": [], "cold": [], "disk": {CHORES: 0, FOLLOWER: 0}, "saved": []}

    def live(self) -> None:
        harness, fleet, args, notes = self._harness, self._harness.fleet, self._harness.args, self._notes
        harness.set_profile(timed=True)
        notes["join"] = self._command(FOLLOWER, "join", harness.url)
        self._command(CHORES, "join", harness.url)
        notes["joined_bytes"] = disk_bytes(self._folder / FOLLOWER)
        follower = fleet.spawn(_follow, str(self._checkout(FOLLOWER)), self._environ(FOLLOWER))
        writers = [
            fleet.spawn(
                _write,
                (harness.url, str(self._checkout(f"writer-{n}")), harness.run, n, args.gap_s, args.large_records),
                self._environ(f"writer-{n}"),
            )
            for n in range(args.writers)
        ]
        fleet.hear([follower, *writers], SET_UP_TIMEOUT_S)
        fleet.tell([follower, *writers])
        fleet.hear([follower, *writers], SET_UP_TIMEOUT_S)
        with self._beside_cold_starts():
            written, expired = self._do_the_chores()
        fleet.tell(writers)
        for checksum, saved in fleet.hear(writers, SET_UP_TIMEOUT_S).values():
            written.merge(Checksum(*checksum))
            notes["saved"] += saved
        fleet.tell([follower], max(commit for *_, commit in notes["saved"]))
        notes["shown"], notes["follower_mb"] = fleet.hear([follower], SET_UP_TIMEOUT_S)[follower]
        harness.set_profile(timed=False)
        shutil.rmtree(self._folder / CHORES)
        self._command("fresh", "join", harness.url)
        left = Checksum(self._seed.records - expired.count, (self._seed.everything.total - expired.total) % (1 << 64))
        for machine in FOLLOWER, "fresh":
            seed = msgspec.structs.replace(self._seed, everything=left)
            churn.check_contents(harness, self._checkout(machine), seed, written)

    def _do_the_chores(self) -> tuple[Checksum, Checksum]:
        """Returns the changes that it wrote, and the seeded records that must be gone."""
        harness, args, checkout = self._harness, self._harness.args, self._checkout(CHORES)
        with self._phase("calm"):
            time.sleep(max(args.seconds, LEAST_KEEP_S + 1))  # so that a new store's records are old enough
        expired = Checksum(*harness.call(_sum_up, (str(checkout), args.expiring), self._folder / CHORES / "cache"))
        self._notes["expired"], config = expired.count, checkout / "bucketlog.toml"
        config.write_text(f'[prefixes."{args.expiring}"]\nkeep = "{LEAST_KEEP_S}s"\n')
        self._command(CHORES, "apply", "--yes")
        self._chore("expiry", "gc", "--by-dates", "--yes")
        config.write_text("")
        self._command(CHORES, "apply", "--prune", "--allow-removal", "--yes")
        with self._phase("changes"):
            changes = Churn(harness.run, args.changes, args.large_records)
            written = churn.write_changes(harness, checkout, changes, self._folder / CHORES / "cache")
        self._chore("snapshot", "snapshot")
        self._chore("base", "snapshot", "--full")
        with self._phase("after"):
            time.sleep(args.seconds)
        return written, expired

    def _chore(self, name: str, *words: str) -> None:
        with self._phase(name) as phase:
            before = self._harness.store.stats(CHORES)
            phase.used = self._command(CHORES, *words)
            phase.bytes_up = (self._harness.store.stats(CHORES) - before).bytes_in()

    @contextlib.contextmanager
    def _phase(self, name: str) -> Iterator[Phase]:
        yield (phase := Phase(name, time.monotonic()))
        phase.ended = time.monotonic()
        self._harness.say(f"{name} took {phase.used or f'{phase.ended - phase.began:.0f} s'}")
        self._notes["phases"].append(phase)

    @contextlib.contextmanager
    def _beside_cold_starts(self) -> Iterator[None]:
        """They go one after another. The machines' disks are measured between them."""
        rng, ended, disk = random.Random(self._harness.options["seed"]), Event(), self._notes["disk"]

        def repeat() -> None:
            while not ended.wait(0.5):
                self._notes["cold"].append((time.monotonic(), self._start_cold(rng)))
                disk.update({machine: max(disk[machine], disk_bytes(self._folder / machine)) for machine in disk})

        self._start_cold(rng)  # which compiles the modules that it needs
        with ThreadPoolExecutor(1) as pool:
            repeating = pool.submit(repeat)
            try:
                yield
            finally:
                ended.set()
            repeating.result()

    def _start_cold(self, rng: random.Random) -> float:
        records = (self._seed.record(rng.randrange(self._seed.records)) for _ in itertools.count())
        key, value = next(record for record in records if not record[0].startswith(self._harness.args.expiring))
        words = "read", self._harness.url, key, "", self._checkout("cold"), "--on-demand"
        used = run_measured([self._harness.args.python, "-P", cold_client.__file__, *words], self._environ("cold"))
        shutil.rmtree(self._folder / "cold")
        if json.loads(used.output) != value:
            churn.note_problem(self._harness, f"the first read of {key} gave {used.output!r}")
        return used.seconds

    def _checkout(self, machine: str) -> Path:
        (checkout := self._folder / machine / "checkout").mkdir(parents=True, exist_ok=True)
        return checkout

    def _environ(self, machine: str) -> dict[str, str]:
        client = READ_ONLY_CLIENT if machine == FOLLOWER else machine
        return self._harness.environ(client, self._folder / machine / "cache") | self._harness.keeping_bytecode()

    def _command(self, machine: str, *words: str) -> Footprint:
        return run_measured([self._harness.command, "-C", self._checkout(machine), *words], self._environ(machine))


async def _sum_up(_: Link, task: tuple[str, str]) -> Checksum:
    (checkout, prefix), total = task, Checksum()
    async with aio.open(checkout, follow=False) as db:
        for record in await db.scan(prefix):
            total.add(record.key, record.value)
    return total


async def _write(link: Link, task: tuple[str, str, str, int, float, bool]) -> tuple[Checksum, list[Saved]]:
    url, checkout, run, number, gap_s, large = task
    rng, ranks, written, saved = random.Random(number), itertools.count(number << 32), Checksum(), []
    await aio.join(url, checkout, on_demand=True)
    async with aio.open(checkout, follow=False) as db:
        await link.ask()
        stopping = asyncio.create_task(link.ask())
        while not (await asyncio.wait([stopping], timeout=rng.uniform(0, 2 * gap_s)))[0]:
            records = {run_key(run, next(ranks)): written_value(rng, run, large) for _ in range(3)}
            called = time.monotonic()
            commit = (await db.commit(put=records)).commit
            saved.append(Saved(called, time.monotonic(), commit))
            for key, value in records.items():
                written.add(key, value)
    return written, saved


async def _follow(link: Link, checkout: str) -> tuple[list[tuple[int, float]], float]:
    """Returns when it first read at each commit, and its own peak memory. It stays until its files need no work."""
    shown, idle_looks = [(0, 0.0)], 0
    async with aio.open(checkout) as db:
        await link.ask()
        last_commit = asyncio.create_task(link.ask())
        while idle_looks < IDLE_LOOKS:
            if (commit := (await db.get("absent")).commit) > shown[-1][0]:
                shown.append((commit, time.monotonic()))
            await asyncio.sleep(LOOK_S)
            if last_commit.done() and commit >= last_commit.result():
                idle_looks = 0 if has_other_work() else idle_looks + 1
    return shown, kilobytes("/proc/self/status", "VmHWM") * 1.024e-3


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    title = (
        f"{notes['expired']:,} records expire and {options['changes']:,} change, beside {options['writers']} writers"
    )
    report = Report(results, title, ["join_s", "expiry_s", "snapshot_s", "base_s", "base_mb", "base_visible_max_s"])
    join = msgspec.convert(notes["join"], Footprint)
    report.add("join", f"{join}, {notes['joined_bytes'] / 1e6:,.0f} MB of disk", join_s=join.seconds)
    for phase in msgspec.convert(notes["phases"], list[Phase]):
        _add_phase(report, phase)
    disk_mb = {f"{machine}_disk_mb": size / 1e6 for machine, size in notes["disk"].items()}
    text = "{chores_disk_mb:,.0f} MB for the chores, {follower_disk_mb:,.0f} to follow".format(**disk_mb)
    report.add("most disk", text, **disk_mb)
    report.add("the follower", f"reached {notes['follower_mb']:,.0f} MB", follower_mb=notes["follower_mb"])
    churn.add_checks(report)
    return report


def _add_phase(report: Report, phase: Phase) -> None:
    notes, name, seconds = report.results.lead.notes, phase.name, phase.ended - phase.began
    if phase.used:
        text = f"{phase.used}, {phase.bytes_up / 1e6:,.0f} MB up"
        report.add(name, text, **{f"{name}_s": phase.used.seconds, f"{name}_mb": phase.used.peak_mb})
    else:
        report.add(name, f"{seconds:.0f} s")
    commits, shown_at = zip(*notes["shown"], strict=True)
    saved = msgspec.convert(notes["saved"], list[Saved])
    saved = [write for write in saved if write.called < phase.ended and write.returned > phase.began]
    waits = {
        "saved": [write.returned - write.called for write in saved],
        "visible": [shown_at[bisect_left(commits, write.commit)] - write.called for write in saved],
        "cold": [taken_s for began, taken_s in notes["cold"] if phase.began - taken_s < began < phase.ended],
    }
    for what, times in waits.items():
        if times:
            p50, most = quantile(times, 0.5), max(times)
            figures = {f"{name}_{what}_p50_s": p50, f"{name}_{what}_max_s": most}
            report.add(f"  {what}", f"p50 {p50:.2f}  max {most:.2f} s (of {len(times):,})", **figures)
