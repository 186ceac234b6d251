"""Sizes up a range of keys, and cuts it into slices of like work, from the tops of its tables' indexes."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Final, NamedTuple

from bucketlog.local.table import Table
from bucketlog.local.view import LocalView
from bucketlog.protocol.manifest import PartRef

KeyRange = tuple[bytes, bytes]

PAGES_IN_A_SLICE: Final = 8  # about 15 ms of work


class TableFile(NamedTuple):
    """A table that something else keeps on disk, as a view does for its workers."""

    path: Path
    ref: PartRef

    def path_of(self, ref: PartRef) -> Path:
        return self.path

    def open(self) -> Table:
        return Table(self, self.ref)


def tables_in(tables: Iterable[Table], keys: KeyRange) -> list[Table]:
    start, end = keys
    return [table for table in tables if table.ref.first < end and table.ref.last >= start]


def slices_of(view: LocalView, keys: KeyRange) -> list[KeyRange]:
    tables = tables_in([*view.tables.parts, *view.tables.runs], keys)
    ends = sorted({key for table in tables for key in _page_ends(table, keys)})
    return list(pairwise([keys[0], *ends[PAGES_IN_A_SLICE::PAGES_IN_A_SLICE], keys[1]]))


def estimated_records(tables: Iterable[Table], keys: KeyRange) -> int:
    """The records in that range, to within a page of each table at its ends."""
    return sum(
        table.ref.count
        if keys[0] <= table.ref.first and table.ref.last < keys[1]
        else table.ref.count * len(_page_ends(table, keys)) // len(table.root.last_keys)
        for table in tables
    )


def _page_ends(table: Table, keys: KeyRange) -> list[bytes]:
    ends = table.root.last_keys
    return ends[bisect_left(ends, keys[0]) : bisect_left(ends, keys[1])]
