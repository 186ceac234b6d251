"""The tables of a copy on demand that has moved to a snapshot without downloading it."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain, pairwise

from bucketlog.errors import Corrupt
from bucketlog.local.holding import Holding, KeyRange, Miss, Need, kept_ranges
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream, merge
from bucketlog.local.pieces import WHOLE, Piece, PieceCache, Span
from bucketlog.local.remote_table import RemoteTable, without_misses
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.view import Tables
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import total_digest


class RemoteManifest:
    """It is fetched like any piece, by the first read that needs it."""

    def __init__(self, snapshot: SnapshotRef, part_set: TableSet, cache: PieceCache) -> None:
        self.key = snapshot.key
        self.snapshot = snapshot
        self._part_set = part_set  # the copy's, which may have pieces of the same parts
        self._cache = cache
        self._name = cache.name_of(snapshot.key)

    @lazy
    def tables(self) -> Tables:
        if (data := self._cache.read_whole(self._name)) is None:
            raise Miss(self, None)
        manifest = self.snapshot.decode_manifest(data)
        parts = [RemoteTable(self._part_set, ref, self._cache) for ref in manifest.parts]
        runs = [RemoteTable(self._part_set, ref, self._cache, is_run=True) for ref in manifest.layer_tables]
        return Tables(parts, runs)

    def lacking(self, need: Need) -> list[Span]:
        return [WHOLE] if self._cache.read_whole(self._name) is None else []

    def holds(self, piece: Piece) -> bool:
        return False

    def verified(self, whole: bytes) -> bytes:
        if total_digest(self.snapshot.decode_manifest(whole).tables) != self.snapshot.position.digest:
            raise Corrupt("its tables do not add up to the log's digest")
        return self._cache.wrap_whole(self._name, whole)

    def store(self, start: int, data: bytes) -> None:
        self._cache.write(self._name, start, data)


class SplitTables(Tables):
    """Its parts and runs are right only in the kept ranges. Every other key is read from the snapshot's own tables."""

    def __init__(self, parts: Sequence[Table], runs: Sequence[Table], holding: Holding, manifest: RemoteManifest):
        super().__init__(without_misses(parts), without_misses(runs), holding=holding)
        self._bounds = sorted(chain.from_iterable(kept_ranges(holding.keep)))
        self.manifest = manifest

    def _is_kept(self, key: bytes) -> bool:
        return bisect_right(self._bounds, key) % 2 == 1

    def _candidates(self, key: bytes) -> Iterator[Table]:
        return super()._candidates(key) if self._is_kept(key) else self.manifest.tables._candidates(key)

    def needed_for(self, need: Need) -> list[Table]:
        with suppress(Miss):
            return self.manifest.tables.needed_for(need)
        return []

    def most_bytes_within(self, start: bytes, end: bytes) -> int:
        with suppress(Miss):
            return self.manifest.tables.most_bytes_within(start, end)
        return self.manifest.snapshot.size

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        return self.manifest.tables.remote_bytes_within(start, end)

    def streams(self, start: bytes, end: bytes, reverse: bool = False) -> list[Stream]:
        ranges = list(pairwise([start, *sorted({bound for bound in self._bounds if start < bound < end}), end]))
        return [chain.from_iterable(self._stream_within(keys, reverse) for keys in ranges[:: -1 if reverse else 1])]

    def _stream_within(self, keys: KeyRange, reverse: bool) -> Stream:
        """All of the range is kept, or none."""
        streams = super().streams if self._is_kept(keys[0]) else self.manifest.tables.streams
        return merge(streams(*keys, reverse), reverse)
