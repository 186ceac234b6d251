"""Finds a number that a typed read has rounded. msgspec has no hook for a field whose type is `float`."""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal
from typing import Any, Final

import msgspec

from bucketlog.protocol.numbers import ExactFloat, decode_stored, fits_a_float

_Path = tuple[object, ...]  # the names of the fields that lead to a value

_MAYBE_LONG: Final = re.compile(rb"\d(?:[\d.]{15}|[eE]-\d{3})")


def rounded_number(stored: bytes, typed: object) -> float | None:
    """One of the stored numbers, if `typed` holds a float in its place that would be written back as another."""
    if not _MAYBE_LONG.search(stored):
        return None
    numbers = list(_numbers_in(decode_stored(stored)))
    plain = {(path, it) for path, it in numbers if type(it) is float}
    long = {(path, float(Decimal(it))): it for path, it in numbers if _is_long(it)}
    by_float = {rounded: number for (_, rounded), number in long.items()}
    for path, it in _numbers_in(typed) if long else ():
        if type(it) is float and it in by_float and ((path, it) in long or (path, it) not in plain):
            return by_float[it]
    return None


def _is_long(number: float) -> bool:
    return isinstance(number, ExactFloat) or (type(number) is int and not fits_a_float(Decimal(number)))


def _numbers_in(value: object) -> Iterator[tuple[_Path, float]]:
    left: list[tuple[_Path, object]] = [((), value)]
    seen = set()  # a `__post_init__` may link a child to its parent
    while left:
        path, value = left.pop()
        if isinstance(value, int | float):
            yield path, value
        elif not isinstance(value, str) and id(value) not in seen:
            seen.add(id(value))
            left += [((*path, name), child) for name, child in _children(value)]


def _children(value: Any) -> Iterable[tuple[object, object]]:
    if isinstance(value, dict):
        return value.items()
    if isinstance(value, list | tuple | set | frozenset):
        return [(None, item) for item in value]
    if isinstance(value, msgspec.Struct):
        return zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)
    names = getattr(value, "__dataclass_fields__", None) or [it.name for it in getattr(value, "__attrs_attrs__", ())]
    return [(name, getattr(value, name, None)) for name in names]
