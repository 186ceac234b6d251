"""Adds jobs to any commit. The same id is the same job, so one that the ledger holds is left alone."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from graphlib import CycleError, TopologicalSorter
from itertools import islice
from typing import Any, Final, TypeVar, get_args

import msgspec
from msgspec.structs import replace

from bucketlog.bucket.timekeeping import MARGIN_S, SETTLE_S, Timekeeper
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, InvalidInput, Unavailable
from bucketlog.jobs.ledger import groups, keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit, is_contention, limit_of
from bucketlog.jobs.ledger.ledger import JobRecord, encode_args
from bucketlog.jobs.model import (
    MAX_DEPENDENCIES,
    MAX_PRIORITY,
    MAX_WAIT_S,
    Submission,
    When,
    in_units,
    require_id,
    require_label,
    require_number,
)
from bucketlog.local.view import LocalView
from bucketlog.maintenance.retention import dated_rounds
from bucketlog.protocol.documents import decode_value, require_commit_size
from bucketlog.protocol.proposals import Request

T = TypeVar("T")

MAX_JOBS_IN_COMMIT: Final = 50_000
_FIELDS: Final = tuple(Submission.__annotations__)
_MAX_AFTER_BYTES: Final = 500_000
_CLOCK_CHECK_S: Final = 1.0
_CLOCK_LAG_S: Final = 2.0  # how far the bucket's clock may be past the time that a delay counts from

NewJobs = dict[str, JobRecord]


class OtherJob(Conflict):
    """The id is taken by a job with another name, other arguments or other dependencies."""


def prepare(checkout: Checkout, submissions: Iterable[Submission]) -> NewJobs:
    if isinstance(submissions, str | bytes | Mapping) or not isinstance(submissions, Iterable):
        raise InvalidInput('`submit` must be a list like [{"name": "build", "args": {}}].')
    jobs: NewJobs = {}
    for submission in submissions:
        add_submission(checkout, jobs, submission)
    return jobs


def add_submission(checkout: Checkout, jobs: NewJobs, submission: Mapping[str, Any]) -> str:
    """Check it, and give its id."""
    stored, id = _new_job(submission, checkout.clock, checkout.env.author()), submission.get("id")
    id = f"{stored.name}-{checkout.env.random.randbytes(8).hex()}" if id is None else require_id(id)
    if not _is_same(jobs.setdefault(id, stored), stored):
        raise InvalidInput(f"Two different jobs have the id {id!r}. Give each its own.")
    if len(jobs) > MAX_JOBS_IN_COMMIT:
        raise InvalidInput(f"A commit submits at most {MAX_JOBS_IN_COMMIT:,} jobs. Split it.")
    return id


def adding(view: LocalView, jobs: NewJobs, latest: float) -> Request:
    """The writes that add those which are not in the ledger. One that is skipped at once is kept from `latest`."""
    edit = HoldsEdit(view, latest)
    add_to(edit, view, jobs)
    request = edit.request()
    require_commit_size(replace(request, expect=[], ranges=[]).key_count(), request.writes.size())
    return request


def add_to(edit: HoldsEdit, view: LocalView, jobs: NewJobs) -> None:
    """A dependency is in the ledger already or is one of `jobs`, so only those can form a cycle."""
    ledger.fetch_together(view, _with_dependencies(jobs))
    sequences: dict[str, int] = {}
    for sequence, (id, job) in enumerate(jobs.items()):
        if (existing := ledger.load(view, id)) is None:
            sequences[id] = sequence
        elif not _is_same(existing.stored, job):
            raise OtherJob(
                f"The job {id!r} exists with another name, other arguments or other dependencies, "
                "so nothing was written. Use a new id."
            )
        else:
            edit.rely_on(id)
    needs = {id: jobs[id].after for id in sequences if jobs[id].after}
    try:
        in_order = list(TopologicalSorter(needs).static_order())
    except CycleError as error:
        cycle = " after ".join(map(repr, reversed(error.args[1])))
        raise InvalidInput(f"These jobs would wait for one another for ever: {cycle[:1000]}.") from None
    for id in in_order:
        if id not in sequences and not view.get(keys.job_key(id)):
            raise Conflict(
                f"There is no job {id!r} to wait for, so nothing was written. It was never submitted, or has been "
                "pruned. Submit it first, or in the same commit."
            )
    groups.supersede(edit, view, jobs, sequences)
    if sequences:
        edit.include(Request(submits=sorted({jobs[id].name for id in sequences})))
    for id in [*(id for id in sequences if id not in needs), *filter(needs.__contains__, in_order)]:
        edit.add(id, jobs[id], sequences[id])


def _with_dependencies(jobs: NewJobs) -> Iterator[str]:
    return (each for id, job in jobs.items() for each in (id, *job.after))


async def view_for(checkout: Checkout, jobs: NewJobs, max_staleness_s: float | None) -> LocalView:
    """Only a current view can say that a dependency is unknown, that an id is still taken, or who is in line."""

    def unless_in_doubt(view: LocalView) -> LocalView | None:
        ledger.fetch_together(view, _with_dependencies(jobs))
        limits = (limit_of(view, name) for name in {job.name for job in jobs.values()})
        doubts = (job.after or job.supersedes or view.get(keys.job_key(id)) for id, job in jobs.items())
        return None if max_staleness_s != 0 and (any(limits) or any(doubts)) else view

    return await checkout.read(unless_in_doubt, max_staleness_s) or await checkout.read(lambda view: view, 0)


async def dated_addition(checkout: Checkout, jobs: NewJobs, max_staleness_s: float | None) -> Request:
    """As `adding`, with their times by the bucket's clock even if they were prepared before its first reply."""
    await view_for(checkout, jobs, max_staleness_s)
    request = await _read_addition(checkout, jobs)
    if not request.writes.keys or not await redate(checkout, jobs):
        return request
    return await _read_addition(checkout, jobs)


