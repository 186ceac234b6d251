"""`put`, `patch`, `add`, `del`, `txn` and `outcome`."""

from __future__ import annotations

import codecs
import os
from typing import TYPE_CHECKING, Any

from bucketlog.api.results import Saved
from bucketlog.cli import text
from bucketlog.cli.console import STDIN
from bucketlog.cli.options import DRY_RUN, KEY, MESSAGE, WHERE, YES, Option, list_member, takes, whole_number
from bucketlog.cli.session import ABSENT, Session
from bucketlog.errors import InvalidInput
from bucketlog.protocol import documents

if TYPE_CHECKING:
    from bucketlog.api.database import AsyncDatabase

_MAX_INPUT_BYTES = 4 * documents.MAX_COMMIT_BYTES  # room for indentation and escapes
IF_VERSION = Option("--if-version N", "only if the record has this version", type=whole_number, excludes="condition")
IF_ABSENT = Option("--if-absent", "only if there is no such record", excludes="condition")
_MEMBER: dict[str, Any] = {"type": list_member, "action": "append"}


@takes(
    KEY,
    Option("VALUE", "a JSON document, or - to read it from standard input"),
    IF_VERSION,
    IF_ABSENT,
    Option("-s --string", "store VALUE as a string, instead of reading it as JSON"),
    MESSAGE,
    example="""bucketlog put builds/api/17 '{"ok": true}'""",
)
async def put(session: Session) -> None:
    args = session.args
    async with session.open_to_write_records() as db:
        source = _given(session, args.value, "the value")
        value = source if args.string else _parse_value(source)
        saved = await db.put(
            args.key, value, if_version=args.if_version, if_absent=args.if_absent, message=args.message
        )
        _report(session, saved)


@takes(
    KEY,
    Option("[FIELDS]", "JSON with the fields to set, with null for those to remove, or - for standard input"),
    Option("--append FIELD=VALUE", "add this to that list, unless it is there; may be repeated", **_MEMBER),
    Option("--remove FIELD=VALUE", "take this out of that list; may be repeated", **_MEMBER),
    Option("--if CONDITION", "only if this holds, as in --where; may be repeated", dest="where", **WHERE.settings),
    Option("--if-exists", "only if there is such a record"),
    IF_VERSION,
    MESSAGE,
    example="""bucketlog patch issues/7 '{"assignee": "me"}' --if 'assignee missing' --append labels=taken""",
)
async def patch(session: Session) -> None:
    args = session.args
    if args.fields is None and not (args.append or args.remove):
        raise InvalidInput("Give FIELDS, --append or --remove. See `bucketlog patch --help`.")
    async with session.open_to_write_records() as db:
        fields = None
        if args.fields is not None:
            fields = documents.parse_json(_given(session, args.fields, "the patch"), "The patch")
            documents.encode_patch(args.key, fields)  # or null would pass for no patch
        saved = await db.patch(
            args.key,
            fields,
            append=_by_field(args.append),
            remove=_by_field(args.remove),
            where=args.where,
            if_exists=args.if_exists,
            if_version=args.if_version,
            message=args.message,
        )
        _report(session, saved)


def _by_field(members: list[tuple[str, object]] | None) -> dict[str, list[object]] | None:
    return {field: [it for of, it in members if of == field] for field, _ in members} if members else None


@takes(
    KEY,
    Option("[AMOUNT]", "a number, which may be negative; 1", default="1"),
    Option("--at-least N", "only if the total is N or more"),
    Option("--at-most N", "only if the total is N or less"),
    MESSAGE,
    example="bucketlog add stock/apples -3 --at-least 0",
)
async def add(session: Session) -> None:
    args = session.args
    amount, low, high = (
        None if number is None else {args.key: documents.parse_json(os.fsencode(number), f"The number {number!r}")}
        for number in (args.amount, args.at_least, args.at_most)
    )
    async with session.open_to_write_records() as db:
        saved = await db.commit(add=amount, at_least=low, at_most=high, message=args.message)
        session.console.done(saved, text.to_json(saved.totals[args.key]).decode(), even_if_quiet=True)
        session.console.note(f"Saved as commit {saved.commit}.")


