"""Threads of their own: jobs may run for hours, and would starve the pool that the checkout needs."""

import asyncio
import contextvars
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from bucketlog.tasks import call_on
from bucketlog.threads import start_daemon

T = TypeVar("T")


def in_thread(work: Callable[[], T], ended: asyncio.Event | None = None) -> asyncio.Future[T]:
    """`ended` is set even if the future has been cancelled."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()
    if ended:
        loop, set_ended = asyncio.get_running_loop(), ended.set
        future.add_done_callback(lambda _: call_on(loop, set_ended))

    def run() -> None:
        try:
            future.set_result(work())
        except (StopIteration, SystemExit, KeyboardInterrupt) as error:  # these would end or confuse the event loop
            future.set_exception(RuntimeError(f"the function raised {error!r}"))
        except BaseException as error:
            future.set_exception(error)

    start_daemon("bucketlog job", partial(contextvars.copy_context().run, run))
    return asyncio.wrap_future(future)
