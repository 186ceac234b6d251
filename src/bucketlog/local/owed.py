"""The newest round that a process of a checkout has saved. No process there may answer from a copy that lacks it."""

import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from bucketlog.errors import Corrupt, DiskError
from bucketlog.local.disk import disk_errors, entries
from bucketlog.protocol.encoding import pack, unpack

CHAIN_BYTES: Final = 8


class Owed(NamedTuple):
    round: int = 0
    chain: str = ""  # the start of it, in hex, if the writer knew it
    path: str = ""

    def is_contradicted_by(self, chain: bytes) -> bool:
        return not chain.hex().startswith(self.chain)

    def is_among(self, marks: Mapping[int, bytes]) -> bool:
        return not self.is_contradicted_by(marks.get(self.round, b""))


class NotedRound:
    """A round, as the name of the one empty file in a folder.

    A rename takes no room, and fails if another process has renamed the file first. So the round only grows, and while
    the name that was last seen exists, nothing has changed.
    """

    def __init__(self, folder: Path) -> None:
        self.folder, self._name = folder, str(folder)
        self._seen = Owed()  # when it was the only file

    def on_disk(self) -> Owed:
        if not ((seen := self._seen).path and os.access(seen.path, os.F_OK)):
            with disk_errors(self.folder):
                seen = self._look()
        return seen

    def raise_to(self, round: int, chain: bytes, must_stay: Callable[[Owed], bool] | None = None) -> Owed:
        """Gives what is noted then, which is another's if that was no lower, or `must_stay`."""
        new = self._named(round, chain)
        old = self._seen if self._seen.path and self._seen.round < round else self.on_disk()
        while old.round < round and not (must_stay and must_stay(old)):
            old = new if old.path and self._replace(old, new) else self._file()
        return old

    def drop_chain(self, old: Owed) -> bool:
        """False if another process has replaced `old`."""
        return self._replace(old, self._named(old.round, b""))

    def _replace(self, old: Owed, new: Owed) -> bool:
        try:
            os.rename(old.path, new.path)
        except FileNotFoundError:
            return False
        self._seen = new
        return True

    def _named(self, round: int, chain: bytes) -> Owed:
        start = chain[:CHAIN_BYTES].hex()
        return Owed(round, start, f"{self._name}/{round}-{start}".removesuffix("-"))

    def _file(self) -> Owed:
        while not (found := self._look()).path:
            self.folder.mkdir(exist_ok=True)
            (self.folder / f"0-{os.urandom(CHAIN_BYTES).hex()}").touch()  # a name must never come back
        return found

    def _look(self) -> Owed:
        self._seen = Owed()
        while len(noted := self._noted()) > 1:  # earlier releases left several, and so may two first writers
            try:
                with suppress(FileNotFoundError):
                    os.unlink(noted[0].path)
            except OSError:
                return noted[-1]
        seen = self._seen = noted[0] if noted else Owed()
        return seen

    def _noted(self) -> list[Owed]:
        names = [(path.name.partition("-"), str(path)) for path in entries(self.folder)]
        return sorted(Owed(int(round), chain, path) for (round, _, chain), path in names if round.isdecimal())


class OwedRound(NotedRound):
    """It is kept apart from the copy's state, which a full disk or damage can hold back."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "owed")
        self._marks_path = folder / "owed-marks"
        self._own = Owed()  # whatever the disk does
        self.is_unnoted = False  # other processes could not be told of this one's last round

    def highest(self) -> Owed:
        """Ask before taking a view. Unless it has changed, this is one system call."""
        seen = self.on_disk()
        return seen if seen.round >= self._own.round else self._own

    def prepare(self) -> None:
        """Makes the file before a write is sent, since afterwards there may be no room for one."""
        with disk_errors(self.folder), suppress(FileNotFoundError):  # a deleted checkout answers no read
            if not (self._seen.path and os.access(self._seen.path, os.F_OK)):
                self._file()

    def add(self, round: int, chain: bytes = b"", must_stay: Callable[[Owed], bool] | None = None) -> None:
        if round <= self._own.round and not self.is_unnoted:
            return
        new = max(self._own, self._named(round, chain))
        try:
            if self.raise_to(new.round, bytes.fromhex(new.chain), must_stay).round >= new.round:
                self._own = new
            self.is_unnoted = False
        except (OSError, DiskError):
            self._own, self.is_unnoted = new, True

    def succeed(self, old: Owed, round: int, marks: Mapping[int, bytes]) -> bool:
        """Like `add`, but False if another process has replaced `old`. The marks are of rounds in its log."""
        with suppress(OSError):
            self._marks_path.write_bytes(pack(marks))
        try:
            if old.path and not self.is_unnoted and not self._replace(old, self._named(round, marks[round])):
                return False
        except OSError:
            pass  # `add` meets it too
        self.add(round, marks[round])
        return True

    def marks(self) -> dict[int, bytes]:
        """Those that were last given to `succeed`, by any process. Empty if they are lost or half written."""
        try:
            return unpack(self._marks_path.read_bytes(), dict[int, bytes])
        except (OSError, Corrupt):
            return {}

    def restart(self) -> None:
        """For a folder that is about to be given its first copy."""
        with disk_errors(self.folder):
            for owed in self._noted():
                with suppress(FileNotFoundError):  # another join is doing the same
                    os.unlink(owed.path)
            self._file()
