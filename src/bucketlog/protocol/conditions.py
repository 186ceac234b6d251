"""What a condition on a field means, both to a scan's filter and to a commit's judge."""

import operator
from collections.abc import Callable, Iterable, Mapping
from decimal import Decimal
from functools import cached_property
from itertools import repeat
from typing import Any, Final

from msgspec import UNSET

from bucketlog.errors import InvalidInput
from bucketlog.protocol.fields import (
    EXACT,
    TYPE_NAMES,
    decode_decimally,
    encode_decimally,
    read_field,
    require_field,
    type_names,
)
from bucketlog.protocol.values import encode_text, encode_value

EXISTS: Final = b""  # in a request, in place of a condition: the key has a record

_COMPARISONS: Final[dict[str, Callable[[Any, Any], bool]]] = {
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_CONTAINERS: Final = {TYPE_NAMES[list], TYPE_NAMES[dict]}
_OPERATORS: Final = *_COMPARISONS, "in", "has", "~", "missing"


class Condition:
    """It holds only for a field of one of its `types`. Those of a comparison are its value's."""

    def __init__(self, field: object, operator: object, value: object = True) -> None:
        self.field = require_field(field)
        if operator not in _OPERATORS:
            raise InvalidInput(f"There is no operator {operator!r}. Choose one of {', '.join(_OPERATORS)}.")
        self.operator = encode_text(operator, "operator").decode()  # `str` of an enum's member is its name
        if operator != "in":
            value = [value]
        elif isinstance(value, str | bytes | Mapping) or not isinstance(value, Iterable):
            raise InvalidInput(f'`in` needs a list of values for {field!r}, such as ["a", "b"].')
        self.values: list[Any] = decode_decimally(encode_value(list(value), self.field))
        self.types = type_names(self.values)
        if self.operator[0] in "<>" and (unordered := self.types & {*_CONTAINERS, "null"}):
            raise InvalidInput(f"{operator} cannot compare {field!r} with {unordered.pop()}. Give a number or text.")
        if operator == "~" and self.types != {"text"}:
            raise InvalidInput(f"~ looks for text in {field!r}, and not for {self.types.pop()}.")
        if operator == "missing":
            if self.values[0] is not True:
                raise InvalidInput(f'`missing` takes no value: give ({field!r}, "missing").')
            self.values, self.types = [None, UNSET], type_names([None, UNSET])
        elif operator == "has":
            self.types = {TYPE_NAMES[list]}
        self._among = set(labels_of(self.values))
        self._folded = self.values[0].casefold() if operator == "~" else ""

    def encode(self) -> bytes:
        operands = [] if self.operator == "missing" else [self.values] if self.operator == "in" else self.values
        return encode_decimally([self.field, self.operator, *operands])

    def test(self, column: list[Any], types: set[str]) -> Iterable[bool]:
        """Whether it holds for each of a field's values, which are of these types."""
        if len(types) == 1 and types == self.types and not types & _CONTAINERS:  # which needs no Python step
            if self.operator == "in":
                return map(self._typed_values.__contains__, zip(repeat(*types), column))
            if self.operator == "~":
                return map(str.__contains__, map(str.casefold, column), repeat(self._folded))
            return map(_COMPARISONS[self.operator], column, repeat(self.values[0]))
        return map(self.holds_for, column)

    @cached_property
    def _typed_values(self) -> set[tuple[str, Any]]:
        return set(map(hashable, self.values))

    def holds_for(self, found: Any) -> bool:
        if TYPE_NAMES[type(found)] not in self.types:
            return False
        if self.operator[0] in "<>":
            return _COMPARISONS[self.operator](found, self.values[0])
        if self.operator == "has":
            return not self._among.isdisjoint(labels_of(found))
        if self.operator == "~":
            return self._folded in found.casefold()
        return self._among.isdisjoint(labels_of([found])) == (self.operator == "!=")


def holds(condition: bytes, value: bytes | None) -> bool:
    """A request's condition, for a record's value. An absent record lacks every field. Raises `ValueError`."""
    if condition == EXISTS:
        return value is not None
    (parsed,) = require_conditions([decode_decimally(condition)])
    return parsed.holds_for(UNSET if value is None else read_field(parsed.field, value))


def hashable(value: Any) -> tuple[str, Any]:
    """Equal for equal JSON values, and any two can be sorted. Python alone would take `true` for 1."""
    name = TYPE_NAMES[type(value)]
    if type(value) is dict:
        return name, tuple(sorted(zip(value, map(hashable, value.values()), strict=True)))
    return name, tuple(map(hashable, value)) if type(value) is list else value


def labels_of(members: list[Any]) -> list[Any]:
    """Equal for equal JSON values. They are hashed as text, since numbers can be made to collide by the thousand."""
    if {str}.issuperset(map(type, members)):
        return members
    return [it if type(it) is str else (_spelling(it),) for it in members]


def _spelling(value: Any) -> str:
    if (kind := type(value)) is dict:
        return "{" + ",".join(f"{name!r}:{_spelling(value[name])}" for name in sorted(value)) + "}"
    if kind is list:
        return "[" + ",".join(map(_spelling, value)) + "]"
    return str(EXACT.normalize(value or 0)) if kind is int or kind is Decimal else repr(value)


def require_conditions(where: object) -> list[Condition]:
    if isinstance(where, Iterable) and not isinstance(where, str | bytes | Mapping):
        given = list(where)
        if all(isinstance(each, Condition) for each in given):
            return given
        if all(isinstance(it, list | tuple) and (len(it) == 3 or list(it[1:]) == ["missing"]) for it in given):
            return [Condition(*each) for each in given]
    raise InvalidInput('`where` must be a list of conditions, such as [("owner", "==", "ann"), ("ms", ">", 100)].')
