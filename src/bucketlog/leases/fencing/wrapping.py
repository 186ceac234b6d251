"""Puts a wrapper in the place of a library's function."""

import inspect
import sys
from collections.abc import Callable
from functools import wraps
from types import FunctionType
from typing import Any, Final
from weakref import WeakSet

Function = Callable[..., Any]

_LIBRARIES: Final = frozenset({*sys.stdlib_module_names, "gevent", "joblib", "uvloop"} - {"builtins", "unittest"})

_wrappers: WeakSet[Function] = WeakSet()
_seen: dict[tuple[type, str], object] = {}


def wrap_method(owner: object, name: str, wrapper: Function) -> None:
    """`wrapper` gets the method as its first argument. A fake stays as it is, and so does a tracer that hides it."""
    if not isinstance(owner, type) or _seen.get((owner, name)) is getattr(owner, name, ()):
        return
    for base in owner.__mro__:
        if hasattr(base, name) and base.__module__.partition(".")[0] in _LIBRARIES:
            _wrap(base, name, wrapper)
            break
    _seen[owner, name] = getattr(owner, name, ())


def wrap_function(module: str, name: str, wrapper: Function) -> None:
    """Likewise for a function of a module, if that is loaded."""
    original: Any = getattr(sys.modules.get(module), name, None)
    if not _is_wrapper(original) and str(getattr(original, "__module__", "")).partition(".")[0] in _LIBRARIES:
        _replace(sys.modules[module], name, original, wrapper)


def _wrap(owner: type, name: str, wrapper: Function) -> None:
    inner = inspect.unwrap(original := getattr(owner, name), stop=_is_wrapper)
    own_names = [f"{base.__qualname__}.{name}" for base in owner.__mro__]
    if not _is_wrapper(inner) and getattr(inner, "__qualname__", "") in own_names:
        _replace(owner, name, original, wrapper)


def _replace(owner: object, name: str, original: Function, wrapper: Function) -> None:
    _wrappers.add(wrapped := wraps(original)(lambda *args, **kwargs: wrapper(original, *args, **kwargs)))
    setattr(owner, name, wrapped)


def _is_wrapper(function: object) -> bool:
    return type(function) is FunctionType and function in _wrappers
