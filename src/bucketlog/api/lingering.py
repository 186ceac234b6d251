"""Keeps a blocking join's loop and client for a moment, so that the next `open` need not connect or find keys."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.api.running_loop import RunningLoop
from bucketlog.bucket.client import BucketClient

_LINGER_S: Final = 1.0

_loops: dict[RunningLoop, bool] = {}  # whoever removes one owns it
_clients: dict[object, tuple[BucketClient, asyncio.Task[None]]] = {}
os.register_at_fork(after_in_child=_loops.clear)


def linger(running: RunningLoop, client: BucketClient, folder: Path) -> None:
    """On that loop. Both end by themselves unless they are taken."""

    async def end_what_is_left() -> None:
        try:
            await asyncio.sleep(_LINGER_S)
        finally:
            if _clients.pop(terms, None):
                await client.aclose()
            if _loops.pop(running, None):
                running.loop.stop()

    terms = _terms(folder, client.bucket.url)
    _clients[terms], _loops[running] = (client, asyncio.create_task(end_what_is_left())), True


def take_loop() -> RunningLoop | None:
    with suppress(KeyError):
        return _loops.popitem()[0]
    return None


def take_client(folder: Path, url: str) -> BucketClient | None:
    """Only one that a new client would be just like."""
    return found[0] if _clients and (found := _clients.pop(_terms(folder, url), None)) else None


def _terms(folder: Path, url: str) -> object:
    return asyncio.get_running_loop(), folder, url, frozenset(os.environ.items())
