"""Lets a machine's checkouts sort each stretch of the log once between them.

A run is named by the chain hashes around it, which fix its records. Each checkout takes a copy of its own, so nothing
that happens in the cache can damage it. Checkouts that began at different rounds end their runs where another has
ended one, and from there on need the same runs.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Final

from msgspec import Struct

from bucketlog.errors import Corrupt
from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.machine_cache import SharedFiles
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.position import Position

_MOST_BYTES: Final = 32 << 20
_REMEMBERED_RUNS: Final = 64

Build = Callable[[], list[Table]]


class _Runs(Struct, array_like=True):
    files: list[tuple[PartRef, bytes]]  # one, or none if the changes came to nothing


class _Stretches(Struct, array_like=True):
    chains: list[tuple[bytes, bytes]] = []  # before and after each recent run


class SharedRuns:
    """The runs in the machine's cache, from which a checkout copies one rather than build it."""

    def __init__(self, files: SharedFiles) -> None:
        self._files = files

    def first_run(self, base: Position, frames: list[Frame]) -> list[Frame]:
        """Those of the frames after `base` that should make the next run."""
        stretches = self._stretches(base).chains
        counts = {frame.chain: count for count, frame in enumerate(frames, 1)}
        made = [counts[last] for first, last in stretches if first == base.chain and last in counts]
        return frames[: max(made or [counts[last] for _, last in stretches if last in counts] or [len(frames)])]

    def run_of(self, table_set: TableSet, base: Position, frames: Sequence[Frame], build: Build) -> list[Table]:
        stretch = base.chain, frames[-1].chain
        runs = self._once(table_set, f"run {stretch[0].hex()} {stretch[1].hex()}", build)
        if stretch not in (chains := self._stretches(base).chains):
            self._files.write(
                f"runs of {base.store_id.hex()}", pack(_Stretches([*chains, stretch][-_REMEMBERED_RUNS:]))
            )
        return runs

    def merged(self, table_set: TableSet, base: Position, runs: Sequence[Table], build: Build) -> list[Table]:
        """Of the newest runs, which end at `base`. It may leave out deletions, so it depends on what lies beneath."""
        inputs = " ".join((run.ref.checksum + run.ref.digest).hex() for run in runs)
        return self._once(table_set, f"merge {base.chain.hex()} {inputs}", build)

    def _once(self, table_set: TableSet, name: str, build: Build) -> list[Table]:
        if data := self._files.read(name):
            with suppress(Corrupt), disk_errors(table_set.path):
                files = unpack(data, _Runs).files
                require_room(table_set.env, table_set.path, len(data))
                for ref, content in files:
                    table_set.path_of(ref).write_bytes(content)
                return [Table(table_set, ref) for ref, _ in files]
        runs = build()
        if self._files.pool and all(run.ref.size <= _MOST_BYTES for run in runs):
            self._files.add(name, pack(_Runs([(run.ref, run.read()) for run in runs])))
        return runs

    def _stretches(self, base: Position) -> _Stretches:
        with suppress(Corrupt):
            return unpack(self._files.read(f"runs of {base.store_id.hex()}") or b"", _Stretches)
        return _Stretches()
