"""A day's jobs are submitted in one commit, and each saves one record.

With --faults, requests fail, and runners die or pause inside a job. The paused wake after the TTL and offer a result.
"""

import argparse
from statistics import median

from bucketlog import JobDefinition, RunningJob
from bucketlog_lab.bench import job_fleet
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_fleet import Hand
from bucketlog_lab.bench.job_report import JobReport
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.trial import Members
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault

JOBS_A_COMMIT = 30_000
STRUCK_ONE_IN = 20  # runners, for each of the two faults
PAUSE_PAST_TTL_S = 10.0
# Each applies to what the earlier ones let through, which makes 30% in all.
FAULTS = [
    Fault("slow_down", probability=0.15),
    Fault("internal", probability=0.10),
    Fault("outage", probability=0.035),
    Fault("lost_reply", probability=0.052),
]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    job_fleet.add_arguments(parser)
    parser.add_argument("--jobs", type=count, default=15_000, help="(%(default)s)")
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument("--children", action="store_true", help="each job is a shell, not an async function")
    kind.add_argument("--faults", action="store_true", help="30%% of requests fail; a tenth of runners die or pause")


async def direct(hand: Hand) -> list[str]:
    numbers = range(hand.actor.options["jobs"])
    return [id for at in numbers[::JOBS_A_COMMIT] for id in await hand.submit(numbers[at : at + JOBS_A_COMMIT])]


async def act(actor: Actor) -> None:
    hand = Hand(actor)
    fault = {1: "kill", 2: "pause"}.get(actor.index % STRUCK_ONE_IN) if actor.options["faults"] else None

    async def body(job: RunningJob) -> None:
        if fault and not actor.trace.struck:
            hand.strike(fault, job)

    child = {hand.name: JobDefinition(command=hand.command())} if actor.options["children"] else None
    await hand.play(direct, body, child)


def fail_and_resume(harness: BenchHarness, members: Members) -> None:
    harness.hosts.sleep_until(harness.record.start + harness.args.lead_in_s)
    if harness.hosts.leads:
        harness.store.set_faults(FAULTS, seed=harness.options["seed"])
    waiting = {index: member for index, member in members.items() if index % STRUCK_ONE_IN == 2}
    waiting = {index: member for index, member in waiting.items() if index < job_fleet.runners_in(harness.options)}
    paused_at: dict[int, float] = {}
    while waiting and harness.hosts.now() < harness.record.start + harness.args.give_up_s:
        harness.hosts.sleep_until(harness.hosts.now() + 0.5)
        for index, member in list(waiting.items()):
            if not member.paused:
                if job_fleet.has_left(harness, index):
                    del waiting[index]
            elif (
                harness.hosts.now()
                > paused_at.setdefault(index, harness.hosts.now()) + harness.args.ttl + PAUSE_PAST_TTL_S
            ):
                waiting.pop(index).resume()


def measure(harness: BenchHarness) -> None:
    job_fleet.run(harness, act, fail_and_resume if harness.args.faults else None)


def report(results: Results) -> JobReport:
    options = results.options
    what = f"{options['jobs']:,} trivial jobs" + " in child processes" * options["children"]
    what += " with 30% of requests failing" * options["faults"]
    report = JobReport(results, what, ["all_done_s", "cpu_a_job_s", "starts", "jobs_done", "puts_a_job"])
    seconds = report.all_ended_s - options["lead_in_s"]
    report.add("all done", f"{seconds:.1f} s from the call to submit until the submitter saw it", all_done_s=seconds)
    each_s = sum(trace.cpu_s for trace in results.traces) / options["jobs"]
    report.add("CPU a job", f"{1000 * each_s:.1f} ms of the members', without their children's", cpu_a_job_s=each_s)
    if generations := [note.generation for note in report.notes["start"]]:
        each = (max(generations) - min(generations) + 1) / options["jobs"]
        report.add("commits", f"{each:.2f} a job, from the first claim to the last", commits_a_job=each)
    if ends := [note.at - options["lead_in_s"] for note in report.notes["end"]]:
        text = f"the first ended after {ends[0]:.1f} s, half after {median(ends):.1f} and the last after {ends[-1]:.1f}"
        report.add("the jobs' code", text, first_end_s=ends[0], last_end_s=ends[-1])
    if options["faults"]:
        killed, paused = len(report.notes["kill"]), len(report.notes["pause"])
        report.add("struck", f"{killed} killed and {paused} paused, each inside a job", killed=killed, paused=paused)
        if not (killed and paused):
            report.problems.append("no runner was killed or none paused, so that fault was not tested")
    else:
        report.require_single_starts()
    return report.finish()
