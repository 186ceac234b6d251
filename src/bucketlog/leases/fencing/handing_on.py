"""Labels work with the blocks that it is for, when it goes to a pool, a thread or another process.

Python carries no context across those, and offers no hook, so this wraps the standard library's ways of starting them.
That happens when the process takes a lease. The wrappers pass on nothing but labels. Work that gets past them is under
all of the process's leases, so they leave alone whatever a test or a tracer has put in a method's place.
"""

import os
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from contextvars import Context
from functools import partial
from importlib import import_module
from typing import Any, Final

from msgspec.structs import replace

from bucketlog.leases.fencing.ancestry import own_id
from bucketlog.leases.fencing.blocks import (
    Origin,
    Scope,
    blocks_as_parents,
    entered,
    heard_by_caller,
    likely_blocks,
    losses,
    losses_at_fork,
    not_opted_out,
    numbers_in,
    opted_out_stores,
    origin,
    own_blocks,
    without_opted_out,
)
from bucketlog.leases.fencing.labels import Label, for_another_process, label_for_program
from bucketlog.leases.fencing.programs import wrap_starters
from bucketlog.leases.fencing.wrapping import Function, wrap_function, wrap_method
from bucketlog.tasks import set_to

_POOL_METHODS: Final = "apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"
_FIRST_CALLBACK: Final = 3  # its place among the arguments of those that take callbacks
_JOBLIBS_POOL: Final = "joblib.externals.loky.process_executor"  # it keeps its workers from one block to the next
_PROCESS_POOLS: Final = "concurrent.futures.process", "multiprocessing.pool", _JOBLIBS_POOL


def wrap_standard_library() -> None:
    """Runs for every block, since a mock that has ended puts the original back.

    It loads the modules of pools, since a block may be the first to use one.
    """
    import multiprocessing.pool
    import multiprocessing.process
    from concurrent.futures import Future

    wrap_method(threading.Thread, "start", _start_thread)
    with suppress(RuntimeError):  # once the main thread has ended, they can be neither loaded nor used
        from concurrent.futures.process import ProcessPoolExecutor
        from concurrent.futures.thread import ThreadPoolExecutor

        for executor in ThreadPoolExecutor, ProcessPoolExecutor:
            wrap_method(executor, "__init__", partial(_make_pool, 2))
            wrap_method(executor, "submit", _submit)
    wrap_method(getattr(sys.modules.get(_JOBLIBS_POOL), "ProcessPoolExecutor", None), "submit", _submit)
    wrap_method(Future, "add_done_callback", _add_callback)
    wrap_method(multiprocessing.pool.Pool, "__init__", partial(_make_pool, 1))
    for method in _POOL_METHODS:
        submit: Function = _submit_with_callbacks if method.endswith("_async") else _submit
        if "map" in method:
            submit = partial(_map, _drawn_later if method.startswith("imap") else _drawn_now, submit)
        wrap_method(multiprocessing.pool.Pool, method, submit)
    wrap_method(multiprocessing.process.BaseProcess, "start", _start_process)
    wrap_starters()
    for name in "start_new_thread", "start_new":
        wrap_function("_thread", name, _start_bare_thread)
    _wrap_gevent()


def _wrap_gevent() -> None:
    if greenlet := getattr(sys.modules.get("gevent"), "Greenlet", None):
        greenlet.add_spawn_callback(_label_greenlet)
        for module in "gevent", "gevent.hub":
            wrap_function(module, "spawn_raw", _spawn_raw)
        wrap_method(import_module("gevent.threadpool").ThreadPool, "spawn", _submit)


def _run_for(came_from: Origin, function: Function, /, *args: Any, **kwargs: Any) -> Any:
    """In the thread's own context, so that what a pool's initializer has set there stays."""
    before = origin.get(), entered.get()
    try:
        origin.set(came_from)
        entered.set(())
        return function(*args, **kwargs)
    finally:
        try:
            origin.set(before[0])
        finally:  # a signal's handler may raise in between
            entered.set(before[1])


class _Arriving:
    """A label for a worker. It is unpickled before its work, which may be `os.system` itself."""

    def __init__(self, came_from: Origin) -> None:
        self._came_from = came_from

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, (self._came_from,)


def _arrive(came_from: Origin) -> Origin:
    wrap_standard_library()  # this process may have taken no lease
    return came_from


