"""Holds the job ledger and the saved results against the members' own diaries."""

import math
from collections import defaultdict
from typing import Any

from bucketlog_lab.bench.job_fleet import Note, read_diary, runners_in
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report


class JobReport(Report):
    def __init__(self, results: Results, what: str, headline: list[str]) -> None:
        options = results.options
        fleet = f"{runners_in(options):,} runners among {options['checkouts']:,} checkouts, TTL {options['ttl']:g} s"
        super().__init__(results, f"{what}; {fleet}", headline)
        self.notes: dict[str, list[Note]] = defaultdict(list)
        for note in read_diary(results):
            self.notes[note.kind].append(note)
        self.starts: dict[str, list[Note]] = defaultdict(list)
        for note in self.notes["start"]:
            self.starts[note.job].append(note)
        self.director: dict[str, Any] = next((trace.notes for trace in results.traces if "ledger" in trace.notes), {})

    @property
    def all_ended_s(self) -> float:
        return float(self.director.get("all_ended_s", math.inf))

    def require_single_starts(self) -> None:
        self.problems += [f"job {job} started {len(notes)} times" for job, notes in self.starts.items() if notes[1:]]

    def finish(self) -> "JobReport":
        """Adds the rows and checks that every job workload has."""
        ledger = self.director.get("ledger", {})
        self.add_traffic()
        self.add_cpu()
        add_checks_with_jobs(
            self, ledger, [Start(note.job, note.generation, note.member) for note in self.notes["start"]]
        )
        for job, (state, attempts) in ledger.items():
            started = {note.generation for note in self.starts[job]}
            if state != "done" or not started <= {generation for generation, _ in attempts}:
                self.problems.append(f"job {job} started on leases {sorted(started)}, but is {state} after {attempts}")
        if len(ledger) != self.director.get("jobs"):
            self.problems.append(f"the run gave up after seeing {len(ledger):,} jobs end")
        each = self.figures["requests"].get("PUT", 0) / max(1, len(ledger))
        self.add("cost", f"{each:.1f} PUTs a job, renewals and upkeep included", puts_a_job=each)
        return self
