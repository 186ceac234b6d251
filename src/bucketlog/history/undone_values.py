"""What a record would be without some of its writes, worked out by passing over each write to it in order."""

import msgspec
from msgspec import Raw, Struct

from bucketlog.protocol.conditions import labels_of
from bucketlog.protocol.fields import decode_decimally
from bucketlog.protocol.files import file_in
from bucketlog.protocol.json_text import encode_decoded

_decode_fields = msgspec.json.Decoder(dict[str, Raw]).decode

Value = bytes | None  # None for an absent record or field


class UndoneValue(Struct, gc=False):
    wanted: Value
    value: Value  # that it has
    version: int
    is_built_on: bool = False  # a write that stands was made on top of one that is to be undone

    def note(self, value: Value, version: int, is_undone: bool, by_field: bool) -> None:
        if not is_undone:
            # A deletion stands, even of what was absent. So does a write that changed nothing: it may mean any field.
            if by_field and value and not _is_same(self.value, value) and self._keeps_files_whole(value):
                self.wanted, is_built_on = _merged(self.wanted, self.value, value)
            else:
                is_built_on = not (_is_same(self.wanted, self.value) or _is_same(self.wanted, value))
                self.wanted = value
            self.is_built_on |= is_built_on
        self.value, self.version = value, version if value else 0

    def _keeps_files_whole(self, value: bytes) -> bool:
        """A merge could mix two files' sizes and hashes, or put `$file` after another field."""
        file = file_in(value)
        return file == file_in(self.value) and bool(file or not file_in(self.wanted))

    @property
    def differs(self) -> bool:
        return not _is_same(self.wanted, self.value)


def _merged(wanted: Value, before: Value, after: Value) -> tuple[Value, bool]:
    """`wanted`, with the change from `before` to `after`. True if that changed something which was to be undone."""
    if _is_same(wanted, before) or _is_same(wanted, after):
        return after, False
    if _is_same(before, after):
        return wanted, False
    if not all(it and it.startswith(b"{") for it in (wanted, before, after)):
        return after, True
    sides = [{name: bytes(raw) for name, raw in _decode_fields(it or b"").items()} for it in (wanted, before, after)]
    merged = {name: _merged(*(side.get(name) for side in sides)) for name in sides[2] | sides[0]}
    fields = {name: Raw(value) for name, (value, _) in merged.items() if value}
    return encode_decoded(fields), any(is_built_on for _, is_built_on in merged.values())


def _is_same(one: Value, other: Value) -> bool:
    """A program that reads a record and writes it back may spell it another way."""
    if one == other or not (one and other):
        return one == other
    pair = [decode_decimally(one), decode_decimally(other)]
    return pair[0] == pair[1] and len(set(labels_of(pair))) == 1
