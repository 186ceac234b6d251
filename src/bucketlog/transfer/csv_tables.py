"""Parses CSV and TSV. Each row becomes an object by column name, and no stray quote may swallow rows."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain, count, islice, product, zip_longest
from typing import TYPE_CHECKING, Any, Final

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import MAX_VALUE_BYTES, encode_text, require_value_limits
from bucketlog.protocol.json_text import encode_decoded
from bucketlog.transfer.json_lines import Pairs
from bucketlog.transfer.options import Options, convert_cell
from bucketlog.transfer.source import MAX_LINE_BYTES, BadLine, Chunk, text_of
from bucketlog.transfer.text_marks import unmark_text

if TYPE_CHECKING:
    from _csv import Reader

_SAMPLE_BYTES: Final = 1 << 20
_IF_TEXT: Final = "If quotes in this file are just text, pass --quoting none"
_DELIMITERS: Final = ",;\t|"
_BOM: Final = "\ufeff"
_LATE_MARK: Final = (
    "This row starts with a byte-order mark, like a second file, whose columns may be in another order. "
    "Import each file apart, or remove the mark"
)
BATCH_ROWS: Final = 1000
_SAMPLE_ROWS: Final = 100
_CELL_WITH_QUOTE: Final = rb'(?m)(?:^(?:\xef\xbb\xbf)?|%b)(?:"(?:[^"]++|"")*+(?:"|\Z)|[^"%b\n]++("))'
_ESCAPING_CELL: Final = re.compile(rb'(?:^|\t)"[^"\t\n]++""', re.MULTILINE)  # as only a writer that quotes makes one
_NEEDLESSLY_QUOTED_CELL: Final = re.compile(rb'(?:^|\t)"[^\s",;][^\t\r\n",;]*+(?<! )"(?=[\t\r\n])', re.MULTILINE)
_SEP_LINE: Final = re.compile(rb'\s*"?sep=([\t!#-~])"?[,;\t ]*\r*\n', re.IGNORECASE)  # Excel's


class BadQuotes(BadLine):
    """The row might make sense if its quotes were text."""


class Unclosed(BadQuotes):
    """The row may go on in the next chunk."""


class Dialect(Struct, frozen=True):
    delimiter: str
    quoting: str | None  # None is "double", but doubts a quoted cell that seems to hold rows
    is_spaced: bool = False  # a space follows each delimiter, and is no part of the cell
    width: int = 0  # of the header, once that is known
    has_spaced_rows: bool = False  # so a space after a delimiter is no sign of prose


def _rows(chunk: Chunk, dialect: Dialect) -> Iterator[tuple[int, int, list[str]]]:
    """Each row that is not blank, with the number of its first line and of the line after it."""
    line, has_ended = chunk.first_line, False
    raw_lines: list[bytes] = []

    def end() -> Iterator[str]:
        nonlocal has_ended
        has_ended = True
        yield from ()

    reader = _reader(chunk, dialect, end())
    try:
        for cells in reader:
            next_line = chunk.first_line + reader.line_num
            if next_line > line + 1 and dialect.quoting is None and not _is_prose(cells, dialect):
                raw_lines = raw_lines or chunk.data.split(b"\n")
                if _seem_swallowed(raw_lines[line - chunk.first_line : reader.line_num], cells, dialect):
                    raise BadQuotes(
                        line,
                        f"A quote opens in this row and closes in line {next_line - 1}, but each of those lines looks "
                        f"like a row of its own. {_IF_TEXT}; if they are one cell, --quoting double",
                    )
            if any(map(str.strip, cells)):
                if cells[0][:1] == _BOM:
                    raw_lines = raw_lines or chunk.data.split(b"\n")
                    if not raw_lines[line - chunk.first_line].startswith(b'"'):
                        raise BadLine(line, _LATE_MARK)
                yield line, next_line, list(map(unmark_text, cells)) if dialect.quoting == "export" else cells
            line = next_line
    except UnicodeDecodeError:
        text_of(chunk.data, chunk.first_line)
        raise
    except csv.Error as error:
        if has_ended:
            raise Unclosed(line, f"A quote opens in this row and is never closed. {_IF_TEXT}") from None
        reason = f"This row is not valid CSV ({str(error).partition(' - ')[0]})"
        raise BadQuotes(line, reason if dialect.quoting == "none" else f"{reason}. {_IF_TEXT}") from None


def _reader(chunk: Chunk, dialect: Dialect, then: Iterable[str] = ()) -> "Reader":
    csv.field_size_limit(max(csv.field_size_limit(), MAX_VALUE_BYTES))  # the module has one limit for the process
    return csv.reader(
        chain(map(bytes.decode, io.BytesIO(chunk.data)), then),
        delimiter=dialect.delimiter,
        skipinitialspace=dialect.is_spaced,
        quoting=csv.QUOTE_NONE if dialect.quoting == "none" else csv.QUOTE_MINIMAL,
        strict=True,
    )


def _is_prose(cells: list[str], dialect: Dialect) -> bool:
    """As in an address, where the commas that make a line look like a row each have a space after them."""
    text, mark = "".join(cell for cell in cells if "\n" in cell), dialect.delimiter
    is_spaced = dialect.is_spaced or dialect.has_spaced_rows
    return mark in ",;" and not is_spaced and 0 < text.count(mark) == text.count(f"{mark} ")


def _are_rows(lines: Iterable[bytes], dialect: Dialect) -> bool:
    """Whether each line has a cell for every column, if quotes are text."""
    delimiter = dialect.delimiter.encode()
    return {line.count(delimiter) + 1 for line in lines if line.strip()} == {dialect.width}


def _seem_swallowed(lines: list[bytes], cells: list[str], dialect: Dialect) -> bool:
    """Whether each of one row's lines is as wide as that row, give or take the empty cells that end it."""
    delimiter, least = dialect.delimiter.encode(), min(len(cells), dialect.width)
    return all(
        line.count(delimiter) + 1 >= least and line.rstrip(delimiter + b"\r").count(delimiter) < dialect.width
        for line in lines
        if line.strip()
    )