@takes(
    KEY,
    IF_VERSION,
    Option("--prefix", "delete every key that starts with KEY; past a million, in steps", excludes="condition"),
    Option("--force", "pass a freeze"),
    DRY_RUN,
    YES,
    MESSAGE,
)
async def delete(session: Session) -> None:
    args = session.args
    if args.dry_run and not args.prefix:
        raise InvalidInput("--dry-run needs --prefix. To see one record, use `bucketlog get`.")
    if args.prefix:
        async with session.open_to_write() as whole:
            await _delete_prefix(session, whole, args.key)
    else:
        async with session.open_to_write_records() as db:
            _report(
                session, await db.delete(args.key, if_version=args.if_version, force=args.force, message=args.message)
            )


async def _delete_prefix(session: Session, db: AsyncDatabase, prefix: str) -> None:
    args, console = session.args, session.console
    documents.build_request(delete_prefix=[prefix])  # refuse a bad one before asking about it
    found = await db.scan(prefix, limit=None if args.dry_run or session.would_ask else 1)._begun()
    count = (await found._group_by_aside((), ()))[0].count
    doomed = f"{text.counted(count, 'record')} under {prefix!r}"
    result = {"commit": found.commit, "lineage": found.lineage, "deleted": count, "dry_run": args.dry_run}
    if args.dry_run:
        console.result(result, f"Would delete {doomed}, as of commit {found.commit}.")
    elif not count:
        console.done(result, f"No key starts with {prefix!r} at commit {found.commit}, so nothing was deleted.")
    else:
        if session.would_ask:
            session.require_consent("Delete", f"This deletes {doomed} from {db._checkout.url}, for everyone.")
        steps: list[Saved] = []

        def report(step: Saved) -> None:
            steps.append(step)
            console.note(progress := f"Deleted {step.deleted:,} records so far, as of commit {step.commit}.", step)
            session.advice = f"{progress} Run it again to finish."

        saved = await db.delete_prefix(prefix, force=args.force, message=args.message, on_step=report)
        result |= {"commit": saved.commit, "lineage": saved.lineage, "deleted": saved.deleted}
        commits = f"{len(steps) + 1} commits, ending with" if steps else "commit"
        console.done(result, f"Deleted {text.counted(saved.deleted or 0, 'record')} in {commits} {saved.commit}.")


@takes(
    MESSAGE,
    example="""echo '{"expect": {"a": 0}, "put": {"a": 1}, "delete": ["b"], "add": {"n": 1}}' | bucketlog txn""",
)
async def txn(session: Session) -> None:
    async with session.open_to_write() as db:
        document = documents.parse_transaction(_read_input(session, "the transaction"))
        if session.args.message:
            document["message"] = session.args.message
        _report(session, await db.commit(**document))


@takes(Option("ID", "from the write's error message"))
async def outcome(session: Session) -> int:
    async with session.open() as db:
        found = await db.outcome(session.args.id)
        if found.saved:
            session.console.result(found, f"Saved as commit {found.commit}.")
        else:
            session.console.result(found, f"Not saved ({found.reason}), and it never will be. It is safe to repeat.")
    return 0 if found.saved else ABSENT


def _report(session: Session, saved: Saved) -> None:
    deleted = "" if saved.deleted is None else f", deleting {text.counted(saved.deleted, 'record')} by prefix"
    session.console.done(saved, f"Saved as commit {saved.commit}{deleted}.")
    for key, total in saved.totals.items():
        session.console.note(f"{text.show_key(key)} is now {text.to_json(total).decode()}.")


def _given(session: Session, word: str, what: str) -> str:
    return _read_input(session, what) if word == "-" else _as_text(os.fsencode(word))


def _read_input(session: Session, what: str) -> str:
    if session.console.is_terminal(STDIN):
        session.console.note(f"Type {what}, then Ctrl-D on a line of its own.")
    data = session.console.read(_MAX_INPUT_BYTES + 1)
    if len(data) > _MAX_INPUT_BYTES:
        raise InvalidInput(f"Standard input has more than {_MAX_INPUT_BYTES >> 20} MiB. Use `bucketlog import`.")
    if not data:  # more often a failed command before the pipe than a wish
        advice = " To store empty text, give '' in place of -." if getattr(session.args, "string", False) else ""
        raise InvalidInput(f"Standard input is empty, and should hold {what}. Nothing was written.{advice}")
    return _as_text(data.removeprefix(codecs.BOM_UTF8))


def _as_text(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise InvalidInput(f"The input is not UTF-8 (see byte {error.start}). Save it as UTF-8.") from None


def _parse_value(source: str) -> object:
    try:
        return documents.parse_json(source, "The value")
    except InvalidInput as error:
        if source.lstrip().startswith(("{", "[")):
            raise
        raise InvalidInput(f"{error} To store text, pass --string, or quote it twice: '\"text\"'.") from None
