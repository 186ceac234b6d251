"""What a job prints, as lines of a runner's JSON log."""

import re
from codecs import getincrementaldecoder
from datetime import UTC, datetime
from typing import Final

import msgspec

# Even with every character escaped, a pipe takes such an event whole, so no line of the log lands inside it.
_PIECE: Final = re.compile(r"[^\n]{0,400}\n|[^\n]{1,400}")


def as_events(text: str, id: str | None = None) -> bytes:
    """Their texts, joined, are the output. So only one that ends a line has a line feed."""
    time = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    fields = {"time": time, "level": "info", "event": "job output"} | ({"id": id} if id else {})
    return b"".join(msgspec.json.encode(fields | {"text": piece}) + b"\n" for piece in _PIECE.findall(text))


class JsonEvents:
    """For one attempt, whose reads may end inside a character."""

    def __init__(self, id: str) -> None:
        self._id = id
        self._decoder = getincrementaldecoder("utf-8")("replace")

    def of(self, data: bytes, is_last: bool) -> bytes:
        return as_events(self._decoder.decode(data, is_last), self._id)