async def redate(checkout: Checkout, jobs: NewJobs) -> bool:
    """Whether it had to change their times."""
    if any(job.due_at for job in jobs.values()):
        await learn_time(checkout)
    elif jobs and not checkout.clock.has_heard:
        await checkout.sync()
    clock = checkout.clock
    now = round(clock.job_time(), 3)
    start = clock.delays_begin()
    errors_s = [now - job.submitted_at for job in jobs.values()]
    errors_s += [start - job.delay_began_at for job in jobs.values() if job.due_at]
    if all(abs(error_s) < _CLOCK_CHECK_S for error_s in errors_s):
        return False
    for id, job in jobs.items():
        dated = replace(job, submitted_at=now)
        jobs[id] = dated.delayed(start, job.due_at - job.delay_began_at) if job.due_at else dated
    return True


def delayed_by_runner(checkout: Checkout, job: JobRecord, delay_s: float) -> JobRecord:
    """A completion cannot wait to learn the time, as a submission does."""
    clock = checkout.clock
    if not delay_s:
        return job.delayed(clock.delays_end(), 0)
    return job.delayed(clock.delays_begin(), _CLOCK_LAG_S + delay_s)


def dated_by_runner(checkout: Checkout, jobs: NewJobs) -> NewJobs:
    """A result's jobs, with their delays counted from its completion."""
    delays = {id: job.due_at - job.delay_began_at - _CLOCK_LAG_S for id, job in jobs.items() if job.due_at}
    return jobs | {id: delayed_by_runner(checkout, jobs[id], delay_s) for id, delay_s in delays.items()}


async def learn_time(checkout: Checkout) -> None:
    """Return once something bears the bucket's date out: this machine, a second reply and the log, or time."""
    clock, left_s = checkout.clock, checkout.env.patience(SETTLE_S + checkout.timeout_s)
    if not clock.has_heard:
        await checkout.sync()
    while (doubt_s := clock.latest_likely() - clock.earliest()) > MARGIN_S:
        if not left_s():
            raise Unavailable("The bucket's dates keep changing, so nothing was written. Run `bucketlog doctor`.")
        times = [time for time, _ in dated_rounds(await checkout.head())]
        # The newest alone will not do, since a short spell of wrong dates may have gone into it.
        long_ago = min(clock.time(), max(times)) - SETTLE_S
        older = max((time for time in times if time <= long_ago), default=min(times))
        if clock.is_settled or all(abs(time - clock.time()) < doubt_s / 2 for time in (older, max(times))):
            return
        await asyncio.sleep(_CLOCK_CHECK_S)


