"""Small tools for tasks that wait on one another, or report how far they have come."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, TypeVar

T = TypeVar("T")

_AT_ONCE = 8
SHORTAGES = OSError, RuntimeError, MemoryError  # of descriptors, threads and memory: a background loop outlasts them

Progress = Callable[[int, int], None]  # bytes so far, and in all


class Signal:
    """Wakes whoever is waiting now. Waiters check their own condition, so nothing is remembered."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}
        self.relays: list[Flag] = []  # set with it

    def notify(self) -> None:
        for relay in self.relays:
            relay.set()
        for waiter in self._waiters:
            _wake(waiter)

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return at the next `notify`, or after the timeout."""
        loop = asyncio.get_running_loop()
        waiter = loop.create_future()
        self._waiters[waiter] = None
        # Some loops round timers down to milliseconds, and a caller waiting for a deadline would spin.
        timer = None if timeout_s is None else loop.call_later(max(timeout_s, 0.001), _wake, waiter)
        try:
            await waiter
        finally:
            del self._waiters[waiter]
            if timer:
                timer.cancel()


class Flag:
    """Wakes one loop. Unlike a `Signal` it stays set, so nothing is missed while that loop is busy."""

    def __init__(self) -> None:
        self._signal = Signal()
        self._is_set = False

    def set(self) -> None:
        self._is_set = True
        self._signal.notify()

    def clear(self) -> None:
        self._is_set = False

    async def wait(self, timeout_s: float) -> bool:
        """False after the timeout."""
        if not self._is_set:
            await self._signal.wait(None if timeout_s == math.inf else timeout_s)
        return self._is_set


class Children:
    """The tasks that one object has started, which end when it is closed."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._loops: dict[object, asyncio.Task[None]] = {}

    def start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks[task := start_lazily(work)] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def ensure(self, loop: Callable[[], Coroutine[Any, Any, None]]) -> asyncio.Task[None]:
        """Start it, unless it is running."""
        if (task := self._loops.get(loop)) is None or task.done():
            task = self._loops[loop] = self.start(loop())
        return task

    def cancel(self) -> None:
        self._loops.clear()
        for task in self._tasks:
            task.cancel()

    async def close(self) -> None:
        while self._tasks:  # one may start another as it ends
            await stop(*self._tasks)


def start_lazily(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """None of it runs before this returns, even if the caller's loop has a task factory, which may be an eager one."""
    loop = asyncio.get_running_loop()
    return asyncio.Task(work, loop=loop) if loop.get_task_factory() else loop.create_task(work)


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


def retrieve_failure(task: asyncio.Future[Any]) -> None:
    """A done-callback for a shared task, whose waiters may all have gone by the time it fails."""
    if not task.cancelled():
        task.exception()


async def stop(*tasks: asyncio.Task[Any] | None) -> None:
    """Cancel the tasks, and wait until they have ended and their callbacks have run."""
    running = [task for task in tasks if task is not None]
    for task in running:
        task.cancel()
    ending = asyncio.gather(*running, return_exceptions=True)
    # Newer Pythons gather ended tasks at once, without giving the loop a turn.
    await (asyncio.sleep(0) if running and ending.done() else ending)


@contextmanager
def set_to(variable: ContextVar[T], value: T) -> Iterator[None]:
    """For the block, and for the tasks that it starts."""
    token = variable.set(value)
    try:
        yield
    finally:
        with suppress(ValueError):  # a task that is dropped with its loop ends in another context
            variable.reset(token)


def call_on(loop: asyncio.AbstractEventLoop, function: Callable[..., object], *arguments: object) -> None:
    """Schedules the call from any thread. A loop that has closed has nobody left to tell."""
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(function, *arguments)


async def to_the_end(work: Awaitable[T]) -> T:
    """For brief work: if the caller is cancelled, it first waits for the work to finish."""
    task = asyncio.ensure_future(work)
    task.add_done_callback(retrieve_failure)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        await asyncio.wait([task])
        raise


async def run_all(work: Iterable[Awaitable[object]]) -> None:
    """Raises the first failure as it is, once the rest have been cancelled."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        # Shielded so that each is cancelled once: a second time would cut short its cleaning up.
        await asyncio.gather(*map(asyncio.shield, tasks))
    finally:
        await stop(*tasks)


async def run_each(items: Iterable[T], work: Callable[[T], Awaitable[object]], at_once: int = _AT_ONCE) -> None:
    """Runs `work` on each item, a few at a time, and stops at the first failure."""
    queue = iter(items)

    async def worker() -> None:
        for item in queue:
            await work(item)

    await run_all([worker() for _ in range(at_once)])


def unreported(done_bytes: int, total_bytes: int) -> None:
    """The `Progress` of a caller that gave none."""


async def race(
    work: Coroutine[Any, Any, T],
    *rivals: asyncio.Task[Any],
    until: asyncio.Event | None = None,
    timeout_s: float = math.inf,
) -> T | None:
    """The result of `work`, or None if it was given up because a rival ended, the event was set or the time passed."""
    task, waits = asyncio.create_task(work), [asyncio.create_task(until.wait())] if until else []
    try:
        timeout = None if timeout_s == math.inf else max(timeout_s, 0.001)
        await asyncio.wait([task, *rivals, *waits], timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return task.result() if task.done() else None
    finally:
        await stop(task, *waits)
