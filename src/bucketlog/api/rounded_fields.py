"""Finds what a type would round in a stored value. msgspec has no hook for a field that is a `float` or a time."""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache
from itertools import chain, repeat
from typing import Any, Final

import msgspec
from msgspec import Raw, inspect

from bucketlog.protocol.numbers import ExactFloat, decode_stored, fits_a_float

_BELOW_MICROSECONDS: Final = re.compile(r"\.\d{6}0*[1-9]")
MAYBE_LONG: Final = re.compile(rb'\d(?:[\d.]{15}|[eE]-\d{3}|\.\d{7,}[-+"A-Za-z])')
_TIMES: Final = {inspect.DateTimeType: "datetime", inspect.TimeType: "time", inspect.TimeDeltaType: "timedelta"}
_UNTYPED: Final = inspect.AnyType()

_decode_fields = msgspec.json.Decoder(dict[str, Raw]).decode
_decode_items = msgspec.json.Decoder(list[Raw]).decode
_layout_of = lru_cache(maxsize=256)(inspect.type_info)


def would_round(type_name: str, stored: object) -> msgspec.ValidationError:
    remedy = "Decimal" if type_name == "float" else "str"
    return msgspec.ValidationError(f"`{type_name}` would round {repr(stored)[:40]}, so read it as a `{remedy}`")


class RoundedFields:
    """Of a value that fits the type. Raises if the type would round a time or a dict's key."""

    def __init__(self, stored: bytes, type: Any) -> None:
        self.numbers: list[ExactFloat] = []  # those that `float` fields would round
        self._document = self._opened(Raw(stored.strip()), _layout_of(type))

    def replaced(self, floats: dict[ExactFloat, float]) -> bytes:
        """The value with a float in place of each of `numbers`."""
        return msgspec.json.encode(self._document, enc_hook=floats.__getitem__)

    def _opened(self, raw: Raw, layout: inspect.Type) -> object:
        """Decoded only as far as it takes to reach those numbers."""
        if layout is _UNTYPED or not MAYBE_LONG.search(text := bytes(raw)):
            return raw
        choices = _choices(layout)
        if text.startswith(b"{"):
            fields = _decode_fields(text)
            layouts = _of_fields(fields, choices)
            return {name: self._opened(field, layouts.get(name, _UNTYPED)) for name, field in fields.items()}
        if text.startswith(b"["):
            items = _decode_items(text)
            return list(map(self._opened, items, chain(_of_items(items, choices), repeat(_UNTYPED))))
        if text.startswith(b'"'):
            _require_whole_time(decode_stored(text), choices)
        elif (number := _rounded_number(text, choices)) is not None:
            self.numbers.append(number)
            return number
        return raw


def _choices(layout: inspect.Type) -> list[Any]:
    """msgspec allows a union only if the JSON's own type, or a struct's tag, picks one of them."""
    if isinstance(layout, inspect.Metadata):
        return _choices(layout.type)
    return [*chain.from_iterable(map(_choices, layout.types))] if isinstance(layout, inspect.UnionType) else [layout]


def _of_fields(fields: dict[str, Raw], choices: list[Any]) -> dict[str, inspect.Type]:
    for choice in choices:
        if hasattr(choice, "key_type"):
            keys = _choices(choice.key_type)
            for key in fields:
                _require_whole_key(key, keys)
            return dict.fromkeys(fields, choice.value_type)
        if hasattr(choice, "fields") and not _is_array(choice):
            tag = fields.get(getattr(choice, "tag_field", None) or "")
            if tag is None or _fits_tag(choice, tag):
                return {field.encode_name: field.type for field in choice.fields}
    return {}


def _of_items(items: list[Raw], choices: list[Any]) -> Iterable[inspect.Type]:
    for choice in choices:
        if isinstance(choice, inspect.CollectionType):
            return repeat(choice.item_type)
        if isinstance(choice, inspect.TupleType):
            return choice.item_types
        if _is_array(choice) and _fits_tag(choice, items[0]):
            return [_UNTYPED] * (_tag_of(choice) is not None) + [field.type for field in choice.fields]
    return ()


def _is_array(choice: object) -> bool:
    return isinstance(choice, inspect.NamedTupleType) or getattr(choice, "array_like", False)


def _tag_of(choice: object) -> object:
    return getattr(choice, "tag", None)


def _fits_tag(choice: object, stored: Raw) -> bool:
    return _tag_of(choice) is None or _tag_of(choice) == decode_stored(stored)


def _rounded_number(text: bytes, choices: list[Any]) -> ExactFloat | None:
    kinds = set(map(type, choices))
    if inspect.FloatType not in kinds:
        return None
    if type(number := decode_stored(text)) is int and inspect.IntType not in kinds:
        return None if fits_a_float(Decimal(number)) else ExactFloat(number)
    return number if isinstance(number, ExactFloat) else None


def _require_whole_key(key: str, choices: list[Any]) -> None:
    _require_whole_time(key, choices)
    if key.lstrip("-")[:1].isdigit() and inspect.StrType not in map(type, choices):
        try:
            number = _rounded_number(key.encode(), choices)
        except msgspec.DecodeError:  # it is of another type in the union, such as a date
            return
        if number is not None:
            raise would_round("float", number)


def _require_whole_time(text: str, choices: list[Any]) -> None:
    for choice in choices:
        if type(choice) in _TIMES and _BELOW_MICROSECONDS.search(text):
            raise would_round(_TIMES[type(choice)], text)
