"""The thread on which blocking callers' async work runs."""

import asyncio
import inspect
import os
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

from bucketlog.api.running_loop import CallersLoop, RunningLoop
from bucketlog.bucket.http.forks import FORKED
from bucketlog.checkout import CLOSED, BlockingCall, naming_writes
from bucketlog.errors import Error, InvalidInput
from bucketlog.job_clock import on_clock
from bucketlog.leases.fencing.fences import borrowed_clock
from bucketlog.tasks import call_on

A = TypeVar("A")
T = TypeVar("T")

_STOPPING_WAIT_S = 10.0
_SIGNAL_CHECK_S = 1.0


class LoopThread:
    """Runs the async API for blocking callers, and follows the log between their calls.

    It never runs again once Python is finalizing, though a `__del__` or a suspended generator may still call in.
    """

    def __init__(self, running: RunningLoop | CallersLoop | None = None) -> None:
        running = running or RunningLoop()
        self.loop, self._thread, self._ended = running.loop, running.thread, running.ended
        self._pid = os.getpid()
        self._is_closed = False
        self._starting, self._closing = threading.RLock(), threading.RLock()  # a signal handler may call in

    def run(self, work: Awaitable[T]) -> T:
        return self._finish(_Call(self.loop), work)

    def run_calling_back(
        self, start: Callable[[Callable[[A], Awaitable[Any]]], Awaitable[T]], function: Callable[[A], Any]
    ) -> T:
        """Run async work that takes a callback, with the user's `function` called on this thread, off the loop."""
        call = _Call(self.loop)
        return self._finish(call, start(partial(call.call_back, function)))

    def require_same_process(self) -> None:
        """The thread does not survive a fork."""
        if os.getpid() != self._pid:
            raise Error(FORKED)

    def _require_other_thread(self) -> None:
        self.require_same_process()
        if threading.current_thread() is self._thread:
            raise Error("A callback runs on its database's own thread, and cannot wait for it. Use another thread.")

    def _finish(self, call: "_Call", work: Awaitable[T]) -> T:
        """If the caller is interrupted, the work has stopped by the time that it hears of it.

        The caller's context goes along, and with it the leases that fence its writes.
        """
        with naming_writes(is_own_call=True), on_clock(borrowed_clock()), call.order.waited_for():
            try:
                self._start(call, work)
                task = call.wait()
            except BaseException:
                call.interrupt()
                raise
            if task.cancelled():
                raise Error("The database was closed during this call. Open it again, and check what was done.")
            return cast(T, task.result())

    def _start(self, call: "_Call", work: Awaitable[T]) -> None:
        try:
            self._require_other_thread()
            if sys.is_finalizing():
                raise Error(CLOSED)
            with self._starting:
                if self._is_closed or self._ended.is_set():
                    raise Error(CLOSED)
                call.start(work)
        except Error:
            if isinstance(work, Coroutine):
                work.close()
            raise

    def close(self, last_work: Callable[[], Awaitable[None]] | None = None) -> None:
        """Any number of threads may call it. In a forked child there is nothing to close."""
        if os.getpid() == self._pid and not sys.is_finalizing():
            self._require_other_thread()
            with self._closing:
                try:
                    if last_work and not self._is_closed:
                        self.run(last_work())
                finally:
                    self._end()

    def _end(self) -> None:
        with self._starting:  # so that no call is left waiting on a loop that has stopped
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed and not self._ended.is_set():
            call_on(self.loop, self.loop.stop)
            self._thread.join()


class _Call:
    """Work on the loop, for a caller that waits on another thread. It takes no lock, for signal handlers' sake."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._is_started = False
        self._task: asyncio.Future[Any] | None = None
        self._for_caller: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self.order = BlockingCall(self._for_caller.put)

    def start(self, work: Awaitable[Any]) -> None:
        def begin() -> None:
            self._task = self.order.task = asyncio.ensure_future(work)
            self._task.add_done_callback(lambda _: self._for_caller.put(None))

        self._is_started = True
        call_on(self._loop, begin)

    async def call_back(self, function: Callable[[A], Any], argument: A) -> Any:
        answer: asyncio.Future[Any] = self._loop.create_future()

        def settle(setter: Callable[[Any], None], outcome: object) -> None:
            if not answer.done():
                setter(outcome)

        def on_callers_thread() -> None:
            try:
                settling = partial(settle, answer.set_result, function(argument))
            except StopIteration as error:  # a future cannot carry it
                settling = partial(settle, answer.set_exception, RuntimeError(f"the function raised {error!r}"))
            except Exception as error:
                settling = partial(settle, answer.set_exception, error)
            call_on(self._loop, settling)

        self._for_caller.put(on_callers_thread)
        return await answer

    def wait(self) -> asyncio.Future[Any]:
        while not (self._task and self._task.done()):
            if self._loop.is_closed() and not self._task:  # by a signal handler, just as this call began
                raise Error(CLOSED)
            with suppress(Empty):  # a signal may reach another thread, and leave this one asleep
                if step := self._for_caller.get(timeout=_SIGNAL_CHECK_S):
                    step()
        return self._task

    def interrupt(self) -> None:
        def cancel() -> None:
            if not (self._task and self._task.cancel()):
                self._for_caller.put(None)

        if self._is_started:
            with suppress(RuntimeError, Empty):  # the loop has closed, or the work is slow to stop
                self._loop.call_soon_threadsafe(cancel)
                while self._for_caller.get(timeout=_STOPPING_WAIT_S):
                    pass


def call_plainly(function: Callable[[A], Any], argument: A) -> Any:
    """Call a blocking caller's function on its own thread, to its end even if it is async."""
    result = function(argument)
    if not inspect.iscoroutine(result):
        return result
    if asyncio._get_running_loop():
        result.close()
        raise InvalidInput(
            "A blocking call cannot run an async function inside a running event loop. Nothing was written. "
            "Give a plain function, or use `bucketlog.aio`."
        )
    return asyncio.run(result)
