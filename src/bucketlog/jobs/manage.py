"""Cancelling and retrying jobs."""

from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from bucketlog.errors import Conflict
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.ledger import JobEntry
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes

JobEdit = Callable[[JobEntry, float], Request | None]  # None if the job is already as wanted


def cancellation(entry: JobEntry, now: float) -> Request | None:
    """A running job's grant is written again, unchanged.

    That closes the generation that fences the job's writes. But the grant stays open until its runner has ended the
    job, so that a retry cannot overlap it.
    """
    stored = entry.settled(now)
    if stored.state == "cancelled":
        return None
    if stored.state not in ("pending", "lost"):  # the runner of a lost job may yet come back to it
        raise Conflict(f"The job {entry.id!r} has already ended as {stored.state}, so there is nothing to cancel.")
    stored = stored.ended("cancelled", now)
    request = ledger.transition(entry, stored, f"cancel job {entry.id}")
    if not entry.is_held:
        return request
    grant_key = keys.grant_key(entry.id)
    rewritten = {grant_key: entry.grant, keys.running_key(entry.id): ledger.encode(entry.claim)}
    writes = ledger.writes_of(ledger.store(entry.id, stored) | rewritten)
    return replace(request, writes=writes, expect=[*request.expect, (grant_key, entry.generation)])


def retrial(entry: JobEntry, now: float) -> Request | None:
    """A job that ended without a result gets its attempts and retries anew. One that is waiting is due now."""
    stored = entry.settled(now)
    if entry.is_held:
        raise Conflict(f"The job {entry.id!r} is running. Wait for it, or cancel it first.")
    if stored.state == "done":
        raise Conflict(f"The job {entry.id!r} is done, and a job has one result. Submit it under a new id.")
    if stored.state != "pending":
        stored = replace(stored, state="pending", excused=len(stored.attempts), spared=0, keep_until=None)
    elif stored.due_at is None:
        return None
    return ledger.transition(entry, replace(stored, due_at=None), f"retry job {entry.id}")


class UndoneJobs:
    """The `Dependents` of a rewind. Undoing the records that a job was submitted with cancels the job."""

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
