"""`backup`, `move`, `retire`, `endpoints` and `recover`."""

import shlex
from argparse import Namespace
from functools import partial

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import recover_async
from bucketlog.bucket.settings import parse_location
from bucketlog.cli import text
from bucketlog.cli.options import DRY_RUN, MESSAGE, YES, Option, takes
from bucketlog.cli.session import Session
from bucketlog.snapshots.reports import Retirement

_URL = Option("URL", "s3://bucket/prefix")
_SERVER = (
    Option("--endpoint URL", "the new place's server, if it is not this checkout's"),
    Option("--profile NAME", "the AWS profile for the new place, if it needs other credentials"),
)


@takes(_URL, *_SERVER, Option("--follow-erasures", "also delete the history that the store has erased or dropped"))
async def backup(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        with session.console.progress("copying") as progress:
            made = await db.backup(
                args.url,
                endpoint=args.endpoint,
                profile=args.profile,
                follow_erasures=args.follow_erasures,
                progress=progress,
            )
        session.console.done(
            made,
            f"{made.url} holds commits {made.oldest_commit} to {made.commit}. Apart from `head`, "
            f"{text.counted(made.objects, 'object')} ({text.size(made.bytes)}) had to be sent.",
        )


@takes(_URL, *_SERVER, MESSAGE, YES)
async def move(session: Session) -> None:
    args, url = session.args, parse_location(session.args.url).url
    async with session.open() as db:
        session.require_consent(
            "Move",
            f"This copies the store to {url} and closes {checkout_of(db).url}. Every checkout needs access to "
            "the new place. If that is on another server, they stop until they join it.",
        )
        session.advice = f"Run `{_again(args, 'move', url)}` again: the store may take no writes until it has finished."
        with session.console.progress("copying") as progress:
            moved = await db.move(
                url, endpoint=args.endpoint, profile=args.profile, message=args.message, progress=progress
            )
        session.console.done(moved, f"The store is live at {moved.url}, as of commit {moved.commit}.")


@takes(
    Option("OLD_URL", "the place that `recover --failover` left"),
    Option("--endpoint URL", "its server, if that is not this checkout's"),
    Option("--profile NAME", "the AWS profile for it, if it needs other credentials"),
    Option("-o --output FILE", "where to export the stranded commits; stranded-*.jsonl in the workspace"),
    Option("--wait", "keep trying until it answers", excludes="silence"),
    Option("--force", "forget it if it does not answer, or holds no live store", excludes="silence"),
    DRY_RUN,
    MESSAGE,
    YES,
)
async def retire(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        run = partial(
            db.retire,
            args.old_url,
            endpoint=args.endpoint,
            profile=args.profile,
            output=args.output,
            wait=args.wait,
            force=args.force,
            message=args.message,
        )
        if args.dry_run or not args.yes:
            plan = await run(dry_run=True)
            if args.dry_run:
                return session.console.result(plan, _retirement(plan))
            if plan.outcome != "retired":
                session.require_consent("Retire", _retirement(plan))
        session.advice = "Run it again: the old place may be closed, and its commits not yet exported."
        done = await run(force=args.force and (args.yes or plan.outcome == "forgotten"))
        session.console.done(done, _retirement(done))


def _retirement(it: Retirement) -> str:
    if it.outcome == "retired":
        return f"{it.url} is closed already."
    if it.outcome == "forgotten":
        return f"{it.url} {'would be' if it.dry_run else 'is'} forgotten, and NOT closed. Keep writers away from it."
    age = "" if it.newest_age_s is None else f", the newest from {text.duration(it.newest_age_s)} ago"
    stranded = f"{text.counted(it.stranded_commits, 'commit')} that this store lacks{age}"
    if it.dry_run:
        return f"{it.url} holds {stranded}. This closes it for good, ends its leases, and exports them to {it.file}."
    files = f", and their files in {it.files_folder}" if it.files_folder else ""
    return f"{it.url} is closed. It held {stranded}; they are in {it.file}{files}."


@takes(
    Option("--add URL", "another name for the store's server, or AWS", action="append"),
    Option("--remove URL", "a name that no longer leads there", action="append"),
    Option("--force", "add one that cannot be tested, as after the server was renamed, or remove one while jobs run"),
    example="bucketlog endpoints --add https://minio.internal:9000",
)
async def endpoints(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        for name in await db.endpoints(add=args.add or (), remove=args.remove or (), force=args.force):
            session.console.result({"endpoint": name}, name)


@takes(
    Option("--to URL", "start again at this empty place, or finish a move or a recovery there"),
    *_SERVER,
    Option("--force", "with --to, go on though the old place is live or cannot be checked, and do not close it"),
    Option("--failover", "with --force: this takes the old store's place, and `retire` will close that"),
    Option("--rehearsal", "with --force: the old store stays the real one"),
    Option("--discard", "go on though the bucket holds commits that cannot be kept"),
    Option("--set-aside", "start from the bucket's later snapshot, and keep this checkout's records in a folder"),
    Option("--without NAME", "go on though this object, former place or endpoint does not answer", action="append"),
    Option("--output-from URL", "with --to, also take files and jobs' output from this backup on that server"),
    Option("--sse KIND", "with --to, the encryption, if the settings disagree: none, AES256 or aws:kms"),
    Option("--sse-kms-key-id ID", "with aws:kms, the key's ARN"),
    DRY_RUN,
    MESSAGE,
    YES,
)
async def recover(session: Session) -> None:
    args = session.args
    place = {"to": args.to, "endpoint": args.endpoint, "profile": args.profile, "force": args.force}
    place |= {"set_aside": args.set_aside, "failover": args.failover, "rehearsal": args.rehearsal}
    place |= {"output_from": args.output_from, "sse": args.sse, "sse_kms_key_id": args.sse_kms_key_id}
    without, plan = args.without or (), None
    run = partial(
        recover_async, args.directory, without=without, message=args.message, timeout=session.timeout_s, **place
    )
    if args.dry_run or not args.yes:
        plan = await run(dry_run=True)
        if args.dry_run:
            session.console.result(plan, *plan.finding.splitlines())
            return
        session.require_consent("Recover", plan.finding)
    again = _again(args, "recover", *(f"--{flag}" for flag in ("force", "failover", "rehearsal") if place[flag]))
    session.advice = f"You can run `{again}` again: it refuses if the store is healthy."
    done = await (run(discard=True) if args.discard else run(plan=plan))
    if plan is None or done.effects != plan.effects:  # nobody has been told yet what may be lost
        session.console.note(done.finding)
    session.console.done(
        done,
        f"Recovered from commit {done.from_commit}, as commit {done.commit} of lineage {done.lineage}.",
        *([f"The head that it replaced is kept in the bucket as {done.replaced_head}."] if done.replaced_head else []),
    )


def _again(args: Namespace, *words: str) -> str:
    """The command with the options that say where it goes."""
    options = "--to", "--output-from", "--sse", "--sse-kms-key-id", "--endpoint", "--profile"
    given = [(option, value) for option in options if (value := getattr(args, option[2:].replace("-", "_"), None))]
    return shlex.join(["bucketlog", *words, *(word for pair in given for word in pair)])