def _stray_quote_at(data: bytes, dialect: Dialect) -> int | None:
    """The place of the first quote in a cell that does not start with one."""
    delimiter = re.escape(dialect.delimiter.encode())
    cells = re.finditer(_CELL_WITH_QUOTE % (delimiter, delimiter), data)
    return next((cell.start(1) for cell in cells if cell[1]), None)


def _has_quoted_cell(data: bytes, dialect: Dialect) -> bool:
    return data.startswith(b'"') or b'\n"' in data or dialect.delimiter.encode() + b'"' in data


def _first(chunks: Iterator[Chunk]) -> list[Chunk]:
    """Enough of them to show the file's style."""
    held: list[Chunk] = []
    size = 0
    while size < _SAMPLE_BYTES and (chunk := next(chunks, None)):
        held.append(chunk)
        size += len(chunk.data)
    return held


def _settle_quoting(chunks: Iterator[Chunk], dialect: Dialect) -> tuple[Dialect, Iterator[Chunk]]:
    """Spreadsheets quote TSV as they do CSV, and the format itself has no quoting.

    Its quotes are text only if its start cannot be from a program that quotes.
    """
    held = _first(chunks)
    sample = Chunk(1, b"".join(chunk.data for chunk in held))
    is_stray = _stray_quote_at(sample.data, dialect) is not None
    try:
        _check_quotes(sample, replace(dialect, quoting="double"))
    except BadLine as error:
        may_close_later = isinstance(error, Unclosed) and len(sample.data) >= _SAMPLE_BYTES
        is_stray |= isinstance(error, BadQuotes) and not may_close_later
    if is_stray and not _ESCAPING_CELL.search(sample.data) and _are_rows(io.BytesIO(sample.data), dialect):
        dialect = replace(dialect, quoting="none")
    return dialect, chain(held, chunks)


