"""What another process does for a blocked runner: it times out a callable, or saves the end of a command."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Final

from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Error, Forbidden, Frozen, InvalidInput
from bucketlog.jobs.ledger import hooks, keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.ledger.ledger import JobClaim, JobEntry
from bucketlog.jobs.ledger.stragglers import StragglerMark
from bucketlog.jobs.output.result_file import ResultFile
from bucketlog.jobs.output.transcript import Transcript
from bucketlog.jobs.runner.block_watch import Call, Child
from bucketlog.jobs.runner.completion import (
    Verdict,
    consequences,
    is_refusal,
    named,
    outlast_freeze,
    record_after,
    short,
    verdict_on,
)
from bucketlog.jobs.runner.execution import Ending, take_result
from bucketlog.leases.fencing.fences import inherited_fences
from bucketlog.leases.grants import Grant, closing, job_lease, read_grant
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.supervisor.watchdog.family import read_process
from bucketlog.supervisor.watchdog.messages import read_exit

_RETRY_S: Final = 0.25


async def time_out(checkout: Checkout, call: Call, mark: StragglerMark, ttl_s: float, has_ended: asyncio.Event) -> None:
    """Ends the attempt, which refuses its writes, and keeps a straggler's mark until the code `has_ended`."""
    id, clock = call.id, checkout.clock

    def ending(view: LocalView) -> Request | None:
        if has_ended.is_set() or not (held := _held(view, call)):
            return None
        entry, claim, grant = held
        if entry.stored.state == "cancelled":
            attempt = claim.attempt("cancelled", clock.job_time())
        else:
            error = f"It ran past its timeout of {call.timeout_s:g} s, and its runner is blocked."
            attempt = claim.attempt("timeout", clock.job_time(), error=error)
        stored = record_after(checkout, entry.stored, claim, attempt, call.retry_delay_s)
        return closing(grant, hooks.ending(view, [(entry, stored, f"job {id}: {attempt.outcome}")], clock.latest()))

    def counting(view: LocalView) -> Request | None:
        """Its permit was taken back if its mark was gone for a while."""
        edit = HoldsEdit(view, clock.latest())
        if not view.get(keys.permit_key(id)):
            edit.count_straggler(id)
        return ledger.in_one_commit([edit.request(admits=False)], f"count the code of job {id}")

    async def end_and_outlast() -> None:
        while not has_ended.is_set():
            with suppress(Error):
                await checkout.update(ending)
                await checkout.update(counting)
                break
            await asyncio.sleep(_RETRY_S)
        await has_ended.wait()

    while not has_ended.is_set():
        with suppress(Error):
            is_claimed = await checkout.read(ending, 0) is not None
            if (is_claimed or mark.is_owed) and await mark.take():
                await mark.keep_until(end_and_outlast)
        with suppress(TimeoutError):
            await asyncio.wait_for(has_ended.wait(), ttl_s / 3)


async def save_end(checkout: Checkout, child: Child) -> None:
    """Completes the attempt as its runner would have. If that wakes meanwhile, only one of the two commits lands."""
    result_file = ResultFile(checkout, child.generation)
    if not (exit := read_exit(result_file.exit)):
        return
    ending = Ending(Transcript(checkout, child.id, child.secret_names, is_shared=False), exit_status=exit.status)
    verdict = await _verdict(checkout, result_file, ending)
    if not read_exit(result_file.exit):  # the runner has begun to clear the folder
        return
    try:
        await _complete(checkout, child, ending, verdict)
    except (Conflict, Forbidden, InvalidInput) as refusal:
        await _complete(checkout, child, ending, Verdict("failed", ending.refusal(refusal)))
    result_file.exit.unlink(missing_ok=True)  # or the renewer would start this again


async def _verdict(checkout: Checkout, result_file: ResultFile, ending: Ending) -> Verdict:
    if result_file.unstarted.exists():
        return Verdict("stopped", "Its runner could not load its function.")
    await take_result(result_file, ending, asyncio.Event())
    if not ending.succeeded and ending.result is None:
        if (bystander := read_process(int(result_file.bystander.read_text()))) is None or bystander.state == b"Z":
            return Verdict("stopped", "It was told to stop along with its runner.")
        return Verdict("failed", ending.error)
    try:
        return verdict_on(checkout, ending.result, ending.transcript.secrets, result_file)
    except InvalidInput as refusal:
        return Verdict("failed", ending.refusal(refusal))


async def _complete(checkout: Checkout, child: Child, ending: Ending, verdict: Verdict) -> None:
    """Raises `LeaseLost` if a lease around the runner is lost, or may be."""
    if verdict.error and ending.transcript.secrets.fingerprint != child.secrets_fingerprint:
        verdict = verdict._replace(error="Its runner was blocked, so the reason could not be masked, and is left out.")
    refused: Request | None = None
    while held := await checkout.read(lambda view: _held(view, child), 0):
        entry, claim, grant = held
        outcome, error, result, uploads = Verdict("cancelled") if entry.stored.state == "cancelled" else verdict
        if uploads:
            await uploads.store()
        attempt = claim.attempt(outcome, checkout.clock.job_time(), exit_status=ending.exit_status, error=short(error))
        stored = record_after(checkout, entry.stored, claim, attempt, child.retry_delay_s)
        saved, jobs = result or (Request(), {})
        holds = await checkout.read(partial(consequences, checkout, entry=entry, stored=stored, jobs=jobs), None)
        saved = named(uploads.named_in(saved) if uploads else saved, jobs, child.id, outcome)
        request = ledger.joined(saved, holds, ledger.transition(entry, stored, f"job {child.id}: {outcome}"))
        try:
            grants, parents = (child.fences, child.parents) if result else ([], [])
            await checkout.commit(closing(grant, replace(request, fences=grants)), inherited_fences(checkout, parents))
        except Conflict as conflict:
            if is_refusal(conflict, request, refused):
                raise
            refused = None if conflict.ends_call else request
        except Frozen as frozen:
            await outlast_freeze(checkout, entry, frozen)


def _held(view: LocalView, job: Call | Child) -> tuple[JobEntry, JobClaim, Grant] | None:
    """None once the ledger is done with the attempt."""
    entry, grant = ledger.load(view, job.id), read_grant(view, job_lease(job.id))
    if entry and entry.claim and grant and entry.is_held and entry.claim.first_generation == job.generation:
        return entry, entry.claim, grant
    return None
