"""`bucketlog-lab chaos`: run a scenario, or merge and judge the files of several hosts."""

import argparse
import importlib
import math
import re
import shutil
import tempfile
from collections.abc import Collection
from pathlib import Path
from types import ModuleType

from bucketlog_lab.chaos.files import Run, load_runs
from bucketlog_lab.chaos.host import Host
from bucketlog_lab.chaos.scenarios import SCENARIOS
from bucketlog_lab.chaos.timeline import timeline
from bucketlog_lab.chaos.verdict import judge
from bucketlog_lab.fleet import FleetError, harness
from bucketlog_lab.fleet.harness import count, explaining_failure

_SIZE_HELP = {
    "checkouts": "over all hosts, each with a process",
    "writers": "of the checkouts",
    "on_demand": "of the checkouts fetch their records on demand",
    "seconds": "of load",
    "commits_per_s": "in all, beside those of locks and jobs",
    "jobs_per_s": "submitted in all",
    "ttl": "of locks and jobs, in seconds",
    "records": "to seed the store with",
    "behind": "commits that the herd has missed",
}
_TEAM_SIZE = 16  # checkouts that share keys and a lock


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(dest="scenario", required=True, metavar="SCENARIO")
    for name, summary in SCENARIOS.items():
        scenario = commands.add_parser(name, help=summary, description=summary)
        scenario.add_argument("--full", action="store_true", help="use the second of each pair of sizes")
        for size, (small, full) in _module(name).SIZES.items():
            flag = f"--{size.replace('_', '-')}"
            scenario.add_argument(flag, type=count, metavar="N", help=f"{_SIZE_HELP[size]} ({small:,} or {full:,})")
        harness.add_arguments(scenario, "s3://bucketlog/chaos", many_hosts=name == "load")
        scenario.add_argument("--out", help="keep the events here, for `chaos report` (kept only after a failure)")
        scenario.set_defaults(seed=0, patience=180, verify_seconds=1e9, mirror=name == "mirror")
        if name == "load":
            scenario.add_argument("--mirror", action="store_true", help="give the store a mirror")
            _add_host_arguments(scenario)
    report = commands.add_parser("report", help="merge and check the --out folders of a run, and show its timeline")
    report.add_argument("folders", nargs="+", type=Path, metavar="DIR")
    report.add_argument("--run", dest="run_name", metavar="NAME", help="only this run (all that are found)")
    report.add_argument("--row-seconds", type=count, default=5, metavar="N", help="of the timeline (5)")
    report.add_argument(
        "--without",
        type=_host_list,
        action="append",
        default=[],
        metavar="HOSTS",
        help="add a timeline that leaves out these hosts, such as 3,4; may be repeated",
    )
    report.add_argument("--destroyed", type=_host_list, default=[], metavar="HOSTS", help="those that need not finish")


def _add_host_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("several hosts")
    group.add_argument(
        "--patience", type=count, metavar="S", help="how long host 0 waits for the others, at each end (%(default)s)"
    )
    group.add_argument(
        "--verify-seconds", type=count, default=30, metavar="S", help="in which to begin thorough verifies (30)"
    )


def _host_list(text: str) -> list[int]:
    if not re.fullmatch(r"\d+(,\d+)*", text):
        raise argparse.ArgumentTypeError(f"give host numbers such as 3,4, not {text!r}")
    return [int(host) for host in text.split(",")]


def run(args: argparse.Namespace) -> int:
    return explaining_failure(lambda: _report(args) if args.scenario == "report" else _play(args))


def _report(args: argparse.Namespace) -> int:
    if not (runs := load_runs(args.folders, args.run_name)):
        raise FleetError("No run was found there. Give the --out folders of `bucketlog-lab chaos`.")
    return max(_show(each, args.row_seconds, [[], *args.without], args.destroyed) for each in runs)


def _show(run: Run, row_s: float, leaving_out: list[list[int]], destroyed: Collection[int] = ()) -> int:
    verdict, life = judge(run, destroyed), run.lives[0]
    for hosts in leaving_out:
        print(f"Without hosts {hosts}" if hosts else "All hosts", *timeline(run, row_s, hosts), "", sep="\n")
    if life.start and leaving_out:
        print(f"0 s is Unix time {life.start.unix_time:.1f}")
    print(*verdict.lines, verdict.report, sep="\n")
    print("PASSED" if verdict.report.ok else "FAILED", life.scenario, f"run={life.run} seed={life.options['seed']}")
    return 0 if verdict.report.ok else 1


def _play(args: argparse.Namespace) -> int:
    scenario = _module(args.scenario)
    _complete(args, scenario.SIZES)
    with Host(args) as host:
        out = Path(args.out or tempfile.mkdtemp(prefix="bucketlog-chaos-")).resolve()
        out.mkdir(parents=True, exist_ok=True)
        host.come_to_life(out)
        scenario.play(host)
        host.end()
    if args.hosts > 1:
        print(f"Host {args.host_index} is done. Gather the --out folders and run `bucketlog-lab chaos report DIR...`.")
        return 0
    status = _show(load_runs([out], host.run)[0], 5, [[]] if args.full or args.scenario == "load" else [])
    if not args.out:
        print(f"The events are in {out}.") if status else shutil.rmtree(out)
    return status


def _complete(args: argparse.Namespace, sizes: dict[str, tuple[int, int]]) -> None:
    for size, pair in sizes.items():
        setattr(args, size, getattr(args, size) or pair[args.full])
    if args.checkouts < max(4, args.hosts):
        raise FleetError("--checkouts must be at least 4, and at least --hosts.")
    if args.endpoint and args.scenario != "load":
        raise FleetError("This scenario needs a store of its own. Leave out --endpoint.")
    if args.hosts > 1 and args.endpoint and not args.folder:
        raise FleetError("With several hosts, give each one a --folder to come back to.")
    args.teams, args.verify_bucket = math.ceil(args.checkouts / _TEAM_SIZE), not args.endpoint


def _module(scenario: str) -> ModuleType:
    return importlib.import_module(f"bucketlog_lab.chaos.scenarios.{scenario.replace('-', '_')}")
