"""`log`, `show`, `watch` and `revert`."""

import os
from argparse import Namespace
from collections.abc import Iterator
from functools import partial

from bucketlog.api.database import checkout_of
from bucketlog.cli import text
from bucketlog.cli.console import STDOUT
from bucketlog.cli.events import print_feed
from bucketlog.cli.options import DRY_RUN, MESSAGE, PASS_RULES, PREFIX, YES, Option, dated, moment, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import Conflict, InvalidInput
from bucketlog.history.events import Change, Commit, Difference, Reverted
from bucketlog.history.reading import DroppedHistory, not_made

_TERMINAL_COMMITS = 20
_SHOWN_KEYS = 10
_PRINTED_AT_ONCE = 1000
_COMMIT = Option("COMMIT", "its number, from `bucketlog log`", type=whole_number)


@takes(
    Option("[PREFIX]", "only the commits that changed a key that starts with this"),
    Option("--key KEY", "only the commits that changed this key, with its values"),
    Option("--author TEXT", "only the commits whose author's name has this in it", default=""),
    Option("--since TIME", "only the commits from then on: a time ago such as 2h, or a date", type=moment),
    Option("--until TIME", "only the commits up to then", type=moment),
    Option("-n --limit N", "at most this many; 20 on a terminal", type=whole_number),
    Option("--from COMMIT", "from this commit on, oldest first", type=whole_number, dest="first", excludes="start"),
    Option("--after COMMIT", "from the commit after this one, oldest first", type=whole_number, excludes="start"),
    Option("--reverse", "oldest first"),
    Option("--system", "also the commits that touch only leases and jobs"),
)
async def log(session: Session) -> None:
    args, console = session.args, session.console
    after = _after(args)
    is_a_glance = args.limit is None and after is None and os.isatty(STDOUT) and not console.is_json
    limit = _TERMINAL_COMMITS if is_a_glance else args.limit
    async with session.open() as db:
        count = 0
        async for commit in db.log(
            args.prefix,
            key=args.key,
            author=args.author,
            since=await dated(db, args.since),
            until=await dated(db, args.until),
            limit=limit,
            after=after,
            oldest_first=args.reverse,
            system=args.system,
            brief=not console.is_json,
        ):
            count += 1
            if console.is_json:
                console.documents([commit])
            else:
                console.lines(map(text.safe, _describe(commit, with_values=args.key is not None)))
        if not count:
            session.note_count(0, "matching commit", db.position.commit, db.position.lineage)
        elif is_a_glance and count == limit:
            console.note(f"Showing {limit} commits; --limit N shows more.")
        has_met_oldest = after is None and args.since is None and (args.reverse or count != limit)
        if has_met_oldest and not console.is_json and (dropped := DroppedHistory.of(await checkout_of(db).head())):
            console.note(f"{dropped}, so earlier commits are not listed.")


@takes(_COMMIT, PREFIX, Option("-n --limit N", "at most this many keys", type=whole_number))
async def show(session: Session) -> None:
    args, console = session.args, session.console
    async with session.open() as db:
        if args.commit > db.position.commit and args.commit > (newest := (await db.sync()).commit):
            raise not_made(args.commit, newest)
        about = await db.log(after=max(0, args.commit - 1), limit=1, system=True, brief=True)
        if about and about[0].commit == args.commit and not console.is_json:
            console.lines(map(text.safe, _heading(about[0])))
            if about[0].went_back_to is not None:
                return
        batch, count = list[Difference](), 0

        def flush() -> None:
            if console.is_json:
                console.documents(batch)
            else:
                console.lines(text.safe(line) for difference in batch for line in _compare(difference))
            batch.clear()

        async for difference in db.show(args.commit, args.prefix, limit=args.limit):
            batch.append(difference)
            if (count := count + 1) % _PRINTED_AT_ONCE == 0:
                flush()
        flush()
        session.note_count(count, "change", args.commit, about[0].lineage)


