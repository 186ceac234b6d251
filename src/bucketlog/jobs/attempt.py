"""One attempt at a job: claim it, run it, and save its results, completion and release in one commit."""

import asyncio
import math
from collections.abc import Coroutine, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, Final, TypeVar

from msgspec import Struct, field
from msgspec.structs import replace

from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import CannotStart, Conflict, Corrupt, DiskError, Error, InvalidInput, LeaseLost, Unavailable
from bucketlog.jobs import keys, ledger, output, submit
from bucketlog.jobs.custody import Custody, Standing
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.execution import Ending, Executor
from bucketlog.jobs.ledger import JobClaim, JobEntry, JobRecord
from bucketlog.jobs.matching import Offer
from bucketlog.jobs.model import OUTPUT_BYTES, Attempt, Outcome, RunningJob, WorkControl, WorkEvent
from bucketlog.jobs.readiness import Readiness
from bucketlog.jobs.reporter import Reporter
from bucketlog.leases.holder import Tenure
from bucketlog.protocol.documents import build_request, decode_value, require_transaction
from bucketlog.protocol.proposals import Request
from bucketlog.tasks import stop

T = TypeVar("T")

_FAREWELL_S: Final = 10.0  # for the bucket, once the runner must end
_OWN_SIGNAL_WAIT_S: Final = 1.0  # a signal to a whole service may reach the job first
_TAKEN: Final = "Its lease ended, and the job is no longer this runner's."


class _Held(Struct):
    """A job that this runner is claiming or running."""

    entry: JobEntry  # as it waited
    definition: JobDefinition
    seat: bytes
    custody: Custody
    seen_version: int  # of the job's record
    ending: Ending = field(default_factory=Ending)
    stop: asyncio.Event = field(default_factory=asyncio.Event)
    stopped_as: Outcome | None = None
    is_spared: bool = False  # it uses none of the job's `attempts`
    is_output_shared: bool = False

    def interrupt(self, outcome: Outcome) -> None:
        if not self.ending.succeeded:  # a result that only waits for the bucket is kept
            self.stopped_as = self.stopped_as or outcome
        self.stop.set()

    def tail(self) -> output.Tail:
        return output.Tail(self.entry.id, self.ending.output.decode(errors="replace"), _short(self.ending.exception))


