"""Finds a filter's candidates: in the sidecars of a view's tables, and in the layers of its tail."""

import heapq
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from copy import copy
from functools import lru_cache, partial
from itertools import chain, groupby, islice
from operator import itemgetter
from typing import Final, cast
from weakref import WeakKeyDictionary

from bucketlog.environment import Environment
from bucketlog.errors import DiskError, Error
from bucketlog.local.merge import without_deletions
from bucketlog.local.remote_attachments import OutlinedLayer
from bucketlog.local.table import Table
from bucketlog.local.tail import AnyLayer, LazyLayer
from bucketlog.local.view import Columns, LocalView
from bucketlog.protocol.records import Changes, prefix_end
from bucketlog.queries.filters import Filter
from bucketlog.queries.indexes.definitions import Index
from bucketlog.queries.indexes.entries import Entries, ranges_for, spans_for
from bucketlog.queries.indexes.sidecars import Place, build_sidecar, discard_sidecar, find_sidecar
from bucketlog.queries.slices import KeyRange, TableFile, estimated_records, tables_in
from bucketlog.tuning import Tuning

# A pass is quicker than reading more candidates than this many, and this share of the range.
_FEW_CANDIDATES: Final = 2000
_CANDIDATES_SHARE: Final = 0.004
_BATCH_RECORDS: Final = 64
_NUMBER_BYTES: Final = 4

_Candidate = tuple[bytes, dict[Table, Changes]]  # a key, and the block that it was found in

# None for a layer that has been asked only once: a command would never earn back the work of indexing it.
_tail_indexes: WeakKeyDictionary[AnyLayer, dict[Index, tuple[Entries, list[bytes]] | None]] = WeakKeyDictionary()


