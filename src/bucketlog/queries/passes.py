"""A pass over every record of a range. A long one is shared among workers, a slice of the keys at a time."""

import pickle
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, Final, NamedTuple, TypeVar, cast

from bucketlog.local.merge import merge, without_deletions
from bucketlog.local.view import Columns, LocalView, Tables
from bucketlog.protocol.records import Changes
from bucketlog.queries.filters import Filter
from bucketlog.queries.slices import PAGES_IN_A_SLICE, KeyRange, TableFile, slices_of, tables_in
from bucketlog.tuning import Tuning

T = TypeVar("T")
Step = Callable[[Columns], T]  # a worker may run it, so it must pickle, and so must its results

_SLICES_IN_A_START: Final = 4  # as many as this process reads while a worker would start
_BATCHES_IN_A_RESULT: Final = 8
_MOST_RESULT_BYTES: Final = 32 << 20  # a slice of huge values is left to the caller, who streams it


class _Slice(NamedTuple):
    keys: KeyRange
    parts: list[TableFile]
    runs: list[TableFile]
    tail: list[Changes]


def pass_over(
    view: LocalView, keys: KeyRange, reverse: bool, filter: Filter, step: Step[T], tuning: Tuning, may_end_early: bool
) -> Iterator[T]:
    """`step` of each batch of matches, in order."""

    def read_here(keys: KeyRange) -> Iterator[T]:
        return map(step, map(filter.matches, view.batches(*keys, reverse)))

    if not view.is_whole:  # only this process can fetch what the copy lacks
        yield from read_here(keys)
        return
    slices = slices_of(view, keys)[:: -1 if reverse else 1]
    is_long = len(slices) * PAGES_IN_A_SLICE * tuning.block_records**2 >= tuning.shared_pass_records
    own = _SLICES_IN_A_START * may_end_early if is_long else len(slices)
    for each in slices[:own]:
        yield from read_here(each)
    if shared := slices[own:]:
        from bucketlog.queries.parallel import side_by_side

        work = partial(_read_slice, reverse, filter, step)
        with side_by_side(work, (_slice_of(view, each, reverse) for each in shared), len(shared)) as replies:
            for each, reply in zip(shared, replies, strict=True):
                if reply:
                    filter.note(reply[1])
                yield from map(pickle.loads, reply[0]) if reply else read_here(each)
                yield step(([], [], []))


def _slice_of(view: LocalView, keys: KeyRange, reverse: bool) -> _Slice:
    parts, runs = (
        [TableFile(table.path, table.ref) for table in tables_in(tables, keys)]
        for tables in (view.tables.parts, view.tables.runs)
    )
    return _Slice(keys, parts, runs, list(merge((layer.stream(*keys, reverse) for layer in view.layers), reverse)))


def _read_slice(
    reverse: bool, filter: Filter, step: Step[Any], slice: _Slice
) -> tuple[list[bytes], dict[str, set[str]]] | None:
    tables = Tables(*([file.open() for file in files] for files in (slice.parts, slice.runs)))
    stream = without_deletions(merge([*tables.streams(*slice.keys, reverse), iter(slice.tail)], reverse))
    results, size = [], 0
    for batch in _gathered(
        (filter.matches(cast(Columns, (it.keys, it.values, it.versions))) for it in stream), reverse
    ):
        results.append(pickle.dumps(step(batch)))
        if (size := size + len(results[-1])) > _MOST_RESULT_BYTES:
            return None
    return results, filter.met


def _gathered(batches: Iterator[Columns], reverse: bool) -> Iterator[Columns]:
    """Fewer and larger, since one process takes in every worker's results. Each comes sorted, and goes in order."""
    held: Columns = [], [], []
    for number, batch in enumerate(batches, 1):
        for column, more in zip(cast(list[list[Any]], held), cast(list[list[Any]], batch), strict=True):
            column += more[::-1] if reverse else more
        if held[0] and not number % _BATCHES_IN_A_RESULT:
            yield held
            held = [], [], []
    yield held
