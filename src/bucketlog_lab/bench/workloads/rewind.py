"""A few commits are rewound, and a checkout on another machine, which had applied them, catches up.

The store has changes in every part since its last snapshot, as one in use does. Without them any rewind is cheap.
"""

import argparse

import msgspec

from bucketlog_lab.bench import churn
from bucketlog_lab.bench.churn import Churn
from bucketlog_lab.bench.dataset import run_key
from bucketlog_lab.bench.footprint import Footprint, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count

REWINDER, FOLLOWER = range(2)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--commits", type=count, default=3, help="to undo (%(default)s)")
    parser.add_argument("--changes", type=count, default=10_000, help="before those, which stay (%(default)s)")


def measure(harness: BenchHarness) -> None:
    def run(member: int, *arguments: object) -> Footprint:
        line = [harness.command, "-C", harness.checkout(member), *arguments, "--json"]
        return run_measured(line, harness.member_environ(member))

    churn.require_one_host(harness)
    seed, notes = harness.seed(), harness.record.notes
    harness.record.layout = Layout({CLOUD: 2}, shares_machines=False)
    harness.join([REWINDER, FOLLOWER])
    notes["snapshot_bytes"] = msgspec.json.decode(run(REWINDER, "snapshot").output)["size"]
    changes = Churn(harness.run, harness.args.changes, seed.large_records)
    written = churn.write_changes(harness, harness.checkout(REWINDER), changes)
    before = harness.join([REWINDER])
    for rank in range(harness.args.commits):
        run(REWINDER, "put", run_key(harness.run, rank), rank)
    run(FOLLOWER, "sync")
    harness.set_profile(timed=True)
    harness.store.reset_stats()
    notes["rewind"] = run(REWINDER, "rewind", "--to", before, "--yes")
    notes["sync"] = run(FOLLOWER, "sync")
    notes["uploaded"] = harness.store.stats(harness.client(REWINDER)).bytes_in()
    notes["downloaded"] = harness.store.stats(harness.client(FOLLOWER)).bytes_out()
    harness.set_profile(timed=False)
    churn.check_contents(harness, harness.checkout(FOLLOWER), seed, written)


def report(results: Results) -> Report:
    notes = results.lead.notes
    report = Report(results, f"a rewind of {results.options['commits']} commits", ["rewind_s", "downloaded_percent"])
    rewind, sync = (msgspec.convert(notes[step], Footprint) for step in ("rewind", "sync"))
    report.add("the rewind", f"{rewind}; {notes['uploaded'] / 1e6:,.2f} MB up", rewind_s=rewind.seconds)
    report.add("a follower's sync", str(sync), sync_s=sync.seconds)
    percent = 100 * notes["downloaded"] / notes["snapshot_bytes"]
    text = f"{notes['downloaded'] / 1e6:,.2f} MB, {percent:.2f}% of the snapshot"
    report.add("its download", text, downloaded_bytes=notes["downloaded"], downloaded_percent=percent)
    churn.add_checks(report)
    return report
