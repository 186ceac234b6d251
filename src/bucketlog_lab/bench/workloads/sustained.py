"""The burst's writers and commits, kept up for a minute, with the rest of the fleet following.

With `--rate` the loop is open: commits are called at random times, however many are still waiting.
"""

import argparse
import asyncio
import contextlib
import json
import math
import tempfile
from pathlib import Path
from typing import Any

import bucketlog
from bucketlog import aio
from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.dataset import BUSY_AREA, STATES, run_key
from bucketlog_lab.bench.floors import crowd
from bucketlog_lab.bench.floors.setting import Setting
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import evenly
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.workloads.burst import START_SPREAD_S
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import count

SCHEMA = {
    "required": ["state", "by", "ts"],
    "properties": {"state": {"enum": STATES}, "by": {"pattern": r"^\S+$"}, "ts": {"type": "integer", "minimum": 0}},
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=60, writers=1400)
    parser.add_argument("--checkouts", type=count, help="processes, writers included (ten for seven writers)")
    parser.add_argument("--rate", type=count, help="offer this many commits a second (each writer waits for its last)")
    parser.add_argument("--schema", action="store_true", help="first give all that they write a schema, which stays")


def checkouts(options: dict[str, Any]) -> int:
    return int(max(options["writers"], options["checkouts"] or options["writers"] * 10 // 7))


def writers(options: dict[str, Any]) -> list[int]:
    return evenly(options["writers"], checkouts(options))


async def offer(actor: Actor) -> None:
    async def commit(due: float) -> None:
        write = await actor.commit_typical()
        write.called = min(write.called, due)  # or a process that is too busy to call would hide the wait

    moment, rate = 0.0, actor.options["rate"] / actor.options["writers"]
    async with asyncio.TaskGroup() as tasks:
        while (moment := moment + actor.random.expovariate(rate)) < actor.options["seconds"]:
            await actor.sleep_until(moment)
            tasks.create_task(commit(actor.start + moment))


async def act(actor: Actor) -> None:
    if actor.index not in writers(actor.options):
        return
    if actor.options["rate"]:
        await offer(actor)
    else:
        await actor.sleep_until(actor.random.uniform(0, START_SPREAD_S))
        await closed_loop.commit_typically(actor)


async def _apply_schema(_: Link, task: tuple[str, str]) -> None:
    url, checkout = task
    await aio.join(url, checkout)
    Path(checkout, "schema.json").write_text(json.dumps(SCHEMA))
    Path(checkout, "bucketlog.toml").write_text(f'[prefixes."{BUSY_AREA}/"]\nschema = "schema.json"\n')
    async with aio.open(checkout, follow=False) as db:
        await db.apply()
        with contextlib.suppress(bucketlog.Forbidden):
            await db.put(run_key("schema", 1), {})
            raise RuntimeError("the schema let a wrong value through")


def measure(harness: BenchHarness) -> None:
    if harness.args.schema:
        harness.seed()
        with tempfile.TemporaryDirectory(dir=harness.folder) as checkout:
            harness.call(_apply_schema, (harness.url, checkout))
    closed_loop.run(harness, checkouts(harness.options), act)


def report(results: Results) -> Report:
    options = results.options
    title = f"{options['writers']:,} writers among {checkouts(options):,} checkouts for {options['seconds']} s"
    title += f", offering {options['rate']:,} commits a second" if options["rate"] else ""
    report = Report(results, title, ["saved_p99_s", "visible_p99_s", "commits_per_s"])
    closed_loop.add_rate(report, writers(options))
    report.add_visibility(results.writes)
    if setting := Setting.of(results):
        if not options["rate"]:
            best = crowd.commits_per_s(setting, writers(options), START_SPREAD_S)
            report.add_floor("commits_per_s", best, "ceiling {:,.0f}")
        if (followed := setting.most_commits_followed_per_s()) < math.inf:
            text = f"let every site follow up to {followed:,.0f} commits a second"
            report.add("the links", text, links_commits_per_s=followed)
    report.add_costs_and_checks()
    return report
