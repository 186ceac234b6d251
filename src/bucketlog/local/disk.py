"""The few file operations that the local copy is built from."""

import errno
import fcntl
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from weakref import WeakSet

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError
from bucketlog.local.group import is_readable_for_group


class LacksFile(Corrupt):
    """As in a clone that was made while its original was replacing files."""


def raise_if_interruption(error: OSError) -> None:
    """A signal's handler may raise `TimeoutError`, which is an `OSError`. The disk's own has a number."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise error


def damaged(what: object, kind: type[Corrupt] = Corrupt) -> Corrupt:
    return kind(f"The local copy is damaged: {what}", advice="Run `bucketlog verify` to repair it from the bucket.")


def unusable(path: Path, reason: object) -> DiskError:
    return DiskError(f"Could not use {path}: {reason}. Check its free space and permissions, then try again.")


@contextmanager
def disk_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise_if_interruption(error)
        raise unusable(path, error.strerror or error) from error


def is_absent(path: Path) -> bool:
    """False if the disk cannot say."""
    try:
        os.stat(path)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return False


def exists(path: Path) -> bool:
    """Raises if the disk cannot say. Since Python 3.14, `Path.exists` and `Path.is_dir` give False then."""
    return _mode(path) is not None


def is_folder(path: Path) -> bool:
    return stat.S_ISDIR(_mode(path) or 0)


def _mode(path: Path) -> int | None:
    try:
        return os.stat(path).st_mode
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
            raise
        return None


def require_room(env: Environment, folder: Path, size: int) -> None:
    """Called before every write of the local copy."""
    try:
        free = env.free_disk_bytes(folder)
    except OSError as error:
        raise unusable(folder, error.strerror or error) from error
    if free < size:
        raise DiskError(
            f"The disk under {folder} is full: {size:,} bytes are needed and {free:,} are free. "
            "Free some space, then try again."
        )


class Descriptor:
    """Closes with its last reference, so that no thread can close it under another."""

    __slots__ = ("number",)

    def __init__(self, path: Path | str, flags: int = os.O_RDONLY) -> None:
        self.number = -1
        self.number = os.open(path, flags, 0o666)

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """Only for a descriptor with one user."""
        number, self.number = self.number, -1
        if number >= 0:
            os.close(number)


class _Lock(Descriptor):
    """Closing is not enough to end it: a child that was forked meanwhile may not have closed its copy yet."""

    __slots__ = ("__weakref__", "_taker")

    def __init__(self, path: Path, flags: int) -> None:
        self._taker, self.number = os.getpid(), -1
        _locks.add(self)
        super().__init__(path, flags)

    def close(self) -> None:
        if self.number >= 0 and self._taker == os.getpid():
            with suppress(OSError):
                fcntl.flock(self.number, fcntl.LOCK_UN)
        super().close()


_locks: WeakSet[_Lock] = WeakSet()


def _close_inherited_locks() -> None:
    """Or the child would hold them on if its parent were killed, and keep tables with erased records."""
    for lock in list(_locks):
        lock.close()


os.register_at_fork(after_in_child=_close_inherited_locks)


def try_lock(path: Path, *, shared: bool = False, create: bool = False) -> Descriptor | None:
    """Held until the descriptor closes. It never waits, since the holder may be stopped."""
    descriptor = _Lock(path, os.O_RDONLY | (os.O_CREAT if create else 0))
    try:
        fcntl.flock(descriptor.number, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
    except BlockingIOError:
        return None
    return descriptor


def sync(file: Path | Descriptor) -> None:
    """Returns once the file or folder would outlast a power cut."""
    descriptor = file if isinstance(file, Descriptor) else Descriptor(file)
    os.fsync(descriptor.number)
    if flush_drive := getattr(fcntl, "F_FULLFSYNC", None):  # macOS's fsync stops at the drive's cache
        try:
            fcntl.fcntl(descriptor.number, flush_drive)
        except OSError as error:
            if error.errno not in (errno.ENOTSUP, errno.EINVAL, errno.ENOTTY):  # as on a network file system
                raise


def replace_file(path: Path, content: bytes, writer: str, *, durable: bool = False) -> None:
    """Readers see the old content or the new. `writer` keeps apart the drafts of those who replace it at once."""
    draft = path.with_name(f"{path.name}.{writer}")
    draft.write_bytes(content)
    if durable:
        sync(draft)
    draft.replace(path)


def link(source: Path, target: Path) -> None:
    """Give an immutable file a second name, or copy it where a link is impossible, or would shut out a group."""
    try:
        if is_readable_for_group(source, target.parent):
            os.link(source, target)
            return
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.EMLINK, errno.EXDEV, errno.ENOTSUP):
            raise
    import shutil

    with source.open("rb") as old, target.open("xb") as new:  # as a link would, it spares a file that is there
        shutil.copyfileobj(old, new)


def entries(folder: Path) -> list[Path]:
    """A folder's entries in order, without the hidden files that desktops leave everywhere."""
    try:
        return [folder / name for name in sorted(os.listdir(folder)) if not name.startswith(".")]
    except (FileNotFoundError, NotADirectoryError):
        return []


def add_flag(folder: Path, name: str) -> None:
    """An empty file for other processes to find, in a folder that is there only while it has one."""
    for _ in range(8):  # another process may remove the folder between the two steps
        with suppress(OSError):
            folder.mkdir(exist_ok=True)
            (folder / name).touch()
            return


def remove_flag(folder: Path, name: str) -> None:
    """Only whoever removes a file removes the folder, or busy readers would take it from under each `add_flag`."""
    with suppress(OSError):
        (folder / name).unlink()
        folder.rmdir()


def remove_tree(folder: Path) -> None:
    import shutil  # it loads two compressors, which no command should wait for

    shutil.rmtree(folder, ignore_errors=True)
