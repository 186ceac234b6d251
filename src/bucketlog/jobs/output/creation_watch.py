"""Asks Linux whether anything was ever made in a folder, which no date can prove."""

import os
import sys
from contextlib import suppress
from functools import cache, cached_property
from pathlib import Path
from typing import Any, Final, Self

_MOVED_TO, _CREATE, _ONE_SHOT = 0x80, 0x100, 0x8000_0000
_EVENTS_BYTES: Final = 1 << 16


class CreationWatch:
    """The kernel removes the watch at its first event, or with its folder. So no event is needed, or can be missed."""

    def __init__(self, folder: Path, descriptor: int, number: int) -> None:
        self._folder, self._watched = folder, folder.stat()
        self._descriptor, self._number = descriptor, number

    @classmethod
    def begin(cls, folder: Path) -> Self | None:
        """None on other systems, and if the user's watches are used up."""
        if sys.platform == "linux":
            with suppress(OSError, ImportError):
                descriptor, events = _instance(), _CREATE | _MOVED_TO | _ONE_SHOT
                with suppress(BlockingIOError):
                    os.read(descriptor, _EVENTS_BYTES)
                if (number := _libc().inotify_add_watch(descriptor, os.fsencode(folder), events)) >= 0:
                    return cls(folder, descriptor, number)
        return None

    @cached_property
    def saw_nothing(self) -> bool:
        """Asking ends the watch. False if another folder has taken its place."""
        if _libc().inotify_rm_watch(self._descriptor, self._number) or not self._folder.exists():
            return False
        return os.path.samestat(self._watched, self._folder.stat())


@cache
def _instance() -> int:
    """One for the process, since a user has few and closing one is slow."""
    descriptor: int = _libc().inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
    if descriptor < 0:
        raise OSError("inotify_init1 failed")
    return descriptor


@cache
def _libc() -> Any:
    import ctypes

    return ctypes.CDLL(None)


os.register_at_fork(after_in_child=_instance.cache_clear)  # a daemon closes what it inherits
