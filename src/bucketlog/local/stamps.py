"""A checkout's file of when it had seen each commit, by the clock since boot. Losing any of it only delays expiry."""

import struct
from collections.abc import Callable, Iterable, Iterator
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
_CHECKED: Final = struct.Struct(_STAMP.format + "Q")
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
        stamps = inferred(list(self._load(seed := self._seed(began), at))) if at else []
        if keeps and at:
            with suppress(OSError):
                self._store(stamps, seed)
        return stamps

    def since_seen_s(self, commit: int) -> float:
        """A hint, in any lineage, that is cheap enough for every command's exit."""
        began, at = self._identity()
        first = next(self._load(self._seed(began), at, commit), None) if at else None
        return self._env.now() - first.uptime if first else 0.0

    def counted_s(self) -> float:
        """For how long this copy has been there in this boot."""
        began, _ = self._identity()
        return self._env.now() - (began[1] if began and began[0] == self._env.boot_id() else 0)

    def _seed(self, began: Began) -> int:
        return xxh3_64_intdigest(repr((self._env.boot_id(), began)).encode())

    def _load(self, seed: int, at: Position, least_commit: int = 0) -> Iterator[Stamp]:
        data, now = b"", self._env.now()
        with suppress(OSError):
            data = self._path.read_bytes()
        for uptime, commit, lineage, checksum in _CHECKED.iter_unpack(data[: len(data) - len(data) % _CHECKED.size]):
            is_wanted = least_commit <= commit <= at.commit and uptime <= now
            if is_wanted and xxh3_64_intdigest(_STAMP.pack(uptime, commit, lineage), seed) == checksum:
                yield Stamp(uptime, commit, lineage)

    def _store(self, stamps: Iterable[Stamp], seed: int) -> None:
        data = b"".join(_encode(stamp, seed) for stamp in thinned(stamps, self._env.now()))
        replace_file(self._path, data, str(self._env.process_id()))


def _encode(stamp: Stamp, seed: int) -> bytes:
    return _CHECKED.pack(*stamp, xxh3_64_intdigest(_STAMP.pack(*stamp), seed))