class Lookup:
    def __init__(
        self, index: Index, ranges: list[KeyRange], view: LocalView, keys: KeyRange, filter: Filter, env: Environment
    ) -> None:
        self._index, self._ranges, self._view, self._keys, self._filter, self._env = (
            index,
            ranges,
            view,
            keys,
            filter,
            env,
        )
        self._tables = tables_in([*view.tables.parts, *view.tables.runs], keys)
        self._records = estimated_records(self._tables, keys)
        # Each further range costs a search of each sidecar, which takes about as long as a candidate.
        self._room = _FEW_CANDIDATES + int(self._records * _CANDIDATES_SHARE) - len(ranges[1:]) * len(self._tables)
        self._places: dict[Table, list[Place]] = {}
        self._spans = spans_for(index.fields, filter.conditions)
        self._page = lru_cache(1)(Table.page)

    @classmethod
    def best(
        cls, indexes: Sequence[Index], view: LocalView, keys: KeyRange, filter: Filter, env: Environment
    ) -> "Lookup | None":
        """A lookup in the index that covers the range and has the most fields narrowed. None if there is none."""
        covering = [it for it in indexes if (start := it.prefix.encode()) <= keys[0] and keys[1] <= prefix_end(start)]
        plans = [(*ranges_for(index.fields, filter.conditions), index) for index in covering]
        used, ranges, index = max(plans, key=itemgetter(0), default=(0, [], None))
        if not (index and used):
            return None
        if holding := view.tables.holding:  # it has only the blocks that it keeps
            kept = next(prefix.decode() for prefix in holding.keep if keys[0].startswith(prefix))
            index = Index(index.fields, max(index.prefix, kept, key=len))
            view = copy(view)  # or a renewal could change its tables after their sidecars were searched
        return cls(index, ranges, view, keys, filter, env)

    def prepare(self) -> Iterator[None]:
        """Search the sidecars, and build those that are missing or damaged. It yields after each that it builds."""
        lacking = [table for table in self._tables if self._room >= 0 and not self._search(table)]
        if self._room < 0 or not lacking:
            return
        with suppress(DiskError):  # a pass needs no room on the disk
            for table in self._built(lacking):
                self._search(table)
                yield

    def candidates(self, reverse: bool) -> Iterator[Columns] | None:
        """Records of the view, in order, among which is every match. None if a pass is needed, or is quicker."""
        if self._room < 0 or len(self._places) < len(self._tables):
            return None
        levels = [self._view.tables.parts, *(level.tables for level in self._view.tables.levels)]
        layers = (it.without_attachments() if isinstance(it, OutlinedLayer) else [it] for it in self._view.layers)
        in_tail = sorted(
            {key for layer in chain.from_iterable(layers) for key in self._keys_in(layer)}, reverse=reverse
        )
        sources = [((key, {}) for key in in_tail), *(self._candidates_in(level, reverse) for level in levels)]
        return self._read(heapq.merge(*sources, key=itemgetter(0), reverse=reverse))

    def _search(self, table: Table) -> bool:
        if not (sidecar := find_sidecar(table, self._index, self._env)):
            return False
        ranges = self._ranges if sidecar.may_reach(self._spans) else []
        try:
            places = sorted(islice(chain.from_iterable(map(sidecar.places, ranges)), max(0, self._room + 1)))
        except Error:
            discard_sidecar(table, self._index, self._env)
            return False
        self._places[table], self._room = places, self._room - len(places)
        self._filter.note(sidecar.types)
        return True

    def _built(self, tables: list[Table]) -> Iterator[Table]:
        from bucketlog.queries.parallel import side_by_side

        tuning = self._env.tuning
        is_long = self._view.is_whole and sum(table.ref.count for table in tables) >= tuning.shared_pass_records / 2
        files = [TableFile(table.path, table.ref) for table in tables] if is_long else []
        with side_by_side(partial(_build, self._index, tuning), files, len(files)) as outcomes:
            for table in tables:
                if not next(outcomes, None):
                    build_sidecar(table, self._index, self._env)
                yield table

    def _candidates_in(self, level: Sequence[Table], reverse: bool) -> Iterator[_Candidate]:
        order = -1 if reverse else 1
        for table in level[::order]:
            for (page, number), places in groupby(self._places.get(table, [])[::order], itemgetter(0, 1)):
                block = table.block(self._page(table, page), number)
                for _, _, at in places:
                    yield block.keys[at], {table: block}

    def _read(self, candidates: Iterable[_Candidate]) -> Iterator[Columns]:
        """Through the whole view, since a newer table or layer may have changed the record."""
        start, end = self._keys
        distinct = (next(same) for key, same in groupby(candidates, itemgetter(0)) if start <= key < end)
        entries = ((key, self._view.get(key, blocks)) for key, blocks in distinct)  # while each block is in the cache
        while some := list(islice(entries, _BATCH_RECORDS)):
            found = {key: entry for key, entry in some if entry}
            yield list(found), [entry[0] for entry in found.values()], [entry[1] for entry in found.values()]

    def _keys_in(self, layer: AnyLayer) -> Iterable[bytes]:
        layer = layer.indexed() if isinstance(layer, LazyLayer) else layer  # which later views share
        known = _tail_indexes.setdefault(layer, {})
        if self._index not in known:
            known[self._index] = None
            return [key for batch in _records_in(layer, self._keys) for key in self._filter.matches(batch)[0]]
        gathered, keys = known[self._index] = known[self._index] or _index_layer(layer, self._index)
        self._filter.note(gathered.types)
        entries = gathered.entries
        found = (entries[bisect_left(entries, low) : bisect_left(entries, high)] for low, high in self._ranges)
        return [keys[int.from_bytes(entry[-_NUMBER_BYTES:])] for entry in chain.from_iterable(found)]


def _build(index: Index, tuning: Tuning, file: TableFile) -> bool:
    """In a worker. A neighbour that is building the same index may have done this table meanwhile."""
    if not find_sidecar(table := file.open(), index, env := Environment(tuning)):
        build_sidecar(table, index, env)
    return True


def _records_in(layer: AnyLayer, keys: KeyRange) -> Iterator[Columns]:
    return (cast(Columns, (it.keys, it.values, it.versions)) for it in without_deletions(layer.stream(*keys)))


def _index_layer(layer: AnyLayer, index: Index) -> tuple[Entries, list[bytes]]:
    """Each entry ends with the number of its key."""
    gathered, keys, start = Entries(index.fields), list[bytes](), index.prefix.encode()
    for more, values, _ in _records_in(layer, (start, prefix_end(start))):
        gathered.add(values, [number.to_bytes(_NUMBER_BYTES) for number in range(len(keys), len(keys) + len(more))])
        keys += more
    gathered.entries.sort()
    return gathered, keys