def _quoted_one_way(header: Chunk, chunks: Iterator[Chunk], dialect: Dialect) -> Iterator[Chunk]:
    """A spreadsheet would have quoted a cell that holds a quote, so such a one puts the others' quotes in doubt.

    So does a plain cell in quotes, in TSV: a program that quotes all text would have quoted the header too.
    """
    has_quoted_cell, stray_line = False, 0
    for chunk in chain([header], chunks):
        if chunk is not header:
            yield chunk  # in which parsing may find an earlier fault
        if b'"' in (data := chunk.data):
            has_quoted_cell |= _has_quoted_cell(data, dialect)
            if not stray_line and _are_rows(io.BytesIO(data), dialect) and (at := _stray_quote_at(data, dialect)):
                stray_line = chunk.first_line + data.count(b"\n", 0, at)
            if has_quoted_cell and stray_line:
                raise BadQuotes(stray_line, f"A quote stands inside a cell. {_IF_TEXT}; if not, --quoting double")
            needless = dialect.delimiter == "\t" and _NEEDLESSLY_QUOTED_CELL.search(data)
            if needless and _are_rows(io.BytesIO(data), dialect):
                line = chunk.first_line + data.count(b"\n", 0, needless.start())
                raise BadQuotes(
                    line, f"A cell is in quotes that it does not need. {_IF_TEXT}; if not, --quoting double"
                )


def _check_quotes(chunk: Chunk, dialect: Dialect) -> None:
    if dialect.quoting == "none" or b'"' not in chunk.data:
        return
    with suppress(csv.Error, UnicodeDecodeError):  # one process does this for all the workers, so it must be quick
        if sum(map(bool, _reader(chunk, dialect))) == chunk.data.count(b"\n"):
            return
    for _ in _rows(chunk, dialect):
        pass


def _split(chunk: Chunk, line: int) -> tuple[Chunk, Chunk]:
    """The lines before that one, and the rest."""
    rest = chunk.data.split(b"\n", line - chunk.first_line)[-1]
    return Chunk(chunk.first_line, chunk.data[: len(chunk.data) - len(rest)]), Chunk(line, rest)


