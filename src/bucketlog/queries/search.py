"""Answers one question about a view: by an index if one helps, and otherwise by a pass over the range."""

import logging
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, Final, TypeVar

from msgspec import UNSET, Struct

from bucketlog.config_file import CONFIG_NAME
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, Error
from bucketlog.local.holding import Miss, lost_piece
from bucketlog.local.view import Columns, LocalView
from bucketlog.protocol.conditions import Condition, require_conditions
from bucketlog.protocol.fields import ABSENT, encode_decimally, read_columns, require_fields
from bucketlog.queries.counts import count_by_parts
from bucketlog.queries.filters import Filter
from bucketlog.queries.indexes.definitions import indexes_in
from bucketlog.queries.passes import Step, pass_over
from bucketlog.queries.slices import KeyRange
from bucketlog.queries.sorting import Order, Sorter

T = TypeVar("T")
R = TypeVar("R")

_SCANNED: Final = "the records scanned"
_MOST_RECORDS_WITHOUT_A_FIELD: Final = 500

logger = logging.getLogger("bucketlog")


class Question(Struct, frozen=True):
    keys: KeyRange
    reverse: bool
    limit: int | None  # of matches
    conditions: Sequence[Condition] = ()
    fields: Sequence[str] | None = None
    order: Order | None = None

    @classmethod
    def of(
        cls, keys: KeyRange, reverse: bool, limit: int | None, where: object, fields: object, sort: object = None
    ) -> "Question":
        conditions = () if where is None else require_conditions(where)
        chosen = None if fields is None else require_fields(fields, "fields")
        return cls(keys, reverse, limit, conditions, chosen, None if sort is None else Order.of(sort))


class Source:
    """The records of a scan. Each call of `map` goes through them all anew."""

    fields: Sequence[str] | None = None  # that the scan asked for. `map` gives whole values all the same

    def __init__(self, env: Environment) -> None:
        self.env = env
        self.warnings: list[str] = []

    def map(self, step: Step[T]) -> Iterator[T]:
        """`step` of each batch, in order. Some are empty, so that no wait for the next is long."""
        raise NotImplementedError

    def batches(self) -> Iterator[Columns]:
        return self.map(_unchanged if self.fields is None else partial(_only_fields, self.fields))

    def counts(self) -> Iterator[int]:
        """Numbers that add up to how many records there are."""
        return self.map(_length)

    def warn(self, warning: str) -> None:
        if warning not in self.warnings:
            self.warnings.append(warning)
        _log_once(warning)


class Listed(Source):
    """Batches that something else has found. An iterator of them serves only once."""

    def __init__(self, batches: Iterable[Columns]) -> None:
        super().__init__(Environment())
        self._batches = batches

    def map(self, step: Step[T]) -> Iterator[T]:
        return map(step, self._batches)


