"""Holds an async job still while its lease has lapsed, as a keeper does a command."""

import asyncio
import types
from collections.abc import Awaitable, Callable, Generator
from typing import TYPE_CHECKING, Any, Final

from bucketlog.leases.fencing.fences import entered_fences
from bucketlog.leases.holding.tenure import Tenure

if TYPE_CHECKING:
    pass

from typing import TypeVar

T = TypeVar("T")

_CANCEL_WAIT_S: Final = 1.0
_FROZEN_LOOK_S: Final = 0.1


@types.coroutine
def only_under_lease(
    work: Awaitable[T], tenure: Tenure, after_step: Callable[[float], None]
) -> Generator[Any, None, T]:
    """Await `work`, but hold back its wakings, even a cancellation, while it or a lease that it took is suspended.

    `after_step` is called whenever it lets go of the loop, with the time at which it took that.
    """
    steps = _awaiting(work)
    thrown: BaseException | None = None
    while True:
        began_at = tenure.lease.env.now()
        try:
            awaited = steps.send(None) if thrown is None else steps.throw(thrown)
        except StopIteration as end:
            result: T = end.value
            return result
        finally:
            after_step(began_at)
        thrown = None
        try:
            yield awaited
        except GeneratorExit:
            steps.close()
            raise
        except BaseException as error:
            thrown = error
        while _is_frozen(tenure):
            try:
                yield from _thaw(tenure).__await__()
            except asyncio.CancelledError as error:
                thrown = error


async def _awaiting(work: Awaitable[T]) -> T:
    return await work


def _is_frozen(tenure: Tenure) -> bool:
    return not tenure.has_ended and any(isinstance(it, Tenure) and it.freezes for it in entered_fences())


async def _thaw(tenure: Tenure) -> None:
    while _is_frozen(tenure):
        await asyncio.sleep(_FROZEN_LOOK_S)
    if tenure.has_ended:
        await asyncio.sleep(_CANCEL_WAIT_S)  # so that it wakes to the cancellation that is on its way
