"""Waiting for something to happen, with a limit that only a hang reaches."""

import asyncio
import selectors
import time


def until(condition, limit_s=60):
    give_up_at = time.monotonic() + limit_s
    while not condition():
        assert time.monotonic() < give_up_at
        time.sleep(0.01)


async def until_async(condition, limit_s, every_s):
    async with asyncio.timeout(limit_s):
        while not condition():
            await asyncio.sleep(every_s)


def readable(files, timeout_s=None):
    """Not by `select`, which fails once earlier tests have left this process with over 1,024 descriptors."""
    with selectors.PollSelector() as selector:
        for file in files:
            selector.register(file, selectors.EVENT_READ)
        return [key.fileobj for key, _ in selector.select(timeout_s)]
