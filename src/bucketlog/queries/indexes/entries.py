"""An index's entries: bytes that sort as a record's fields do, followed by where the record is.

Unequal values may get the same bytes, but never bytes in the wrong order. So a range of entries has every match.
A record has one entry, and more for the members of its lists.
"""

import math
import struct
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any, Final

from bucketlog.protocol.conditions import Condition
from bucketlog.protocol.fields import TYPE_NAMES, read_columns, type_names
from bucketlog.queries.slices import KeyRange

_TEXT_BYTES: Final = 256
_MOST_RANGES: Final = 256
_MOST_ENTRIES: Final = 256  # of one record
_MEMBER: Final = b"m"
_ANY_MEMBER: Final = b"l"  # of a list that would make more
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
        encoded, lists = [], dict[str, list[Any]]()
        for field, column in zip(self._fields, read_columns(self._fields, values), strict=True):
            self.types[field] |= (types := type_names(column))
            repeats = types <= {"text", "a number"} and 2 * len(distinct := set(column)) < len(column)
            known = {it: _sortable(it) for it in distinct} if repeats else {}
            encoded.append(list(map(known.__getitem__ if known else _sortable, column)))
            if met := [*(known.values() or encoded[-1]), *self.spans.get(field, ())]:
                self.spans[field] = min(met), max(met)
            if TYPE_NAMES[list] in types:
                lists[field], (least, greatest) = column, self.spans[field]
                self.spans[field] = least, max(greatest, _MEMBER + _ABOVE)
        if not lists:
            self.entries += map(b"".join, zip(*encoded, places, strict=True))
            return
        for at, place in enumerate(places):
            starts = [b""]
            for field, own in zip(self._fields, encoded, strict=True):
                found = lists[field][at] if field in lists else None
                members = {_MEMBER + _sortable(it) for it in found} if type(found) is list else set()
                if members and len(starts) * (1 + len(members)) > _MOST_ENTRIES:
                    members = {_ANY_MEMBER}
                starts = [start + each for start in starts for each in (own[at], *members)]
            self.entries += [start + place for start in starts]


def ranges_for(fields: Sequence[str], conditions: Sequence[Condition]) -> tuple[int, list[KeyRange]]:
    """How many of the fields the conditions narrow, from the first, and the entries among which every match is."""
    starts = [b""]
    for used, field in enumerate([*fields, None]):
        own = [each for each in conditions if each.field == field]
        values = min((it for it in map(_alternatives, own) if it is not None), key=len, default=None)
        if values is None or (used and len(starts) * len(values) > max(len(starts), _MOST_RANGES)):
            break
        starts = [start + each for start in starts for each in values]
    bounds = [(each.operator[0], _sortable(each.values[0])) for each in own if each.operator[0] in "<>"]
    low = max((bound if sign == ">" else bound[:1] for sign, bound in bounds), default=b"")
    high = min((bound + _ABOVE if sign == "<" else bytes([bound[0] + 1]) for sign, bound in bounds), default=_ABOVE)
    return used + bool(bounds), [(start + low, start + high) for start in starts]


def _alternatives(condition: Condition) -> list[bytes] | None:
    """One of which each match has for that field, in order. None if they cannot be listed."""
    if condition.operator == "has":
        return [_ANY_MEMBER, _MEMBER + _sortable(condition.values[0])]
    return sorted(set(map(_sortable, condition.values))) if condition.operator in ("==", "in", "missing") else None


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
