"""Commands and a shell job as users run them: over TLS, with a role, at each site, while others commit.

Each site has a checkout that nothing holds open, for the single commands, and one with a `work`, for the job.
"""

import argparse
import asyncio
import json
import os
import random
import subprocess
import time
from collections import defaultdict
from contextlib import AsyncExitStack
from statistics import median
from typing import Any

from bucketlog import aio
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.floors.setting import PYTHON_START_S, Setting
from bucketlog_lab.bench.footprint import run_measured
from bucketlog_lab.bench.gateway import open_gateway, with_credential_process
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, FAR, LINKS, OFFICE
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S, count
from bucketlog_lab.machine import isolated, process_cpu_s

SITES = CLOUD, OFFICE, FAR
CASES = {
    "put": "`put`",
    "get": "`get`",
    "lock": "`lock -- true`",
    "submit": "submit, until `wait` returns",
    "job": "five gets and five puts",
}
OTHER_WRITERS, COMMITS_PER_S = 6, 2
HALF_A_POLL_S = 0.15

_SCRIPT = """
set -e; TIMEFORMAT='%R %U %S'
{ time for n in 1 2 3 4 5; do
    bucketlog -q put "$BUCKETLOG_JOB_ID" $n
    bucketlog -q get "$BUCKETLOG_JOB_ID" >> "$BUCKETLOG_JOB_ID.got"
done; } 2> "$BUCKETLOG_JOB_ID.times"
"""
_JOBS = f"[jobs.trivial]\ncommand = ['true']\n[jobs.script]\ncommand = ['bash', '-c', {json.dumps(_SCRIPT)}]\n"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--repeats", type=count, default=9, help="of each, after one to warm up (%(default)s)")
    parser.add_argument("--only", choices=CASES, nargs="+", default=list(CASES), help="leave the others out")
    parser.add_argument("--quiet-store", action="store_true", help="nobody else commits")
    parser.add_argument("--credential-process", action="store_true", help="keys come from one, and not from a role")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    harness.seed()
    others = range(2 * len(SITES), 2 * len(SITES) + OTHER_WRITERS * (not harness.args.quiet_store))
    harness.join(range(others.stop))
    harness.set_profile(timed=True)
    harness.say("running commands")
    seed = harness.options["seed"]
    writers = [
        harness.fleet.spawn(
            commit_now_and_then, (str(harness.checkout(n)), f"{seed}/{n}"), harness.environ(f"member-{n}")
        )
        for n in others
    ]
    harness.fleet.hear(writers, SET_UP_TIMEOUT_S)
    harness.record.notes |= asyncio.run(_at_every_site(harness))
    harness.fleet.tell(writers)
    harness.fleet.hear(writers, SET_UP_TIMEOUT_S)


async def commit_now_and_then(link: Link, task: tuple[str, str]) -> None:
    checkout, rng = task[0], random.Random(task[1])
    async with aio.open(checkout) as db:
        ending, rate = asyncio.ensure_future(link.ask()), COMMITS_PER_S / OTHER_WRITERS
        while not (await asyncio.wait([ending], timeout=rng.expovariate(rate)))[0]:
            await db.commit(put={f"others/{os.getpid()}/{n}": rng.randbytes(30).hex() for n in range(3)})


async def _at_every_site(harness: BenchHarness) -> dict[str, Any]:
    async with AsyncExitStack() as stack:
        sites = [_Site(harness, name) for name in SITES]
        for site in sites:
            await site.start(stack)
        return dict(zip(SITES, await asyncio.gather(*(asyncio.to_thread(site.measure) for site in sites)), strict=True))


