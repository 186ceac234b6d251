"""Asks Linux or macOS for what the simulation has no need to replace: memory, open files, mounts and cores."""

import math
import os
import re
import resource
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

SHARED_FILE_SYSTEMS = (
    *("virtiofs", "9p", "fakeowner", "fuse.grpcfuse", "vboxsf", "nfs", "nfs4", "cifs", "smb3"),
    *("smbfs", "afpfs", "webdav"),  # macOS's names
)

_MOUNTS = "/proc/self/mounts"
_MOUNT_COMMAND = ["/sbin/mount"]
_MOUNT_TIMEOUT_S = 10.0  # it can hang on a share that has gone
_NOT_BACKED_UP = b"com.apple.metadata:com_apple_backup_excludeItem"  # the attribute that `tmutil addexclusion` sets
_OWN_GROUPS, _GROUPS = "/proc/self/cgroup", "/sys/fs/cgroup"
_PYTHON_NAME = r"(?i)(platform-)?python[\d.]*[dt]*(-dbg|-intel64)?"
_OPEN_FILES = 10_240  # the most that macOS is sure to grant

_is_the_command = False
_known_pythons: set[str] = set()
_open_files_before: dict[int, int] = {}  # by the limit that it was raised to


def share_memory_among_threads() -> None:
    """Stops glibc from keeping each thread's peak for that thread. Only for a process that is all ours."""
    import ctypes

    with suppress(AttributeError):
        ctypes.CDLL(None).mallopt(-8, 1)  # M_ARENA_MAX


def release_free_memory() -> None:
    """glibc keeps what each thread has freed, which after large values or many compactions is more than is in use."""
    import ctypes

    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def inherited_files() -> list[int]:
    """The descriptors beyond the standard three that this process was given to pass on, as by `<(...)`."""
    inherited = []
    for descriptor in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):  # the listing's own
            if descriptor > 2 and os.get_inheritable(descriptor):
                inherited.append(descriptor)
    return inherited


def allow_open_files() -> None:
    """A view holds every part of the copy open, and a Mac's shell starts with a limit of 256 files."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft < _OPEN_FILES:
        with suppress(OSError, ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (most := hard if 0 <= hard < _OPEN_FILES else _OPEN_FILES, hard))
            _open_files_before.setdefault(most, soft)


def given_open_files() -> int:
    """The limit as it would be without `allow_open_files`. A program that uses `select` relies on a low one."""
    soft, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return _open_files_before.get(soft, soft)


@cache
def load_thread_unwinder() -> None:
    """glibc loads it to end a daemon thread as Python exits, and aborts the process if no descriptor is free then."""
    if sys.platform == "linux" and not _is_the_command:  # which exits without ending them
        with suppress(ImportError, OSError):
            import ctypes

            ctypes.CDLL("libgcc_s.so.1")


def file_system_of(path: Path) -> str:
    """Its type, such as ext4. Empty if the system does not list its mounts."""
    kinds = {Path(os.fsdecode(place)): kind.decode() for place, kind in _mounts()}
    return next((kinds[folder] for folder in (path.resolve(), *path.resolve().parents) if folder in kinds), "")


def _mounts() -> Iterator[tuple[bytes, bytes]]:
    """The place and type of each."""
    import subprocess

    with suppress(OSError, subprocess.SubprocessError):
        if sys.platform == "darwin":
            listing = subprocess.check_output(_MOUNT_COMMAND, timeout=_MOUNT_TIMEOUT_S)
            yield from re.findall(rb" on (/.*) \(([^,()]+)[^()]*\)$", listing, re.MULTILINE)
        else:
            for _, place, kind, *_ in map(bytes.split, Path(_MOUNTS).read_bytes().splitlines()):
                yield place.decode("unicode_escape").encode("latin-1"), kind


def keep_from_time_machine(folder: Path) -> None:
    """Its backups would outlive an erasure, and fill with files that the bucket can give again."""
    if sys.platform == "darwin":
        import ctypes
        import plistlib

        value = plistlib.dumps("com.apple.backupd", fmt=plistlib.FMT_BINARY)
        ctypes.CDLL(None).setxattr(os.fsencode(folder), _NOT_BACKED_UP, value, ctypes.c_size_t(len(value)), 0, 0)


def usable_cores() -> int:
    """A container sees all of its host's cores, however small its quota."""
    visible = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    return min([visible, *(math.ceil(quota) for quota in _cpu_quotas())])


def _cpu_quotas() -> Iterator[float]:
    """In cores: those of this process's control group and the groups above it, in either version of the interface."""
    with suppress(OSError), open(_OWN_GROUPS) as file:
        for _, controllers, path in (line.rstrip().split(":", 2) for line in file):
            names = ["cpu.cfs_quota_us", "cpu.cfs_period_us"] if controllers else ["cpu.max"]
            for group in (own := Path(path.lstrip("/")), *own.parents):
                with suppress(OSError, ValueError):  # no quota is a missing file, "max" or -1
                    texts = (Path(_GROUPS, controllers, group, name).read_text() for name in names)
                    quota, period = map(int, " ".join(texts).split())
                    if quota > 0:
                        yield quota / period


def note_run_as_command() -> None:
    """An executable that took the command's script or `-m` from its arguments is Python, whatever its name."""
    global _is_the_command
    _is_the_command = True
    if len(sys.orig_argv) > len(sys.argv):
        _known_pythons.add(sys.executable)


def find_python() -> str | None:
    """The interpreter to start a child with. In a packaged or embedding program, `sys.executable` is that program."""
    is_packaged = getattr(sys, "frozen", False) or "__compiled__" in globals()  # the second is Nuitka's mark
    if is_packaged or not (path := sys.executable):
        return None
    names = map(os.path.basename, (path, os.path.realpath(path)))
    return path if path in _known_pythons or any(re.fullmatch(_PYTHON_NAME, name) for name in names) else None


def require_python() -> str:
    """Raises what starting a missing program would."""
    if python := find_python():
        return python
    raise FileNotFoundError("this program is packaged or embeds Python, so there is no Python to start")


def with_python_path(environ: Mapping[str, str]) -> dict[str, str]:
    """The variables for a child interpreter that is to import the same modules as this one."""
    return {**environ, "PYTHONPATH": os.pathsep.join(it for it in sys.path if it and isinstance(it, str))}
