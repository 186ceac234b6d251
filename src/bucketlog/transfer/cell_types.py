"""The types that a table's column can be read as."""

import re
from collections.abc import Callable
from typing import Any, Final

from bucketlog.errors import InvalidInput
from bucketlog.protocol.json_text import decode_input
from bucketlog.protocol.numbers import read_fraction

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


def convert_cell(cell: str, column: str, type: str) -> Any:
    convert, example = TYPES[type]
    try:
        return convert(cell) if cell else None
    except (ValueError, RecursionError):
        raise InvalidInput(f"Column {column!r} holds {cell[:60]!r}, which is not {example}") from None
