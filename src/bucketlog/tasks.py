"""Small tools for tasks that wait on one another, or report how far they have come."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

T = TypeVar("T")

_LANES = 8

Progress = Callable[[int, int], None]  # bytes so far, and in all


class Signal:
    """Wakes whoever is waiting now. Waiters check their own condition, so nothing is remembered."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}
        self.relays: list[Signal] = []  # notified with it

    def notify(self) -> None:
        for relay in self.relays:
            relay.notify()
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


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


def retrieve_failure(task: asyncio.Future[Any]) -> None:
    """A done-callback for a shared task, whose waiters may all have gone by the time it fails."""
    if not task.cancelled():
        task.exception()


async def stop(*tasks: asyncio.Task[Any] | None) -> None:
    """Cancel the tasks, and wait until they have ended."""
    running = [task for task in tasks if task is not None]
    for task in running:
        task.cancel()
    await asyncio.gather(*running, return_exceptions=True)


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


async def in_lanes(items: Iterable[T], work: Callable[[T], Awaitable[object]], lanes: int = _LANES) -> None:
    """A few at a time, stopping at the first failure."""
    queue = iter(items)

    async def lane() -> None:
        for item in queue:
            await work(item)

    await run_all([lane() for _ in range(lanes)])


def unreported(done_bytes: int, total_bytes: int) -> None:
    """For a caller that gave no `Progress`."""
