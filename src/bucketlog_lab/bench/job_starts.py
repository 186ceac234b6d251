"""Jobs note their own starts, outside the product. Each saves its lease's generation as its result."""

from collections import Counter
from collections.abc import Container, Iterable
from typing import NamedTuple

from bucketlog_lab.bench.model import Model
from bucketlog_lab.bench.records import Write
from bucketlog_lab.bench.report import Report


class Start(NamedTuple):
    job: str
    generation: int
    runner: int

    def result(self) -> dict[str, int]:
        return {result_key(self.job): self.generation}


def result_key(job: str) -> str:
    return f"builds/results/{job}"


def add_checks_with_jobs(
    report: Report,
    jobs: Iterable[str],
    starts: list[Start],
    indirect: Iterable[Write] = (),
    orphans: Container[str] = (),
) -> Model:
    """`Report.add_checks`, and that each of these jobs has one result, from the last lease that it started on.

    The `orphans` may have none, since their last runner was killed.
    """
    # Any start may have committed its result. The model finds out which did.
    model = report.add_checks([*indirect, *(Write(start.runner, 0.0, start.result()) for start in starts)])
    for (job, lease), count in Counter((start.job, start.generation) for start in starts).items():
        if count > 1:
            report.problems.append(f"job {job} started {count} times on lease {lease}")
    newest = {start.job: start.generation for start in sorted(starts)}
    results = {job: [generation for generation, _ in model.history(result_key(job))] for job in jobs}
    wrong = [job for job in results if results[job] != [newest.get(job)]]
    for job in (job for job in wrong if results[job] or job not in orphans):
        report.problems.append(f"job {job} last started on lease {newest.get(job)}, and has results of {results[job]}")
    done, again = len(results) - len(wrong), len(starts) - len(newest)
    text = f"{done:,} of {len(results):,} saved exactly one result; {again:,} restarts under a new lease"
    report.add("jobs", text, jobs=len(results), jobs_done=done, starts=len(starts))
    return model
