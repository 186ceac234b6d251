"""What botocore last found, for this user's next commands. It is kept in memory, where no backup or image takes it."""

import hashlib
import os
import stat
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from bucketlog.environment import Environment

KEPT_S = 600.0  # so a machine's new role takes effect soon

_FOLDER = Path("/dev/shm")


class RoleCache:
    """One answer. It goes only to a process that would have put the same question to the same sources."""

    def __init__(self, identity: str, env: Environment, question: bytes) -> None:
        is_kept = identity and sys.platform == "linux" and env.cache_folder()
        self._name = hashlib.sha256(identity.encode() + question).hexdigest() if is_kept else ""

    def read(self) -> bytes:
        """Empty if there is none."""
        with suppress(OSError), self._folder() as folder:
            if _is_fresh(self._name, folder):
                with open(self._name, "rb", opener=partial(os.open, dir_fd=folder)) as file:
                    return file.read()
        return b""

    def write(self, answer: bytes) -> None:
        with suppress(OSError), self._folder() as folder:
            for name in os.listdir(folder):
                with suppress(FileNotFoundError):
                    if not _is_fresh(name, folder):
                        os.unlink(name, dir_fd=folder)
            draft = f"{self._name}.{os.urandom(4).hex()}"
            with open(draft, "xb", opener=partial(os.open, mode=0o600, dir_fd=folder)) as file:
                file.write(answer)
            os.replace(draft, self._name, src_dir_fd=folder, dst_dir_fd=folder)

    @contextmanager
    def _folder(self) -> Iterator[int]:
        """Anyone could have made one of that name, so it is checked once it is open."""
        if not self._name:
            raise FileNotFoundError
        path = _FOLDER / f"bucketlog-roles-{os.geteuid()}"
        with suppress(FileExistsError):
            path.mkdir(0o700)
        folder = os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW)
        try:
            if (found := os.fstat(folder)).st_uid != os.geteuid() or stat.S_IMODE(found.st_mode) & 0o077:
                raise PermissionError
            yield folder
        finally:
            os.close(folder)


def _is_fresh(name: str, folder: int) -> bool:
    return abs(time.time() - os.stat(name, dir_fd=folder).st_mtime) < KEPT_S
