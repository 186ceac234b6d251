"""Freezes a coroutine while its tenure is suspended, as a keeper does a command."""

import asyncio
import types
from collections.abc import Awaitable, Generator
from typing import Any, Final, TypeVar

from bucketlog.leases.tenure import Tenure

T = TypeVar("T")

_CANCEL_WAIT_S: Final = 1.0


@types.coroutine
def only_under_lease(work: Awaitable[T], tenure: Tenure) -> Generator[Any, None, T]:
    """Await `work`, but hold back each of its wakings, even a cancellation, until the tenure is resumed or ended."""
    steps = _awaiting(work)
    thrown: BaseException | None = None
    while True:
        try:
            awaited = steps.send(None) if thrown is None else steps.throw(thrown)
        except StopIteration as end:
            result: T = end.value
            return result
        thrown = None
        try:
            yield awaited
        except GeneratorExit:
            steps.close()
            raise
        except BaseException as error:
            thrown = error
        while tenure.is_suspended:
            try:
                yield from _thaw(tenure).__await__()
            except asyncio.CancelledError as error:
                thrown = error


async def _awaiting(work: Awaitable[T]) -> T:
    return await work


async def _thaw(tenure: Tenure) -> None:
    if not await tenure.goes_on_after(0):
        await asyncio.sleep(_CANCEL_WAIT_S)  # so that it wakes to the cancellation that is on its way