def cut_between_rows(chunks: Iterator[Chunk], dialect: Dialect, most_lines: int) -> Iterator[Chunk]:
    """A quoted cell may hold line breaks, so a row that a chunk ends in moves to the next."""
    rest = Chunk(0, b"")
    for chunk in _shortened(chunks, max(1, most_lines)):
        if rest.data:
            chunk, rest = Chunk(rest.first_line, rest.data + chunk.data), Chunk(0, b"")
        try:
            _check_quotes(chunk, dialect)
        except Unclosed as error:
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
    return cell.strip().strip(f'{_BOM}"').strip()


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
        for line, _, cells in _rows(chunk, self.dialect):
            try:
                row = self._by_name(cells)
                if not (key := row.get(self.key)):
                    raise InvalidInput(f"A key must not be empty, and this row has nothing in {self.key!r}")
                if _bare(key).casefold() in header_cells:
                    self._require_no_new_order(cells)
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

    def _require_no_new_order(self, cells: list[str]) -> None:
        for header, folds in product((self.header, self.columns), (False, True)):  # case may tell two names apart
            pairs = zip_longest(header, cells, fillvalue="")  # only one may have a spreadsheet's spare columns
            first, second = ([_bare(it.casefold() if folds else it) for it in row] for row in zip(*pairs, strict=True))
            if first != second and sorted(first) == sorted(second):
                raise InvalidInput("This is a second header, with the columns in another order. Import each file apart")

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
    chunks: Iterator[Chunk], key: str, options: Options, most_bytes: int
) -> tuple[CsvRows, Iterator[Chunk]]:
    """The layout of the file, and the chunks after its header, cut between rows. Names add at most `most_bytes`."""
    start, delimiters = Chunk(1, b""), "\t" + _DELIMITERS if options.format == "tsv" else _DELIMITERS

    def find_header(start: Chunk) -> _Header:
        if options.has_header:
            return _best_header(start, key, delimiters, options.quoting)
        return _made_up_header(start, delimiters[0] if options.format == "tsv" else delimiters, options.quoting)

    if not options.has_header:
        chunks = chain([Chunk(1, b"".join(chunk.data for chunk in _first(chunks)))], chunks)
    for chunk in chunks:
        if not start.data and (sep := _SEP_LINE.match(chunk.data)):
            delimiters, chunk = sep[1].decode(), _split(chunk, chunk.first_line + sep[0].count(b"\n"))[1]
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
        header_text, rest = _split(start, header.next_line)
        dialect, body = layout.dialect, chain([rest], chunks)
        if dialect.delimiter == "\t" and dialect.quoting is None and b'"' not in header_text.data:
            dialect, settled = _settle_quoting(body, dialect)
            layout, body = replace(layout, dialect=dialect), chain(settled)
        held = _first(body)
        layout, body = _with_style_of(Chunk(1, b"".join(chunk.data for chunk in held)), layout), chain(held, body)
        rows = cut_between_rows(body, layout.dialect, most_bytes // layout.names_bytes)
        may_be_unquoted = not (dialect.quoting or dialect.is_spaced or _has_quoted_cell(header_text.data, dialect))
        dialect = replace(dialect, width=dialect.width + layout.spare_cells)
        return layout, _quoted_one_way(header_text, rows, dialect) if may_be_unquoted else rows
    if start.data:
        find_header(start)
    if not options.has_header:
        return CsvRows(Dialect(",", None), [], [], key, options.prefix, {}), iter(())
    raise InvalidInput(f"The file is empty. CSV needs a header with the column {key!r}.")


def _with_style_of(sample: Chunk, layout: CsvRows) -> CsvRows:
    """What the first rows show, and the header does not."""
    rows: list[list[str]] = []
    with suppress(BadLine):  # parsing will name it
        rows.extend(cells for *_, cells in islice(_rows(sample, layout.dialect), _SAMPLE_ROWS))
    spare = rows[0][len(layout.columns) :] if rows else []
    dialect = replace(layout.dialect, has_spaced_rows=any(cell.startswith(" ") for row in rows for cell in row[1:]))
    return replace(layout, dialect=dialect, spare_cells=0 if any(spare) else len(spare))


def _best_header(chunk: Chunk, key: str, delimiters: str, quoting: str | None) -> _Header:
    """The delimiter is the one that makes the key a column."""
    headers: list[_Header] = []
    for delimiter in delimiters:
        with suppress(BadLine):
            headers.append(_header(chunk, Dialect(delimiter, quoting)))
    if not any(header.find(key) for header in headers):
        _header(chunk, Dialect(delimiters[0], quoting))  # a header that cannot be read is the likelier cause
    return max(headers, key=lambda header: (bool(header.find(key)), len(header.cells)))


def _made_up_header(chunk: Chunk, delimiters: str, quoting: str | None) -> _Header:
    """The delimiter is the one that splits the first rows alike. If none does, the later row that differs says so."""
    fitting = [each for delimiter in delimiters if (each := _if_even(chunk, Dialect(delimiter, quoting)))]
    if len(fitting) > 1:
        one, other = (each.dialect.delimiter for each in fitting[:2])
        raise BadLine(
            fitting[0].line, f"The delimiter may be {one!r} or {other!r}. Add a first line such as sep={other}"
        )
    first = fitting[0] if fitting else _best_header(chunk, "", delimiters, quoting)
    return replace(first, next_line=first.line, cells=[f"column_{at + 1}" for at in range(len(first.cells))])


def _if_even(chunk: Chunk, dialect: Dialect) -> _Header | None:
    with suppress(BadLine):
        first = _header(chunk, dialect)
        with suppress(Unclosed):  # the chunk may end inside a row
            if any(len(row) != len(first.cells) for *_, row in islice(_rows(chunk, first.dialect), _SAMPLE_ROWS)):
                return None
        return first if len(first.cells) > 1 else None
    return None


def _header(chunk: Chunk, dialect: Dialect) -> _Header:
    no_row: tuple[int, int, list[str]] = chunk.first_line, chunk.first_line, [""]
    line, next_line, cells = next(_rows(chunk, replace(dialect, is_spaced=True)), no_row)
    later_cells = next(_rows(chunk, dialect), no_row)[2][1:]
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


def _shortened(chunks: Iterator[Chunk], most_lines: int) -> Iterator[Chunk]:
    for chunk in chunks:
        for _ in range((chunk.data.count(b"\n") - 1) // most_lines):
            start, chunk = _split(chunk, chunk.first_line + most_lines)
            yield start
        yield chunk