class _Work:
    """A function that was handed to a pool."""

    def __init__(self, function: Function) -> None:
        self._function = function
        self._origin = _certain_origin()

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return _run_for(self._origin, self._function, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return _for_worker(self._function, _run_for(self._origin, _origin_in_worker))


class _Initializer:
    """It is work of the blocks that made its pool, in the workers that start while they are open.

    A later worker is started for other work, which a refusal would break along with the pool.
    """

    def __init__(self, function: Function, maker: Origin, has_processes: bool) -> None:
        self._function, self._maker, self._own, self._holder = function, maker, own_blocks(), own_id()
        # A worker that is forked cannot ask for these. It runs this before anyone else's work, so they are a label.
        self._leases = [
            (block, replace(parent, holder=self._holder if block in self._own else ""))
            for block in (maker.likely if has_processes else ())
            for parent in block.as_parent(is_certain=False)
        ]

    def __call__(self, /, *args: Any) -> Any:
        if own_id() != self._holder:
            return _run_for(self._origin_in_process(), self._function, *args)
        likely = tuple(block for block in self._maker.likely if block.is_open)
        return _run_for(self._maker._replace(likely=likely, heard=self._heard()), self._function, *args)

    def __reduce__(self) -> tuple[Any, ...]:
        return _for_worker(self._function, self._origin_in_process())

    def _origin_in_process(self) -> Origin:
        parents = (*self._maker.parents, *(parent for block, parent in self._leases if block.is_open))
        return Origin(parents=parents, heard=for_another_process(self._heard(), self._holder))

    def _heard(self) -> dict[Scope, int]:
        lost = losses if own_id() == self._holder else losses_at_fork
        return {**self._maker.heard, **numbers_in(lost, (block.scope for block in self._own))}


def _origin_in_worker() -> Origin:
    heard = for_another_process(heard_by_caller(), own_id())
    return Origin(parents=tuple(blocks_as_parents()), opted_out=opted_out_stores(), heard=heard)


def _for_worker(function: Function, came_from: Origin) -> tuple[Any, ...]:
    return partial, (_run_for, _Arriving(came_from), function) if came_from != Origin() else (function,)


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
    if _is_labelled():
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
    return _Work(function) if callable(function) and _is_labelled() else function


def _submit_with_callbacks(original: Function, pool: object, /, *args: Any, **kwargs: Any) -> Any:
    kwargs = {name: _as_callback(it) if name.endswith("callback") else it for name, it in kwargs.items()}
    return _submit(original, pool, *args[:_FIRST_CALLBACK], *map(_as_callback, args[_FIRST_CALLBACK:]), **kwargs)


def _add_callback(original: Function, future: object, fn: Function) -> None:
    original(future, _as_callback(fn))


def _make_pool(initializer_at: int, original: Function, pool: object, /, *args: Any, **kwargs: Any) -> None:
    maker = _shared_origin()
    if maker != Origin() and not _has_subinterpreters(pool):
        has_processes = not isinstance(pool, _thread_pools())
        if callable(kwargs.get("initializer")):
            kwargs["initializer"] = _Initializer(kwargs["initializer"], maker, has_processes)
        elif len(args) > initializer_at and callable(args[initializer_at]):
            initializer = _Initializer(args[initializer_at], maker, has_processes)
            args = *args[:initializer_at], initializer, *args[initializer_at + 1 :]
    with set_to(origin, origin.get()._replace(starts_worker=True)):
        original(pool, *args, **kwargs)


def _thread_pools() -> tuple[type, ...]:
    from concurrent.futures import ThreadPoolExecutor
    from multiprocessing.pool import ThreadPool

    return ThreadPoolExecutor, ThreadPool


def _is_labelled() -> bool:
    return _certain_origin() != Origin(starts_worker=origin.get().starts_worker)


def _certain_origin() -> Origin:
    """For one piece of the caller's work."""
    return origin.get()._replace(certain=tuple(own_blocks()), heard=heard_by_caller())


def _shared_origin() -> Origin:
    """For something that the caller starts, and that may go on to do anyone's work."""
    came_from = origin.get()
    return Origin(
        likely=(*likely_blocks(), *not_opted_out(own_blocks())),
        parents=tuple(parent.as_likely() for parent in without_opted_out(came_from.parents)),
        shared_on=came_from.shared_on | opted_out_stores(),
        heard=heard_by_caller(),
    )


def _origin_of_thread() -> Origin | None:
    """For a thread or greenlet that the caller starts, if it needs one."""
    came_from = _shared_origin()
    return None if came_from == Origin() or origin.get().starts_worker else came_from


def _label_greenlet(greenlet: Any) -> None:
    """One that was given a context is the work of whichever blocks that names."""
    if greenlet.gr_context is None and (came_from := _origin_of_thread()):
        (context := Context()).run(origin.set, came_from)
        greenlet.gr_context = context


def _spawn_raw(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    _label_greenlet(greenlet := original(*args, **kwargs))
    return greenlet


def _start_bare_thread(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    if args and callable(args[0]) and (came_from := _origin_of_thread()):
        args = partial(_run_for, came_from, args[0]), *args[1:]
    return original(*args, **kwargs)


def _start_thread(original: Function, thread: threading.Thread) -> None:
    if thread.ident is None and (came_from := _origin_of_thread()):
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
        return (_inherit, (label,)) if (label := label_for_program(os.environ)) else (tuple, ())


def _inherit(label: Label) -> None:
    label.take_on()
    wrap_standard_library()  # a program that it starts without the variables may outlive it, or use another checkout


def _start_process(original: Function, process: Any) -> None:
    """A pool's worker gets no label even from a `submit` that is not wrapped, since it will do anyone's work."""
    process._bucketlog_leases = _Inheritance()
    if getattr(getattr(process, "_target", None), "__module__", "") in _PROCESS_POOLS:
        _run_for(Origin(starts_worker=True), original, process)
    else:
        original(process)
