"""`upgrade`."""

from bucketlog.api.results import LeaseInfo
from bucketlog.cli import text
from bucketlog.cli.options import DRY_RUN, YES, Option, seconds, takes
from bucketlog.cli.session import Session

_MOST_NAMED = 10


@takes(
    Option("--force", "do not wait for those who hold a lease or run a job: they lose it", excludes="wait"),
    Option("-w --wait SECONDS", "wait at most this long for them, instead of for ever", type=seconds, excludes="wait"),
    Option("--same-server", "this endpoint is another name for the store's server, and not a clone: list it"),
    DRY_RUN,
    YES,
)
async def upgrade(session: Session) -> None:
    args, console, told = session.args, session.console, set[int]()

    def on_wait(holders: list[LeaseInfo]) -> None:
        if not told or not told.intersection(it.generation for it in holders):
            told.update(it.generation for it in holders)
            console.note("Waiting until no lease is held. Drain or stop the older runners, or they may take more jobs.")
            for line in _named(holders):
                console.note(line)

    async with session.open() as db:
        plan = await db.upgrade(dry_run=True, force=args.force, same_server=args.same_server)
        lines = [f"{plan.url} is already in format {plan.to_format}."]
        if is_due := plan.from_format != plan.to_format:
            lines = [f"This takes {plan.url} to format {plan.to_format} for good, and every older release stops."]
            if plan.holders:
                lines += ["These lose their leases:" if args.force else "It first waits for:", *_named(plan.holders)]
        names = ", ".join(plan.stopped_schedules[:_MOST_NAMED])
        reminder = [f"Schedules such as {names} do not run until `bucketlog apply` stores them."] * bool(names)
        if plan.starts_waiting:
            reminder.append("The upgrade makes each write wait for its spare, so that it outlives the loss of `head`.")
        if args.dry_run:
            return console.result(plan, *lines, *reminder)
        if is_due:
            session.require_consent("Upgrade", "\n".join(lines + reminder))
        session.advice = "You can run `bucketlog upgrade` again."
        done = await db.upgrade(force=args.force, same_server=args.same_server, wait=args.wait, on_wait=on_wait)
        if is_due:
            lines = [f"{done.url} is in format {done.to_format}, as of commit {done.commit}."]
            lines += ["These lose their leases:", *_named(done.holders)] * bool(done.holders)
        console.done(done, *lines, *reminder)


def _named(holders: list[LeaseInfo]) -> list[str]:
    lines = [f"  {it.kind} {it.name!r}, held by {it.holder} (pid {it.pid})" for it in holders[:_MOST_NAMED]]
    unnamed = len(holders) - len(lines)
    return lines + [f"  and {text.counted(unnamed, 'other')}"] * bool(unnamed)
