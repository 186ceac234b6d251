"""One attempt at a job: claim it, run it, and save its results, completion and release in one commit."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from bucketlog.bucket.retry import backoff_s
from bucketlog.errors import Conflict, Corrupt, Error, InvalidInput, LeaseLost, OutcomeUnknown
from bucketlog.jobs import keys, ledger, submissions
from bucketlog.jobs.control import WorkControl
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.execution import Ending, Executor
from bucketlog.jobs.ledger import Claim, Entry, Stored
from bucketlog.jobs.matching import Offer
from bucketlog.jobs.model import OUTPUT_BYTES, Attempt, Outcome, RunningJob, WorkEvent, WorkReport
from bucketlog.jobs.skills import Skills
from bucketlog.leases.acquisition import claim
from bucketlog.leases.grants import job_lease
from bucketlog.leases.holder import Lease
from bucketlog.local.copy import View
from bucketlog.log.checkout import Checkout
from bucketlog.log.remote import logger
from bucketlog.protocol.documents import build_request, decode_value, require_transaction
from bucketlog.protocol.proposals import Request


class _Held(Struct):
    """A job that this runner holds."""

    entry: Entry  # as claimed
    definition: JobDefinition
    seat: bytes
    lease: Lease
    ending: Ending = field(default_factory=Ending)
    stop: asyncio.Event = field(default_factory=asyncio.Event)
    stopped_as: Outcome | None = None

    def interrupt(self, outcome: Outcome) -> None:
        self.stopped_as = self.stopped_as or outcome
        self.stop.set()


class Attempts:
    def __init__(
        self,
        checkout: Checkout,
        runner: str,
        definitions: Mapping[str, JobDefinition],
        skills: Skills,
        ttl_s: float,
        executor: Executor,
        control: WorkControl,
        on_event: Callable[[WorkEvent], object] | None,
    ) -> None:
        self._checkout = checkout
        self._runner = runner
        self._definitions = definitions
        self._skills = skills
        self._ttl_s = ttl_s
        self._executor = executor
        self._control = control
        self._on_event = on_event
        self._held: dict[bytes, _Held] = {}
        self.report = WorkReport()

    def interrupt_as_needed(self) -> None:
        """Stop the jobs that were cancelled, or all of them if the runner is told to stop."""
        for held in self._held.values():
            if self._control.is_stopping:
                held.interrupt("stopped")
            with suppress(Corrupt):
                record = self._checkout.local.view().get(keys.JOB + held.entry.id.encode())
                if record and record[1] > held.entry.version:  # only `cancel` writes a running job's record
                    held.interrupt("cancelled")

    async def make(self, offer: Offer) -> None:
        """Raises `Conflict` if the job has gone to someone else."""
        held = self._held[offer.seat] = await self._claim(offer)
        try:
            if self._control.is_stopping:
                await held.lease.abandon(_unclaiming(held.entry))
                return
            try:
                await self._run(held)
                attempt = await self._finish(held)
            except (LeaseLost, OutcomeUnknown) as error:
                attempt = await self._hand_back_lost(held, str(error))
        except BaseException:
            await self._try_to_hand_back(held, "stopped", "Its runner ended.")
            raise
        finally:
            del self._held[offer.seat]
        counter = "failed" if attempt.outcome == "timeout" else attempt.outcome
        setattr(self.report, counter, getattr(self.report, counter) + 1)
        self._tell(held, attempt.outcome, attempt.exit_status, attempt.error)

    async def _claim(self, offer: Offer) -> _Held:
        id, checkout = keys.waiting_id(offer.job), self._checkout

        def read(view: View) -> Entry | None:
            waiting = view.get(offer.job)
            return ledger.load(view, id) if waiting and waiting[1] == offer.version else None

        if (entry := await checkout.read(read, None)) is None:
            raise Conflict(f"The job {id!r} is no longer waiting.")
        definition = self._definitions[entry.stored.name]
        started_at = round(max(checkout.remote.time(), entry.stored.submitted_at), 3)
        terms = Claim(self._runner, self._skills.hash, started_at, definition.attempts, definition.keep_days)
        changes = dict.fromkeys([offer.job, offer.seat, *offer.evicts]) | {keys.running_key(id): ledger.encode(terms)}
        request = Request(ledger.writes_of(changes), expect=[(offer.job, offer.version)], message=f"start job {id}")

        def granted(generation: int) -> Entry:
            return replace(entry, claim=terms, generation=generation, is_held=True)

        lease = await claim(checkout, job_lease(id), self._ttl_s, request, undo=lambda g: _unclaiming(granted(g)))
        return _Held(granted(lease.generation), definition, offer.seat, lease)

    async def _run(self, held: _Held) -> None:
        stored, timeout_s = held.entry.stored, held.definition.timeout
        number = len(stored.attempts) + 1
        job = RunningJob(held.entry.id, stored.name, decode_value(stored.args), held.lease.generation, number)
        timer = timeout_s and asyncio.get_running_loop().call_later(timeout_s, held.interrupt, "timeout")
        self._tell(held, "started")
        try:
            await self._executor.run(held.definition, job, held.lease, held.stop, held.ending)
        finally:
            if timer:
                timer.cancel()

    async def _finish(self, held: _Held) -> Attempt:
        """Code that was told to stop has no result, even if it exits with 0."""
        outcome: Outcome = held.stopped_as or "failed"
        error = held.ending.error if held.stopped_as is None else ""
        if held.stopped_as == "timeout":
            error = f"It ran past its timeout of {held.definition.timeout:g} s."
        elif held.stopped_as is None and held.ending.succeeded:
            try:
                return await self._release(held, "done", "", *self._parse_result(held.ending.result))
            except (Conflict, InvalidInput) as refusal:
                error = f"Its result was not saved. {refusal}"
        return await self._release(held, outcome, error, Request(), {})

    def _parse_result(self, result: Any) -> tuple[Request, submissions.NewJobs]:
        fields = dict(require_transaction({} if result is None else result))
        jobs = submissions.prepare(self._checkout, fields.pop("submit", None) or [])
        return build_request(**fields), jobs

    async def _release(
        self, held: _Held, outcome: Outcome, error: str, results: Request, jobs: submissions.NewJobs
    ) -> Attempt:
        """A refusal is the results' own unless a `cancel`, or another's submission, came in between."""

        def completion(view: View) -> tuple[Attempt, Request]:
            attempt, request = self._completion(view, held, outcome, error)
            if attempt.outcome == "done":
                request = ledger.joined(ledger.joined(results, submissions.adding(view, jobs)), request)
            return attempt, request

        attempt, request = await self._checkout.read(completion, None)
        while True:
            try:
                await held.lease.release(request)
                return attempt
            except Conflict:
                tried, (attempt, request) = request, await self._checkout.read(completion, None)
                if request.expect == tried.expect:
                    raise

    async def _hand_back_lost(self, held: _Held, error: str) -> Attempt:
        """It keeps trying through an outage, so that the job need not wait out a TTL once the bucket is back."""
        checkout, id, generation = self._checkout, held.entry.id, held.lease.generation
        while True:
            await self._try_to_hand_back(held, "lost", error)
            entry = await checkout.read(lambda view: ledger.load(view, id), None)
            if entry is None or entry.generation != generation or not entry.is_held or self._control.is_draining:
                break
            await asyncio.sleep(backoff_s(checkout.env, 1, first_s=2.0))
        # A completion whose outcome was unknown may have landed after all.
        recorded = (attempt for attempt in (entry.stored.attempts if entry else ()) if attempt.generation == generation)
        return next(recorded, held.entry.attempt("lost", None, error=error))

    async def _try_to_hand_back(self, held: _Held, outcome: Outcome, error: str) -> None:
        """With no results, so it may come after the deadline. If it fails, the lease expires by itself."""
        request = None
        with suppress(Error):
            _, request = self._completion(self._checkout.local.view(), held, outcome, error)
        await held.lease.abandon(request)

    def _completion(self, view: View, held: _Held, outcome: Outcome, error: str) -> tuple[Attempt, Request]:
        entry, ending, now = ledger.load(view, held.entry.id), held.ending, self._checkout.remote.clock.present()
        if entry is None or entry.generation != held.lease.generation:
            entry = held.entry  # the grant has closed, so the commit will be refused
        if entry.stored.state == "cancelled":
            outcome, error = "cancelled", ""
        output, error = (
            ending.output.decode(errors="replace"),
            error.encode(errors="replace")[:OUTPUT_BYTES].decode(errors="ignore"),
        )
        attempt = entry.attempt(outcome, now, exit_status=ending.exit_status, output=output, error=error)
        request = ledger.transition(entry, _after(entry, attempt, held.definition, now), f"job {entry.id}: {outcome}")
        if outcome != "stopped" and not self._control.is_draining:
            request = ledger.joined(request, Request(ledger.writes_of({held.seat: ledger.encode(self._skills.hash)})))
        return attempt, request

    def _tell(self, held: _Held, kind: Any, exit_status: int | None = None, error: str = "") -> None:
        event = WorkEvent(kind, held.entry.id, held.entry.stored.name, held.lease.generation, exit_status, error)
        if self._on_event:
            self._on_event(event)
        else:
            logger.info("job %s: %s %s", event.id, kind, error)


def _after(entry: Entry, attempt: Attempt, definition: JobDefinition, now: float) -> Stored:
    if attempt.outcome in ("lost", "stopped", "cancelled"):
        return entry.abandoned(attempt, now)
    stored = entry.stored.after(attempt)
    if attempt.outcome == "done":
        return stored.ended("done", now, definition.keep_days)
    if (failures := stored.count("failed", "timeout")) > definition.retries:
        return stored.ended("failed", now, definition.keep_days)
    return replace(stored, due_at=round(now + definition.retry_delay_s(failures), 3))


def _unclaiming(entry: Entry) -> Request:
    """Nothing was started, so no attempt is used."""
    return ledger.transition(entry, entry.stored, f"job {entry.id}: not started")
