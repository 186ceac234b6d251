"""A file's record, and the objects that hold its bytes.

A file is live while a kept snapshot or round names it. So only a request that lists it may begin to name one, and only
if collection cannot have reached it. A patch keeps the file that its record had, and nothing else may name one.
"""

import re
from collections.abc import Iterable
from typing import Final, NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from bucketlog.errors import Corrupt, InvalidInput
from bucketlog.protocol.names import FILES
from bucketlog.protocol.records import SYSTEM, Writes, show_key

FIELD: Final = "$file"
RECORD_START: Final = b'{"$file":{"id":"'
OUT_OF_REACH: Final = SYSTEM + b"files"  # never a record: the key in the refusal of a request for its files
OVERTAKEN_UPLOAD: Final = (
    "The store was moved during the upload, or dropped its history up to then, so nothing was written. "
    "Try again, and keep more history than an upload takes."
)

_ID: Final = r"[0-9]{15}-[0-9a-f]{16}"
_FIELD: Final = re.compile(rb'"\$file":\{"id":"(%s-[0-9]+)","size":([0-9]+),"sha256":"([0-9a-f]{64})"\}' % _ID.encode())
_PIECE: Final = re.compile(rf"{FILES}({_ID})\.[0-9]+")
_CHECKSUM_BYTES: Final = 16


class File(NamedTuple):
    id: str  # the round at which its upload began, a random number, and how many pieces it has
    size: int
    sha256: str

    def record(self) -> bytes:
        return msgspec.json.encode({FIELD: self._asdict()})


NOT_YET_STORED: Final = File(f"{0:015d}-{0:016x}-0", 0, "0" * 64).record()  # no request lists it, so none commits it


def file_in(value: bytes | None) -> File | None:
    found = value and value.startswith(RECORD_START) and _FIELD.match(value, 1)
    return File(found[1].decode(), int(found[2]), found[3].decode()) if found else None


def changes_file(value: bytes, patched: bytes) -> bool:
    return (value.startswith(RECORD_START) or patched.startswith(RECORD_START)) and file_in(value) != file_in(patched)


def files_in(values: Iterable[bytes | None]) -> list[str]:
    """The ids."""
    return [file.id for file in map(file_in, filter(_FIELD.search, filter(None, values))) if file]


def require_listed(writes: Writes, listed: list[str]) -> None:
    """A copy whose fields are in another order is refused too, since it would pass for a file and keep none."""
    if not any(map(_FIELD.search, filter(None, writes.values))):
        return
    allowed = set(listed)
    for key, value in zip(writes.keys, writes.values, strict=True):
        file = file_in(value)
        if file.id not in allowed if file else value and key < SYSTEM and _has_field(value):
            raise copied_record(f"The value of {show_key(key)!r}")


def _has_field(value: bytes) -> bool:
    if not (value.startswith(b"{") and _FIELD.search(value)):
        return False
    field = msgspec.json.decode(value, type=dict[str, msgspec.Raw]).get(FIELD, b"")
    return bool(_FIELD.fullmatch(b'"$file":' + bytes(field)))


def copied_record(what: str) -> InvalidInput:
    return InvalidInput(
        f"{what} is a file's record, which does not hold its bytes, so nothing was written",
        advice="Store a file with `file put`, and change its other fields with `patch`. "
        "To leave files out of an export, add --where '$file missing'.",
    )


def round_of(id: str) -> int:
    return int(id[:15])


def stem_of(id: str) -> str:
    """What its pieces are named by, since their count is known only at the end."""
    return id.rpartition("-")[0]


def piece_key(stem: str, number: int) -> str:
    return f"{FILES}{stem}.{number}"


def piece_keys(id: str) -> list[str]:
    stem, _, count = id.rpartition("-")
    return [piece_key(stem, number) for number in range(int(count))]


def stem_in(key: str) -> str | None:
    """None for any key but a piece's."""
    found = _PIECE.fullmatch(key)
    return found[1] if found else None


def round_in(key: str) -> int | None:
    """Likewise."""
    return round_of(stem) if (stem := stem_in(key)) else None


def wrap_piece(key: str, data: memoryview) -> bytes:
    return b"".join([data, xxh3_128_digest(data, xxh3_64_intdigest(key.encode()))])


def unwrap_piece(key: str, stored: bytes) -> memoryview:
    data = memoryview(stored)[:-_CHECKSUM_BYTES]
    if xxh3_128_digest(data, xxh3_64_intdigest(key.encode())) != stored[-_CHECKSUM_BYTES:]:
        raise Corrupt("the piece of a file fails its checksum")
    return data
