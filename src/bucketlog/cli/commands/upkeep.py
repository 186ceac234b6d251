"""`snapshot`, `gc`, `budget`, `verify` and `rewind`."""

import re

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.cli import text
from bucketlog.cli.options import DRY_RUN, MESSAGE, PASS_RULES, YES, Option, span, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput
from bucketlog.history.second_passes import last_due_at
from bucketlog.snapshots.reports import spell_span


@takes(Option("--full", "upload a whole new base, which replaces a damaged part"))
async def snapshot(session: Session) -> None:
    async with session.open() as db:
        with session.console.progress("uploading") as progress:
            made = await db.snapshot(full=session.args.full, progress=progress)
        layered = f" and {text.counted(made.changes, 'later change')}" * bool(made.changes)
        session.console.done(
            made,
            f"The snapshot at commit {made.commit} has {text.counted(made.records, 'record')}{layered} in "
            f"{text.size(made.size)}; {text.size(made.uploaded_bytes)} had to be uploaded.",
        )


@takes(
    DRY_RUN,
    Option("--keep-history TIME", "keep this much history, such as 7d, instead of the store's setting", type=span),
    Option("--remember", "make --keep-history the store's setting"),
    Option("--by-dates", "also delete what is old by the dates, though no machine has counted its age"),
    YES,
)
async def collect(session: Session) -> None:
    args = session.args
    if args.remember and args.keep_history is None:
        raise InvalidInput("--remember needs --keep-history, to say how much history the store should keep.")
    async with session.open() as db:
        if args.keep_history is not None and not (args.yes or args.dry_run):
            await _ask_before_dropping(session, db)
        if args.by_dates and not (args.yes or args.dry_run):
            await _ask_before_trusting_dates(session, db)
        result = await db.gc(
            dry_run=args.dry_run, keep_history=args.keep_history, remember=args.remember, by_dates=args.by_dates
        )
        verb = "Would delete" if args.dry_run else "Deleted"
        (session.console.result if args.dry_run else session.console.done)(
            result,
            f"{verb} {text.counted(result.objects, 'object')} "
            f"({text.size(result.bytes)}), leaving history from commit {result.oldest_commit}.",
            *[f"{verb} {text.counted(result.expired, 'expired record')}."] * bool(result.expired),
            *[f"{verb} {text.counted(result.pruned, 'ended job')}."] * bool(result.pruned),
        )
        if not args.dry_run and (due_at := await checkout_of(db).read_as_is(last_due_at)) is not None:
            session.console.note(
                "An upload that is still on its way may put an erased value back. "
                f"Upkeep looks again from {text.moment(due_at)}, as does a `gc` after that."
            )


async def _ask_before_trusting_dates(session: Session, db: AsyncDatabase) -> None:
    plan = await db.gc(dry_run=True, keep_history=session.args.keep_history, by_dates=True)
    date, _ = checkout_of(db).clock.widest_bounds()
    session.require_consent(
        "Go by that date",
        f"If it is now {text.moment(date)}, this deletes {text.counted(plan.expired, 'expired record')}, "
        f"{text.counted(plan.pruned, 'ended job')} and any history before commit {plan.oldest_commit}. "
        "If that date is wrong, or was when they were written, they go early.",
    )


async def _ask_before_dropping(session: Session, db: AsyncDatabase) -> None:
    from bucketlog.maintenance.collection import ends_sparing

    args, checkout = session.args, checkout_of(db)
    index, span = (head := await checkout.head()).index, spell_span(args.keep_history)
    if args.keep_history >= index.history_s:
        return
    losses = []
    plan = await db.gc(dry_run=True, keep_history=args.keep_history)
    if plan.oldest_commit > index.snapshots[0].commit:
        later = f"that is over {span} old" if args.keep_history else "that there is"
        losses.append(f"This drops the history of {checkout.url} before commit {plan.oldest_commit}, for good.")
        losses.append(f"It also drops any more {later} by the time it runs.")
    if ends_sparing(checkout, head, args.keep_history):
        losses.append("This deletes what a recovery left behind, which may hold saved writes that it left out.")
    if losses:
        losses.append(f"It deletes {text.counted(plan.objects, 'object')} ({text.size(plan.bytes)}).")
    if args.remember:
        losses.append(f"From now on the store will keep {span} of history, in place of {spell_span(index.history_s)}.")
    if losses:
        session.require_consent("Drop it", " ".join(losses))


@takes(Option("POLLS", "a whole number, or `default`"), example="bucketlog budget 500")
async def budget(session: Session) -> None:
    polls = session.args.polls
    if polls != "default" and not re.fullmatch(r"[0-9]{1,12}", polls):
        raise InvalidInput(f"The budget must be a whole number of polls a second, or `default`, not {polls[:40]!r}.")
    async with session.open() as db:
        saved = await db.set_poll_budget(None if polls == "default" else int(polls))
        session.console.done(saved, f"The budget is set, as commit {saved.commit}. `bucketlog status` shows its cost.")


@takes(Option("--bucket", "download and check every object in the bucket instead"))
async def verify(session: Session) -> None:
    async with session.open() as db:
        with session.console.progress("checking") as progress:
            progress(0, 0)  # checking the local copy reports none
            result = await db.verify(bucket=session.args.bucket, progress=progress)
        was = "was damaged, and now matches" if result.repaired else "matches"
        summary = f"The local copy {was} the log at commit {result.commit}."
        if session.args.bucket:
            read = f"{text.counted(result.objects, 'object')}, {text.size(result.bytes)}"
            summary = f"The bucket is sound up to commit {result.commit} ({read})."
        session.console.done(result, summary)


@takes(
    Option("--to COMMIT", "the commit to go back to", type=whole_number, required=True),
    PASS_RULES,
    DRY_RUN,
    MESSAGE,
    YES,
)
async def rewind(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        checkout_of(db).keep_to_one_lineage()
        if args.dry_run or not args.yes:
            from bucketlog.resets.preview import undone_by_rewind

            undone = await undone_by_rewind(checkout_of(db), args.to)
            explanation = (
                f"This puts every record of {checkout_of(db).url} back as it was at commit {args.to}, for every "
                f"checkout, undoing {text.counted(undone.commits, 'commit')} by "
                f"{text.counted(undone.authors, 'author')}, with {text.counted(undone.changes, 'change')} to records, "
                "and whatever anyone saves before it lands. "
                "`bucketlog revert` undoes just one commit."
            )
            if args.dry_run:
                session.console.result(undone, explanation)
                return
            session.require_consent("Rewind", explanation)
        saved = await db.rewind(args.to, force=args.force, message=args.message)
        session.console.done(
            saved, f"Rewound to commit {args.to}, as commit {saved.commit} of lineage {saved.lineage}."
        )
