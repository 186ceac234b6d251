"""An import changes records in every part of a store, and a checkout on another machine catches up."""

import argparse
import tempfile

import msgspec
import zstandard

from bucketlog_lab.bench import churn
from bucketlog_lab.bench.churn import Churn
from bucketlog_lab.bench.dataset import Checksum
from bucketlog_lab.bench.footprint import run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import CLOUD, Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count

IMPORTER, FOLLOWER = range(2)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--changes", type=count, default=10_000, help="records to import (%(default)s)")


def measure(harness: BenchHarness) -> None:
    def run(member: int, *arguments: object) -> bytes:
        line = [harness.command, "-C", harness.checkout(member), *arguments, "--json"]
        return run_measured(line, harness.member_environ(member)).output

    churn.require_one_host(harness)
    seed, notes = harness.seed(), harness.record.notes
    harness.record.layout = Layout({CLOUD: 2}, shares_machines=False)
    harness.join([IMPORTER, FOLLOWER])
    notes["snapshot_bytes"] = msgspec.json.decode(run(IMPORTER, "snapshot"))["size"]
    changes, written = Churn(harness.run, harness.args.changes, seed.large_records), Checksum()
    with tempfile.NamedTemporaryFile(dir=harness.folder) as lines:
        for number in range(changes.changes):
            key, value = changes.key(number), changes.value(number)
            written.add(key, value)
            lines.write(msgspec.json.encode({"key": key, "value": value}) + b"\n")
        lines.flush()
        lines.seek(0)
        notes["changed_bytes"] = len(zstandard.compress(lines.read()))
        run(IMPORTER, "import", lines.name)
    harness.store.reset_stats()
    run(FOLLOWER, "sync")
    notes["downloaded"] = harness.store.stats(harness.client(FOLLOWER)).bytes_out()
    churn.check_contents(harness, harness.checkout(FOLLOWER), seed, written)


def report(results: Results) -> Report:
    notes = results.lead.notes
    report = Report(results, f"an import of {results.options['changes']:,} scattered records", ["downloaded_percent"])
    percent = 100 * notes["downloaded"] / notes["snapshot_bytes"]
    text = f"{notes['downloaded'] / 1e6:,.2f} MB, {percent:.2f}% of the snapshot"
    report.add("a follower's download", text, downloaded_bytes=notes["downloaded"], downloaded_percent=percent)
    times = notes["downloaded"] / notes["changed_bytes"]
    report.add("  for each byte changed", f"{times:.2f}", downloaded_bytes_a_byte=times)
    churn.add_checks(report)
    return report
