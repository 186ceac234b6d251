"""Cancelling and retrying jobs."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from graphlib import TopologicalSorter
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.timekeeping import MARGIN_S
from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import Conflict, LeaseLost, Unavailable, Unfinished
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.holds import HoldsEdit
from bucketlog.jobs.ledger import JobEntry
from bucketlog.jobs.listing import list_jobs, read_whole_ledger
from bucketlog.jobs.model import Job
from bucketlog.leases.fences import ambient_fences
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes

_BATCH_JOBS: Final = 500

# It gives the changes that are not in the `HoldsEdit`, or None if the job is as wanted already.
JobEdit = Callable[[HoldsEdit, JobEntry, float], Request | None]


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


def cancel(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
    if request := cancellation(entry, now):
        edit.assume(entry.id, request)
        edit.drop_holds(entry.id, entry.stored)
    return request


def retry(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
    """A job that ended without a result gets its attempts and retries anew. One that is delayed is due now."""
    stored = entry.settled(now)
    if entry.is_held:
        raise Conflict(f"The job {entry.id!r} is running. Wait for it, or cancel it first.")
    if stored.state == "done":
        raise Conflict(f"The job {entry.id!r} is done, and a job has one result. Submit it under a new id.")
    if stored.state != "pending":
        stored = replace(stored, state="pending", excused=len(stored.attempts), spared=0, keep_until=None, reason=None)
    elif stored.due_at is None:
        return None
    edit.revive(entry.id, stored)
    return Request(message=f"retry job {entry.id}")


def changing(view: LocalView, change: JobEdit, ids: Iterable[str], now: float) -> Request | None:
    """One commit for those of the jobs that are not as wanted already. None if all are."""
    edit = HoldsEdit(view, now)
    requests = [change(edit, entry, now) for id in ids if (entry := ledger.load(view, id))]
    request = ledger.joined(Request(), *filter(None, requests), edit.request())
    return request if request.writes.keys else None


class Selection(Struct, frozen=True):
    """The jobs that match all that is given. `since` is for a job's submission, or an attempt's start or end."""

    state: str | None
    name: str | None
    since: float

    def holds(self, job: Job, change: JobEdit) -> bool:
        times = [job.submitted_at, *(attempt.ended_at or attempt.started_at for attempt in job.attempts)]
        if max(times) < self.since or self.name not in (None, job.name):
            return False
        if self.state:
            return job.state == self.state
        return not job.has_ended if change is cancel else job.state in ("failed", "lost") or job.reason is not None


async def change_many(checkout: Checkout, change: JobEdit, selection: Selection, dry_run: bool) -> list[Job]:
    """The jobs that it changed, in as many commits as that takes. It passes over those that cannot be changed.

    Jobs are retried before those that wait for them, and cancelled after, so that none is set free on the way.
    """
    clock, changed = checkout.client.clock, list[str]()
    listed = await read_whole_ledger(
        checkout, lambda view: list_jobs(view, selection.state, selection.name, None, clock.time()), 0
    )
    jobs = {job.id: job for job in listed if selection.holds(job, change)}
    order: TopologicalSorter[str] = TopologicalSorter(dict.fromkeys(jobs, ()))
    for job in jobs.values():
        # An id that came back after it was pruned is another job, and could close a cycle.
        order.add(
            job.id, *(id for id in job.after if id in jobs and jobs[id].submitted_at <= job.submitted_at + MARGIN_S)
        )
    ids, size = list(order.static_order())[:: -1 if change is cancel else 1], len(jobs) if dry_run else _BATCH_JOBS
    batch: list[str] = []

    def if_still_selected(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
        with suppress(Conflict):
            if selection.holds(entry.show(now), change) and (request := change(edit, entry, now)):
                batch.append(entry.id)
                return replace(request, message=f"{change.__name__} jobs")
        return None

    def plan(view: LocalView) -> Request | None:
        batch.clear()
        return changing(view, if_still_selected, ids[:size], clock.latest())

    while ids:
        try:
            if (request := await checkout.read(plan, None)) and not dry_run:
                await checkout.commit(request, ambient_fences(checkout))
        except Conflict:
            size = max(1, size // 2)  # runners are taking these very jobs
        except (Unavailable, LeaseLost) as error:
            if not changed:
                raise
            stopped = f"It changed {len(changed):,} jobs, and then stopped ({type(error).__name__})."
            raise Unfinished(f"{stopped} Run it again to finish.") from error
        else:
            changed, ids, size = changed + batch, ids[size:], min(2 * size, _BATCH_JOBS)
    entries = await read_whole_ledger(checkout, lambda view: [ledger.load(view, id) for id in changed], None)
    return [entry.show(clock.time()) for entry in entries if entry]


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
                if job.state == "pending" and not job.attempts and job.ready_at is None:
                    self._submitted_at[key.removeprefix(keys.JOB).decode()] = job.submitted_at

    def endings(self, state: State) -> Writes:
        changes: dict[bytes, bytes | None] = {}
        for id, submitted_at in self._submitted_at.items():
            if (entry := ledger.load(state, id)) and entry.stored.submitted_at == submitted_at:
                with suppress(Conflict):  # it has ended
                    writes = (cancellation(entry, self._bucket_time()) or Request()).writes
                    changes.update(zip(writes.keys, writes.values, strict=True))
        return ledger.writes_of(changes)
