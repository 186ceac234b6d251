"""Users' JSON to and from Python, with no digit or field lost on the way.

Each function takes the libraries' fast path, checks that it lost nothing, and only otherwise takes a careful one.
"""

import json
import re
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from decimal import Decimal
from typing import Any

import msgspec

from bucketlog.protocol.class_defaults import with_every_field
from bucketlog.protocol.encoding import encoding_with
from bucketlog.protocol.numbers import ExactFloat, decode_exactly, decode_stored, read_fraction

_ESCAPED_COLON = re.compile(rb"\\u003[aA]")
_MAX_RECODED_BYTES = 8 << 20

_to_json = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode
_decode_roughly = msgspec.json.Decoder().decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class RepeatedField(ValueError):
    def __init__(self, name: str) -> None:
        super().__init__(f"an object has the field {name[:80]!r} twice")
        self.name = name


def _spell(number: object) -> msgspec.Raw:
    if not isinstance(number, ExactFloat):
        raise TypeError(f"{type(number).__name__} has no form in JSON")
    return msgspec.Raw(repr(number))


# For what has been decoded, and structs that hold it.
encode_decoded = encoding_with(msgspec.json.Encoder(enc_hook=_spell))


def decode_value(stored: bytes) -> Any:
    value = _decode_roughly(stored)
    if encode_decoded(value) == stored:  # far cheaper than looking at each number
        return value
    return decode_stored(stored)


def decode_input(text: bytes) -> Any:
    """Raises `ValueError` unless every reader could decode it whole."""
    value = decode_exactly(text)
    _require_every_field(text, value)
    return value


def check_input(text: bytes) -> None:
    """Like `decode_input`, but quicker, for text that is stored as it is."""
    _require_every_field(text, _decode_roughly(text))


def encode_input(value: object) -> bytes:
    """Compact. Raises `TypeError` or `ValueError` for what JSON cannot say."""
    value = as_builtins(value)
    try:
        if _decode_roughly(encoded := _to_json(value).encode()) == value:
            return encoded
    except (TypeError, msgspec.ValidationError):
        pass
    return _written_out(value).encode()


def as_builtins(value: object) -> object:
    """Only a dataclass or struct changes. A date or a set in one has msgspec's form, which its field's type undoes."""
    if isinstance(value, msgspec.Struct) or hasattr(value, "__dataclass_fields__"):
        plain = msgspec.to_builtins(value := with_every_field(value), builtin_types=[Decimal], enc_hook=_as_decimal)
        with suppress(TypeError):  # from a key that only `_written_out` can spell
            if len(text := encode_decoded(value)) != len(encode_decoded(plain)):  # two keys may have become one
                _require_distinct_fields(text)
        return plain
    return value


def merge_patch(target: bytes, patch: bytes) -> bytes:
    """RFC 7386. Fields that the patch leaves alone keep their bytes, and so every digit."""
    if not patch.startswith(b"{"):
        return patch
    fields = _decode_fields(target) if target.lstrip().startswith(b"{") else {}
    for name, change in _decode_fields(patch).items():
        if (text := bytes(change)) == b"null":
            fields.pop(name, None)
        else:
            fields[name] = msgspec.Raw(merge_patch(bytes(fields.get(name, b"null")), text))
    return encode_decoded(fields)


def _written_out(value: object) -> str:
    if isinstance(value, dict):
        names = [name if isinstance(name, str) else _name_of(name) for name in value]
        _require_distinct(names)
        fields = map("{}:{}".format, map(_to_json, names), map(_written_out, value.values()))
        return "{" + ",".join(fields) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(_written_out, value)) + "]"
    if isinstance(value, Decimal | ExactFloat):
        if not (value if isinstance(value, Decimal) else value.decimal).is_finite():
            raise ValueError("JSON has no NaN or Infinity")
        if not (text := str(value)).lstrip("-").isdigit():
            read_fraction(text)
        return text
    return _to_json(value) if (plain := as_builtins(value)) is value else _written_out(plain)


def _as_decimal(number: object) -> Decimal:
    return Decimal(bytes(_spell(number)).decode())


def _name_of(key: object) -> str:
    if not isinstance(key, int | float | None):
        raise TypeError(f"keys must be str, int, float, bool or None, not {type(key).__name__}")
    return _written_out(key)


def _require_every_field(text: bytes, decoded: object) -> None:
    """A parser keeps the last of a repeated field. Each field has a colon, so a lost one shows in their count."""
    can_count = len(text) <= _MAX_RECODED_BYTES and not (b"\\" in text and _ESCAPED_COLON.search(text))
    if not can_count or encode_decoded(decoded).count(b":") != text.count(b":"):
        _require_distinct_fields(text)


def _require_distinct_fields(text: bytes) -> None:
    json.loads(text, object_pairs_hook=lambda fields: _require_distinct(name for name, _ in fields), parse_int=str)


def _require_distinct(names: Iterable[str]) -> None:
    for name, times in Counter(names).items():
        if times > 1:
            raise RepeatedField(name)
