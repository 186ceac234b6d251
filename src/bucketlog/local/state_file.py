"""A file that any number of processes change by compare-and-swap, with no lock that a stopped one could hold.

Each change is an entry, appended in one system call, that names the entry before it. Of those that name the same one,
the first in the file counts. Every entry starts with the file's own random mark, by which readers pass a torn one.

To shed its dead entries, a process writes a draft of the next file, and appends a seal that names it. Whoever meets the
seal moves the draft into place. A name can be moved only once, so nobody who wakes late can bring an old file back.
"""

import os
import struct
from bisect import bisect_right
from collections.abc import Callable, Sequence
from contextlib import suppress
from operator import attrgetter
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import Struct
from xxhash import xxh3_64_digest

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt
from bucketlog.local.disk import (
    Descriptor,
    damaged,
    disk_errors,
    entries,
    raise_if_interruption,
    require_room,
    sync,
    unusable,
)

EVERY_ROUND: Final = 1 << 62

_MARK_BYTES: Final = 8
_CHECKED_FROM: Final = 16  # after the mark and the checksum
# mark, checksum, number, the checksum before, the mark of the next file, forget through, last round, and three sizes
_HEADER: Final = struct.Struct("<8s8sQ8s8sqQIQQ")
_HEADER_BYTES: Final = _HEADER.size
_NONE: Final = bytes(8)
_READ_BYTES: Final = 1 << 20
_SPARE_BYTES: Final = 256 << 10  # of dead entries, which each new process reads through
_REPLACEMENT: Final = "new"


class Change(NamedTuple):
    """A new state. Rows up to `forget_through` go, and then a row is added if there is a `last_round`."""

    state: bytes
    forget_through: int = -1
    last_round: int = 0
    frames: bytes = b""
    attachments: bytes = b""
    next_mark: bytes = _NONE  # makes it a seal


class Row(Struct, frozen=True, gc=False):
    last_round: int
    at: int
    frames_bytes: int
    attachments_bytes: int


class Contents(NamedTuple):
    """One file as far as it has been read. It never changes, so threads and signal handlers need no lock."""

    file: Descriptor
    inode: int
    mark: bytes
    end: int = 0
    number: int = 0  # of the last entry that counts
    checksum: bytes = _NONE
    next_mark: bytes = _NONE
    state: bytes = b""
    rows: tuple[Row, ...] = ()
    row_bytes: int = 0

    def rows_after(self, round: int) -> Sequence[Row]:
        return self.rows[bisect_right(self.rows, round, key=attrgetter("last_round")) :]

    def read(self, row: Row, with_attachments: bool = True) -> tuple[bytes, bytes]:
        data = os.pread(self.file.number, row.frames_bytes + with_attachments * row.attachments_bytes, row.at)
        return data[: row.frames_bytes], data[row.frames_bytes :]

    def entry(self, change: Change) -> bytes:
        """One that follows the last."""
        state, forget_through, last_round, frames, attachments, next_mark = change
        fields = self.number + 1, self.checksum, next_mark, forget_through, last_round
        header = _HEADER.pack(_NONE, _NONE, *fields, len(state), len(frames), len(attachments))
        checked = b"".join((header[_CHECKED_FROM:], state, frames, attachments))
        return b"".join((self.mark, xxh3_64_digest(checked), checked))

    def read_on(self, size: int, counted: list[bytes] | None = None) -> "Contents":
        """Up to that size. `counted` gets the checksum of each new entry that counts.

        A bad entry at the end may still be under way, so the next call comes back to it.
        """
        file, inode, mark, done, number, checksum, next_mark, state, old_rows, row_bytes = self
        rows: list[Row] = []
        at = done
        data, view, base = b"", memoryview(b""), at  # the file from `base` on
        while (body := at + _HEADER_BYTES) <= size:
            if body > base + len(data):
                view, base = memoryview(data := os.pread(file.number, min(_READ_BYTES, size - at), at)), at
                if len(data) < _HEADER_BYTES:
                    break
            found, own, place, before, seal, forget, last, states, frames, extras = _HEADER.unpack_from(data, at - base)
            is_whole = found == mark and (end := body + states + frames + extras) <= size
            if is_whole and end > base + len(data):
                view, base = memoryview(data := os.pread(file.number, min(end + _READ_BYTES, size) - at, at)), at
            if not is_whole or xxh3_64_digest(view[at + _CHECKED_FROM - base : end - base]) != own:
                offset = data.find(mark, at + 1 - base)
                at = base + offset if offset >= 0 else max(at + 1, base + len(data) - _MARK_BYTES)
                continue
            at = done = end
            if place <= number:
                continue  # it lost its race
            if place != number + 1 or before != checksum or next_mark != _NONE:
                raise Corrupt("an entry is missing")
            number, checksum, next_mark, state = place, own, seal, data[body - base : body - base + states]
            if forget >= 0:
                old_rows, rows = (), [row for row in (*old_rows, *rows) if row.last_round > forget]
                row_bytes = sum(row.frames_bytes + row.attachments_bytes for row in rows)
            if last:
                rows.append(Row(last, body + states, frames, extras))
                row_bytes += frames + extras
            if counted is not None:
                counted.append(own)
        return Contents(file, inode, mark, done, number, checksum, next_mark, state, old_rows + tuple(rows), row_bytes)


