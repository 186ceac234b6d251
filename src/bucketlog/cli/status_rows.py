"""The lines of `status` and `top` that say what is wrong, or give hung work away."""

from collections.abc import Iterator

from bucketlog.api.results import Status
from bucketlog.cli import text


def age_rows(status: Status) -> Iterator[tuple[str, str]]:
    if status.oldest_job is not None:
        yield "oldest job", f"{status.oldest_job}, running for {text.duration(status.oldest_job_s)}"
    if status.oldest_lease is not None:
        yield "oldest lease", f"{status.oldest_lease}, held for {text.duration(status.oldest_lease_s)}"


def problem_rows(status: Status) -> list[tuple[str, str]]:
    return [(problem.kind, f"{problem.message} {problem.advice}".rstrip()) for problem in status.problems]
