"""What a user's checkouts on one machine share to spare downloads and work: tables, and small files about the log.

It is only a saving. Its files are hashed before use, each checkout keeps its own link or copy, and errors are ignored.
"""

import os
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Final

from xxhash import xxh3_128_digest

from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.local.disk import Descriptor, entries, link, try_lock
from bucketlog.local.lazy import lazy
from bucketlog.operating_system import keep_from_time_machine
from bucketlog.protocol.encoding import ENVELOPE_BYTES, FORMAT_VERSION, NO_LINEAGE, Kind, unwrap_first, wrap
from bucketlog.protocol.manifest import PartRef

DOWNLOADS: Final = "downloads"
LISTENERS: Final = "bucketlog-listeners"
_CLAIM: Final = ".claim"
_SHARED_BYTES: Final = 256 << 20
_TRIM_EVERY_BYTES: Final = 8 << 20
_FLAGS: Final = os.O_NOFOLLOW | os.O_NONBLOCK


class PartPool:
    """A folder of verified parts: the machine's, or those of a checkout's unfinished restore."""

    def __init__(self, folder: Path, mode: int = 0o700) -> None:
        self.folder = folder
        self._mode = mode

    def path_of(self, ref: PartRef) -> Path:
        return self.folder / ref.checksum.hex()

    def offer(self, source: Path, ref: PartRef) -> None:
        with suppress(OSError):
            self.folder.mkdir(self._mode, exist_ok=True)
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
            self.folder.mkdir(self._mode, exist_ok=True)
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


class SharedFiles:
    """Small files under names that say all that they depend on. Each one's checksum covers its name.

    They are written in place, since some file systems flush a file that is renamed over another.
    """

    def __init__(self, env: Environment, folder_name: str = "bucketlog-log") -> None:
        self._env = env
        self._folder_name = folder_name

    @lazy
    def pool(self) -> PartPool | None:
        return PartPool(folder) if (folder := private_folder(self._env, self._folder_name)) else None

    def read(self, name: str) -> bytes | None:
        """None if it is missing, damaged or half written."""
        return front[0] if (front := self.read_front(name, _SHARED_BYTES, os.O_RDONLY)) else None

    def read_front(self, name: str, most_bytes: int, access: int) -> tuple[bytes, Descriptor] | None:
        """Like `read`, with the open file. The caller must check whatever else it reads there."""
        if not self.pool:
            return None
        id, path = _place_of(self.pool, name)
        try:
            file = Descriptor(path, access | _FLAGS)
            if (stat := os.fstat(file.number)).st_uid != os.getuid() or stat.st_size > _SHARED_BYTES:
                return None
            envelope = unwrap_first(Kind.LOCAL_STATE, os.read(file.number, min(most_bytes, stat.st_size)))
        except (OSError, Error):
            return None
        return (envelope.payload, file) if envelope.store_id == id else None

    def write(self, name: str, content: bytes) -> bool:
        with suppress(OSError):
            is_whole = self.write_front(name, file := self._open_to_write(name), content)
            os.ftruncate(file.number, ENVELOPE_BYTES + len(content))
            return is_whole
        return False

    def write_front(self, name: str, file: Descriptor, content: bytes) -> bool:
        data = wrap(Kind.LOCAL_STATE, _id_of(name), NO_LINEAGE, content)
        return os.pwrite(file.number, data, 0) == len(data)

    def start_afresh(self, name: str) -> Descriptor:
        """An empty file, which nobody who has the old one open can write to. Raises `FileExistsError` after a race."""
        if self.pool:
            with suppress(FileNotFoundError):
                os.unlink(_place_of(self.pool, name)[1])
        return self._open_to_write(name, os.O_EXCL)

    def _open_to_write(self, name: str, flags: int = 0) -> Descriptor:
        if not self.pool:
            raise FileNotFoundError(name)
        try:
            return Descriptor(_place_of(self.pool, name)[1], os.O_WRONLY | os.O_CREAT | _FLAGS | flags)
        except FileNotFoundError:
            private_folder(self._env, self.pool.folder.name)  # for the next time
            raise

    def add(self, name: str, content: bytes) -> None:
        """`write` a file that never changes, if there is room to spare. Older ones make way for it."""
        with suppress(OSError):
            if self.pool and len(content) < _SHARED_BYTES < self._env.free_disk_bytes(self.pool.folder.parent) / 4:
                self.write(name, content)
                if self._env.random.randrange(_TRIM_EVERY_BYTES) < len(content) + 4096:
                    self.pool.trim(_SHARED_BYTES)


def _id_of(name: str) -> bytes:
    """Releases of different formats share no file, since neither could use the other's news."""
    return xxh3_128_digest(name.encode(), FORMAT_VERSION)


@lru_cache(maxsize=32)
def _place_of(pool: PartPool, name: str) -> tuple[bytes, str]:
    return (id := _id_of(name)), f"{pool.folder}/{id.hex()}"


def machine_cache(env: Environment, checkout: Path) -> PartPool | None:
    """The machine's parts. None if they lie where a hard link cannot reach."""
    with suppress(OSError):
        if (folder := private_folder(env, "bucketlog-parts")) and folder.stat().st_dev == checkout.stat().st_dev:
            return PartPool(folder)
    return None


def private_folder(env: Environment, name: str) -> Path | None:
    """A folder of our own in the cache, since trimming deletes all in it. None unless it is this user's alone."""
    if (root := env.cache_folder()) is None:
        return None
    folder = root / name
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.mkdir(mode=0o700, exist_ok=True)
        if (stat := folder.stat()).st_uid != os.getuid():
            return None
        if stat.st_mode & 0o077:
            folder.chmod(0o700)
    except OSError:
        return None
    keep_from_time_machine(folder)
    return folder
