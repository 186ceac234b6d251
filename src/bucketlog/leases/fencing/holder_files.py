"""The file in which a process lists the leases that its blocks hold or have lost, for all of its descendants.

A process has one, from its first block on, whichever checkouts it uses. Each line is a change, so a block costs a few
small appends, and a reader never sees half of one. Only the log judges these leases: the file has no deadlines.
"""

import atexit
import fcntl
import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from enum import IntEnum
from functools import lru_cache
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec import Struct

from bucketlog.environment import boot_name
from bucketlog.errors import LeaseLost
from bucketlog.leases.fencing.ancestry import owner_of
from bucketlog.leases.fencing.endings import BlockEnding
from bucketlog.leases.fencing.holder_limit import limit_for, others_limits, set_limit
from bucketlog.leases.fencing.releases import Release
from bucketlog.leases.notes import is_abandoned, remove_note
from bucketlog.local.disk import Descriptor

FOLDERS: Final = ("/dev/shm", "/tmp")  # fixed, since a reader may have no variables. A full disk spares the first

_PREFIX: Final = "bucketlog-leases-"
_SPARE_LINES: Final = 50  # out of date, before the file is written anew
_MOST_FILES: Final = 1000


class Hold(IntEnum):
    HELD = 0
    SUSPENDED = 1  # its job may yet get it back
    RELEASING = 2


class Listed(Struct, frozen=True, tag=True):
    """A block's lease."""

    block: int  # its number
    store_id: str
    name: str
    generation: int
    hold: Hold
    release: Release | None = None
    ending_if_held: BlockEnding = BlockEnding.NONE


class Unlisted(Struct, frozen=True, tag=True):
    block: int


class LatestLoss(Struct, frozen=True, tag=True):
    """It stands for all of the process's losses on that store."""

    store_id: str
    name: str
    number: int  # above that of every earlier one, so that one number says which of them some work is clear of


class Above(Struct, frozen=True, tag=True):
    """The holder's own ancestors, which an orphan could not otherwise find."""

    holders: list[str]
    marked_by: list[str]  # those that are known to have files


Line = Listed | Unlisted | LatestLoss | Above


class Listing(NamedTuple):
    """What a file says."""

    path: str
    above: list[str]
    marked_by: list[str]
    leases: dict[int, Listed]
    losses: dict[str, LatestLoss]

    @classmethod
    def of(cls, path: str, lines: Iterable[Line]) -> "Listing":
        listing = cls(path, [], [], {}, {})
        for line in lines:
            listing.apply(line)
        return listing

    @property
    def can_refuse(self) -> bool:
        return bool(self.leases or self.losses)

    def apply(self, line: Line) -> None:
        match line:
            case Listed():
                self.leases[line.block] = line
            case Unlisted():
                self.leases.pop(line.block, None)
            case LatestLoss():
                self.losses[line.store_id] = line
            case Above():
                self.above[:], self.marked_by[:] = line.holders, line.marked_by

    def lines(self) -> list[Line]:
        return [Above(self.above, self.marked_by), *self.losses.values(), *self.leases.values()]


