"""Users' keys and commits: their limits, and their form in the log."""

from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any, Final, TypeGuard

from bucketlog.errors import InvalidInput
from bucketlog.protocol.files import NOT_YET_STORED
from bucketlog.protocol.json_text import RepeatedField, decode_input
from bucketlog.protocol.json_text import decode_value as decode_value
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import MAX_VALUE_BYTES as MAX_VALUE_BYTES
from bucketlog.protocol.records import SYSTEM, Writes, prefix_end
from bucketlog.protocol.values import MAX_KEY_BYTES as MAX_KEY_BYTES
from bucketlog.protocol.values import MAX_NESTING as MAX_NESTING
from bucketlog.protocol.values import encode_text as encode_text
from bucketlog.protocol.values import encode_value as encode_value
from bucketlog.protocol.values import require_value_limits as require_value_limits
from bucketlog.protocol.values import too_deep

MAX_COMMIT_RECORDS: Final = 1_000_000
MAX_COMMIT_BYTES: Final = 128 << 20
MAX_CONDITIONS: Final = 32  # on one key: each decodes its record
MAX_MESSAGE_BYTES: Final = 4096
MAX_VERSION: Final = 2**63 - 1

_CHANGES: Final = "put", "delete", "delete_prefix", "add", "patch", "append", "remove", "files"
_TRANSACTION_FIELDS: Final = "expect", "where", "exists", *_CHANGES, "at_least", "at_most", "submit", "message"


def encode_key(key: object) -> bytes:
    if encoded := encode_text(key, "key"):
        return encoded
    raise InvalidInput("A key must not be empty.")


def key_range(prefix: str = "", start: str | None = None, end: str | None = None) -> tuple[bytes, bytes]:
    """The users' keys that have the prefix, from `start` up to but not including `end`."""
    low = encode_text(prefix, "prefix")
    high = SYSTEM if end is None else encode_text(end, "range end")
    return max(low, encode_text(start or "", "range start")), min(prefix_end(low), high)


def parse_json(text: str | bytes, what: str, *, may_quote: bool = True) -> Any:
    data = text.encode() if isinstance(text, str) else text
    try:
        return decode_input(data)
    except RepeatedField as error:
        raise InvalidInput(f"{what} repeats a field: {error.name[:80]!r}. Give each once in its object.") from None
    except RecursionError:
        raise too_deep(what) from None
    except ValueError as error:
        raise InvalidInput(f"{what} is not JSON: {_located(error, data, may_quote)}.") from None


def _located(error: ValueError, data: bytes, may_quote: bool) -> str:
    """People count lines, and the parser counts bytes."""
    reason, _, byte = str(error).removeprefix("JSON is malformed: ").removesuffix(")").partition(" (byte ")
    if not byte.isdecimal():
        return str(error)
    line = data.count(b"\n", 0, at := int(byte)) + 1
    excerpt = data[at : at + 30].partition(b"\n")[0].decode(errors="ignore")
    return f"{reason} in line {line}" + (f", at {excerpt!r}" if excerpt and may_quote else "")


def build_request(
    put: Mapping[str, object] | None = None,
    delete: Iterable[str] | None = None,
    expect: Mapping[str, int] | None = None,
    add: Mapping[str, float | Decimal] | None = None,
    message: str = "",
    *,
    patch: Mapping[str, object] | None = None,
    at_least: Mapping[str, float | Decimal] | None = None,
    at_most: Mapping[str, float | Decimal] | None = None,
    delete_prefix: Iterable[str] | None = None,
    where: Mapping[str, Iterable[Sequence[Any]]] | None = None,
    exists: Iterable[str] | None = None,
    append: Mapping[str, Mapping[str, object]] | None = None,
    remove: Mapping[str, Mapping[str, object]] | None = None,
    files: Mapping[str, object] | None = None,
) -> Request:
    """It cannot be committed until the records of its `files` have been filled in."""
    put, expect, add = _mapping(put, "put"), _mapping(expect, "expect"), _mapping(add, "add")
    patch, at_least, at_most = _mapping(patch, "patch"), _mapping(at_least, "at_least"), _mapping(at_most, "at_most")
    deleted = list(dict.fromkeys(map(encode_key, _list(delete, "delete", "keys"))))
    prefixes = sorted({encode_text(prefix, "prefix") for prefix in _list(delete_prefix, "delete_prefix", "prefixes")})
    if b"" in prefixes:  # more often an unset variable than a wish
        raise InvalidInput("An empty prefix would delete every record. To mean that, use `bucketlog rewind --to 0`.")
    require_commit_size(sum(map(len, (put, deleted, add, expect, patch, at_least, at_most, prefixes))), 0)
    writes, size = Writes(), sum(map(len, deleted))
    for key, value in put.items():
        writes.keys.append(encoded_key := encode_key(key))
        writes.values.append(encoded_value := encode_value(value, key))
        if (size := size + len(encoded_key) + len(encoded_value)) > MAX_COMMIT_BYTES:
            break
    if len(set(writes.keys)) < len(writes.keys):  # as from a multi-dict
        last = dict(zip(writes.keys, writes.values, strict=True))
        writes = Writes(list(last), list(last.values()))
    if files is not None:
        writes.keys += map(encode_key, _mapping(files, "files"))
        writes.values += [NOT_YET_STORED] * len(files)
    writes.keys += deleted
    writes.values += [None] * len(deleted)
    adds, patches = _amounts(add), [(encode_key(key), encode_patch(key, fields)) for key, fields in patch.items()]
    if append is not None or remove is not None:
        patches = _with_list_edits(patches, _mapping(append, "append"), _mapping(remove, "remove"))
    if adds or patches or files or (put and deleted):
        _require_distinct(writes.keys + [key for key, _ in adds + patches])
    message = require_message(message)
    expectations = [(encode_key(key), require_commit_number(n, f"version of {key!r}")) for key, n in expect.items()]
    request = Request(writes, [*expectations], adds=adds, message=message, patches=patches, prefixes=prefixes)
    request.at_least, request.at_most = _amounts(at_least), _amounts(at_most)
    if where is not None or exists is not None:
        request.conditions = _conditions(_mapping(where, "where"), _list(exists, "exists", "keys"))
    require_commit_size(0, size + request.operand_size())
    return request


