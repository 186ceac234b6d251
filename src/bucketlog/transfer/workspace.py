"""Where an import keeps its finished work, so that a rerun after an interruption finds it.

Each piece of work leaves a note, named by the hash of its whole input. So nothing rests on a file's name or date,
and input from a pipe resumes too. Nothing here is synced to disk: what fails its checksum is done again.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from xxhash import xxh3_128_hexdigest

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt
from bucketlog.local.disk import Descriptor, disk_errors, entries, remove_tree, replace_file, try_lock
from bucketlog.local.imports import IMPORTS
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.manifest import PartRef

T = TypeVar("T", bound=Struct)


def name_of(input: bytes) -> str:
    return xxh3_128_hexdigest(input)


class Workspace:
    """An import's folder, with its tables and its notes of finished work."""

    def __init__(self, table_set: TableSet, lock: Descriptor | None = None) -> None:
        self.table_set = table_set
        self._lock = lock

    @classmethod
    def open(cls, folder: Path, name: str, env: Environment) -> "Workspace":
        """If the same import is running already, this one gets a folder of its own."""
        with disk_errors(folder):
            while True:
                path = folder / IMPORTS / name
                path.parent.mkdir(exist_ok=True)
                path.mkdir(exist_ok=True)
                with suppress(FileNotFoundError):  # a sweeper may come between the two steps
                    if (lock := try_lock(path)) and path.exists():
                        return cls(TableSet(path, env), lock)
                name = env.random.randbytes(16).hex()

    def release(self) -> None:
        """Unlocks it now, since a traceback may keep this object alive until after the rerun."""
        self._lock = None

    def discard(self) -> None:
        remove_tree(self.table_set.path)

    def table_bytes(self) -> int:
        with disk_errors(self.table_set.path):
            return sum(path.stat().st_size for path in entries(self.table_set.path) if not path.suffix)

    def remember(self, name: str, note: Struct) -> None:
        with disk_errors(self.table_set.path):
            content = wrap(Kind.LOCAL_STATE, bytes.fromhex(name), NO_LINEAGE, pack(note))
            replace_file(self._note_path(name), content, "draft")  # its worker may be killed half way

    def recall(self, name: str, type: type[T]) -> T | None:
        try:
            return unpack(unwrap(Kind.LOCAL_STATE, bytes.fromhex(name), self._note_path(name).read_bytes()), type)
        except (OSError, Corrupt):
            return None

    def holds(self, refs: Iterable[PartRef]) -> bool:
        """Slow. Whether all these tables are here, and whole."""
        try:
            for ref in refs:
                Table(self.table_set, ref).check(thorough=True)
        except Corrupt:
            return False
        return True

    def drop(self, refs: Iterable[PartRef]) -> None:
        with disk_errors(self.table_set.path):
            for ref in refs:
                self.table_set.path_of(ref).unlink(missing_ok=True)

    def _note_path(self, name: str) -> Path:
        return self.table_set.path / f"{name}.note"
