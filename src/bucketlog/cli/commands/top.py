"""`top`."""

import asyncio
import os
from collections.abc import Sequence
from contextlib import suppress

from bucketlog.api.database import checkout_of
from bucketlog.cli import logs, screen, text
from bucketlog.cli.activity import Activity, Picture
from bucketlog.cli.console import STDOUT
from bucketlog.cli.options import Option, positive_seconds, takes
from bucketlog.cli.screen import BAR, BOLD, DIM, PLAIN, RED, Line
from bucketlog.cli.session import Session
from bucketlog.cli.status_rows import age_rows, problem_rows
from bucketlog.errors import Diverged, Unavailable
from bucketlog.history.events import Commit

_TIMEOUT_S = 3.0  # an outage should show soon
_PRINTED_ROWS = 60
_BAD_STATES = "abandoned", "broken", "failed", "lost"

Section = tuple[str, Sequence[str], list[Sequence[object]]]  # title, headings, rows


@takes(
    Option("--interval SECONDS", "between refreshes; 1", type=positive_seconds, default=1.0),
    Option("--once", "print one screen and end, as it does without a terminal"),
)
async def top(session: Session) -> int:
    args, console = session.args, session.console
    session.timeout_s = args.timeout or _TIMEOUT_S
    async with session.open() as db:
        checkout_of(db).follow()  # without the store's upkeep: looking should write nothing
        activity = Activity(db)
        if os.isatty(STDOUT) and not (args.once or console.is_json):
            with suppress(asyncio.CancelledError):
                await _show_live(session, activity)
            return 0
        picture = await activity.picture()
        console.result(picture, *(line for _, line in _layout(picture, _PRINTED_ROWS)))
    return {"unreachable": Unavailable.exit_code, "diverged": Diverged.exit_code}.get(picture.status.state, 0)


async def _show_live(session: Session, activity: Activity) -> None:
    picture: Picture | None = None

    def redraw() -> None:
        lines = _layout(picture, screen.size()[1]) if picture else [(DIM, "Reading the log. q quits.")]
        screen.draw(session.console, lines)

    async def refresh() -> None:
        nonlocal picture
        while True:
            redraw()
            await asyncio.sleep(session.args.interval if picture else 0)
            picture = await activity.picture()

    refreshing = asyncio.create_task(refresh())
    session.on_signal = lambda _: refreshing.cancel()
    logs.logger.handlers = [activity]
    with screen.taken_over(session.console, refreshing.cancel, redraw):
        await refreshing


def _layout(picture: Picture, height: int) -> list[Line]:
    lines = _header(picture)
    sections = _sections(picture)
    spare = height - len(lines) - sum(2 + bool(headings and rows) for _, headings, rows in sections)
    for (title, headings, rows), share in zip(sections, _shares([len(it[2]) for it in sections], spare), strict=True):
        lines += (PLAIN, ""), (BOLD, title)
        if shown := rows[:share]:
            styles = [RED if not headings or row[0] in _BAD_STATES else PLAIN for row in shown]
            if headings:
                styles, shown = [DIM, *styles], [headings, *shown]
            lines += zip(styles, text.table(shown), strict=True)
    return lines


def _shares(wanted: list[int], spare: int) -> list[int]:
    """Equal shares of the rows, with what a short section leaves going to the longer ones."""
    shares = [0] * len(wanted)
    for left, at in zip(range(len(wanted), 0, -1), sorted(range(len(wanted)), key=wanted.__getitem__), strict=True):
        shares[at] = min(wanted[at], max(0, spare) // left)
        spare -= shares[at]
    return shares


def _header(picture: Picture) -> list[Line]:
    status, rate = picture.status, picture.commits_per_s
    age = "at an unknown time" if status.confirmed_age_s is None else f"{text.duration(status.confirmed_age_s)} ago"
    facts = [f"commit {status.commit}", *([] if rate is None else [f"{rate:,.1f} a second"]), f"confirmed {age}"]
    if status.problem:
        facts.insert(0, status.state.upper())
    if status.bucket and status.bucket.combining:
        facts.append(f"combining {text.counted(status.bucket.writers, 'writer')}")
    details = [f"lineage {status.lineage}", f"disk {text.size(status.disk_bytes)}"]
    if status.bucket:
        details += f"snapshot at {status.bucket.snapshot_commit}", f"log {text.size(status.bucket.log_bytes)}"
    return [
        (BAR, text.safe(f"bucketlog top   {status.url}   {_clock(picture.time)}")),
        (RED if status.problem else PLAIN, "   ".join(facts)),
        (DIM, "   ".join(details)),
        *((PLAIN, text.safe(f"{what}: {age}")) for what, age in age_rows(status)),
    ]


def _sections(picture: Picture) -> list[Section]:
    now, unfinished = picture.time, picture.unfinished_jobs
    return [
        (f"Problems: {len(picture.status.problems) or 'none'}", (), [*problem_rows(picture.status)]),
        (
            "Commits",
            ("COMMIT", "TIME", "AUTHOR", "CHANGE"),
            [(it.commit, _clock(it.time), it.author, _change(it)) for it in picture.commits],
        ),
        (
            f"Leases: {sum(picture.open_leases.values()):,}",
            ("STATE", "KIND", "FOR", "HOLDER", "NAME"),
            [(it.state, it.kind, text.duration(now - it.granted_at), it.holder, it.name) for it in picture.leases],
        ),
        (
            f"Jobs: {unfinished['running']:,} running, {unfinished['pending']:,} pending",
            ("STATE", "ATTEMPTS", "SUBMITTED", "NAME", "ID"),
            [(it.state, len(it.attempts), _clock(it.submitted_at), it.name, it.id) for it in picture.jobs],
        ),
        (
            f"Errors: {len(picture.errors) or 'none'}",
            (),
            [(_clock(it.time), it.message) for it in picture.errors],
        ),
    ]


def _change(commit: Commit) -> str:
    what: str = "" if commit.kind == "commit" else commit.kind
    if commit.went_back_to is not None:
        what += f" to {commit.went_back_to}"
    elif changes := commit.changes:
        what = f"{what or ('del' if changes[0].deleted else 'put')} {changes[0].key[:200]}"
        more = (commit.count or len(changes)) - 1
        what += f" and {more:,}{'+' * (commit.count is None)} more" * (more > 0)
    elif commit.system_changes and not commit.message:
        what = f"({'del' if commit.system_changes[0].deleted else 'put'} {commit.system_changes[0].key})"
    return f"{what}: {commit.message}" if what and commit.message else what or commit.message


def _clock(epoch_s: float) -> str:
    return text.moment(epoch_s).partition(" ")[2]
