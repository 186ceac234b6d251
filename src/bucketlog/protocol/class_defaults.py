"""Makes a dataclass or a struct ready for msgspec, so that its own type reads the same value back.

msgspec leaves out a dataclass's field whose value is only a default on its class, and rounds a time zone's offset.
"""

from contextlib import suppress
from enum import Enum
from functools import lru_cache
from typing import Any, get_type_hints

import msgspec

from bucketlog.protocol.encoding import encoding_with

_SCALARS = frozenset({str, int, float, bool, type(None)})
_encode = encoding_with(msgspec.json.Encoder())


def with_every_field(value: Any) -> object:
    """The value itself, unless something in it lacks a field. It is never changed. Raises `ValueError`."""
    if type(value) in _SCALARS:
        return value
    if isinstance(value, msgspec.Struct):
        return _of_struct(value)
    if isinstance(value, dict):
        changed = _changed(items := dict(dict.items(value)))
        for key in items:
            _require_whole_minutes(key)
        return items | changed if changed else value
    if isinstance(value, list | tuple | set | frozenset):
        changed = _changed(items := dict(enumerate(value)))
        return list((items | changed).values()) if changed else value
    if hasattr(type(value), "__dataclass_fields__") and not isinstance(value, Enum):
        return _of_dataclass(value)
    for field in getattr(type(value), "__attrs_attrs__", ()):
        with_every_field(getattr(value, field.name, None))
    _require_whole_minutes(value)
    return value


def _require_whole_minutes(value: Any) -> None:
    if getattr(value, "tzinfo", None) and (offset := value.utcoffset()) and offset.total_seconds() % 60:
        raise ValueError(f"the offset of {value.isoformat()} would be rounded to a minute, so give that time in UTC")


def _changed(items: dict[Any, Any]) -> dict[Any, object]:
    return {name: whole for name, item in items.items() if (whole := with_every_field(item)) is not item}


def _of_struct(value: msgspec.Struct) -> object:
    omitted = set(map(id, value.__struct_defaults__)) if value.__struct_config__.omit_defaults else ()
    items = {name: item for name, item in msgspec.structs.asdict(value).items() if id(item) not in omitted}
    _require_no_misfit(type(value), items)
    if changed := _changed(items):
        # Its own `__copy__` may give itself.
        value = msgspec.Struct.__copy__(value)  # type: ignore[attr-defined]
        for name, item in changed.items():
            msgspec.structs.force_setattr(value, name, item)
    return value


def _of_dataclass(value: Any) -> object:
    from dataclasses import fields  # slow to import, but whoever made the value has

    cls: type = type(value)
    items, own, lacks_one = {}, getattr(value, "__dict__", None), False
    for field in fields(value):
        item, is_own = getattr(value, field.name, msgspec.UNSET), own is None or field.name in own
        if item is not msgspec.UNSET and (is_own or (_is_data(item) and field.name not in _misfits(cls))):
            items[field.name], lacks_one = item, lacks_one or not is_own
    _require_no_misfit(cls, items)
    return items | changed if (changed := _changed(items)) or lacks_one else value


def _is_data(default: object) -> bool:
    """It may instead be a helper, such as a logger, or a `None` that the field's own type would refuse to read."""
    try:
        return _encode(default) != b"null"  # as is infinity
    except TypeError:
        return False


def _require_no_misfit(cls: type, items: dict[str, Any]) -> None:
    for name, default in _misfits(cls).items():
        if items.get(name) is default:
            raise ValueError(
                f"{cls.__name__}.{name} cannot read back its own default, {default!r:.40}, so correct that"
            )


@lru_cache(maxsize=256)
def _misfits(cls: Any) -> dict[str, object]:
    """The defaults that their own fields would refuse to read, as in `n: int = 1e6`."""
    if issubclass(cls, msgspec.Struct):
        defaults = dict(zip(cls.__struct_fields__[::-1], cls.__struct_defaults__[::-1], strict=False))
    else:
        defaults = {name: field.default for name, field in cls.__dataclass_fields__.items()}
    return {
        name: default for name, default in defaults.items() if _is_data(default) and _is_refused(cls, name, default)
    }


def _is_refused(cls: type, name: str, default: object) -> bool:
    with suppress(NameError, AttributeError, SyntaxError, TypeError):  # no record can be read as such a type at all
        try:
            msgspec.json.decode(_encode(default), type=get_type_hints(cls, include_extras=True)[name])
        except msgspec.ValidationError:
            return True
    return False
