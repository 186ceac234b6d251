"""`put`, `del`, `txn` and `outcome`."""

import codecs
import os

from bucketlog.api.results import Saved
from bucketlog.api.transactions import Transaction
from bucketlog.cli import text
from bucketlog.cli.console import STDIN
from bucketlog.cli.options import KEY, MESSAGE, Option, takes, whole_number
from bucketlog.cli.session import ABSENT, Session
from bucketlog.errors import InvalidInput
from bucketlog.protocol import documents

_MAX_INPUT_BYTES = 4 * documents.MAX_COMMIT_BYTES  # room for indentation and escapes
_IF_VERSION = Option("--if-version N", "only if the record has this version", type=whole_number, excludes="condition")


@takes(
    KEY,
    Option("VALUE", "a JSON document, or - to read it from standard input"),
    _IF_VERSION,
    Option("--if-absent", "only if there is no such record", excludes="condition"),
    Option("-s --string", "store VALUE as a string, instead of reading it as JSON"),
    MESSAGE,
    example="""bucketlog put builds/api/17 '{"ok": true}'""",
)
async def put(session: Session) -> None:
    args = session.args
    async with session.open_to_write() as db:
        source = _read_input(session, "the value") if args.value == "-" else _as_text(os.fsencode(args.value))
        value = source if args.string else _parse_value(source)
        saved = await db.put(
            args.key, value, if_version=args.if_version, if_absent=args.if_absent, message=args.message
        )
        _report(session, saved)


@takes(
    KEY,
    _IF_VERSION,
    Option("--prefix", "delete every key that starts with KEY, in one commit", excludes="condition"),
    MESSAGE,
)
async def delete(session: Session) -> None:
    args = session.args
    if args.prefix:
        await _delete_prefix(session, args.key)
        return
    async with session.open_to_write() as db:
        _report(session, await db.delete(args.key, if_version=args.if_version, message=args.message))


async def _delete_prefix(session: Session, prefix: str) -> None:
    if not prefix:  # more often an unset variable than a wish
        raise InvalidInput("An empty prefix would delete every record. To mean that, use `bucketlog rewind --to 0`.")
    deleted = 0

    def delete_all(transaction: Transaction) -> None:
        nonlocal deleted
        keys = [record.key for record in transaction.scan(prefix, limit=documents.MAX_COMMIT_RECORDS + 1)]
        if (deleted := len(keys)) > documents.MAX_COMMIT_RECORDS:
            raise InvalidInput(
                f"More than {documents.MAX_COMMIT_RECORDS:,} keys start with {prefix!r}, which is the most that one "
                "commit can delete. Nothing was deleted: use several longer prefixes."
            )
        for key in keys:
            transaction.delete(key)

    async with session.open_to_write() as db:
        saved = await db.transact(delete_all, message=session.args.message)
        commit = saved.commit or saved.read_at
        summary = f"Deleted {text.counted(deleted, 'record')} in commit {commit}."
        if not deleted:
            summary = f"No key starts with {prefix!r} at commit {commit}, so nothing was deleted."
        session.console.done({"commit": commit, "lineage": saved.lineage, "deleted": deleted}, summary)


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
    session.console.done(saved, f"Saved as commit {saved.commit}.")


def _read_input(session: Session, what: str) -> str:
    if os.isatty(STDIN):
        session.console.note(f"Type {what}, then Ctrl-D on a line of its own.")
    with open(STDIN, "rb", closefd=False) as stream:
        data = stream.read(_MAX_INPUT_BYTES + 1)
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
