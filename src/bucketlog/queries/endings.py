"""Keeps a scan that has failed from seeming to have ended."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import TypeVar

from bucketlog.errors import Error

T = TypeVar("T")


def all_of(groups: Iterable[Iterable[T]]) -> Iterator[T]:
    """Flattens. An exception, such as Ctrl-C, ends a generator for good, which must not pass for the last record."""
    has_ended = False

    def each() -> Iterator[Iterable[T]]:
        nonlocal has_ended
        yield from groups
        has_ended = True

    def require_end() -> None:
        if not has_ended:
            raise Error("This scan was interrupted, and cannot go on. Scan again, starting after its last key.")

    return chain(chain.from_iterable(each()), iter(require_end, None))
