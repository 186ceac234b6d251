"""`get`, `scan` and `ls`."""

import codecs
import re
from collections.abc import Callable
from functools import partial

from bucketlog.api.records import get_record
from bucketlog.api.results import Group, Record
from bucketlog.cli import text
from bucketlog.cli.console import STDOUT
from bucketlog.cli.options import AT, FIELDS, KEY, OFFLINE, PREFIX, WHERE, Option, field_names, takes, whole_number
from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput
from bucketlog.local.view import Columns
from bucketlog.protocol.documents import parse_json

_MOST_INPUT_BYTES = 64 << 20
_LIKE_JSON = re.compile(r"(?s)|null|true|false|-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?|[\[{].*")


@takes(
    Option("[KEY]", KEY.help),
    Option("[MORE...]", "more keys, to be read at the same commit"),
    Option("--stdin", "read the keys from standard input, one on each line", replaces="KEY"),
    OFFLINE,
    AT,
    Option("-r --raw", "print a string without its quotes"),
)
async def get(session: Session) -> int:
    args, console = session.args, session.console
    if args.stdin or args.more:
        return await _get_many(
            session, _keys_in(console.read(_MOST_INPUT_BYTES + 1)) if args.stdin else [args.key, *args.more]
        )
    if args.at is not None:
        async with session.open() as db:
            return _show(session, await db.get_at(args.key, args.at))
    async with session.open_bare() as checkout:
        return _show(session, await get_record(checkout, args.key, None if session.is_offline else 0))


def _show(session: Session, record: Record) -> int:
    args, console = session.args, session.console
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


async def _get_many(session: Session, keys: list[str]) -> int:
    args, console = session.args, session.console
    async with session.open() as db:
        records = await db.get_many(keys, at=args.at)
        if console.is_json:
            console.documents(records)
            return 0
        console.lines(f"{text.show_key(it.key)}\t{_shown_value(it.value, args.raw)}" for it in records if it)
        if absent := [record for record in records if not record]:
            others = f", nor {text.counted(len(absent) - 1, 'other')}," * (len(absent) > 1)
            return session.absent(
                f"There is no record {absent[0].key!r}{others} at {session.place(absent[0].commit)}.", absent[0]
            )
        if records:
            session.note_count(len(records), "record", records[0].commit, records[0].lineage)
    return 0


def _shown_value(value: object, is_raw: bool) -> str:
    return text.show_key(value) if is_raw and isinstance(value, str) else text.to_json(value).decode()


def _keys_in(data: bytes) -> list[str]:
    """As `scan --keys` prints them."""
    if len(data) > _MOST_INPUT_BYTES:
        raise InvalidInput(f"Standard input has more than {_MOST_INPUT_BYTES >> 20} MiB of keys. Split it.")
    return [
        parse_json(line, "A key in quotes") if line.startswith(b'"') else line.decode(errors="surrogateescape")
        for line in data.removeprefix(codecs.BOM_UTF8).splitlines()
    ]


@takes(
    PREFIX,
    Option("--start KEY", "from this key"),
    Option("--end KEY", "up to, but not including, this key"),
    Option("-n --limit N", "at most this many", type=whole_number),
    Option("--reverse", "last key first"),
    Option("--keys", "print only the keys", excludes="shape"),
    Option("--count", "print only how many there are", excludes="shape"),
    WHERE,
    Option("--sort FIELDS", "by these, such as priority,-updated: a dash reverses", type=field_names, action="extend"),
    FIELDS,
    Option("--group-by FIELDS", "print a count for each value of these fields", type=field_names, action="extend"),
    Option("--sum FIELDS", "print the sum of each of these fields", type=field_names, action="extend"),
    OFFLINE,
    AT,
)
async def scan(session: Session) -> None:
    args, console = session.args, session.console
    is_totalled = args.count or args.group_by or args.sum
    if bool(is_totalled) + args.keys + bool(args.fields) > 1:
        raise InvalidInput("Ask for only one of --keys, --fields, and totals (--count, --group-by and --sum).")
    async with session.open() as db:
        found = await db.scan(
            args.prefix,
            start=args.start,
            end=args.end,
            reverse=args.reverse,
            limit=args.limit,
            at=args.at,
            where=args.where,
            fields=args.fields,
            sort=args.sort,
        )._begun()
        if is_totalled:
            groups = await found._group_by_aside(args.group_by or (), args.sum or ())
            if console.is_json:
                console.documents(groups)
            else:
                console.write(b"".join(_group_line(group, bool(args.count or args.group_by)) for group in groups))
            if args.group_by:
                session.note_count(len(groups), "group", found.commit, found.lineage)
            else:
                console.note(f"at {session.place(found.commit)}")
            return
        render: Callable[[Columns], bytes] = (
            partial(text.json_records, found.commit, found.lineage, only_keys=args.keys)
            if console.is_json
            else partial(_plain_lines, args.keys)
        )
        count = 0
        async for batch in found._raw_batches_aside():
            count += len(batch[0])
            console.write(text.safe_json(render(batch)))
        session.note_count(count, "record", found.commit, found.lineage)


@takes(PREFIX, Option("-n --limit N", "at most this many", type=whole_number), OFFLINE, AT)
async def ls(session: Session) -> None:
    args, console, count = session.args, session.console, 0
    async with session.open() as db:
        async for names in db._names(args.prefix, args.limit, args.at):
            count += len(names)
            if console.is_json:
                console.documents({"name": name, "commit": names.commit, "lineage": names.lineage} for name in names)
            else:
                console.lines(map(text.show_key, names))
        session.note_count(count, "name", names.commit, names.lineage)


def _group_line(group: Group, has_count: bool) -> bytes:
    values = [text.show_key(it).encode() if _is_plain_text(it) else text.to_json(it) for it in group.group.values()]
    return b"\t".join([*values, *map(text.to_json, [*[group.count] * has_count, *group.sum.values()])]) + b"\n"


def _is_plain_text(value: object) -> bool:
    """Whether it needs no quotes to be told from a value of another type."""
    return isinstance(value, str) and not _LIKE_JSON.fullmatch(value)


def _plain_lines(only_keys: bool, batch: Columns) -> bytes:
    keys, values, _ = batch
    if not text.need_no_escapes(keys):
        keys = [text.show_key(key.decode()).encode() for key in keys]
    return b"\n".join([*(keys if only_keys else map(b"\t".join, zip(keys, values, strict=True))), b""])
