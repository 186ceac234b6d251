"""Checks a new layer against what it was made of, since only the base's records could check it against the digest.

It shares no code with the sorting and merging that it checks.
"""

import heapq
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, groupby, starmap, zip_longest
from operator import itemgetter, ne

from bucketlog.errors import Corrupt
from bucketlog.protocol.records import Changes

_Row = tuple[bytes, bytes | None, int]
_key = itemgetter(0)


def require_sorting_of(rounds: Iterable[Changes], made: Iterable[Changes]) -> None:
    _require_same(sorted({row[0]: row for row in _rows(rounds)}.values(), key=_key), made)


def require_merge_of(
    oldest_first: Sequence[Iterable[Changes]], made: Iterable[Changes], deletions: bool = True
) -> None:
    merged = heapq.merge(*map(_rows, reversed(oldest_first)), key=_key)
    newest = (next(rows) for _, rows in groupby(merged, _key))
    _require_same(newest if deletions else (row for row in newest if row[1] is not None), made)


def _rows(batches: Iterable[Changes]) -> Iterator[_Row]:
    return chain.from_iterable(zip(batch.keys, batch.values, batch.versions, strict=True) for batch in batches)


def _require_same(expected: Iterable[_Row], made: Iterable[Changes]) -> None:
    if any(starmap(ne, zip_longest(expected, _rows(made)))):
        raise Corrupt("A new layer does not match the log, so it was not uploaded", advice="Try again.")
