"""`job submit`, `list`, `show`, `wait`, `retry` and `cancel`."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.cli import text
from bucketlog.cli.console import STDERR
from bucketlog.cli.options import Option, seconds, takes, whole_number
from bucketlog.cli.session import TIMED_OUT, Session
from bucketlog.errors import InvalidInput
from bucketlog.jobs.model import Attempt, Job
from bucketlog.protocol.documents import parse_json

_JOB_STATES = ["pending", "running", "done", "failed", "lost", "cancelled"]
_JOB_ID = Option("ID", "the job's id")


@takes(
    Option("NAME", "a job that bucketlog.toml, or some runner, defines"),
    Option("--id ID", "the same id is the same job, however often it is submitted"),
    Option("--args JSON", "given to the job as BUCKETLOG_JOB_ARGS"),
    Option("--queue QUEUE", "in place of the definition's"),
    Option("--priority N", "in place of the definition's; higher runs first", type=int),
    Option("--delay SECONDS", "do not start it sooner", type=seconds, default=0),
    example="""bucketlog job submit reindex --id reindex-2027-01 --args '{"shard": 3}'""",
)
async def submit(session: Session) -> None:
    args = session.args
    job_args = None if args.args is None else parse_json(os.fsencode(args.args), "--args")
    async with session.open_to_write() as db:
        job = await db.jobs.submit(
            args.name, args.id, job_args, queue=args.queue, priority=args.priority, delay=args.delay
        )
        session.console.done(job, job.id, even_if_quiet=True)
        news = f"Submitted in commit {job.commit}." if job.created else f"It was submitted before, and is {job.state}."
        session.console.note(news)
        if os.isatty(STDERR) and job.created:
            _warn_if_undefined(session, checkout_of(db).folder.parent, job)


def _warn_if_undefined(session: Session, workspace: Path, job: Job) -> None:
    """Some runner may define it in Python, but a misspelt name would wait for ever."""
    from bucketlog.jobs.definitions import CONFIG_NAME, read_config

    with suppress(InvalidInput):
        if job.name not in read_config(workspace / CONFIG_NAME):
            session.console.note(f"{CONFIG_NAME} does not define {job.name!r}, so it waits for a runner that does.")


@takes(
    Option("--state STATE", f"one of {', '.join(_JOB_STATES)}", choices=_JOB_STATES),
    Option("--name NAME", "only the jobs of this name"),
    Option("-n --limit N", "only the newest N", type=whole_number),
)
async def list_jobs(session: Session) -> None:
    args, console = session.args, session.console
    async with session.open() as db:
        jobs = await db.jobs.list(args.state, args.name, args.limit)
        if console.is_json:
            console.documents(jobs)
        elif jobs:
            rows = [(job.id, job.name, job.state, len(job.attempts), text.moment(job.submitted_at)) for job in jobs]
            console.lines(text.table([("ID", "NAME", "STATE", "ATTEMPTS", "SUBMITTED"), *rows]))
        session.note_count(len(jobs), "job", db.position.commit, db.position.lineage)


@takes(_JOB_ID)
async def show(session: Session) -> int:
    async with session.open() as db:
        if (job := await db.jobs.show(session.args.id)) is None:
            return _absent(session, db)
        session.console.result(job, *_describe(job))
    return 0


@takes(_JOB_ID, Option("-w --wait SECONDS", "exit 11 if it has not ended after this long", type=seconds))
async def wait(session: Session) -> int:
    async with session.open(follow=True, max_staleness=5.0) as db:
        if (job := await db.jobs.wait(session.args.id, session.args.wait)) is None:
            return _absent(session, db)
        session.console.done(job, *_describe(job))
    if not job.has_ended:
        message = f"Job {job.id} is still {job.state} after {text.duration(session.args.wait)}."
        return session.console.error("TimedOut", message, TIMED_OUT, id=job.id)
    return 0 if job.state == "done" else 1


@takes(_JOB_ID)
async def retry(session: Session) -> int:
    async with session.open_to_write() as db:
        return _report_change(session, db, await db.jobs.retry(session.args.id))


@takes(_JOB_ID)
async def cancel(session: Session) -> int:
    async with session.open_to_write() as db:
        return _report_change(session, db, await db.jobs.cancel(session.args.id))


def _report_change(session: Session, db: AsyncDatabase, job: Job | None) -> int:
    if job is None:
        return _absent(session, db)
    session.console.done(job, f"Job {job.id} is {job.state}.")
    return 0


def _absent(session: Session, db: AsyncDatabase) -> int:
    id, at = session.args.id, db.position
    message = f"There is no job {id!r} at commit {at.commit}. `bucketlog job list` shows those that are kept."
    return session.absent(message, at, id=id)


def _describe(job: Job) -> Iterator[str]:
    fields = {
        "id": job.id,
        "name": job.name,
        "state": job.state,
        "args": None if job.args is None else text.to_json(job.args).decode(),
        "queue": job.queue,
        "priority": job.priority,
        "submitted": text.moment(job.submitted_at),
        "due": job.due_at and text.moment(job.due_at),
        "commit": job.commit,
    }
    yield from text.table(field for field in fields.items() if field[1] is not None)
    for number, attempt in enumerate(job.attempts, 1):
        yield from ("", f"attempt {number}: {_summary(attempt)}")
        if attempt.error:
            yield f"  {attempt.error}"
        if attempt.output:
            yield from (f"  | {line}" for line in text.safe_lines(attempt.output.rstrip()).split("\n"))


def _summary(attempt: Attempt) -> str:
    status = f" (exit {attempt.exit_status})" if attempt.exit_status else ""
    length = f" for {text.duration(attempt.ended_at - attempt.started_at)}" if attempt.ended_at else ""
    return (
        f"{attempt.outcome}{status}, on {attempt.runner} from {text.moment(attempt.started_at)}{length}, "
        f"generation {attempt.generation}"
    )
