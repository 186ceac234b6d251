"""Keeps faults from stretching a call of many steps past its time limit."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager, nullcontext
from contextvars import ContextVar
from functools import partial

from bucketlog.bucket.client import BucketClient
from bucketlog.job_clock import current_clock
from bucketlog.tasks import set_to

SILENCE_S = 3.0  # which shows an outage
_LEAST_STEP_S = 3.0  # in less, a write could not even be withdrawn


class _Losses:
    def __init__(self) -> None:
        self.task = asyncio.current_task()  # those that it starts have a copy of the context
        self.seconds = 0.0


_losses: ContextVar[_Losses | None] = ContextVar("bucketlog_losses", default=None)


def one_timeout(*, is_shared: bool = True) -> AbstractContextManager[None]:
    """The block's reads and commits share a timeout. Only those in which a request fails use it up."""
    return set_to(_losses, _Losses() if is_shared else None)


def restart_timeout() -> None:
    if losses := _losses.get():
        losses.seconds = 0.0


def step(client: BucketClient, timeout_s: float) -> AbstractContextManager[float]:
    """Gives the timeout of one read or commit. Inside a job, an outage uses none up."""
    losses = _losses.get()
    if losses is None or losses.task is not asyncio.current_task() or current_clock():
        return nullcontext(timeout_s)
    return _shared_step(client, timeout_s, losses)


@contextmanager
def _shared_step(client: BucketClient, timeout_s: float, losses: _Losses) -> Iterator[float]:
    lost_s, began_at, failures, progress = losses.seconds, client.env.now(), client.failures, client.progress
    try:
        yield min(timeout_s, max(timeout_s - lost_s, _LEAST_STEP_S + 12 * client.distance_s))
    finally:
        if client.failures - failures > client.progress - progress:  # a download may go on past any timeout
            losses.seconds = lost_s + client.env.now() - began_at


@asynccontextmanager
async def ended_by_silence(client: BucketClient, after_s: float, is_silent: Callable[[], bool]) -> AsyncIterator[None]:
    """From `after_s` on, the block raises `Unavailable` if the bucket is silent and no download is moving."""
    limit, headway = asyncio.timeout(None), client.headway()

    def look(progress: int) -> None:
        if headway.was_made() or client.progress != progress or not is_silent():
            timers[0] = client.env.call_later(SILENCE_S, partial(look, client.progress))
        else:
            limit.reschedule(-math.inf)

    timers = [client.env.call_later(after_s, partial(look, client.progress))]
    try:
        async with limit:
            yield
    except TimeoutError:
        if not limit.expired():
            raise
        raise client.unavailable(f"read {client.bucket.url}") from None
    finally:
        timers[0].cancel()
