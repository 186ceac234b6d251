"""How the writers of one machine share a post in a crowd.

The first opens the machine's FIFO for a moment, and is the *carrier*. Those who find it open leave their posts in
it, and the carrier sends them after its own, as one object. Nothing here waits or touches a disk. A post that is left
may be lost, so its writer posts for itself if no verdict comes.
"""

import os
import select
import stat
from contextlib import suppress

_FLAGS = os.O_NONBLOCK | os.O_NOFOLLOW
_MOST_BYTES = 1 << 20  # more than a FIFO holds, so that no post is cut


class Outbox:
    """One process's access to its machine's FIFO."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._descriptor: int | None = None

    def leave(self, post: bytes) -> bool:
        """False if there is no carrier, or no room."""
        if len(post) > select.PIPE_BUF:  # a longer write may be mixed with another
            return False
        try:
            os.close(os.open(self._path, os.O_WRONLY | _FLAGS))
            # Opened for reading too, or a carrier that ends just now would cost this process a SIGPIPE.
            descriptor = self._open(os.O_RDWR)
            try:
                return os.write(descriptor, post) == len(post)
            finally:
                os.close(descriptor)
        except OSError:
            return False

    def open(self) -> bool:
        """Become the carrier. If that works, `collect` must follow."""
        with suppress(OSError):
            with suppress(FileExistsError):
                os.mkfifo(self._path, 0o600)
            self._descriptor = self._open(os.O_RDONLY)
        return self._descriptor is not None

    def collect(self) -> bytes:
        """The posts that were left."""
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is None:
            return b""
        try:
            return os.read(descriptor, _MOST_BYTES)
        except OSError:
            return b""
        finally:
            os.close(descriptor)

    def replace(self) -> None:
        """A carrier that has stopped keeps the FIFO open, and would be given every post."""
        with suppress(OSError):
            os.unlink(self._path)

    def _open(self, mode: int) -> int:
        descriptor = os.open(self._path, mode | _FLAGS)
        if not stat.S_ISFIFO(os.fstat(descriptor).st_mode):  # a file would keep records past their erasure
            os.close(descriptor)
            raise OSError(f"{self._path} is not a FIFO")
        return descriptor
