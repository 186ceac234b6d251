"""How the caller says that a file is to be read, and the types that it may give to a table's columns."""

import io
import re
from collections.abc import Callable, Mapping
from pathlib import PurePath
from typing import Any, Final

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.json_text import decode_input
from bucketlog.protocol.numbers import read_fraction

NAME_THE_KEY: Final = "Name the column or field that holds the keys: give --key COLUMN, or key=."

_FORMAT_BY_SUFFIX: Final = {".csv": "csv", ".tsv": "tsv", ".jsonl": "jsonl", ".ndjson": "jsonl"}
_INTEGER: Final = re.compile(r"[+-]?[0-9]+")
_THOUSANDS: Final = re.compile(r"[+-]?[1-9][0-9]{0,2}\.000")  # as much of Europe writes them
_DECIMAL: Final = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")


class Options(Struct, frozen=True):
    """Checked when it is made."""

    format: str | None  # None if only the first line can tell
    key: str | None
    types: Mapping[str, str]
    prefix: str
    encoding: str | None
    quoting: str | None
    duplicates: str
    has_header: bool = True

    def __post_init__(self) -> None:
        _require_choice("format", self.format, None, "jsonl", "csv", "tsv")
        _require_choice("quoting", self.quoting, None, "double", "none", "export")
        _require_choice("way with duplicates", self.duplicates, "refuse", "last")
        encode_text(self.prefix, "prefix")
        if not isinstance(self.types, Mapping):
            raise InvalidInput('`types` must be a dict such as {"age": "int"}.')
        for column, type in self.types.items():
            if type not in ("text", *TYPES):
                raise InvalidInput(f"Column {column!r} cannot have the type {type!r}. Choose text, {', '.join(TYPES)}.")
        if not isinstance(self.has_header, bool):
            raise InvalidInput(f"`header` must be True or False, not {self.has_header!r}.")
        is_table = self.format in ("csv", "tsv") or not self.has_header
        may_be_exported = self.format == "csv" and self.has_header and not (self.types or self.quoting)
        if ((is_table and not may_be_exported) or self.key is not None) and not (
            self.key and isinstance(self.key, str)
        ):
            raise InvalidInput(NAME_THE_KEY)
        if self.format == "jsonl" or not (self.format or self.key):
            self.require_no_columns()
        try:
            io.TextIOWrapper(io.BytesIO(), "utf-8" if self.encoding is None else self.encoding)
        except (LookupError, TypeError, ValueError):
            raise InvalidInput(f"There is no encoding {self.encoding!r}. Give one such as cp1252 or utf-16.") from None

    def require_no_columns(self) -> None:
        if not self.has_header:
            raise InvalidInput("Only CSV and TSV can lack a header. If this is one, give --format csv, or format=.")
        if self.types or self.quoting:
            raise InvalidInput("Types and quoting are for CSV and TSV. JSON Lines are stored as they are written.")


def format_of(file: object) -> str | None:
    name = str(file if isinstance(file, str | PurePath) else getattr(file, "name", "")).lower().removesuffix(".gz")
    return _FORMAT_BY_SUFFIX.get(PurePath(name).suffix)


def _require_choice(what: str, given: object, *choices: str | None) -> None:
    if given not in choices:
        raise InvalidInput(f"There is no {what} {given!r}. Choose {' or '.join(filter(None, choices))}.")


def _integer(cell: str) -> int:
    whole, _, fraction = cell.partition(".")
    if not _INTEGER.fullmatch(whole) or fraction.strip("0") or _THOUSANDS.fullmatch(cell):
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
    "int": (_integer, "a whole number such as -1234, with no mark between thousands"),
    "float": (_float, "a number such as -1234.5"),
    "number": (_number, "a number such as -1234.5"),
    "bool": (_boolean, "true, false, yes, no, 1 or 0"),
    "json": (lambda cell: decode_input(cell.encode()), "a JSON document with no field repeated"),
}


def convert_cell(cell: str, column: str, type: str) -> Any:
    convert, example = TYPES[type]
    try:
        return convert(cell) if cell else None
    except (ValueError, RecursionError):
        raise InvalidInput(f"Column {column!r} holds {cell[:60]!r}, which is not {example}") from None
