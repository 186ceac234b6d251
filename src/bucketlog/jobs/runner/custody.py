"""A runner's hold on one attempt, from its claim to its end. It outlasts any one lease.

The attempt is still this runner's while the ledger shows its claim, or shows it as the last attempt and `lost`: a
watcher closed the grant, but nobody has started the job since, or acted on its end. Every commit here expects the job's
records to be as they were read, so of two that race, or of one whose outcome is unknown and the next, at most one
lands.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import Any, Final, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import (
    Conflict,
    Corrupt,
    DiskError,
    Error,
    Frozen,
    HistoryGone,
    LeaseLost,
    OutcomeUnknown,
    Unavailable,
)
from bucketlog.jobs.ledger import holds, keys, ledger
from bucketlog.jobs.ledger.ledger import JobClaim, JobEntry, JobRecord
from bucketlog.jobs.ledger.states import Move
from bucketlog.jobs.model import Attempt
from bucketlog.jobs.runner.completion import is_refusal, outlast_freeze
from bucketlog.jobs.runner.giving_up import give_up_openly
from bucketlog.jobs.runner.late_claims import LateClaims
from bucketlog.leases.acquire import obtain
from bucketlog.leases.deadline import Timing
from bucketlog.leases.fencing.ancestor_holders import HoldersFence
from bucketlog.leases.fencing.blocks import blocks_as_parents
from bucketlog.leases.fencing.fences import borrowers, enclosing_fences, parent_leases
from bucketlog.leases.fencing.parents import ParentLease
from bucketlog.leases.grants import Grant, closing, job_lease, read_grant
from bucketlog.leases.holding.held_lease import HeldLease, Inquiry
from bucketlog.leases.holding.keeper import holdings_of
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.watching.sweeper import FINISH_WAIT_TTLS
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import version_of
from bucketlog.tasks import race

T = TypeVar("T")
Release = Callable[[HeldLease, Request], Awaitable[None]]

_PASSING_TROUBLES: Final = Unavailable, OutcomeUnknown, LeaseLost, Corrupt, DiskError
_FIRST_PAUSE_S: Final = 0.01  # the last of a fan-in is refused once, and the next step waits for its second try
_LONGEST_PAUSE_S: Final = 2.0
_WITHDRAWING_S: Final = 2.0
_MOST_LATE_CLAIMS: Final = 2  # then another runner may do better
_DISK_PATIENCE_S: Final = 30.0
_DISK_LOOK_S: Final = 1.0
_SAVING_PATIENCE_S: Final = 30.0
_MOST_FAILED_TRIALS: Final = 2
_UNMARKED_S: Final = 5.0  # the longest that an end stays unsaved before its heartbeat says so


class _TryAgain(Exception):
    pass


class RunnerFenced(Exception):
    """The runner is itself a job, or under a lease, and that has ended."""


class OwnJob(Struct, frozen=True):
    """A job whose attempt is still this runner's."""

    view: LocalView
    entry: JobEntry
    stored: JobRecord  # with no trace of the attempt
    grant: Grant | None
    expect: list[Expectation] = []  # without its claim, it needs its permit


