"""A patch that also takes members out of lists and adds others. Its operand is `[merge patch, removed, appended]`."""

from collections.abc import Iterable, Mapping
from typing import Any, cast

import msgspec
from msgspec import Raw

from bucketlog.errors import InvalidInput
from bucketlog.protocol.conditions import labels_of
from bucketlog.protocol.fields import WHOLE_VALUE, decode_decimally, require_field
from bucketlog.protocol.json_text import encode_decoded, merge_patch
from bucketlog.protocol.values import encode_value

_decode_edits = msgspec.json.Decoder(tuple[Raw, dict[str, Raw], dict[str, Raw]]).decode
_decode_fields = msgspec.json.Decoder(dict[str, Raw] | None).decode
_decode_members = msgspec.json.Decoder(list[Raw] | None).decode


def encode_edits(key: str, patch: bytes | None, remove: object, append: object) -> bytes:
    return b"[%b,%b,%b]" % (patch or b"null", _encode_members(key, remove), _encode_members(key, append))


def _encode_members(key: str, by_field: object) -> bytes:
    if not isinstance(by_field, Mapping):
        raise InvalidInput(f'Give the members for {key!r} by field, such as {{"labels": ["bug"]}}.')
    lists: dict[str, Any] = {}
    for field, given in by_field.items():
        nested = lists[require_field(field)] = list(given) if isinstance(given, list | tuple) else [given]
        for _ in field.split(".") if field != WHOLE_VALUE else ():
            nested = [nested]
        encode_value(nested, key)  # which must not be too deep, once it is in the record
    return encode_value(lists, key)


def edited(target: bytes, edits: bytes) -> bytes | None:
    """None if a field is neither a list nor missing. All else keeps its bytes, and each object is decoded once."""
    patch, removed, appended = _decode_edits(edits)
    root: dict[str, Any] = {"": Raw(target if bytes(patch) == b"null" else merge_patch(target, bytes(patch)))}
    try:
        for field in dict.fromkeys([*removed, *appended]):
            new = appended.get(field)
            if place := _place_of(root, field, makes=new is not None):
                fields, name = place
                if isinstance(old := fields.get(name, Raw(b"null")), dict):
                    return None
                if new is not None or bytes(old) != b"null":
                    fields[name] = _changed(old, removed.get(field), new)
    except msgspec.ValidationError:
        return None
    empty = b"[]" if WHOLE_VALUE in removed else b"{}"
    return empty if (value := encode_decoded(root[""])) == b"null" else value


def _place_of(root: dict[str, Any], field: str, makes: bool) -> tuple[dict[str, Any], str] | None:
    """The object that has the field, and its name there, as a filter would find it."""
    if field == WHOLE_VALUE:
        return root, ""
    if (fields := _opened(root, "", makes)) is None or field in fields:
        return None if fields is None else (fields, field)
    *steps, last = field.split(".")
    for step in steps:
        if (fields := _opened(fields, step, makes)) is None:
            return None
    return fields, last


def _opened(parent: dict[str, Any], name: str, makes: bool) -> dict[str, Any] | None:
    if not isinstance(parent.get(name), dict):
        if (fields := _decode_fields(parent.get(name, b"null"))) is None and not makes:
            return None
        parent[name] = fields or {}
    return cast(dict[str, Any], parent[name])


def _changed(old: Raw, removed: Raw | None, appended: Raw | None) -> Raw:
    gone = {label for label, _ in _members(removed)}
    kept = [pair for pair in _members(old) if pair[0] not in gone]
    present, members = {label for label, _ in kept}, [member for _, member in kept]
    for label, member in _members(appended):
        if label not in present:
            present.add(label)
            members.append(member)
    return Raw(encode_decoded(members))


def _members(text: Raw | None) -> Iterable[tuple[Any, Raw]]:
    members = None if text is None else _decode_members(text)
    return zip(labels_of(decode_decimally(text)), members, strict=True) if members and text else ()
