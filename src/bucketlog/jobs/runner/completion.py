"""What an attempt's end makes of its job, and the commit that says so."""

import asyncio
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Frozen, InvalidInput
from bucketlog.files.uploads import Uploads
from bucketlog.history.messages import naming_job
from bucketlog.jobs.ledger import hooks, keys, ledger, submit
from bucketlog.jobs.ledger.holds import HoldsEdit, is_contention
from bucketlog.jobs.ledger.ledger import JobClaim, JobEntry, JobRecord
from bucketlog.jobs.ledger.states import Move
from bucketlog.jobs.model import OUTPUT_BYTES, Attempt, Outcome
from bucketlog.jobs.output.masking import Secrets
from bucketlog.jobs.output.result_file import ResultFile, split_result
from bucketlog.local.view import LocalView
from bucketlog.protocol.admission import admission_at
from bucketlog.protocol.documents import build_request, require_commit_size
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import version_of

Result = tuple[Request, submit.NewJobs]

_FROZEN_LOOK_S: Final = 0.5
_FROZEN_STALENESS_S: Final = 10.0  # a runner follows the log, so this costs it no request


class Verdict(NamedTuple):
    outcome: Outcome
    error: str = ""
    result: Result | None = None
    uploads: Uploads | None = None  # of the result's files


def verdict_on(checkout: Checkout, document: Any, secrets: Secrets, result_file: ResultFile | None) -> Verdict:
    """Of code that has left that result. Raises `InvalidInput` if it is malformed."""
    fields, failure = split_result(document)
    jobs = submit.prepare(checkout, fields.pop("submit", None) or [])
    result = build_request(**fields), jobs
    paths = {key: _path_of(file, result_file) for key, file in (fields.get("files") or {}).items()}
    uploads = Uploads(checkout, paths) if paths else None
    if failure is None:
        return Verdict("done", "", result, uploads)
    return Verdict("failed", secrets.masked(failure), result, uploads)


def _path_of(file: object, result_file: ResultFile | None) -> Path:
    """A stream could not be read again, as after an outage."""
    if not isinstance(file, str | os.PathLike) or "\0" in str(file):
        raise InvalidInput("Each of a result's `files` must be a path.")
    return result_file.file_at(Path(file)) if result_file else Path(file).absolute()


def record_after(
    checkout: Checkout,
    stored: JobRecord,
    claim: JobClaim,
    attempt: Attempt,
    retry_delay_s: float | None,
    was_signalled: bool = False,
) -> JobRecord:
    """`retry_delay_s` is None if a failure is the job's end."""
    kept_from = checkout.clock.latest()
    if attempt.outcome in ("lost", "stopped", "cancelled"):
        is_spared = was_signalled and claim.attempts > 1  # one means that it never starts twice
        stored = replace(stored, spared=stored.spared + (is_spared and attempt.outcome == "stopped"))
        return stored.abandoned(attempt, claim, kept_from, Move.GIVE_UP)
    stored = stored.with_attempt(attempt)
    if attempt.outcome == "done":
        move = Move.SUCCEED
    elif retry_delay_s is None:
        move = Move.FAIL
    else:
        move, stored = Move.HAND_BACK, submit.delayed_by_runner(checkout, stored, retry_delay_s)
    return stored.moved(move, kept_from, claim.keep_days, is_claimed=True)


def consequences(
    checkout: Checkout,
    view: LocalView,
    entry: JobEntry,
    stored: JobRecord,
    jobs: submit.NewJobs,
    may_have_ties: bool = True,
    admits: bool = True,
) -> Request:
    """The writes that submit a result's jobs and any hook, and tell those which wait that this is now `stored`."""
    edit = HoldsEdit(view, checkout.clock.latest())
    edit.assume(entry.id, ledger.transition(entry, stored, ""), may_have_ties)
    jobs = {id: replace(job, submitted_by=stored.submitted_by) for id, job in jobs.items()}
    submit.add_to(edit, view, submit.dated_by_runner(checkout, jobs))
    hooks.submit_hook(edit, entry, stored)
    request = edit.request(admits=admits)
    require_commit_size(len(request.writes.keys), request.writes.size())
    return request


def named(result: Request, jobs: submit.NewJobs, id: str, outcome: Outcome) -> Request:
    """A result that changes something names its job in the log, whatever message it has."""
    if not (result.message or result.changes() or result.prefixes or jobs):
        return result
    return replace(result, message=naming_job(result.message or f"job {id}: {outcome}", id))


def is_refusal(conflict: Conflict, completion: Request, last_refused: Request | None) -> bool:
    """Whether the result is at fault, and not a `cancel` or another's submission that came in between."""
    may_pass = conflict.ends_call or is_contention(conflict, completion)
    return last_refused is not None and last_refused.expect == completion.expect and not may_pass


async def outlast_freeze(
    checkout: Checkout, entry: JobEntry, frozen: Frozen, is_lost: Callable[[], bool] = bool
) -> None:
    """Returns once the key has thawed or the job has changed. To keep trying would fill the log with refusals."""

    def must_wait(view: LocalView) -> bool:
        is_same = version_of(view, keys.job_key(entry.id)) == entry.version
        is_held = version_of(view, keys.grant_key(entry.id)) == entry.generation and not is_lost()
        admission = admission_at(view, checkout.env.author(), Request())
        return is_same and is_held and admission.admit(frozen.key.encode(), None) is not None

    logger.warning("The result of the job %r waits. %s.", entry.id, frozen.problem)
    while await checkout.read(must_wait, _FROZEN_STALENESS_S):
        await asyncio.sleep(_FROZEN_LOOK_S)


def short(text: str) -> str:
    return text.encode(errors="replace")[:OUTPUT_BYTES].decode(errors="ignore")