class Attempts:
    """A runner's attempts. Each has one seat, until its end is saved and its code has stopped."""

    def __init__(
        self,
        checkout: Checkout,
        runner: str,
        definitions: Mapping[str, JobDefinition],
        readiness: Readiness,
        ttl_s: float,
        executor: Executor,
        control: WorkControl,
        reporter: Reporter,
    ) -> None:
        self._checkout = checkout
        self._runner = runner
        self._definitions = definitions
        self._readiness = readiness
        self._ttl_s = ttl_s
        self._executor = executor
        self._control = control
        self._reporter = reporter
        self._held: dict[bytes, _Held] = {}
        self._stopping = asyncio.Event()

    def occupies(self, seat: bytes) -> bool:
        return seat in self._held

    def unleased_ids(self) -> set[str]:
        """The jobs that may be waiting in the ledger although their code is still here."""
        custodies = (held.custody for held in self._held.values())
        return {custody.id for custody in custodies if custody.tenure and custody.lease.is_lost}

    def interrupt_as_needed(self) -> None:
        """Stop the jobs that were cancelled, or all of them if the runner is told to stop."""
        if self._control.is_stopping:
            self._stopping.set()
        for held in self._held.values():
            if self._control.is_stopping:
                held.interrupt("stopped")
            with suppress(Corrupt):
                record = self._checkout.view().get(keys.JOB + held.entry.id.encode())
                if record and record[1] > held.seen_version:
                    if ledger.decode(record[0], JobRecord).state == "cancelled":
                        held.interrupt("cancelled")
                    held.seen_version = record[1]

    async def make(self, offer: Offer) -> None:
        """Raises `Conflict` if the job has gone to someone else."""
        entry = await self._checkout.read(partial(_waiting_entry, offer), None)
        if not await self._readiness.allows(entry.stored.name):
            return
        if any(held.entry.id == entry.id for held in self._held.values()):
            raise Conflict(f"This runner is still busy with the job {entry.id!r}.")
        held = self._held[offer.seat] = self._prepare(entry, offer.seat)
        try:
            taken = ledger.writes_of(dict.fromkeys([offer.job, offer.seat, *offer.evicts]))
            request = Request(taken, expect=[(offer.job, offer.version)], message=f"start job {entry.id}")
            await self._unless_stopped(held.custody.take(request))
            await self._see_through(held)
        finally:
            if straggler := held.ending.straggler:
                straggler.add_done_callback(lambda _: self._vacate(offer.seat))
            else:
                self._vacate(offer.seat)

    def close(self) -> None:
        """Threads that are still running stay fenced, and are not waited for."""
        for held in self._held.values():
            if held.ending.straggler:
                held.ending.straggler.cancel()
        self._executor.close()

    def _vacate(self, seat: bytes) -> None:
        del self._held[seat]
        self._checkout.changed.notify()

    def _prepare(self, entry: JobEntry, seat: bytes) -> _Held:
        definition = self._definitions[entry.stored.name]
        started_at = round(max(self._checkout.client.time(), entry.stored.submitted_at), 3)
        claim = JobClaim(
            self._runner, self._readiness.skills.hash, started_at, definition.attempts, definition.keep_days
        )
        return _Held(entry, definition, seat, Custody(self._checkout, entry, claim, self._ttl_s), entry.version)

    async def _see_through(self, held: _Held) -> None:
        try:
            if self._control.is_stopping:
                await self._unless_stopped(self._hand_back_unstarted(held))
                return
            try:
                await self._run(held)
            except CannotStart as error:
                self._readiness.stand_aside(held.entry.stored.name, str(error))
                await self._unless_stopped(self._hand_back_unstarted(held))
                return
            self._readiness.note_ran(held.entry.stored.name)
            await self._keep_output(held)
            try:
                attempt = await self._unless_stopped(self._finish(held))
            except Unavailable as error:
                attempt = held.custody.claim.attempt("lost", None, error=str(error))
        except BaseException:
            with suppress(Error, TimeoutError):  # then the lease expires by itself
                async with asyncio.timeout(_FAREWELL_S):
                    await self._close(held, "stopped", "Its runner ended.")
            raise
        finally:
            held.custody.lease.deadline.end("its attempt has ended")
            if held.custody.tenure:
                held.custody.tenure.end("its job has ended")
        exception = held.ending.exception if attempt.outcome == "failed" else ""
        self._tell(held, attempt.outcome, attempt.exit_status, exception or attempt.error)

    async def _run(self, held: _Held) -> None:
        stored, custody = held.entry.stored, held.custody
        generation, number = custody.claim.first_generation, len(stored.attempts) + 1
        job = RunningJob(held.entry.id, stored.name, decode_value(stored.args), generation, number)
        tenure = custody.tenure = Tenure(custody.lease)
        self._tell(held, "started")
        running = asyncio.create_task(self._executor.run(held.definition, job, tenure, held.stop, held.ending))
        try:
            await self._keep_leased(held, tenure, running)
            await running
        except (LeaseLost, DiskError) as error:
            held.ending.error = str(error)
            held.interrupt("lost")
        finally:
            if held.stop.is_set() or not running.done():  # otherwise others' writes that borrowed its fence may finish
                tenure.end("its job was stopped")
            await stop(running)

    async def _keep_leased(self, held: _Held, tenure: Tenure, running: asyncio.Task[None]) -> None:
        """Returns once the code or its tenure has ended. Only time under a lease counts towards the timeout."""
        env, id, left_s = self._checkout.env, held.entry.id, held.definition.timeout or math.inf
        while True:
            lease, began_at = tenure.lease, env.now()
            await _race(lease.lost(), running, timeout_s=left_s)
            left_s -= min(env.now(), lease.deadline.at) - began_at
            if running.done():
                return
            if left_s <= 0:
                held.interrupt("timeout")
                left_s = math.inf
            if not lease.is_lost:
                continue
            if not held.stop.is_set():
                self._reporter.warn(f"The job {id!r} is suspended until this runner has a lease on it again.")
            stopping = asyncio.create_task(held.stop.wait())
            try:
                is_regained = await _race(held.custody.regain(), stopping)
            finally:
                stopping.cancel()
            if not is_regained:
                tenure.end("its job was stopped" if held.stop.is_set() else "the job is no longer this runner's")
                return
            self._reporter.warn(f"The job {id!r} goes on, under generation {tenure.generation}.")

    async def _keep_output(self, held: _Held) -> None:
        if held.ending.output:
            try:
                await output.keep_locally(self._checkout, held.custody.claim.first_generation, held.tail())
            except OSError as error:
                self._reporter.warn(f"Could not keep the output of the job {held.entry.id!r}: {error}.")

    async def _finish(self, held: _Held) -> Attempt:
        """Code that was told to stop has no result, even if it exits with 0."""
        ending = held.ending
        if held.stopped_as == "timeout":
            return await self._close(held, "timeout", f"It ran past its timeout of {held.definition.timeout:g} s.")
        if held.stopped_as:
            return await self._close(held, held.stopped_as, ending.error if held.stopped_as == "lost" else "")
        if ending.succeeded:
            try:
                return await self._close(held, "done", "", self._parse_result(ending.result))
            except (Conflict, InvalidInput) as refusal:
                return await self._close(held, "failed", f"Its result was not saved. {refusal}")
        if ending.was_signalled and not self._control.is_draining:
            await asyncio.sleep(_OWN_SIGNAL_WAIT_S)
        if ending.was_signalled and self._control.is_draining:
            held.is_spared = held.definition.attempts > 1  # one attempt means that it must never start twice
            return await self._close(held, "stopped", "It was told to stop along with its runner.")
        return await self._close(held, "failed", ending.error)

    def _parse_result(self, result: Any) -> tuple[Request, submit.NewJobs]:
        fields = dict(require_transaction({} if result is None else result))
        jobs = submit.prepare(self._checkout, fields.pop("submit", None) or [])
        return build_request(**fields), jobs

    async def _close(
        self, held: _Held, outcome: Outcome, error: str, result: tuple[Request, submit.NewJobs] | None = None
    ) -> Attempt:
        """The attempt as the ledger has it: a completion whose outcome was unknown may have landed after all."""
        custody = held.custody

        async def completion(standing: Standing) -> tuple[JobRecord, Request]:
            await self._share_output(held)
            now, is_cancelled = self._checkout.client.clock.present(), standing.stored.state == "cancelled"
            attempt = custody.claim.attempt(
                "cancelled" if is_cancelled else outcome,
                now,
                exit_status=held.ending.exit_status,
                error="" if is_cancelled else _short(error),
                is_output_shared=held.is_output_shared,
            )
            request = self._freeing_seat(held, f"job {held.entry.id}: {attempt.outcome}")
            if result and not is_cancelled:
                request = ledger.joined(ledger.joined(result[0], submit.adding(standing.view, result[1])), request)
            return _after(standing.stored, attempt, held, now, self._checkout.client.clock.latest()), request

        stored = await custody.close(completion)
        recorded = filter(custody.is_mine, stored.attempts if stored else ())
        return next(recorded, custody.claim.attempt("lost", None, error=_TAKEN))

    async def _share_output(self, held: _Held) -> None:
        """It is tried before each try at the completion, which never waits for it to succeed."""
        if held.definition.share_output and held.ending.output and not held.is_output_shared:
            try:
                await output.share(self._checkout, held.custody.claim.first_generation, held.tail())
                held.is_output_shared = True
            except Unavailable as error:
                self._reporter.warn(f"The output of the job {held.entry.id!r} is not shared. {error}")

    async def _hand_back_unstarted(self, held: _Held) -> None:
        async def unclaiming(standing: Standing) -> tuple[JobRecord, Request]:
            return standing.stored, self._freeing_seat(held, f"job {held.entry.id}: not started")

        await held.custody.close(unclaiming)

    def _freeing_seat(self, held: _Held, message: str) -> Request:
        if self._control.is_draining or held.stopped_as == "stopped" or held.ending.straggler:
            return Request(message=message)
        return Request(ledger.writes_of({held.seat: ledger.encode(self._readiness.skills.hash)}), message=message)

    async def _unless_stopped(self, work: Coroutine[Any, Any, T]) -> T:
        """A runner that is told to stop does not sit out an outage."""
        task = asyncio.create_task(work)
        try:
            await _race(self._stopping.wait(), task)
            if not task.done():
                await asyncio.wait([task], timeout=_FAREWELL_S)
            if not task.done():
                raise self._checkout.client.unavailable("reach the log before this runner ended")
            return task.result()
        finally:
            await stop(task)

    def _tell(self, held: _Held, kind: Any, exit_status: int | None = None, error: str = "") -> None:
        generation = held.custody.claim.first_generation
        self._reporter.tell(WorkEvent(kind, held.entry.id, held.entry.stored.name, generation, exit_status, error))


