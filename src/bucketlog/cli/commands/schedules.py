"""`apply`, `trigger list`, and `schedule list`, `apply`, `pause` and `resume`."""

import time
from collections.abc import Sequence
from functools import partial

from bucketlog.api.database import AsyncDatabase, checkout_of
from bucketlog.checkout import as_one_call
from bucketlog.cli import text
from bucketlog.cli.options import CONFIG, DRY_RUN, YES, Option, takes
from bucketlog.cli.session import Session
from bucketlog.jobs import steering
from bucketlog.jobs.definitions import find_config, find_definitions
from bucketlog.jobs.schedules.removals import removal_warning
from bucketlog.jobs.schedules.schedule_changes import Schedule, ScheduleChange, removals_among
from bucketlog.jobs.steering import Limit, SettingChange, expiry_warning
from bucketlog.jobs.triggers.backlog import Trigger
from bucketlog.jobs.triggers.triggers import TriggerTerms, read_triggers
from bucketlog.maintenance.channels import read_channels
from bucketlog.maintenance.expiry.rules import read_rules
from bucketlog.maintenance.schemas import read_schemas
from bucketlog.places.configured import warn_of_another_url
from bucketlog.protocol.write_rules import Leave

_SCHEDULE = Option("NAME", "the scheduled job's name")
_LACKING = {
    "keep": "have this rule",
    "schema": "have this rule",
    "channel": "have this channel",
    "trigger": "have this trigger",
}
_ALLOW_REMOVAL = Option("--allow-removal", "remove or loosen settings without asking, which --yes does not imply")


@takes(
    CONFIG,
    Option("--prune", "also remove the settings of jobs, triggers, prefixes and channels that the file lacks"),
    _ALLOW_REMOVAL,
    DRY_RUN,
    YES,
)
async def apply_all(session: Session) -> None:
    args = session.args
    async with session.open_to_write() as db:
        places = checkout_of(db).folder.parent, db._opened_at, args.config
        jobs, path = find_definitions(*places, None), find_config(*places, is_needed=True)
        rules, channels = (read_rules(path), read_channels(path)) if path else ({}, {})
        triggers = read_triggers(path, jobs) if path else {}
        schemas = read_schemas(path)
        warn_of_another_url(path, checkout_of(db).url)
        checkout, expiry, removal = checkout_of(db), args.yes, args.allow_removal

        async def run(dry_run: bool) -> list[SettingChange]:
            with as_one_call(checkout.folder, checkout.begin_lineage()):
                return await steering.apply(
                    checkout, jobs, rules, channels, triggers, args.prune, dry_run, expiry, removal, schemas
                )

        if session.would_ask:
            shown = await run(dry_run=True)
            removals = [] if removal else steering.removals_in(shown)
            if warning := f"{removal_warning(removals)} {expiry_warning(shown)}".strip():
                session.require_consent("Apply", warning)
                expiry, removal = shown, removal or removals
        changes = await run(dry_run=args.dry_run)
        _report(session, changes)
        if not changes:
            session.console.note("There is no schedule, trigger, limit, queue, `keep` or channel to apply.")


@takes()
async def list_schedules(session: Session) -> None:
    async with session.open() as db:
        heading = "NAME", "SCHEDULE", "TIMEZONE", "MISSED", "STATE", "NEXT", "ARGS"
        session.listing(await db.schedules.list(), "schedule", db.position, heading, _row)


@takes()
async def list_triggers(session: Session) -> None:
    def row(it: Trigger) -> tuple[str, ...]:
        detail = it.job_id or (f"since {text.moment(it.due_since)}" if it.due_since else "")
        return it.name, it.prefix, it.job, str(it.cursor), it.state, detail

    async with session.open() as db:
        heading = "NAME", "PREFIX", "JOB", "CURSOR", "STATE", "DETAIL"
        session.listing(await db.triggers.list(), "trigger", db.position, heading, row)


def _row(it: Schedule) -> tuple[str, ...]:
    return it.name, it.schedule, it.timezone, it.missed, it.state, _next(it), _args(it)


