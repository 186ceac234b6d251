"""`mirror set` and `mirror remove`."""

from bucketlog.cli.options import Option, takes, whole_number
from bucketlog.cli.session import Session


@takes(
    Option("URL", "s3://NAME--ZONE--x-s3/prefix"),
    Option("--copies N", "spread the polls over this many objects (1)", type=whole_number),
    example="bucketlog mirror set s3://acme--use1-az4--x-s3/records",
)
async def set_mirror(session: Session) -> None:
    args = session.args
    async with session.open() as db:
        saved = await db.set_mirror(args.url, copies=1 if args.copies is None else args.copies)
        session.console.done(saved, f"The mirror is set, as commit {saved.commit}. `bucketlog status` shows its state.")


@takes(Option("--force", "forget the mirror even if it cannot be emptied"))
async def remove(session: Session) -> None:
    async with session.open() as db:
        saved = await db.remove_mirror(force=session.args.force)
        session.console.done(saved, f"The store has no mirror, as of commit {saved.commit}.")
