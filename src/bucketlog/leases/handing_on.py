"""Has work keep the leases that it started under when it goes to a pool, a thread or another process.

Python carries no context across those, and offers no hook, so this wraps the standard library's ways of starting them.
That happens when the process first takes a lease. The wrappers pass on nothing but leases.
"""

import gc
import inspect
import os
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from contextvars import Context
from functools import partial
from types import CodeType, FunctionType
from typing import Any, Final

from bucketlog.errors import LeaseLost
from bucketlog.leases.ancestry import note_program
from bucketlog.leases.blocks import (
    Origin,
    blocks_as_parents,
    entered,
    likely_blocks,
    not_opted_out,
    opted_out_stores,
    origin,
    own_blocks,
    possible_blocks,
    without_opted_out,
    worked_for,
)
from bucketlog.leases.parents import FENCES_VARIABLE, ParentLease, decode_parents, encode_parents
from bucketlog.leases.programs import Function, is_mock, leases_to_give, wrap_starters, wrapped

_POOL_METHODS: Final = "apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"
_FIRST_CALLBACK: Final = 3  # its place among the arguments of those that take callbacks

_wrapped: set[tuple[object, str]] = set()
_wrapping = threading.RLock()


def wrap_standard_library() -> None:
    """It loads the modules of pools, since a block may be the first to use one."""
    import multiprocessing.pool
    import multiprocessing.process
    from concurrent.futures import Future

    _wrap(threading.Thread, "start", _start_thread)
    with suppress(RuntimeError):  # once the main thread has ended, they can be neither loaded nor used
        from concurrent.futures.process import ProcessPoolExecutor
        from concurrent.futures.thread import ThreadPoolExecutor

        for executor in ThreadPoolExecutor, ProcessPoolExecutor:
            _wrap(executor, "__init__", partial(_make_pool, 2))
            _wrap(executor, "submit", _submit)
    _wrap(Future, "add_done_callback", _add_callback)
    _wrap(multiprocessing.pool.Pool, "__init__", partial(_make_pool, 1))
    for method in _POOL_METHODS:
        submit: Function = _submit_with_callbacks if method.endswith("_async") else _submit
        if "map" in method:
            submit = partial(_map, _drawn_later if method.startswith("imap") else _drawn_now, submit)
        _wrap(multiprocessing.pool.Pool, method, submit)
    _wrap(multiprocessing.process.BaseProcess, "start", _start_process)
    with _wrapping:
        wrap_starters()


def _wrap(owner: type, name: str, wrapper: Function) -> None:
    """For every block, since a mock that has ended puts the original back."""
    with _wrapping:
        if not isinstance(owner, type) or is_mock(method := getattr(owner, name)):
            return
        inner = inspect.unwrap(method, stop=_is_wrapped_in_place)  # under any tracers
        if _is_original(owner, name, inner):
            _wrap_in_place(inner, wrapper)
        elif (owner, name) not in _wrapped:  # a tracer that does not say what it wraps, or a replacement
            setattr(owner, name, wrapped(method, wrapper))
            # That misses a tracer that was looked up earlier. What it calls has the module's globals.
            module = sys.modules.get(owner.__module__)  # a plug-in may not be there
            for hidden in gc.get_referrers(vars(module)) if module else ():
                if _is_original(owner, name, hidden):
                    _wrap_in_place(hidden, wrapper)
        _wrapped.add((owner, name))


def _is_original(owner: type, name: str, function: object) -> bool:
    code = _code_of(function)
    return code is not None and code.co_qualname == f"{owner.__name__}.{name}" and not code.co_freevars


def _code_of(function: object) -> CodeType | None:
    return function.__code__ if type(function) is FunctionType else None


def _wrap_in_place(method: Any, wrapper: Function) -> None:
    """A bound method that was looked up earlier keeps the function, so the function itself must change."""
    original = FunctionType(method.__code__, method.__globals__, argdefs=method.__defaults__)
    original.__kwdefaults__ = method.__kwdefaults__
    method.__wrapped__ = original  # for its signature
    code = _call_wrapper.__code__
    constants = (partial(wrapper, original) if it == "the wrapper" else it for it in code.co_consts)
    method.__code__ = code.replace(co_consts=tuple(constants))


def _call_wrapper(*args: Any, **kwargs: Any) -> Any:
    """It runs with another module's globals, and a tracer would pass on a parameter. So it is given a constant."""
    wrapper: Any = "the wrapper"
    return wrapper(*args, **kwargs)


def _is_wrapped_in_place(function: object) -> bool:
    return (code := _code_of(function)) is not None and code.co_qualname == _call_wrapper.__qualname__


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


def _run_in_worker(
    parents: list[ParentLease], opted_out: frozenset[str], function: Function, /, *args: Any, **kwargs: Any
) -> Any:
    worked_for[:] = parents  # a thread that earlier work started may be given a part of this
    try:
        return _run_for(Origin(parents=tuple(parents), opted_out=opted_out), function, *args, **kwargs)
    finally:
        worked_for.clear()


class _Arriving:
    """Leases for a worker. They are unpickled before its work, which may be `os.system` itself."""

    def __init__(self, parents: list[ParentLease]) -> None:
        self._parents = parents

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, (self._parents,)


def _arrive(parents: list[ParentLease]) -> list[ParentLease]:
    wrap_standard_library()  # this process may have taken no lease
    return parents


