"""`bucketlog work` commands with nothing to do, while another checkout commits at the everyday pace.

One machine has many and another has one. They run side by side, so the ratio of their CPU is fair on a busy host.
"""

import argparse
import contextlib
import subprocess
import time

from bucketlog_lab.bench import churn
from bucketlog_lab.bench.dataset import Checksum
from bucketlog_lab.bench.footprint import family_of
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CHECKOUTS_A_CLOUD_MACHINE
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.workloads.idle_follower import COMMITS_PER_S, commit_steadily
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.machine import isolated, process_cpu_s

JOB = '[jobs.hello]\ncommand = ["echo", "hello"]\n'


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--runners", type=count, default=CHECKOUTS_A_CLOUD_MACHINE, help="on one machine (%(default)s)")
    parser.add_argument("--seconds", type=count, default=90, help="(%(default)s)")
    parser.add_argument("--settle-s", type=float, default=25, help="for them and their combiner (%(default)s)")


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    args, seed = harness.args, harness.seed()
    machines = {"lone": range(1, 2), "shared": range(2, 2 + args.runners)}
    harness.join(range(2 + args.runners))
    harness.set_profile(timed=True)
    harness.say("idling")
    with contextlib.ExitStack() as stack:
        runners = {name: [_start(harness, stack, name, member) for member in machines[name]] for name in machines}

        def spent_s(machine: str) -> float:
            return sum(process_cpu_s(pid) for runner in runners[machine] for pid in family_of(runner.pid))

        time.sleep(args.settle_s)
        began, before = time.monotonic(), {name: (spent_s(name), harness.store.stats(name)) for name in machines}
        task = str(harness.checkout(0)), harness.run, 0, args.seconds, seed.large_records
        written = Checksum(*harness.call(commit_steadily, task))
        elapsed_s = time.monotonic() - began
        for name, (cpu_s, traffic) in before.items():
            requests = (harness.store.stats(name) - traffic).requests()
            harness.record.notes[name] = 100 * (spent_s(name) - cpu_s) / elapsed_s, requests / elapsed_s
            if any(runner.poll() is not None for runner in runners[name]):
                churn.note_problem(harness, f"a runner of the {name} machine ended")
    churn.check_contents(harness, harness.checkout(0), seed, written)


def _start(harness: BenchHarness, stack: contextlib.ExitStack, machine: str, member: int) -> subprocess.Popen[bytes]:
    (harness.checkout(member) / "bucketlog.toml").write_text(JOB)
    command, quiet = [str(harness.command), "-C", str(harness.checkout(member)), "work"], subprocess.DEVNULL
    environ = isolated(harness.environ(machine, harness.folder / "machines" / machine))
    runner = stack.enter_context(subprocess.Popen(command, env=environ, stdin=quiet, stdout=quiet, stderr=quiet))
    stack.callback(runner.terminate)
    return runner


def report(results: Results) -> Report:
    notes, runners = results.lead.notes, results.options["runners"]
    title = f"{runners} idle `bucketlog work` on a machine, and one on another, at {COMMITS_PER_S} commits a second"
    report = Report(results, title, ["lone_cpu_percent", "shared_cpu_percent", "times_one_runner"])
    for name, label in ("lone", "one runner"), ("shared", f"{runners} runners"):
        percent, requests = notes[name]
        figures = {f"{name}_cpu_percent": percent, f"{name}_requests_per_s": requests}
        report.add(label, f"{percent:.2f}% of a core, {requests:.2f} requests a second", **figures)
    times = notes["shared"][0] / notes["lone"][0] if notes["lone"][0] else float("nan")
    report.add("together", f"{times:.1f} times one runner's CPU", times_one_runner=times)
    churn.add_checks(report)
    return report
