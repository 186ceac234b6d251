"""An attribute that is worked out when first read."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

T = TypeVar("T")


class lazy(Generic[T]):
    """Like `functools.cached_property`, without the lock that it has in Python 3.11.

    A read may hold no lock: a signal handler or a fork can come in the middle of it.
    """

    def __init__(self, compute: Callable[[Any], T]) -> None:
        self._compute = compute

    def __get__(self, instance: object, _owner: type) -> T:
        value = vars(instance)[self._compute.__name__] = self._compute(instance)
        return value
