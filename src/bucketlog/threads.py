"""Slow work's threads.

The standard pool will not do: a few stalled calls fill it, and it takes no work once the main thread has ended.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


class OwnThreads(ThreadPoolExecutor):
    """Gives each call a thread of its own, which the interpreter waits for at its exit."""

    def __init__(self) -> None:
        super().__init__()
        self._running: set[threading.Thread] = set()

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        future = Future[T]()

        def run() -> None:
            self._running.add(thread := threading.current_thread())
            try:
                if future.set_running_or_notify_cancel():
                    future.set_result(fn(*args, **kwargs))
            except BaseException as error:
                future.set_exception(error)
            finally:
                self._running.discard(thread)

        threading.Thread(target=run, name="bucketlog work", daemon=False).start()
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        for thread in list(self._running) if wait else ():
            thread.join()


OFFLOADED = OwnThreads()


def new_loop() -> asyncio.AbstractEventLoop:
    """One that can still look up a host's name after the main thread has ended."""
    loop = asyncio.new_event_loop()
    loop.set_default_executor(OwnThreads())
    return loop
