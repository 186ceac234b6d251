"""An event loop on virtual time, whose tasks belong to processes that can be paused or crashed at any await."""

import asyncio
import functools
import heapq
import io
import itertools
import sys
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine
from contextvars import Context, ContextVar, copy_context
from typing import Any, ParamSpec, TypeVar, cast

T = TypeVar("T")
P = ParamSpec("P")

_TICK_S = 1e-6  # every timer is this late, so that rounding cannot leave a sleeper just short of its deadline
_STEPS_WITHOUT_TIME_PASSING = 2_000_000
_TEARDOWN_PASSES = 100


class Stuck(Exception):
    """The run can never finish: a deadlock, a spin, or its time limit."""


class Process:
    """A group of tasks. Whatever they start belongs to it too."""

    def __init__(self, name: str, rate: float = 1.0) -> None:
        self.name = name
        self.rate = rate  # seconds on its timers for each true second
        self.paused = 0  # pauses nest
        self.crashed = False
        self.lost_s = 0.0  # true time that its timers have not counted
        self.held: list[_Callback] = []
        self.on_crash: list[Callable[[], None]] = []  # what the operating system would clean up

    def spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Start a task in this process. After a crash it never ends."""
        context = Context()
        context.run(_process.set, self)
        return asyncio.get_running_loop().create_task(coroutine, context=context)

    def pause(self) -> None:
        self.paused += 1

    def resume(self, timers_lost_s: float = 0.0) -> None:
        if self.crashed:
            return
        self.paused = max(0, self.paused - 1)
        self.lost_s += timers_lost_s
        held, self.held = self.held, []
        running_loop().ready.extend(held)

    def crash(self) -> None:
        """No more of its code runs, not even a `finally`. Requests that it has sent still land."""
        self.paused, self.crashed = 1, True
        while self.on_crash:
            self.on_crash.pop()()


_process: ContextVar[Process] = ContextVar("process")


class _Callback:
    __slots__ = ("args", "context", "due", "function", "lost_s", "process")

    def __init__(self, function: Callable[..., object], args: tuple[Any, ...], context: Context, process: Process):
        self.function: Callable[..., object] | None = function
        self.args = args
        self.context = context
        self.process = process
        self.due = 0.0
        self.lost_s: float | None = None  # a timer's: what its process had lost when it was set

    def cancel(self) -> None:
        self.function, self.args = None, ()

    def cancelled(self) -> bool:
        return self.function is None


class _Task(asyncio.Task[T]):
    """Hashes by its number, not its address, so that asyncio's sets of tasks keep one order on every run."""

    number = 0

    def __hash__(self) -> int:
        return self.number


