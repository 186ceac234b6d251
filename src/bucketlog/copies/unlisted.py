"""A listing has no checksum, so the ledger is asked whether it left out any job's output."""

from bucketlog.history.outputs import END
from bucketlog.jobs.output.output import prefix_of
from bucketlog.jobs.output.verification import sharing_attempts
from bucketlog.local.view import LocalView


def shared_in(view: LocalView) -> list[str]:
    """Slow. The last object of each output."""
    return [prefix_of(*attempt) + END for attempt in sharing_attempts(view)]
