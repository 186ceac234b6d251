"""An event loop on a thread of its own."""

import asyncio
import sys
import threading
from contextlib import suppress
from typing import NamedTuple

from bucketlog.bucket.http.forks import hold_during_forks
from bucketlog.errors import Error
from bucketlog.standard_streams import fill_closed_streams
from bucketlog.tasks import stop


class RunningLoop:
    """It runs until it is stopped."""

    def __init__(self) -> None:
        if sys.is_finalizing():  # a new thread would never run, and starting it would wait for ever
            raise Error("Python is exiting, so nothing was done. Make this call before the program ends.")
        fill_closed_streams()
        self.loop = asyncio.new_event_loop()
        hold_during_forks(self.loop)
        self.ended = threading.Event()  # not `is_alive`, which stays false once a signal has interrupted it
        self.thread = threading.Thread(target=_run_loop, args=(self.loop, self.ended), name="bucketlog", daemon=True)
        self.thread.start()


class CallersLoop(NamedTuple):
    """One that somebody else runs and stops."""

    loop: asyncio.AbstractEventLoop
    thread: threading.Thread
    ended: threading.Event


def _run_loop(loop: asyncio.AbstractEventLoop, ended: threading.Event) -> None:
    """It closes the loop itself, since a database that was dropped has no caller left to."""
    try:
        while True:
            with suppress(SystemExit, KeyboardInterrupt):  # from a callback, whose task passes it on to the caller
                loop.run_forever()
                break
        loop.run_until_complete(_end_other_tasks())
    finally:
        ended.set()
        loop.close()


async def _end_other_tasks() -> None:
    await stop(*asyncio.all_tasks() - {asyncio.current_task()})
    await asyncio.get_running_loop().shutdown_asyncgens()
