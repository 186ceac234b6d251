"""Keeps a write behind one that its caller has interrupted, though that one has not yet heard so."""

import asyncio
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from contextvars import ContextVar
from itertools import count
from pathlib import Path
from typing import Final

from bucketlog.bucket.client import BucketClient

CANCELLATION_TURNS: Final = 6  # of the loop. A cancellation takes one to pass each `wait_for` or `TaskGroup`
CHECK_S: Final = 0.01

numbers = count(1)  # of all this process's writes, in an order that agrees with every line's


class BlockingCall:
    """A signal handler that makes a call of its own is in the middle of this one, and may go on to abort it.

    So the handler's write waits for this one's, and this one begins no other until the handler has returned.
    """

    def __init__(self, on_return: Callable[[Callable[[], object]], None]) -> None:
        """`on_return` has the call's own thread run a function once it is back to waiting."""
        self.task: asyncio.Future[object] | None = None  # the tasks that it starts may outlive it
        self._on_return = on_return
        self._thread: int | None = None  # while it waits
        self._interrupted: BlockingCall | None = None
        self._writing: list[Path] = []  # to these checkouts
        self._held: set[Path] = set()
        self._blocked_loop: asyncio.AbstractEventLoop | None = None

    @contextmanager
    def waited_for(self) -> Iterator[None]:
        outer, self._thread = _call.get(), threading.get_ident()
        self._interrupted = outer if outer and outer._thread == self._thread else None
        self._blocked_loop = asyncio._get_running_loop()
        try:
            _call.set(self)
            yield
        finally:
            self._thread = self._interrupted = self.task = self._blocked_loop = None
            _call.set(outer)

    def _hold_interrupted(self, folder: Path) -> list["BlockingCall"]:
        calls, call = [], self._interrupted
        while call:
            call._held.add(folder)
            call._on_return(call._held.clear)
            calls.append(call)
            call = call._interrupted
        return calls


_call: ContextVar[BlockingCall | None] = ContextVar("bucketlog_blocking_call", default=None)


def blocked_loop() -> asyncio.AbstractEventLoop | None:
    """The loop that stands still until this call returns. Its tasks may be cancelled before they run again."""
    loop = call._blocked_loop if (call := _call.get()) else None
    return None if loop is asyncio.get_running_loop() else loop  # under gevent, every greenlet sees the same one


def stands_still(loop: asyncio.AbstractEventLoop) -> bool:
    """Whether its tasks may make no progress for as long as this one waits."""
    return loop is not asyncio.get_running_loop() and (loop is blocked_loop() or not loop.is_running())


async def behind_interrupted(client: BucketClient, folder: Path, timeout_s: float) -> None:
    """Afterwards each write that the caller had interrupted has ended, so that any doubt of it is noted."""
    if (call := _call.get()) and (interrupted := call._hold_interrupted(folder)):
        await _wait_while(lambda: any(folder in each._writing for each in interrupted), client, timeout_s)
    loop = asyncio.get_running_loop()
    _count_down(loop, has_passed := loop.create_future(), CANCELLATION_TURNS)
    await has_passed


def _count_down(loop: asyncio.AbstractEventLoop, has_passed: asyncio.Future[None], turns: int) -> None:
    """It is cheaper than `sleep(0)`, which wakes the caller's whole stack each time. The waking is the last turn."""
    if turns > 1:
        loop.call_soon(_count_down, loop, has_passed, turns - 1)
    elif not has_passed.done():
        has_passed.set_result(None)


async def in_callers_order(client: BucketClient, folder: Path, timeout_s: float) -> AbstractContextManager[object]:
    """Gives the block in which to commit. Enter it at once."""
    await behind_interrupted(client, folder, timeout_s)
    if (call := _call.get()) is None or call.task is not asyncio.current_task():
        return nullcontext()
    while True:
        with ExitStack() as writing:
            call._writing.append(folder)  # before it looks, since the handler's database may have another thread
            writing.callback(call._writing.remove, folder)
            if folder not in call._held:
                return writing.pop_all()
        await _wait_while(lambda: folder in call._held, client, timeout_s)


async def _wait_while(condition: Callable[[], bool], client: BucketClient, timeout_s: float) -> None:
    left_s = client.env.patience(timeout_s)
    while condition():
        if not left_s():
            raise client.nothing_written("keep a signal handler's write and the call that it interrupted in order")
        await asyncio.sleep(CHECK_S)
