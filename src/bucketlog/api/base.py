"""What every feature of the async and the blocking database builds on."""

import asyncio
import inspect
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import CancelledError, Future, wait
from contextlib import contextmanager, suppress
from functools import wraps
from queue import SimpleQueue
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from bucketlog.errors import Error
from bucketlog.log.checkout import Checkout
from bucketlog.log.commits import CLOSED
from bucketlog.log.doubts import naming_writes

A = TypeVar("A")
T = TypeVar("T")
P = ParamSpec("P")

_STOPPING_WAIT_S = 10.0
_SIGNAL_CHECK_S = 1.0


class AsyncBase:
    def __init__(self, checkout: Checkout, max_staleness: float | None) -> None:
        self._open_checkout: Checkout | None = checkout
        self._max_staleness = max_staleness

    @property
    def _checkout(self) -> Checkout:
        if self._open_checkout is None:
            raise Error(CLOSED)
        return self._open_checkout


def checkout_of(database: AsyncBase) -> Checkout:
    """For the command and the lab. It is no method, so that it stays out of the users' API."""
    return database._checkout


class LoopThread:
    """Runs the async API for blocking callers, and follows the log between their calls."""

    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._pid = os.getpid()
        self._is_closed = False
        self._starting, self._closing = threading.RLock(), threading.RLock()  # a signal handler may call in
        self._thread = threading.Thread(target=self.loop.run_forever, name="bucketlog", daemon=True)
        self._thread.start()

    def run(self, work: Awaitable[T]) -> T:
        with self._running(work) as future:
            return _result(future)

    def run_calling_back(
        self, start: Callable[[Callable[[A], Awaitable[Any]]], Awaitable[T]], function: Callable[[A], Any]
    ) -> T:
        """Run async work that takes a callback, with the user's `function` called on this thread, off the loop."""
        calls: SimpleQueue[tuple[A, Future[Any]] | None] = SimpleQueue()

        async def call_back(argument: A) -> Any:
            answer: Future[Any] = Future()
            answer.set_running_or_notify_cancel()
            calls.put((argument, answer))
            return await asyncio.wrap_future(answer)

        with self._running(start(call_back)) as future:
            future.add_done_callback(lambda _: calls.put(None))
            for argument, answer in iter(calls.get, None):
                try:
                    answer.set_result(function(argument))
                except StopIteration as error:  # a future cannot carry it
                    answer.set_exception(RuntimeError(f"the function raised {error!r}"))
                except Exception as error:
                    answer.set_exception(error)
            return _result(future)

    def require_same_process(self) -> None:
        """Neither the thread nor a SQLite connection survives a fork."""
        if os.getpid() != self._pid:
            raise Error("This database was opened before a fork. Open it again.")

    def _require_other_thread(self) -> None:
        self.require_same_process()
        if threading.current_thread() is self._thread:
            raise Error("A callback runs on its database's own thread, and cannot wait for it. Use another thread.")

    @contextmanager
    def _running(self, work: Awaitable[T]) -> Iterator[Future[T]]:
        """If the block is interrupted, the work has stopped by the time that the caller hears of it.

        The caller's context goes along, and with it the leases that fence its writes.
        """
        call = _Call(work)
        with naming_writes():
            try:
                self._require_other_thread()
                with self._starting:
                    if self._is_closed or not self._thread.is_alive():
                        raise Error(CLOSED)
                    self.loop.call_soon_threadsafe(call.start)
            except Error:
                call.discard()
                raise
            except BaseException:
                self._interrupt(call)
                raise
            try:
                yield call.future
            finally:
                self._interrupt(call)

    def _interrupt(self, call: "_Call[Any]") -> None:
        if not call.future.done():
            with suppress(RuntimeError):  # the loop has closed
                self.loop.call_soon_threadsafe(call.cancel)
                wait([call.future], _STOPPING_WAIT_S)

    def iterate(self, items: AsyncIterator[T]) -> Iterator[T]:
        try:
            while True:
                yield self.run(anext(items))
        except StopAsyncIteration:
            return

    def close(self, last_work: Callable[[], Awaitable[None]] | None = None) -> None:
        """Any number of threads may call it. In a forked child there is nothing to close."""
        if os.getpid() == self._pid:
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
        if not was_closed and self._thread.is_alive():
            asyncio.run_coroutine_threadsafe(_end_other_tasks(), self.loop).result()
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()
            self.loop.close()


class _Call(Generic[T]):
    """Unlike that of `run_coroutine_threadsafe`, its future ends only when its task has."""

    def __init__(self, work: Awaitable[T]) -> None:
        self._work = work
        self._task: asyncio.Future[T] | None = None
        self.future: Future[T] = Future()

    def start(self) -> None:
        self._task = asyncio.ensure_future(self._work)
        self._task.add_done_callback(self._finish)

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()
        else:
            self.discard()

    def discard(self) -> None:
        if isinstance(self._work, Coroutine):
            self._work.close()
        self.future.cancel()
        self.future.set_running_or_notify_cancel()

    def _finish(self, task: asyncio.Future[T]) -> None:
        if task.cancelled():
            self.discard()
        elif (error := task.exception()) is not None:
            self.future.set_exception(error)
        else:
            self.future.set_result(task.result())


def _result(future: Future[T]) -> T:
    try:
        while not wait([future], _SIGNAL_CHECK_S).done:  # a signal may reach another thread, and leave this one asleep
            pass
        return future.result()
    except CancelledError:
        if not future.cancelled():  # it came from the user's own function
            raise
        raise Error("The database was closed during this call. Open it again, and check what was done.") from None


def call_plainly(function: Callable[[A], Any], argument: A) -> Any:
    """Call a blocking caller's function on its own thread, to its end even if it is async."""
    result = function(argument)
    return asyncio.run(_await(result)) if inspect.iscoroutine(result) else result


async def _await(work: Awaitable[T]) -> T:
    return await work


async def _end_other_tasks() -> None:
    others = asyncio.all_tasks() - {asyncio.current_task()}
    for task in others:
        task.cancel()
    await asyncio.gather(*others, return_exceptions=True)
    await asyncio.get_running_loop().shutdown_asyncgens()


class BlockingBase:
    def __init__(self, inner: Any, thread: LoopThread) -> None:
        self._inner = inner  # the async twin
        self._thread = thread


def blocking(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[BlockingBase, P], T]:
    """The blocking form of an async method."""

    @wraps(method)
    def call(self: BlockingBase, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._thread.run(method(self._inner, *args, **kwargs))

    return call


def blocking_iterator(
    method: Callable[Concatenate[Any, P], AsyncIterator[T]],
) -> Callable[Concatenate[BlockingBase, P], Iterator[T]]:
    @wraps(method)
    def call(self: BlockingBase, /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        return self._thread.iterate(method(self._inner, *args, **kwargs))

    return call