class HolderFile:
    """This process's. It is locked for as long as the process lives."""

    def __init__(self, holder: str, first_lines: Iterable[Line]) -> None:
        self._holder, self._pid = holder, os.getpid()
        self._said = Listing.of("", first_lines)
        self._files: list[Descriptor] = []  # the one before stays locked, for a reader that has just opened it
        self._appended = 0
        self._is_behind = True
        self._lock = threading.RLock()
        atexit.register(self._remove_if_empty)

    def write(self, line: Line) -> None:
        """After an `OSError`, the next call makes up for it."""
        with self._lock:
            self._said.apply(line)
            self._appended += 1
            was_behind, self._is_behind = self._is_behind, True
            is_due = was_behind or self._appended > len(self._said.leases) + _SPARE_LINES
            if is_due or not self._append(line):
                self._write_anew()
            self._is_behind = False

    def disown(self) -> None:
        """Closes the parent's files, in a forked child."""
        for file in self._files:
            file.close()

    def _append(self, line: Line) -> bool:
        file, content = self._files[-1].number, _encode([line])
        with suppress(OSError):
            return os.fstat(file).st_nlink > 0 and os.write(file, content) == len(content)
        return False

    def _write_anew(self) -> None:
        """It moves only to a later folder, since readers look in that order."""
        paths = paths_of(self._holder)
        *others, last = paths[paths.index(self._said.path) :] if self._said.path else paths
        for path in others:
            with suppress(OSError):
                return self._write_at(path)
        self._write_at(last)

    def _write_at(self, path: str) -> None:
        if path != self._said.path:
            _remove_old(Path(path).parent, self._said.above)
        draft, content = f"{path}.{os.urandom(8).hex()}", _encode(self._said.lines())
        file = Descriptor(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
        try:
            os.fchmod(file.number, 0o644)  # a descendant may be another user's
            fcntl.flock(file.number, fcntl.LOCK_EX)
            if os.write(file.number, content) < len(content):
                raise OSError(f"{os.path.dirname(path)} is full")
            os.replace(draft, path)
        except BaseException:
            remove_note(Path(draft))
            raise
        if self._said.path not in ("", path):
            os.ftruncate(self._files[-1].number, 0)  # a process that has changed its user cannot remove it
            remove_note(Path(self._said.path))
        self._files, self._said, self._appended = [*self._files[-1:], file], self._said._replace(path=path), 0

    @property
    def _is_under_holder(self) -> bool:
        return any(holder != self._holder for holder in self._said.marked_by)

    def _remove_if_empty(self) -> None:
        """Its limit replaced that of any holder above it, so only this file leads an orphan to those.

        Nor can anything else tell a program with its limit that its leases ended well.
        """
        if self._pid != os.getpid() or not self._said.path or self._said.can_refuse or self._is_under_holder:
            return
        set_limit(None)  # later exit handlers may start programs too
        with suppress(LeaseLost):
            if not _has_marked_descendants(self._holder):
                remove_note(Path(self._said.path))


def _has_marked_descendants(holder: str) -> bool:
    """One that has become a holder itself has the mark in its own file."""
    limits = others_limits()
    below = filter(None, (read_listing(other) for other in holders_with_files() if limit_for(other) in limits))
    return limit_for(holder) in limits or any(holder in it.marked_by for it in below)


def read_listing(holder: str) -> Listing | None:
    """None if it has never held a lease, or has ended with none held or lost."""
    for path in paths_of(holder):
        if not os.access(path, os.F_OK):
            continue
        try:
            status = os.stat(path)
            # Anyone may write in the folder, but only a living holder can show a file to be someone else's.
            counts = status.st_size and (
                status.st_uid in (0, os.geteuid()) or owner_of(holder) in (None, status.st_uid)
            )
            if counts and (listing := _read(path, (status.st_ino, status.st_size, status.st_mtime_ns))):
                return listing
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            raise _unreadable(path, error) from error
    return None


@lru_cache(maxsize=8)
def _read(path: str, version: object) -> Listing | None:
    """None if it is empty, as it is once it has moved."""
    content = Path(path).read_bytes()
    lines = msgspec.json.Decoder(Line).decode_lines(content[: content.rfind(b"\n") + 1])
    return Listing.of(path, lines) if content else None


def holders_with_files() -> list[str]:
    names: list[str] = []
    for folder in FOLDERS:
        try:
            names += _names_in(folder) if os.access(f"{folder}/", os.R_OK) else []
        except OSError as error:
            raise _unreadable(folder, error) from error
    return [_holder_in(name) for name in names]


def _holder_in(name: str) -> str:
    return name.removeprefix(_PREFIX).partition("-")[0]


def _names_in(folder: str | Path) -> list[str]:
    return [name for name in os.listdir(folder) if name.startswith(_PREFIX)]


def _unreadable(path: str, error: Exception) -> LeaseLost:
    return LeaseLost(f"The leases in {path} cannot be read, so they count as lost: {error}.")


def _encode(lines: list[Line]) -> bytes:
    return b"".join(msgspec.json.encode(line) + b"\n" for line in lines)


def paths_of(holder: str) -> list[str]:
    return [f"{folder}/{_PREFIX}{holder}-{boot_name()}" for folder in FOLDERS]


def _remove_old(folder: Path, own_holders: list[str]) -> None:
    """A dead holder's file stays while it has an orphan, and then until there are too many. Empty ones go first."""

    def worth(path: Path) -> tuple[bool, float]:
        with suppress(OSError):
            return bool((listing := listings.get(path)) and listing.can_refuse), path.stat().st_mtime
        return False, 0.0

    if len(names := _names_in(folder)) <= _MOST_FILES:
        return
    paths, listings = [folder / name for name in names], dict[Path, Listing | None]()
    for path in paths:
        with suppress(OSError, ValueError):
            listings[path] = _read(str(path), object())
    named = others_limits()
    in_use = [listing for path, listing in listings.items() if listing and limit_for(_holder_in(path.name)) in named]
    named |= {limit_for(holder) for listing in in_use for holder in listing.above} | set(map(limit_for, own_holders))
    unused = [path for path in paths if limit_for(_holder_in(path.name)) not in named and is_abandoned(path)]
    for path in sorted(unused, key=worth)[: -_MOST_FILES // 2]:
        remove_note(path)
