"""`log` and `watch`."""

import os
from argparse import Namespace
from collections.abc import Iterator

from msgspec.structs import asdict

from bucketlog.cli import text
from bucketlog.cli.console import STDOUT
from bucketlog.cli.options import PREFIX, Option, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.history.events import Commit, Event, LineageChanged

_TERMINAL_COMMITS = 20
_SHOWN_KEYS = 10


@takes(
    Option("[PREFIX]", "only the commits that changed a key that starts with this"),
    Option("--key KEY", "only the commits that changed this key, with its values"),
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
            args.prefix, key=args.key, limit=limit, after=after, oldest_first=args.reverse, system=args.system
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


@takes(
    PREFIX,
    Option("--from COMMIT", "start with this commit's changes", type=whole_number, dest="first", excludes="start"),
    Option("--after COMMIT", "resume: start with the commit after this one", type=whole_number, excludes="start"),
    Option("--to COMMIT", "end after this commit", type=whole_number),
)
async def watch(session: Session) -> None:
    args, console = session.args, session.console
    async with session.open(follow=True) as db:
        feed = await db.watch(args.prefix, _after(args), through=args.to)
        console.note(f"Watching from after commit {feed.commit}.")
        printed_through = feed.commit
        try:
            with console.while_read():
                async for event in feed:
                    if console.is_json:
                        console.documents([{"event": _kind(event), **asdict(event)}])
                    else:
                        console.lines([_watch_line(event)])
                    printed_through = feed.commit
        except BaseException:
            session.advice = f"`bucketlog watch --after {printed_through}` resumes."
            raise
        finally:
            await feed.aclose()


def _after(args: Namespace) -> int | None:
    after: int | None = args.after if args.first is None else max(0, args.first - 1)
    return after


def _kind(event: Event) -> str:
    return "lineage" if isinstance(event, LineageChanged) else "delete" if event.deleted else "put"


def _watch_line(event: Event) -> str:
    if isinstance(event, LineageChanged):
        return f"{event.commit}\t{event.cause}\tnew lineage {event.lineage}: records are as at {event.went_back_to}"
    if event.deleted:
        return f"{event.commit}\tdel\t{text.show_key(event.key)}"
    return f"{event.commit}\tput\t{text.show_key(event.key)}\t{text.to_json(event.value).decode()}"


def _describe(commit: Commit, with_values: bool) -> Iterator[str]:
    yield f"commit {commit.commit}  {text.moment(commit.time)}  {commit.author}  {commit.message}".rstrip()
    if commit.went_back_to is not None:
        yield f"    {commit.kind} to commit {commit.went_back_to}, starting lineage {commit.lineage}"
    elif commit.kind != "commit":
        yield f"    {commit.kind}"
    for change in commit.changes[:_SHOWN_KEYS]:
        value = f"  {text.to_json(change.value).decode()}" if with_values and not change.deleted else ""
        yield f"    {'del' if change.deleted else 'put'} {text.show_key(change.key)}{value}"
    if (more := len(commit.changes) - _SHOWN_KEYS) > 0:
        yield f"    and {'over ' if commit.is_partial else ''}{more:,} more"
    for change in commit.system_changes[:_SHOWN_KEYS]:
        yield f"    ({'del' if change.deleted else 'put'} {change.key})"
