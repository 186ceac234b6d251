"""Records as rows: a column for the key, and one for each field. CSV, Arrow and Parquet all have this shape."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import Annotated, Any, Final, Literal, NamedTuple

from msgspec import UNSET, Meta, Raw

from bucketlog.errors import InvalidInput
from bucketlog.local.view import Columns
from bucketlog.protocol.fields import (
    ABSENT,
    TYPE_NAMES,
    decode_decimally,
    field_of_each,
    read_columns,
)
from bucketlog.protocol.numbers import fits_a_float
from bucketlog.queries.search import Source
from bucketlog.queries.typed_columns import are_plain_numbers, decoded, present, typed_columns


class Digits(NamedTuple):
    """The most that a column's numbers have on each side of the point."""

    whole: int
    places: int


DECIMAL_DIGITS: Final = 38  # Arrow has a wider type, but DuckDB rounds it and Polars refuses it
ColumnType = Literal["null", "text", "bool", "int", "float", "decimal", "json"]
_Field = str | None  # None stands for a value that is not an object
_Kinds = dict[_Field, set[str]]

_MOST_COLUMNS: Final = 2000
_FLOAT_DIGITS: Final = 15  # any number with no more fits one
_SHORT, _LONG, _HUGE, _FRACTION = "an integer that fits a float", "a 64-bit integer", "any longer", "a fraction"
_HOLDS: Final[dict[ColumnType, set[str]]] = {
    "text": {"text"},
    "bool": {"true or false"},
    "int": {_SHORT, _LONG},
    "float": {_SHORT, _FRACTION},
    "decimal": {_SHORT, _LONG, _HUGE, _FRACTION},
}
_SHORT_INTEGER, _LONG_INTEGER = (Annotated[int, Meta(ge=-(1 << bits), le=(1 << bits) - 1)] for bits in (53, 63))
_READ_AS: Final[dict[ColumnType, Any]] = {"text": str | None, "bool": bool | None, "int": _LONG_INTEGER | None}


class Shape(NamedTuple):
    chosen: Sequence[str] | None  # the scan's `fields`, which may be paths
    fields: list[_Field]
    names: list[str]  # of the columns, with the key's first
    types: list[ColumnType]
    decimals: Mapping[str, Digits] = {}  # only Arrow needs them

    @classmethod
    def of(cls, source: Source, between_batches: Callable[[], object] = bool) -> "Shape":
        """It takes a pass of its own: from a sample, a late field or type would be lost."""
        met: _Kinds = {field: set() for field in source.fields or ()}
        for more in source.map(partial(_new_kinds, source.fields, met)):
            between_batches()
            _note(met, more)
        names = [_unused("key", met), *(_unused("value", met) if field is None else field for field in met)]
        return cls(source.fields, list(met), names, ["text", *map(_type_for, met.values())])

    def digits(self, source: Source, between_batches: Callable[[], object]) -> dict[str, Digits]:
        """Of each decimal column, by its name. Few tables have one, so this takes another pass."""
        found = {name: Digits(0, 0) for name, type in zip(self.names, self.types, strict=True) if type == "decimal"}
        for more in source.map(partial(_digits_by_name, self)) if found else ():
            between_batches()
            for name, digits in more.items():
                found[name] = Digits(*map(max, found[name], digits))
        return found

    def columns(self, values: list[bytes], *, for_text: bool = False) -> list[list[Any]]:
        """Those after the key's, with `UNSET` where a record lacks the field. `for_text` may leave numbers `Raw`."""
        types = dict(zip(self.fields, self.types[1:], strict=True))
        read_as = _READ_AS if for_text else _READ_AS | {"float": float | None}
        expected = {field: read_as.get(type, Raw) for field, type in types.items()}
        if self.chosen is not None or (found := typed_columns(expected, values, types)) is None:
            found = _by_field(self.chosen, values)
            return [found.get(field) or [UNSET] * len(values) for field in self.fields]
        return [
            column
            if type in read_as or (type == "float" and are_plain_numbers(present(column)))
            else decoded(column, may_have_floats=type != "decimal")
            for column, type in zip(found.values(), types.values(), strict=True)
        ]


