"""Listing, cancelling and retrying jobs."""

import heapq
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TypeVar, get_args

from msgspec.structs import replace

from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import Conflict, InvalidInput
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.ledger import JobEntry, JobRecord
from bucketlog.jobs.model import Job, JobState
from bucketlog.protocol import records
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes, prefix_end

T = TypeVar("T")
JobEdit = Callable[[JobEntry, float], Request | None]  # None if the job is already as wanted


async def read_whole_ledger(checkout: Checkout, reader: Callable[[LocalView], T], max_staleness_s: float | None) -> T:
    """Off the loop, since a week of jobs would hold up renewals."""

    async def read() -> T:
        view = await checkout.read(lambda view: view, max_staleness_s)
        return await checkout.env.offload(lambda: reader(view))

    return await checkout.repairing(read)


def list_jobs(
    ledger_state: records.State, state: str | None, name: str | None, limit: int | None, now: float
) -> list[Job]:
    """Oldest first. A limit keeps the newest."""
    if state is not None and state not in get_args(JobState):
        raise InvalidInput(f"A job is never {state!r}. Its states are: {', '.join(get_args(JobState))}.")
    named = (entry.show(now) for entry in _entries(ledger_state) if name in (None, entry.stored.name))
    jobs = (job for job in named if state in (None, job.state))
    return sorted(jobs if limit is None else heapq.nlargest(limit, jobs, key=_age), key=_age)


def latest_failures(state: records.State, limit: int, now: float) -> list[Job]:
    """The jobs that ended last as `failed` or `lost`. It decodes few of the others."""
    ended = (entry for entry in _entries(state, b'"failed"', b'"lost"') if entry.stored.state in ("failed", "lost"))
    return [entry.show(now) for entry in heapq.nlargest(limit, ended, key=lambda entry: entry.version)]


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


def _entries(state: records.State, *words: bytes) -> Iterator[JobEntry]:
    """Given words, only the jobs whose records hold one of them."""
    for key, value, version in state.scan(keys.JOB, prefix_end(keys.JOB)):
        if not words or any(word in value for word in words):
            yield ledger.entry_of(state, key.removeprefix(keys.JOB).decode(), ledger.decode(value, JobRecord), version)


def _age(job: Job) -> tuple[float, str]:
    return job.submitted_at, job.id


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
