"""An index's entries: bytes that sort as a record's fields do, followed by where the record is.

Unequal values may get the same bytes, but never bytes in the wrong order. So a range of entries has every match.
"""

import math
import struct
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any, Final

from bucketlog.questions.conditions import Condition
from bucketlog.questions.fields import read_columns, type_names
from bucketlog.questions.slices import KeyRange

_TEXT_BYTES: Final = 256
_MOST_RANGES: Final = 256
_ABOVE: Final = b"\xff"  # no value's bytes start with it, and no place's
_SIGN: Final = 1 << 63
_DOUBLE: Final = struct.Struct(">d")

Spans = dict[str, tuple[bytes, bytes]]  # the least and the greatest bytes of each field


class Entries:
    """Those of one table, or of one layer of the tail, as they are gathered."""

    def __init__(self, fields: Sequence[str]) -> None:
        self.entries: list[bytes] = []
        self.types: dict[str, set[str]] = {field: set() for field in fields}
        self.spans: Spans = {}
        self._fields = fields

    def add(self, values: list[bytes], places: Iterable[bytes]) -> None:
        encoded = []
        for field, column in zip(self._fields, read_columns(self._fields, values), strict=True):
            self.types[field] |= (types := type_names(column))
            repeats = types <= {"text", "a number"} and 2 * len(distinct := set(column)) < len(column)
            known = {it: _sortable(it) for it in distinct} if repeats else {}
            encoded.append(list(map(known.__getitem__ if known else _sortable, column)))
            if met := [*(known.values() or encoded[-1]), *self.spans.get(field, ())]:
                self.spans[field] = min(met), max(met)
        self.entries += map(b"".join, zip(*encoded, places, strict=True))


def ranges_for(fields: Sequence[str], conditions: Sequence[Condition]) -> tuple[int, list[KeyRange]]:
    """How many of the fields the conditions narrow, from the first, and the entries among which every match is."""
    starts = [b""]
    for used, field in enumerate([*fields, None]):
        own = [each for each in conditions if each.field == field]
        values = min((each.values for each in own if each.operator in ("==", "in")), key=len, default=None)
        if values is None or (used and len(starts) * len(values) > max(len(starts), _MOST_RANGES)):
            break
        starts = [start + each for start in starts for each in sorted(set(map(_sortable, values)))]
    bounds = [(each.operator[0], _sortable(each.values[0])) for each in own if each.operator[0] in "<>"]
    low = max((bound if sign == ">" else bound[:1] for sign, bound in bounds), default=b"")
    high = min((bound + _ABOVE if sign == "<" else bytes([bound[0] + 1]) for sign, bound in bounds), default=_ABOVE)
    return used + bool(bounds), [(start + low, start + high) for start in starts]


def spans_for(fields: Sequence[str], conditions: Sequence[Condition]) -> Spans:
    """Every match lies within these."""
    return {field: (ranges[0][0], ranges[-1][1]) for field in fields if (ranges := ranges_for([field], conditions)[1])}


def _sortable(value: Any) -> bytes:
    """The first byte tells the type."""
    kind = type(value)
    if kind is str:
        return b"t%b\0" % value.encode()[:_TEXT_BYTES].partition(b"\0")[0]
    if kind is int or kind is Decimal:
        try:
            rounded = float(value) + 0.0  # which makes -0.0 into 0.0
        except OverflowError:
            rounded = math.inf if value > 0 else -math.inf
        bits = int.from_bytes(_DOUBLE.pack(rounded))
        return b"n" + (2 * _SIGN - 1 - bits if bits >= _SIGN else bits + _SIGN).to_bytes(8)
    return b"b%d" % value if kind is bool else b"0" if value is None else b"c" if kind in (list, dict) else b"a"
