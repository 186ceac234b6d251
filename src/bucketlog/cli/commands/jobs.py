"""`job submit`, `list`, `show`, `logs`, `wait`, `watch`, `retry`, `cancel` and `delete`."""

import os
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from pathlib import Path

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.api.jobs import AsyncJobLedger
from bucketlog.cli import text
from bucketlog.cli.console import STDERR, STDOUT
from bucketlog.cli.events import print_feed
from bucketlog.cli.options import DRY_RUN, YES, Option, dated, moment, seconds, takes, whole_number
from bucketlog.cli.session import TIMED_OUT, Session
from bucketlog.errors import InvalidInput
from bucketlog.jobs.model import Attempt, Job
from bucketlog.protocol.documents import parse_json

_JOB_STATES = ["pending", "running", "done", "failed", "lost", "cancelled"]
_JOB_ID = Option("ID", "the job's id")
_STATE = Option("--state STATE", f"one of {', '.join(_JOB_STATES)}", choices=_JOB_STATES)
_NAME = Option("--name NAME", "only the jobs of this name")
_SINCE = Option("--since TIME", "only the jobs submitted, started or ended since then, such as 2h", type=moment)
_ID_PREFIX = Option("--id-prefix PREFIX", "only the jobs whose ids start with this")
_RUNNER = Option("--runner RUNNER", "only the jobs that this runner, or one on this machine, has tried")
_WHICH_JOBS = Option("[ID]", "the job's id; or give filters"), _STATE, _NAME, _ID_PREFIX, _SINCE, DRY_RUN


@takes(
    Option("NAME", "a job that bucketlog.toml, or some runner, defines"),
    Option("--id ID", "the same id is the same job, until that is pruned or deleted"),
    Option("--args JSON", "given to the job as BUCKETLOG_JOB_ARGS"),
    Option("--queue QUEUE", "in place of the definition's"),
    Option("--priority N", "in place of the definition's; higher runs first", type=int),
    Option("--delay SECONDS", "do not start it sooner", type=seconds, default=0),
    Option("--after ID", "wait for this job; may be repeated", action="append", default=[]),
    Option("--when done|ended", "how those must end; done", choices=["done", "ended"], default="done"),
    Option("--group GROUP", "such as a pull request, whose later jobs may replace this one"),
    Option("--supersede", "cancel the group's earlier jobs, in the same commit"),
    example="""bucketlog job submit reindex --id reindex-2027-01 --args '{"shard": 3}'""",
)
async def submit(session: Session) -> None:
    args = session.args
    job_args = None if args.args is None else parse_json(os.fsencode(args.args), "--args")
    async with session.open_to_write() as db:
        job = await db.jobs.submit(
            args.name,
            args.id,
            job_args,
            queue=args.queue,
            priority=args.priority,
            delay=args.delay,
            after=args.after,
            when=args.when,
            group=args.group,
            supersede=args.supersede,
        )
        session.console.done(job, job.id, even_if_quiet=True)
        news = f"Submitted in commit {job.commit}." if job.created else f"It was submitted before, and is {job.state}."
        session.console.note(f"{news} It is cancelled already. {job.reason}" if job.created and job.has_ended else news)
        if os.isatty(STDERR) and job.created:
            _warn_if_undefined(session, checkout_of(db).folder.parent, job)


def _warn_if_undefined(session: Session, workspace: Path, job: Job) -> None:
    """Some runner may define it in Python, but a misspelt name would wait for ever."""
    from bucketlog.config_file import CONFIG_NAME
    from bucketlog.jobs.definitions import read_config

    with suppress(InvalidInput):
        if job.name not in read_config(workspace / CONFIG_NAME):
            session.console.note(f"{CONFIG_NAME} does not define {job.name!r}, so it waits for a runner that does.")


