"""Finds the jobs that commits have ended, from those commits alone, so that a watch can resume anywhere."""

from collections.abc import Iterable
from typing import Any, Final

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobEntry, JobRecord
from bucketlog.jobs.model import Job
from bucketlog.protocol.records import Changes, prefix_end

KEYS: Final = keys.JOB, prefix_end(keys.RUNNING)
_ENDS: Final = "done", "failed", "lost", "cancelled"


class Ends(Struct, frozen=True):
    """Which of them are wanted."""

    states: frozenset[str]
    name: str | None
    id_prefix: str

    def within(self, changes: Changes, after: int) -> list[Job]:
        """A job ends in the commit that deletes its claim; or if it is cancelled with none, in the one that says so."""
        rows = [row for row in zip(changes.keys, changes.values, changes.versions, strict=True) if row[2] > after]
        claims = {(key, commit): value for key, value, commit in rows if key.startswith(keys.RUNNING)}
        start, found = keys.job_key(self.id_prefix), []
        for key, value, commit in rows:
            if value and key.startswith(start) and b'"state":' in value:
                id, job = key.removeprefix(keys.JOB).decode(), ledger.decode(value, JobRecord)
                claim = keys.running_key(id), commit
                has_ended = claims[claim] is None if claim in claims else job.state == "cancelled"
                if has_ended and job.state in self.states and self.name in (None, job.name):
                    found.append(JobEntry(id, job, commit).show(0))
        return found


def require_ends(state: Any) -> frozenset[str]:
    """One state or several, as a list or with commas between."""
    states = _ENDS if state is None else state.split(",") if isinstance(state, str) else state
    if not (isinstance(states, Iterable) and (states := list(states)) and all(it in _ENDS for it in states)):
        raise InvalidInput(f"A watch gives jobs as they end, so each state must be one of: {', '.join(_ENDS)}.")
    return frozenset(states)
