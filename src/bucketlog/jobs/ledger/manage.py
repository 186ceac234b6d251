"""Cancelling, retrying and deleting jobs."""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from graphlib import TopologicalSorter
from itertools import accumulate, chain
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.timekeeping import MARGIN_S
from bucketlog.checkout import Checkout
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.checkout.reading_back import reading_back
from bucketlog.errors import Conflict, Error, OutcomeUnknown, Unfinished
from bucketlog.jobs.ledger import hooks, keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.ledger.ledger import JobEntry
from bucketlog.jobs.ledger.listing import entries, last_active_at, require_state, submissions
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.ledger.states import Move
from bucketlog.jobs.model import Job
from bucketlog.leases import grants
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes, prefix_end

_BATCH_JOBS: Final = 5000
_BATCH_BYTES: Final = 4 << 20

# It gives the changes that are not in the `HoldsEdit`, or None if the job is as wanted already.
JobEdit = Callable[[HoldsEdit, JobEntry, float], Request | None]


def cancellation(
    entry: JobEntry, now: float, by: str | None = None, superseded_by: str | None = None
) -> Request | None:
    """A running job's grant is written again.

    That closes the generation that fences the job's writes. But the grant stays open until its runner has ended the
    job, so that a retry cannot overlap it.
    """
    if (stored := entry.moved(Move.CANCEL, now)) == entry.settled(now):
        return None
    stored = replace(stored, cancelled_by=by, superseded_by=superseded_by)
    request = ledger.transition(entry, stored, f"cancel job {entry.id}")
    if not entry.is_held:
        return request
    grant_key = keys.grant_key(entry.id)
    assert entry.grant and entry.claim
    grant = grants.rewritten(entry.grant, entry.claim.first_generation)
    rewritten = {grant_key: grant, keys.running_key(entry.id): ledger.encode(entry.claim)}
    writes = ledger.writes_of(ledger.store(entry.id, stored) | rewritten)
    return replace(request, writes=writes, expect=[*request.expect, (grant_key, entry.generation)])


