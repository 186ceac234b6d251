"""Undoes or refuses what a typed read has rounded. msgspec has no hook for a field that is a `float` or a time.

A long number lies between two floats, and the type has been given one. So a twin of the value is read, with the other.
A field that comes out as each of the two holds the number. One that the type's code rounds or bounds does not.
"""

import math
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

_TIMES: Final = datetime, time, timedelta
_MAYBE_LONG: Final = re.compile(rb'\d(?:[\d.]{15}|[eE]-\d{3}|\.\d{7,}[-+"A-Za-z])')
_NUMBER: Final = rb"-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][-+]?\d+)?"
_NUMBER_OR_TEXT: Final = re.compile(rb'(%b)|"(%b)"(?=\s*:)|"(?:[^"\\]++|\\.)*+"' % (_NUMBER, _NUMBER))
_NEAR: Final = {"rel_tol": 1e-12, "abs_tol": 1e-300}  # as a number is to its stand-in
_MAYBE_A_TIME: Final = re.compile(r"\d:\d\d:\d|^[-+]?[Pp][\dTt]")
_BELOW_MICROSECONDS: Final = re.compile(r"\.\d{6}0*[1-9]")


def unrounded(stored: bytes, decode: Callable[[bytes], Any]) -> Any:
    """The typed value, with an `ExactFloat` for each number that it rounded. Raises if a write-back would change it."""
    typed = decode(stored)
    if not _MAYBE_LONG.search(stored):
        return typed
    leaves = list(_leaves(typed))
    if times := [(path, it) for path, it in leaves if type(it) in _TIMES]:
        _require_whole_times(stored, times)
    floats = {it for _, it in leaves if type(it) is float}
    if not (floats and (alike := _numbers_rounded_to(floats, stored))):
        return typed
    stand_ins = dict(_stand_ins(alike, set(floats)))

    def with_stand_in(token: re.Match[bytes]) -> bytes:
        if (number := _number_in(token)) is None or (stand_in := stand_ins.get(_exact(number))) is None:
            return token[0]
        return (b"%r" if token[1] else b'"%r"') % (int(stand_in) if type(number) is int else stand_in)

    twin = decode(_NUMBER_OR_TEXT.sub(with_stand_in, stored))
    if any(len(numbers) > 1 for numbers in alike.values()) and not _is_nearly_same(typed, twin):
        twin = None  # numbers that were level may have been sorted in another order
    exact: dict[float, dict[float, float]] = {rough: {} for rough in alike}
    for number, stand_in in stand_ins.items():
        exact[float(number)][stand_in] = ExactFloat(number)
    return _restored(typed, twin, exact, set())


def _would_round(rough: object, stored: object) -> msgspec.ValidationError:
    return msgspec.ValidationError(
        f"`{type(rough).__name__}` would round {repr(stored)[:40]}, "
        f"so read it as a `{'Decimal' if type(rough) is float else 'str'}`"
    )


def _require_whole_times(stored: bytes, times: list[tuple[_Path, Any]]) -> None:
    texts = [(path, it) for path, it in _leaves(decode_stored(stored)) if isinstance(it, str)]
    if not (long := {_as_time(it): it for _, it in texts if _BELOW_MICROSECONDS.search(it)}):
        return
    sources: dict[tuple[_Path, object], list[str]] = {}
    for path, it in texts:
        sources.setdefault((path, _as_time(it)), []).append(it)
    for path, it in times:
        if it in long and any(map(_BELOW_MICROSECONDS.search, sources.get((path, it), [long[it]]))):
            raise _would_round(it, long[it])


def _as_time(text: str) -> object:
    for type in _TIMES if _MAYBE_A_TIME.search(text) else ():
        with suppress(msgspec.ValidationError):
            return msgspec.convert(text, type)
    return None


def _number_in(token: re.Match[bytes]) -> Any:
    """A dict's key may be read as one too."""
    with suppress(ValueError):
        return decode_stored(text) if (text := token[1] or token[2]) else None
    return None