@takes(
    _STATE,
    _NAME,
    _ID_PREFIX,
    _SINCE,
    Option("--queue QUEUE", "only the jobs in this queue"),
    _RUNNER,
    Option("-n --limit N", "only the newest N", type=whole_number),
)
async def list_jobs(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        since = await dated(db, args.since)
        jobs = await db.jobs.list(
            args.state,
            args.name,
            args.limit,
            id_prefix=args.id_prefix,
            since=since,
            queue=args.queue,
            runner=args.runner,
        )
        heading = "ID", "NAME", "STATE", "ATTEMPTS", "SUBMITTED", "REASON" if any(job.reason for job in jobs) else ""
        session.listing(jobs, "job", db.position, heading, _row)


def _row(job: Job) -> tuple[object, ...]:
    return job.id, job.name, job.state, len(job.attempts), text.moment(job.submitted_at), job.reason or ""


@takes(_JOB_ID)
async def show(session: Session) -> int:
    async with session.open() as db:
        if (job := await db.jobs.show(session.args.id)) is None:
            return _absent(session, db)
        session.console.result(job, *_describe(job))
    return 0


@takes(_JOB_ID, Option("-f --follow", "go on until the job has ended"))
async def logs(session: Session) -> int:
    args, console, shown = session.args, session.console, 0
    async with session.open() as db:
        if await db.jobs.show(args.id) is None:
            return _absent(session, db)
        with console.while_read():
            async for part in db.jobs.logs(args.id, follow=args.follow):
                if part.attempt not in (shown, 1):
                    console.note(f"Attempt {part.attempt}:")
                shown = part.attempt
                if console.is_json:
                    console.documents([part])
                else:
                    console.write((text.safe_lines(part.text) if os.isatty(STDOUT) else part.text).encode())
    if not shown:
        console.note("No output is to be had here. A definition shares it with `share_output = true`.")
    return 0


@takes(
    Option("[ID]", "the job's id; or give --id-prefix"),
    Option("--id-prefix PREFIX", "wait for all the jobs whose ids start with this"),
    Option("-w --wait SECONDS", "exit 11 if it has not ended after this long", type=seconds),
)
async def wait(session: Session) -> int:
    if (session.args.id is None) == (session.args.id_prefix is None):
        raise InvalidInput("Give either a job's id or --id-prefix.")
    if session.args.id is None:
        return await _wait_for_many(session)
    async with session.open(follow=True, max_staleness=5.0) as db:
        if (job := await db.jobs.wait(session.args.id, session.args.wait)) is None:
            return _absent(session, db)
        session.console.done(job, *_describe(job))
    if not job.has_ended:
        message = f"Job {job.id} is still {job.state} after {text.duration(session.args.wait)}."
        return session.console.error("TimedOut", message, TIMED_OUT, id=job.id)
    return 0 if job.state == "done" else 1


async def _wait_for_many(session: Session) -> int:
    prefix, wait_s = session.args.id_prefix, session.args.wait
    async with session.open(follow=True, max_staleness=5.0) as db:
        if not (jobs := await db.jobs.wait_many(prefix, wait_s)):
            message = f"No job's id starts with {prefix!r} at commit {db.position.commit}."
            return session.absent(message, db.position, id_prefix=prefix)
        for job in jobs:
            session.console.done(job, f"Job {job.id} is {job.state}.")
    if left := sum(not job.has_ended for job in jobs):
        message = f"{left:,} of {text.counted(len(jobs), 'job')} had not ended after {text.duration(wait_s)}."
        return session.console.error("TimedOut", message, TIMED_OUT, id_prefix=prefix)
    return 0 if all(job.state == "done" for job in jobs) else 1


@takes(
    Option("--state STATES", "only those that end as one of these, such as failed,lost"),
    _NAME,
    _ID_PREFIX,
    Option("--after COMMIT", "resume: start with the commit after this one", type=whole_number),
    example="bucketlog job watch --state failed,lost",
)
async def watch(session: Session) -> None:
    args = session.args
    async with session.open(follow=True) as db:
        feed = await db.jobs.watch(args.state, args.name, id_prefix=args.id_prefix, after=args.after)
        await print_feed(session, feed, lambda job: f"{job.commit}\t{job.state}\t{job.id}\t{job.name}")


@takes(*_WHICH_JOBS, _RUNNER, example="bucketlog job retry --name test --since 2h")
async def retry(session: Session) -> int:
    return await _change(session, AsyncJobLedger.retry, AsyncJobLedger.retry_many, runner=session.args.runner)


@takes(*_WHICH_JOBS, example="bucketlog job cancel --name test --state pending")
async def cancel(session: Session) -> int:
    return await _change(session, AsyncJobLedger.cancel, AsyncJobLedger.cancel_many)


@takes(_JOB_ID, DRY_RUN, YES)
async def delete(session: Session) -> int:
    args, id = session.args, session.args.id
    async with session.open_to_write() as db:
        if not (args.yes or args.dry_run) and (job := await db.jobs.show(id)):
            session.require_consent(
                "Delete",
                f"This deletes the job {id!r} ({job.name}, {job.state}) and its output from "
                f"{checkout_of(db).url}, for good. If its id is submitted again, it will run again.",
            )
        if not await db.jobs.delete(id, dry_run=args.dry_run):
            return _absent(session, db)
        news = f"It would delete job {id}, with its output." if args.dry_run else f"Deleted job {id}."
        session.console.done({"id": id, "deleted": not args.dry_run}, news)
        session.console.note("Its arguments stay in the history, until `snapshot` and `gc --keep-history 0` drop that.")
    return 0


async def _change(
    session: Session,
    one: Callable[..., Awaitable[Job | None]],
    many: Callable[..., Awaitable[list[Job]]],
    **filters: object,
) -> int:
    args, console = session.args, session.console
    filters |= {"id_prefix": args.id_prefix}
    has_filter = any(it is not None for it in (args.state, args.name, args.since, *filters.values()))
    if has_filter == (args.id is not None) or (args.dry_run and not has_filter):
        raise InvalidInput(
            "Give either a job's id, or filters such as --state, --name and --id-prefix, which take --dry-run too."
        )
    async with session.open_to_write() as db:
        if has_filter:
            since = await dated(db, args.since)
            jobs = await many(db.jobs, args.state, args.name, since, dry_run=args.dry_run, **filters)
        elif job := await one(db.jobs, args.id):
            jobs = [job]
        else:
            return _absent(session, db)
        for job in jobs:
            console.done(job, f"Job {job.id} is {job.state}.")
        if has_filter:
            console.note(f"{'It would change' if args.dry_run else 'Changed'} {text.counted(len(jobs), 'job')}.")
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
        "reason": job.reason,
        "after": f"{', '.join(job.after[:10])}{', ...' * (len(job.after) > 10)} (when {job.when})"
        if job.after
        else None,
        "args": None if job.args is None else text.to_json(job.args).decode(),
        "group": job.group,
        "queue": job.queue,
        "priority": job.priority,
        "submitted": text.moment(job.submitted_at) + f" by {job.submitted_by}" * bool(job.submitted_by),
        "cancelled": job.cancelled_by and f"by {job.cancelled_by}",
        "superseded": job.superseded_by and f"by {job.superseded_by}",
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
