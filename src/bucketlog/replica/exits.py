"""A process that ends by itself gives its spares' uploads a moment, though nobody has closed their databases."""

import asyncio
import atexit
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Final

PARTING_WAIT_S: Final = 2.0
_LOOK_S: Final = 0.005

_uploads: dict[asyncio.Task[None], Callable[[], None]] = {}


def hold_exit_for(upload: asyncio.Task[None], hurry: Callable[[], None]) -> None:
    _uploads[upload] = hurry
    upload.add_done_callback(lambda _: _uploads.pop(upload, None))


def _wait_for_uploads() -> None:
    """It closes nothing, since a later exit handler may still write."""
    running = []
    for upload, hurry in _uploads.copy().items():
        with suppress(RuntimeError):  # its loop has just been closed
            if _uploads.pop(upload, None) and upload.get_loop().is_running():
                upload.get_loop().call_soon_threadsafe(hurry)
                running.append(upload)
    give_up_at = time.monotonic() + PARTING_WAIT_S
    while not all(upload.done() for upload in running) and time.monotonic() < give_up_at:
        time.sleep(_LOOK_S)


atexit.register(_wait_for_uploads)
with suppress(RuntimeError):  # the process is ending already
    # A forked child of `multiprocessing` runs only these.
    threading._register_atexit(_wait_for_uploads)  # type: ignore[attr-defined]
os.register_at_fork(after_in_child=_uploads.clear)
