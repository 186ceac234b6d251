"""A process that ends by itself gives its spares' uploads a moment, though nobody has closed their databases."""

import asyncio
import atexit
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Final

PARTING_WAIT_S: Final = 5.0  # enough to repeat a try that hangs
_LOOK_S: Final = 0.005

_uploads: dict[asyncio.Task[None], Callable[[], None]] = {}
_last_waiter = 0  # the id of this process, once it has begun its last wait


def is_too_late_to_hold_exit() -> bool:
    """True in the exit handlers that run after this module's, such as that of `logging`."""
    return _last_waiter == os.getpid()


def hold_exit_for(upload: asyncio.Task[None], hurry: Callable[[], None]) -> None:
    """Call it whenever the task is given more to upload, since a wait that has given up on it forgets it."""
    if upload not in _uploads:
        upload.add_done_callback(lambda _: _uploads.pop(upload, None))
    _uploads[upload] = hurry


def _wait_for_uploads(is_last: bool) -> None:
    """It closes nothing, since a later exit handler may still write."""
    global _last_waiter
    if is_last:
        _last_waiter = os.getpid()
    running = []
    for upload, hurry in _uploads.copy().items():
        with suppress(RuntimeError):  # its loop has just been closed
            if _uploads.pop(upload, None) and upload.get_loop().is_running():
                upload.get_loop().call_soon_threadsafe(hurry)
                running.append(upload)
    give_up_at = time.monotonic() + PARTING_WAIT_S
    while not all(upload.done() for upload in running) and time.monotonic() < give_up_at:
        time.sleep(_LOOK_S)


def _before_threads_are_joined() -> None:
    """A forked child of `multiprocessing` runs no `atexit` handler. Elsewhere, threads may go on for days."""
    parent_process = getattr(sys.modules.get("multiprocessing.process"), "parent_process", bool)
    _wait_for_uploads(is_last=bool(parent_process()))


atexit.register(_wait_for_uploads, is_last=True)
try:
    threading._register_atexit(_before_threads_are_joined)  # type: ignore[attr-defined]
except RuntimeError:  # the process is ending already, and on its main thread that means an exit handler
    if threading.current_thread() is threading.main_thread():
        _wait_for_uploads(is_last=True)
    else:
        _before_threads_are_joined()
os.register_at_fork(after_in_child=_uploads.clear)
