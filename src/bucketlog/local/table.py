"""Reads a table: one immutable file of sorted records. Parts and runs are both tables.

The file is a tree of checksums. Its `PartRef` points to the root, the root to index pages, and pages to
zstd blocks of records, each pointer with the checksum of its target. So every answer, absence included,
is vouched for by the reference, and a damaged, truncated or swapped file cannot pass.
"""

import errno
import os
import struct
import weakref
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterator
from functools import lru_cache
from hashlib import file_digest
from pathlib import Path
from typing import Final, Protocol

from xxhash import xxh3_64_intdigest, xxh3_128

from bucketlog.errors import Corrupt, Error
from bucketlog.local.disk import Descriptor, LacksFile, damaged, raise_if_interruption, unusable
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream, concatenate, cut
from bucketlog.protocol.encoding import expand, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import Changes
from bucketlog.protocol.tables import POINTER, IndexPage, Words

MAGIC: Final = b"BKLG table 1\n"
BLOCK_BYTES: Final = 32 << 10  # before compression; one larger record gets a block to itself
PASSES_ALL: Final = memoryview(b"\xff" * 4).cast("I")  # a filter

_MAX_OPEN_FILES: Final = 192
_BATCH_RECORDS: Final = 1024
_BATCH_BYTES: Final = 256 << 10


def has_checksum(path: Path, ref: PartRef) -> bool:
    with path.open("rb", buffering=0) as file:
        return file_digest(file, xxh3_128).digest() == ref.checksum


class Holder(Protocol):
    """A folder whose files stay while it is referenced."""

    def path_of(self, ref: PartRef) -> Path: ...


_opened: deque[weakref.ref["Table"]] = deque()


class Table:
    """Opens its file when it is first read, and raises `Corrupt` for any byte that fails its checksum."""

    def __init__(self, holder: Holder, ref: PartRef) -> None:
        self.ref = ref
        self._holder = holder
        self._file: Descriptor | None = None

    @property
    def path(self) -> Path:
        return self._holder.path_of(self.ref)

    def listed_as(self, ref: PartRef) -> "Table":
        """The same file, under a reference with another digest or version."""
        return Table(self._holder, ref)

    def failure(self, error: OSError) -> Error:
        raise_if_interruption(error)
        if error.errno in (errno.ENOENT, errno.EIO, errno.EISDIR):
            return damaged(f"{self.path}: {error.strerror}", LacksFile if error.errno == errno.ENOENT else Corrupt)
        return unusable(self.path, error.strerror)

    def _open(self) -> Descriptor:
        file = self._file = Descriptor(self.path)
        _opened.append(weakref.ref(self))
        if len(_opened) > _MAX_OPEN_FILES and (oldest := _opened.popleft()()):
            oldest._file = None
        return file

    def _follow(self, pointers: bytes, number: int = 0) -> bytes:
        try:
            offset, size, checksum = POINTER.unpack_from(pointers, number * POINTER.size)
            file = self._file or self._open()
            data = os.pread(file.number, size, offset) if offset + size <= self.ref.size else None
        except struct.error:
            data = None
        except OSError as error:
            raise self.failure(error) from error
        if data is None or xxh3_64_intdigest(data) != checksum:
            raise damaged(f"{self.path} fails its checksum")
        return data

    @lazy
    def root(self) -> IndexPage:
        return unpack(self._follow(self.ref.root), IndexPage)

    @lazy
    def filter(self) -> Words:
        return memoryview(self._follow(self.root.filter)).cast("I") if self.root.filter else PASSES_ALL

    def _decode(self, expanded: bytes) -> Changes:
        block = unpack(expanded, Changes)
        if imported_at := self.ref.version:
            versions = block.versions
            block.versions = [v or imported_at for v in versions] if any(versions) else [imported_at] * len(versions)
        return block

    def page(self, number: int) -> IndexPage:
        return unpack(self._follow(self.root.pointers, number), IndexPage)

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        """Of the blocks in the bucket that a scan reads."""
        return 0

    def small_block(self, pointers: bytes, number: int) -> bytes | None:
        """Expanded. None for one that a large value has to itself."""
        expanded = expand(self._follow(pointers, number))
        return expanded if len(expanded) <= BLOCK_BYTES else None

    def block(self, page: IndexPage, number: int) -> Changes:
        return self._decode(expand(self._follow(page.pointers, number)))

    def block_for(self, key: bytes, kept: "Kept", only_if_likely: bool = False) -> Changes | None:
        """The one block that could hold the key. `only_if_likely` decodes none whose bytes lack it."""
        last_keys = self.root.last_keys
        if (at := bisect_left(last_keys, key)) == len(last_keys):
            return None
        page = kept.page(self, at)
        at = bisect_left(page.last_keys, key)
        expanded = kept.small_block(self, page.pointers, at) or expand(self._follow(page.pointers, at))
        return None if only_if_likely and key not in expanded else self._decode(expanded)

    def _blocks(self, start: bytes, end: bytes, reverse: bool) -> Iterator[bytes]:
        for page in map(self.page, self.root.children(start, end, reverse)):
            for block_number in page.children(start, end, reverse):
                yield expand(self._follow(page.pointers, block_number))

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        """Batches start small and grow, so that a short scan reads little."""
        if start >= end or start > self.ref.last or end <= self.ref.first:
            return
        blocks = self._blocks(start, end, reverse)
        wanted = 1
        while True:
            group: list[Changes] = []
            count = size = 0
            while count < wanted and size < _BATCH_BYTES and (expanded := next(blocks, None)) is not None:
                group.append(self._decode(expanded))
                count += len(group[-1].keys)
                size += len(expanded)
            if not count:
                return
            wanted = min(2 * count, _BATCH_RECORDS)
            batch = concatenate(reversed(group) if reverse else group)
            if batch.keys[0] < start or batch.keys[-1] >= end:
                batch = cut(batch, bisect_left(batch.keys, start), bisect_left(batch.keys, end))
            if batch.keys:
                yield batch

    def blocks_where(self, start: bytes, end: bytes, is_wanted: Callable[[bytes], object]) -> Stream:
        """The blocks that reach into the range and whose bytes pass the test, highest first. No other is decoded."""
        if start <= self.ref.last and end > self.ref.first:
            yield from map(self._decode, filter(is_wanted, self._blocks(start, end, reverse=True)))

    def check(self, thorough: bool) -> None:
        try:
            self._follow(self.ref.root)
            whole = self.path.stat().st_size == self.ref.size and (not thorough or has_checksum(self.path, self.ref))
        except OSError as error:
            raise self.failure(error) from error
        if not whole:
            raise damaged(f"{self.path} fails its checksum")

    def read(self) -> bytes:
        """The whole file, verified, for upload."""
        try:
            data = self.path.read_bytes()
        except OSError as error:
            raise self.failure(error) from error
        if xxh3_128(data).digest() != self.ref.checksum:
            raise damaged(f"{self.path} fails its checksum")
        return data


class Kept:
    """The pages and blocks that gets have used last: about 6 MB and 3 MB of them."""

    def __init__(self) -> None:
        self.page = lru_cache(1024)(Table.page)
        self.small_block = lru_cache(512)(Table.small_block)
