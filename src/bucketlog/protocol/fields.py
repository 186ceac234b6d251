"""Reads chosen fields from stored values, a batch at a time, and builds no other."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from decimal import MAX_EMAX, MIN_EMIN, Context, Decimal
from functools import lru_cache
from itertools import repeat
from operator import attrgetter
from types import NoneType
from typing import Any, Final

import msgspec
from msgspec import UNSET, UnsetType

from bucketlog.errors import InvalidInput
from bucketlog.protocol.encoding import encoding_with
from bucketlog.protocol.records import MAX_NUMBER_BYTES
from bucketlog.protocol.values import encode_text

WHOLE_VALUE: Final = "."
ABSENT: Final = "absent"
# JSON's types, as messages name them. A field that a record lacks is read as `UNSET`.
TYPE_NAMES: Final[dict[type, str]] = {
    NoneType: "null",
    bool: "true or false",
    int: "a number",
    Decimal: "a number",
    str: "text",
    list: "a list",
    dict: "an object",
    UnsetType: ABSENT,
}
EXACT: Final = Context(prec=3 * MAX_NUMBER_BYTES, Emin=MIN_EMIN, Emax=MAX_EMAX, traps=[])

_NEEDS_ESCAPE: Final = re.compile(r'[\x00-\x1f"\\]')  # no struct's field can have such a name

_ONE, _TENTH = Decimal(1), Decimal("0.1")


def _fraction(text: str) -> Decimal:
    """It keeps every digit, and compares exactly with an `int`. Without a point, 1.5e1 would be written as one."""
    number = EXACT.create_decimal(text)
    return EXACT.quantize(number, _TENTH) if number.same_quantum(_ONE) else number


decode_decimally = msgspec.json.Decoder(float_hook=_fraction).decode
encode_decimally = encoding_with(msgspec.json.Encoder(decimal_format="number"))


def require_field(field: object) -> str:
    if not (name := encode_text(field, "field's name").decode()):
        raise InvalidInput("A field's name must not be empty.")
    return name


def require_fields(fields: object, what: str) -> tuple[str, ...]:
    if isinstance(fields, str | bytes) or not isinstance(fields, Iterable):
        raise InvalidInput(f'`{what}` must be a list of the names of fields, such as ["test", "ms"].')
    return tuple(dict.fromkeys(map(require_field, fields)))


def type_names(column: Iterable[object]) -> set[str]:
    return {TYPE_NAMES[each] for each in set(map(type, column))}


def read_columns(fields: Sequence[str], values: list[bytes]) -> list[list[Any]]:
    """What each value has in each field."""
    return _reader_of(tuple(fields)).columns(values)


def read_field(field: str, value: bytes) -> Any:
    """As `read_columns` does, with no reader to be made first."""
    document = decode_decimally(value)
    if field == WHOLE_VALUE:
        return document
    return _along(field, {name: field_of_each([document], name) for name in (field, field.partition(".")[0])})[0]


class _Reader:
    def __init__(self, fields: tuple[str, ...]) -> None:
        self._fields = fields
        names = {*fields, *(field.partition(".")[0] for field in fields)}
        self._attributes = {name: f"field_{number}" for number, name in enumerate(sorted(names))}
        self._decode_only_those = None
        if WHOLE_VALUE not in fields and not any(map(_NEEDS_ESCAPE.search, names)):
            renames = {attribute: name for name, attribute in self._attributes.items()}
            row = msgspec.defstruct("Row", [(each, Any, UNSET) for each in renames], rename=renames, gc=False)
            self._decode_only_those = msgspec.json.Decoder(list[row], float_hook=_fraction).decode  # type: ignore[valid-type]

    def columns(self, values: list[bytes]) -> list[list[Any]]:
        top = self._top_level(b"[%b]" % b",".join(values))
        return [
            top[field] if field == WHOLE_VALUE or "." not in field else _along(field, top) for field in self._fields
        ]

    def _top_level(self, array: bytes) -> dict[str, list[Any]]:
        if self._decode_only_those:
            with suppress(msgspec.ValidationError):  # some value is not an object
                rows = self._decode_only_those(array)
                return {name: list(map(attrgetter(attribute), rows)) for name, attribute in self._attributes.items()}
        documents = decode_decimally(array)
        return {name: field_of_each(documents, name) for name in self._attributes} | {WHOLE_VALUE: documents}


_reader_of = lru_cache(256)(_Reader)


def field_of_each(column: list[Any], name: str) -> list[Any]:
    with suppress(TypeError):  # some are not objects
        return list(map(dict.get, column, repeat(name), repeat(UNSET)))
    return [each.get(name, UNSET) if type(each) is dict else UNSET for each in column]


def _along(path: str, top: dict[str, list[Any]]) -> list[Any]:
    """A field of that very name comes first, as when it was a column of a CSV file."""
    first, *steps = path.split(".")
    column = top[first]
    for step in steps:
        column = field_of_each(column, step)
    return [nested if own is UNSET else own for own, nested in zip(top[path], column, strict=True)]
