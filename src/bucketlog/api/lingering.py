"""Keeps a blocking join's loop and client for a moment, so that the next `open` need not connect or find keys."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.api.running_loop import RunningLoop
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.credentials.identity import identity_digest

_LINGER_S: Final = 1.0

_loops: dict[RunningLoop, bool] = {}  # whoever removes one owns it
_clients: dict[object, tuple[BucketClient, asyncio.Task[None]]] = {}
os.register_at_fork(after_in_child=_loops.clear)


def linger(running: RunningLoop, client: BucketClient, folder: Path, settings: object) -> None:
    """On that loop, with the `current_settings` from before the client was made. Both end unless they are taken."""

    async def end_what_is_left() -> None:
        try:
            await asyncio.sleep(_LINGER_S)
        finally:
            if _clients.pop(terms, None):
                await client.aclose()
            if _loops.pop(running, None):
                running.loop.stop()

    terms = running.loop, folder, client.bucket.url, settings
    _clients[terms], _loops[running] = (client, asyncio.create_task(end_what_is_left())), True


def take_loop() -> RunningLoop | None:
    with suppress(KeyError):
        return _loops.popitem()[0]
    return None


def take_client(folder: Path, url: str) -> BucketClient | None:
    """Only one that a new client would be just like."""
    if not _clients:
        return None
    found = _clients.pop((asyncio.get_running_loop(), folder, url, current_settings()), None)
    return found[0] if found else None


def current_settings() -> object:
    """The variables, AWS files and logins that a new client would go by. Equal to nothing if they cannot be read."""
    return frozenset(os.environ.items()), identity_digest(os.environ) or object()