@takes(
    Option("[COMMIT]", _COMMIT.help, type=whole_number),
    Option("--author NAME", "in place of COMMIT, all of this author's, by the whole name, user or host"),
    Option("--since TIME", "with --author, from then on: a time ago such as 10m, or a date", type=moment),
    Option("--until TIME", "with --author, up to then", type=moment),
    Option("--prefix PREFIX", "with --author or --by-field, only the keys that start with this", default=""),
    Option("--by-field", "put back the fields that nobody has changed since, even in records that someone has"),
    Option("--skip-changed", "leave the keys that have been changed since, instead of stopping"),
    PASS_RULES,
    DRY_RUN,
    YES,
    MESSAGE,
)
async def revert(session: Session) -> int:
    args, console = session.args, session.console
    if args.commit is None and args.author is None:
        raise InvalidInput("Give COMMIT, or --author and --since. See `bucketlog revert --help`.")
    async with session.open_to_write() as db:
        since, until = await dated(db, args.since), await dated(db, args.until)
        chosen = {"author": args.author, "since": since, "until": until, "prefix": args.prefix}
        run = partial(
            db.revert,
            args.commit,
            by_field=args.by_field,
            skip_changed=args.skip_changed,
            force=args.force,
            message=args.message,
            **chosen,
        )
        try:
            if session.would_ask and ((plan := await run(dry_run=True)).restored or plan.deleted):
                effects = f"Reverting {_undone(args, plan)} of {checkout_of(db).url} would {_effects(plan)}."
                session.require_consent("Revert", " ".join([effects, *_jobs_left(plan)]))
            session.advice = f"If some of it was saved, `bucketlog revert {args.commit} --skip-changed` finishes it."
            if args.author or args.by_field:
                session.advice = "If some of it was saved, running it again for the same commits finishes it."
            done = await run(dry_run=args.dry_run)
        except Conflict as conflict:
            if not console.is_json:
                console.lines(map(text.show_key, conflict.keys))
            return console.error("Conflict", str(conflict), conflict.exit_code, key=conflict.key, keys=conflict.keys)
        left = [f"    skipped {text.show_key(key)}" for key in done.skipped] + _jobs_left(done)
        if args.dry_run:
            console.result(done, f"Reverting {_undone(args, done)} would {_effects(done)}.", *left)
        elif done.commit is None:
            what = f"{_undone(args, done)} left" if args.author else f"Commit {args.commit} has left"
            console.done(done, f"{what} nothing to revert, so nothing was written.", *left)
        else:
            place = f"commit {done.commit}" if done.commits == 1 else f"{done.commits} commits, up to {done.commit}"
            summary = f"put back {text.counted(done.restored, 'record')} and deleted {done.deleted:,}"
            console.done(done, f"Reverted {_undone(args, done)} in {place}: {summary}.", *left)
    return 0


@takes(
    PREFIX,
    Option("--from COMMIT", "start with this commit's changes", type=whole_number, dest="first", excludes="start"),
    Option("--after COMMIT", "resume: start with the commit after this one", type=whole_number, excludes="start"),
    Option("--to COMMIT", "end after this commit", type=whole_number),
)
async def watch(session: Session) -> None:
    args = session.args
    async with session.open(follow=True) as db:
        await print_feed(session, await db.watch(args.prefix, _after(args), through=args.to), _watch_line)


def _after(args: Namespace) -> int | None:
    after: int | None = args.after if args.first is None else max(0, args.first - 1)
    return after


def _undone(args: Namespace, plan: Reverted) -> str:
    if args.author is None:
        return f"commit {args.commit}"
    authors = plan.authors or [args.author]
    names = ", ".join(map(repr, authors[:_SHOWN_KEYS])) + ", ..." * (len(authors) > _SHOWN_KEYS)
    return f"{text.counted(plan.undone_commits, 'commit')} by {names}"


def _effects(plan: Reverted) -> str:
    skipping = f", skipping {len(plan.skipped):,} changed since" if plan.skipped else ""
    return f"put back {text.counted(plan.restored, 'record')} and delete {plan.deleted:,}{skipping}"


def _jobs_left(plan: Reverted) -> list[str]:
    if not plan.jobs:
        return []
    ids = ", ".join(map(repr, plan.jobs[:_SHOWN_KEYS])) + ", ..." * (len(plan.jobs) > _SHOWN_KEYS)
    submitted = f"That commit also submitted {text.counted(len(plan.jobs), 'job')} ({ids})"
    return [f"{submitted}, which a revert does not stop. `bucketlog job cancel ID` does."]


def _compare(difference: Difference) -> Iterator[str]:
    yield f"{'del' if difference.deleted else 'put'} {text.show_key(difference.key)}"
    if difference.old_version:
        yield f"  - {text.to_json(difference.old_value).decode()}"
    if not difference.deleted:
        yield f"  + {text.to_json(difference.value).decode()}"


def _watch_line(event: Change) -> str:
    if event.deleted:
        return f"{event.commit}\tdel\t{text.show_key(event.key)}"
    return f"{event.commit}\tput\t{text.show_key(event.key)}\t{text.to_json(event.value).decode()}"


def _heading(commit: Commit) -> Iterator[str]:
    maker = commit.author + f" (job {commit.job})" * bool(commit.job)
    yield f"commit {commit.commit}  {text.moment(commit.time)}  {maker}  {commit.message}".rstrip()
    if commit.went_back_to is not None:
        yield f"    {commit.kind} to commit {commit.went_back_to}, starting lineage {commit.lineage}"
    elif commit.kind != "commit":
        yield f"    {commit.kind}"


def _describe(commit: Commit, with_values: bool) -> Iterator[str]:
    yield from _heading(commit)
    for change in commit.changes[:_SHOWN_KEYS]:
        value = f"  {text.to_json(change.value).decode()}" if with_values and not change.deleted else ""
        yield f"    {'del' if change.deleted else 'put'} {text.show_key(change.key)}{value}"
    if commit.count is None and commit.is_partial:
        yield "    and more"
    elif (more := (commit.count or 0) - len(commit.changes[:_SHOWN_KEYS])) > 0:
        yield f"    and {more:,} more"
    for change in commit.system_changes[:_SHOWN_KEYS]:
        yield f"    ({'del' if change.deleted else 'put'} {change.key})"
