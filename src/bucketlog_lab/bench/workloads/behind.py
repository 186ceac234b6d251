"""Checkouts that were closed for an hour, a day and two weeks catch up.

The history is made in fast-forward. The store is left with dates in the future: do not reuse it.
"""

import argparse

import msgspec

from bucketlog_lab.bench import churn
from bucketlog_lab.bench.footprint import Footprint, run_measured
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.history import COMMITS_AN_HOUR, History
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hours", type=count, default=14 * 24, help="of history (%(default)s)")
    parser.add_argument("--commits", type=count, default=COMMITS_AN_HOUR, help="an hour (%(default)s)")


def _absences(hours: int) -> list[int]:
    return sorted({min(hours, absence) for absence in (1, 24, hours)})


def measure(harness: BenchHarness) -> None:
    churn.require_one_host(harness)
    seed, hours, notes = harness.seed(), harness.args.hours, harness.record.notes
    checkouts = {absence: harness.checkout(number) for number, absence in enumerate(_absences(hours), 1)}
    # No part cache, which would hand them the parts that the others have.
    environ = harness.environ("absent") | {"BUCKETLOG_CACHE": "off"}
    harness.say(f"making {hours} hours of history")
    history = History(harness, harness.checkout(0))
    for hour in range(hours):
        if checkout := checkouts.get(hours - hour):
            checkout.mkdir(exist_ok=True)
            run_measured([harness.command, "-C", checkout, "join", harness.url], environ)
        history.write_commits(harness.args.commits)
        history.pass_an_hour()
    written = history.written()
    harness.set_profile(timed=True)
    harness.say("catching up")
    for absence, checkout in checkouts.items():
        before = harness.store.stats("absent")
        used = run_measured([harness.command, "-C", checkout, "sync", "--json"], environ)
        traffic = harness.store.stats("absent") - before
        notes[str(absence)] = used, traffic.requests(), traffic.bytes_out()
        if msgspec.json.decode(used.output)["commit"] != written.commit:
            churn.note_problem(harness, f"the checkout that was {absence} h behind did not reach {written.commit}")
    notes["head_bytes"], notes["objects"] = (
        len(harness.store.read(f"{harness.url}/head") or b""),
        len(harness.store.list(f"{harness.url}/")),
    )
    for checkout in checkouts.values():
        churn.check_contents(harness, checkout, seed, written.checksum)


def report(results: Results) -> Report:
    notes, options = results.lead.notes, results.options
    title = f"`bucketlog sync` after up to {options['hours']} hours of {options['commits']:,} commits, keys drawn Zipf"
    report = Report(results, title, [f"requests_{absence}h" for absence in _absences(options["hours"])])
    for absence in _absences(options["hours"]):
        used, requests, size = msgspec.convert(notes[str(absence)], tuple[Footprint, int, int])
        figures = {f"requests_{absence}h": requests, f"behind_{absence}h_s": used.seconds}
        report.add(f"{absence} h behind", f"{requests} requests, {size / 1e6:,.1f} MB down; {used}", **figures)
    text = f"{notes['objects']:,} objects, and a head of {notes['head_bytes']:,} bytes"
    report.add("bucket", text, head_bytes=notes["head_bytes"])
    churn.add_checks(report)
    return report
