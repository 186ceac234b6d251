"""`file put` and `file get`."""

import os
from contextlib import ExitStack

from bucketlog.cli import text
from bucketlog.cli.commands.files import is_standard_output
from bucketlog.cli.commands.writes import IF_ABSENT, IF_VERSION
from bucketlog.cli.console import STDIN, STDOUT
from bucketlog.cli.options import AT, KEY, MESSAGE, Option, takes
from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput


@takes(
    KEY,
    Option("FILE", "the file to store; - is standard input"),
    IF_VERSION,
    IF_ABSENT,
    MESSAGE,
    example="bucketlog file put artifacts/17/dist.tgz dist.tgz",
)
async def put(session: Session) -> None:
    args, console = session.args, session.console
    async with session.open_to_write() as db:
        with ExitStack() as stack:
            source = args.file
            if source == "-":
                if os.isatty(STDIN):
                    raise InvalidInput("Standard input is a terminal. Give a file's name, or a pipe.")
                source = stack.enter_context(open(STDIN, "rb", buffering=0, closefd=False))
            saved = await db.put_file(
                args.key,
                source,
                if_version=args.if_version,
                if_absent=args.if_absent,
                message=args.message,
                progress=stack.enter_context(console.progress("uploading")),
            )
        console.done(saved, f"Saved as commit {saved.commit}.")


@takes(
    KEY,
    Option("-o --output FILE", "write this file, whole or not at all, instead of standard output"),
    AT,
    example="bucketlog file get artifacts/17/dist.tgz -o dist.tgz",
)
async def get(session: Session) -> int:
    args, console = session.args, session.console
    is_piped = is_standard_output(args.output)
    if is_piped and (console.is_json or console.is_terminal(STDOUT)):
        raise InvalidInput("A file's bytes go to no terminal, and are no JSON. Add -o FILE.")
    async with session.open() as db:
        with ExitStack() as stack:
            target = stack.enter_context(open(STDOUT, "wb", buffering=0, closefd=False)) if is_piped else args.output
            progress = stack.enter_context(console.progress("downloading"))
            record = await db.get_file(args.key, target, at=args.at, missing_ok=True, progress=progress)
        place = session.place(record.commit)
        if not record.exists:
            return session.absent(f"There is no record {record.key!r} at {place}.", record, key=record.key)
        if not is_piped:
            console.done(record, f"Wrote {text.size(record.value['$file']['size'])}, as of {place}.")
    return 0
