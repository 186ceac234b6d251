"""Iterators that lose nothing when a read is interrupted, cancelled or fails: the next goes on from the same place.

A generator would not do. It ends for good at any exception, and then looks as if it had nothing more to give.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from bucketlog.api.base import AsyncBase, BlockingBase, LoopThread

T = TypeVar("T")
P = ParamSpec("P")


class AsyncStream(AsyncIterator[T]):
    """Hands out batches one item at a time."""

    def __init__(self, database: AsyncBase) -> None:
        self._database = database  # which closes once nothing refers to it
        self._left: list[T] = []  # last first
        self._is_closed = False
        self._filling = asyncio.Lock()  # an interrupted read may still be unwinding when the next begins

    async def __anext__(self) -> T:
        if not await self._fill():
            raise StopAsyncIteration
        return self._take()

    async def aclose(self) -> None:
        self._is_closed, self._left = True, []

    async def _next_batch(self) -> list[T] | None:
        """None at the end. A call that does not return must consume nothing."""
        raise NotImplementedError

    async def _fill(self) -> bool:
        async with self._filling:
            while not self._left:
                if self._is_closed or (batch := await self._next_batch()) is None:
                    return False
                self._left = batch[::-1]
        return True

    def _take(self) -> T:
        item = self._left[-1]
        del self._left[-1]  # not `pop`: a signal's handler can run after any call
        return item


class Stream(Iterator[T]):
    """The blocking form. A batch waits in the async one, so none is ever on its way between threads."""

    def __init__(self, inner: AsyncStream[T], thread: LoopThread) -> None:
        self._inner = inner
        self._thread = thread

    def __next__(self) -> T:
        if not self._inner._left and not self._thread.run(self._inner._fill()):
            raise StopIteration
        return self._inner._take()

    def close(self) -> None:
        self._thread.run(self._inner.aclose())


def blocking_stream(
    method: Callable[Concatenate[Any, P], AsyncStream[T]],
) -> Callable[Concatenate[BlockingBase, P], Stream[T]]:
    """The blocking form of a method that gives a stream."""

    @wraps(method)
    def call(self: BlockingBase, /, *args: P.args, **kwargs: P.kwargs) -> Stream[T]:
        return Stream(method(self._inner, *args, **kwargs), self._thread)

    return call
