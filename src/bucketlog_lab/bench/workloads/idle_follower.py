"""`bucketlog follow` in a process of its own, while another machine commits at the everyday pace.

It is awake at first. Once nobody has read the checkout for a minute it is idle, and polls seldom.
"""

import argparse
import asyncio
import random
import subprocess
import time

from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.dataset import Checksum, run_key, written_value
from bucketlog_lab.bench.footprint import kilobytes
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.workloads.everyday import IDLE_AFTER_S
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.machine import isolated, process_cpu_s

COMMITS_PER_S = 2
SETTLE_S = 3.0
IDLE_POLL_S = 15.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=count, default=50, help="of each phase, under a minute (%(default)s)")
    parser.add_argument("--only-awake", action="store_true", help="do not wait for it to become idle")


def _phases(only_awake: bool) -> dict[str, tuple[float, float]]:
    """When each begins, and the time between its polls."""
    return {"awake": (0.0, 1.0)} | ({} if only_awake else {"idle": (IDLE_AFTER_S, IDLE_POLL_S)})


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, written, quiet = harness.seed(), Checksum(), subprocess.DEVNULL
    harness.join(range(2))
    harness.set_profile(timed=True)
    harness.say("following")
    command = [str(harness.command), "-C", str(harness.checkout(1)), "follow"]
    with subprocess.Popen(command, env=isolated(harness.environ("follower")), stdout=quiet, stderr=quiet) as follower:
        try:
            started = time.monotonic() + SETTLE_S
            for phase, (begins_s, poll_s) in _phases(harness.args.only_awake).items():
                time.sleep(max(0.0, started + begins_s - time.monotonic()))
                began, cpu_s, traffic = time.monotonic(), process_cpu_s(follower.pid), harness.store.stats("follower")
                task = (str(harness.checkout(0)), harness.run, written.count, harness.args.seconds, seed.large_records)
                written.merge(Checksum(*harness.call(commit_steadily, task, harness.folder / "writers-cache")))
                elapsed_s, memory = time.monotonic() - began, f"/proc/{follower.pid}/smaps_rollup"
                harness.record.notes[phase] = {
                    "private_mb": kilobytes(memory, "Private_Clean", "Private_Dirty") * 1.024e-3,
                    "resident_mb": kilobytes(memory, "Rss") * 1.024e-3,
                    "cpu_percent": 100 * (process_cpu_s(follower.pid) - cpu_s) / elapsed_s,
                    "requests_per_s": (harness.store.stats("follower") - traffic).requests() / elapsed_s,
                }
                time.sleep(poll_s + SETTLE_S)
        finally:
            follower.kill()  # so that it cannot catch up on its way out
    churn.check_contents(harness, harness.checkout(1), seed, written)


async def commit_steadily(_: Link, task: tuple[str, str, int, int, bool]) -> Checksum:
    checkout, run, first_rank, seconds, large = task
    rng, written, began = random.Random(run), Checksum(), time.monotonic()
    async with aio.open(checkout) as db:
        for number in range(seconds * COMMITS_PER_S):
            await asyncio.sleep(began + number / COMMITS_PER_S - time.monotonic())
            records = {run_key(run, first_rank + 3 * number + n): written_value(rng, run, large) for n in range(3)}
            await db.commit(put=records)
            for key, value in records.items():
                written.add(key, value)
    return written


def report(results: Results) -> Report:
    phases = _phases(results.options["only_awake"])
    title = f"one `bucketlog follow`, not forked, at {COMMITS_PER_S} commits a second"
    report = Report(results, title, [f"{phase}_{name}" for phase in phases for name in ("private_mb", "cpu_percent")])
    for phase in phases:
        figures = results.lead.notes[phase]
        text = "{private_mb:.1f} MB private of {resident_mb:.1f} resident, {cpu_percent:.2f}% of a core, "
        text += "{requests_per_s:.2f} requests a second"
        report.add(phase, text.format(**figures), **{f"{phase}_{name}": figure for name, figure in figures.items()})
    churn.add_checks(report)
    return report
