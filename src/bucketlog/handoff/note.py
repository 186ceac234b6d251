"""A caller's file under `sending`, so that the checkout's next write settles the caller's if that is killed.

The caller holds the lock, and the host writes the id, since a caller may die with an id unread in its socket.
`bucketlog.writer.call.unsettled` reads it as it does any process's.
"""

import fcntl
import os


class Note:
    """Once it is closed, any id in it counts as abandoned."""

    def __init__(self, folder: str) -> None:
        self.name = os.urandom(16).hex()
        self._path, draft = _path(folder, self.name), _path(folder, f".{self.name}")  # nobody may see it unlocked
        try:  # noqa: SIM105
            os.mkdir(os.path.dirname(draft))  # and not its parents, which would bring back a deleted checkout
        except FileExistsError:
            pass
        self._file = open(draft, "xb", buffering=0)  # noqa: SIM115
        fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.rename(draft, self._path)

    def close(self, is_settled: bool) -> None:
        with self._file:
            try:
                if is_settled:
                    os.unlink(self._path)
            except OSError:  # the next write removes it
                return


def write_in_note(folder: str | os.PathLike[str], name: str, id: bytes) -> bool:
    """True if whoever finds the caller gone is sure to read the id, since the caller still had the lock afterwards."""
    try:
        with open(_path(folder, name), "r+b", buffering=0) as file:
            is_whole = file.write(id) == len(id)
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return is_whole
    except OSError:
        return False
    return False


def _path(folder: str | os.PathLike[str], name: str) -> str:
    return f"{folder}/sending/{os.path.basename(name)}"
