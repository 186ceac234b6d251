"""The lines of `status` and `top` that give hung work away."""

from collections.abc import Iterator

from bucketlog.api.results import Status
from bucketlog.cli import text

OVERDUE = "overdue"


def age_rows(status: Status) -> Iterator[tuple[str, str]]:
    if status.oldest_job is not None:
        yield "oldest job", f"{status.oldest_job}, running for {text.duration(status.oldest_job_s)}"
    if status.oldest_lease is not None:
        yield "oldest lease", f"{status.oldest_lease}, held for {text.duration(status.oldest_lease_s)}"
    if late := status.overdue_schedules:
        name = max(late, key=late.__getitem__)
        yield (
            OVERDUE,
            f"{text.counted(len(late), 'schedule')}; {name} has had no runner for {text.duration(late[name])}",
        )
