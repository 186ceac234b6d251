"""Submitting and inspecting jobs. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING, Any

from bucketlog.api.handles import Through, tracked
from bucketlog.api.ordering import ordered, ordered_as
from bucketlog.api.results import epoch_seconds
from bucketlog.api.streams import AsyncListing, AsyncWatch
from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout import Holds, naming_writes
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.checkout.reading_back import reading_back
from bucketlog.errors import Error, InvalidInput, OutcomeUnknown, Unfinished
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import require_limit
from bucketlog.protocol.proposals import Request

if TYPE_CHECKING:
    from datetime import datetime

    from bucketlog.history.events import LineageChanged
    from bucketlog.jobs.ledger.ledger import JobEntry
    from bucketlog.jobs.ledger.manage import JobEdit
    from bucketlog.jobs.model import Job, Output, Submission, When


class AsyncJobLedger:
    """The store's jobs, which any checkout may submit, inspect or change."""

    def __init__(self, database: AsyncWrites) -> None:
        self._database = database

    @ordered_as(Holds.UNTIL_VERDICT)
    async def submit(
        self,
        name: str,
        id: str | None = None,
        args: Any = None,
        *,
        queue: str | None = None,
        priority: int | None = None,
        delay: float = 0,
        after: Iterable[str] = (),
        when: When = "done",
        group: str | None = None,
        supersede: bool = False,
    ) -> Job:
        """The same id is the same job: if the ledger holds it, this returns it and writes nothing.

        It waits until the jobs in `after` are done, and is cancelled if one ends otherwise; or `when` they have ended.
        With `supersede`, the same commit cancels the earlier jobs of its `group`.
        """
        from msgspec.structs import replace

        from bucketlog.jobs.ledger import keys, ledger
        from bucketlog.jobs.ledger import submit as submissions
        from bucketlog.jobs.ledger.queues import Survey

        checkout = self._database._checkout
        wanted: Submission = {"name": name, "id": id, "args": args, "queue": queue, "priority": priority}
        wanted |= {"delay": delay, "after": after, "when": when, "group": group, "supersede": supersede}
        jobs = submissions.prepare(checkout, [wanted])
        [id] = jobs
        place = checkout.hold_line(Holds.UNTIL_COMMIT, stands_at=keys.job_key(id))
        await checkout.settle_abandoned_writes()
        request = await submissions.dated_addition(checkout, jobs, self._database._max_staleness or 0)
        route = None

        def plan(view: LocalView) -> Request | None:
            nonlocal request, route
            route = jobs[id].queue or Survey(view, 0).route_of(jobs[id].name)
            request = submissions.adding(view, jobs, checkout.clock.latest())
            return replace(request, message=f"submit job {id}") if request.writes.keys else None

        # An earlier call may be deleting it.
        while place.is_behind_edit and not request.writes.keys and await checkout.plan_in_line(plan, None) is not None:
            request = await submissions.dated_addition(checkout, jobs, None)
        if request.writes.keys and (
            saved := await checkout.update(plan, ambient_fences(checkout), max_staleness_s=None)
        ):
            written = dict(zip(request.writes.keys, request.writes.values, strict=True))[keys.job_key(id)]
            entry = ledger.JobEntry(id, ledger.decode(written or b"", ledger.JobRecord), saved.commit)
            return replace(entry.show(checkout.clock.time()), queue=route, created=True)
        # It may be pruned between the two reads.
        return await self._load(id, max_staleness=None) or await self.submit(
            **wanted | {"id": id, "after": jobs[id].after}
        )

    async def list(
        self,
        state: str | None = None,
        name: str | None = None,
        limit: int | None = None,
        *,
        id_prefix: str | None = None,
        since: float | datetime | None = None,
        queue: str | None = None,
        runner: str | None = None,
    ) -> builtins.list[Job]:
        """Oldest first. A limit keeps the newest, and `since` those that were submitted, started or ended since.

        `runner` keeps those that the runner or machine of that name has made an attempt at.
        """
        from bucketlog.jobs.ledger.listing import last_active_at, list_jobs
        from bucketlog.jobs.ledger.queues import Survey
        from bucketlog.jobs.model import DEFAULT_QUEUE, require_id_prefix, require_label, require_runner

        checkout = self._database._checkout
        require_limit(limit)
        start, since_s = require_id_prefix(id_prefix), epoch_seconds(since, "since", -math.inf)
        if queue is not None:
            require_label(queue, "queue")
        runner = None if runner is None else require_runner(runner)

        def listing(view: LocalView) -> builtins.list[Job]:
            survey = Survey(view, now := checkout.clock.time())

            def is_wanted(entry: JobEntry, job: Job) -> bool:
                is_in_queue = queue is None or queue == (job.queue or survey.route_of(job.name) or DEFAULT_QUEUE)
                return is_in_queue and (since is None or last_active_at(entry, job) >= since_s)

            return [*map(survey.explained, list_jobs(view, state, name, limit, now, start, is_wanted, runner))]

        return await read_off_the_loop(checkout, listing, self._database._max_staleness)

    async def show(self, id: str) -> Job | None:
        """None if the ledger does not hold it now. Attempts have their output if it is shared, or if they ran here."""
        job = await self._load(id, self._database._max_staleness)
        if job is None and self._database._max_staleness:  # a teammate may have just submitted it
            job = await self._load(id, max_staleness=0)
        return await self._in_full(job)

    def logs(self, id: str, *, follow: bool = False) -> AsyncListing[Output]:
        """What its attempts printed: all of it if their definition shares it, and else the end of those that ran here.

        With `follow` it goes on until the job has ended. Raises `InvalidInput` if the ledger does not hold the job.
        """
        from bucketlog.jobs.model import require_id
        from bucketlog.jobs.output.transcript import OutputReader

        reader = OutputReader(self._database._checkout, partial(self._load, require_id(id), max_staleness=0), follow)
        return AsyncListing(self._database, reader.next_batch, None)

    def watch(
        self,
        state: str | Iterable[str] | None = None,
        name: str | None = None,
        *,
        id_prefix: str | None = None,
        after: int | None = None,
    ) -> AsyncWatch[Job | LineageChanged]:
        """Each job as it ends in one of those states, from now or after a commit. Otherwise it is like `db.watch`."""
        from bucketlog.history.feed import Feed
        from bucketlog.jobs.ledger.ends import KEYS, Ends, require_ends
        from bucketlog.jobs.model import require_id_prefix, require_label

        name = None if name is None else require_label(name, "job name")
        ends = Ends(require_ends(state), name, require_id_prefix(id_prefix))
        start = partial(Feed, self._database._checkout, KEYS, through=None, events_in=ends.within)
        return AsyncWatch.of(self._database, start, after)

    async def _in_full(self, job: Job | None) -> Job | None:
        from bucketlog.jobs.output.output import with_output

        return job and await with_output(self._database._checkout, job)

    async def _load(self, id: str, max_staleness: float | None) -> Job | None:
        from bucketlog.jobs import model
        from bucketlog.jobs.ledger import ledger
        from bucketlog.jobs.ledger.queues import Survey

        checkout = self._database._checkout
        id = model.require_id(id)

        def shown(view: LocalView) -> Job | None:
            entry, now = ledger.load(view, id), checkout.clock.time()
            return Survey(view, now).explained(entry.show(now)) if entry else None

        return await checkout.read(shown, max_staleness)

    async def wait(self, id: str, timeout: float | None = None) -> Job | None:
        """The job once it has ended, or as it stands after the timeout."""
        from bucketlog.jobs import model

        checkout = self._database._checkout
        if timeout is not None:
            model.require_number(timeout, "timeout", 0, model.MAX_WAIT_S)
        left_s = checkout.env.wait(model.MAX_WAIT_S if timeout is None else timeout)
        async with checkout.keeping_to(timeout):
            job = await self._wait_until(id, lambda job: job.has_ended, left_s)
        return await self._in_full(job)

    async def wait_many(self, id_prefix: str, timeout: float | None = None) -> builtins.list[Job]:
        """The jobs whose ids start with that, once they have all ended, or as they stand after the timeout."""
        from bucketlog.jobs import model

        checkout = self._database._checkout
        model.require_label(id_prefix, "job id's prefix", model.MAX_ID_BYTES)
        if timeout is not None:
            model.require_number(timeout, "timeout", 0, model.MAX_WAIT_S)
        left_s = checkout.env.wait(model.MAX_WAIT_S if timeout is None else timeout)
        async with checkout.keeping_to(timeout):
            await checkout.sync()
            while True:
                jobs = await self.list(id_prefix=id_prefix)
                if not ((unended := [job.id for job in jobs if not job.has_ended]) and left_s()):
                    return jobs
                # Any order of ends then takes few listings.
                await self._wait_until(checkout.env.random.choice(unended), lambda job: job.has_ended, left_s)

    async def cancel(self, id: str) -> Job | None:
        """End a pending or running job. Nothing that it writes from now on is saved, and its runner stops it."""
        from bucketlog.jobs.ledger.manage import cancel

        return await self._change(id, cancel)

    @ordered_as(Holds.UNTIL_COMMIT)
    async def retry(self, id: str) -> Job | None:
        """Make a failed, lost or cancelled job pending again."""
        from bucketlog.jobs.ledger.manage import retry

        await self._see_end_through(id)
        return await self._change(id, retry)

    @ordered_as(Holds.UNTIL_COMMIT)
    async def delete(self, id: str, *, dry_run: bool = False) -> bool:
        """Remove a job that has ended, with its arguments and output. False if the ledger does not hold it.

        The history keeps its arguments until that is collected. After `Unfinished`, call it again.
        """
        from bucketlog.jobs import model
        from bucketlog.jobs.ledger import manage
        from bucketlog.jobs.output import output

        checkout = self._database._checkout
        id = model.require_id(id)

        def plan(view: LocalView) -> Request | None:
            return manage.changing(view, manage.delete, [id], checkout.clock.latest())

        if dry_run:
            return await checkout.read(plan, 0) is not None
        await self._see_end_through(id)
        with naming_writes():
            try:
                saved = await checkout.update(plan, ambient_fences(checkout))
            except OutcomeUnknown as error:  # whose id would say nothing of the output
                raise Unfinished(
                    f"The ledger may or may not hold the job {id!r} now, and its output remains"
                    f"{checkout.client.reason()}. Delete it again to finish."
                ) from error
            try:
                await output.erase(checkout, id)  # even of an absent job, in case an earlier call got no further
            except Error as error:
                raise Unfinished(
                    f"The ledger does not hold the job {id!r} now, but its output may remain. {error} "
                    "Delete it again to finish."
                ) from error
        return saved is not None

    async def cancel_many(
        self,
        state: str | None = None,
        name: str | None = None,
        since: float | datetime | None = None,
        *,
        id_prefix: str | None = None,
        dry_run: bool = False,
    ) -> builtins.list[Job]:
        """Cancel the jobs that match, and give those that it changed.

        With no `state`, it takes those that are pending, running, or cancelled by a dependency.
        `since` is Unix seconds or a datetime, and keeps the jobs that were submitted, started or ended from then on.
        """
        from bucketlog.jobs.ledger.manage import cancel

        return await self._change_many(cancel, state, name, since, id_prefix, dry_run)

    async def retry_many(
        self,
        state: str | None = None,
        name: str | None = None,
        since: float | datetime | None = None,
        *,
        id_prefix: str | None = None,
        runner: str | None = None,
        dry_run: bool = False,
    ) -> builtins.list[Job]:
        """Like `cancel_many`. With no `state`, it takes jobs that are failed, lost, or cancelled by a dependency."""
        from bucketlog.jobs.ledger.manage import retry

        return await self._change_many(retry, state, name, since, id_prefix, dry_run, runner)

    @ordered
    async def _change_many(
        self,
        change: JobEdit,
        state: str | None,
        name: str | None,
        since: float | datetime | None,
        id_prefix: str | None,
        dry_run: bool,
        runner: str | None = None,
    ) -> builtins.list[Job]:
        from bucketlog.jobs.ledger.left_ties import undo_left_ties
        from bucketlog.jobs.ledger.manage import Selection, change_many, retry
        from bucketlog.jobs.model import require_id_prefix, require_runner

        if (state, name, since, id_prefix, runner) == (None,) * 5:
            raise InvalidInput(
                "Say which jobs: give a state, a name, an id prefix, or a time since which they were active."
            )
        since_s, runner = epoch_seconds(since, "since", -math.inf), None if runner is None else require_runner(runner)
        selection = Selection(state, name, since_s, require_id_prefix(id_prefix), runner)
        checkout = self._database._checkout
        if not dry_run:
            await checkout.settle_abandoned_writes()
            if change is retry:
                await checkout.sync()
                await undo_left_ties(checkout)
        with naming_writes():
            changed = await change_many(checkout, change, selection, dry_run)
            if changed and not dry_run:
                await undo_left_ties(checkout)
            return changed

    async def _see_end_through(self, id: str) -> None:
        """Wait for a cancelled job to stop, and have the jobs that wait for it hear of its end."""
        from bucketlog.jobs.ledger.left_ties import undo_left_ties

        checkout = self._database._checkout
        await checkout.settle_abandoned_writes()
        left_s = checkout.env.wait(checkout.timeout_s)
        await self._wait_until(id, lambda job: job.state != "cancelled" or not _is_stopping(job), left_s)
        await undo_left_ties(checkout, [id])

    async def _wait_until(self, id: str, is_ready: Callable[[Job], bool], left_s: Callable[[], float]) -> Job | None:
        from bucketlog.history.sieve import Sieve
        from bucketlog.jobs.ledger import keys

        checkout = self._database._checkout
        position = await checkout.sync()
        while (
            (job := await self._load(id, self._database._max_staleness))
            and not is_ready(job)
            and (remaining_s := left_s())
        ):
            records = keys.job_key(id), keys.running_key(id), keys.grant_key(id)
            with Sieve.of(checkout).sleeping(records, position) as sleeper:
                await sleeper.woken.wait(remaining_s)
            position = await checkout.wait_for_round(sleeper.passed.round, left_s())
        return job

    @ordered_as(Holds.UNTIL_COMMIT)
    async def _change(self, id: str, change: JobEdit) -> Job | None:
        from bucketlog.jobs import model
        from bucketlog.jobs.ledger.left_ties import jobs_changed_by, undo_left_ties
        from bucketlog.jobs.ledger.manage import changing

        checkout = self._database._checkout
        id = model.require_id(id)

        changed = [id]

        def plan(view: LocalView) -> Request | None:
            if request := changing(view, change, [id], checkout.clock.latest(), checkout.env.author()):
                changed.extend(jobs_changed_by(request))
            return request

        with naming_writes():
            saved = await checkout.update(plan, ambient_fences(checkout))
            await undo_left_ties(checkout, changed)
            with reading_back(f"It changed the job {id!r}", "`bucketlog job show` shows it.", is_saved=bool(saved)):
                return await self._load(id, max_staleness=None)


class JobWrites(Through):
    submit = tracked(AsyncJobLedger.submit)
    cancel = tracked(AsyncJobLedger.cancel)
    retry = tracked(AsyncJobLedger.retry)
    delete = tracked(AsyncJobLedger.delete, is_in_steps=True)
    cancel_many = tracked(AsyncJobLedger.cancel_many, is_in_steps=True)
    retry_many = tracked(AsyncJobLedger.retry_many, is_in_steps=True)


def _is_stopping(job: Job) -> bool:
    return any(attempt.outcome == "running" for attempt in job.attempts)
