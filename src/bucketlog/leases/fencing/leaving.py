"""Context managers that end with their `with` statement, even if a signal's handler raises as that ends.

Python may run a handler as `__exit__` begins, before any `try` in it. The generator of a plain `contextmanager` then
stays suspended for as long as the exception is kept. But the statement always drops its reference to `__exit__`.
"""

import weakref
from collections.abc import Callable, Generator, Iterator
from contextlib import _GeneratorContextManager
from functools import partial, wraps
from inspect import GEN_CREATED, GEN_SUSPENDED, getgeneratorstate
from typing import Any, ParamSpec, TypeVar

T = TypeVar("T")
P = ParamSpec("P")


class _WatchedExit:
    """Gives the `with` statement, which asks before it enters, an `__exit__` that nothing else refers to."""

    def __get__(self, manager: "_Manager[Any] | None", _: object = None) -> Callable[..., bool | None]:
        if manager is None:  # as by an `ExitStack`
            return _Manager.exit
        exit = partial(_Manager.exit, manager)
        if getgeneratorstate(manager.gen) == GEN_CREATED:
            manager.watch = weakref.ref(exit, partial(_close_if_suspended, manager.gen))
        return exit


class _Manager(_GeneratorContextManager[T]):
    watch: object = None
    __exit__ = _WatchedExit()

    def exit(self, *details: Any) -> bool | None:
        try:
            return super().__exit__(*details)
        finally:
            if getgeneratorstate(self.gen) != GEN_SUSPENDED:
                self.watch = None  # an exception that a handler raised in its callback would be lost


def _close_if_suspended(generator: Generator[Any, Any, Any], _: object) -> None:
    if getgeneratorstate(generator) == GEN_SUSPENDED:
        generator.close()


def always_left(function: Callable[P, Iterator[T]]) -> Callable[P, _GeneratorContextManager[T]]:
    """Use it in place of `contextmanager`."""

    @wraps(function)
    def manager(*args: P.args, **kwargs: P.kwargs) -> _GeneratorContextManager[T]:
        return _Manager(function, args, kwargs)  # type: ignore[arg-type]

    return manager