def _by_field(chosen: Sequence[str] | None, values: list[bytes]) -> dict[_Field, list[Any]]:
    if chosen is not None:
        return dict(zip(chosen, read_columns(chosen, values), strict=True))
    documents = decode_decimally(b"[%b]" % b",".join(values))
    objects, names = [each for each in documents if type(each) is dict], dict[str, Any]()
    for each in objects:
        names |= each
    _require_few(len(names))
    found: dict[_Field, list[Any]] = {name: field_of_each(documents, name) for name in names}
    if len(objects) < len(documents):
        found[None] = [UNSET if type(each) is dict else each for each in documents]
    return found


def _new_kinds(chosen: Sequence[str] | None, met: _Kinds, batch: Columns) -> _Kinds:
    """It may leave out those that could change no column's type. A worker has its own copy of `met`."""
    expected = {field: _type_within(kinds) for field, kinds in met.items()}
    unchecked = {field for field, kinds in met.items() if _type_for(kinds) in ("float", "decimal")}
    if chosen is not None or (found := typed_columns(expected, batch[1], unchecked)) is None:
        more = {field: _kinds(column) for field, column in _by_field(chosen, batch[1]).items()}
    else:
        numbers = {field: present(column) for field, column in found.items()}
        more = {
            field: _kinds(decoded(cells, may_have_floats=True))
            for field, cells in numbers.items()
            if max(map(len, cells), default=0) > _FLOAT_DIGITS or not are_plain_numbers(cells)
        }
    _note(met, more)
    return more


def _note(met: _Kinds, more: _Kinds) -> None:
    for field, kinds in more.items():
        met.setdefault(field, set()).update(kinds)
    _require_few(len(met))


def _type_within(kinds: set[str]) -> Any:
    """For the decoder. Other than `Raw`, it lets nothing pass that would be a new kind."""
    if not (kinds := kinds - {ABSENT, "null"}):
        return None
    return _SHORT_INTEGER | None if kinds == {_SHORT} else _READ_AS.get(_type_for(kinds), Raw)


def _kinds(column: list[Any]) -> set[str]:
    types = set(map(type, column))
    kinds = {_FRACTION if each is float else TYPE_NAMES[each] for each in types - {int, Decimal}}
    if int in types:
        integers = column if len(types) == 1 else [each for each in column if type(each) is int]
        bits = max(max(integers), ~min(integers)).bit_length()
        kinds.add(_SHORT if bits <= 53 else _LONG if bits <= 63 else _HUGE)
    if Decimal in types:
        kinds.add(_FRACTION if all(fits_a_float(each) for each in column if type(each) is Decimal) else _HUGE)
    return kinds


def _digits_by_name(shape: Shape, batch: Columns) -> dict[str, Digits]:
    columns = zip(shape.names[1:], shape.types[1:], shape.columns(batch[1]), strict=True)
    return {name: _digits(cells) for name, type, cells in columns if type == "decimal"}


def _digits(cells: list[Any]) -> Digits:
    numbers = [Decimal(each) for each in cells if each is not UNSET and each]
    whole, places = [it.adjusted() + 1 for it in numbers], [-int(it.as_tuple().exponent) for it in numbers]
    return Digits(max([0, *whole]), max([0, *places]))


def _type_for(kinds: set[str]) -> ColumnType:
    if not kinds:  # there is no record
        return "null"
    return next((type for type, held in _HOLDS.items() if kinds - {ABSENT, "null"} <= held), "json")


def _unused(name: str, fields: Iterable[_Field]) -> str:
    """Many readers ignore the case of a column's name."""
    taken = {field.strip().casefold() for field in fields if field}
    while name in taken:
        name = f"_{name}"
    return name


def _require_few(fields: int) -> None:
    if fields > _MOST_COLUMNS:
        raise InvalidInput(
            f"These records have over {_MOST_COLUMNS:,} different fields, which is too many for a table. "
            "Choose some with --fields, or fields=."
        )
