"""Cuts CSV and TSV into rows and cells. No stray quote may swallow rows, so a file with two readings is refused."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import TYPE_CHECKING, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.protocol.documents import MAX_VALUE_BYTES
from bucketlog.transfer.source import MAX_LINE_BYTES, BadLine, Chunk, text_of, unmark_returns
from bucketlog.transfer.text_marks import unmark_text

if TYPE_CHECKING:
    from _csv import Reader

_SAMPLE_BYTES: Final = 1 << 20
_IF_TEXT: Final = "If quotes in this file are just text, pass --quoting none"
BOM: Final = "\ufeff"
_LATE_MARK: Final = (
    "This row starts with a byte-order mark, like a second file, whose columns may be in another order. "
    "Import each file apart, or remove the mark"
)
_CELL_WITH_QUOTE: Final = rb'(?m)(?:^(?:\xef\xbb\xbf)?|%b)(?:"(?:[^"]++|"")*+(?:"|\Z)|[^"%b\n]++("))'
_ESCAPING_CELL: Final = re.compile(rb'(?:^|\t)"[^"\t\n]++""', re.MULTILINE)  # as only a writer that quotes makes one
_NEEDLESSLY_QUOTED_CELL: Final = re.compile(rb'(?:^|\t)"[^\s",;][^\t\r\n",;]*+(?<! )"(?=[\t\r\n])', re.MULTILINE)


class BadQuotes(BadLine):
    """The row might make sense if its quotes were text."""


class Unclosed(BadQuotes):
    """The row may go on in the next chunk."""


class Dialect(Struct, frozen=True):
    delimiter: str
    quoting: str | None  # None is "double", but doubts a quoted cell that seems to hold rows
    marks_returns: bool = False  # as its source does
    is_spaced: bool = False  # a space follows each delimiter, and is no part of the cell
    width: int = 0  # of the header, once that is known
    has_spaced_rows: bool = False  # so a space after a delimiter is no sign of prose


def rows_in(chunk: Chunk, dialect: Dialect) -> Iterator[tuple[int, int, list[str]]]:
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
                if cells[0][:1] == BOM:
                    raw_lines = raw_lines or chunk.data.split(b"\n")
                    if not raw_lines[line - chunk.first_line].startswith(b'"'):
                        raise BadLine(line, _LATE_MARK)
                if dialect.marks_returns:
                    cells = list(map(unmark_returns, cells))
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


def has_quoted_cell(data: bytes, dialect: Dialect) -> bool:
    return data.startswith(b'"') or b'\n"' in data or dialect.delimiter.encode() + b'"' in data


def first_chunks(chunks: Iterator[Chunk]) -> list[Chunk]:
    """Enough of them to show the file's style."""
    held: list[Chunk] = []
    size = 0
    while size < _SAMPLE_BYTES and (chunk := next(chunks, None)):
        held.append(chunk)
        size += len(chunk.data)
    return held


def settle_quoting(chunks: Iterator[Chunk], dialect: Dialect) -> tuple[Dialect, Iterator[Chunk]]:
    """Spreadsheets quote TSV as they do CSV, and the format itself has no quoting.

    Its quotes are text only if its start cannot be from a program that quotes.
    """
    held = first_chunks(chunks)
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


def quoted_one_way(header: Chunk, chunks: Iterator[Chunk], dialect: Dialect) -> Iterator[Chunk]:
    """A spreadsheet would have quoted a cell that holds a quote, so such a one puts the others' quotes in doubt.

    So does a plain cell in quotes, in TSV: a program that quotes all text would have quoted the header too.
    """
    has_quotes, stray_line = False, 0
    for chunk in chain([header], chunks):
        if chunk is not header:
            yield chunk  # in which parsing may find an earlier fault
        if b'"' in (data := chunk.data):
            has_quotes |= has_quoted_cell(data, dialect)
            if not stray_line and _are_rows(io.BytesIO(data), dialect) and (at := _stray_quote_at(data, dialect)):
                stray_line = chunk.first_line + data.count(b"\n", 0, at)
            if has_quotes and stray_line:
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
    for _ in rows_in(chunk, dialect):
        pass


def split_at(chunk: Chunk, line: int) -> tuple[Chunk, Chunk]:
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
            chunk, rest = split_at(chunk, error.line)
            if len(rest.data) > MAX_LINE_BYTES:
                raise
        except BadLine:
            yield chunk  # in which parsing may find an earlier one
            raise
        if chunk.data:
            yield chunk
    if rest.data:
        yield rest


def _shortened(chunks: Iterator[Chunk], most_lines: int) -> Iterator[Chunk]:
    for chunk in chunks:
        for _ in range((chunk.data.count(b"\n") - 1) // most_lines):
            start, chunk = split_at(chunk, chunk.first_line + most_lines)
            yield start
        yield chunk
