"""The CSV that `export` writes, and reading it back as the same records.

Its quotes, which other programs ignore, give each cell's type. In the header they tell a field from the columns of the
key and of a value that is no object.
"""

import re
from collections.abc import Iterator
from itertools import chain
from typing import Any, Final

from msgspec import UNSET, Raw, Struct, UnsetType

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_key, parse_json, require_value_limits
from bucketlog.protocol.fields import encode_decimally
from bucketlog.protocol.json_text import encode_decoded
from bucketlog.queries.typed_columns import encode_each
from bucketlog.transfer.csv_quoting import Dialect, cut_between_rows
from bucketlog.transfer.csv_tables import BATCH_ROWS
from bucketlog.transfer.json_lines import Pairs
from bucketlog.transfer.source import BadLine, Chunk, text_of, unmark_returns
from bucketlog.transfer.text_marks import is_list_or_object, mark_text, unmark_text

_NOTHING: Final = Raw(b"")
_QUOTED: Final = r'"(?:[^"]++|"")*+"'
_BARE: Final = r"-?[0-9][-+.0-9eE]*+|true|false|null"
_HEADER: Final = re.compile(rf"_*key((?:,{_QUOTED})*+(?:,_*value)?(?:,{_QUOTED})*+)(?:\r*\n)++")
_ROW: Final = re.compile(rf"({_QUOTED})((?:,(?:{_QUOTED}|{_BARE}|))*+)(?:\r*\n)++")
_LATER_CELL: Final = re.compile(rf",({_QUOTED}|[^,]*+)")
_START: Final = re.compile(rf"{_HEADER.pattern}(?:{_QUOTED}[,\r\n]|\Z)".encode())


def cell_of(value: Any) -> str:
    """Text is always quoted, or a spreadsheet that splits at semicolons could find a formula inside it."""
    if type(value) is str:
        return _quoted(mark_text(value))
    if type(value) is int:
        return str(value)
    if value is UNSET:
        return ""
    text = encode_decimally(value).decode()
    return _quoted(text) if text[0] in "[{" else text


def cells_of(column: list[Any]) -> list[str]:
    """`cell_of` each, with no call for a number, a list or text that needs only its quotes."""
    if (types := set(map(type, column))) and types.isdisjoint((str, list, dict)):
        column = [_NOTHING if each is UNSET else each for each in column] if UnsetType in types else column
        return encode_decimally(column)[1:-1].decode().split(",")
    if types <= {list, dict}:
        return list(map(_quoted, map(bytes.decode, encode_each(column))))
    return [f'"{it}"' if type(it) is str and it[:1].isalnum() and '"' not in it else cell_of(it) for it in column]


def _json_of(cell: str) -> bytes:
    if cell[0] != '"':
        return cell.encode()
    return text.encode() if is_list_or_object(text := _unquoted(cell)) else encode_decoded(unmark_text(text))


def _quoted(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'


def _unquoted(cell: str) -> str:
    return cell[1:-1].replace('""', '"')


def is_exported(start: Chunk) -> bool:
    return bool(_START.match(start.data))


class ExportedRows(Struct, frozen=True, tag=True):
    names: list[bytes]  # each field's as JSON, with its colon; empty for a value that is no object
    prefix: str
    marks_returns: bool = False  # as its source does

    @property
    def names_bytes(self) -> int:
        """The most that they add to a row."""
        return sum(map(len, self.names), len(b"{}"))

    def parse(self, chunk: Chunk) -> Iterator[Pairs]:
        keys, values, text = [], [], text_of(chunk.data, chunk.first_line)
        at = len(text) - len(text.lstrip("\r\n"))
        while at < len(text):
            try:
                key, value, at = self._record_at(text, at)
            except InvalidInput as error:
                raise BadLine(chunk.first_line + text.count("\n", 0, at), error) from None
            keys.append(key)
            values.append(value)
            if len(keys) == BATCH_ROWS:
                yield keys, values
                keys, values = [], []
        yield keys, values

    def _record_at(self, text: str, at: int) -> tuple[bytes, bytes, int]:
        """Its key, its value, and where its row ends."""
        if not (row := _ROW.match(text, at)) or len(cells := _LATER_CELL.findall(row[2])) != len(self.names):
            raise InvalidInput("This row is not as `export` writes one. To read any CSV, give --key COLUMN, or key=")
        key = row[1]
        if self.marks_returns:
            key, *cells = map(unmark_returns, [key, *cells])
        key = unmark_text(_unquoted(key))
        found = {name: _json_of(cell) for name, cell in zip(self.names, cells, strict=True) if cell}
        if b"" in found and len(found) > 1:
            raise InvalidInput("This row has both fields and a value that is no object")
        value = found.get(b"") or b"{%b}" % b",".join(map(b"".join, found.items()))
        decoded = parse_json(value, "This row's value")
        return (
            encode_key(key and self.prefix + key),
            require_value_limits(decoded, encode_decoded(decoded), key),
            row.end(),
        )


def read_exported_header(
    start: Chunk, rest: Iterator[Chunk], prefix: str, most_bytes: int, marks_returns: bool
) -> tuple[ExportedRows, Iterator[Chunk]]:
    """Like `read_header`, for a file whose start `is_exported`."""
    header = next(_HEADER.finditer(text := text_of(start.data, start.first_line)))
    names = [
        encode_decoded(unmark_text(_unquoted(it))) + b":" if it[0] == '"' else b""
        for it in _LATER_CELL.findall(unmark_returns(header[1]) if marks_returns else header[1])
    ]
    body = Chunk(start.first_line + header[0].count("\n"), text[header.end() :].encode())
    layout = ExportedRows(names, prefix, marks_returns)
    return layout, cut_between_rows(chain([body], rest), Dialect(",", "export"), most_bytes // layout.names_bytes)
