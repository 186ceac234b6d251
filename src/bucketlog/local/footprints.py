"""A few bytes of each round that the local copy has come through and no longer holds.

If the bucket is lost with its trail, only they can show a recovery that a backup is of the same history. Each entry
says that some rounds lead to one another, which stays true whatever becomes of the copy. A lost one costs only a proof.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.protocol.encoding import NO_LINEAGE, Kind, intact_envelopes, pack, unpack, wrap
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.receipts import MARK_BYTES

_NEWER: Final = "footprints"
_OLDER: Final = "footprints.old"
_FILE_BYTES: Final = 2 << 20

_Path = Sequence[tuple[int, bytes]]  # runs of consecutive rounds, oldest first: the first of each, and their marks


def note_rounds(folder: Path, store_id: bytes, frames: Iterable[Frame]) -> None:
    if path := _path_of(frames):
        _append(folder, store_id, path)


def _path_of(frames: Iterable[Frame]) -> _Path:
    first_round, marks, chain = 0, bytearray(), b""
    for frame in frames:
        if frame.previous != chain:
            first_round, marks = frame.round - 1, bytearray(frame.previous[:MARK_BYTES])
        marks += (chain := frame.chain)[:MARK_BYTES]
    return [(first_round, bytes(marks))] if marks else []


def note_leap(folder: Path, held: Position, later: Position) -> None:
    """Only once the log up to `later` is proven to have all of the commits of `held`."""
    _append(folder, held.store_id, [(at.round, at.chain[:MARK_BYTES]) for at in (held, later)])


def _append(folder: Path, store_id: bytes, path: _Path) -> None:
    with suppress(OSError), (folder / _NEWER).open("ab", buffering=0) as file:
        file.write(wrap(Kind.LOCAL_STATE, store_id, NO_LINEAGE, pack(path)))
        if file.tell() > _FILE_BYTES:
            (folder / _NEWER).replace(folder / _OLDER)


def leads_on(folder: Path, held: Iterable[Frame], start: Position, is_goal: Callable[[int, bytes], object]) -> bool:
    """Slow. Whether they and the `held` rounds lead from `start` to a round and a mark that `is_goal` accepts."""
    reached = {(start.round, start.chain[:MARK_BYTES])}
    paths = filter(None, [_path_of(held), *_read(folder)])
    for path in sorted(paths, key=lambda path: path[-1][0] + len(path[-1][1]) // MARK_BYTES):
        is_joined = False
        for first_round, marks in path:
            for at in range(0, len(marks), MARK_BYTES):
                step = first_round + at // MARK_BYTES, marks[at : at + MARK_BYTES]
                if is_joined := is_joined or step in reached:
                    if is_goal(*step):
                        return True
                    reached.add(step)
    return False


def _read(folder: Path) -> list[_Path]:
    paths: list[_Path] = []
    for name in _OLDER, _NEWER:
        with suppress(OSError):
            entries = intact_envelopes(Kind.LOCAL_STATE, (folder / name).read_bytes())
            paths += [unpack(entry.payload, list[tuple[int, bytes]]) for entry in entries]
    return paths
