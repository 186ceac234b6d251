"""Finds the header and delimiter of a CSV or TSV file, and turns each row into an object by column name."""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, count, islice, product, zip_longest
from typing import Any, Final

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text, require_value_limits
from bucketlog.protocol.json_text import encode_decoded
from bucketlog.transfer.csv_quoting import (
    BOM,
    Dialect,
    Unclosed,
    cut_between_rows,
    first_chunks,
    has_quoted_cell,
    quoted_one_way,
    rows_in,
    settle_quoting,
    split_at,
)
from bucketlog.transfer.json_lines import Pairs
from bucketlog.transfer.options import Options, convert_cell
from bucketlog.transfer.source import MAX_LINE_BYTES, BadLine, Chunk

_DELIMITERS: Final = ",;\t|"
BATCH_ROWS: Final = 1000
_SAMPLE_ROWS: Final = 100
_SEP_LINE: Final = re.compile(rb'\s*"?sep=([\t!#-~])"?[,;\t ]*\r*\n', re.IGNORECASE)  # Excel's


class _Header(Struct, frozen=True):
    dialect: Dialect
    line: int
    next_line: int  # the same, if the file has no header and the cells are made up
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
        if self.line == self.next_line:
            raise BadLine(self.line, f"There is no column {name!r}. With no header, the columns are {found}")
        if "\0" in self.cells[0]:
            found += ". That looks like UTF-16: pass --encoding utf-16-le or utf-16-be"
        else:
            found += ". Check the name, and remove any lines above the header. If there is none, pass --no-header"
        raise BadLine(self.line, f"The first row must be a header with the column {name!r}, but it has only {found}")


def _bare(cell: str) -> str:
    """Without what another program might put around a column's name."""
    return cell.strip().strip(f'{BOM}"').strip()


class CsvRows(Struct, frozen=True, tag=True):
    """How to turn the rows of one table into records."""

    dialect: Dialect
    columns: list[str]
    unnamed: list[str]  # often only a spreadsheet's spare columns, so their empty cells are left out
    key: str
    prefix: str
    types: dict[str, str]
    header: list[str] = []  # its own cells, where `columns` has made-up names
    spare_cells: int = 0  # empty ones past the header's, with which every row ends

    @property
    def names_bytes(self) -> int:
        """What the columns' names add to each row."""
        return len(json.encode(dict.fromkeys(self.columns, "")))

    def parse(self, chunk: Chunk) -> Iterator[Pairs]:
        keys, values = [], []
        header_cells = {_bare(cell).casefold() for cell in self.columns}
        for line, _, cells in rows_in(chunk, self.dialect):
            try:
                row = self._by_name(cells)
                if not (key := row.get(self.key)):
                    raise InvalidInput(f"A key must not be empty, and this row has nothing in {self.key!r}")
                if _bare(key).casefold() in header_cells:
                    self._require_no_header(cells)
                keys.append(encode_text(self.prefix + key, "key"))
                for column, type in self.types.items():
                    is_null = (cell := row.get(column, "").strip()) == "null" and self.dialect.quoting == "export"
                    row[column] = None if is_null else convert_cell(cell, column, type)
                values.append(require_value_limits(row, encode_decoded(row), key))
            except InvalidInput as error:
                raise BadLine(line, error) from None
            if len(keys) == BATCH_ROWS:
                yield keys, values
                keys, values = [], []
        yield keys, values

    def _require_no_header(self, cells: list[str]) -> None:
        for header, folds in product((self.header, self.columns), (False, True)):  # case may tell two names apart
            pairs = zip_longest(header, cells, fillvalue="")  # only one may have a spreadsheet's spare columns
            first, second = ([_bare(it.casefold() if folds else it) for it in row] for row in zip(*pairs, strict=True))
            if sorted(first) == sorted(second):
                order = ", with the columns in another order" * (first != second)
                raise InvalidInput(f"This is a second header{order}. Import each file apart")

    def _by_name(self, cells: list[str]) -> dict[str, Any]:
        columns = self.columns
        if (self.spare_cells or len(cells) != len(columns)) and not self._fits(cells):
            first = f", and the first row {len(columns) + self.spare_cells}" * bool(self.spare_cells)
            raise InvalidInput(
                f"The header has {len(columns)} columns and this row has {len(cells)}{first}. "
                f"Give every row a cell for each, and quote cells that hold {self.dialect.delimiter!r}"
            )
        row = dict(zip(columns, cells))  # noqa: B905 (the keyword costs a tenth of the parsing)
        for column in self.unnamed:
            if row.get(column) == "":
                del row[column]
        return row

    def _fits(self, cells: list[str]) -> bool:
        """An empty cell too many in only some rows is what an unquoted delimiter leaves, having shifted the rest."""
        width = len(self.columns)
        if len(cells) < width and not self.spare_cells:
            return {*self.columns[len(cells) :]} <= {*self.unnamed}
        return len(cells) == width + self.spare_cells and not any(cells[width:])


