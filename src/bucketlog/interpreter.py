"""Keeps other threads and the garbage collector from holding the interpreter for long, while a loop must be quick."""

import gc
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager

_SHORT_INTERVAL_S = 3e-4  # every waiting thread wakes this often
_MANY_OBJECTS = 30_000


class _ShortSwitchInterval:
    """Each system call gives up the GIL, and every busy thread then keeps it for one interval: 5 ms by default."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._users = 0
        self._usual_s = 0.0

    @contextmanager
    def __call__(self) -> Iterator[None]:
        with self._lock:
            self._users += 1
            if self._users == 1:
                self._usual_s = sys.getswitchinterval()
                sys.setswitchinterval(min(self._usual_s, _SHORT_INTERVAL_S))
        try:
            yield
        finally:
            with self._lock:
                self._users -= 1
                if not self._users:
                    self._restore()

    def reset(self) -> None:
        """Runs in a forked child, which has none of the users' threads."""
        if self._users:
            self._restore()
        self._lock, self._users = threading.Lock(), 0

    def _restore(self) -> None:
        if sys.getswitchinterval() < 1.1 * _SHORT_INTERVAL_S:  # unless the program has set its own meanwhile
            sys.setswitchinterval(self._usual_s + 1e-7)  # Python rounds down to microseconds


@contextmanager
def infrequent_gc() -> Iterator[None]:
    """A crowd's proposals live for a round and make no cycles, yet walking them took a tenth of a combiner's time."""
    young, *older = gc.get_threshold()
    gc.set_threshold(young and max(young, _MANY_OBJECTS), *older)
    try:
        yield
    finally:
        if gc.get_threshold()[0] == _MANY_OBJECTS > young:  # unless the program has set its own meanwhile
            gc.set_threshold(young, *older)


short_switch_interval = _ShortSwitchInterval()
os.register_at_fork(after_in_child=short_switch_interval.reset)
