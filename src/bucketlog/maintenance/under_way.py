"""The upkeep that a process has begun, for one that should not exit in the middle of it."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from bucketlog.checkout import Checkout

_ends: dict[asyncio.Event, Checkout] = {}


@contextmanager
def upkeep_under_way(checkout: Checkout) -> Iterator[None]:
    _ends[end := asyncio.Event()] = checkout
    try:
        yield
    finally:
        del _ends[end]
        end.set()


async def wait_for_upkeep(checkout: Checkout) -> None:
    for end, owner in _ends.copy().items():
        if owner is checkout:
            await end.wait()
