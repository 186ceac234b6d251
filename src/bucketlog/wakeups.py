"""How one process wakes the others of its machine: each listener keeps a FIFO open in a folder that they share.

Nothing here ever waits, so a stopped process holds nobody up. A wake-up may be lost, and errors are ignored.
"""

import asyncio
import errno
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_FLAGS = os.O_NONBLOCK | os.O_NOFOLLOW
_DRAINED_BYTES = 256
_ABANDONED_S = 86400  # another group's FIFO may be in use on a machine that shares the folder


class Wakeups:
    """One process's place in a group of listeners."""

    def __init__(self, folder: Path, group: str) -> None:
        self._folder = str(folder)
        self._prefix = f"{group}-"
        self._name = self._path = ""
        self._descriptor: int | None = None

    def listen(self, name: str, wake: Callable[[], None]) -> None:
        """Have `wake` called on this loop. Call it again now and then, in case the folder has been deleted."""
        old, self._name, self._path = self._path, name, f"{self._folder}/{self._prefix}{name}"
        if self._descriptor is not None:
            with suppress(OSError):
                return os.rename(old, self._path)
            self.leave()
        with suppress(OSError):
            os.makedirs(self._folder, 0o700, exist_ok=True)
            unlisted = f"{self._folder}/new-{self._prefix}{name}"  # until it is open, others would take it for dead
            with suppress(FileExistsError):
                os.mkfifo(unlisted, 0o600)
            self._descriptor = descriptor = os.open(unlisted, os.O_RDWR | _FLAGS)

            def drain() -> None:
                try:
                    os.read(descriptor, _DRAINED_BYTES)
                except BlockingIOError:
                    return
                wake()

            asyncio.get_running_loop().add_reader(descriptor, drain)
            os.rename(unlisted, self._path)

    def leave(self) -> None:
        if (descriptor := self._descriptor) is not None:
            self._descriptor = None
            with suppress(RuntimeError):  # the loop has ended
                asyncio.get_running_loop().remove_reader(descriptor)
            os.close(descriptor)
            with suppress(OSError):
                os.unlink(self._path)

    def wake_others(self, is_concerned: Callable[[str], bool]) -> None:
        for name in self._names():
            if name.startswith(self._prefix) and self._name != (own := name[len(self._prefix) :]) and is_concerned(own):
                with suppress(OSError):
                    # Opened for reading too, or a listener that ends just now would cost this process a SIGPIPE.
                    descriptor = os.open(f"{self._folder}/{name}", os.O_RDWR | _FLAGS)
                    try:
                        os.write(descriptor, b"!")
                    finally:
                        os.close(descriptor)

    def listeners(self) -> list[str]:
        """The names of the group's living listeners. It clears away the FIFOs of the dead."""
        living = []
        for name in self._names():
            path = f"{self._folder}/{name}"
            with suppress(OSError):
                if name.startswith(self._prefix) and _is_read(path):
                    living.append(name.removeprefix(self._prefix))
                elif name.startswith(self._prefix) or os.lstat(path).st_mtime < time.time() - _ABANDONED_S:
                    os.unlink(path)
        return living

    def _names(self) -> list[str]:
        try:
            return os.listdir(self._folder)
        except OSError:
            return []


def _is_read(path: str) -> bool:
    try:
        os.close(os.open(path, os.O_WRONLY | _FLAGS))
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
        return False
    return True
