"""Writes sorted streams as tables. The same records always give the same bytes."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, compress, groupby, islice
from operator import add, lt, mul, not_
from typing import Final, cast

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest, xxh3_128, xxh3_128_intdigest
from zstandard import ZstdCompressor

from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.merge import Stream, concatenate, cut
from bucketlog.local.table import BLOCK_BYTES, MAGIC, Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.files import RECORD_START, files_in
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import SYSTEM, Changes, digest_bytes
from bucketlog.protocol.tables import POINTER, FilterBuilder, IndexPage

_PART_BYTES: Final = 24 << 20  # before compression
_BUFFER_BYTES: Final = 1 << 20
_ZSTD_LEVEL: Final = 1  # on blocks this small, level 3 is slower and no smaller


class _Block(Struct, gc=False):
    data: bytes
    first: bytes
    last: bytes
    count: int
    expanded_bytes: int
    digest: int = 0
    imported: int = 0
    keys: list[bytes] = []  # for a filter
    files: Sequence[str] = ()


_Describe = Callable[[_Block, Changes], None]


def _content_hashes(keys: list[bytes], values: Iterable[bytes | None]) -> Iterator[int]:
    """As `content_hash` of each, with no Python step for a record."""
    return map(xxh3_128_intdigest, map(add, keys, values), map(len, keys))


def records_digest(batch: Changes) -> int:
    """The sum of `record_hash`, for a batch without deletions."""
    hashes, versions = list(_content_hashes(batch.keys, batch.values)), batch.versions
    if versions and versions.count(versions[0]) == len(versions):
        return sum(hashes) * (2 * versions[0] + 1)
    return sum(hashes) + 2 * sum(map(mul, hashes, versions))


def _imported_digest(records: Changes) -> int:
    if all(records.versions):
        return 0
    unnumbered = list(map(not_, records.versions))
    return sum(_content_hashes(list(compress(records.keys, unnumbered)), compress(records.values, unnumbered)))


def _describe_in_part(block: _Block, records: Changes) -> None:
    block.imported = _imported_digest(records)
    block.digest = records_digest(records) if any(records.versions) else block.imported


def _describe_in_layer(block: _Block, records: Changes) -> None:
    block.imported, block.keys = _imported_digest(records), records.keys


def _in_order(stream: Stream) -> Stream:
    previous: list[bytes] = []
    for batch in stream:
        keys = previous + batch.keys
        if not all(map(lt, keys, islice(keys, 1, None))):
            raise ValueError("a table's keys must be distinct and ascending")
        previous = keys[-1:]
        yield batch


def _blocks(stream: Stream, block_records: int, describe: _Describe | None) -> Iterator[_Block]:
    left, compressor = Changes(), ZstdCompressor(level=_ZSTD_LEVEL)
    for batch in _in_order(stream):
        held = concatenate((left, batch)) if left.keys else batch
        whole = len(held.keys) - len(held.keys) % block_records
        for at in range(0, whole, block_records):
            yield from _encode(cut(held, at, at + block_records), compressor, describe)
        left = cut(held, whole, None)
    if left.keys:
        yield from _encode(left, compressor, describe)


def _encode(records: Changes, compressor: ZstdCompressor, describe: _Describe | None) -> Iterator[_Block]:
    keys, packed = records.keys, pack(records)
    if len(packed) > BLOCK_BYTES and len(keys) > 1:
        del packed
        yield from _encode(cut(records, 0, len(keys) // 2), compressor, describe)
        yield from _encode(cut(records, len(keys) // 2, None), compressor, describe)
        return
    # Copied, because zstandard's result keeps a buffer of the uncompressed size.
    block = _Block(bytes(memoryview(compressor.compress(packed))), keys[0], keys[-1], len(keys), len(packed))
    if RECORD_START in packed:
        block.files = files_in(records.values)
    if describe:
        describe(block, records)
    yield block


class _File:
    def __init__(self, table_set: TableSet) -> None:
        self._table_set = table_set
        self._hasher = xxh3_128()
        self._buffer = bytearray(MAGIC)
        self.path = table_set.path / f"{table_set.env.random.randbytes(8).hex()}.partial"
        self.size = len(MAGIC)

    def add(self, data: bytes) -> bytes:
        """Returns a pointer to it."""
        pointer = POINTER.pack(self.size, len(data), xxh3_64_intdigest(data))
        self._buffer += data
        self.size += len(data)
        if len(self._buffer) >= _BUFFER_BYTES:
            self.flush()
        return pointer

    def flush(self) -> bytes:
        """Returns the checksum so far."""
        require_room(self._table_set.env, self._table_set.path, len(self._buffer))
        with self.path.open("ab") as file:
            file.write(self._buffer)
        self._hasher.update(self._buffer)
        self._buffer.clear()
        return self._hasher.digest()


def _write(table_set: TableSet, blocks: Iterable[_Block], filter: FilterBuilder | None = None) -> PartRef | None:
    blocks = iter(blocks)
    if (first := next(blocks, None)) is None:
        return None
    blocks = chain([first], blocks)
    root = IndexPage([], b"")
    count = digest = imported = 0
    files: list[str] = []
    with disk_errors(table_set.path):
        file = _File(table_set)
        while True:
            page = IndexPage([], b"")
            for block in islice(blocks, table_set.env.tuning.block_records):
                page.last_keys.append(block.last)
                page.pointers += file.add(block.data)
                count, digest, imported = count + block.count, digest + block.digest, imported + block.imported
                files += block.files
            if not page.last_keys:
                break
            root.last_keys.append(page.last_keys[-1])
            root.pointers += file.add(pack(page))
        if filter is not None:
            root.filter = file.add(filter.words.tobytes())
        listed = file.add(pack(files)) if files else b""
        pointer = file.add(pack(root))
        sums = digest_bytes(digest), digest_bytes(imported) if imported else b""
        ref = PartRef(file.flush(), file.size, pointer, first.first, root.last_keys[-1], count, *sums, files=listed)
        file.path.replace(table_set.path_of(ref))
    return ref


def write_run(table_set: TableSet, stream: Stream, *, filter_for: int = 0, digest: bytes = bytes(16)) -> Table | None:
    """One table of the whole stream, deletions included; None if it is empty.

    A run that will serve `get` needs a filter: give the most keys that it may hold.
    `digest` is how much its changes move the state digest.
    """
    filter = FilterBuilder(filter_for)

    def filtered() -> Stream:
        for batch in stream:
            filter.add(batch.keys)
            yield batch

    blocks = _blocks(filtered() if filter_for else stream, table_set.env.tuning.block_records, None)
    ref = _write(table_set, blocks, filter if filter_for else None)
    return Table(table_set, replace(ref, digest=digest)) if ref else None


def write_layer(table_set: TableSet, stream: Stream, digest: bytes = bytes(16)) -> list[Table]:
    """A run that is cut by key range as parts are, with a filter in each table. The first has all of `digest`."""
    refs = []
    kinds = groupby(_split_at_system(stream), lambda batch: batch.keys[0] >= SYSTEM)
    for blocks in chain.from_iterable(_cut(table_set, batches, _describe_in_layer) for _, batches in kinds):
        filter = FilterBuilder(sum(block.count for block in blocks))
        filter.add(chain.from_iterable(block.keys for block in blocks))
        refs.append(cast(PartRef, _write(table_set, blocks, filter)))
    return moving_digest([Table(table_set, ref) for ref in refs], int.from_bytes(digest))


def _split_at_system(stream: Stream) -> Stream:
    for batch in stream:
        at = bisect_left(batch.keys, SYSTEM)
        yield from (cut(batch, 0, at), cut(batch, at, None)) if 0 < at < len(batch.keys) else [batch]


def moving_digest(layer: Sequence[Table], by: int) -> list[Table]:
    """The same tables, saying that together they move the digest by that much more."""
    return [
        table.listed_as(replace(table.ref, digest=digest_bytes(int.from_bytes(table.ref.digest) + by)))
        for table in layer[:1]
    ] + list(layer[1:])


def write_parts(table_set: TableSet, stream: Stream) -> list[PartRef]:
    """Parts for a stream without deletions."""
    return [cast(PartRef, _write(table_set, blocks)) for blocks in _cut(table_set, stream, _describe_in_part)]


def _cut(table_set: TableSet, stream: Stream, describe: _Describe) -> Iterator[list[_Block]]:
    """The blocks of one table after another. The last may be half again as large, so that none is left tiny."""
    tuning = table_set.env.tuning
    pending: list[_Block] = []
    fullness = 0.0

    def share(block: _Block) -> float:
        return max(block.count / tuning.part_records, block.expanded_bytes / _PART_BYTES)

    for block in _blocks(stream, tuning.block_records, describe):
        pending.append(block)
        fullness += share(block)
        if fullness > 1.5:
            length = max(1, int(len(pending) / fullness))
            yield pending[:length]
            del pending[:length]
            fullness = sum(map(share, pending))
    if pending:
        yield pending
