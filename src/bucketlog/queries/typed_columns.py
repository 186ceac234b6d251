"""Reads a batch whose fields and types are known. The decoder then checks them, far sooner than Python could."""

import re
from collections.abc import Container, Mapping
from contextlib import suppress
from functools import lru_cache
from operator import attrgetter
from typing import Any, Final

from msgspec import UNSET, Raw, ValidationError, defstruct, json

from bucketlog.protocol.fields import decode_decimally, encode_decimally

_EXPONENT: Final = re.compile(rb"e-?[0-9]+[,\]}]")
_LINE_END: Final = Raw(b"\n")
_SAMPLE_CELLS: Final = 32  # spares most wasted tries, as with prices that are written like 1.50


def typed_columns(types: Mapping[Any, Any], values: list[bytes], wanted: Container[Any]) -> dict[Any, list[Any]] | None:
    """With `UNSET` where a record lacks the field. None if a value has another field or type, or is no object."""
    with suppress(ValidationError):
        if decoder := _decoder_of(tuple(types.items())):
            rows = decoder.decode(b"[%b]" % b",".join(values))
            return {it: list(map(attrgetter(f"field_{at}"), rows)) for at, it in enumerate(types) if it in wanted}
    return None


@lru_cache(16)
def _decoder_of(types: tuple[tuple[Any, Any], ...]) -> json.Decoder[Any] | None:
    names = {f"field_{number}": field for number, (field, _) in enumerate(types)}
    if None in names.values():
        return None
    fields = [(name, type, UNSET) for name, (_, type) in zip(names, types, strict=True)]
    try:
        row = defstruct("Row", fields, rename=names, forbid_unknown_fields=True, gc=False)
    except ValueError:  # a name needs escapes
        return None
    return json.Decoder(list[row])  # type: ignore[valid-type]


def present(column: list[Any]) -> list[Raw]:
    return [each for each in column if each is not UNSET]


def are_plain_numbers(cells: list[Raw]) -> bool:
    """Whether each is null, or a number that is written just as its decimal would be."""
    text = b"%b," % b",".join(cells)
    return not (text.translate(None, b"0123456789.-,nul") or b"0.000000" in text or b"-0," in text)


def encode_each(cells: list[Any]) -> list[bytes]:
    """In one call. No JSON that it writes has a line's end of its own."""
    spaced = [_LINE_END] * (2 * len(cells))
    spaced[::2] = cells
    return (encode_decimally(spaced)[1:-1] + b",").split(b",\n,")[:-1]


def decoded(column: list[Any], may_have_floats: bool) -> list[Any]:
    """Of a column that was read as `Raw`."""
    cells = present(column)
    array, sample = (b"[%b]" % b",".join(some) for some in (cells, cells[:_SAMPLE_CELLS]))
    found = (may_have_floats and _with_floats(sample) and _with_floats(array)) or decode_decimally(array)
    if len(found) == len(column):
        return found
    rest = iter(found)
    return [UNSET if each is UNSET else next(rest) for each in column]


def _with_floats(array: bytes) -> list[Any] | None:
    """Floats cost far less than decimals. None unless each is written just as its decimal would be."""
    documents: list[Any] = json.decode(array)
    return documents if encode_decimally(documents) == array and not _EXPONENT.search(array) else None
