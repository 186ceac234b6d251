"""The file in which a machine's processes leave their last reply from `head`, with the newest rounds.

Each byte of the log has a fixed place in it. So a process writes only the rounds that it adds, and reads only those
that it lacks. A checksummed front has the rest, with the last round's hash. Old rounds are dropped by starting a new
file, so that a writer who was stopped cannot bring erased ones back into it.
"""

import os
from contextlib import suppress
from typing import Any, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Moment
from bucketlog.errors import Corrupt
from bucketlog.local.copy import Confirmation
from bucketlog.local.machine_cache import SharedFiles
from bucketlog.protocol.encoding import ENVELOPE_BYTES, pack, unpack
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HeadHeader, continuation
from bucketlog.protocol.position import Position
from bucketlog.replica.mirror_trust import MirrorTrust
from bucketlog.replica.waking import Waking

_FRONT_BYTES: Final = 4096


class News(Struct, array_like=True, gc=False):
    header: HeadHeader
    etag: str
    sent_at: float
    sent_wall: float
    heard_at: float
    waking: Waking
    vouched: Moment | None = None  # if the reply was the mirror's
    mirror: MirrorTrust | None = None
    origin: int = 0  # the file has the log from this byte to the header's position
    file: Any = None  # the `Descriptor` that it was read from

    def confirmation(self) -> Confirmation:
        return Confirmation.of(self.header, self.etag, self.sent_at, self.sent_wall, self.vouched)

    def log_from(self, start: int) -> bytes:
        """The log from `start`, or from as far back as the file has it. The bytes are not checked."""
        start, end = max(start, self.origin), self.header.position.log_bytes
        return os.pread(self.file.number, end - start, _FRONT_BYTES + start - self.origin) if start < end else b""

    def frames_after(self, held: Position) -> list[Frame]:
        """Raises `Corrupt` unless they take a copy from there to this news."""
        frames = continuation(held, self.log_from(held.log_bytes))
        if (frames[-1].chain if frames else held.chain) != self.header.position.chain:
            raise Corrupt("the machine's news does not continue the copy")
        return frames


class NewsFile:
    def __init__(self, files: SharedFiles, name: str) -> None:
        self._files = files
        self._name = name

    def read(self) -> News | None:
        for _ in range(2):  # the first read may meet a write
            if front := self._files.read_front(self._name, _FRONT_BYTES, os.O_RDWR):
                with suppress(Corrupt):
                    news = unpack(front[0], News)
                    news.file = front[1]
                    return news
        return None

    def write(self, news: News, added: bytes, before: News | None, kept_bytes: int) -> bool:
        """`added` is the log since the news `before`. With none, it is all that the file will hold."""
        end = news.header.position.log_bytes
        try:
            if before and end - before.origin <= 2 * kept_bytes:
                origin, file = before.origin, before.file
            else:
                added = (before.log_from(end - kept_bytes) + added if before else added)[-kept_bytes:]
                origin, file = end - len(added), self._files.start_afresh(self._name)
            if added and os.pwrite(file.number, added, _FRONT_BYTES + end - len(added) - origin) < len(added):
                return False
            front = pack(replace(news, origin=origin))
            return len(front) + ENVELOPE_BYTES <= _FRONT_BYTES and self._files.write_front(self._name, file, front)
        except OSError as error:
            return isinstance(error, FileExistsError)  # a neighbour is writing the same news
