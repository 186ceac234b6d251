"""Parses CSV. Each row becomes an object by column name, under the key in one of its cells."""

import csv
import io
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from itertools import chain
from typing import Any, Final

from msgspec import Struct, json

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import MAX_VALUE_BYTES, encode_key, require_value_limits
from bucketlog.protocol.json_text import decode_input, encode_decoded
from bucketlog.protocol.numbers import read_fraction
from bucketlog.upkeep.importing.json_lines import Pairs
from bucketlog.upkeep.importing.source import MAX_LINE_BYTES, BadLine, Chunk, text_of

_DELIMITERS: Final = ",;\t|"
_BATCH_ROWS: Final = 1000
_UNCLOSED: Final = "unexpected end of data"  # how the csv module reports an open quote
_INTEGER: Final = re.compile(r"[+-]?[0-9]+")
_DECIMAL: Final = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")


def _integer(cell: str) -> int:
    whole, _, fraction = cell.partition(".")
    if not _INTEGER.fullmatch(whole) or fraction.strip("0"):
        raise ValueError
    return int(whole)


def _float(cell: str) -> float:
    if not _DECIMAL.fullmatch(cell):
        raise ValueError
    return read_fraction(cell)


def _number(cell: str) -> float:
    return int(cell) if _INTEGER.fullmatch(cell) else _float(cell)


def _boolean(cell: str) -> bool:
    return ("false", "true", "0", "1", "no", "yes").index(cell.lower()) % 2 == 1


# Each type's converter, and how its cells are written.
TYPES: Final[dict[str, tuple[Callable[[str], Any], str]]] = {
    "int": (_integer, "a whole number such as -1234"),
    "float": (_float, "a number such as -1234.5"),
    "number": (_number, "a number such as -1234.5"),
    "bool": (_boolean, "true, false, yes, no, 1 or 0"),
    "json": (lambda cell: decode_input(cell.encode()), "a JSON document with no field repeated"),
}


class _Unclosed(BadLine):
    """The row may go on in the next chunk."""


class _Dialect(Struct, frozen=True):
    delimiter: str
    is_spaced: bool = False  # a space follows each delimiter, and is no part of the cell


class _Header(Struct, frozen=True):
    dialect: _Dialect
    line: int
    next_line: int
    columns: list[str]

    def find(self, name: str) -> str | None:
        """Case matters only where it tells columns apart."""
        alike = [column for column in self.columns if column and column.casefold() == name.strip().casefold()]
        return name if name in alike else alike[0] if len(alike) == 1 else None

    def column(self, name: str) -> str:
        if column := self.find(name):
            return column
        found = ", ".join([repr(column[:40]) for column in self.columns if column][:20])
        raise BadLine(self.line, f"The first row must be a header with the column {name!r}, but it has only {found}")


class CsvRows(Struct, frozen=True, tag=True):
    dialect: _Dialect
    columns: list[str]  # "" where the header's cell is empty
    key: str
    types: dict[str, str]

    @property
    def names_bytes(self) -> int:
        """What the columns' names add to each row."""
        return len(json.encode(dict.fromkeys(self.columns, "")))

    def parse(self, chunk: Chunk) -> Iterator[Pairs]:
        keys, values = [], []
        for line, _, cells in _rows(chunk, self.dialect):
            try:
                row = self._by_name(cells)
                key = row[self.key]
                keys.append(encode_key(key))
                for column, type in self.types.items():
                    row[column] = _convert(row[column].strip(), column, type)
                values.append(require_value_limits(row, encode_decoded(row), key))
            except InvalidInput as error:
                raise BadLine(line, error) from None
            if len(keys) == _BATCH_ROWS:
                yield keys, values
                keys, values = [], []
        yield keys, values

    def _by_name(self, cells: list[str]) -> dict[str, Any]:
        columns = self.columns
        if len(cells) != len(columns) and (any(cells[len(columns) :]) or any(columns[len(cells) :])):
            raise InvalidInput(
                f"The header has {len(columns)} columns and this row has {len(cells)}. "
                f"Give every row a cell for each, and quote cells that hold {self.dialect.delimiter!r}"
            )
        row = dict(zip(columns, cells, strict=False))
        if row.pop("", None) is not None and any(cell and not name for name, cell in zip(columns, cells, strict=False)):
            raise InvalidInput("A cell here lies in a column that has no name. Name it in the header")
        return row


def _convert(cell: str, column: str, type: str) -> Any:
    convert, example = TYPES[type]
    try:
        return convert(cell) if cell else None
    except (ValueError, RecursionError):
        raise InvalidInput(f"Column {column!r} holds {cell[:60]!r}, which is not {example}") from None