async def _race(work: Coroutine[Any, Any, T], rival: asyncio.Task[Any], timeout_s: float = math.inf) -> T | None:
    """The result of `work`, or None if it was given up because the rival ended or the time passed."""
    task = asyncio.create_task(work)
    try:
        timeout = None if timeout_s == math.inf else max(timeout_s, 0.001)
        await asyncio.wait([task, rival], timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return task.result() if task.done() else None
    finally:
        await stop(task)


def _waiting_entry(offer: Offer, view: LocalView) -> JobEntry:
    id, waiting = keys.waiting_id(offer.job), view.get(offer.job)
    if waiting and waiting[1] == offer.version and (entry := ledger.load(view, id)):
        return entry
    raise Conflict(f"The job {id!r} is no longer waiting.")


def _after(stored: JobRecord, attempt: Attempt, held: _Held, now: float, kept_from: float) -> JobRecord:
    definition = held.definition
    if attempt.outcome in ("lost", "stopped", "cancelled"):
        return replace(stored, spared=stored.spared + held.is_spared).abandoned(attempt, held.custody.claim, kept_from)
    stored = stored.after(attempt)
    if attempt.outcome == "done":
        return stored.ended("done", kept_from, definition.keep_days)
    if (failures := stored.count("failed", "timeout")) > definition.retries:
        return stored.ended("failed", kept_from, definition.keep_days)
    return replace(stored, due_at=round(now + definition.retry_delay_s(failures), 3))


def _short(text: str) -> str:
    return text.encode(errors="replace")[:OUTPUT_BYTES].decode(errors="ignore")
