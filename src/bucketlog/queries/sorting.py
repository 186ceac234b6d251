"""Sorts records by their fields. With a limit, it holds only a few times that many."""

from collections.abc import Sequence
from decimal import Decimal
from typing import Any, Final, NamedTuple

from bucketlog.errors import InvalidInput
from bucketlog.local.view import Columns
from bucketlog.protocol.fields import read_columns, require_fields, type_names

_RANKS: Final = {int: 0, Decimal: 0, str: 1, bool: 2}
_UNORDERED: Final = 3  # lists, objects, null and absence tie, and come last in either direction
_BATCH_RECORDS: Final = 1024

Rows = list[list[Any]]  # the columns of keys, values and versions, and then one for each field


class Order(NamedTuple):
    fields: Sequence[str]
    are_descending: Sequence[bool]

    @classmethod
    def of(cls, sort: object) -> "Order | None":
        if isinstance(sort, Order):
            return sort
        names = require_fields([sort] if isinstance(sort, str) else sort, "sort")
        if "-" in names:
            raise InvalidInput("A dash goes before the name of a field, as in -updated.")
        return cls([it.removeprefix("-") for it in names], [it.startswith("-") for it in names]) if names else None

    def first_of(self, limit: int | None, batch: Columns) -> tuple[Rows, list[set[str]]]:
        """With the types that each field had."""
        columns = read_columns(self.fields, batch[1])
        rows: Rows = [*batch, *columns]
        return (rows if limit is None else self.sorted(rows, limit)), list(map(type_names, columns))

    def sorted(self, rows: Rows, limit: int | None) -> Rows:
        """Ties stay in their order."""
        places = list(range(len(rows[0])))
        for column, is_descending in reversed(list(zip(rows[3:], self.are_descending, strict=True))):
            places.sort(key=_sortable(column, -1 if is_descending else 1).__getitem__, reverse=is_descending)
        return [list(map(column.__getitem__, places[:limit])) for column in rows]


class Sorter:
    """Give it batches in the order of their keys, which then settles ties."""

    def __init__(self, order: Order, limit: int | None) -> None:
        self._order, self._limit = order, limit
        self._rows: Rows = [[] for _ in range(3 + len(order.fields))]
        self.met: dict[str, set[str]] = {field: set() for field in order.fields}

    def add(self, rows: Rows, types: list[set[str]]) -> None:
        for column, more in zip(self._rows, rows, strict=True):
            column += more
        for field, met in zip(self._order.fields, types, strict=True):
            self.met[field] |= met
        if self._limit is not None and len(self._rows[0]) > 2 * self._limit:
            self._rows = self._order.sorted(self._rows, self._limit)

    def batches(self) -> list[Columns]:
        keys, values, versions, *_ = self._order.sorted(self._rows, self._limit)
        spans = (slice(at, at + _BATCH_RECORDS) for at in range(0, len(keys), _BATCH_RECORDS))
        return [(keys[span], values[span], versions[span]) for span in spans]


def _sortable(column: list[Any], sign: int) -> list[Any]:
    """Numbers come first, then text, and then true and false."""
    if type_names(column) in ({"a number"}, {"text"}):
        return column
    return [(sign * _RANKS[type(it)], it) if type(it) in _RANKS else (sign * _UNORDERED, 0) for it in column]
