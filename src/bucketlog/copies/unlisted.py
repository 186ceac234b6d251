"""A listing has no checksum, so the ledger is asked whether it left out any job's output."""

from bucketlog.history.outputs import END
from bucketlog.jobs.output.output import prefix_of
from bucketlog.jobs.output.verification import sharing_attempts
from bucketlog.local.view import LocalView


def shared_in(view: LocalView) -> list[str]:
    """Slow. The last object of each output, which a late one may never get."""
    return [prefix_of(id, attempt.generation) + END for id, attempt in sharing_attempts(view)]


def late_in(view: LocalView) -> list[str]:
    """Slow. Those of them that are late."""
    return [prefix_of(id, it.generation) + END for id, it in sharing_attempts(view) if not it.is_output_shared]
