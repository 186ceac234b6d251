"""Slow work's threads.

The standard pool will not do: a few stalled calls fill it, and it takes no work once the main thread has ended.
"""

import atexit
import os
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from contextvars import ContextVar, copy_context
from functools import partial
from types import BuiltinFunctionType
from typing import Any, TypeVar

T = TypeVar("T")

_MOST_SHARED = 32

waits_for_threads = ContextVar("waits_for_threads", default=False)  # however long the system has none to give


class MayStall(partial[T]):
    """Work on a user's stream, which gets a thread of its own."""


class NoThread(RuntimeError):
    """The system has none to give just now, so none of the work has run."""


def has_real_threads() -> bool:
    """gevent puts in greenlets, which share one thread: they can run only one event loop, and must never block."""
    return isinstance(threading.get_ident, BuiltinFunctionType)


def start_daemon(name: str, work: Callable[[], object]) -> None:
    try:
        threading.Thread(target=work, name=name, daemon=True).start()
    except RuntimeError as error:
        if "shutdown" in str(error):  # of the interpreter, which will start no more. Before 3.13 only its text tells
            raise
        raise NoThread(str(error)) from error


class _Threads:
    """Each ends when there is no more work. A signal handler may interrupt `submit` and call it, so it has no lock."""

    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()
        self._free_places = [None] * _MOST_SHARED
        self._placed: set[int] = set()  # the threads that have one
        self._unfinished: set[Future[Any]] = set()

    def submit(self, work: Callable[[], T]) -> Future[T]:
        future = Future[T]()
        task = partial(copy_context().run, settle, future, work)
        if isinstance(work, MayStall):
            self._start(task)
        else:
            self._share(task, future)
        self._unfinished.add(future)
        future.add_done_callback(self._unfinished.discard)
        return future

    def leave(self) -> None:
        """Before work waits for something that may itself need a thread. If it runs on a shared one, it keeps that."""
        self._free_place()
        if self._waiting and self._free_places:
            with suppress(RuntimeError):
                self._start(self._serve)

    def join(self) -> None:
        """Only for the work that there is now, since a daemon thread may go on asking for more."""
        wait(list(self._unfinished))

    def _start(self, work: Callable[[], None]) -> None:
        start_daemon("bucketlog work", work)

    def _share(self, task: Callable[[], None], future: Future[Any]) -> None:
        self._waiting.append(task)  # first: a thread frees its place, and then looks again
        try:
            if self._free_places:
                self._start(self._serve)
        except RuntimeError:
            if future.cancel():  # otherwise another thread has begun it
                raise

    def _serve(self) -> None:
        with suppress(IndexError):  # no place is free
            while self._waiting:
                self._free_places.pop()
                self._placed.add(thread := threading.get_ident())
                try:
                    with suppress(IndexError):  # no work is left
                        while thread in self._placed:
                            self._waiting.popleft()()
                finally:
                    self._free_place()

    def _free_place(self) -> None:
        with suppress(KeyError):
            self._placed.remove(threading.get_ident())
            self._free_places.append(None)


def settle(future: Future[T], work: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)


OFFLOADED = _Threads()
atexit.register(OFFLOADED.join)  # work that was told to stop removes its unfinished files
os.register_at_fork(after_in_child=OFFLOADED.forget)