class VirtualLoop:
    """As much of asyncio's loop as code without sockets or threads uses."""

    def __init__(self, limit_s: float) -> None:
        self.true_time = 0.0
        self.limit_s = limit_s
        self.outside = self.current = Process("outside")
        self.ready: deque[_Callback] = deque()
        self.steps = 0
        self.errors: list[dict[str, Any]] = []
        self.before_step: Callable[[Process], None] | None = None  # may pause or crash the process
        self.before_close: list[Callable[[], None]] = []
        self.after_close: list[Callable[[], None]] = []
        self._timers: list[tuple[float, int, _Callback]] = []
        self._order = itertools.count()
        self._tasks: dict[asyncio.Task[Any], None] = {}  # keeps a crashed process's tasks from being finalised
        self._outside_context = Context()
        self._outside_context.run(_process.set, self.outside)
        self._stopped: dict[Process, None] = {}
        self._closed = False

    def time(self) -> float:
        return (self.true_time - self.current.lost_s) * self.current.rate

    def call_soon(self, function: Callable[..., object], *args: Any, context: Context | None = None) -> _Callback:
        context = copy_context() if context is None else context
        callback = _Callback(function, args, context, context.get(_process, self.current))
        self.ready.append(callback)
        return callback

    call_soon_threadsafe = call_soon

    def call_later(
        self, delay: float, function: Callable[..., object], *args: Any, context: Context | None = None
    ) -> _Callback:
        context = copy_context() if context is None else context
        callback = _Callback(function, args, context, context.get(_process, self.current))
        self._set_timer(callback, self.true_time + max(delay, 0.0) / callback.process.rate + _TICK_S)
        return callback

    def call_at(
        self, when: float, function: Callable[..., object], *args: Any, context: Context | None = None
    ) -> _Callback:
        return self.call_later(when - self.time(), function, *args, context=context)

    def call_outside(self, delay_s: float, function: Callable[..., object], *args: Any) -> _Callback:
        """Call it after that much true time, whatever becomes of the caller's process."""
        return self.call_later(delay_s, function, *args, context=self._outside_context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=cast(asyncio.AbstractEventLoop, self))

    def get_task_factory(self) -> None:
        return None

    def create_task(
        self, coroutine: Coroutine[Any, Any, T], *, name: str | None = None, context: Context | None = None
    ) -> asyncio.Task[T]:
        if context is not None and _process not in context:
            context.run(_process.set, self.current)
        task: _Task[T] = _Task.__new__(_Task)
        task.number = next(self._order)
        _Task.__init__(task, coroutine, loop=cast(asyncio.AbstractEventLoop, self), name=name, context=context)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop, context=self._outside_context)
        return task

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self.errors.append(context)

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return self._closed

    def is_running(self) -> bool:
        return not self._closed

    def _set_timer(self, callback: _Callback, due: float) -> None:
        callback.due, callback.lost_s = due, callback.process.lost_s
        heapq.heappush(self._timers, (due, next(self._order), callback))

    def _step(self, callback: _Callback) -> None:
        if callback.function is None:
            return
        process = callback.process
        if self.before_step is not None and not process.paused:
            self.before_step(process)
        if process.paused:
            process.held.append(callback)
            self._stopped[process] = None
        elif callback.lost_s is not None and callback.lost_s < process.lost_s:
            self._set_timer(callback, max(self.true_time, callback.due + process.lost_s - callback.lost_s))
        else:
            self.current = process
            self.steps += 1
            try:
                callback.context.run(callback.function, *callback.args)
            except Exception as error:
                self.errors.append({"message": f"a callback of {process.name} failed", "exception": error})
            del callback  # from Python 3.12 a failed task's traceback keeps this frame, which would make a cycle

    def run_until_done(self, task: asyncio.Task[Any]) -> None:
        ready, timers, steps_then = self.ready, self._timers, self.steps
        while not task.done():
            if ready:
                self._step(ready.popleft())
                if self.steps - steps_then > _STEPS_WITHOUT_TIME_PASSING:
                    raise self._stuck("tasks are spinning without waiting")
            elif not timers:
                raise self._stuck("every task is waiting for another")
            elif (callback := heapq.heappop(timers)[2]).function is not None:
                if callback.due > self.limit_s:
                    raise self._stuck("the time limit has passed")
                if callback.due > self.true_time + 10 * _TICK_S:
                    steps_then = self.steps
                self.true_time = callback.due
                self._step(callback)

    def _stuck(self, why: str) -> Stuck:
        text = io.StringIO()
        for task in self._tasks:
            step: Any = task.get_coro()
            text.write("\n ")
            while (frame := getattr(step, "cr_frame", None)) is not None:
                text.write(f" > {frame.f_code.co_qualname}:{frame.f_lineno}")
                step = step.cr_await
        return Stuck(f"At {self.true_time:.3f} s {why}. The tasks:{text.getvalue()}")

    def finalise_generator(self, generator: AsyncGenerator[Any, Any]) -> None:
        if not self._closed:
            self.create_task(generator.aclose())

    def close(self) -> None:
        """Unwind every task that is left, in whatever process, so that each closes its files."""
        self.before_step = None
        while self.before_close:
            self.before_close.pop()()
        for _ in range(_TEARDOWN_PASSES):
            for task in list(self._tasks):
                task.cancel()
            for process in self._stopped:
                self.ready.extend(process.held)
                process.held.clear()
            for _ in range(_STEPS_WITHOUT_TIME_PASSING):
                if not self.ready:
                    break
                callback = self.ready.popleft()
                callback.process.paused = 0
                self._step(callback)
            if not self._tasks:
                break
        self._timers.clear()
        self._closed = True
        while self.after_close:
            self.after_close.pop()()


def running_loop() -> VirtualLoop:
    loop: object = asyncio.get_running_loop()
    if not isinstance(loop, VirtualLoop):
        raise RuntimeError("This needs the virtual loop: use `run(coroutine)` or `@virtual`.")
    return loop


def true_time() -> float:
    """Seconds since the run began, as no process's clock need show them."""
    return running_loop().true_time


def run(main: Coroutine[Any, Any, T], *, limit_s: float = 20_000.0) -> T:
    """Like `asyncio.run`, but sleeping costs nothing. An error that a background task dropped fails the run."""
    loop = VirtualLoop(limit_s)
    hooks = sys.get_asyncgen_hooks()
    sys.set_asyncgen_hooks(firstiter=None, finalizer=loop.finalise_generator)
    asyncio._set_running_loop(cast(asyncio.AbstractEventLoop, loop))
    try:
        task = loop.outside.spawn(main)
        loop.run_until_done(task)
        result = task.result()
        if loop.errors:
            raise RuntimeError(loop.errors[0]["message"]) from loop.errors[0].get("exception")
        return result
    finally:
        loop.close()
        asyncio._set_running_loop(None)
        sys.set_asyncgen_hooks(*hooks)


def virtual(test: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
    """Make an async test a plain one that runs on virtual time."""

    @functools.wraps(test)
    def wrapper(*args: P.args, **kwargs: P.kwargs) -> T:
        return run(test(*args, **kwargs))

    return wrapper
