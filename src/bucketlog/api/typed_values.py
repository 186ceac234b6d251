"""Decodes a value as a caller's type, and loses no digit of it.

A long number lies between two floats, and a `float` field gets one of them. So a twin of the value is decoded, with the
other. What comes out as each of the two is the number. If anything else differs, rounding has misled the type's code.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec

from bucketlog.api.rounded_fields import MAYBE_LONG, RoundedFields, would_round
from bucketlog.protocol.numbers import ExactFloat

_Parts = list[tuple[Any, Any]]  # each with its key, place or name


def unrounded(stored: bytes, decoder: msgspec.json.Decoder[Any]) -> Any:
    """With an `ExactFloat` for each number that a `float` field would round."""
    typed = decoder.decode(stored)
    if not (MAYBE_LONG.search(stored) and (rounded := RoundedFields(stored, decoder.type)).numbers):
        return typed
    stand_ins = dict(_stand_ins(rounded.numbers, taken=set(_floats_in(typed))))
    twin = decoder.decode(rounded.replaced(stand_ins))
    numbers = {(float(number), stand_in): number for number, stand_in in stand_ins.items()}
    return _Restorer(numbers).restored(typed, twin, again=decoder.decode(stored))


def _stand_ins(numbers: Iterable[ExactFloat], taken: set[float]) -> Iterator[tuple[ExactFloat, float]]:
    """For each number, the next free float on its far side from the one that it is rounded to."""
    ascending = sorted(set(numbers))
    above, below = [it for it in ascending if it > float(it)], [it for it in ascending[::-1] if it < float(it)]
    taken.update(map(float, ascending))
    for side, outwards, further in (math.inf, above, max), (-math.inf, below, min):
        stand_in = -side
        for number in outwards:
            stand_in = further(stand_in, float(number))
            while stand_in in taken:
                stand_in = math.nextafter(stand_in, side)
                if math.isinf(stand_in):
                    raise would_round("float", number)
            taken.add(stand_in)
            yield number, stand_in


class _Restorer:
    def __init__(self, numbers: dict[tuple[float, float], ExactFloat]) -> None:
        self._numbers = numbers  # by their two floats
        self._seen: set[int] = set()  # a `__post_init__` may link a child to its parent

    def restored(self, value: Any, twin: Any, again: Any) -> Any:
        """`again` is from the same bytes as `value`. What differs there, such as a new id, owes nothing to rounding."""
        if type(value) is type(twin) is float and (value, twin) in self._numbers:
            return self._numbers[value, twin]
        if (parts := _parts_of(value)) is None:
            self._require_same(repr, value, twin, again)
            return value
        if not isinstance(value, tuple | set | frozenset):
            if id(value) in self._seen:
                return value
            self._seen.add(id(value))
        twins, agains = _parts_of(twin) or [], _parts_of(again) or []
        self._require_same(_outline, (value, parts), (twin, twins), (again, agains))
        if not len(parts) == len(twins) == len(agains):
            raise self._refusal()
        news = [self.restored(*(part for _, part in each)) for each in zip(parts, twins, agains, strict=True)]
        if not (changes := [(at, new) for (at, old), new in zip(parts, news, strict=True) if new is not old]):
            return value
        if isinstance(value, tuple | set | frozenset):
            return getattr(value, "_make", type(value))(news)
        for at, new in changes:
            _set_in_place(value, at, new)
        return value

    def _require_same(self, look: Callable[[Any], object], value: object, twin: object, again: object) -> None:
        if look(twin) != look(value) == look(again):
            raise self._refusal()

    def _refusal(self) -> msgspec.ValidationError:
        return would_round("float", next(iter(self._numbers.values())))


def _outline(whole: tuple[object, _Parts]) -> object:
    return type(whole[0]), [at for at, _ in whole[1]]


def _set_in_place(value: Any, at: Any, part: object) -> None:
    """So that no `__post_init__` runs on it again."""
    if isinstance(value, dict | list):
        value[at] = part
    elif isinstance(value, msgspec.Struct) and at in value.__struct_fields__:
        msgspec.structs.force_setattr(value, at, part)
    elif at in getattr(value, "__dict__", ()):
        vars(value)[at] = part
    else:
        object.__setattr__(value, at, part)


def _parts_of(value: Any) -> _Parts | None:
    if isinstance(value, int | float | str | type):
        return None
    if isinstance(value, dict):
        return list(value.items())
    if isinstance(value, set | frozenset):
        value = sorted(value, key=_in_order)
    if isinstance(value, list | tuple):
        return list(enumerate(value))
    names = getattr(value, "__struct_fields__", getattr(value, "__dataclass_fields__", None))
    if hasattr(value, "__attrs_attrs__"):
        names = [field.name for field in value.__attrs_attrs__]
    if names is None:
        return None
    return list(({name: getattr(value, name, None) for name in names} | getattr(value, "__dict__", {})).items())


def _leaves(value: object) -> Iterator[object]:
    left, seen = [value], set()
    while left:
        if (parts := _parts_of(value := left.pop())) is None:
            yield value
        elif id(value) not in seen:
            seen.add(id(value))
            left += [part for _, part in parts]


def _floats_in(value: object) -> Iterator[float]:
    return (leaf for leaf in _leaves(value) if type(leaf) is float)


def _in_order(member: object) -> Any:
    """Floats count last, so that a member and its twin have the same place."""
    return [repr(leaf) for leaf in _leaves(member) if type(leaf) is not float], list(_floats_in(member))