class _Work:
    """A function that was handed to a pool."""

    def __init__(self, function: Function) -> None:
        self._function = function
        self._origin = _certain_origin()

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return _run_for(self._origin, self._function, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return _for_worker(self._function, self._origin, possible_blocks)


class _Initializer:
    """It is work of the blocks that made its pool, in the workers that start while they are open.

    A later worker is started for other work, which a refusal would break along with the pool.
    """

    def __init__(self, function: Function, maker: Origin) -> None:
        self._function, self._maker = function, maker

    def __call__(self, /, *args: Any) -> Any:
        return _run_for(self._origin(), self._function, *args)

    def __reduce__(self) -> tuple[Any, ...]:
        return _for_worker(self._function, self._origin(), likely_blocks)

    def _origin(self) -> Origin:
        return self._maker._replace(likely=tuple(block for block in self._maker.likely if block.is_open))


def _for_worker(function: Function, came_from: Origin, borrowed: Function) -> tuple[Any, ...]:
    parents, opted_out = _run_for(came_from, lambda: (blocks_as_parents(borrowed()), opted_out_stores()))
    return partial, (_run_in_worker, _Arriving(parents), opted_out, function) if parents or opted_out else (function,)


def _has_subinterpreters(pool: object) -> bool:
    """They cannot load bucketlog."""
    return isinstance(pool, getattr(sys.modules.get("concurrent.futures.interpreter"), "InterpreterPoolExecutor", ()))


def _submit(original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    if _has_subinterpreters(pool):
        return original(pool, *args, **kwargs)
    if args:
        args = _Work(args[0]), *args[1:]
    elif "func" in kwargs:
        kwargs["func"] = _Work(kwargs["func"])
    return _run_for(Origin(starts_worker=True), original, pool, *args, **kwargs)


def _map(draw: Function, submit: Function, original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    """The iterable may be a generator, whose code is the caller's."""
    if own_blocks() or likely_blocks() or origin.get().parents:
        if len(args) > 1:
            args = args[0], draw(args[1]), *args[2:]
        elif "iterable" in kwargs:
            kwargs["iterable"] = draw(kwargs["iterable"])
    return submit(original, pool, *args, **kwargs)


def _drawn_now(iterable: Iterable[Any]) -> Iterable[Any]:
    """As the pool would do."""
    return iterable if hasattr(iterable, "__len__") else list(iterable)


def _drawn_later(iterable: Iterable[Any]) -> Iterator[Any]:
    """By the pool's thread. In a context of its own, since it may keep a block open between items."""
    context, end = Context(), object()
    context.run(origin.set, _certain_origin())

    def draw() -> Iterator[Any]:
        items = context.run(lambda: iter(iterable))
        while (item := context.run(next, items, end)) is not end:
            yield item

    return draw()


def _as_callback(function: Any) -> Any:
    return _Work(function) if callable(function) and (own_blocks() or origin.get().parents) else function


def _submit_with_callbacks(original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    kwargs = {name: _as_callback(it) if name.endswith("callback") else it for name, it in kwargs.items()}
    return _submit(original, pool, *args[:_FIRST_CALLBACK], *map(_as_callback, args[_FIRST_CALLBACK:]), **kwargs)


def _add_callback(original: Function, future: object, fn: Function) -> None:
    original(future, _as_callback(fn))


def _make_pool(initializer_at: int, original: Function, pool: object, /, *args: Any, **kwargs: Any) -> None:
    maker = _shared_origin()
    if (maker.likely or maker.parents) and not _has_subinterpreters(pool):
        if callable(kwargs.get("initializer")):
            kwargs["initializer"] = _Initializer(kwargs["initializer"], maker)
        elif len(args) > initializer_at and callable(args[initializer_at]):
            args = *args[:initializer_at], _Initializer(args[initializer_at], maker), *args[initializer_at + 1 :]
    token = origin.set(origin.get()._replace(starts_worker=True))
    try:
        original(pool, *args, **kwargs)
    finally:
        origin.reset(token)


def _certain_origin() -> Origin:
    """For one piece of the caller's work."""
    return origin.get()._replace(certain=tuple(own_blocks()))


def _shared_origin() -> Origin:
    """For something that the caller starts, and that may go on to do anyone's work."""
    parents = tuple(parent.as_likely() for parent in without_opted_out(origin.get().parents))
    return Origin(likely=(*likely_blocks(), *not_opted_out(own_blocks())), parents=parents)


def _start_thread(original: Function, thread: threading.Thread) -> None:
    came_from = _shared_origin()
    if (came_from.likely or came_from.parents) and thread.ident is None and not origin.get().starts_worker:
        run = thread.run

        def run_for_blocks() -> None:
            vars(thread).pop("run", None)  # which refers to the thread
            origin.set(came_from)
            if getattr(sys.flags, "thread_inherit_context", False):  # it would count as the blocks' own code
                entered.set(())
            run()

        thread.run = run_for_blocks  # type: ignore[method-assign]
    original(thread)


class _Inheritance:
    """A process that is spawned, and not forked, takes on the leases as it unpickles this."""

    def __reduce__(self) -> tuple[Any, ...]:
        leases = None if origin.get().starts_worker else leases_to_give()
        return (tuple, ()) if leases is None else (_inherit, (encode_parents(leases),))


def _inherit(fences: str) -> None:
    os.environ[FENCES_VARIABLE] = fences
    with suppress(LeaseLost):  # a write reports it
        note_program(os.getpid(), decode_parents(fences))
    wrap_standard_library()  # a program that it starts without the variable may outlive it, or use another checkout


def _start_process(original: Function, process: Any) -> None:
    process._bucketlog_leases = _Inheritance()
    original(process)


def _in_forked_child() -> None:
    global _wrapping
    _wrapping = threading.RLock()
    origin.set(origin.get()._replace(starts_worker=False))  # this is that worker, and may take leases of its own


os.register_at_fork(after_in_child=_in_forked_child)
