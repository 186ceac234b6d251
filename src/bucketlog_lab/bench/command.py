"""`bucketlog-lab bench`: run a workload, seed a store for later runs, or merge the records of several hosts."""

import argparse
import importlib
import sys
from pathlib import Path
from types import ModuleType

from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.harness import add_arguments as add_harness_arguments
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results, load_runs
from bucketlog_lab.bench.timeline.tables import tables
from bucketlog_lab.bench.workloads import WORKLOADS
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.fleet.harness import explaining_failure


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(dest="workload", required=True, metavar="WORKLOAD")
    for name, summary in WORKLOADS.items():
        workload = commands.add_parser(name, help=summary, description=summary)
        add_harness_arguments(workload)
        if name in sys.argv:
            _module(name).add_arguments(workload)
    seed = commands.add_parser("seed", help="fill a store and join checkouts, for later runs to reuse")
    seed.add_argument("--checkouts", type=int, default=0, help="to join, over all hosts (none)")
    add_harness_arguments(seed)
    report = commands.add_parser("report", help="merge and check the records that hosts wrote to --out")
    report.add_argument("folders", nargs="+", type=Path, metavar="DIR")
    report.add_argument("--json", action="store_true", help="print each run's figures as one line of JSON")


def run(args: argparse.Namespace) -> int:
    if args.workload == "report":
        return explaining_failure(lambda: max(show(results, args.json) for results in load_runs(args.folders)))
    if args.workload == "seed":
        return explaining_failure(lambda: _seed(args))
    return explaining_failure(lambda: measure(args.workload, _module(args.workload), args))


def measure(name: str, workload: ModuleType, args: argparse.Namespace) -> int:
    with BenchHarness(name, args) as harness:
        harness.find_product()
        workload.measure(harness)
    if args.out:
        harness.record.save(Path(args.out))
    if args.hosts > 1:
        print(f"Host {args.host_index} is done. Gather the --out folders and run `bucketlog-lab bench report DIR...`.")
        return 0
    return show(Results([harness.record]), args.json, workload)


def show(results: Results, as_json: bool, workload: ModuleType | None = None) -> int:
    report = (workload or _module(results.lead.workload)).report(results)
    if results.options.get("timeline") and not as_json:
        print(tables(report), end="\n\n")
    print(report.json() if as_json else report.text())
    return 1 if report.problems else 0


def _seed(args: argparse.Namespace) -> int:
    if not args.folder and (args.checkouts or not args.endpoint):
        raise FleetError("Give --folder, or nothing would be kept.")
    with BenchHarness("seed", args) as harness:
        seed = harness.seed()
        harness.place(Layout.reference(args.checkouts))
        commit = max(seed.commit, *harness.hosts.exchange(harness.join(harness.members)))
    print(f"{args.url} was seeded with {seed.records:,} records, and is at commit {commit:,}.")
    return 0


def _module(workload: str) -> ModuleType:
    return importlib.import_module(f"bucketlog_lab.bench.workloads.{workload.replace('-', '_')}")