def _rows(chunk: Chunk, dialect: _Dialect) -> Iterator[tuple[int, int, list[str]]]:
    """Each row that is not blank, with the number of its first line and of the line after it."""
    csv.field_size_limit(max(csv.field_size_limit(), MAX_VALUE_BYTES))  # the module has one limit for the process
    line = chunk.first_line
    lines = map(bytes.decode, io.BytesIO(chunk.data))
    reader = csv.reader(lines, delimiter=dialect.delimiter, skipinitialspace=dialect.is_spaced, strict=True)
    try:
        for cells in reader:
            next_line = chunk.first_line + reader.line_num
            if any(map(str.strip, cells)):
                yield line, next_line, cells
            line = next_line
    except UnicodeDecodeError:
        text_of(chunk.data, chunk.first_line)
        raise
    except csv.Error as error:
        if str(error) == _UNCLOSED:
            raise _Unclosed(line, "A quote opens in this row and is never closed") from None
        raise BadLine(line, f"This row is not valid CSV ({error}). Check its quotes") from None


def _split(chunk: Chunk, line: int) -> tuple[Chunk, Chunk]:
    """The lines before that one, and the rest."""
    rest = chunk.data.split(b"\n", line - chunk.first_line)[-1]
    return Chunk(chunk.first_line, chunk.data[: len(chunk.data) - len(rest)]), Chunk(line, rest)


def require_types(types: Mapping[str, str] | None) -> dict[str, str]:
    if not isinstance(types, Mapping | None):
        raise InvalidInput('`types` must be a dict such as {"age": "int"}.')
    for column, type in (types or {}).items():
        if type not in ("text", *TYPES):
            raise InvalidInput(f"Column {column!r} cannot have the type {type!r}. Choose text, {', '.join(TYPES)}.")
    return dict(types or {})


def read_header(
    chunks: Iterator[Chunk], key: str, types: dict[str, str], most_bytes: int
) -> tuple[CsvRows, Iterator[Chunk]]:
    """The layout of the file, and the chunks after its header, cut between rows. Names add at most `most_bytes`."""
    start = Chunk(1, b"")
    for chunk in chunks:
        start = Chunk(start.first_line, start.data + chunk.data) if start.data else chunk
        if not start.data.strip(b" \n" + _DELIMITERS.encode()):
            start = Chunk(1, b"")
            continue
        try:
            layout, next_line = _layout(start, key, types)
        except _Unclosed:
            if len(start.data) <= MAX_LINE_BYTES:
                continue
            raise
        body = _shortened(chain([_split(start, next_line)[1]], chunks), max(1, most_bytes // layout.names_bytes))
        return layout, _whole_rows(body, layout.dialect)
    if start.data:
        _layout(start, key, types)
    raise InvalidInput(f"The file is empty. CSV needs a header with the column {key!r}.")


def _layout(chunk: Chunk, key: str, types: dict[str, str]) -> tuple[CsvRows, int]:
    """The delimiter is the one that makes the key a column of the header."""
    headers: list[_Header] = []
    for delimiter in _DELIMITERS:
        with suppress(BadLine):
            headers.append(_header(chunk, delimiter))
    if not any(header.find(key) for header in headers):
        _header(chunk, _DELIMITERS[0])  # a header that cannot be read is the likelier cause
    header = max(headers, key=lambda header: (bool(header.find(key)), len(header.columns)))
    key, types = header.column(key), {header.column(name): type for name, type in types.items()}
    for column, times in Counter(header.columns).items():
        if column and times > 1:
            raise BadLine(header.line, f"The header has the column {column!r} twice. Rename one")
    types = {column: type for column, type in types.items() if type != "text"}
    return CsvRows(header.dialect, header.columns, key, types), header.next_line


def _header(chunk: Chunk, delimiter: str) -> _Header:
    no_row: tuple[int, int, list[str]] = chunk.first_line, chunk.first_line, []
    line, next_line, cells = next(_rows(chunk, _Dialect(delimiter, is_spaced=True)), no_row)
    later_cells = next(_rows(chunk, _Dialect(delimiter)), no_row)[2][1:]
    is_spaced = any(later_cells) and all(cell.startswith(" ") for cell in later_cells if cell)
    return _Header(_Dialect(delimiter, is_spaced), line, next_line, [cell.strip() for cell in cells])


def _shortened(chunks: Iterator[Chunk], most_lines: int) -> Iterator[Chunk]:
    for chunk in chunks:
        for _ in range((chunk.data.count(b"\n") - 1) // most_lines):
            start, chunk = _split(chunk, chunk.first_line + most_lines)
            yield start
        yield chunk


def _whole_rows(chunks: Iterator[Chunk], dialect: _Dialect) -> Iterator[Chunk]:
    """A quoted cell may hold line breaks, so a row that a chunk ends in moves to the next."""
    rest = Chunk(0, b"")
    for chunk in chunks:
        if rest.data:
            chunk, rest = Chunk(rest.first_line, rest.data + chunk.data), Chunk(0, b"")
        try:
            for _ in _rows(chunk, dialect) if b'"' in chunk.data else ():
                pass
        except _Unclosed as error:
            chunk, rest = _split(chunk, error.line)
            if len(rest.data) > MAX_LINE_BYTES:
                raise
        except BadLine:
            yield chunk  # in which parsing may find an earlier one
            raise
        if chunk.data:
            yield chunk
    if rest.data:
        yield rest
