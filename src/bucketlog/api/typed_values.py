"""Undoes or refuses what a typed read has rounded. msgspec has no hook for a field that is a `float` or a time."""

import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import datetime, time, timedelta
from decimal import Decimal
from itertools import repeat
from typing import Any, Final

import msgspec

from bucketlog.protocol.numbers import ExactFloat, decode_stored, fits_a_float

_Path = tuple[str | None, ...]  # the names of the fields that lead to a value
_Place = tuple[_Path, object]  # with the float or the time that is there

_TIMES: Final = datetime, time, timedelta
_MAYBE_LONG: Final = re.compile(rb'\d(?:[\d.]{15}|[eE]-\d{3}|\.\d{7,}[-+"A-Za-z])')
_NUMBER: Final = re.compile(r"[-+.eE0-9]+")
_MAYBE_A_TIME: Final = re.compile(r"\d:\d\d:\d|^[-+]?[Pp][\dTt]")
_BELOW_MICROSECONDS: Final = re.compile(r"\.\d{6}0*[1-9]")


def unrounded(stored: bytes, typed: Any) -> Any:
    """`typed`, with an `ExactFloat` for each number that it rounded. Raises if a write-back would change a value."""
    if not _MAYBE_LONG.search(stored):
        return typed
    leaves = list(_leaves(decode_stored(stored), _as_number_if_any))
    if not (long := {rough: it for _, it in leaves if _is_long(it) and (rough := _rough(it)) is not None}):
        return typed
    sources: dict[_Place, set[Any]] = {}
    for path, it in leaves:
        if (rough := _rough(it)) in long:
            sources.setdefault((path, rough), set()).add(it)
    exact = {
        place: ExactFloat(repr(it))
        for place, (it, *rivals) in sources.items()
        if not rivals and not isinstance(it, str) and _is_long(it)
    }
    typed = _restored(typed, (), exact, set())
    for path, it in _leaves(typed):
        if type(it) in (float, *_TIMES) and it in long and any(map(_is_long, sources.get((path, it), [long[it]]))):
            raise msgspec.ValidationError(
                f"`{type(it).__name__}` would round {repr(long[it])[:40]}, "
                f"so read it as a `{'Decimal' if type(it) is float else 'str'}`"
            )
    return typed


def _as_number_if_any(key: str) -> object:
    with suppress(ValueError):
        return decode_stored(key) if _NUMBER.fullmatch(key) else key
    return key


def _is_long(stored: object) -> bool:
    if isinstance(stored, str):
        return bool(_BELOW_MICROSECONDS.search(stored))
    return isinstance(stored, ExactFloat) or (type(stored) is int and not fits_a_float(Decimal(stored)))


def _rough(stored: Any) -> object:
    """The float or the time that a typed read may make of it, or None."""
    if not isinstance(stored, str):
        return float(Decimal(stored))
    for type in _TIMES if _MAYBE_A_TIME.search(stored) else ():
        with suppress(msgspec.ValidationError):
            return msgspec.convert(stored, type)
    return None


def _restored(value: Any, path: _Path, exact: dict[_Place, ExactFloat], seen: set[int]) -> Any:
    """Objects are changed in place, since making one again would run its `__post_init__` twice."""
    if type(value) is float:
        return exact.get((path, value), value)
    if id(value) in seen:
        return value
    seen.add(id(value))
    old, new = list(_children(value)), []
    for name, child in old:
        new.append(_restored(child, (*path, name), exact, seen))
    if not (changed := [n for n, (_, child) in enumerate(old) if new[n] is not child]):
        return value
    if isinstance(value, tuple | set | frozenset):
        return getattr(value, "_make", type(value))(new)
    slots = list(value) if isinstance(value, dict) else range(len(old))
    for n in changed:
        if isinstance(value, dict | list):
            value[slots[n]] = new[n]
        elif isinstance(value, msgspec.Struct):
            msgspec.structs.force_setattr(value, value.__struct_fields__[n], new[n])
        else:
            object.__setattr__(value, str(old[n][0]), new[n])
    return value


def _leaves(value: object, read_key: Callable[[Any], object] = lambda key: key) -> Iterator[tuple[_Path, Any]]:
    """Its numbers, texts and times, with its dicts' keys."""
    left: list[tuple[_Path, object]] = [((), value)]
    seen = set()  # a `__post_init__` may link a child to its parent
    while left:
        path, value = left.pop()
        if isinstance(value, (int, float, str, *_TIMES)):
            yield path, value
        elif id(value) not in seen:
            seen.add(id(value))
            left += [((*path, name), child) for name, child in _children(value)]
            left += [(path, read_key(key)) for key in value] if isinstance(value, dict) else ()


def _children(value: Any) -> Iterable[tuple[str | None, object]]:
    if isinstance(value, dict):
        return [(str(msgspec.to_builtins(key, enc_hook=str)), item) for key, item in value.items()]
    if isinstance(value, list | tuple | set | frozenset):
        return [(None, item) for item in value]
    if isinstance(value, msgspec.Struct):
        stored_as = repeat(None) if value.__struct_config__.array_like else value.__struct_encode_fields__
        return zip(stored_as, msgspec.structs.astuple(value), strict=False)
    names = getattr(value, "__dataclass_fields__", None) or [it.name for it in getattr(value, "__attrs_attrs__", ())]
    return [(name, getattr(value, name, None)) for name in names]
