"""Counts and exact sums for each group of records. Those of separate batches add up, in any order."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from decimal import Decimal, Inexact, localcontext
from functools import partial
from operator import add
from typing import Any

from msgspec import UNSET

from bucketlog.errors import InvalidInput
from bucketlog.local.view import Columns
from bucketlog.protocol.conditions import hashable
from bucketlog.protocol.fields import EXACT, TYPE_NAMES, read_columns, require_fields, type_names
from bucketlog.protocol.numbers import ExactFloat, fits_a_float
from bucketlog.protocol.records import MAX_NUMBER_BYTES
from bucketlog.queries.filters import mismatch
from bucketlog.queries.search import Source

# A count and then each sum, by label. Plain tuples, which the garbage collector ignores, since there may be millions.
_Groups = dict[Any, tuple[Any, ...]]
_Types = dict[str, set[str]]  # that each field had

_NUMBERS = {int, Decimal}
_OWN_LABELS = {str, *_NUMBERS}
_TOO_LONG_TO_PRINT = 10**MAX_NUMBER_BYTES


class Tally:
    """Take all of its `steps`, and then ask for the `groups`.

    A record that lacks a field is grouped with null, and a sum leaves out what is not a number.
    """

    def __init__(self, source: Source, by: object, summed: object) -> None:
        self._source = source
        self._by, self._summed = require_fields(by, "group_by"), require_fields(summed, "sum")
        self._groups: _Groups = {} if self._by else {(): (0,) * (1 + len(self._summed))}
        self._met: _Types = defaultdict(set)
        totals: Iterator[tuple[_Groups, _Types]]
        if self._by or self._summed:
            totals = source.map(partial(_totals_of, self._by, self._summed))
        else:
            totals = (({(): (count,)}, {}) for count in source.counts())
        self.steps = map(partial(_add, self._groups, self._met), totals)

    def groups(self) -> Iterator[tuple[dict[str, Any], int, dict[str, Any]]]:
        """The values, count and sums of each, sorted by the values."""
        for field, met in self._met.items():
            wanted = {"a number"} if field in self._summed else met
            if problem := mismatch(field, met, wanted, "the records counted"):
                self._source.warn(f"Nothing was {'added up' if field in self._summed else 'grouped'}: {problem}")
        by, summed, labels = self._by, self._summed, list(self._groups)
        try:
            labels.sort()
        except TypeError:  # a field has several types
            labels.sort(key=lambda label: [it if type(it) is tuple else hashable(it) for it in _each_in(label, by)])
        for label in labels:
            count, *sums = self._groups[label]
            if any(type(each) is int and abs(each) >= _TOO_LONG_TO_PRINT for each in sums):
                raise InvalidInput(f"A sum has over {MAX_NUMBER_BYTES:,} digits. Filter out its largest numbers.")
            values = dict(zip(by, map(_value_of, _each_in(label, by)), strict=True))
            yield values, count, dict(zip(summed, map(_value_of, sums), strict=True))


def _totals_of(by: Sequence[str], summed: Sequence[str], batch: Columns) -> tuple[_Groups, _Types]:
    keys, values, _ = batch
    columns = read_columns(fields := [*by, *summed], values)
    met = dict(zip(fields, map(type_names, columns), strict=True))
    grouping = columns[: len(by)]
    amounts = [_as_numbers(column, met[field]) for field, column in zip(summed, columns[len(by) :], strict=True)]
    with _exactly():
        if not by:
            return {(): (len(keys), *map(sum, amounts))}, met
        labels = list(map(_labels, grouping, map(met.__getitem__, by)))
        members: defaultdict[Hashable, list[int]] = defaultdict(list)
        for place, label in enumerate(zip(*labels, strict=True) if labels[1:] else labels[0]):
            members[label].append(place)
        sums = ([sum(map(column.__getitem__, places)) for places in members.values()] for column in amounts)
        return dict(zip(members, zip(map(len, members.values()), *sums, strict=True), strict=True)), met


def _add(groups: _Groups, met: _Types, more: tuple[_Groups, _Types]) -> None:
    with _exactly():
        for label, group in more[0].items():
            if (known := groups.setdefault(label, group)) is not group:
                groups[label] = tuple(map(add, known, group))
    for field, types in more[1].items():
        met[field] |= types


@contextmanager
def _exactly() -> Iterator[None]:
    try:
        with localcontext(EXACT) as context:
            context.traps[Inexact] = True
            yield
    except Inexact:
        raise InvalidInput(f"A sum needs over {EXACT.prec:,} digits. Filter out its smallest numbers.") from None


def _as_numbers(column: list[Any], types: set[str]) -> list[Any]:
    return column if types == {"a number"} else [it if type(it) in _NUMBERS else 0 for it in column]


def _labels(column: list[Any], types: set[str]) -> list[Any]:
    """Text and numbers stand for themselves. A group of several fields has a tuple of their labels."""
    if types <= {"text", "a number"}:
        return column
    return [it if type(it) in _OWN_LABELS else hashable(None if it is UNSET else it) for it in column]


def _each_in(label: Any, by: Sequence[str]) -> Any:
    return (label,) if len(by) == 1 else label


def _value_of(label: Any) -> Any:
    """As a read would give it."""
    if type(label) is tuple:
        kind, label = label
        if kind == TYPE_NAMES[dict]:
            return {name: _value_of(each) for name, each in label}
        if kind == TYPE_NAMES[list]:
            return list(map(_value_of, label))
    if type(label) is Decimal:
        return float(label) if fits_a_float(label) else ExactFloat(label)
    return label