async def save_with(checkout: Checkout, request: Request, jobs: NewJobs, save: Callable[[Request], Awaitable[T]]) -> T:
    """Commit the request and the jobs, trying again if someone else submits one of them first."""
    addition = await dated_addition(checkout, jobs, checkout.timeout_s if jobs else None)
    while True:
        try:
            return await save(ledger.joined(request, addition))
        except Conflict as conflict:
            if conflict.is_at_users_key:  # later writes of its line may have landed
                raise
            tried, addition = addition, await _read_addition(checkout, jobs)
            if conflict.ends_call or (addition.expect == tried.expect and not is_contention(conflict, request)):
                raise


async def _read_addition(checkout: Checkout, jobs: NewJobs) -> Request:
    return await checkout.plan_in_line(lambda view: adding(view, jobs, checkout.clock.latest()), None)


def _new_job(submission: Any, clock: Timekeeper, author: str) -> JobRecord:
    if not isinstance(submission, Mapping) or "name" not in submission or submission.keys() - _FIELDS:
        raise InvalidInput(f"A job to submit is an object with a name, and only these fields: {', '.join(_FIELDS)}.")
    queue, priority, delay = submission.get("queue"), submission.get("priority"), submission.get("delay", 0)
    if priority is not None:
        require_number(priority, "priority", -MAX_PRIORITY, MAX_PRIORITY, whole=True)
    require_number(delay := in_units(delay, "delay"), "delay", 0, MAX_WAIT_S)
    if (when := submission.get("when", "done")) not in get_args(When):
        raise InvalidInput(f'`when` must be "done" or "ended", not {when!r}.')
    group, supersedes = submission.get("group"), submission.get("supersede", False)
    if not isinstance(supersedes, bool) or (supersedes and group is None):
        raise InvalidInput("`supersede` is true or false, and needs the `group` whose earlier jobs it is to cancel.")
    job = JobRecord(
        require_label(submission["name"], "job name"),
        round(clock.job_time(), 3),
        encode_args(submission.get("args")),
        queue=None if queue is None else require_label(queue, "queue"),
        priority=priority,
        after=_dependencies(submission.get("after", ())),
        when=when,
        submitted_by=author,
        group=None if group is None else require_label(group, "group"),
        supersedes=supersedes,
    )
    return job.delayed(clock.delays_begin(), _CLOCK_LAG_S + delay) if delay else job


def _dependencies(after: Any) -> list[str]:
    if isinstance(after, str | bytes | Mapping) or not isinstance(after, Iterable):
        raise InvalidInput('`after` must be a list of ids, such as ["build-17"].')
    ids = list(map(require_id, islice(after, MAX_DEPENDENCIES + 1)))
    if len(ids) > MAX_DEPENDENCIES or sum(len(id.encode()) for id in ids) > _MAX_AFTER_BYTES:
        raise InvalidInput(
            f"A job waits for at most {MAX_DEPENDENCIES:,} others, whose ids have at most {_MAX_AFTER_BYTES:,} bytes. "
            "Put a job between that waits for some of them."
        )
    return list(dict.fromkeys(ids))


def is_same_args(one: msgspec.Raw, other: msgspec.Raw) -> bool:
    return one == other or _is_same_value(decode_value(one), decode_value(other))


def _is_same_value(one: Any, other: Any) -> bool:
    """As JSON. To Python, `true` equals 1."""
    if isinstance(one, dict) and isinstance(other, dict):
        return one.keys() == other.keys() and all(_is_same_value(one[name], other[name]) for name in one)
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(_is_same_value, one, other))
    return isinstance(one, bool) == isinstance(other, bool) and bool(one == other)


def _is_same(one: JobRecord, other: JobRecord) -> bool:
    is_same_wait = set(one.after) == set(other.after) and (one.when == other.when or not one.after)
    return one.name == other.name and is_same_args(one.args, other.args) and is_same_wait
