"""`get` and `scan`."""

from collections.abc import Callable
from functools import partial

from bucketlog.api.views import Scan
from bucketlog.cli import text
from bucketlog.cli.console import STDOUT
from bucketlog.cli.options import AT, KEY, OFFLINE, PREFIX, Option, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.local.view import Columns


@takes(
    KEY,
    OFFLINE,
    AT,
    Option("-r --raw", "print a string without its quotes"),
)
async def get(session: Session) -> int:
    args, console = session.args, session.console
    async with session.open() as db:
        record = await (db.get(args.key) if args.at is None else db.get_at(args.key, args.at))
        if not record.exists:
            message = f"There is no record {record.key!r} at {session.place(record.commit)}."
            return session.absent(message, record, key=record.key)
        if console.is_json:
            console.documents([record])
        elif args.raw and isinstance(record.value, str):
            console.lines([text.safe_lines(record.value) if console.is_terminal(STDOUT) else record.value])
        else:
            console.documents([record.value])
        console.note(f"version {record.version}, at {session.place(record.commit)}")
    return 0


@takes(
    PREFIX,
    Option("--start KEY", "from this key"),
    Option("--end KEY", "up to, but not including, this key"),
    Option("-n --limit N", "at most this many", type=whole_number),
    Option("--reverse", "last key first"),
    Option("--keys", "print only the keys", excludes="shape"),
    Option("--count", "print only how many there are", excludes="shape"),
    OFFLINE,
    AT,
)
async def scan(session: Session) -> None:
    args, console = session.args, session.console
    async with session.open() as db:
        found = await db.scan(
            args.prefix, start=args.start, end=args.end, reverse=args.reverse, limit=args.limit, at=args.at
        )
        if args.count:
            count = found.count()
            console.result({"count": count, "commit": found.commit, "lineage": found.lineage}, str(count))
            console.note(f"at {session.place(found.commit)}")
            return
        render: Callable[[Columns], bytes] = (
            partial(_json_lines, found, args.keys) if console.is_json else partial(_plain_lines, args.keys)
        )
        count = 0
        for batch in found.raw_batches():
            count += len(batch[0])
            console.write(text.safe_json(render(batch)))
        session.note_count(count, "record", found.commit, found.lineage)


def _plain_lines(only_keys: bool, batch: Columns) -> bytes:
    keys, values, _ = batch
    if not text.need_no_escapes(keys):
        keys = [text.show_key(key.decode()).encode() for key in keys]
    return b"\n".join([*(keys if only_keys else map(b"\t".join, zip(keys, values, strict=True))), b""])


def _json_lines(found: Scan, only_keys: bool, batch: Columns) -> bytes:
    """Values are stored as JSON, so they are copied and never decoded."""
    keys, values, versions = batch
    if not text.need_no_escapes(keys):
        keys = [text.to_json(key.decode())[1:-1] for key in keys]
    line = b'{"key":"%b",' + (b"" if only_keys else b'"value":%b,') + b'"version":%d,'
    line += b'"commit":%d,"lineage":"%b"}\n' % (found.commit, found.lineage.encode())
    rows = zip(keys, versions, strict=True) if only_keys else zip(keys, values, versions, strict=True)
    return b"".join(map(line.__mod__, rows))
