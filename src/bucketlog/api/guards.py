"""Gives the API's calls one of bucketlog's errors when no descriptor is free. Any may need one, to load a module."""

from collections.abc import Callable
from functools import wraps
from inspect import iscoroutinefunction, isfunction
from typing import Any, TypeVar, cast

from bucketlog.local.descriptors import raise_if_shortage

Function = TypeVar("Function", bound=Callable[..., Any])


def guard_methods(*classes: type) -> None:
    """Their public ones, and those by which a lease is taken and a stream is read."""
    for kind in classes:
        for name, method in list(vars(kind).items()):
            if isfunction(method) and (not name.startswith("_") or name in ("_acquire", "_fill", "_past")):
                setattr(kind, name, guarded(method))


def guarded(function: Function) -> Function:
    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except OSError as error:
            raise_if_shortage(error)
            raise

    async def async_call(*args: Any, **kwargs: Any) -> Any:
        try:
            return await function(*args, **kwargs)
        except OSError as error:
            raise_if_shortage(error)
            raise

    return cast(Function, wraps(function)(async_call if iscoroutinefunction(function) else call))
