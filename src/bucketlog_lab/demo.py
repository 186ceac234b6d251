"""`bucketlog-lab demo`: a fleet runs jobs and writes while the store throttles and runners are paused and killed."""

import argparse
import asyncio
import math
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec

from bucketlog import aio
from bucketlog_lab.bench import cold_client, command
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.footprint import run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.harness import add_arguments as add_harness_arguments
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs, result_key
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members, Scenario, run_trial
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, count, explaining_failure
from bucketlog_lab.store import Fault

JOBS_A_RUNNER = 4
JOB_S = 2
TTL_S = 8.0
PAUSE_S = 2 * TTL_S
THROTTLE_FROM_S, THROTTLE_UNTIL_S, THROTTLED_SHARE = 6.0, 16.0, 0.3
WRITE_FOR_S, WRITES_A_SECOND = 25.0, 10.0
GIVE_UP_S = 240.0
MIN_CHECKOUTS = 4

# The job notes its own start in a plain file, so the product has no say in the count.
JOB_SCRIPT = f"""
echo "$BUCKETLOG_JOB_ID $BUCKETLOG_GENERATION $1" >> "$2"
sleep {JOB_S}
printf '{{"put": {{"{result_key("%s")}": %s}}}}' "$BUCKETLOG_JOB_ID" "$BUCKETLOG_GENERATION" > "$BUCKETLOG_RESULT"
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=20, help="processes (%(default)s)")
    add_harness_arguments(parser, many_hosts=False)


def run(args: argparse.Namespace) -> int:
    return explaining_failure(lambda: command.measure("demo", sys.modules[__name__], args))


def runners(checkouts: int) -> int:
    return math.ceil(checkouts * 7 / 10)


def job_ids(run: str, checkouts: int) -> list[str]:
    return [f"{run}-{number}" for number in range(JOBS_A_RUNNER * runners(checkouts))]


async def prepare(actor: Actor) -> None:
    actor.may_be_killed = True
    job = ["sh", "-c", JOB_SCRIPT, "build", str(actor.index), actor.options["starts_path"]]
    (actor.checkout / "bucketlog.toml").write_bytes(
        b"[jobs.build]\ncommand = %s\nattempts = 10\n" % msgspec.json.encode(job)
    )
    await actor.open(follow=True)
    if actor.index < 2:  # two checkouts submit every job, and the same id is the same job
        ids = job_ids(actor.run, actor.options["checkouts"])
        await asyncio.gather(*(actor.db.jobs.submit("build", id=id) for id in ids))


async def write_now_and_then(actor: Actor) -> None:
    moment = 0.0
    while (moment := moment + actor.random.expovariate(WRITES_A_SECOND / actor.options["checkouts"])) < WRITE_FOR_S:
        await actor.sleep_until(moment)
        await actor.commit_typical()


async def act(actor: Actor) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(write_now_and_then(actor))
        if actor.index < runners(actor.options["checkouts"]):
            await actor.db.work(concurrency=1, ttl=TTL_S, until_idle=True)


def read_starts(harness: BenchHarness) -> list[Start]:
    with open(harness.options["starts_path"]) as file:
        lines = [line.split() for line in file if line.endswith("\n")]
    return [Start(job, int(generation), int(runner)) for job, generation, runner in lines]


def make_trouble(harness: BenchHarness, members: Members) -> None:
    """Strikes the first runners to start a job, so each is in the middle of one."""
    start, each = harness.record.start, max(1, runners(len(members)) // 7)
    killed: list[int] = []
    paused: list[int] = []
    while len(paused) < each:
        if harness.hosts.now() > start + GIVE_UP_S / 4:
            raise FleetError("The runners started no jobs.")
        harness.hosts.sleep_until(harness.hosts.now() + 0.05)
        for runner in (started.runner for started in read_starts(harness)):
            if runner in killed + paused or len(paused) == each:
                continue
            if len(killed) < each:
                killed.append(runner)
                members[runner].kill()
            else:
                paused.append(runner)
                members[runner].pause()
    wake_at = harness.hosts.now() + PAUSE_S
    harness.struck |= dict.fromkeys(killed, "kill") | dict.fromkeys(paused, "pause")
    harness.say(f"killed {each} and paused {each} of the runners, each in the middle of a job")

    harness.hosts.sleep_until(start + THROTTLE_FROM_S)
    harness.say(f"throttling {THROTTLED_SHARE:.0%} of requests")
    harness.store.add_fault(Fault("slow_down", probability=THROTTLED_SHARE))
    harness.hosts.sleep_until(start + THROTTLE_UNTIL_S)
    harness.store.clear_faults()
    harness.hosts.sleep_until(wake_at)
    harness.say("the store is well again, and the paused runners wake past their leases' end")
    for runner in paused:
        members[runner].resume()


def join(harness: BenchHarness) -> int:
    """Every other checkout fetches its records on demand."""
    commit = harness.join(harness.members[::2])
    launches = [((harness.url, str(harness.checkout(n))), harness.environ("harness")) for n in harness.members[1::2]]
    return max([commit, *harness.fleet.map(_join_on_demand, launches, CORES, SET_UP_TIMEOUT_S)])


async def _join_on_demand(_: Link, task: tuple[str, str]) -> int:
    return (await aio.join(*task, on_demand=True)).commit


def start_cold(harness: BenchHarness) -> None:
    """As a CI runner would, a new process on an empty disk reads the first job's result."""
    key, before = result_key(job_ids(harness.run, harness.args.checkouts)[0]), harness.store.stats("cold")
    with tempfile.TemporaryDirectory(dir=harness.folder) as disk:
        line = [harness.args.python, "-P", cold_client.__file__, "read", harness.url, key, "", disk, "--on-demand"]
        used = run_measured(line, harness.environ("cold", Path(disk, "cache")))
    size = (harness.store.stats("cold") - before).bytes_out()
    harness.record.notes["cold"] = used.seconds, size, msgspec.json.decode(used.output)


