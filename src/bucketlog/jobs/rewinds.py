"""A job that was submitted in one commit with records rests on them, so a rewind that undoes them cancels it."""

from collections.abc import Callable
from contextlib import suppress

from bucketlog.errors import Conflict
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.manage import cancellation
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes


class UndoneJobs:
    """The `Dependents` of a rewind."""

    def __init__(self, bucket_time: Callable[[], float]) -> None:
        self._bucket_time = bucket_time
        self._submitted_at: dict[str, float] = {}  # by id, which another job may have once this one is pruned

    def note(self, undone: Changes) -> None:
        with_records = {commit for key, commit in zip(undone.keys, undone.versions, strict=True) if key < SYSTEM}
        for key, value, commit in zip(undone.keys, undone.values, undone.versions, strict=True):
            if value and commit in with_records and key.startswith(keys.JOB):
                job = ledger.decode(value, ledger.JobRecord)
                if job.state == "pending" and not job.attempts:
                    self._submitted_at[key.removeprefix(keys.JOB).decode()] = job.submitted_at

    def endings(self, state: State) -> Writes:
        changes: dict[bytes, bytes | None] = {}
        for id, submitted_at in self._submitted_at.items():
            if (entry := ledger.load(state, id)) and entry.stored.submitted_at == submitted_at:
                with suppress(Conflict):  # it has ended
                    writes = (cancellation(entry, self._bucket_time()) or Request()).writes
                    changes.update(zip(writes.keys, writes.values, strict=True))
        return ledger.writes_of(changes)
