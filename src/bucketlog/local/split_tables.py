"""The tables of a copy on demand that has moved to a snapshot without downloading it."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, pairwise

from bucketlog.local.holding import Holding, KeyRange, Miss, Need, kept_ranges
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream, merge
from bucketlog.local.remote_manifest import RemoteManifest
from bucketlog.local.remote_table import RemoteTable, without_misses
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.view import Tables


class SplitTables(Tables):
    """Its parts and runs are right only in the kept ranges. Every other key is read from the snapshot's own tables."""

    def __init__(
        self,
        parts: Sequence[Table],
        runs: Sequence[Table],
        holding: Holding,
        manifest: RemoteManifest,
        part_set: TableSet,
    ) -> None:
        super().__init__(without_misses(parts), without_misses(runs), holding=holding)
        self._bounds = sorted(chain.from_iterable(kept_ranges(holding.keep)))
        self.manifest = manifest
        self._open = partial(RemoteTable, part_set, cache=holding.cache)  # the copy may have pieces of the same parts

    @lazy
    def _published(self) -> Tables:
        manifest = self.manifest.read()
        runs = [self._open(ref, is_run=True) for ref in manifest.layer_tables]
        return Tables([self._open(ref) for ref in manifest.parts], runs)

    def _is_kept(self, key: bytes) -> bool:
        return bisect_right(self._bounds, key) % 2 == 1

    def _candidates(self, key: bytes) -> Iterator[Table]:
        return super()._candidates(key) if self._is_kept(key) else self._published._candidates(key)

    def needed_for(self, need: Need) -> list[Table]:
        with suppress(Miss):
            return self._published.needed_for(need)
        return []

    def most_bytes_within(self, start: bytes, end: bytes) -> int:
        with suppress(Miss):
            return self._published.most_bytes_within(start, end)
        return self.manifest.snapshot.size

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        return self._published.remote_bytes_within(start, end)

    def streams(self, start: bytes, end: bytes, reverse: bool = False) -> list[Stream]:
        ranges = list(pairwise([start, *sorted({bound for bound in self._bounds if start < bound < end}), end]))
        return [chain.from_iterable(self._stream_within(keys, reverse) for keys in ranges[:: -1 if reverse else 1])]

    def _stream_within(self, keys: KeyRange, reverse: bool) -> Stream:
        """All of the range is kept, or none."""
        streams = super().streams if self._is_kept(keys[0]) else self._published.streams
        return merge(streams(*keys, reverse), reverse)
