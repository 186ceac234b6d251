"""Holds bucketlog's event loops still during a fork.

A child has only the thread that forked. Any lock that another held, in OpenSSL or for an import, stays locked there.
"""

import asyncio
import os
import threading
import time
import weakref
from contextlib import suppress

FORKED = "This database was opened before a fork. Open it again."
_LONGEST_WAIT_S = 5.0  # a loop may itself be waiting for the thread that forks


class _Loops:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self._loops: list[weakref.ref[asyncio.AbstractEventLoop]] = []
        self._forking = threading.RLock()
        self._forked = threading.Event()

    def add(self, loop: asyncio.AbstractEventLoop) -> None:
        """Call it before the loop's thread starts."""
        with self._forking:
            self._loops = [*(ref for ref in self._loops if (old := ref()) and not old.is_closed()), weakref.ref(loop)]

    def hold(self) -> None:
        """Pauses the loops in the order of their making, so that one which renews leases pauses for least long."""
        self._forking.acquire()
        self._forked, give_up_at = threading.Event(), time.monotonic() + _LONGEST_WAIT_S
        for loop in filter(None, (ref() for ref in self._loops)):
            if loop is not asyncio._get_running_loop():
                is_held = threading.Event()
                with suppress(RuntimeError):  # it has closed
                    loop.call_soon_threadsafe(_stand_still, is_held, self._forked)
                while not (loop.is_closed() or time.monotonic() > give_up_at or is_held.wait(0.01)):
                    pass

    def release(self) -> None:
        self._forked.set()
        self._forking.release()


def _stand_still(is_held: threading.Event, forked: threading.Event) -> None:
    is_held.set()
    forked.wait(2 * _LONGEST_WAIT_S)


_loops = _Loops()
hold_during_forks = _loops.add
os.register_at_fork(before=_loops.hold, after_in_parent=_loops.release, after_in_child=_loops.forget)
