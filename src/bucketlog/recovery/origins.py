"""Where each lineage came from, and that it opened. `head` says both, but a recovery lacks that.

The two objects hold no record, and are never collected. Lineages of releases before 0.3.0 may have neither.
"""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec import Struct

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import CREATE, Listed
from bucketlog.errors import Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.position import Position

T = TypeVar("T")


class Opening(Struct, frozen=True, array_like=True):
    lineages: list[Lineage]  # as the index had them, with its own last
    first: Position | None = None  # after a recovery's own round
    discarded: list[tuple[int, bytes]] = []  # the round and chain of each trace of commits that it was told to leave


async def state_origin(client: BucketClient, lineage: bytes, made_from: Position) -> None:
    """Stores the position that a lineage is made from, before a recovery uploads its snapshot."""
    await client.create(names.origin(lineage), wrap(Kind.CENSUS, made_from.store_id, lineage, pack(made_from)))


async def state_opening(client: BucketClient, store_id: bytes, opening: Opening) -> None:
    """Stores that `head` has named the lineage. The first such note stands. After a failure, collection stores it."""
    key = names.opened(lineage := opening.lineages[-1].id)
    if not isinstance(await client.look_up(key), Listed):  # its bytes may have rotted
        with suppress(Unavailable):
            await client.swap(key, wrap(Kind.CENSUS, store_id, lineage, pack(opening)), CREATE)


class Origins:
    """What the places of a store say of its lineages."""

    def __init__(self, store_id: bytes) -> None:
        self._store_id = store_id
        self.made_from: dict[bytes, Position] = {}  # by lineage: the position from which its recovery was begun
        self._openings: dict[bytes, Opening | None] = {}  # None if it is past reading

    async def read(self, client: BucketClient, key: str) -> None:
        """One of those objects."""
        lineage = names.lineage_of(key)
        with suppress(Missing, DamagedObject):
            if key == names.origin(lineage):
                self.made_from[lineage] = await client.read(key, partial(self._decode, Position))
            elif not self._openings.setdefault(lineage):
                self._openings[lineage] = await client.read(key, partial(self._decode, Opening))

    def _decode(self, type: type[T], data: bytes) -> T:
        return unpack(unwrap(Kind.CENSUS, self._store_id, data), type)

    def source_of_unopened(self, lineage: bytes) -> Position | None:
        """The checkout's position from which a recovery was begun, unless it is known to have opened."""
        return None if lineage in self._openings else self.made_from.get(lineage)

    def ancestors_of(self, lineages: Iterable[bytes]) -> list[list[Lineage]]:
        return [opening.lineages for id in lineages if (opening := self._openings.get(id))]

    def discarded_by(self, lineages: Iterable[bytes]) -> set[tuple[int, bytes]]:
        return {each for id in lineages if (opening := self._openings.get(id)) for each in opening.discarded}

    def last_opening_from(self, held: Position) -> Opening | None:
        """The last of the recoveries that went on, one from another, from those records. Their commits changed none."""
        found, at = None, held
        while following := [it for it in self._openings.values() if it and it.first and _goes_on_from(it, at)]:
            found = max(following, key=lambda it: it.lineages[-1].commit)
            at = found.first or at
        return found


def _goes_on_from(opening: Opening, at: Position) -> bool:
    fork = opening.lineages[-1].fork
    return fork is not None and (fork.commit, fork.digest) == (at.commit, at.digest) and at.round <= fork.round
