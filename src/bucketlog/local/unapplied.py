"""Rounds that a process of this checkout has saved, but could not apply to the local copy.

They keep its other processes from answering without that write. Each is an empty file, which a full disk can take.
"""

import os
from contextlib import suppress
from pathlib import Path

from bucketlog.local.disk import entries


class UnappliedRounds:
    def __init__(self, folder: Path) -> None:
        self._folder = folder / "owed"
        self._name = str(self._folder)

    def add(self, round: int) -> None:
        for _ in range(2):  # a reader may remove the folder between the two steps
            with suppress(OSError):
                self._folder.mkdir(exist_ok=True)
                (self._folder / str(round)).touch()
                return

    def reach_past(self, round: int) -> bool:
        """Also forgets those up to `round`. With none, it costs one system call."""
        if not os.access(self._name, os.F_OK):
            return False
        for path in entries(self._folder):
            if path.name.isdecimal() and int(path.name) > round:
                return True
            with suppress(OSError):
                path.unlink()
        with suppress(OSError):
            self._folder.rmdir()
        return False
