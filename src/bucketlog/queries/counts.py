"""Counts a range from its parts' own counts, corrected by the changes above them. A part holds no deletions."""

from collections.abc import Generator, Iterator
from typing import Final

from bucketlog.local.merge import Stream, merge
from bucketlog.local.table import Table
from bucketlog.local.view import LocalView, Tables
from bucketlog.protocol.records import END, Changes
from bucketlog.queries.slices import KeyRange, estimated_records, tables_in

_RECORDS_FOR_A_CHANGE: Final = 100  # a pass reads about so many in the time that one key is looked up


def count_by_parts(view: LocalView, keys: KeyRange) -> Generator[int, None, bool]:
    """Numbers that add up to the count, each after little work. False, after only zeros, if a pass is quicker."""
    parts = tables_in(view.tables.parts, keys)
    room = estimated_records(parts, keys) // _RECORDS_FOR_A_CHANGE
    for batch in _changes(view, keys):
        if (room := room - len(batch.keys)) < 0:
            return False
        yield 0
    for part in parts:
        yield from _count_in(part, keys)
    beneath, last_blocks = Tables(parts), dict[Table, Changes]()
    for batch in _changes(view, keys):
        replaced = sum(beneath.get(key, last_blocks) is not None for key in batch.keys)
        yield len(batch.keys) - batch.values.count(None) - replaced
    return True


def _changes(view: LocalView, keys: KeyRange) -> Stream:
    return merge([*(level.stream(*keys) for level in view.tables.levels), *(it.stream(*keys) for it in view.layers)])


def _count_in(part: Table, keys: KeyRange) -> Iterator[int]:
    """It reads the records inside the range, or those outside, whichever are fewer."""
    if 2 * estimated_records([part], keys) < part.ref.count:
        yield from (len(batch.keys) for batch in part.stream(*keys))
        return
    yield part.ref.count
    for outside in (b"", keys[0]), (keys[1], END):
        yield from (-len(batch.keys) for batch in part.stream(*outside))
