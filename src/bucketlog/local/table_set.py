"""A table set is a folder of tables. Sets share tables by hard links, so the file system counts the references.

Two locks keep a set: its builder's, on the folder, and its readers', on its list. A sweeper takes the
readers' lock only once the set can never be current again, so a stopped sweeper blocks no reader.
"""

import os
import weakref
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt
from bucketlog.local import disk
from bucketlog.local.disk import Descriptor, LacksFile, damaged, disk_errors, entries, exists, remove_tree, try_lock
from bucketlog.local.table import Table
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.position import Position

SHELVES: Final = "shelves"
_LIST: Final = "list"


class _List(Struct, array_like=True, omit_defaults=True):
    refs: list[PartRef]
    base: Position | None = None  # of a set of runs


class TableSet:
    """`TableSet(path, env)` takes no lock: it is for a worker whose parent holds the set."""

    def __init__(self, path: Path, env: Environment, lock: Descriptor | None = None) -> None:
        self.path = path
        self.env = env
        self._lock = lock
        self._cancel_removal: Callable[[], object] = lambda: None

    @classmethod
    def create(cls, folder: Path, env: Environment, like: str = "") -> "TableSet":
        """An empty set. Unless it is sealed, it is deleted once neither it nor its tables are referenced.

        Given the name of a set that it is `like`, it has the same `jitter`.
        """
        with disk_errors(folder):
            (folder / SHELVES).mkdir(exist_ok=True)
            while True:
                path = folder / SHELVES / (like[:2] + env.random.randbytes(16).hex())[:32]
                path.mkdir()
                with suppress(FileNotFoundError):  # a sweeper may come between the two steps
                    if (lock := try_lock(path)) and path.exists():
                        break
        table_set = cls(path, env, lock)
        table_set._cancel_removal = weakref.finalize(table_set, _remove_own, path, os.getpid()).detach
        return table_set

    def path_of(self, ref: PartRef) -> Path:
        return self.path / ref.checksum.hex()

    def take(self, tables: Iterable[Table]) -> list[Table]:
        """The same tables, held by this set."""
        taken = []
        for table in tables:
            try:
                with suppress(FileExistsError):
                    disk.link(table.path, self.path_of(table.ref))
            except OSError as error:
                raise table.failure(error) from error
            taken.append(Table(self, table.ref))
        return taken

    def seal(self, tables: Sequence[Table], base: Position | None = None) -> str:
        """Hold just these tables, durably. Returns the name by which the state may then refer to them."""
        held = {table.path for table in self.take(tables)}
        with disk_errors(self.path):
            for path in entries(self.path):
                disk.sync(path) if path in held else path.unlink()
        return self.seal_list([table.ref for table in tables], base)

    def seal_list(self, refs: list[PartRef], base: Position | None = None) -> str:
        """For tables that stay in the bucket. Their pieces here can be fetched again, so they need not be durable."""
        data = wrap(Kind.LOCAL_STATE, bytes.fromhex(self.path.name), NO_LINEAGE, pack(_List(refs, base)))
        disk.require_room(self.env, self.path, len(data))
        with disk_errors(self.path):
            (self.path / _LIST).write_bytes(data)
            for path in self.path / _LIST, self.path, self.path.parent:
                disk.sync(path)
        self._cancel_removal()
        return self.path.name


def jitter(name: str) -> float:
    """A factor from 0.6 to 1, so that a fleet's machines do not compact in step. A set's name is random."""
    return 0.6 + 0.4 * int(name[:2], 16) / 255


def _remove_own(path: Path, pid: int) -> None:
    """A finalizer can run in the middle of any import, so it cannot use `remove_tree`, which imports."""
    if pid == os.getpid():  # not in a forked child
        with suppress(OSError):  # a sweep takes whatever is left
            for name in os.listdir(path):
                (path / name).unlink(missing_ok=True)
            path.rmdir()


def open_table_set(
    folder: Path, name: str, env: Environment, make: Callable[[TableSet, PartRef], Table] = Table
) -> list[Table]:
    """A sealed set's tables, pinned while any is referenced. `Corrupt` may only mean that the state has moved on."""
    path = folder / SHELVES / name / _LIST
    with disk_errors(path):
        try:
            lock = try_lock(path, shared=True)
            data = path.read_bytes()  # by name, which shows that no sweeper came before the lock
        except FileNotFoundError:
            lock = None
    if lock is None:
        raise damaged(f"{path} is missing", LacksFile)
    try:
        refs = _decode_list(name, data).refs
    except Corrupt as error:
        raise damaged(f"{path}: {error}") from error
    table_set = TableSet(path.parent, env, lock)
    return [make(table_set, ref) for ref in refs]


def _decode_list(name: str, data: bytes) -> _List:
    return unpack(unwrap(Kind.LOCAL_STATE, bytes.fromhex(name), data), _List)


def sealed_positions(folder: Path) -> list[Position]:
    """Where the tables on disk stand, for when the state no longer says."""
    lists = []
    for path in entries(folder / SHELVES):
        with suppress(OSError, Corrupt, ValueError):
            lists.append(_decode_list(path.name, (path / _LIST).read_bytes()))
    return [each.base for each in lists if each.base]


def has_sealed_table_set(folder: Path) -> bool:
    return any(exists(path / _LIST) for path in entries(folder / SHELVES))


def sweep(folder: Path, current: Callable[[], Collection[str]], make_durable: Callable[[], None]) -> bool:
    """Delete the sets that are neither current nor locked. False if a lock kept one."""
    clean = True
    for path in entries(folder / SHELVES):
        if path.name in current() or not path.is_dir():
            continue
        with disk_errors(path), suppress(FileNotFoundError):
            if (builder_lock := try_lock(path)) is None:
                clean = False
            elif path.name not in current():  # its builder may have published it just now
                make_durable()  # or a power cut could bring back a state that names it
                if reader_lock := try_lock(path / _LIST, create=True):
                    remove_tree(path)
                clean &= reader_lock is not None
            del builder_lock
    return clean
