"""Submitting and inspecting jobs. The code behind them is loaded on first use."""

from __future__ import annotations

import builtins
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from bucketlog.api.writes import AsyncWrites
from bucketlog.checkout import LocalView, naming_writes
from bucketlog.errors import Conflict
from bucketlog.leases.fences import ambient_fences
from bucketlog.protocol.documents import require_limit
from bucketlog.protocol.proposals import Request

if TYPE_CHECKING:
    from bucketlog.jobs.manage import JobEdit
    from bucketlog.jobs.model import Job, Submission


class AsyncJobLedger:
    """The store's jobs, which any checkout may submit, inspect or change."""

    def __init__(self, database: AsyncWrites) -> None:
        self._database = database

    async def submit(
        self,
        name: str,
        id: str | None = None,
        args: Any = None,
        *,
        queue: str | None = None,
        priority: int | None = None,
        delay: float = 0,
    ) -> Job:
        """The same id is the same job: if the ledger holds it, this returns it and writes nothing."""
        from msgspec.structs import replace

        from bucketlog.jobs import ledger
        from bucketlog.jobs import submit as submissions

        checkout = self._database._checkout
        wanted: Submission = {"name": name, "id": id, "args": args, "queue": queue, "priority": priority}
        jobs = submissions.prepare(checkout, [wanted | {"delay": delay}])
        [id] = jobs
        max_staleness: float | None = self._database._max_staleness or 0
        while (request := await submissions.dated_addition(checkout, jobs, max_staleness)).expect:
            try:
                saved = await checkout.commit(replace(request, message=f"submit job {id}"), ambient_fences(checkout))
            except Conflict:
                max_staleness = 0
            else:
                return replace(ledger.JobEntry(id, jobs[id], saved.commit).show(checkout.client.time()), created=True)
        # It may be pruned between the two reads.
        return await self._load(id) or await self.submit(name, id, args, queue=queue, priority=priority, delay=delay)

    async def list(
        self, state: str | None = None, name: str | None = None, limit: int | None = None
    ) -> builtins.list[Job]:
        """Oldest first. A limit keeps the newest."""
        from bucketlog.jobs.listing import list_jobs, read_whole_ledger

        checkout = self._database._checkout
        require_limit(limit)
        now, max_staleness = checkout.client.time, self._database._max_staleness
        return await read_whole_ledger(checkout, lambda view: list_jobs(view, state, name, limit, now()), max_staleness)

    async def show(self, id: str) -> Job | None:
        """None if the ledger does not hold it. Attempts have their output if it is shared, or if they ran here."""
        return await self._with_output(await self._load(id))

    async def _with_output(self, job: Job | None) -> Job | None:
        from bucketlog.jobs.output import with_output

        return job and await with_output(self._database._checkout, job)

    async def _load(self, id: str) -> Job | None:
        from bucketlog.jobs import ledger, model

        checkout = self._database._checkout
        model.require_id(id)
        entry = await checkout.read(lambda view: ledger.load(view, id), self._database._max_staleness)
        return entry.show(checkout.client.time()) if entry else None

    async def wait(self, id: str, timeout: float | None = None) -> Job | None:
        """The job once it has ended, or as it stands after the timeout."""
        from bucketlog.jobs import model

        checkout = self._database._checkout
        if timeout is not None:
            model.require_number(timeout, "timeout", 0, model.MAX_WAIT_S)
        give_up_at = checkout.env.now() + (model.MAX_WAIT_S if timeout is None else timeout)
        return await self._with_output(await self._wait_until(id, lambda job: job.has_ended, give_up_at))

    async def cancel(self, id: str) -> Job | None:
        """End a pending or running job. Nothing that it writes from now on is saved, and its runner stops it."""
        from bucketlog.jobs.manage import cancellation

        return await self._change(id, cancellation)

    async def retry(self, id: str) -> Job | None:
        """Make a failed, lost or cancelled job pending again."""
        from bucketlog.jobs.manage import retrial

        checkout = self._database._checkout
        give_up_at = checkout.env.now() + checkout.timeout_s
        await self._wait_until(id, lambda job: job.state != "cancelled" or not _is_stopping(job), give_up_at)
        return await self._change(id, retrial)

    async def _wait_until(self, id: str, is_ready: Callable[[Job], bool], give_up_at: float) -> Job | None:
        checkout = self._database._checkout
        position = await checkout.sync()
        while (job := await self._load(id)) and not is_ready(job) and checkout.env.now() < give_up_at:
            position = await checkout.wait_for_round(position.round, give_up_at - checkout.env.now())
        return job

    async def _change(self, id: str, change: JobEdit) -> Job | None:
        from bucketlog.jobs import ledger, model

        checkout = self._database._checkout
        model.require_id(id)

        def plan(view: LocalView) -> Request | None:
            entry = ledger.load(view, id)
            return change(entry, checkout.client.clock.latest()) if entry else None

        with naming_writes():
            await checkout.update(plan, ambient_fences(checkout))
            entry = await checkout.read(lambda view: ledger.load(view, id), None)
        return entry.show(checkout.client.time()) if entry else None


def _is_stopping(job: Job) -> bool:
    return any(attempt.outcome == "running" for attempt in job.attempts)
