"""What is intact in a damaged object. Each piece has its own checksum, so it is looked for at every offset."""

from contextlib import suppress

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import Kind, unpack, unwrap_first, wrap
from bucketlog.protocol.frames import Frame, whole_frames
from bucketlog.protocol.index import Index


def intact_frames(data: bytes) -> list[Frame]:
    frames, at = [], 0
    while at < len(data):
        try:
            frames.append(frame := next(whole_frames(data, at, len(data))))
            at += frame.size
        except (Corrupt, StopIteration):
            at += 1
    return frames


def intact_index(head: bytes, store_id: bytes) -> Index | None:
    start = wrap(Kind.INDEX, store_id, b"", b"")
    at = head.rfind(start[: start.index(store_id) + len(store_id)])
    with suppress(Corrupt):
        return unpack(unwrap_first(Kind.INDEX, head[at:]).payload, Index) if at >= 0 else None
    return None
