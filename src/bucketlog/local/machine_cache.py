"""Folders of verified parts that spare a download: a checkout's unfinished restore, and the machine's cache.

A pool is only a saving. Its files are hashed before use, each user keeps its own link, and its errors are ignored.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.environment import Environment
from bucketlog.local.disk import Descriptor, entries, link, try_lock
from bucketlog.protocol.manifest import PartRef

DOWNLOADS: Final = "downloads"
_CLAIM: Final = ".claim"


class PartPool:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def path_of(self, ref: PartRef) -> Path:
        return self.folder / ref.checksum.hex()

    def offer(self, source: Path, ref: PartRef) -> None:
        with suppress(OSError):
            self.folder.mkdir(mode=0o700, exist_ok=True)
            link(source, self.path_of(ref))

    def heartbeats(self, name: str) -> int:
        """Changes while the holder of the claim is alive and getting on."""
        try:
            return (self.folder / f"{name}{_CLAIM}").stat().st_size
        except OSError:
            return 0

    def claim(self, name: str) -> "PoolClaim | None":
        """None while another process is doing the work of this name."""
        path = self.folder / f"{name}{_CLAIM}"
        try:
            self.folder.mkdir(mode=0o700, exist_ok=True)
            lock = try_lock(path, create=True)
        except OSError:
            return PoolClaim(path, None)
        return PoolClaim(path, lock) if lock else None

    def trim(self, limit_bytes: int) -> None:
        """Only parts that no checkout links to take space. Those that lost their last link longest ago go first."""
        unshared = []
        for path in entries(self.folder):
            with suppress(OSError):
                stat = path.stat()
                if path.suffix == _CLAIM:
                    if lock := try_lock(path):
                        PoolClaim(path, lock).close()
                elif stat.st_nlink == 1:
                    unshared.append((stat.st_ctime, path, stat.st_blocks * 512))
        for _, path, size in sorted(unshared, reverse=True):
            limit_bytes -= size
            if limit_bytes < 0:
                with suppress(OSError):
                    path.unlink()


class PoolClaim:
    def __init__(self, path: Path, lock: Descriptor | None) -> None:
        self._path = path
        self._lock = lock

    def beat(self) -> None:
        if self._lock:
            with suppress(OSError):
                os.truncate(self._path, self._path.stat().st_size + 1)

    def close(self) -> None:
        if self._lock:
            with suppress(OSError):
                self._path.unlink()
            self._lock.close()


def machine_cache(env: Environment, checkout: Path) -> PartPool | None:
    """None if it is turned off, is not this user's alone, or lies where a hard link cannot reach."""
    if (root := env.cache_folder()) is None:
        return None
    folder = root / "bucketlog-parts"  # a folder of our own, since trimming deletes whatever is in it
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.mkdir(mode=0o700, exist_ok=True)
        stat = folder.stat()
        if stat.st_uid != os.getuid() or stat.st_dev != checkout.stat().st_dev:
            return None
        if stat.st_mode & 0o077:
            folder.chmod(0o700)
    except OSError:
        return None
    return PartPool(folder)
