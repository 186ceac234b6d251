"""Users' text and values: their limits, and their form in the log."""

from typing import Final

import msgspec

from bucketlog.errors import InvalidInput
from bucketlog.protocol.json_text import as_builtins, decode_value, encode_input
from bucketlog.protocol.records import MAX_NUMBER_BYTES, MAX_VALUE_BYTES

MAX_KEY_BYTES: Final = 4096
MAX_NESTING: Final = 200


def encode_text(text: object, what: str, max_bytes: int = MAX_KEY_BYTES) -> bytes:
    if not isinstance(text, str):
        raise InvalidInput(f"A {what} must be text, not {type(text).__name__}.")
    try:
        encoded = text.encode()
    except UnicodeEncodeError:
        raise InvalidInput(f"The {what} {text[:80]!r} is not valid Unicode text.") from None
    if len(encoded) > max_bytes:
        raise InvalidInput(f"The {what} {text[:40]!r}... has {len(encoded):,} bytes; the limit is {max_bytes:,}.")
    return encoded


def encode_value(value: object, of: str) -> bytes:
    """Compact JSON. `of` names the value in messages."""
    try:
        encoded = encode_input(value)
    except RecursionError:
        raise too_deep(f"The value of {of!r}") from None
    except (TypeError, ValueError) as error:
        raise InvalidInput(f"The value of {of!r} is not a JSON document: {error}.") from None
    return require_value_limits(value, encoded, of)


def require_value_limits(value: object, encoded: bytes, of: str) -> bytes:
    if len(encoded) > MAX_VALUE_BYTES:
        raise InvalidInput(f"The value of {of!r} has {len(encoded):,} bytes; the limit is {MAX_VALUE_BYTES:,}.")
    if len(encoded) > 2 * MAX_NESTING and _is_too_deep(value, encoded):
        raise too_deep(f"The value of {of!r}")
    if len(encoded) > MAX_NUMBER_BYTES:
        try:
            decode_value(encoded)
        except msgspec.ValidationError:
            raise InvalidInput(f"The value of {of!r} has a number of over {MAX_NUMBER_BYTES:,} characters.") from None
    return encoded


def _is_too_deep(value: object, encoded: bytes) -> bool:
    if encoded.count(b"[") + encoded.count(b"{") <= MAX_NESTING:
        return False
    level = [value]
    for _ in range(MAX_NESTING + 1):
        containers = [item for item in map(as_builtins, level) if isinstance(item, dict | list | tuple)]
        if not containers:
            return False
        level = [child for item in containers for child in (item.values() if isinstance(item, dict) else item)]
    return True


def too_deep(what: str) -> InvalidInput:
    return InvalidInput(f"{what} is nested more than {MAX_NESTING} levels deep, which is the limit.")
