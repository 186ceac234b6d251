"""`bucketlog import` of unsorted lines into a new store, then a join of it. Run at several sizes, it shows growth."""

import argparse
import shutil
import tempfile
from pathlib import Path
from typing import IO

import msgspec

from bucketlog_lab.bench.churn import add_checks, check_contents, note_problem, require_one_host
from bucketlog_lab.bench.dataset import Checksum, Seed, append_records
from bucketlog_lab.bench.footprint import Footprint, disk_bytes, run_measured
from bucketlog_lab.bench.harness import RECORDS_A_TASK, BenchHarness
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pipe", action="store_true", help="feed it lines as they are made, which needs less disk")


def measure(harness: BenchHarness) -> None:
    require_one_host(harness)
    url, notes, records = f"{harness.url}-import-{harness.run}", harness.record.notes, harness.args.records
    environ, large = harness.environ("importer") | {"BUCKETLOG_CACHE": "off"}, harness.args.large_records
    seed = Seed(0, Checksum(), Checksum(), large)
    with tempfile.TemporaryDirectory(dir=harness.folder) as scratch:
        lines, importer, joiner = (Path(scratch, name) for name in ("lines.jsonl", "importer", "joiner"))

        def make_lines(numbers: range) -> None:
            tasks = [(str(lines), n, min(numbers.stop, n + RECORDS_A_TASK), large) for n in numbers[::RECORDS_A_TASK]]
            launches = [(task, environ) for task in tasks]
            for everything, _ in harness.fleet.map(append_records, launches, CORES, SET_UP_TIMEOUT_S):
                seed.everything.merge(Checksum(*everything))
            notes["input_bytes"] = notes.get("input_bytes", 0) + lines.stat().st_size

        def feed(pipe: IO[bytes]) -> None:
            for first in range(0, records, CORES * RECORDS_A_TASK):
                make_lines(range(first, min(records, first + CORES * RECORDS_A_TASK)))
                with lines.open("rb") as made:
                    lines.unlink()
                    shutil.copyfileobj(made, pipe, 1 << 20)

        if not harness.args.pipe:
            harness.say(f"making {records:,} lines")
            make_lines(range(records))
        importer.mkdir()
        joiner.mkdir()
        run_measured([harness.command, "-C", importer, "init", url], environ)
        harness.set_profile(timed=True)
        harness.say("importing")
        command = [harness.command, "-C", importer, "import", "-" if harness.args.pipe else lines, "--json"]
        notes["import"] = run_measured(command, environ, feed=feed if harness.args.pipe else None)
        seed.commit, harness.record.seed = msgspec.json.decode(notes["import"].output)["commit"], seed
        notes["importer_bytes"] = disk_bytes(importer)
        if seed.records != records:
            note_problem(harness, f"{seed.records:,} lines were made")
        lines.unlink(missing_ok=True)
        shutil.rmtree(importer)
        notes["join"] = run_measured([harness.command, "-C", joiner, "join", url], environ)
        notes["joiner_bytes"] = disk_bytes(joiner)
        notes["verify"] = run_measured([harness.command, "-C", joiner, "verify"], environ)
        keys = harness.store.list(f"{url}/")
        notes["parts"] = sum("/parts/" in key for key in keys)
        notes["head_bytes"] = len(harness.store.read(f"{url}/head") or b"")
        notes["manifest_bytes"] = max(
            (len(harness.store.read(key) or b"") for key in keys if "/snapshots/" in key), default=0
        )
        check_contents(harness, joiner, seed)
        for key in keys:
            harness.store.delete(key)


def report(results: Results) -> Report:
    notes, source = results.lead.notes, "a pipe" if results.options["pipe"] else "a file"
    title = f"{notes['input_bytes'] / 1e6:,.0f} MB of unsorted lines from {source}, on {results.lead.cores} cores"
    report = Report(results, title, ["import_s", "import_mb", "join_s", "join_mb"])
    for name in "import", "join", "verify":
        used = msgspec.convert(notes[name], Footprint)
        figures = {"s": used.seconds, "cpu_s": used.cpu_s, "mb": used.peak_mb, "open_files": used.open_files}
        report.add(name, str(used), **{f"{name}_{unit}": figure for unit, figure in figures.items()})
    sizes = {name: notes[name] for name in ("parts", "head_bytes", "manifest_bytes", "importer_bytes", "joiner_bytes")}
    text = "{parts:,} parts, a manifest of {manifest_bytes:,} bytes and a head of {head_bytes:,}".format(**sizes)
    report.add("bucket", text, **sizes)
    importer_mb, joiner_mb = notes["importer_bytes"] / 1e6, notes["joiner_bytes"] / 1e6
    report.add("disk", f"{importer_mb:,.1f} MB left in the importer, {joiner_mb:,.1f} in the joiner")
    add_checks(report)
    return report
