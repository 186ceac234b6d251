"""Counts and exact sums for each group of records. Those of separate batches add up, in any order."""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from decimal import Decimal, localcontext
from functools import partial
from operator import add
from typing import Any

from msgspec import UNSET

from bucketlog.local.view import Columns
from bucketlog.protocol.json_text import decode_value
from bucketlog.protocol.numbers import ExactFloat
from bucketlog.questions.conditions import hashable
from bucketlog.questions.fields import EXACT, encode_decimally, read_columns, require_fields, type_names
from bucketlog.questions.filters import mismatch
from bucketlog.questions.search import Source

# For each group: its value of each field that it is grouped by, and then its count and its sums.
_Groups = dict[Hashable, tuple[list[Any], list[Any]]]
_Types = dict[str, set[str]]  # that each field had

_NUMBERS = {int, Decimal}
_OWN_LABELS = {str, *_NUMBERS}


class Tally:
    """Take all of its `steps`, and then ask for the `groups`.

    A record that lacks a field is grouped with null, and a sum leaves out what is not a number.
    """

    def __init__(self, source: Source, by: object, summed: object) -> None:
        self._source = source
        self._by, self._summed = require_fields(by, "group_by"), require_fields(summed, "sum")
        self._groups: _Groups = {} if self._by else {(): ([], [0] * (1 + len(self._summed)))}
        self._met: _Types = defaultdict(set)
        self.steps = map(
            partial(_add, self._groups, self._met), source.map(partial(_totals_of, self._by, self._summed))
        )

    def groups(self) -> list[tuple[dict[str, Any], int, dict[str, Any]]]:
        """The values, count and sums of each, sorted by the values."""
        for field, met in self._met.items():
            wanted = {"a number"} if field in self._summed else met
            if problem := mismatch(field, met, wanted, "the records counted"):
                self._source.warn(f"Nothing was {'added up' if field in self._summed else 'grouped'}: {problem}")
        groups = sorted(self._groups.values(), key=lambda group: list(map(hashable, group[0])))
        as_read = decode_value(encode_decimally([values for values, _ in groups]))
        return [
            (dict(zip(self._by, values, strict=True)), count, dict(zip(self._summed, map(_as_read, sums), strict=True)))
            for values, (_, (count, *sums)) in zip(as_read, groups, strict=True)
        ]


def _totals_of(by: Sequence[str], summed: Sequence[str], batch: Columns) -> tuple[_Groups, _Types]:
    keys, values, _ = batch
    columns = read_columns(fields, values) if (fields := [*by, *summed]) else []
    met = dict(zip(fields, map(type_names, columns), strict=True))
    grouping = columns[: len(by)]
    amounts = [_as_numbers(column, met[field]) for field, column in zip(summed, columns[len(by) :], strict=True)]
    with localcontext(EXACT):
        if not by:
            return {(): ([], [len(keys), *map(sum, amounts)])}, met
        labels = list(map(_labels, grouping, map(met.__getitem__, by)))
        members: defaultdict[Hashable, list[int]] = defaultdict(list)
        for place, label in enumerate(zip(*labels, strict=True) if labels[1:] else labels[0]):
            members[label].append(place)
        return {
            label: (
                [_or_null(column[places[0]]) for column in grouping],
                [len(places), *[sum(map(column.__getitem__, places)) for column in amounts]],
            )
            for label, places in members.items()
        }, met


def _add(groups: _Groups, met: _Types, more: tuple[_Groups, _Types]) -> None:
    with localcontext(EXACT):
        for label, group in more[0].items():
            if (known := groups.setdefault(label, group)) is not group:
                known[1][:] = map(add, known[1], group[1])
    for field, types in more[1].items():
        met[field] |= types


def _as_read(number: int | Decimal) -> float:
    if isinstance(number, int):
        return number
    return rounded if Decimal(repr(rounded := float(number))) == number else ExactFloat(number)


def _as_numbers(column: list[Any], types: set[str]) -> list[Any]:
    return column if types == {"a number"} else [it if type(it) in _NUMBERS else 0 for it in column]


def _labels(column: list[Any], types: set[str]) -> list[Any]:
    if types <= {"text", "a number"}:
        return column
    return [it if type(it) in _OWN_LABELS else hashable(_or_null(it)) for it in column]


def _or_null(value: Any) -> Any:
    return None if value is UNSET else value
