"""Reads only some keys of a table in the bucket, by ranges. Each piece is checked by the pointer that leads to it."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Final, NamedTuple

from xxhash import xxh3_64_intdigest

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched
from bucketlog.errors import Unavailable
from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.lazy import lazy
from bucketlog.local.table import BLOCK_BYTES, PASSES_ALL, Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.tables import POINTER, Words
from bucketlog.stored_log.snapshots import read_part
from bucketlog.tasks import in_lanes

_GAP_BLOCKS: Final = 32  # reading across this many costs less than another request
_TRIES: Final = 3


class NotFetched(Unavailable):
    """A read needs a piece that nobody has fetched, so it can say nothing about its key."""


class _Piece(NamedTuple):
    offset: int
    size: int
    checksum: int

    @classmethod
    def at(cls, pointers: bytes, number: int = 0) -> "_Piece":
        return cls(*POINTER.unpack_from(pointers, number * POINTER.size))


class RemoteTable(Table):
    """`fetch` some keys, and then get them as from any table. The pieces are kept in a sparse file."""

    def __init__(self, client: BucketClient, scratch: TableSet, ref: PartRef) -> None:
        super().__init__(scratch, ref)
        self._client = client
        self._fetched: set[_Piece] = set()

    @property
    def path(self) -> Path:
        return super().path.with_suffix(".pieces")

    @lazy
    def filter(self) -> Words:
        return PASSES_ALL  # the real one is larger than the few blocks that it could spare

    def _follow(self, pointers: bytes, number: int = 0) -> bytes:
        if _Piece.at(pointers, number) not in self._fetched:
            raise NotFetched(f"A piece of {self.ref.key} has not been fetched")
        return super()._follow(pointers, number)

    async def fetch(self, sorted_keys: Sequence[bytes]) -> None:
        if keys := sorted_keys[bisect_left(sorted_keys, self.ref.first) : bisect_right(sorted_keys, self.ref.last)]:
            await self._fetch([_Piece.at(self.ref.root)])
            pages = {number: list(some) for number, some in groupby(keys, partial(bisect_left, self.root.last_keys))}
            await self._fetch(_Piece.at(self.root.pointers, number) for number in pages)
            await self._fetch(await self._client.env.offload(partial(self._blocks_for, pages)))

    def _blocks_for(self, keys_by_page: dict[int, list[bytes]]) -> list[_Piece]:
        blocks = []
        for number, keys in keys_by_page.items():
            page = self.page(number)
            blocks += [_Piece.at(page.pointers, at) for at in {bisect_left(page.last_keys, key) for key in keys}]
        return blocks

    async def _fetch(self, pieces: Iterable[_Piece]) -> None:
        spans: list[list[_Piece]] = []
        for piece in sorted(set(pieces) - self._fetched):
            if spans and piece.offset - spans[-1][-1].offset <= _GAP_BLOCKS * min(piece.size, BLOCK_BYTES):
                spans[-1].append(piece)
            else:
                spans.append([piece])
        await in_lanes(spans, self._fetch_span)

    async def _fetch_span(self, pieces: list[_Piece]) -> None:
        client, start, end = self._client, pieces[0].offset, pieces[-1].offset + pieces[-1].size
        get = partial(client.bucket.get, self.ref.key, start=start, length=end - start)
        for _ in range(_TRIES):
            reply = await get(timeout_s=client.request_timeout_s)
            if isinstance(reply, Fetched) and await client.env.offload(partial(self._keep, pieces, reply.body)):
                return
        whole = await read_part(client, self.ref)  # which is patient, and can show the object to be lost or damaged
        await client.env.offload(partial(self._keep, pieces, whole[start:end]))

    def _keep(self, pieces: list[_Piece], span: bytes) -> bool:
        """False if any fails its checksum."""
        contents = {piece: memoryview(span)[piece.offset - pieces[0].offset :][: piece.size] for piece in pieces}
        if any(xxh3_64_intdigest(data) != piece.checksum for piece, data in contents.items()):
            return False
        require_room(self._client.env, self.path.parent, len(span))
        with disk_errors(self.path):
            self.path.touch()
            with self.path.open("r+b") as file:
                for piece, data in contents.items():
                    file.seek(piece.offset)
                    file.write(data)
        self._fetched.update(pieces)
        return True
