"""Pieces of the bucket's objects, kept at their own offsets in sparse files.

Nothing records which are there. Each read checks a piece against the pointer that led to it, so a hole, a torn write
and damage all mean the same: it has not been fetched.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from xxhash import xxh3_64_intdigest, xxh3_128_digest

from bucketlog.environment import Environment
from bucketlog.errors import DiskError, Error
from bucketlog.local.disk import Descriptor, disk_errors, entries, raise_if_interruption, require_room
from bucketlog.local.lazy import lazy
from bucketlog.local.machine_cache import PartPool, private_folder
from bucketlog.local.pins import Pinned
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, unwrap_first, wrap
from bucketlog.protocol.tables import POINTER

_MACHINES_FOLDER: Final = "bucketlog-fetched"
_OWN_FOLDER: Final = "fetched"
_TRIMS_PER_TURNOVER: Final = 128
_TRIMMED_SHARE: Final = 7 / 8  # which leaves room for what comes before the next trim


class Piece(NamedTuple):
    offset: int
    size: int
    checksum: int

    @classmethod
    def at(cls, pointers: bytes, number: int = 0) -> "Piece":
        return tuple.__new__(cls, POINTER.unpack_from(pointers, number * POINTER.size))

    @property
    def end(self) -> int:
        return self.offset + self.size

    def span(self, lead: int = 0) -> "Span":
        """`lead` bytes before it come along, as a guess at what will be needed next."""
        return Span(max(0, self.offset - lead), self.end, (self,))

    def read(self, paths: Iterable[str | Path]) -> bytes | None:
        for path in paths:
            try:
                if data := self.read_from(Descriptor(path)):
                    return data
            except OSError as error:
                raise_if_interruption(error)
        return None

    def read_from(self, file: Descriptor) -> bytes | None:
        offset, size, checksum = self
        return data if xxh3_64_intdigest(data := os.pread(file.number, size, offset)) == checksum else None


class Span(NamedTuple):
    """Bytes of an object to ask for, with the pieces among them by which the reply is checked."""

    start: int
    end: int
    pieces: tuple[Piece, ...] = ()

    def is_in(self, data: bytes) -> bool:
        contents = (memoryview(data)[piece.offset - self.start : piece.end - self.start] for piece in self.pieces)
        is_sound = list(map(xxh3_64_intdigest, contents)) == [piece.checksum for piece in self.pieces]
        return is_sound and len(data) == self.end - self.start


WHOLE: Final = Span(0, 0)


def write_at(env: Environment, path: Path, start: int, data: bytes) -> None:
    require_room(env, path.parent, len(data))
    with disk_errors(path), open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o666), "wb") as file:
        file.seek(start)
        file.write(data)


class PieceCache:
    """What a machine's checkouts have fetched. Without the machine's cache, each has one in its own folder.

    A file's name gives the round of the base that it was read over. It holds nothing that was deleted before then.
    """

    def __init__(self, env: Environment, checkout: Path, store_id: bytes, base_round: int) -> None:
        self.env = env
        self._own = checkout / _OWN_FOLDER
        self._store = f"{store_id.hex()}-"
        self._prefix = f"{self._store}{base_round}-"
        self._pinned = Pinned()

    @lazy
    def _folders(self) -> list[Path]:
        root = self.env.cache_folder()
        return [root / _MACHINES_FOLDER, self._own] if root else [self._own]

    def _paths(self, name: str) -> list[str]:
        return [f"{folder}/{self._prefix}{name}" for folder in self._folders]

    @staticmethod
    def name_of(key: str) -> str:
        """For an object that is known by its key, and not by its checksum."""
        return xxh3_128_digest(key.encode()).hex()

    def wrap_whole(self, name: str, data: bytes) -> bytes:
        """What to write of an object that no pointer vouches for."""
        return wrap(Kind.LOCAL_STATE, bytes.fromhex(name), NO_LINEAGE, data)

    def read(self, name: str, piece: Piece) -> bytes | None:
        return self._pinned.or_read((name, piece), partial(piece.read, self._paths(name)))

    def read_whole(self, name: str) -> bytes | None:
        return self._pinned.or_read(name, partial(self._read_whole, name))

    def _read_whole(self, name: str) -> bytes | None:
        for path in self._paths(name):
            with suppress(OSError, Error):
                if (envelope := unwrap_first(Kind.LOCAL_STATE, Path(path).read_bytes())).store_id.hex() == name:
                    return envelope.payload
        return None

    def write(self, name: str, start: int, data: bytes) -> None:
        if folder := private_folder(self.env, _MACHINES_FOLDER):
            with suppress(DiskError):
                return self._write(folder, name, start, data)
        with disk_errors(self._own):
            self._own.mkdir(exist_ok=True)
        self._write(self._own, name, start, data)

    def _write(self, folder: Path, name: str, start: int, data: bytes) -> None:
        limit = self.env.tuning.fetched_bytes
        if self.env.random.random() * limit < _TRIMS_PER_TURNOVER * (len(data) + 4096):
            PartPool(folder).trim(int(limit * _TRIMMED_SHARE) - len(data))
        write_at(self.env, folder / f"{self._prefix}{name}", start, data)

    def erase_before(self, history_round: int) -> None:
        for folder in self._folders:
            with suppress(OSError):
                for path in entries(folder):
                    round = path.name.removeprefix(self._store).partition("-")[0]
                    if path.name.startswith(self._store) and round.isdecimal() and int(round) < history_round:
                        path.unlink(missing_ok=True)

    def disk_bytes(self) -> int:
        size = 0
        for folder in self._folders:
            for path in entries(folder):
                with suppress(OSError):
                    size += path.stat().st_blocks * 512
        return size