def _with_list_edits(
    patches: list[tuple[bytes, bytes]], append: Mapping[str, Any], remove: Mapping[str, Any]
) -> list[tuple[bytes, bytes]]:
    from bucketlog.protocol.list_edits import encode_edits

    by_key, edited = dict(patches), dict.fromkeys([*append, *remove])
    require_commit_size(len(edited), 0)
    for key in edited:
        encoded = encode_key(key)
        by_key[encoded] = encode_edits(key, by_key.get(encoded), remove.get(key, {}), append.get(key, {}))
    return list(by_key.items())


def _conditions(where: Mapping[str, Any], exists: Iterable[str]) -> list[tuple[bytes, bytes]]:
    """In the order of their keys, so that a refusal names the same one if they are judged ahead."""
    from bucketlog.protocol.conditions import EXISTS, require_conditions

    terms = {(encode_key(key), EXISTS) for key in exists}
    for key, given in where.items():
        if len(conditions := require_conditions(given)) > MAX_CONDITIONS:
            raise InvalidInput(f"A commit may have at most {MAX_CONDITIONS} conditions on one key, such as {key!r}.")
        terms.update((encode_key(key), each.encode()) for each in conditions)
    require_commit_size(len(terms), 0)
    return sorted(terms)


def parse_transaction(text: str | bytes) -> dict[str, Any]:
    """A `txn` document, as keyword arguments for `commit`."""
    return require_transaction(parse_json(text, "The transaction"))


def require_transaction(document: object) -> dict[str, Any]:
    if not isinstance(document, dict):
        raise InvalidInput(f"A transaction is a JSON object with any of: {', '.join(_TRANSACTION_FIELDS)}.")
    for name in document:
        if name not in _TRANSACTION_FIELDS:
            raise InvalidInput(
                f"A transaction has no field {name!r}. Its fields are: {', '.join(_TRANSACTION_FIELDS)}."
            )
    return document


def require_commit_size(records: int, size: int) -> None:
    if records > MAX_COMMIT_RECORDS or size > MAX_COMMIT_BYTES:
        raise InvalidInput(
            f"A commit holds at most {MAX_COMMIT_RECORDS:,} records and {MAX_COMMIT_BYTES >> 20} MiB. "
            "Split it, or use `import`."
        )


def require_deletable(records: int, prefix: str) -> None:
    if records > MAX_COMMIT_RECORDS:
        raise InvalidInput(
            f"More than {MAX_COMMIT_RECORDS:,} keys start with {prefix!r}, which is the most that one commit can "
            "delete. Nothing was deleted: use several longer prefixes."
        )


def is_number(value: object) -> TypeGuard[float]:
    """Python counts `True` as one, and JSON does not."""
    return isinstance(value, int | float) and not isinstance(value, bool)


def require_message(message: object) -> str:
    """The message as a plain `str`, since no subclass can be stored."""
    return encode_text(message, "message", MAX_MESSAGE_BYTES).decode()


def require_limit(limit: object) -> None:
    if limit is not None and (type(limit) is not int or not 0 <= limit <= MAX_VERSION):
        raise InvalidInput(f"The limit must be a whole number, 0 or more, not {limit!r}.")


def require_commit_number(number: object, what: str) -> int:
    if type(number) is not int or not 0 <= number <= MAX_VERSION:
        raise InvalidInput(f"The {what} must be a commit number, 0 or more, not {number!r}.")
    return number


def _mapping(argument: object, name: str) -> Mapping[str, Any]:
    if argument is not None and not isinstance(argument, (dict, Mapping)):  # an abstract class is slow to test for
        raise InvalidInput(f"`{name}` must be an object, or dict, by key.")
    return argument or {}


def _list(argument: object, name: str, of: str) -> Iterable[Any]:
    if argument is not None and (isinstance(argument, str | bytes | Mapping) or not isinstance(argument, Iterable)):
        raise InvalidInput(f"`{name}` must be a list of {of}.")
    return argument or ()


def _amounts(by_key: Mapping[str, object]) -> list[tuple[bytes, bytes]]:
    return [(encode_key(key), encode_amount(key, amount)) for key, amount in by_key.items()]


def encode_amount(key: str, amount: object) -> bytes:
    if not (is_number(amount) or isinstance(amount, Decimal)):
        raise InvalidInput(f"Only a number can be added to {key!r}, or bound it, not {type(amount).__name__}.")
    return encode_value(amount, key)


def encode_patch(key: str, fields: object) -> bytes:
    """RFC 7386 lets anything else replace the whole record, but that is more often a failed query than a wish."""
    if not (encoded := encode_value(fields, key)).startswith(b"{"):
        raise InvalidInput(
            f"The patch of {key!r} must be a JSON object, not {encoded[:40].decode(errors='ignore')}. "
            "Nothing was written. To replace the record, use `put`."
        )
    return encoded


def _require_distinct(keys: list[bytes]) -> None:
    seen: set[bytes] = set()
    for key in keys:
        if key in seen:
            raise InvalidInput(
                f"{key.decode()!r} is in more than one of put, delete, add, patch and files. Give it once."
            )
        seen.add(key)
