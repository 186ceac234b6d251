"""Lays a batch out as Arrow's buffers. A worker would take longer to import pyarrow than to do its share."""

from array import array
from decimal import Context
from itertools import accumulate, repeat
from operator import is_not
from types import NoneType
from typing import Any, Final

from msgspec import UNSET, UnsetType

from bucketlog.local.view import Columns
from bucketlog.queries.tabular import DECIMAL_DIGITS, ColumnType, Digits, Shape
from bucketlog.queries.typed_columns import encode_each

Buffers = list[bytes | None]  # of one column: which cells are not null, and then the values

_UNDER_A_NULL: Final = {"text": "", "bool": False, "int": 0, "float": 0, "decimal": 0, "json": 0}
_AS_DIGITS: Final = bytes.maketrans(b"\0\1", b"01")


def buffers_of(shape: Shape, batch: Columns) -> tuple[int, list[Buffers]]:
    """The number of rows, and each column."""
    keys, digits = batch[0], map(shape.decimals.get, shape.names[1:])
    return len(keys), [[None, *_strings(keys)], *map(_column, shape.columns(batch[1]), shape.types[1:], digits)]


def _column(cells: list[Any], column_type: ColumnType, digits: Digits | None) -> Buffers:
    if column_type == "null":
        return [None]
    validity = None
    if not {NoneType, UnsetType}.isdisjoint(map(type, cells)):
        cells, filler = [None if each is UNSET else each for each in cells], _UNDER_A_NULL[column_type]
        validity = _bitmap(bytes(map(is_not, cells, repeat(None))))
        cells = [filler if each is None else each for each in cells]
    if digits:
        return [validity, _decimals(cells, digits)]
    match column_type:
        case "bool":
            return [validity, _bitmap(bytes(cells))]
        case "int" | "float":
            return [validity, array("q" if column_type == "int" else "d", cells).tobytes()]
    return [validity, *_strings(list(map(str.encode, cells)) if column_type == "text" else encode_each(cells))]


def _decimals(cells: list[Any], digits: Digits) -> bytes:
    scale = Context(DECIMAL_DIGITS).scaleb
    return b"".join(int(scale(each, digits.places)).to_bytes(16, "little", signed=True) for each in cells)


def _strings(cells: list[bytes]) -> tuple[bytes, bytes]:
    return array("i", list(accumulate(map(len, cells), initial=0))).tobytes(), b"".join(cells)


def _bitmap(flags: bytes) -> bytes:
    return int(b"0" + flags[::-1].translate(_AS_DIGITS), 2).to_bytes(len(flags) // 8 + 1, "little")
