"""`import` and `export`."""

import io
import os
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO, cast

from bucketlog.cli import text
from bucketlog.cli.console import STDIN, STDOUT, Console
from bucketlog.cli.options import AT, FIELDS, MESSAGE, OFFLINE, PREFIX, WHERE, Option, takes
from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput
from bucketlog.transfer.exporting import is_descriptor


@takes(
    Option("FILE", "JSON Lines, CSV or TSV; gzip or plain; - is standard input"),
    Option("--format FORMAT", "jsonl, csv or tsv, if the file does not tell", choices=["jsonl", "csv", "tsv"]),
    Option("--key FIELD", "the column or field that holds the keys; not for what `export` wrote"),
    Option("--no-header", "the first row is a record too; the columns are column_1, column_2 and so on"),
    Option("--prefix PREFIX", "put this before every key", default=""),
    Option("--encoding NAME", "the file's encoding if it is not UTF-8, such as cp1252 or utf-16"),
    Option(
        "--quoting STYLE",
        "none if quotes are just text, double if they enclose cells, export for an export saved anew",
        choices=["none", "double", "export"],
    ),
    Option(
        "--duplicates WAY",
        "refuse a repeated key (the default), or keep the last",
        choices=["refuse", "last"],
        default="refuse",
    ),
    Option(
        "--type COLUMN=TYPE",
        "read a CSV column as int, float, number, bool or json; may be repeated",
        action="append",
    ),
    MESSAGE,
    example="bucketlog import people.csv --key email --type age=int",
)
async def import_file(session: Session) -> None:
    args, console = session.args, session.console
    types = _column_types(args.type or [])
    async with session.open_to_write() as db:
        with ExitStack() as stack:
            source = args.file
            if source == "-":
                source = stack.enter_context(open(STDIN, "rb", buffering=0, closefd=False))
                if os.isatty(STDIN):
                    console.note("Type the records, then Ctrl-D on a line of its own.")
            progress = stack.enter_context(console.steps())
            done = await db.import_file(
                source,
                args.format,
                key=args.key,
                header=not args.no_header,
                types=types,
                prefix=args.prefix,
                encoding=args.encoding,
                quoting=args.quoting,
                duplicates=args.duplicates,
                message=args.message,
                progress=progress,
            )
        summary = f"Imported {text.counted(done.records, 'record')} in commit {done.commit}."
        if done.duplicates:
            summary += f" Left out {text.counted(done.duplicates, 'earlier record')} of the same keys."
        session.console.done(done, summary if done.records else "The file has no records, so nothing was written.")


@takes(
    PREFIX,
    Option("-o --output FILE", "write this file instead, whole or not at all; gzipped if it ends in .gz"),
    Option("--format FORMAT", "jsonl, csv or parquet, if the name does not tell", choices=["jsonl", "csv", "parquet"]),
    WHERE,
    FIELDS,
    OFFLINE,
    Option("--held", "like --offline, but a checkout on demand leaves out what it would have to fetch"),
    AT,
)
async def export(session: Session) -> None:
    args, console = session.args, session.console
    path = None if is_standard_output(args.output) else args.output
    session.is_offline |= args.held
    async with session.open() as db:
        done = await db.export(
            path or cast(IO[bytes], _Output(console)),
            args.prefix,
            at=args.at,
            where=args.where,
            fields=args.fields,
            format=args.format,
            held=args.held,
        )
        if path:
            console.done(done, f"Exported {text.counted(done.records, 'record')} at {session.place(done.commit)}.")
        else:
            session.note_count(done.records, "record", done.commit, done.lineage)


def is_standard_output(name: str | None) -> bool:
    if name and name != "-":
        with suppress(OSError):
            return is_descriptor(Path(name)) and os.path.samestat(os.stat(name), os.fstat(STDOUT))
        return False
    return True


class _Output(io.RawIOBase):
    def __init__(self, console: Console) -> None:
        self._console = console

    def write(self, lines: bytes) -> int:  # type: ignore[override]
        self._console.write(text.safe_json(lines) if self._console.is_terminal(STDOUT) else lines)
        return len(lines)


def _column_types(settings: list[str]) -> dict[str, str]:
    types: dict[str, str] = {}
    for setting in settings:
        column, found, type = setting.rpartition("=")
        if not found:
            raise InvalidInput(f"--type takes COLUMN=TYPE, such as age=int, not {setting!r}.")
        if types.setdefault(column, type) != type:
            raise InvalidInput(f"The column {column!r} is given more than one type.")
    return types
