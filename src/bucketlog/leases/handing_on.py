"""Has work keep the leases that it started under when it goes to a pool, a thread or another process.

Python carries no context across those, and offers no hook, so this wraps the standard library's ways of starting them.
That happens when the process first takes a lease. The wrappers pass on nothing but leases.
"""

import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from types import ModuleType
from typing import Any, Final

from bucketlog.leases.ancestry import inherited_leases, note_program
from bucketlog.leases.blocks import (
    Origin,
    blocks_as_parents,
    entered,
    likely_blocks,
    not_opted_out,
    origin,
    own_blocks,
    possible_blocks,
)
from bucketlog.leases.parents import FENCES_VARIABLE, ParentLease, decode_parents, encode_parents

Function = Callable[..., Any]

_POOL_METHODS: Final = "apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"
_FIRST_CALLBACK: Final = 3  # its place among the arguments of those that take callbacks
_POPEN_ENV: Final = 10  # its place among the arguments

_wrapped: set[tuple[object, str]] = set()
_wrapping = threading.RLock()


def wrap_standard_library() -> None:
    """It loads the modules of pools, since a block may be the first to use one."""
    import multiprocessing.pool
    import multiprocessing.process
    import subprocess
    from concurrent.futures import Future

    _wrap(threading.Thread, "start", _start_thread)
    with suppress(RuntimeError):  # once the main thread has ended, they can be neither loaded nor used
        from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

        _wrap(ThreadPoolExecutor, "submit", _submit)
        _wrap(ProcessPoolExecutor, "submit", _submit)
    _wrap(Future, "add_done_callback", _add_callback)
    _wrap(multiprocessing.pool.Pool, "__init__", _make_pool)
    for method in _POOL_METHODS:
        _wrap(multiprocessing.pool.Pool, method, _submit_with_callbacks if method.endswith("_async") else _submit)
    _wrap(multiprocessing.process.BaseProcess, "start", _start_process)
    _wrap(subprocess.Popen, "__init__", _start_program)
    _wrap(os, "system", _start_shell)


def _wrap(owner: type | ModuleType, name: str, wrapper: Function) -> None:
    with _wrapping:
        if isinstance(owner, type | ModuleType) and (owner, name) not in _wrapped:  # a test may have mocked it
            original = getattr(owner, name)
            wrapped = wraps(original)(lambda *args, **kwargs: wrapper(original, *args, **kwargs))
            if isinstance(owner, ModuleType):
                wrapped.__module__ = owner.__name__  # where `pickle` looks for it
            setattr(owner, name, wrapped)
            _wrapped.add((owner, name))


def _run_for(came_from: Origin, function: Function, /, *args: Any, **kwargs: Any) -> Any:
    """In the thread's own context, so that what a pool's initializer has set there stays."""
    before = origin.get(), entered.get()
    origin.set(came_from)
    entered.set(())
    try:
        return function(*args, **kwargs)
    finally:
        origin.set(before[0])
        entered.set(before[1])


def _run_in_worker(parents: list[ParentLease], function: Function, /, *args: Any, **kwargs: Any) -> Any:
    wrap_standard_library()  # this process may have taken no lease
    return _run_for(Origin(parents=tuple(parents)), function, *args, **kwargs)


class _Work:
    """A function that was handed to a pool."""

    def __init__(self, function: Function) -> None:
        self._function = function
        self._origin = origin.get()._replace(certain=tuple(own_blocks()))

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return _run_for(self._origin, self._function, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        if parents := _run_for(self._origin, lambda: blocks_as_parents(possible_blocks())):
            return partial, (_run_in_worker, parents, self._function)
        return partial, (self._function,)


def _submit(original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    if isinstance(pool, getattr(sys.modules.get("concurrent.futures.interpreter"), "InterpreterPoolExecutor", ())):
        return original(pool, *args, **kwargs)  # a subinterpreter cannot load bucketlog
    if args:
        args = _Work(args[0]), *args[1:]
    elif "func" in kwargs:
        kwargs["func"] = _Work(kwargs["func"])
    return _run_for(Origin(starts_worker=True), original, pool, *args, **kwargs)


def _as_callback(function: Any) -> Any:
    return _Work(function) if callable(function) and (own_blocks() or origin.get().parents) else function


def _submit_with_callbacks(original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    kwargs = {name: _as_callback(it) if name.endswith("callback") else it for name, it in kwargs.items()}
    return _submit(original, pool, *args[:_FIRST_CALLBACK], *map(_as_callback, args[_FIRST_CALLBACK:]), **kwargs)


def _add_callback(original: Function, future: object, fn: Function) -> None:
    original(future, _as_callback(fn))


def _make_pool(original: Function, /, *args: Any, **kwargs: Any) -> None:
    token = origin.set(origin.get()._replace(starts_worker=True))
    try:
        original(*args, **kwargs)
    finally:
        origin.reset(token)


def _start_thread(original: Function, thread: threading.Thread) -> None:
    came_from = origin.get()
    likely = (*likely_blocks(), *not_opted_out(own_blocks()))
    if (likely or came_from.parents) and thread.ident is None:
        run = thread.run

        def run_for_blocks() -> None:
            vars(thread).pop("run", None)  # which refers to the thread
            origin.set(Origin(likely=likely, parents=came_from.parents))
            run()

        thread.run = run_for_blocks  # type: ignore[method-assign]
    original(thread)


class _Inheritance:
    """A process that is spawned, and not forked, takes on the leases as it unpickles this."""

    def __reduce__(self) -> tuple[Any, ...]:
        parents = [] if origin.get().starts_worker else blocks_as_parents()
        return (_inherit, (parents,)) if parents else (tuple, ())


def _inherit(parents: list[ParentLease]) -> None:
    os.environ[FENCES_VARIABLE] = _joined(parents)


def _start_process(original: Function, process: Any) -> None:
    process._bucketlog_leases = _Inheritance()
    original(process)


def _start_program(original: Function, popen: Any, /, *args: Any, **kwargs: Any) -> None:
    if parents := blocks_as_parents(likely_blocks()):
        is_positional = len(args) > _POPEN_ENV
        given = args[_POPEN_ENV] if is_positional else kwargs.get("env")
        env = {os.fsdecode(name): value for name, value in (os.environ if given is None else given).items()}
        env[FENCES_VARIABLE] = _joined(parents, env.get(FENCES_VARIABLE))
        if is_positional:
            args = *args[:_POPEN_ENV], env, *args[_POPEN_ENV + 1 :]
        else:
            kwargs["env"] = env
    original(popen, *args, **kwargs)
    if parents:
        note_program(popen.pid, parents)


def _start_shell(original: Function, command: Any) -> Any:
    if parents := blocks_as_parents(likely_blocks()):
        import shlex

        fences = shlex.quote(_joined(parents))
        command = f"export {FENCES_VARIABLE}={fences}; {os.fsdecode(command)}"
    return original(command)


def _joined(parents: list[ParentLease], given: str | bytes | None = None) -> str:
    return encode_parents([*(inherited_leases() if given is None else decode_parents(os.fsdecode(given))), *parents])


def _in_forked_child() -> None:
    global _wrapping
    _wrapping = threading.RLock()
    origin.set(origin.get()._replace(starts_worker=False))  # this is that worker, and may take leases of its own


os.register_at_fork(after_in_child=_in_forked_child)
