"""One attempt at a job: claim it, run it, and save its results, completion and release in one commit.

In a backlog of brief jobs, a claim puts its slot at the back of the line instead of taking it out. The slot then has
its next job by the time this one ends, and the completion carries that claim. A completion that lets a held job start
may carry the claim of that one.
"""

import asyncio
import enum
import itertools
import math
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import nullcontext, suppress
from functools import cached_property, partial
from typing import Any, Final, TypeVar

from msgspec import Struct, field
from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.errors import (
    CannotStart,
    Conflict,
    Corrupt,
    DiskError,
    Error,
    Forbidden,
    Frozen,
    InvalidInput,
    LeaseLost,
    NotFetched,
    Unavailable,
)
from bucketlog.files.uploads import Uploads
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import keys, ledger, routes, submit
from bucketlog.jobs.ledger.holds import is_contention, released_by
from bucketlog.jobs.ledger.ledger import JobClaim, JobEntry, JobRecord
from bucketlog.jobs.ledger.stragglers import StragglerMark, may_be_overlapped
from bucketlog.jobs.model import Attempt, Outcome, RunningJob, WorkControl, WorkEvent
from bucketlog.jobs.output import output
from bucketlog.jobs.output.outbox import Outbox, Unsent
from bucketlog.jobs.output.transcript import Transcript
from bucketlog.jobs.runner.block_watch import Call, Child
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.cancel_watch import CancelWatch
from bucketlog.jobs.runner.completion import Result, Verdict, consequences, named, record_after, short, verdict_on
from bucketlog.jobs.runner.custody import Custody, OwnJob, RunnerFenced
from bucketlog.jobs.runner.execution import Ending, Executor
from bucketlog.jobs.runner.matching import Offer
from bucketlog.jobs.runner.readiness import Readiness
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.leases.grants import closing
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.notes import leases_folder
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.tasks import race, start_lazily, stop

T = TypeVar("T")
NextFinder = Callable[[bytes, Request], Awaitable["LiveAttempt"]]  # for a slot and its completion, or `Conflict`

FAREWELL_S: Final = 10.0  # for the bucket, once the runner must end
_LAST_UPLOAD_S: Final = FAREWELL_S / 2  # the rest is for the completion, without which the job would run again
_STRAGGLER_LOOK_S: Final = 1.0
_LOSSES: Final = "cancelled", "lost"  # outcomes after which a callable's work stays refused
_BRIEF_S: Final = 1.0  # the longest that a busy slot stays in line, and so keeps its next job waiting


class Phase(enum.Enum):
    """An attempt goes through these in order. It may skip any, and goes back only from SUSPENDED to RUNNING."""

    CLAIMING = enum.auto()
    RUNNING = enum.auto()
    SUSPENDED = enum.auto()  # its lease was lost, and its code is frozen until it has another
    SAVING = enum.auto()  # its code has ended or been given up, and the ledger is being told
    STRAGGLING = enum.auto()  # the ledger is done with it, but its code could not be stopped and keeps the slot
    ENDED = enum.auto()


class RunnerParts(Struct, frozen=True):
    """What all the attempts of one runner share."""

    checkout: Checkout
    name: str
    definitions: dict[str, JobDefinition]  # a reload removes none, since work on it may be under way
    ttl_s: float
    control: WorkControl
    executor: Executor
    reporter: Reporter
    readiness: Readiness
    board: Board
    cancellations: CancelWatch
    outbox: Outbox
    stopping: asyncio.Event = field(default_factory=asyncio.Event)  # follows `control`, on the loop
    brief_names: set[str] = set()  # whose last attempts here were brief