class Search(Source):
    """With its checkout's `folder`, it may use indexes. `damaged` reports damage, and gives the error to raise."""

    def __init__(
        self,
        view: LocalView,
        question: Question,
        env: Environment,
        folder: Path | None,
        damaged: Callable[[Corrupt], Error],
    ) -> None:
        super().__init__(env)
        self.fields = question.fields
        self._view = view
        self._question = question
        self._folder = folder
        self._damaged = damaged

    def map(self, step: Step[T]) -> Iterator[T]:
        return self._reporting_damage(self._map_to_limit(step))

    def counts(self) -> Iterator[int]:
        question, (start, end) = self._question, self._question.keys
        is_of_a_range = start < end and question.limit is None and not (question.conditions or question.order)
        # A copy on demand may list a part with fewer keys than its count.
        may_use_parts = is_of_a_range and self._view.is_whole
        if not (may_use_parts and (yield from self._reporting_damage(count_by_parts(self._view, question.keys)))):
            yield from super().counts()

    def _reporting_damage(self, steps: Generator[T, None, R]) -> Generator[T, None, R]:
        try:
            return (yield from steps)
        except Corrupt as error:
            raise self._damaged(error) from error
        except Miss as miss:
            if not self._view.always_holds(*self._question.keys):
                raise
            raise self._damaged(lost_piece(miss.source.key)) from miss  # an index reads the tables by itself

    def _map_to_limit(self, step: Step[T]) -> Generator[T, None, None]:
        keys, left = self._question.keys, self._question.limit
        if keys[0] >= keys[1] or left == 0:
            return
        if order := self._question.order:
            yield from self._map_sorted(order, step)
            return
        if left is None:
            yield from self._map_all(step)
            return
        with closing(self._map_all(_unchanged)) as batches:
            while left and (batch := next(batches, None)):
                batch = batch[0][:left], batch[1][:left], batch[2][:left]
                if not (left := left - len(batch[0])):
                    batches.close()  # now, since the caller may never ask again
                yield step(batch)

    def _map_sorted(self, order: Order, step: Step[T]) -> Iterator[T]:
        sorter = Sorter(order, limit := self._question.limit)
        for rows, types in self._map_all(partial(order.first_of, limit)):
            sorter.add(rows, types)
            yield step(([], [], []))
        for field, met in sorter.met.items():
            if met == {ABSENT}:
                self.warn(f"Nothing was sorted by {field!r}: none of the records found has that field.")
        yield from map(step, sorter.batches())

    def _map_all(self, step: Step[T]) -> Generator[T, None, None]:
        question, filter = self._question, Filter(self._question.conditions)
        candidates = None
        if (
            question.conditions
            and self._folder
            and self._view.always_holds(*question.keys)
            and (indexes := indexes_in(self._folder.parent / CONFIG_NAME))
        ):
            from bucketlog.queries.indexes.lookup import Lookup

            if lookup := Lookup.best(indexes, self._view, question.keys, filter, self.env):
                for _ in lookup.prepare():
                    yield step(([], [], []))
                candidates = lookup.candidates(question.reverse)
        if candidates is None:
            may_end_early = question.limit is not None and not question.order
            yield from pass_over(
                self._view, question.keys, question.reverse, filter, step, self.env.tuning, may_end_early
            )
            warnings = filter.warnings(_SCANNED)
        else:
            has_matched = False
            for batch in map(filter.matches, candidates):
                has_matched |= bool(batch[0])
                yield step(batch)
            warnings = filter.warnings("the records found in the index")
            if not (has_matched or warnings):
                warnings = yield from self._check_types(step)
        for warning in warnings:
            self.warn(warning)

    def _check_types(self, step: Step[T]) -> Generator[T, None, list[str]]:
        """The warnings of a pass, since an index's types are also those of overwritten records, and of other ranges.

        The first batch usually shows that there are none. A field that is only rare must not cost a whole pass.
        """
        filter, read = Filter(self._question.conditions), 0
        for batch in self._view.batches(*self._question.keys):
            if read >= _MOST_RECORDS_WITHOUT_A_FIELD and not filter.has_met_only_another_type():
                return []
            filter.matches(batch)
            if not filter.never_met():
                return []
            read += len(batch[0])
            yield step(([], [], []))
        return filter.warnings(_SCANNED)


def _only_fields(fields: Sequence[str], batch: Columns) -> Columns:
    """Each value becomes an object of those of the fields that it has, under the names given."""
    keys, values, versions = batch
    objects: list[dict[str, Any]] = [{} for _ in keys]
    for field, column in zip(fields, read_columns(fields, values), strict=True):
        for each, found in zip(objects, column, strict=True):
            if found is not UNSET:
                each[field] = found
    return keys, list(map(encode_decimally, objects)), versions


def _length(batch: Columns) -> int:
    return len(batch[0])


def _unchanged(batch: Columns) -> Columns:
    return batch


@lru_cache(256)
def _log_once(warning: str) -> None:
    """A program may ask the same question every second."""
    logger.warning("%s", warning)
