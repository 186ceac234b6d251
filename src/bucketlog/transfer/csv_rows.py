"""Parses CSV and TSV. Each row becomes an object by column name, under the key in one of its cells."""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, count
from typing import Any, Final

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text, require_value_limits
from bucketlog.protocol.json_text import encode_decoded
from bucketlog.transfer.cell_types import convert_cell
from bucketlog.transfer.csv_cells import Dialect, Unclosed, rows, settle_quoting, split, whole_rows
from bucketlog.transfer.json_lines import Pairs
from bucketlog.transfer.options import Options
from bucketlog.transfer.source import MAX_LINE_BYTES, BadLine, Chunk

_DELIMITERS: Final = ",;\t|"
_BATCH_ROWS: Final = 1000
_SEP_LINE: Final = re.compile(rb'\s*"?sep=([\t!#-~])"?[,;\t ]*\r*\n', re.IGNORECASE)  # Excel's


class _Header(Struct, frozen=True):
    dialect: Dialect
    line: int
    next_line: int
    cells: list[str]

    def columns(self) -> list[str]:
        """A distinct name for each. One that the file gives is never taken by a made-up one."""
        given: set[str] = set(self.cells)
        names: dict[str, None] = {}
        for place, cell in enumerate(self.cells, 1):
            name = cell
            if not cell or cell in names:
                stem = cell or f"column_{place}"
                options = chain([stem], (f"{stem}_{number}" for number in count(2)))
                name = next(option for option in options if option not in given and option not in names)
            names[name] = None
        return list(names)

    def find(self, name: str) -> str | None:
        """Case matters only where it tells columns apart."""
        alike = [column for column in self.columns() if column.casefold() == name.strip().casefold()]
        return name if name in alike else alike[0] if len(alike) == 1 else None

    def column(self, name: str) -> str:
        if column := self.find(name):
            return column
        found = ", ".join([repr(column[:40]) for column in self.columns()][:20])
        if "\0" in self.cells[0]:
            found += ". That looks like UTF-16: pass --encoding utf-16-le or utf-16-be"
        else:
            found += ". Check the name, and remove any lines above the header"
        raise BadLine(self.line, f"The first row must be a header with the column {name!r}, but it has only {found}")


class CsvRows(Struct, frozen=True, tag=True):
    dialect: Dialect
    columns: list[str]
    unnamed: list[str]  # often only a spreadsheet's spare columns, so their empty cells are left out
    key: str
    prefix: str
    types: dict[str, str]

    @property
    def names_bytes(self) -> int:
        """What the columns' names add to each row."""
        return len(json.encode(dict.fromkeys(self.columns, "")))

    def parse(self, chunk: Chunk) -> Iterator[Pairs]:
        keys, values = [], []
        for line, _, cells in rows(chunk, self.dialect):
            try:
                row = self._by_name(cells)
                if not (key := row.get(self.key)):
                    raise InvalidInput(f"A key must not be empty, and this row has nothing in {self.key!r}")
                keys.append(encode_text(self.prefix + key, "key"))
                for column, type in self.types.items():
                    row[column] = convert_cell(row.get(column, "").strip(), column, type)
                values.append(require_value_limits(row, encode_decoded(row), key))
            except InvalidInput as error:
                raise BadLine(line, error) from None
            if len(keys) == _BATCH_ROWS:
                yield keys, values
                keys, values = [], []
        yield keys, values

    def _by_name(self, cells: list[str]) -> dict[str, Any]:
        columns = self.columns
        if len(cells) != len(columns) and (any(cells[len(columns) :]) or {*columns[len(cells) :]} - {*self.unnamed}):
            raise InvalidInput(
                f"The header has {len(columns)} columns and this row has {len(cells)}. "
                f"Give every row a cell for each, and quote cells that hold {self.dialect.delimiter!r}"
            )
        row = dict(zip(columns, cells))  # noqa: B905 (the keyword costs a tenth of the parsing)
        for column in self.unnamed:
            if row.get(column) == "":
                del row[column]
        return row


def read_header(
    chunks: Iterator[Chunk], key: str, options: Options, most_bytes: int
) -> tuple[CsvRows, Iterator[Chunk]]:
    """The layout of the file, and the chunks after its header, cut between rows. Names add at most `most_bytes`."""
    start, delimiters = Chunk(1, b""), "\t" + _DELIMITERS if options.format == "tsv" else _DELIMITERS
    for chunk in chunks:
        if not start.data and (sep := _SEP_LINE.match(chunk.data)):
            delimiters, chunk = sep[1].decode(), split(chunk, chunk.first_line + sep[0].count(b"\n"))[1]
        start = Chunk(start.first_line, start.data + chunk.data) if start.data else chunk
        if not start.data.strip(b" \r\n" + _DELIMITERS.encode()):
            start = Chunk(1, b"")
            continue
        try:
            header = _best_header(start, key, delimiters, options.quoting)
        except Unclosed:
            if len(start.data) <= MAX_LINE_BYTES:
                continue
            raise
        layout = _layout(header, key, options)
        header_text, rest = split(start, header.next_line)
        dialect, body = layout.dialect, chain([rest], chunks)
        if dialect.delimiter == "\t" and dialect.quoting is None and b'"' not in header_text.data:
            dialect, settled = settle_quoting(body, dialect)
            layout, body = replace(layout, dialect=dialect), chain(settled)
        return layout, whole_rows(_shortened(body, max(1, most_bytes // layout.names_bytes)), dialect)
    if start.data:
        _best_header(start, key, delimiters, options.quoting)
    raise InvalidInput(f"The file is empty. CSV needs a header with the column {key!r}.")


def _best_header(chunk: Chunk, key: str, delimiters: str, quoting: str | None) -> _Header:
    """The delimiter is the one that makes the key a column."""
    headers: list[_Header] = []
    for delimiter in delimiters:
        with suppress(BadLine):
            headers.append(_header(chunk, Dialect(delimiter, quoting)))
    if not any(header.find(key) for header in headers):
        _header(chunk, Dialect(delimiters[0], quoting))  # a header that cannot be read is the likelier cause
    return max(headers, key=lambda header: (bool(header.find(key)), len(header.cells)))


def _header(chunk: Chunk, dialect: Dialect) -> _Header:
    no_row: tuple[int, int, list[str]] = chunk.first_line, chunk.first_line, [""]
    line, next_line, cells = next(rows(chunk, replace(dialect, is_spaced=True)), no_row)
    later_cells = next(rows(chunk, dialect), no_row)[2][1:]
    is_spaced = any(later_cells) and all(cell.startswith(" ") for cell in later_cells if cell)
    dialect = replace(dialect, is_spaced=is_spaced, width=len(cells))
    return _Header(dialect, line, next_line, [cell.strip() for cell in cells])


def _layout(header: _Header, key: str, options: Options) -> CsvRows:
    columns, key = header.columns(), header.column(key)
    if header.cells.count(key) > 1:
        raise BadLine(header.line, f"The header has the key's column {key!r} twice. Rename one")
    types = {header.column(name): type for name, type in options.types.items()}
    types = {column: type for column, type in types.items() if type != "text"}
    unnamed = [column for column, cell in zip(columns, header.cells, strict=True) if not cell]
    return CsvRows(header.dialect, columns, unnamed, key, options.prefix, types)


def _shortened(chunks: Iterator[Chunk], most_lines: int) -> Iterator[Chunk]:
    for chunk in chunks:
        for _ in range((chunk.data.count(b"\n") - 1) // most_lines):
            start, chunk = split(chunk, chunk.first_line + most_lines)
            yield start
        yield chunk