class LiveAttempt:
    """An attempt as its runner makes it. It has one slot, until its end is saved and its code has stopped."""

    def __init__(
        self, runner: RunnerParts, offer: Offer, entry: JobEntry, may_stay_in_line: bool, expect: list[Expectation]
    ) -> None:
        """`entry` is the job as it waited, and `expect` says that nothing holds it back."""
        self._expect = [(offer.job, offer.version), *expect]
        self.id, self.name, self.slot = entry.id, entry.stored.name, offer.slot
        self.phase = Phase.CLAIMING
        self.is_last = False  # that its runner may claim, so its slot does not join the line again
        self.was_handed_back = False  # since this runner could not start it
        self.successor: LiveAttempt | None = None  # whose claim its completion carried
        self._runner, self._checkout, self._offer, self._stored = runner, runner.checkout, offer, entry.stored
        self._is_in_line = may_stay_in_line and entry.stored.name in runner.brief_names
        self._is_brief = True
        self._find_next: NextFinder | None = None
        self._definition = job = runner.definitions[entry.stored.name]
        started_at = round(max(runner.checkout.clock.fine_time(), entry.stored.submitted_at), 3)
        claim = JobClaim(runner.name, runner.readiness.capabilities.hash, started_at, job.attempts, job.keep_days)
        queue = entry.stored.queue or routes.decode(runner.board.marks.get(routes.route_key(entry.stored.name)))
        priority = job.priority if entry.stored.priority is None else entry.stored.priority
        claim = replace(claim, queue=queue, priority=priority, shares_output=job.share_output)
        self._custody = Custody(runner.checkout, entry, claim, runner.ttl_s, self._release)
        self._custody.lacks_room = self._lacks_room
        self._custody.is_parting = runner.stopping.is_set
        self._seen_version = entry.version  # of the job's record
        self._transcript = Transcript(runner.checkout, entry.id, job.secrets, job.share_output, job.env)
        self._ending = Ending(self._transcript, self._time_out_if_overrun)
        self._times_out_at = math.inf  # by its run clock
        self._stop = asyncio.Event()
        self._stopped_as: Outcome | None = None
        self._planned_outcome = "lost"  # by the latest try at its completion
        self._is_output_due, self._is_output_shared = job.share_output, False
        self._is_too_late_to_upload = asyncio.Event()
        self._marking: asyncio.Task[None] | None = None  # of its straggler

    @property
    def is_unleased(self) -> bool:
        """Whether the job may be waiting in the ledger although its code is still here."""
        return self.phase not in (Phase.CLAIMING, Phase.ENDED) and self._custody.lease.is_lost

    async def claim(self, after: tuple[HeldLease, Request] | None = None) -> None:
        """Raises `Conflict` if another has the job. `after` is the slot's last lease, and the completion to carry."""
        offer = self._offer
        writes = ledger.writes_of(dict.fromkeys([offer.job, *offer.evicts]) | self._place_in_line(self._is_in_line))
        try:
            request = Request(writes, expect=self._expect, message=f"start job {self.id}")
            if after is None:
                await self._unless_stopped(self._custody.take(request))
            elif offer.version == 0:  # the completion lets it start, so neither it nor the slot joins its line
                written = dict(zip(after[1].writes.keys, after[1].writes.values, strict=True))
                del written[offer.job], written[self.slot]
                both = ledger.joined(replace(after[1], writes=ledger.writes_of(written)), Request(expect=self._expect))
                await self._custody.take(closing(after[0].grant, both), [after[0]])
            elif {offer.job, keys.job_key(self.id)}.isdisjoint(after[1].writes.keys):
                await self._custody.take(closing(after[0].grant, ledger.joined(after[1], request)), [after[0]])
            else:
                raise Conflict(f"The completion itself changes the job {self.id!r}.")
        except BaseException:
            self._end()
            raise

    async def see_through(self, find_next: NextFinder) -> None:
        """Run the job that it has claimed, and save how that ended."""
        self._find_next = find_next
        try:
            await self._run_and_save()
        except BaseException:
            await self._give_up()
            await self._send_output_later()
            raise
        finally:
            self._leave_slot()

    def interrupt_as_needed(self) -> None:
        """Stop its code if the job was cancelled, or the runner is told to stop."""
        if self._runner.control.is_stopping:
            self._interrupt("stopped")
        if self.phase in (Phase.CLAIMING, Phase.SAVING):
            return
        if self._runner.cancellations.was_cancelled(self.id, self._seen_version):
            self._interrupt("cancelled")
        with suppress(Corrupt):
            record = self._checkout.local.view().get(keys.job_key(self.id))
            if record and record[1] > self._seen_version:
                if ledger.decode(record[0], JobRecord).state == "cancelled":
                    self._interrupt("cancelled")
                self._seen_version = record[1]

    def abandon(self) -> None:
        """A thread that is still running stays fenced, and is not waited for. Its mark outlasts the runner."""
        if straggler := self._ending.straggler:
            straggler.cancel()  # which closes its block, or the whole process would borrow its fence
        if self._marking:  # so it needs no stand-in
            self._runner.executor.block_watch.note_end(self.id)

    def _end(self, _: object = None) -> None:
        self.phase = Phase.ENDED
        if not self._ending.is_thread_running:
            self._runner.executor.block_watch.note_end(self.id)
        self._checkout.changed.notify()

    def _interrupt(self, outcome: Outcome) -> None:
        self._stopped_as = self._stopped_as or outcome
        self._stop.set()

    def _end_fences(self) -> None:
        self._ending.settle(was_held=False)
        self._custody.lease.deadline.end("its attempt has ended")
        if self._custody.tenure:
            self._custody.tenure.end("its job has ended")

    def _leave_slot(self) -> None:
        self._end_fences()
        if (result_file := self._ending.result_file) and self._definition.fresh_folder:  # which may be large
            self._runner.executor.tidy(result_file)
        elif result_file:
            result_file.remove()
        if straggler := self._marking or self._ending.straggler:
            self.phase = Phase.STRAGGLING
            straggler.add_done_callback(self._end)
        else:
            self._end()

    async def _give_up(self) -> None:
        """Hand back whatever its slot holds. If that fails, the lease expires by itself."""
        self._find_next, successor = None, self.successor
        self._custody.is_parting = lambda: True
        self._limit_upload()
        with suppress(Error, TimeoutError):
            try:
                async with asyncio.timeout(FAREWELL_S):
                    if successor:
                        await successor._hand_back()
                    elif self._ending.is_own:
                        await self._finish(self._verdict)
                    else:
                        await self._mark_in_parting()
                        await self._close("stopped", "Its runner ended.")
            finally:
                if successor:
                    successor._leave_slot()

    async def _run_and_save(self) -> None:
        has_run = not (self._runner.control.is_stopping or await self._is_paused()) and await self._run()
        self.phase = Phase.SAVING
        if not has_run:
            self._find_next, self.was_handed_back = None, True
            await self._unless_stopped(self._hand_back())
            return
        verdict = self._verdict  # reading a result may add to the output
        await self._keep_output()
        await self._outlast_straggler()
        try:
            attempt = await self._unless_stopped(self._finish(verdict))
        except Unavailable as error:
            attempt = self._custody.claim.attempt("lost", None, error=str(error))
        self._end_fences()
        await self._send_output_later()
        exception = self._ending.exception if attempt.outcome == "failed" else ""
        self._tell(attempt.outcome, attempt.exit_status, exception or attempt.error)

    async def _is_paused(self) -> bool:
        """The claim saw no pause, but a runner that was cut off may have got it back long afterwards."""
        pauses = [key for key, _ in self._expect if key.startswith((keys.PAUSES, keys.HALTS))]
        return self._custody.was_regained and await self._checkout.read(lambda view: any(map(view.get, pauses)), None)

    async def _run(self) -> bool:
        """False if none of the job's code could be started."""
        stored, custody, runner = self._stored, self._custody, self._runner
        generation, number = custody.claim.first_generation, len(stored.attempts) + 1
        job = RunningJob(self.id, stored.name, decode_value(stored.args), generation, number)
        tenure = custody.tenure = Tenure(custody.lease)
        self._tell("started")
        self.phase = Phase.RUNNING
        with suppress(NotFetched):  # the runner's next step fetches it
            self.interrupt_as_needed()
        uploads = []
        if self._definition.share_output:
            uploads.append(asyncio.create_task(self._transcript.keep_uploading(generation)))
        running = start_lazily(runner.executor.run(self._definition, job, tenure, self._stop, self._ending))
        brevity = asyncio.get_running_loop().call_later(_BRIEF_S, self._note_not_brief)
        try:
            with nullcontext() if callable(self._definition.function) else custody.letting_go_if_frozen():
                await self._keep_leased(tenure, running)
            await running
        except (LeaseLost, DiskError) as error:
            self._ending.error = str(error)
            self._interrupt("lost")
        except CannotStart as error:
            runner.readiness.stand_aside(stored.name, str(error))
            return False
        except asyncio.CancelledError:
            if self._ending.is_lingering:  # its verdict is about to come
                await asyncio.wait([running], timeout=FAREWELL_S)
            raise
        finally:
            brevity.cancel()
            if self._stop.is_set() or not running.done():  # otherwise others' writes that borrowed its fence may finish
                tenure.end("its job was stopped")
            await stop(running, *uploads)
        if self._ending.load_failure:  # or it would fail every waiting job of that name
            runner.readiness.stand_aside(stored.name, self._ending.load_failure, has_used_attempt=True)
            self.was_handed_back = self._is_left_to_others()
        runner.readiness.note_ran(stored.name)
        if self._is_brief:
            runner.brief_names.add(stored.name)
        return True

    def _is_left_to_others(self) -> bool:
        """Whether its function could not be loaded here, and the job may start once more."""
        return bool(self._ending.load_failure) and self._stored.attempts_used + 1 < self._definition.attempts

    async def _leave_line(self) -> None:
        self._is_in_line = False
        await self._checkout.commit(Request(ledger.writes_of({self.slot: None}), message="runner is busy"))

    def _note_not_brief(self) -> None:
        async def leave_line() -> None:
            with suppress(Error):  # then others remove the slot, as they would a dead one
                await self._leave_line()

        self._runner.brief_names.discard(self._stored.name)
        if self._is_in_line:
            self._checkout.in_background(leave_line())
        self._is_brief = self._is_in_line = False

    async def _keep_leased(self, tenure: Tenure, running: asyncio.Task[None]) -> None:
        """Returns once the code has ended, or is about to. Only unfrozen time under a lease counts to the timeout."""
        env, warn, left_s = self._checkout.env, self._runner.reporter.warn, self._definition.timeout or math.inf
        self._note_able_to_run()
        while True:
            self.phase, lease, began_at = Phase.RUNNING, tenure.lease, self._ending.run_clock.time_at(env.now())
            self._times_out_at = began_at + left_s
            self._note_call(lease, left_s)
            step_s = min(left_s, self._runner.ttl_s / 2) if left_s < math.inf else math.inf
            with lease.deadline.listening(self._note_free_gil):
                await race(lease.lost(), running, timeout_s=step_s)
            held_until = min(env.now(), lease.deadline.at) if lease.is_lost else env.now()
            left_s -= max(0.0, self._ending.run_clock.time_at(held_until) - began_at)
            if running.done():
                return
            if left_s <= 0:
                self._interrupt("timeout")
                left_s = math.inf
            if not lease.is_lost:
                continue
            self.phase = Phase.SUSPENDED
            if not self._stop.is_set():
                warn(f"The job {self.id!r} is suspended until this runner has a lease on it again.")
            if not await race(self._custody.regain(), until=self._stop):
                if not self._stop.is_set():  # otherwise the executor ends it, unless it finds that it has ended
                    tenure.end("the job is no longer this runner's")
                return
            warn(f"The job {self.id!r} goes on, under generation {tenure.generation}.")

    def _lacks_room(self) -> bool:
        is_frozen = self._ending.exit_status is None and self._checkout.env.now() > self._ending.run_clock.runs_until
        if not (is_frozen and self._ending.result_file and self.phase in (Phase.RUNNING, Phase.SUSPENDED)):
            return False
        from bucketlog.supervisor.deadline_relay import has_room

        return not has_room(leases_folder(self._checkout))

    def _time_out_if_overrun(self, began_at: float) -> None:
        """A job that has itself blocked the loop as its timeout passed would otherwise end ahead of its timer."""
        left_s, tenure = self._times_out_at - self._ending.run_clock.time_at(began_at), self._custody.tenure
        if 0 <= left_s < self._checkout.env.now() - began_at and tenure and not tenure.is_suspended:
            self._interrupt("timeout")
            tenure.end("its job was stopped")

    def _note_able_to_run(self) -> None:
        """Unless this is noted again, its clock stands after a TTL: a neighbour may have the GIL, or block its loop."""
        now = self._checkout.env.now()
        self._ending.note_thawed(now, now + self._runner.ttl_s)

    def _note_free_gil(self) -> None:
        """On the thread that hears of a renewal, which a blocked loop does not hold up."""
        if self._ending.is_thread_running:
            self._note_able_to_run()

    def _note_call(self, lease: HeldLease, left_s: float) -> None:
        job, generation = self._definition, self._custody.claim.first_generation
        if callable(job.function) and not self._stop.is_set():
            self._note_able_to_run()
            call = Call(self.id, generation, job.timeout or 0, self._retry_delay_s())
            self._runner.executor.block_watch.note(call, lease.grant.heartbeat, left_s)
        elif not callable(job.function):
            secrets = list(job.secrets), self._transcript.secrets.fingerprint
            child = Child(self.id, generation, self._retry_delay_s(), *secrets, *self._custody.enclosing_leases())
            self._runner.executor.block_watch.note_child(child, lease.grant)

    def _retry_delay_s(self) -> float | None:
        """Should this attempt fail. None if the job has no retry left."""
        failures = self._stored.count("failed", "timeout") + 1
        return self._definition.retry_delay_s(failures) if failures <= self._definition.retries else None

    async def _outlast_straggler(self) -> None:
        """Keep the job while code that could not be stopped runs on, until a mark will do instead."""
        straggler, custody, runner = self._ending.straggler, self._custody, self._runner
        while straggler and not (straggler.done() or runner.control.is_stopping or self._stopped_as == "lost"):
            if not await self._may_be_overlapped() and await race(self._mark(straggler), until=runner.stopping):
                break
            await asyncio.wait([straggler], timeout=_STRAGGLER_LOOK_S)
            if custody.lease.is_lost and not await race(
                custody.regain(even_if_cancelled=True), straggler, until=runner.stopping
            ):
                break
        await self._mark_in_parting()
        if straggler and straggler.done() and not self._marking:
            self._ending.straggler = None

    async def _mark_in_parting(self) -> None:
        """The job cannot be kept, but the program that its code runs in may well go on."""
        if (straggler := self._ending.straggler) and not (
            straggler.done() or self._marking or self._custody.was_broken
        ):
            await race(self._mark_unless_passed_on(straggler), timeout_s=_LAST_UPLOAD_S)

    async def _mark_unless_passed_on(self, straggler: asyncio.Task[None]) -> None:
        """A job has only one mark, and its next attempt may need that in order to end."""
        with suppress(Error):
            if not await self._checkout.read(self._custody.has_passed_on, None):
                await self._mark(straggler)

    async def _mark(self, straggler: asyncio.Task[None]) -> bool:
        if is_taken := await (mark := StragglerMark(self._checkout, self.id, self._runner.ttl_s)).take():
            self._marking = self._checkout.in_background(mark.keep_until(partial(self._wait_for_code, straggler)))
        return is_taken

    async def _wait_for_code(self, straggler: asyncio.Task[None]) -> None:
        await asyncio.wait([straggler])
        if self._ending.thread_ended:
            await self._ending.thread_ended.wait()

    async def _may_be_overlapped(self) -> bool:
        async def read() -> bool:
            return may_be_overlapped(self._checkout.local.view(), self.id, self._definition.retries)

        with self._checkout.noting_damage(), suppress(Unavailable):
            return await self._checkout.fetching.run(read)
        return True

    def _tail(self) -> output.Tail:
        return output.Tail(self.id, self._transcript.tail.decode(errors="replace"), short(self._ending.exception))

    async def _keep_output(self) -> None:
        if self._transcript.tail:
            try:
                await output.keep_locally(self._checkout, self._custody.claim.first_generation, self._tail())
            except OSError as error:
                self._runner.reporter.warn(f"Could not keep the output of the job {self.id!r}: {error}.")

    def _is_output_late(self) -> bool:
        return self._definition.share_output and bool(self._transcript.tail) and not self._is_output_shared

    async def _send_output_later(self) -> None:
        if not self._is_output_late():
            return
        generation, rest = self._custody.claim.first_generation, self._transcript.rest(short(self._ending.exception))
        await self._keep_output()
        try:
            await self._runner.outbox.add(Unsent(self.id, generation, self._runner.name, rest))
        except OSError as error:
            self._runner.reporter.warn(f"Could not keep the output of the job {self.id!r} to share it later: {error}.")

    def _limit_upload(self) -> None:
        asyncio.get_running_loop().call_later(_LAST_UPLOAD_S, self._is_too_late_to_upload.set)

    async def _share_output(self) -> None:
        """Others take a job whose runner does not get its lease back promptly, so that cannot wait for the upload."""
        if not (self._is_output_due and self._transcript.tail) or self._is_too_late_to_upload.is_set():
            return
        uploading = asyncio.create_task(race(self._upload_output(), until=self._is_too_late_to_upload))
        try:
            await self._keep_lease_during(uploading)
            await uploading
        finally:
            await stop(uploading)

    async def _store_files(self, uploads: Uploads) -> None:
        uploading = asyncio.create_task(uploads.store())
        try:
            await self._keep_lease_during(uploading)
            if not uploading.done():
                raise Unavailable("The job is no longer this runner's.")  # as the completion's next try will find
            await uploading
        finally:
            await stop(uploading)

    async def _keep_lease_during(self, uploading: asyncio.Task[None]) -> None:
        """Returns once that has ended, or the lease is lost for good."""
        while True:
            await race(self._custody.lease.lost(), uploading)
            if uploading.done() or not await self._custody.regain():
                return

    async def _upload_output(self) -> None:
        """The completion waits for it through an outage, but not while the bucket takes other writes."""
        for is_last in False, True:
            try:
                await self._transcript.finish(self._custody.claim.first_generation, short(self._ending.exception))
                self._is_output_shared = True
                break
            except Unavailable as error:
                await self._leave_line()  # in an outage this fails too, and the completion starts over
                if is_last:
                    self._runner.reporter.warn(f"The output of the job {self.id!r} is not shared yet. {error}")
        self._is_output_due = False

    @cached_property
    def _verdict(self) -> Verdict:
        """Code that was told to stop has no result, even if it exits with 0."""
        ending, stopped_as = self._ending, None if self._ending.is_own else self._stopped_as
        if stopped_as == "timeout":
            return Verdict("timeout", f"It ran past its timeout of {self._definition.timeout:g} s.")
        if stopped_as:
            return Verdict(stopped_as, ending.error if stopped_as == "lost" else "")
        if ending.succeeded or ending.result is not None:
            try:
                return verdict_on(self._checkout, ending.result, self._transcript.secrets, ending.result_file)
            except InvalidInput as refusal:
                return Verdict("failed", ending.refusal(refusal))
            except (Exception, SystemExit) as error:  # a result may run the job's own code, as a generator does
                ending.note_raised(error)
                return Verdict("failed", f"Its result was not saved. {ending.error}")
        if ending.was_signalled:
            return Verdict("stopped", "It was told to stop along with its runner.")
        if self._is_left_to_others():
            return Verdict("stopped", "Its runner could not load its function.")
        # As a result, the failure counts only if the leases around its runner hold. If not, the job is sound.
        return Verdict("failed", ending.error, (Request(), {}) if ending.was_fenced else None)

    async def _finish(self, verdict: Verdict) -> Attempt:
        if verdict.outcome in ("done", "failed"):
            self._custody.note_finished(verdict.result and verdict.result[0])
        try:
            return await self._close(*verdict)
        except Frozen:
            return await self._close("stopped", "Its runner was stopped while a freeze held back its result.")
        except (Conflict, Forbidden, InvalidInput) as refusal:
            return await self._close("failed", self._ending.refusal(refusal))
        except RunnerFenced:
            return await self._close("stopped", "The job or lease that its runner ran under has ended.")

    async def _close(
        self, outcome: Outcome, error: str, result: Result | None = None, uploads: Uploads | None = None
    ) -> Attempt:
        """The attempt as the ledger has it: a completion whose outcome was unknown may have landed after all."""
        custody, board, plans = self._custody, self._runner.board, itertools.count()

        async def completion(job: OwnJob) -> tuple[JobRecord, Request]:
            await self._share_output()
            if not (is_cancelled := job.stored.state == "cancelled") and uploads:
                await self._store_files(uploads)
            now = self._checkout.clock.job_time()
            attempt = custody.claim.attempt(
                "cancelled" if is_cancelled else outcome,
                now,
                exit_status=self._ending.exit_status,
                error="" if is_cancelled else short(error),
                is_output_shared=self._is_output_shared,
                is_output_late=self._is_output_late(),
            )
            self._planned_outcome = attempt.outcome
            terms = self._retry_delay_s(), self._ending.was_signalled
            stored = record_after(self._checkout, job.stored, custody.claim, attempt, *terms)
            saved, jobs = result if result and not is_cancelled else (Request(), {})
            saved = uploads.named_in(saved) if uploads and not is_cancelled else saved
            view = await submit.view_for(self._checkout, jobs, None) if jobs else job.view
            # Jobs that end together would admit the same one, so those that lose leave the room to the chore.
            may_have_ties, admits = board.may_have_ties(self.id, view), next(plans) == 0
            holds = consequences(self._checkout, view, job.entry, stored, jobs, may_have_ties, admits)
            saved = named(saved, jobs, self.id, attempt.outcome)
            return stored, ledger.joined(saved, holds, self._tracking(attempt), self._freeing_slot(attempt.outcome))

        stored = await custody.close(completion, has_result=result is not None)
        taken = custody.claim.attempt("lost", None, error="Its lease ended, and the job is no longer this runner's.")
        attempt = next(filter(custody.is_mine, stored.attempts if stored else ()), taken)
        self._ending.settle(was_held=attempt.outcome not in _LOSSES)
        return attempt

    def _tracking(self, attempt: Attempt) -> Request:
        tracks, now = self._runner.board.tracks, self._checkout.clock.fine_time()
        work, machine = (self.name, attempt.queue or ""), keys.machine_of(attempt.runner)
        if attempt.outcome != "done" and tracks.streak(work, machine, now):
            self._find_next = None  # the runner first sees whether it should stand aside
        return tracks.noting(work, machine, self.id, attempt.outcome, now)

    async def _hand_back(self) -> None:
        """It has not started, so it leaves no trace."""

        async def unclaiming(job: OwnJob) -> tuple[JobRecord, Request]:
            return job.stored, self._freeing_slot("not started")

        await self._custody.close(unclaiming)

    async def _release(self, lease: HeldLease, completion: Request) -> None:
        """A write may block this loop as the commit lands, and must then learn of it from the log."""
        self._ending.note_release(lease if self._planned_outcome not in _LOSSES else None)
        try:
            await self._commit_completion(lease, completion)
        except BaseException:
            self._ending.note_release(None)
            raise

    async def _commit_completion(self, lease: HeldLease, completion: Request) -> None:
        """One try carries the next claim. Whatever becomes of that, the completion's preconditions let it land once."""
        find_next = self._find_next
        if find_next and self._frees_slot() and (self._is_in_line or self._may_start_released(completion)):
            self._find_next = None
            try:
                async with lease.being_closed():
                    successor = await find_next(self.slot, completion)
                    await successor.claim((lease, completion))
                    self.successor = successor
                return
            except Error as error:
                if isinstance(error, Conflict) and is_contention(error, completion):  # it must be planned again
                    self._find_next = find_next
                    raise
        await lease.release(completion)

    def _may_start_released(self, completion: Request) -> bool:
        return self.slot in completion.writes.keys and any(released_by(completion))

    def _frees_slot(self) -> bool:
        is_leaving = self.is_last or self._runner.control.is_draining
        return not (is_leaving or self._stopped_as == "stopped" or self._ending.straggler)

    def _freeing_slot(self, why: str) -> Request:
        is_free = self._frees_slot()
        changes = {} if is_free == self._is_in_line else self._place_in_line(is_free)
        return Request(ledger.writes_of(changes), message=f"job {self.id}: {why}")

    def _place_in_line(self, is_wanted: bool) -> dict[bytes, bytes | None]:
        return {self.slot: ledger.encode(self._runner.readiness.capabilities.hash) if is_wanted else None}

    async def _unless_stopped(self, work: Coroutine[Any, Any, T]) -> T:
        """A runner that is told to stop does not sit out an outage."""
        task = asyncio.create_task(work)
        try:
            await race(self._runner.stopping.wait(), task)
            if not task.done():
                self._limit_upload()
                await asyncio.wait([task], timeout=FAREWELL_S)
            if not task.done():
                raise self._checkout.client.unavailable("reach the log before this runner ended")
            return task.result()
        finally:
            await stop(task)

    def _tell(self, kind: Any, exit_status: int | None = None, error: str = "") -> None:
        generation = self._custody.claim.first_generation
        self._runner.reporter.tell(WorkEvent(kind, self.id, self._stored.name, generation, exit_status, error))
