"""Parses JSON Lines. A value keeps its own spelling of numbers and text, less the spaces."""

import re
from collections.abc import Iterator, Sequence
from typing import Any, Final

from msgspec import Raw, Struct, json

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import (
    MAX_KEY_BYTES,
    MAX_NESTING,
    MAX_VALUE_BYTES,
    encode_key,
    parse_json,
    require_value_limits,
)
from bucketlog.protocol.json_text import check_input
from bucketlog.protocol.records import MAX_NUMBER_BYTES
from bucketlog.transfer.source import BadLine, Chunk, text_of

Pairs = tuple[list[bytes], list[bytes]]  # keys and values

_NUMERALS_AS_ZEROS: Final = bytes.maketrans(b"123456789.eE+-", b"0" * 14)
_OVERLONG_NUMBER: Final = b"0" * (MAX_NUMBER_BYTES + 1)
_BATCH_BYTES: Final = 64 << 10
_SEAM: Final = b",-0E0,"  # valid between two values, and seldom found inside one
_ABSENCE: Final = (
    "This line says that its key is absent or deleted, which is not the value null. "
    "Leave such lines out, as by jq -c 'select(.version != 0 and .deleted != true)'"
)
_MONGO_IDS: Final = "$oid", "$uuid", "$numberLong", "$numberInt"  # how mongoexport wraps one


class _Line(Struct, gc=False):
    key: str
    value: Raw
    version: Any = None
    deleted: Any = None

    @property
    def is_absence(self) -> bool:
        """As `get`, `watch` and `show` print one."""
        return (self.version == 0 or self.deleted is True) and bytes(self.value) == b"null"


_decode_line = json.Decoder(_Line).decode
_decode_document = json.Decoder(dict[str, Any]).decode


class JsonLines(Struct, frozen=True, tag=True):
    """How to turn the lines of one input into records."""

    key: str | None  # the field that holds a plain document's key; None for lines of {"key", "value"}
    prefix: str

    def parse(self, chunk: Chunk) -> Iterator[Pairs]:
        data, start, first_line = chunk.data, 0, chunk.first_line
        while start < len(data):
            end = data.find(b"\n", start + _BATCH_BYTES) + 1 or len(data)
            lines = data[start : end - 1].split(b"\n")
            yield self._all_at_once(list(filter(bytes.strip, lines))) or self._one_by_one(lines, first_line)
            start, first_line = end, first_line + len(lines)

    def _pairs(self, lines: list[bytes]) -> tuple[list[str], list[bytes]]:
        if self.key is None:
            records = list(map(_decode_line, lines))
            if b"null" in b"".join(lines) and any(record.is_absence for record in records):
                raise InvalidInput(_ABSENCE)
            return [record.key for record in records], _compact([record.value for record in records])
        keys = [_key_in(document, self.key) for document in map(_decode_document, lines)]
        return keys, _compact(lines)

    def _all_at_once(self, lines: list[bytes]) -> Pairs | None:
        """None unless every line is plainly good."""
        try:
            names, values = self._pairs(lines)
            keys = list(map(str.encode, map(self.prefix.__add__, names) if self.prefix else names))
            check_input(b"[" + b",".join(lines) + b"]")  # nothing may be stored that a read could not decode whole
        except (ValueError, RecursionError):
            return None
        if not keys or not all(names) or max(map(len, keys)) > MAX_KEY_BYTES:
            return None
        if max(map(len, values)) > 2 * MAX_NESTING:
            for value in values:
                if len(value) > MAX_VALUE_BYTES or value.count(b"[") + value.count(b"{") > MAX_NESTING:
                    return None
                if len(value) > MAX_NUMBER_BYTES and _OVERLONG_NUMBER in value.translate(_NUMERALS_AS_ZEROS):
                    return None
        return keys, values

    def _one_by_one(self, lines: list[bytes], first_line: int) -> Pairs:
        keys, values = [], []
        for number, line in enumerate(lines, first_line):
            if not line.strip():
                continue
            text = text_of(line, number).rstrip("\r")
            try:
                [key], [value] = self._pairs([line])
                keys.append(encode_key(key and self.prefix + key))  # an empty one is refused even with a prefix
                values.append(require_value_limits(parse_json(value, "The value"), value, key))
                parse_json(line, "The line")
            except InvalidInput as error:
                raise BadLine(number, error) from None
            except RecursionError:
                raise BadLine(number, f"A value may be nested at most {MAX_NESTING} levels deep") from None
            except ValueError as error:
                excerpt = f"{text[:60]!r}{'...' * (len(text) > 60)}"
                raise BadLine(number, f"{error}, in {excerpt}. {_advice(text, self.key)}") from None
        return keys, values


def _compact(values: Sequence[Any]) -> list[bytes]:
    """Each without its spaces. One call for all of them is several times faster than one for each."""
    joined = json.format(b"[" + _SEAM.join(values) + b"]", indent=-1)
    pieces = joined[1:-1].split(_SEAM)
    return pieces if len(pieces) == len(values) else [json.format(value, indent=-1) for value in values]


def _key_in(document: dict[str, Any], field: str) -> str:
    """A field of that very name comes before a path such as `user.id`."""
    found: Any = document
    for step in [field] if field in document else field.split("."):
        if not isinstance(found, dict) or step not in found:
            fields = ", ".join(repr(name[:40]) for name in list(document)[:20])
            raise InvalidInput(f"This document has no field {field!r} to take its key from. It has {fields or 'none'}")
        found = found[step]
    if isinstance(found, dict) and len(found) == 1 and next(iter(found)) in _MONGO_IDS:
        [found] = found.values()
    if type(found) not in (str, int):
        shown = json.encode(found).decode()[:60]
        raise InvalidInput(f"The key in {field!r} must be text or a whole number, not {shown}")
    return str(found)


def _advice(line: str, key: str | None) -> str:
    if "\0" in line[:4]:
        return "That looks like UTF-16: pass --encoding utf-16-le or utf-16-be"
    if line.lstrip().startswith("["):
        return "An array must first be split into lines, as by jq -c '.[]'"
    if re.search(r"[:,[]\s*-?(NaN|Infinity)\s*[,}\]]", line):
        return "JSON has no NaN or Infinity: write null, or text"
    if re.search(r"\\ud[89ab]..(?!\\ud[c-f])|(?<!\\ud[89ab]..)\\ud[c-f]", line, re.IGNORECASE):
        return "It holds half a surrogate pair, which is not Unicode text"
    if key is not None:
        return "Each line must be one whole object, as jq -c writes them"
    other = "plain documents, name the key's field" if line.lstrip().startswith("{") else "CSV, name the key column"
    return f'Each line must be one object like {{"key": "a", "value": 1}}; for {other} with --key'
