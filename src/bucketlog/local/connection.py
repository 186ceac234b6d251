"""The way to a SQLite database from any thread, signal handler or forked child. It raises bucketlog's errors."""

import os
import sqlite3
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Any, Final, TypeVar

from bucketlog.errors import DiskError, Error
from bucketlog.local.disk import damaged, unusable

T = TypeVar("T")

WAL_BYTES: Final = 1 << 20  # past this, `compact` checkpoints, so that an append need not

_LOCK_WAIT_S: Final = 1.0
_FORK_WAIT_S: Final = 5.0
_SETTINGS: Final = f"""
PRAGMA synchronous = NORMAL;
PRAGMA secure_delete = OFF;
PRAGMA cache_size = 32;
PRAGMA wal_autocheckpoint = 4096;
PRAGMA journal_size_limit = {WAL_BYTES};
"""
_DISK_CODES: Final = frozenset(
    getattr(sqlite3, f"SQLITE_{name}") for name in ("FULL", "IOERR", "CANTOPEN", "READONLY", "PERM", "NOMEM", "TOOBIG")
)
_UNREADABLE_CODES: Final = sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ


class _ForkGate:
    """Closes every connection before a fork. A child would inherit SQLite's mutexes, and its idea of the file locks."""

    def __init__(self) -> None:
        self.connections: weakref.WeakValueDictionary[int, SqliteConnection] = weakref.WeakValueDictionary()
        self._inside: dict[object, int] = {}  # each call under way, and its thread
        self._forking = threading.RLock()
        self._is_shut = False

    def call(self, work: Callable[..., T], *arguments: Any) -> T:
        ticket, thread = object(), threading.get_ident()
        try:
            self._inside[ticket] = thread
            if self._is_shut:
                del self._inside[ticket]
                with self._forking:
                    self._inside[ticket] = thread
            return work(*arguments)
        finally:
            self._inside.pop(ticket, None)

    def shut(self) -> None:
        self._forking.acquire()
        self._is_shut = True
        give_up_at = time.monotonic() + _FORK_WAIT_S  # a call may lie under a signal handler that waits at the gate
        while set(self._inside.values()) - {threading.get_ident()} and time.monotonic() < give_up_at:
            time.sleep(0.0005)
        connections = [connection for ref in self.connections.valuerefs() if (connection := ref())]
        for connection in sorted(connections, key=lambda each: each.mode == "ro"):  # as in `StateDb.close`
            connection.close()

    def reopen(self) -> None:
        self._is_shut = False
        self._forking.release()

    def reopen_in_child(self) -> None:
        self._inside, self._forking, self._is_shut = {}, threading.RLock(), False


_gate: Final = _ForkGate()
os.register_at_fork(before=_gate.shut, after_in_parent=_gate.reopen, after_in_child=_gate.reopen_in_child)


def create_database(path: Path, schema: str) -> None:
    def create() -> None:
        with closing(sqlite3.connect(path)) as sqlite:
            sqlite.executescript(schema)

    try:
        _gate.call(create)
    except sqlite3.Error as error:
        raise unusable(path, error) from error


class SqliteConnection:
    """Opens lazily, and again if a repair has replaced the file.

    Each statement borrows a SQLite connection for itself. With a lock around a shared one, a signal handler that used
    the database would wait for the very call that it had interrupted.
    """

    def __init__(self, path: Path, mode: str) -> None:
        self._path = path
        self._name = str(path)
        self.mode = mode
        self._idle: list[tuple[sqlite3.Connection, int]] = []  # each with the inode that it opened
        _gate.connections[id(self)] = self

    def run(self, sql: str, parameters: tuple[object, ...] = ()) -> list[Any] | None:
        """None if there is no database, or a swap lost its race."""
        try:
            return _gate.call(self._execute, sql, parameters)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except OSError as error:
            raise unusable(self._path, error.strerror) from error
        except (sqlite3.Error, UnicodeDecodeError) as error:
            self.close()
            raise _failure(self._path, error) from error

    def _execute(self, sql: str, parameters: tuple[object, ...]) -> list[Any] | None:
        inode = os.stat(self._name).st_ino
        sqlite = self._borrow(inode)
        try:
            rows = sqlite.execute(sql, parameters).fetchall()
        except BaseException as error:
            if getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_CONSTRAINT_TRIGGER:
                sqlite.close()
                raise
            rows = None
        self._idle.append((sqlite, inode))
        return rows

    def _borrow(self, inode: int) -> sqlite3.Connection:
        for sqlite, opened in self._take_idle():
            if opened == inode:
                return sqlite
            sqlite.close()
        uri = f"{self._path.as_uri()}?mode={self.mode}"
        sqlite = sqlite3.connect(uri, timeout=_LOCK_WAIT_S, isolation_level=None, check_same_thread=False, uri=True)
        try:
            sqlite.executescript(_SETTINGS)
        except BaseException:
            sqlite.close()
            raise
        return sqlite

    def _take_idle(self) -> Iterator[tuple[sqlite3.Connection, int]]:
        try:
            while True:
                yield self._idle.pop()
        except IndexError:
            return

    def forget_pages(self) -> None:
        """So that the next statement reads the file itself."""
        _gate.call(self._close, max(0, len(self._idle) - 1))
        self.run("PRAGMA shrink_memory")

    def close(self) -> None:
        _gate.call(self._close, None)

    def _close(self, count: int | None) -> None:
        for sqlite, _ in islice(self._take_idle(), count):
            sqlite.close()


def _failure(path: Path, error: Exception) -> Error:
    extended_code = getattr(error, "sqlite_errorcode", 0)
    code = extended_code & 0xFF
    if code in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL):
        return DiskError(f"Another process keeps {path} locked. Resume or end it if it is stopped, then try again.")
    # SQLite also answers "read-only" when the file's header is damaged.
    has_bad_header = code == sqlite3.SQLITE_READONLY and os.access(path.parent, os.W_OK) and os.access(path, os.W_OK)
    if code in _DISK_CODES and extended_code not in _UNREADABLE_CODES and not has_bad_header:
        return unusable(path, error)
    return damaged(f"{path}: {error}")
