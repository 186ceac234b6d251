"""Cuts CSV and TSV into rows of cells, and never lets a stray quote swallow rows."""

import csv
import io
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import TYPE_CHECKING, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.protocol.documents import MAX_VALUE_BYTES
from bucketlog.transfer.source import MAX_LINE_BYTES, BadLine, Chunk, text_of

if TYPE_CHECKING:
    from _csv import Reader

_SAMPLE_BYTES: Final = 1 << 20
_IF_TEXT: Final = "If quotes in this file are just text, pass --quoting none"


class BadQuotes(BadLine):
    """The row might make sense if its quotes were text."""


class Unclosed(BadQuotes):
    """The row may go on in the next chunk."""


class Dialect(Struct, frozen=True):
    delimiter: str
    quoting: str | None  # None is "double", but doubts a quoted cell that seems to hold rows
    is_spaced: bool = False  # a space follows each delimiter, and is no part of the cell
    width: int = 0  # of the header, once that is known


def rows(chunk: Chunk, dialect: Dialect) -> Iterator[tuple[int, int, list[str]]]:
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
                if _are_rows(raw_lines[line - chunk.first_line : reader.line_num], dialect):
                    raise BadQuotes(
                        line,
                        f"A quote opens in this row and closes in line {next_line - 1}, but each of those lines looks "
                        f"like a row of its own. {_IF_TEXT}; if they are one cell, --quoting double",
                    )
            if any(map(str.strip, cells)):
                yield line, next_line, cells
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
    return mark in ",;" and not dialect.is_spaced and 0 < text.count(mark) == text.count(f"{mark} ")


def _are_rows(lines: Iterable[bytes], dialect: Dialect) -> bool:
    """Whether each line has a cell for every column, if quotes are text."""
    delimiter = dialect.delimiter.encode()
    return {line.count(delimiter) + 1 for line in lines if line.strip()} == {dialect.width}


def settle_quoting(chunks: Iterator[Chunk], dialect: Dialect) -> tuple[Dialect, Iterator[Chunk]]:
    """Spreadsheets quote TSV as they do CSV, and the format itself has no quoting. The file's start shows which."""
    held: list[Chunk] = []
    size = 0
    while size < _SAMPLE_BYTES and (chunk := next(chunks, None)):
        held.append(chunk)
        size += len(chunk.data)
    try:
        _check_quotes(sample := Chunk(1, b"".join(chunk.data for chunk in held)), dialect)
    except BadLine as error:
        may_close_later = isinstance(error, Unclosed) and size >= _SAMPLE_BYTES
        if isinstance(error, BadQuotes) and not may_close_later and _are_rows(io.BytesIO(sample.data), dialect):
            dialect = replace(dialect, quoting="none")
    return dialect, chain(held, chunks)


def _check_quotes(chunk: Chunk, dialect: Dialect) -> None:
    if dialect.quoting == "none" or b'"' not in chunk.data:
        return
    with suppress(csv.Error, UnicodeDecodeError):  # one process does this for all the workers, so it must be quick
        if sum(map(bool, _reader(chunk, dialect))) == chunk.data.count(b"\n"):
            return
    for _ in rows(chunk, dialect):
        pass


def split(chunk: Chunk, line: int) -> tuple[Chunk, Chunk]:
    """The lines before that one, and the rest."""
    rest = chunk.data.split(b"\n", line - chunk.first_line)[-1]
    return Chunk(chunk.first_line, chunk.data[: len(chunk.data) - len(rest)]), Chunk(line, rest)


def whole_rows(chunks: Iterator[Chunk], dialect: Dialect) -> Iterator[Chunk]:
    """A quoted cell may hold line breaks, so a row that a chunk ends in moves to the next."""
    rest = Chunk(0, b"")
    for chunk in chunks:
        if rest.data:
            chunk, rest = Chunk(rest.first_line, rest.data + chunk.data), Chunk(0, b"")
        try:
            _check_quotes(chunk, dialect)
        except Unclosed as error:
            chunk, rest = split(chunk, error.line)
            if len(rest.data) > MAX_LINE_BYTES:
                raise
        except BadLine:
            yield chunk  # in which parsing may find an earlier one
            raise
        if chunk.data:
            yield chunk
    if rest.data:
        yield rest
