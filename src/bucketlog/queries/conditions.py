"""A condition as the shell gives it."""

import re
from collections.abc import Sequence
from typing import Any, Final

from bucketlog.errors import InvalidInput
from bucketlog.protocol.conditions import Condition
from bucketlog.protocol.json_text import decode_input

_FIELD: Final = r'(?s)("(?:[^"\\]|\\.)*"|[^=!<>]+?)'
_WORD: Final = r"\s+(in(?=\s*\[)|has(?=\s+[^\s=!<>])|missing(?=\s*\Z)|~)"
# An operator that is likely a slip, as in `ms=>5`, is taken whole so that it is refused.
_SIGN: Final = r"\s*(=(?=[<>][^\s0-9.=-])|~?[=!<>]+~(?=\s)|[=!<>]+|~(?![^=!<>]*[=!<>]))"
_IN_SHELL: Final = re.compile(rf"{_FIELD}(?:{_WORD}|{_SIGN})\s*(.*)")


def parse_condition(text: str) -> Sequence[Any]:
    """The first operator counts. The value is JSON if it parses as JSON, and otherwise text."""
    if not (found := _IN_SHELL.fullmatch(text.lstrip())):
        raise InvalidInput(
            """A condition is like owner=ann, 'ms>=100', 'owner in ["ann","bob"]', 'labels has bug', 'title ~ lock' """
            f"or 'owner missing', not {text!r}."
        )
    field, sign = _as_text(found[1]), found[2] or found[3]
    if sign == "missing" and field == found[1] and len(field.split()) > 1:  # a slip would hold for every record
        raise InvalidInput(
            f"A condition is like 'owner missing', not {text!r}. Put a field's name in double quotes if it has spaces."
        )
    value = _as_text(found[4]) if sign == "~" else json_or_text(found[4])
    Condition(*(parsed := (field, sign) if sign == "missing" else (field, "==" if sign == "=" else sign, value)))
    return parsed


def json_or_text(word: str) -> Any:
    try:
        return decode_input(word.encode())
    except (ValueError, RecursionError):
        return word


def _as_text(word: str) -> str:
    return text if isinstance(text := json_or_text(word), str) else word