class _Site:
    def __init__(self, harness: BenchHarness, name: str) -> None:
        self._harness, self._name = harness, name
        self._closed, self._workspace = (harness.checkout(2 * SITES.index(name) + n) for n in (0, 1))
        self._key, self._value = f"{harness.run}/{name}", ""

    async def start(self, stack: AsyncExitStack) -> None:
        harness, args = self._harness, self._harness.args
        link = None if args.all_near or args.profile == "none" else LINKS.get(self._name)
        folder = harness.scratch / self._name
        self._environ = await open_gateway(stack, harness.store.endpoint, link.round_trip_s if link else 0.0, folder)
        if args.credential_process:
            self._environ = with_credential_process(self._environ, folder)
        self._environ |= harness.variables | harness.keeping_bytecode()
        self._environ["PATH"] = f"{harness.command.parent}:{os.environ['PATH']}"
        (self._workspace / "bucketlog.toml").write_text(_JOBS)
        line, quiet = [str(harness.command), "work", "-j", "4", "--queue", self._name], subprocess.DEVNULL
        runner = subprocess.Popen(line, cwd=self._workspace, env=isolated(self._environ), stdout=quiet, stderr=quiet)
        self._runner = stack.enter_context(runner)
        stack.callback(runner.kill)

    def measure(self) -> dict[str, list[tuple[float, float]]]:
        """Seconds, and seconds of CPU."""
        taken, rng = defaultdict(list), random.Random(f"{self._harness.options['seed']}/{self._name}")
        self._put("first")
        for repeat in range(self._harness.args.repeats + 1):
            for case in self._harness.args.only:
                time.sleep(rng.uniform(0.2, 0.8))
                taken[case].append(getattr(self, f"_{case}")(f"{self._harness.run}-{self._name}-{case}-{repeat}"))
        return {case: times[1:] for case, times in taken.items()}

    def _run(self, *words: str, prints: str | None = None) -> tuple[float, float]:
        done = run_measured([self._harness.command, "-C", self._closed, *words], self._environ)
        if prints not in (None, done.output.decode().strip()):
            raise FleetError(f"`bucketlog {' '.join(words)}` printed {done.output!r}, and not {prints}")
        return done.seconds, done.cpu_s

    def _put(self, id: str) -> tuple[float, float]:
        self._value = json.dumps(id)
        return self._run("put", self._key, self._value)

    def _get(self, _: str) -> tuple[float, float]:
        return self._run("get", self._key, prints=self._value)

    def _lock(self, _: str) -> tuple[float, float]:
        return self._run("lock", self._key, "--", "true")

    def _submit(self, id: str, job: str = "trivial", queue: str = CLOUD) -> tuple[float, float]:
        submitting, waiting = (
            self._run("job", "submit", job, "--id", id, "--queue", queue),
            self._run("job", "wait", id),
        )
        return submitting[0] + waiting[0], submitting[1] + waiting[1]

    def _job(self, id: str) -> tuple[float, float]:
        """The script's time. Its CPU includes all that the runner spent meanwhile."""
        before_s = process_cpu_s(self._runner.pid)
        self._submit(id, "script", self._name)
        if (got := (self._workspace / f"{id}.got").read_text().split()) != list("12345"):
            raise FleetError(f"The job {id} read {got}")
        seconds, *cpu_s = map(float, (self._workspace / f"{id}.times").read_text().split()[-3:])
        return seconds, sum(cpu_s) + process_cpu_s(self._runner.pid) - before_s


def floors(setting: Setting, site: str) -> dict[str, float]:
    """A new process needs two round trips to connect. In a job, the runner's connection and its `head` will do."""
    trip_s, profile = setting.link(site).round_trip_s, setting.profile
    read_s, write_s = profile.read.p50_s + trip_s, profile.write.p50_s + trip_s
    get_s = PYTHON_START_S + 2 * trip_s + read_s
    claimed_and_ended_s = HALF_A_POLL_S + 2 * profile.write.p50_s + profile.read.p50_s
    return {
        "get": get_s,
        "put": get_s + write_s,
        "lock": get_s + 2 * write_s,
        "submit": get_s + write_s + max(get_s, claimed_and_ended_s),
        "job": 5 * (2 * PYTHON_START_S + read_s + write_s),
    }


def report(results: Results) -> Report:
    cases, setting = results.options["only"], Setting.of(results)
    load = "in a quiet store" if results.options["quiet_store"] else f"beside {COMMITS_PER_S} commits a second"
    headline = [f"{site}_{case}_s" for case in cases for site in SITES]
    keys = "a `credential_process`" if results.options["credential_process"] else "a role"
    report = Report(results, f"commands over TLS with {keys}, {load}", headline)
    for case in cases:
        for site in SITES:
            seconds, cpu_s = zip(*results.lead.notes[site][case], strict=True)
            name, least, middle, most = f"{site}_{case}", min(seconds), median(seconds), max(seconds)
            text = f"median {middle:.3f} s ({least:.3f} to {most:.3f}), {median(cpu_s):.3f} s of CPU"
            figures = {f"{name}_s": middle, f"{name}_max_s": most, f"{name}_cpu_s": median(cpu_s)}
            report.add(f"{CASES[case]}, {site}", text, **figures)
            if setting:
                report.add_floor(f"{name}_s", floors(setting, site)[case], "floor {:.3f} s")
    return report
