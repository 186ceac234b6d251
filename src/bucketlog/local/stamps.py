"""A checkout's file of when it had seen each commit, by the clock since boot. Losing any of it only delays expiry."""

import struct
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from xxhash import xxh3_64_intdigest

from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.local.disk import replace_file
from bucketlog.protocol.position import Position

Began = tuple[str, float] | None  # as a copy's state has it

_STAMP: Final = struct.Struct("<dQ8s")
_CHECKED: Final = struct.Struct(f"<{_STAMP.size}sQ")
_MOST_BYTES: Final = 64 << 10
_ERROR_SHARE: Final = 1 / 50  # of a commit's age, by which thinning may make it seem younger


class Stamp(NamedTuple):
    """The commit, and so each one before it, had been stored by then."""

    uptime: float
    commit: int
    lineage: bytes


def thinned(stamps: Iterable[Stamp], now: float) -> list[Stamp]:
    """Oldest first, with rising commits. It bounds the gaps that it leaves, so thinning again adds no error."""
    kept: list[Stamp] = []
    for stamp in sorted(stamps):
        if kept and stamp.commit <= kept[-1].commit:
            continue
        if len(kept) > 1 and stamp.uptime - kept[-2].uptime <= (now - stamp.uptime) * _ERROR_SHARE:
            kept.pop()
        kept.append(stamp)
    return kept


class Stamps:
    """Each checksum covers the boot and the copy, so no stamp outlives either."""

    def __init__(self, folder: Path, env: Environment, identity: Callable[[], tuple[Began, Position | None]]) -> None:
        self._path, self._env, self._identity = folder / "stamps", env, identity
        self._stamped: tuple[int, int] | None = None

    def add(self) -> bool:
        """Stamps the copy's position. False if it has none that this process has not stamped."""
        with suppress(Error, OSError):
            began, at = self._identity()
            if at is None or self._stamped == (seed := self._seed(began), at.commit):
                return False
            self._stamped = seed, at.commit
            with self._path.open("ab", buffering=0) as file:
                file.write(_encode(Stamp(self._env.now(), at.commit, at.lineage), seed))  # the clock is read last
                size = file.tell()
            if size > _MOST_BYTES or size % _CHECKED.size:
                self._store(self._load(seed, at), seed)
            return True
        return False

    def load(self, inferred: Callable[[list[Stamp]], list[Stamp]], *, keeps: bool = False) -> list[Stamp]:
        """With those that can be `inferred` from them, which it stores if it `keeps` them."""
        self.add()
        began, at = self._identity()
        stamps = inferred(self._load(seed := self._seed(began), at)) if at else []
        if keeps and at:
            with suppress(OSError):
                self._store(stamps, seed)
        return stamps

    def counted_s(self) -> float:
        """For how long this copy has been there in this boot."""
        began, _ = self._identity()
        return self._env.now() - (began[1] if began and began[0] == self._env.boot_id() else 0)

    def _seed(self, began: Began) -> int:
        return xxh3_64_intdigest(repr((self._env.boot_id(), began)).encode())

    def _load(self, seed: int, at: Position) -> list[Stamp]:
        data = b""
        with suppress(OSError):
            data = self._path.read_bytes()
        rows, now = _CHECKED.iter_unpack(data[: len(data) - len(data) % _CHECKED.size]), self._env.now()
        stamps = (Stamp(*_STAMP.unpack(row)) for row, checksum in rows if xxh3_64_intdigest(row, seed) == checksum)
        return [stamp for stamp in stamps if stamp.uptime <= now and stamp.commit <= at.commit]

    def _store(self, stamps: list[Stamp], seed: int) -> None:
        data = b"".join(_encode(stamp, seed) for stamp in thinned(stamps, self._env.now()))
        replace_file(self._path, data, str(self._env.process_id()))


def _encode(stamp: Stamp, seed: int) -> bytes:
    return _CHECKED.pack(row := _STAMP.pack(*stamp), xxh3_64_intdigest(row, seed))