class Custody:
    """One attempt's claim and lease. Its calls ride out outages, for as long as they are not cancelled."""

    lease: HeldLease  # the latest
    tenure: Tenure | None = None  # once the job's code has started
    was_regained = False
    was_broken = False  # by an operator, who thus says that nothing is to wait for its code
    lacks_room: Callable[[], bool] = bool  # whether its command is frozen because the disk is full
    is_parting: Callable[[], bool] = bool  # whether its runner must end, and so waits out no freeze

    def __init__(self, checkout: Checkout, entry: JobEntry, claim: JobClaim, ttl_s: float, release: Release) -> None:
        """`entry` is the job as it waited. `release` ends a live lease, as `HeldLease.release` does."""
        self._checkout = checkout
        self._ttl_s = ttl_s
        self._release = release
        self._lineage = checkout.position.lineage
        self._enclosing = enclosing_fences(checkout)  # of the runner itself, and so of the job's own writes
        self._waiting = entry
        self._late = LateClaims(checkout, ttl_s)
        self._marks_until = math.inf  # or one that loses each lease to the same upload would keep the job for ever
        self._has_finished = self._is_result_large = self._awaits_thaw = False
        self.id = entry.id
        self.claim = claim

    async def take(self, request: Request, fences: Sequence[Fence] = ()) -> None:
        """Claim the job, in one commit with `request`. Raises `Conflict` if it has gone to someone else."""
        stirring = asyncio.create_task(self._late.keep_stirring())
        try:
            await self._take(request, [*fences, *self._enclosing])
        except asyncio.CancelledError:
            with suppress(Error, TimeoutError):
                async with asyncio.timeout(_WITHDRAWING_S):
                    await self._withdraw()
            raise
        finally:
            stirring.cancel()
            self._late.stop_sparing()
        self.claim = replace(self.claim, first_generation=self.lease.generation)

    async def _withdraw(self) -> bool:
        """Left alone, a claim that landed would cost the job an attempt."""
        await self._checkout.settle_abandoned_writes()
        if (job := await self._read()) and job.grant:
            unclaiming = ledger.transition(job.entry, job.stored, f"job {self.id}: not started")
            await self._checkout.commit(closing(job.grant, unclaiming))
            await holdings_of(self._checkout).note_closed(job.grant)
            return True
        return False

    async def _take(self, request: Request, fences: Sequence[Fence]) -> None:
        try:
            self.lease = await self._obtain(request, None, fences)
            if not self.lease.is_lost:
                return
        except OutcomeUnknown as unknown:
            with suppress(HistoryGone):
                await self._persist(Inquiry(self._checkout, unknown).ask)
        if not await self._persist(self._regain_or_withdraw, also=Conflict):
            raise Conflict(f"The job {self.id!r} is no longer this runner's to start.")

    async def _regain_or_withdraw(self) -> bool:
        if self._late.count >= _MOST_LATE_CLAIMS:
            await self._checkout.sync()
            if await self._withdraw():
                return False
        return await self._try_to_regain(even_if_cancelled=False)

    async def regain(self, even_if_cancelled: bool = False) -> bool:
        """Take a new lease for the same attempt. False if the job has been cancelled, or has gone to someone else.

        Once its tenure has ended, so that its code can save nothing, it may keep a job `even_if_cancelled`.
        """
        with self._letting_go_if_disk_fails():
            return await self._persist(lambda: self._try_to_regain(even_if_cancelled), also=Conflict)

    def note_finished(self, result: Request | None) -> None:
        """Its code has ended by itself, so another start would repeat the work."""
        self._has_finished = True
        size = result.writes.size() + result.operand_size() if result else 0
        self._is_result_large = size > self._checkout.env.tuning.attachment_bytes

    def _mark(self, lease: HeldLease) -> None:
        if self._has_finished and self._checkout.env.now() < self._marks_until:
            lease.heartbeat.mark_finished(lease)

    async def _say_finished(self, after_s: float = 0.0) -> None:
        """Watchers then wait for this runner, should its lease end."""
        await asyncio.sleep(after_s)
        self._mark(self.lease)
        if self.lease.heartbeat.finished:
            await race(self.lease.heartbeat.store_marks(), timeout_s=self._ttl_s / 3)

    async def close(
        self, ending: Callable[[OwnJob], Awaitable[tuple[JobRecord, Request]]], has_result: bool = False
    ) -> JobRecord | None:
        """End the attempt with the record and the further writes that `ending` gives, unless it has already ended.

        Gives the job's record afterwards. A refusal of the further writes is raised as `Conflict`, `Forbidden` or
        `RunnerFenced`. It waits out a freeze, unless its runner is parting.
        """
        refused: Request | None = None

        async def try_to_close() -> JobRecord | None:
            nonlocal refused
            if self._is_result_large:  # its upload may starve the renewals
                await self._say_finished()
            await self.lease.wait_for_borrowers(math.inf)  # another job's write may outlast any timeout of ours
            if (job := await self._read()) is None:
                entry = await self._checkout.read(lambda view: ledger.load(view, self.id), None)
                return entry.stored if entry else None
            lease = self.lease
            stored, extra = await ending(job)
            if self.lease is not lease:  # it was regained meanwhile, which changed the job's records
                raise _TryAgain
            request = ledger.joined(extra, ledger.transition(job.entry, stored, ""), Request(expect=job.expect))
            if has_result and self._enclosing:
                request = replace(request, fences=[await self._open_fence(fence) for fence in self._enclosing])
            try:
                await self._commit_end(job, request, stored, has_result)
            except Conflict as conflict:
                if is_refusal(conflict, request, refused):
                    raise
                refused = None if conflict.ends_call else request  # a rewind is no fault of the result
                raise _TryAgain from conflict
            except Frozen as frozen:
                await self._outlast_freeze(job, lease, frozen)
                raise _TryAgain from frozen
            return stored

        saying = self._say_finished(after_s=min(_UNMARKED_S, self._ttl_s / 3))
        with self._letting_go_if_disk_fails(), _beside(self._let_go_if_commits_fail()), _beside(saying):
            return await self._persist(try_to_close)

    async def _outlast_freeze(self, job: OwnJob, lease: HeldLease, frozen: Frozen) -> None:
        self._awaits_thaw = True
        try:
            await outlast_freeze(self._checkout, job.entry, frozen, lambda: lease.is_lost or self.is_parting())
        finally:
            self._awaits_thaw = False
        if self.is_parting():
            raise frozen

    async def _wait_to_try_a_commit(self, pause_s: float) -> None:
        """A result that a freeze holds back is no sign that commits fail."""
        await asyncio.sleep(pause_s)
        while self._awaits_thaw:
            await asyncio.sleep(_SAVING_PATIENCE_S)

    def letting_go_if_frozen(self) -> AbstractContextManager[None]:
        return _beside(self._let_go_if(lambda: not self.lease.is_lost and self.lacks_room()))

    def _letting_go_if_disk_fails(self) -> AbstractContextManager[None]:
        return _beside(self._let_go_if(lambda: isinstance(self._checkout.health.error, DiskError)))

    async def _let_go_if_commits_fail(self) -> None:
        """Renewals need no commit either. An idle one tells that from a result that is only slow to save.

        If nobody can commit, no job starts again: a sweeper first makes a round of its own.
        """
        checkout, failures = self._checkout, 0
        trial = Request(ledger.writes_of({keys.slot_key(self.claim.runner, -1): None}), message="runner tries a commit")
        await self._wait_to_try_a_commit(_SAVING_PATIENCE_S)
        cause = f" The last failure: {failure.detail}." if (failure := checkout.client.last_failure) is not None else ""
        logger.warning("The end of the job %r is not saved yet.%s", self.id, cause)
        while True:
            lease = self.lease
            try:
                lease.check()  # otherwise the trials would only slow its return from an outage
                await checkout.commit(trial)
                failures = 0
            except Error:
                failures = 0 if lease.is_lost else failures + 1
            if failures >= _MOST_FAILED_TRIALS:
                await give_up_openly(checkout, lease)
            await self._wait_to_try_a_commit(_LONGEST_PAUSE_S if failures else _SAVING_PATIENCE_S)

    async def _let_go_if(self, is_disk_failing: Callable[[], bool]) -> None:
        """Renewals need no disk, and would keep a job that this runner cannot resume or end. It may yet get it back."""
        failing_s = 0.0
        while True:
            await asyncio.sleep(_DISK_LOOK_S)
            failing_s = failing_s + _DISK_LOOK_S if is_disk_failing() else 0.0
            if failing_s >= _DISK_PATIENCE_S:
                self.lease.stop("its runner cannot write to its disk")

    async def _open_fence(self, fence: Fence) -> tuple[bytes, int]:
        generation = fence.generation
        with suppress(LeaseLost):
            fence.check()
            if await self._checkout.read(lambda view: version_of(view, fence.key), 0) == generation:
                return fence.key, generation
        if await fence.goes_on_after(generation):
            raise _TryAgain
        if isinstance(fence, HoldersFence):  # the runner may be no part of that work, so this is no cause to run again
            raise Conflict(
                "A process above its runner lost a lease. If the runner is no part of the work under that, start it "
                "in `db.unfenced()`."
            )
        raise RunnerFenced

    def enclosing_leases(self) -> tuple[list[ParentLease], list[tuple[bytes, int]]]:
        """For another process to fence the result by: those that can be handed on, and its ancestors' grants."""
        grants = [(fence.key, fence.generation) for fence in self._enclosing if isinstance(fence, HoldersFence)]
        return [*parent_leases(self._checkout), *blocks_as_parents()], grants

    def is_mine(self, attempt: Attempt) -> bool:
        """A runner makes one attempt at a job at a time, and its earlier ones ended before the job last waited."""
        return attempt.runner == self.claim.runner and attempt.generation > self._waiting.version

    def has_passed_on(self, view: LocalView) -> bool:
        """Whether the job has had a later attempt, or waits for one."""
        if (entry := ledger.load(view, self.id)) is None:
            return False
        if entry.claim:
            return not self.is_mine(entry.claim.attempt("running", None))
        return entry.stored.state == "pending" or not all(map(self.is_mine, entry.stored.attempts[-1:]))

    async def _commit_end(self, job: OwnJob, request: Request, stored: JobRecord, has_result: bool) -> None:
        """A result needs a live lease, and so do others' writes that have borrowed its fence."""
        if not self.lease.is_lost and job.grant == self.lease.grant:
            await self._release(self.lease, request)
        elif stored.state != "cancelled" and (has_result or borrowers(self._checkout, self.lease.key)):
            await self.regain()
            raise _TryAgain
        elif job.grant:
            await self._checkout.commit(closing(job.grant, request))
            await holdings_of(self._checkout).note_closed(job.grant)
        else:
            await self._checkout.commit(request)

    async def _try_to_regain(self, even_if_cancelled: bool) -> bool:
        if self._has_finished:
            self._marks_until = min(self._marks_until, self._checkout.env.now() + FINISH_WAIT_TTLS * self._ttl_s)
        await self._checkout.sync()
        job = await self._read()
        if job is None or (job.stored.state == "cancelled" and not (even_if_cancelled and job.grant)):
            return False
        if job.grant and job.grant.broken_by is not None:
            self.was_broken = True
            return False
        if self.lacks_room():
            raise DiskError("The job's command would stay frozen.")
        entry, changes = job.entry, dict[bytes, bytes | None]()
        if entry.claim is None:
            changes[keys.job_key(self.id)] = ledger.encode(job.stored)
            changes[keys.waiting_key(entry.stored.lane, self.id)] = None
        request = Request(
            ledger.writes_of(changes), expect=entry.unchanged() + job.expect, message=f"resume job {self.id}"
        )
        self.lease = await self._obtain(request, job.grant)
        self.lease.check()
        self.was_regained = True
        if self.tenure:
            self.tenure.resume(self.lease)
        return True

    async def _obtain(self, request: Request, replaces: Grant | None, fences: Sequence[Fence] = ()) -> HeldLease:
        claiming = Request(ledger.writes_of({keys.running_key(self.id): ledger.encode(self.claim)}))
        request = ledger.joined(request, claiming)
        name, noting = job_lease(self.id), self._mark if self.claim.first_generation else self._late.add
        return await obtain(
            self._checkout,
            name,
            self._ttl_s,
            request,
            fences=fences,
            revoked=replaces,
            on_pending=noting,
            first_generation=self.claim.first_generation,
        )

    async def _read(self) -> OwnJob | None:
        job = await self._checkout.read(self._own_job, None)
        if job and (lineage := job.view.position.lineage) != self._lineage:
            # What a recovery left out may be the job's own writes, or another runner's claim.
            lineages = (await self._checkout.head()).index.lineages
            began_at = self.claim.first_generation or self._waiting.version
            if any(each.cause == "recover" and each.commit > began_at for each in lineages):
                return None
            self._lineage = lineage
        return job

    def _own_job(self, view: LocalView) -> OwnJob | None:
        if (entry := ledger.load(view, self.id)) is None:
            return None
        stored = entry.stored
        if entry.claim:
            if not self.is_mine(entry.claim.attempt("running", None)):
                return None
            return OwnJob(view, entry, stored, read_grant(view, job_lease(self.id)) if entry.is_held else None)
        last = stored.attempts[-1] if len(stored.attempts) > stored.excused else None  # `retry` asks for a new run
        is_held_back = stored.state == "pending" and not view.get(keys.waiting_key(stored.lane, self.id))
        if not (last and last.outcome == "lost" and self.is_mine(last)) or is_held_back:
            return None
        if (expect := holds.HoldsEdit(view, 0).leave_to(Move.RESUME, self.id, stored)) is None:
            return None
        return OwnJob(view, entry, replace(stored.moved(Move.RESUME, 0), attempts=stored.attempts[:-1]), None, expect)

    async def _persist(self, step: Callable[[], Awaitable[T]], also: type[Exception] = _TryAgain) -> T:
        checkout, retry = self._checkout, Retry(self._checkout.env)
        pause_s = Timing(self._ttl_s, checkout.env.tuning.max_ttl_s).login_pause_s
        while True:
            with suppress(*_PASSING_TROUBLES, also), checkout.bucket.needing_keys_within(pause_s):
                return await checkout.fetching.run(step)
            await retry.pause(_FIRST_PAUSE_S, _LONGEST_PAUSE_S)


@contextmanager
def _beside(watch: Coroutine[Any, Any, None]) -> Iterator[None]:
    watching = asyncio.create_task(watch)
    try:
        yield
    finally:
        watching.cancel()