def measure(harness: BenchHarness) -> None:
    if harness.args.checkouts < MIN_CHECKOUTS:
        raise FleetError(f"The demo kills and pauses runners, so it needs --checkouts {MIN_CHECKOUTS} or more.")
    starts_path = harness.folder / f"starts-{harness.run}"
    starts_path.touch()
    harness.options["starts_path"] = str(starts_path)
    scenario = Scenario(
        layout=Layout.reference(harness.args.checkouts),
        prepare=prepare,
        act=act,
        join=partial(join, harness),
        during=make_trouble,
        after=partial(start_cold, harness),
        give_up_s=GIVE_UP_S,
    )
    run_trial(harness, scenario)
    harness.record.notes["starts"] = read_starts(harness)


def report(results: Results) -> Report:
    checkouts = results.options["checkouts"]
    ids, starts = job_ids(results.lead.run, checkouts), msgspec.convert(results.lead.notes["starts"], list[Start])
    title = f"{checkouts} checkouts, {runners(checkouts)} of them running jobs, each its own process and folder"
    report = Report(results, title, ["jobs", "jobs_done", "saved"])
    struck = Counter(trace.struck for trace in results.traces)
    text = (
        f"runners killed: {struck['kill']}; paused for twice their lease: {struck['pause']}; "
        f"{THROTTLED_SHARE:.0%} of requests throttled for {THROTTLE_UNTIL_S - THROTTLE_FROM_S:g} s"
    )
    report.add("faults", text)
    report.add_outcomes()
    report.add_waits(results.writes)
    report.add_visibility(results.writes)
    seconds, size, generation = results.lead.notes["cold"]
    text = f"a new process on an empty disk joined and read a result in {seconds:.2f} s, with {size / 1e3:,.0f} kB"
    report.add("cold start", text, cold_start_s=seconds)
    if not any((start.job, start.generation) == (ids[0], generation) for start in starts):
        report.problems.append(f"the cold start read {generation!r} as the result of {ids[0]}")
    report.add_traffic()
    report.add_cpu()
    add_checks_with_jobs(report, ids, starts)
    return report