def _exact(number: float) -> Decimal:
    return Decimal(repr(number))


def _numbers_rounded_to(floats: set[float], stored: bytes) -> dict[float, set[Decimal]]:
    """For each of the floats that a long number is rounded to, all the stored numbers that are."""
    alike: dict[float, set[Decimal]] = {}
    for number in map(_number_in, _NUMBER_OR_TEXT.finditer(stored)):
        if number is not None and (rough := float(exact := _exact(number))) in floats:
            alike.setdefault(rough, set()).add(exact)
    return {rough: numbers for rough, numbers in alike.items() if not all(map(fits_a_float, numbers))}


def _stand_ins(alike: dict[float, set[Decimal]], taken: set[float]) -> Iterator[tuple[Decimal, float]]:
    """For each long number, the next free float on its far side from the one that it is rounded to."""
    for rough, numbers in alike.items():
        last, middle = {math.inf: rough, -math.inf: rough}, _exact(rough)
        for number in _outwards(numbers, middle):
            side = math.inf if number > middle else -math.inf
            while last[side] in taken and math.isfinite(last[side]):
                last[side] = math.nextafter(last[side], side)
            if math.isinf(last[side]):
                raise _would_round(rough, ExactFloat(number))
            taken.add(last[side])
            yield number, last[side]


def _outwards(numbers: set[Decimal], middle: Decimal) -> list[Decimal]:
    """So that their stand-ins are in the same order as they are."""
    return sorted(it for it in numbers if it > middle) + sorted((it for it in numbers if it < middle), reverse=True)


def _is_nearly_same(typed: object, twin: object) -> bool:
    pairs = ((one, other) for (_, one), (_, other) in zip(_leaves(typed), _leaves(twin), strict=False) if one != other)
    return all(
        isinstance(one, int | float) and isinstance(other, int | float) and math.isclose(one, other, **_NEAR)
        for one, other in pairs
    )


def _restored(value: Any, twin: Any, exact: dict[float, dict[float, float]], seen: set[int]) -> Any:
    """`exact` is by a number's two floats. Objects are changed in place, so no `__post_init__` runs on them again."""
    if type(value) is float:
        if value not in exact or value == twin:
            return value
        if type(twin) is not float or twin not in exact[value]:
            raise _would_round(value, next(iter(exact[value].values())))
        return exact[value][twin]
    if id(value) in seen and not isinstance(value, tuple | set | frozenset):
        return value
    seen.add(id(value))
    old, twins = list(_children(value)), list(_children(twin))
    if [name for name, _ in old] != [name for name, _ in twins]:
        twins = [(None, None)] * len(old)
        for key in value if isinstance(value, dict) else ():
            _restored(key, None, exact, seen)
    new = [_restored(child, other, exact, seen) for (_, child), (_, other) in zip(old, twins, strict=True)]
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


def _leaves(value: object) -> Iterator[tuple[_Path, Any]]:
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
            left += [(path, key) for key in value] if isinstance(value, dict) else ()


def _in_order(leaf: object) -> Any:
    return leaf if type(leaf) is float else str(leaf)


def _children(value: Any) -> Iterable[tuple[str | None, object]]:
    if isinstance(value, dict):
        return [(str(msgspec.to_builtins(key, enc_hook=str)), item) for key, item in value.items()]
    if isinstance(value, set | frozenset):
        value = sorted(value, key=lambda item: [(type(it) is float, _in_order(it)) for _, it in _leaves(item)])
    if isinstance(value, list | tuple):
        return [(None, item) for item in value]
    if isinstance(value, msgspec.Struct):
        stored_as = repeat(None) if value.__struct_config__.array_like else value.__struct_encode_fields__
        return zip(stored_as, msgspec.structs.astuple(value), strict=False)
    names = getattr(value, "__dataclass_fields__", None) or [it.name for it in getattr(value, "__attrs_attrs__", ())]
    return [(name, getattr(value, name, None)) for name in names]