def read_header(
    chunks: Iterator[Chunk], key: str, options: Options, most_bytes: int, marks_returns: bool
) -> tuple[CsvRows, Iterator[Chunk]]:
    """The layout of the file, and the chunks after its header, cut between rows. Names add at most `most_bytes`."""
    start, delimiters = Chunk(1, b""), "\t" + _DELIMITERS if options.format == "tsv" else _DELIMITERS

    def find_header(start: Chunk) -> _Header:
        dialects = [Dialect(delimiter, options.quoting, marks_returns) for delimiter in delimiters]
        if options.has_header:
            return _best_header(start, key, dialects)
        return _made_up_header(start, dialects[:1] if options.format == "tsv" else dialects)

    if not options.has_header:
        chunks = chain([Chunk(1, b"".join(chunk.data for chunk in first_chunks(chunks)))], chunks)
    for chunk in chunks:
        if not start.data and (sep := _SEP_LINE.match(chunk.data)):
            delimiters, chunk = sep[1].decode(), split_at(chunk, chunk.first_line + sep[0].count(b"\n"))[1]
        start = Chunk(start.first_line, start.data + chunk.data) if start.data else chunk
        if not start.data.strip(b" \r\n" + _DELIMITERS.encode()):
            start = Chunk(1, b"")
            continue
        try:
            header = find_header(start)
        except Unclosed:
            if len(start.data) <= MAX_LINE_BYTES:
                continue
            raise
        layout = _layout(header, key, options)
        header_text, rest = split_at(start, header.next_line)
        dialect, body = layout.dialect, chain([rest], chunks)
        if dialect.delimiter == "\t" and dialect.quoting is None and b'"' not in header_text.data:
            dialect, settled = settle_quoting(body, dialect)
            layout, body = replace(layout, dialect=dialect), chain(settled)
        held = first_chunks(body)
        layout, body = _with_style_of(Chunk(1, b"".join(chunk.data for chunk in held)), layout), chain(held, body)
        rows = cut_between_rows(body, layout.dialect, most_bytes // layout.names_bytes)
        may_be_unquoted = not (dialect.quoting or dialect.is_spaced or has_quoted_cell(header_text.data, dialect))
        dialect = replace(dialect, width=dialect.width + layout.spare_cells)
        return layout, quoted_one_way(header_text, rows, dialect) if may_be_unquoted else rows
    if start.data:
        find_header(start)
    if not options.has_header:
        return CsvRows(Dialect(",", None), [], [], key, options.prefix, {}), iter(())
    raise InvalidInput(f"The file is empty. CSV needs a header with the column {key!r}.")


def _with_style_of(sample: Chunk, layout: CsvRows) -> CsvRows:
    """What the first rows show, and the header does not."""
    rows: list[list[str]] = []
    with suppress(BadLine):  # parsing will name it
        rows.extend(cells for *_, cells in islice(rows_in(sample, layout.dialect), _SAMPLE_ROWS))
    spare = rows[0][len(layout.columns) :] if rows else []
    dialect = replace(layout.dialect, has_spaced_rows=any(cell.startswith(" ") for row in rows for cell in row[1:]))
    return replace(layout, dialect=dialect, spare_cells=0 if any(spare) else len(spare))


def _best_header(chunk: Chunk, key: str, dialects: list[Dialect]) -> _Header:
    """The delimiter is the one that makes the key a column."""
    headers: list[_Header] = []
    for dialect in dialects:
        with suppress(BadLine):
            headers.append(_header(chunk, dialect))
    if not any(header.find(key) for header in headers):
        _header(chunk, dialects[0])  # a header that cannot be read is the likelier cause
    return max(headers, key=lambda header: (bool(header.find(key)), len(header.cells)))


def _made_up_header(chunk: Chunk, dialects: list[Dialect]) -> _Header:
    """The delimiter is the one that splits the first rows alike. If none does, the later row that differs says so."""
    fitting = [each for dialect in dialects if (each := _if_even(chunk, dialect))]
    if len(fitting) > 1:
        one, other = (each.dialect.delimiter for each in fitting[:2])
        raise BadLine(
            fitting[0].line, f"The delimiter may be {one!r} or {other!r}. Add a first line such as sep={other}"
        )
    first = fitting[0] if fitting else _best_header(chunk, "", dialects)
    return replace(first, next_line=first.line, cells=[f"column_{at + 1}" for at in range(len(first.cells))])


def _if_even(chunk: Chunk, dialect: Dialect) -> _Header | None:
    with suppress(BadLine):
        first = _header(chunk, dialect)
        with suppress(Unclosed):  # the chunk may end inside a row
            if any(len(row) != len(first.cells) for *_, row in islice(rows_in(chunk, first.dialect), _SAMPLE_ROWS)):
                return None
        return first if len(first.cells) > 1 else None
    return None


def _header(chunk: Chunk, dialect: Dialect) -> _Header:
    no_row: tuple[int, int, list[str]] = chunk.first_line, chunk.first_line, [""]
    line, next_line, cells = next(rows_in(chunk, replace(dialect, is_spaced=True)), no_row)
    later_cells = next(rows_in(chunk, dialect), no_row)[2][1:]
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
    return CsvRows(header.dialect, columns, unnamed, key, options.prefix, types, header.cells)