def cancel(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
    if request := cancellation(entry, now, edit.author):
        edit.assume(entry.id, request)
        edit.drop_holds(entry.id, entry.stored)
    return request


def with_broken_grant(view: LocalView, request: Request, id: str) -> Request:
    """The claim follows its grant to the new generation. Otherwise the job would count as ended while it may run."""
    if not ((entry := ledger.load(view, id)) and entry.is_held):
        return request
    if entry.stored.state != "cancelled":
        raise Conflict(f"Job {id!r} is running, so its runner would take its lease again. Cancel the job first.")
    claim = ledger.writes_of({keys.running_key(id): ledger.encode(entry.claim)})
    return ledger.joined(request, Request(claim, expect=entry.unchanged()))


def retry(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
    """A job that ended without a result gets its attempts and retries anew. A pending one's delay ends."""
    if (stored := entry.moved(Move.RETRY, now)) == entry.settled(now) and stored.due_at is None:
        return None
    is_delay_kept = entry.settled(now).state != "pending" and (stored.due_at or 0) > edit.time_reached - MARGIN_S
    edit.revive(entry.id, stored, stored.due_at if is_delay_kept else None)
    if entry.claim:  # it is lost, and no runner has stored that yet
        hooks.submit_hook(edit, entry, entry.settled(now))
    return Request(message=f"retry job {entry.id}")


def delete(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
    stored = entry.moved(Move.DELETE, now)
    if entry.claim:  # its ties must see it as ended
        edit.assume(entry.id, ledger.transition(entry, stored, ""))
    edit.remove(entry.id, stored)
    return Request(expect=entry.unchanged(), message=f"delete job {entry.id}")


def changing(view: LocalView, change: JobEdit, ids: Iterable[str], now: float, by: str | None = None) -> Request | None:
    """One commit for those of the jobs that are not as wanted already. None if all are."""
    edit = HoldsEdit(view, now, by)
    requests = [change(edit, entry, now) for id in ids if (entry := ledger.load(view, id))]
    request = ledger.joined(Request(), *filter(None, requests), edit.request())
    return request if request.writes.keys else None


class Selection(Struct, frozen=True):
    """The jobs that match all that is given. `since` is for a job's submission, start or end."""

    state: str | None
    name: str | None
    since: float
    id_prefix: str = ""
    runner: str | None = None

    def holds(self, entry: JobEntry, change: JobEdit, now: float) -> bool:
        job = entry.show(now)
        if last_active_at(entry, job) < self.since or self.name not in (None, job.name):
            return False
        if self.runner and not job.ran_on(self.runner):
            return False
        if self.state:
            return job.state == self.state
        is_skipped = job.reason is not None  # it runs if its dependency is retried, so it is still to be cancelled
        return is_skipped or (not job.has_ended if change is cancel else job.state in ("failed", "lost"))


async def change_many(checkout: Checkout, change: JobEdit, selection: Selection, dry_run: bool) -> list[Job]:
    """The jobs that it changed, in as many commits as that takes. It passes over those that cannot be changed.

    Jobs are retried before those that wait for them, and cancelled after, so that none is set free on the way.
    """
    clock, changed, batch = checkout.clock, list[str](), list[str]()
    require_state(selection.state)
    chosen = await read_off_the_loop(checkout, lambda view: _in_order(view, change, selection, clock.time()), 0)
    left, size = chosen[:: -1 if change is cancel else 1], _BATCH_JOBS

    def if_still_selected(edit: HoldsEdit, entry: JobEntry, now: float) -> Request | None:
        with suppress(Conflict):
            if selection.holds(entry, change, now) and (request := change(edit, entry, now)):
                batch.append(entry.id)
                return replace(request, message=f"{change.__name__} jobs")
        return None

    def plan(view: LocalView) -> Request | None:
        batch.clear()
        return changing(
            view, if_still_selected, [entry.id for entry in left[:size]], clock.latest(), checkout.env.author()
        )

    while left:
        size = len(left) if dry_run else _how_many_fit(left[:size])
        try:
            if (request := await read_off_the_loop(checkout, plan, None)) and not dry_run:
                await checkout.commit(request, ambient_fences(checkout))
        except Error as error:
            if isinstance(error, Conflict) and not error.ends_call:
                size = max(1, size // 2)  # runners are taking these very jobs
                continue
            in_doubt = len(batch) if isinstance(error, OutcomeUnknown) else 0
            if not (changed or (in_doubt and size < len(left))):
                raise
            count = f"{len(changed):,} or {len(changed) + in_doubt:,}" if in_doubt else f"{len(changed):,}"
            stopped = f"It changed {count} jobs, and then stopped ({type(error).__name__})."
            raise Unfinished(f"{stopped} Run it again to finish.") from error
        else:
            changed, left, size = changed + batch, left[size:], min(2 * size, _BATCH_JOBS)

    def shown(view: LocalView) -> list[Job]:
        survey = Survey(view, now := clock.time())
        return [survey.explained(entry.show(now)) for id in changed if (entry := ledger.load(view, id))]

    done, is_saved = f"It changed all {len(changed):,} jobs", bool(changed) and not dry_run
    with reading_back(done, "`bucketlog job list` shows them.", is_saved=is_saved):
        return await read_off_the_loop(checkout, shown, None)


def _in_order(view: LocalView, change: JobEdit, selection: Selection, now: float) -> list[JobEntry]:
    """Roughly as they would run. A cancel starts from the far end, and so meets the runners only at the last."""
    waiting = sorted(view.scan(keys.WAITING, prefix_end(keys.WAITING)), key=lambda row: (row[2], len(row[1]), row[1]))
    rows = chain(waiting, view.scan(keys.LINES, prefix_end(keys.LINES)))
    places = {keys.waiting_id(key): place for place, (key, _, _) in enumerate(rows)}

    def turn(entry: JobEntry) -> tuple[bool, int, float, float]:
        return not entry.claim, -(entry.stored.priority or 0), places.get(entry.id, math.inf), entry.stored.submitted_at

    found = entries(view, selection.id_prefix, selection.runner)
    chosen = (entry for entry in found if selection.holds(entry, change, now))
    jobs = {entry.id: entry for entry in sorted(chosen, key=turn)}
    order: TopologicalSorter[str] = TopologicalSorter(dict.fromkeys(jobs, ()))
    for id, entry in jobs.items():
        after = enumerate(entry.stored.after)
        order.add(id, *(it for index, it in after if it in jobs and entry.stored.depends_on(index, jobs[it].stored)))
    return [jobs[id] for id in order.static_order()]


def _how_many_fit(jobs: list[JobEntry]) -> int:
    sizes = accumulate(len(ledger.encode(entry.stored)) for entry in jobs)
    return max(1, sum(size <= _BATCH_BYTES for size in sizes))


class UndoneJobs:
    """The `Dependents` of a rewind. Undoing the records that a job was submitted with cancels the job."""

    def __init__(self, bucket_time: Callable[[], float]) -> None:
        self._bucket_time = bucket_time
        self._submitted_at: dict[str, float] = {}  # by id, which another job may have once this one is pruned

    def note(self, undone: Changes) -> None:
        with_records = {commit for key, commit in zip(undone.keys, undone.versions, strict=True) if key < SYSTEM}
        self._submitted_at |= {
            it.id: it.stored.submitted_at for it in submissions(undone) if it.version in with_records
        }

    def endings(self, state: State) -> Writes:
        changes: dict[bytes, bytes | None] = {}
        for id, submitted_at in self._submitted_at.items():
            if (entry := ledger.load(state, id)) and entry.stored.submitted_at == submitted_at:
                with suppress(Conflict):  # it has ended
                    writes = (cancellation(entry, self._bucket_time()) or Request()).writes
                    changes.update(zip(writes.keys, writes.values, strict=True))
        return ledger.writes_of(changes)
