"""Which mirror a store has. It is one system record, so it passes rewinds, recoveries and moves.

Whoever makes a round names that mirror in `head` by a token, with the pace of its polls.
"""

from typing import Final

import msgspec
from xxhash import xxh3_64_digest

from bucketlog.protocol.encoding import pack
from bucketlog.protocol.head import MirrorInfo
from bucketlog.protocol.places import Home
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of
from bucketlog.tuning import Tuning

MIRROR_KEY: Final = SYSTEM + b"mirror"
MOST_COPIES: Final = 16


class Mirroring(msgspec.Struct, frozen=True, omit_defaults=True):
    url: str | None = None
    copies: int = 1  # of `head`, over which the machines spread their polls
    former: list[str] = []  # earlier mirrors that may still hold rounds

    @classmethod
    def of(cls, state: State) -> "Mirroring":
        return cls.decode(entry[0] if (entry := state.get(MIRROR_KEY)) else None)

    @classmethod
    def decode(cls, value: bytes | None) -> "Mirroring":
        return msgspec.json.decode(value, type=cls) if value else cls()

    def encode(self) -> bytes | None:
        return msgspec.json.encode(self) if self.urls else None

    @property
    def urls(self) -> list[str]:
        """The URL of every mirror that may hold rounds."""
        return [*self.former, self.url] if self.url else self.former

    def changed_to(self, url: str | None, copies: int = 1) -> "Mirroring":
        return Mirroring(url, copies, [old for old in self.urls if old != url])

    def replacing(self, state: State, message: str) -> Request:
        writes = Writes([MIRROR_KEY], [self.encode()])
        return Request(writes, expect=[(MIRROR_KEY, version_of(state, MIRROR_KEY))], message=message)

    def token(self, lineage: bytes, home: Home) -> bytes:
        """It changes with a rewind, a recovery or a move, so a follower learns of those only from `head`."""
        return xxh3_64_digest(pack((self.url, self.copies, lineage, home.url, home.id)))

    def info(self, lineage: bytes, home: Home | None, polling: Polling, tuning: Tuning) -> MirrorInfo | None:
        if not (self.url and home):
            return None
        return MirrorInfo(self.token(lineage, home), polling.mirror_pace_ms(tuning), polling.check_ms(tuning))


def folder_in(url: str, store_id: bytes) -> str:
    """The URL under which all of a store's objects in that mirror lie."""
    return f"{url}/{store_id.hex()}"


def copy_key(number: int) -> str:
    return f"head-{number}"
