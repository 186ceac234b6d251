"""The conditions of a filter, as Python and the shell give them, and what each one means."""

import operator
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import repeat
from typing import Any, Final

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text, encode_value
from bucketlog.protocol.json_text import decode_input
from bucketlog.questions.fields import TYPE_NAMES, decode_decimally, require_field, type_names

_COMPARISONS: Final[dict[str, Callable[[Any, Any], bool]]] = {
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_CONTAINERS: Final = {TYPE_NAMES[list], TYPE_NAMES[dict]}
# An operator that is likely a slip, as in `ms=>5`, is taken whole so that it is refused.
_IN_SHELL: Final = re.compile(r"(?s)([^=!<>]+?)(?:\s+(in)\s*(?=\[)|\s*(=(?=[<>][^\s0-9.=-])|[=!<>]+)\s*)(.*)")


class Condition:
    """It holds only for a field of the same JSON type as its value."""

    def __init__(self, field: object, operator: object, value: object) -> None:
        self.field = require_field(field)
        if operator not in (*_COMPARISONS, "in"):
            raise InvalidInput(f"There is no operator {operator!r}. Choose {', '.join(_COMPARISONS)} or in.")
        self.operator = encode_text(operator, "operator").decode()  # `str` of an enum's member is its name
        if operator != "in":
            value = [value]
        elif isinstance(value, str | bytes | Mapping) or not isinstance(value, Iterable):
            raise InvalidInput(f'`in` needs a list of values for {field!r}, such as ["a", "b"].')
        self.values: list[Any] = decode_decimally(encode_value(list(value), self.field))
        self.types = type_names(self.values)
        if self.operator[0] in "<>" and (unordered := self.types & {*_CONTAINERS, "null"}):
            raise InvalidInput(f"{operator} cannot compare {field!r} with {unordered.pop()}. Give a number or text.")
        self._among = set(map(hashable, self.values))

    def test(self, column: list[Any], types: set[str]) -> Iterable[bool]:
        """Whether it holds for each of a field's values, which are of these types."""
        if len(types) == 1 and types == self.types and not types & _CONTAINERS:  # which needs no Python step
            if self.operator == "in":
                return map(self._among.__contains__, zip(repeat(*types), column))
            return map(_COMPARISONS[self.operator], column, repeat(self.values[0]))
        return map(self._holds_for, column)

    def _holds_for(self, found: Any) -> bool:
        if TYPE_NAMES[type(found)] not in self.types:
            return False
        if self.operator[0] in "<>":
            return _COMPARISONS[self.operator](found, self.values[0])
        return (hashable(found) in self._among) != (self.operator == "!=")


def hashable(value: Any) -> tuple[str, Any]:
    """Equal for equal JSON values, and any two can be sorted. Python alone would take `true` for 1."""
    name = TYPE_NAMES[type(value)]
    if type(value) is dict:
        return name, tuple(sorted(zip(value, map(hashable, value.values()), strict=True)))
    return name, tuple(map(hashable, value)) if type(value) is list else value


def require_conditions(where: object) -> list[Condition]:
    if isinstance(where, Iterable) and not isinstance(where, str | bytes | Mapping):
        given = list(where)
        if all(isinstance(each, Condition) for each in given):
            return given
        if all(isinstance(each, list | tuple) and len(each) == 3 for each in given):
            return [Condition(*each) for each in given]
    raise InvalidInput('`where` must be a list of conditions, such as [("owner", "==", "ann"), ("ms", ">", 100)].')


def parse_condition(text: str) -> Sequence[Any]:
    """The shell's form. The value is JSON if it parses as JSON, and otherwise text."""
    if not (found := _IN_SHELL.fullmatch(text.lstrip())):
        raise InvalidInput(f"""A condition is like owner=ann, 'ms>=100' or 'owner in ["ann","bob"]', not {text!r}.""")
    field, sign, value = found[1], found[2] or found[3], found[4]
    try:
        value = decode_input(value.encode())
    except (ValueError, RecursionError):
        value = str(value)
    Condition(*(parsed := (field, "==" if sign == "=" else sign, value)))
    return parsed