@takes(
    Option("[NAME]", "only this job's; it is removed if the file has none"),
    CONFIG,
    Option("--prune", "also remove the schedules of jobs that the file does not define"),
    _ALLOW_REMOVAL,
    DRY_RUN,
)
async def apply(session: Session) -> None:
    args = session.args
    async with session.open_to_write() as db:
        names, removal = None if args.name is None else [args.name], args.allow_removal
        run = partial(db.schedules.apply, names=names, config=args.config, prune=args.prune)
        if session.would_ask and not removal and (removal := removals_among(await run(dry_run=True))):
            session.require_consent("Apply", removal_warning(removal))
        changes = await run(dry_run=args.dry_run, allow_removal=removal)
        _report(session, changes)
        if not changes:
            session.console.note("No job has a schedule.")


@takes(_SCHEDULE, DRY_RUN)
async def pause(session: Session) -> int:
    async with session.open_to_write() as db:
        return _report_one(session, db, await db.schedules.pause(session.args.name, dry_run=session.args.dry_run))


@takes(_SCHEDULE, DRY_RUN)
async def resume(session: Session) -> int:
    async with session.open_to_write() as db:
        return _report_one(session, db, await db.schedules.resume(session.args.name, dry_run=session.args.dry_run))


def _report_one(session: Session, db: AsyncDatabase, change: ScheduleChange | None) -> int:
    if change is None:
        name, at = session.args.name, db.position
        message = f"There is no schedule {name!r} at commit {at.commit}. `bucketlog schedule list` shows them."
        return session.absent(message, at, name=name)
    _report(session, [change])
    return 0


def _report(session: Session, changes: Sequence[ScheduleChange | SettingChange]) -> None:
    for change in changes:
        setting = f"{change.setting} " if isinstance(change, SettingChange) else ""
        count = change.expiring if isinstance(change, SettingChange) else None
        expiring = "" if count is None else f"; that removes {text.counted(count, 'record')} now"
        count = change.misfits if isinstance(change, SettingChange) else None
        misfits = "" if count is None else f"; it refuses {text.counted(count, 'record')} that the store has now"
        session.console.done(change, f"{change.name}: {setting}{_describe(change)}{expiring}{misfits}")
    if session.args.dry_run:
        session.console.note("This was a dry run, so nothing was changed.")


def _describe(change: ScheduleChange | SettingChange) -> str:
    before, after = change.before, change.after
    if change.action == "kept":
        lacking = _LACKING.get(getattr(change, "setting", ""), "define this job")
        return f"kept, though the file does not {lacking}; pass --prune to remove it"
    if after is None:
        return change.action
    terms = f" from {_terms(before)} to {_terms(after)}" if before and change.action == "changed" else ""
    if change.action == "added":
        terms = f" as {_terms(after)}"
    if not isinstance(after, Schedule):
        return f"{change.action}{terms}"
    if after.next_at is not None:
        return f"{change.action}{terms}; next at {_next(after)}"
    return "paused" if change.action == "paused" else f"{change.action}{terms}; it is {after.state}"


def _terms(terms: Schedule | Limit | Leave | TriggerTerms | str | list[str]) -> str:
    if isinstance(terms, TriggerTerms):
        return f"{terms.job!r} for {terms.prefix!r}"
    if isinstance(terms, Leave):
        return repr(list(terms.writes)) + f", submitting {list(terms.submits)!r}" * bool(terms.submits)
    if isinstance(terms, str | list):
        return repr(terms)
    if isinstance(terms, Limit):
        group = "" if terms.by is None else f" for each {terms.by!r}"
        return f"{terms.most:,} at once{group}" + f" (priority {terms.priority})" * bool(terms.priority)
    args = "" if terms.args is None else f", args {_args(terms)}"
    overlap = ", overlap skip" if terms.overlap == "skip" else ""
    return f'"{terms.schedule}" ({terms.timezone}, missed {terms.missed}{overlap}{args})'


def _next(schedule: Schedule) -> str:
    """Local time, with its zone, since it stands beside the schedule's own."""
    at = schedule.next_at
    return "" if at is None else f"{text.moment(at)} {time.localtime(at).tm_zone}"


def _args(schedule: Schedule) -> str:
    return "" if schedule.args is None else text.to_json(schedule.args).decode()
