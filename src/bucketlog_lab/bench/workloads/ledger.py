"""Commands on a ledger of many ended jobs, each timed from its launch. The ledger is written directly, not run."""

import argparse
import json
import random
import subprocess
import time
from statistics import median

from bucketlog import Attempt, aio
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobRecord
from bucketlog.protocol.proposals import Request
from bucketlog_lab.bench import churn
from bucketlog_lab.bench.footprint import run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import Link
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.machine import isolated

JOBS_A_COMMIT = 5000
NAMES = "build", "test", "deploy", "report"
FAILED_ONE_IN = 1000
REPEATS = 5
FILE_BYTES = 10_000_000
LISTINGS = {"newest": [], "failed": ["--state", "failed"], "named": ["--name", "deploy"]}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--jobs", type=count, default=1_000_000, help="(%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, workspace = harness.seed(), harness.checkout(0)
    harness.join(range(1))
    harness.say(f"writing {harness.args.jobs:,} jobs")
    newest = harness.call(fill_ledger, (str(workspace), harness.args.jobs))
    harness.set_profile(timed=True)
    command, env = [str(harness.command), "-C", str(workspace)], isolated(harness.environ("engineer"))
    env |= harness.keeping_bytecode()
    times = harness.record.notes["times"] = {name: list[float]() for name in (*LISTINGS, "runner")}
    (workspace / "bucketlog.toml").write_text('[jobs.hello]\ncommand = ["echo", "hello"]\n')
    for compiling in ["job", "list", "--state", "running"], ["work", "--until-idle"]:
        subprocess.run([*command, *compiling], env=env, capture_output=True, check=True)
    for _ in range(REPEATS):
        for name, options in LISTINGS.items():
            began = time.monotonic()
            lines = subprocess.check_output([*command, "job", "list", "-n", "10", "--json", *options], env=env)
            times[name].append(time.monotonic() - began)
            if [json.loads(line)["id"] for line in lines.splitlines()] != newest[name]:
                churn.note_problem(harness, f"the listing of {name} jobs is wrong")
    for _ in range(REPEATS):
        subprocess.check_output([*command, "job", "submit", "hello"], env=env)
        began, work = time.monotonic(), [*command, "work", "--until-idle"]
        with subprocess.Popen(work, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as runner:
            if b"hello\n" not in (runner.stderr or ()):
                churn.note_problem(harness, "the runner did not run its job")
            times["runner"].append(time.monotonic() - began)
            runner.communicate()
    churn.check_contents(harness, workspace, seed)
    times |= _time_a_file(harness, command, env)


def _time_a_file(harness: BenchHarness, command: list[str], env: dict[str, str]) -> dict[str, list[float]]:
    source, copy = harness.scratch / "source", harness.scratch / "copy"
    steps = {"file_put": ["put", "f", str(source)], "file_get": ["get", "f", "-o", str(copy)]}
    times = {name: list[float]() for name in steps}
    for _ in range(REPEATS):
        source.write_bytes(random.randbytes(FILE_BYTES))
        for name, words in steps.items():
            times[name].append(run_measured([*command, "file", *words], env).seconds)
        if copy.read_bytes() != source.read_bytes():
            churn.note_problem(harness, "a file came back changed")
        copy.unlink()
    return times


async def fill_ledger(_: Link, task: tuple[str, int]) -> dict[str, list[str]]:
    """Gives the ids that each listing should show."""
    (workspace, total), rng, began = task, random.Random(0), time.time() - 86_400
    listed: dict[str, list[str]] = {name: [] for name in LISTINGS}
    async with aio.open(workspace) as db:
        for first in range(0, total, JOBS_A_COMMIT):
            changes: dict[bytes, bytes | None] = {}
            for number in range(first, min(total, first + JOBS_A_COMMIT)):
                name, at = rng.choice(NAMES), round(began + number * 0.01, 3)
                id, has_failed = f"{name}-{rng.randbytes(8).hex()}", rng.randrange(FAILED_ONE_IN) == 0
                attempt = Attempt(f"runner-{rng.randrange(1400)}", number, at, at, "failed" if has_failed else "done")
                job = JobRecord(name, at).with_attempt(attempt).ended("failed" if has_failed else "done", at)
                # A job that has run leaves the deletions of these behind.
                changes |= dict.fromkeys([keys.waiting_key(job.lane, id), keys.running_key(id), keys.grant_key(id)])
                changes |= ledger.store(id, job)
                for listing, is_in in ("newest", True), ("failed", has_failed), ("named", name == "deploy"):
                    listed[listing] += [id] * is_in
            await checkout_of(db).commit(Request(ledger.writes_of(changes)))
    return {name: ids[-10:] for name, ids in listed.items()}


def report(results: Results) -> Report:
    times = results.lead.notes["times"]
    report = Report(results, f"a ledger of {results.options['jobs']:,} jobs", [f"{name}_s" for name in times])
    for name, seconds in times.items():
        what = "to list ten" if name in LISTINGS else "to its first job's output" if name == "runner" else "for 10 MB"
        text = f"{median(seconds):.2f} s {what}; {seconds[0]:.2f} s the first time"
        report.add(name, text, **{f"{name}_s": median(seconds), f"{name}_first_s": seconds[0]})
    churn.add_checks(report)
    return report