class StateFile:
    """The file at one path, whichever that now is. Any thread or forked child may use it."""

    def __init__(self, path: Path, env: Environment) -> None:
        self.path = path
        self._name = str(path)
        self._folder = path.parent.parent
        self._env = env
        self._known: Contents | None = None

    def close(self) -> None:
        self._known = None

    def contents(self) -> Contents | None:
        """None if there is no file. Unless it has changed, this costs one system call."""
        known = self._known
        try:
            status = os.stat(self._name)
            if known and known.inode == status.st_ino and known.end <= status.st_size:
                if known.end < status.st_size:
                    known = self._known = known.read_on(status.st_size)
                return known
            file = Descriptor(self._name)
            status = os.fstat(file.number)
            known = Contents(file, status.st_ino, os.pread(file.number, _MARK_BYTES, 0)).read_on(status.st_size)
            if not known.state:
                raise Corrupt("it holds no position")
        except (FileNotFoundError, NotADirectoryError):
            return None
        except OSError as error:
            raise_if_interruption(error)
            raise unusable(self.path, error.strerror) from error
        except Corrupt as error:
            self._known = None
            raise damaged(f"{self.path}: {error}") from error
        self._known = known
        return known

    def swap(self, expected: bytes, change: Change, before: Callable[[], None] | None = None) -> bool:
        """False, with nothing changed, unless the state is still `expected`. Two equal swaps may count as one.

        `before` is called once there is known to be room.
        """
        self._require_room(change)
        if before:
            before()
        while (known := self.writable()) and known.state == expected:
            if self._append(known, change):
                return True
        return False

    def follow(self, known: Contents, change: Change) -> bool:
        """Like `swap`, but False after any other entry. `known` must come from `writable`."""
        self._require_room(change)
        return self._append(known, change)

    def _require_room(self, change: Change) -> None:
        require_room(self._env, self._folder, len(change.state) + len(change.frames) + len(change.attachments))

    def writable(self) -> Contents | None:
        """Like `contents`, but it finishes any rewrite that has been sealed."""
        while (known := self.contents()) and known.next_mark != _NONE:
            draft = self._draft(known.mark.hex(), known.next_mark)
            with disk_errors(draft), suppress(FileNotFoundError):
                sync(draft)  # others may have relied on the old file's being durable
                draft.replace(self.path)
            if (now := self.contents()) and now.mark == known.mark:
                raise damaged(f"{draft} is missing")
        return known

    def _append(self, known: Contents, change: Change) -> bool:
        """Whether it counts. In any other file than the known one it lacks the mark, and is passed over."""
        entry = known.entry(change)
        counted: list[bytes] = []
        try:
            _append_to(self._name, entry)
            now = known.read_on(os.fstat(known.file.number).st_size, counted)
        except (FileNotFoundError, Corrupt):  # `contents` will tell
            self._known = None
            return False
        except OSError as error:
            raise unusable(self.path, error.strerror) from error
        self._known = now if counted else None
        return entry[_MARK_BYTES:_CHECKED_FROM] in counted

    def needs_rewriting(self) -> bool:
        """As this process last saw it."""
        known = self._known
        return known is not None and known.end > _SPARE_BYTES + 1.25 * known.row_bytes + 512 * len(known.rows)

    def rewrite(self) -> bool:
        """Slow. Leave only the state and the rows, while others go on appending. False if it must be tried again."""
        if (old := self.writable()) is None:
            return False
        require_room(self._env, self._folder, old.row_bytes + _HEADER_BYTES * len(old.rows) + len(old.state))
        with disk_errors(self.path), suppress(FileNotFoundError):
            draft, copied = _Draft(self._draft(old.mark.hex(), self._new_mark())), 0
            try:
                while (now := self.contents()) and (now.mark, now.next_mark) == (old.mark, _NONE):
                    if now.rows[: len(old.rows)] != old.rows:
                        break
                    for row in now.rows[copied:]:
                        draft.add(Change(b"", -1, row.last_round, *now.read(row)))
                    draft.add(Change(now.state))
                    if not draft.is_synced:
                        draft.sync()
                    elif self._append(now, Change(now.state, next_mark=draft.contents.mark)):
                        break
                    old, copied = now, len(now.rows)
            finally:
                self._tidy(draft.path)
            return (now := self.contents()) is not None and now.mark == draft.contents.mark
        return False

    def install(self, changes: Sequence[Change], is_needed: Callable[[], bool]) -> bool:
        """Put a whole new file in place of a missing or damaged one. False if another process has done it meanwhile.

        Each deletes the others' drafts before it asks `is_needed`, so an answer cannot be out of date when it is used.
        """
        require_room(self._env, self._folder, sum(len(each.frames) + len(each.state) for each in changes))
        with disk_errors(self.path):
            self.path.parent.mkdir(exist_ok=True)
            while is_needed():
                draft = _Draft(self._draft(_REPLACEMENT, self._new_mark()))
                try:
                    with suppress(FileNotFoundError):
                        for change in changes:
                            draft.add(change)
                        draft.sync()
                        for other in set(self.path.parent.glob(f"{_REPLACEMENT}-*")) - {draft.path}:
                            other.unlink(missing_ok=True)
                        if not is_needed():
                            break
                        draft.path.replace(self.path)
                        for folder in self.path.parents[:3]:
                            sync(folder)
                        self._tidy(draft.path)
                        return True
                finally:
                    draft.path.unlink(missing_ok=True)
        return False

    def make_durable(self) -> None:
        with disk_errors(self.path), suppress(FileNotFoundError):
            self.writable()
            sync(self.path)
            sync(self.path.parent)

    def _tidy(self, own_draft: Path) -> None:
        """Delete all but the file and the drafts that may still follow it."""
        paths = entries(self.path.parent)  # first, so that none of them can belong to a later file
        if known := self.writable():
            sync(self.path.parent)
            for path in paths:
                if path == own_draft or not (path == self.path or path.name.startswith(known.mark.hex())):
                    with suppress(OSError):
                        path.unlink()

    def _new_mark(self) -> bytes:
        return self._env.random.randbytes(_MARK_BYTES)

    def _draft(self, follows: str, mark: bytes) -> Path:
        return self.path.with_name(f"{follows}-{mark.hex()}")


class _Draft:
    """A file that only its maker writes to. Its name ends with its mark."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.is_synced = False
        file = Descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        self.contents = Contents(file, 0, bytes.fromhex(path.name[-2 * _MARK_BYTES :]))

    def add(self, change: Change) -> None:
        _append_to(str(self.path), entry := self.contents.entry(change))
        checksum = entry[_MARK_BYTES:_CHECKED_FROM]
        self.contents = self.contents._replace(number=self.contents.number + 1, checksum=checksum)

    def sync(self) -> None:
        sync(self.path)
        sync(self.path.parent)
        self.is_synced = True


def _append_to(path: str, entry: bytes) -> None:
    """The system puts one write at the end whole, and a stop waits for it. A second could land after another's."""
    file = Descriptor(path, os.O_WRONLY | os.O_APPEND)
    if os.write(file.number, entry) < len(entry):
        raise OSError(0, "only a part of a write was taken")
