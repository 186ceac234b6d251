"""Makes users' text safe to print, and numbers easy to read."""

import re
from codecs import BOM_UTF8
from collections.abc import Iterable, Sequence
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict, replace

from bucketlog.protocol.json_text import encode_decoded
from bucketlog.wording import counted as counted
from bucketlog.wording import duration as duration
from bucketlog.wording import moment as moment
from bucketlog.wording import size as size

# What can move a terminal's cursor, break a line or reorder it. JSON escapes only the first range by itself.
_UNSAFE = r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]"
_UNSAFE_IN_JSON = rb"\x7f|\xc2[\x80-\x9f]|\xe2\x80[\xa8-\xae]|\xe2\x81[\xa6-\xa9]"
_PLAIN_BYTES = bytes(byte for byte in range(0x20, 0x100) if byte not in b'"\\')


def safe(text: str) -> str:
    """One line, with escapes in place of control characters."""
    return text if text.isprintable() else re.sub(_UNSAFE, lambda found: ascii(found[0])[1:-1], text)


def safe_lines(text: str) -> str:
    return "\n".join(safe(line.removesuffix("\r").expandtabs()) for line in text.split("\n"))


def safe_json(data: bytes) -> bytes:
    """The same documents, with more of their characters escaped."""
    if b"\x7f" in data or b"\xc2" in data or b"\xe2" in data:
        return re.sub(_UNSAFE_IN_JSON, lambda found: b"\\u%04x" % ord(found[0].decode()), data)
    return data


def to_json(document: Any) -> bytes:
    try:
        return safe_json(encode_decoded(document))
    except UnicodeEncodeError:
        return safe_json(encode_decoded(_with_escapes(document)))


def _with_escapes(document: Any) -> Any:
    """For the bytes of a path that are not UTF-8."""
    if isinstance(document, Struct):
        return replace(document, **_with_escapes(asdict(document)))
    if isinstance(document, dict):
        return {name: _with_escapes(value) for name, value in document.items()}
    if isinstance(document, list | tuple):
        return [*map(_with_escapes, document)]
    return document.encode(errors="backslashreplace").decode() if isinstance(document, str) else document


def need_no_escapes(keys: list[bytes]) -> bool:
    joined = b" ".join(keys)
    return not joined.translate(None, _PLAIN_BYTES) and BOM_UTF8 not in joined and len(safe_json(joined)) == len(joined)


def json_records(
    commit: int,
    lineage: str,
    batch: tuple[list[bytes], list[bytes], list[int]],
    end: bytes = b"\n",
    only_keys: bool = False,
) -> bytes:
    """With `end` after each. Values are stored as JSON, so they are copied and never decoded."""
    keys, values, versions = batch
    if not need_no_escapes(keys):
        keys = [to_json(key.decode())[1:-1] for key in keys]
    record = b'{"key":"%b",' + (b"" if only_keys else b'"value":%b,') + b'"version":%d,'
    record += b'"commit":%d,"lineage":"%b"}%b' % (commit, lineage.encode(), end)
    rows = zip(keys, versions, strict=True) if only_keys else zip(keys, values, versions, strict=True)
    return b"".join(map(record.__mod__, rows))


def show_key(key: str) -> str:
    """The key as it is, or as a JSON string if it has control characters or could be taken for one.

    So is one that starts with a byte-order mark, which readers drop.
    """
    return to_json(key).decode() if key.startswith(('"', "\ufeff")) or safe(key) != key else key


def table(rows: Iterable[Sequence[object]]) -> list[str]:
    cells = [[safe(str(cell)) for cell in row] for row in rows]
    widths = [min(48, max(map(len, column))) for column in zip(*cells, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in cells]
