"""msgspec leaves out a dataclass's field whose value is only a default on its class. This puts those in."""

from enum import Enum
from typing import Any

import msgspec

from bucketlog.protocol.encoding import encoding_with

_SCALARS = frozenset({str, int, float, bool, type(None)})
_encode = encoding_with(msgspec.json.Encoder())


def with_every_field(value: Any) -> object:
    """The value itself, unless something in it lacks a field. It is never changed."""
    if type(value) in _SCALARS:
        return value
    if isinstance(value, msgspec.Struct):
        return _of_struct(value)
    if isinstance(value, dict):
        changed = _changed(items := dict(dict.items(value)))
        return items | changed if changed else value
    if isinstance(value, list | tuple | set | frozenset):
        changed = _changed(items := dict(enumerate(value)))
        return list((items | changed).values()) if changed else value
    if hasattr(type(value), "__dataclass_fields__") and not isinstance(value, Enum):
        return _of_dataclass(value)
    return value


def _changed(items: dict[Any, Any]) -> dict[Any, object]:
    return {name: whole for name, item in items.items() if (whole := with_every_field(item)) is not item}


def _of_struct(value: msgspec.Struct) -> object:
    omitted = set(map(id, value.__struct_defaults__)) if value.__struct_config__.omit_defaults else ()
    items = {name: item for name, item in msgspec.structs.asdict(value).items() if id(item) not in omitted}
    if changed := _changed(items):
        # Its own `__copy__` may give itself.
        value = msgspec.Struct.__copy__(value)  # type: ignore[attr-defined]
        for name, item in changed.items():
            msgspec.structs.force_setattr(value, name, item)
    return value


def _of_dataclass(value: Any) -> object:
    from dataclasses import fields  # slow to import, but whoever made the value has

    items, own, lacks_one = {}, getattr(value, "__dict__", None), False
    for field in fields(value):
        item, is_own = getattr(value, field.name, msgspec.UNSET), own is None or field.name in own
        if item is not msgspec.UNSET and (is_own or _is_data(item)):
            items[field.name], lacks_one = item, lacks_one or not is_own
    return items | changed if (changed := _changed(items)) or lacks_one else value


def _is_data(default: object) -> bool:
    """It may instead be a helper, such as a logger, or a `None` that the field's own type would refuse to read."""
    try:
        return _encode(default) != b"null"  # as is infinity
    except TypeError:
        return False
