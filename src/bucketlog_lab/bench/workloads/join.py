"""From an empty folder to the first read, by `bucketlog join` and `bucketlog get`, beside Litestream's restore."""

import argparse
import shutil
import statistics
import tempfile
from pathlib import Path

import msgspec

from bucketlog_lab.bench.churn import add_checks, check_contents, note_problem, require_one_host
from bucketlog_lab.bench.dataset import Seed
from bucketlog_lab.bench.footprint import Footprint, disk_bytes, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.peers import litestream
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count

KINDS = {"uncached": "no part cache", "first": "an empty cache", "second": "a second checkout"}


class Join(msgspec.Struct):
    used: Footprint
    requests: int
    downloaded_bytes: int
    added_bytes: int  # to the machine's disk


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--repeats", type=count, default=3, help="of each kind of join (%(default)s)")
    parser.add_argument("--alone", action="store_true", help="skip Litestream even if it is on PATH")


def measure(harness: BenchHarness) -> None:
    require_one_host(harness)
    seed, notes = harness.seed(), harness.record.notes
    if has_peer := litestream.is_installed() and not harness.args.alone:
        harness.join([0])
        litestream.replicate(harness, harness.checkout(0), seed)
    harness.set_profile(timed=True)
    harness.say("joining")
    for repeat in range(1, harness.args.repeats + 1):
        with tempfile.TemporaryDirectory(dir=harness.folder) as machine:
            for kind in KINDS:
                notes.setdefault(kind, []).append(_join(harness, seed, Path(machine), kind))
            if repeat == harness.args.repeats:
                check_contents(harness, Path(machine, "uncached"), seed)
                shutil.rmtree(Path(machine, "first"))
                check_contents(harness, Path(machine, "second"), seed)
    if has_peer:
        notes["litestream"], is_right = litestream.restore(harness, seed)
        if not is_right:
            note_problem(harness, "Litestream's copy does not hold the seeded records")


def _join(harness: BenchHarness, seed: Seed, machine: Path, kind: str) -> Join:
    checkout, cache = machine / kind, "off" if kind == "uncached" else str(machine / "cache")
    checkout.mkdir()
    environ = harness.environ("joiner") | {"BUCKETLOG_CACHE": cache}
    key, value = seed.record(harness.options["seed"] % seed.records)
    traffic_before, disk_before = harness.store.stats("joiner"), disk_bytes(machine)
    used = run_measured([harness.command, "-C", checkout, "join", harness.url], environ)
    read = run_measured([harness.command, "-C", checkout, "get", key, "--json"], environ)
    if msgspec.json.decode(read.output)["value"] != value:
        note_problem(harness, f"the first read gave {read.output!r}")
    used.seconds, used.cpu_s = used.seconds + read.seconds, used.cpu_s + read.cpu_s
    traffic = harness.store.stats("joiner") - traffic_before
    return Join(used, traffic.requests(), traffic.bytes_out(), disk_bytes(machine) - disk_before)


def report(results: Results) -> Report:
    notes = results.lead.notes
    title = f"two commands from nothing to the first read; the median of {results.options['repeats']}"
    report = Report(results, title, ["uncached_s", "uncached_mb", "second_s"])
    for kind, label in KINDS.items():
        joins = msgspec.convert(notes[kind], list[Join])
        times = sorted(join.used.seconds for join in joins)
        join = next(join for join in joins if join.used.seconds == statistics.median_high(times))
        text = f"{join.used} (from {times[0]:.2f} to {times[-1]:.2f} s); {join.requests} requests"
        text += f", {join.downloaded_bytes / 1e6:,.1f} MB down, {join.added_bytes / 1e6:,.1f} MB more disk"
        figures = {
            "s": join.used.seconds,
            "mb": join.used.peak_mb,
            "requests": join.requests,
            "bytes": join.added_bytes,
        }
        report.add(label, text, **{f"{kind}_{unit}": figure for unit, figure in figures.items()})
    if "litestream" in notes:
        used = msgspec.convert(notes["litestream"], Footprint)
        ratio = used.seconds / report.figures["uncached_s"]
        report.add("Litestream", f"{used}: {ratio:.1f} times as long", litestream_s=used.seconds, times_faster=ratio)
        report.headline.append("times_faster")
    else:
        report.add("Litestream", "skipped: --alone was given, or `litestream` is not on PATH")
    add_checks(report)
    return report
