"""The catalog's only writer. Having one is what makes conditional writes atomic across workers."""

import fcntl
import os
import sqlite3
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import zip_longest
from pathlib import Path

from msgspec.structs import astuple

from bucketlog_lab.store.disk.bodies import remove_bodies, sync_folder
from bucketlog_lab.store.disk.layout import (
    DELETE_MARKER,
    ENTRY_COLUMNS,
    SCHEMA,
    VERSION_COLUMN,
    Change,
    Entry,
    bodies_folder,
    connect,
)

LOCK_WAIT_S = 2  # the workers of a killed store take a moment to follow their coordinator
COLUMNS = f"bucket, key, {ENTRY_COLUMNS}"
NAMED = "WHERE bucket = ? AND key = ?"

Name = tuple[str, str]


@contextmanager
def claim_folder(folder: Path) -> Iterator[None]:
    """Create the folder and keep other stores out of it. Forked workers share the claim."""
    created = [path for path in (bodies_folder(folder), folder, *folder.parents) if not path.exists()]
    bodies_folder(folder).mkdir(parents=True, exist_ok=True)
    for path in created:
        sync_folder(path.parent)
    deadline = time.monotonic() + LOCK_WAIT_S
    with (folder / "lock").open("a") as lock:
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise OSError(f"another store is serving {folder}; stop it or choose another folder") from None
                time.sleep(0.02)
        yield


class Writer:
    def __init__(self, folder: Path) -> None:
        self._catalog = connect(folder)
        self._catalog.execute("PRAGMA journal_mode = WAL")
        self._catalog.execute("PRAGMA synchronous = FULL")
        self._catalog.executescript(SCHEMA)
        if not self._catalog.execute("SELECT 1 FROM pragma_table_info('objects') WHERE name = 'version'").fetchone():
            self._catalog.execute(VERSION_COLUMN)
        # A killed store may have left a commit written but not synced. Nobody may read it until it is.
        self._catalog.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_folder(folder)
        named = {file for (file,) in self._catalog.execute("SELECT file FROM objects UNION SELECT file FROM versions")}
        remove_bodies(bodies_folder(folder), set(os.listdir(bodies_folder(folder))) - named)

    def commit(self, changes: list[Change]) -> tuple[list[str | None], list[str]]:
        """Judge the changes in order and sync once. Return each one's S3 error code, and the files now unused."""
        unused: list[str] = []
        try:
            with self._catalog:
                self._catalog.execute("BEGIN IMMEDIATE")
                return [self._apply(change, unused) for change in changes], unused
        except sqlite3.Error as error:
            print(f"bucketlog-lab store: cannot write the catalog: {error}", file=sys.stderr)
            return ["InternalError"] * len(changes), []

    def _apply(self, change: Change, unused: list[str]) -> str | None:
        for key, doomed in zip_longest(change.keys, change.versions):
            name = (change.bucket, key)
            current = self._catalog.execute(f"SELECT etag, file, version FROM objects {NAMED}", name).fetchone()
            etag, file, version = current or (None, None, None)
            if refusal := judge(change, etag):
                if change.entry and change.entry.file:
                    unused.append(change.entry.file)
                return refusal
            if doomed:
                self._remove_version(name, doomed, unused)
                continue
            newest = change.entry or change.marker
            if newest and newest.version != version and current:
                self._copy("objects", "versions", NAMED, name)
            elif file:
                unused.append(file)
            if newest:
                self._delete_version("versions", name, newest.version, unused)
            if change.entry:
                self._insert("objects", name, change.entry)
                continue
            self._catalog.execute(f"DELETE FROM objects {NAMED}", name)
            if change.marker:
                self._insert("versions", name, change.marker)
        return None

    def _remove_version(self, name: Name, version: str, unused: list[str]) -> None:
        """The newest that is left becomes current, unless it is a delete marker."""
        execute = self._catalog.execute
        for table in "objects", "versions":
            self._delete_version(table, name, version, unused)
        newest = execute(f"SELECT ordinal, etag FROM versions {NAMED} ORDER BY ordinal DESC LIMIT 1", name).fetchone()
        if newest and newest[1] != DELETE_MARKER and not execute(f"SELECT 1 FROM objects {NAMED}", name).fetchone():
            self._copy("versions", "objects", "WHERE ordinal = ?", newest[:1])
            execute("DELETE FROM versions WHERE ordinal = ?", newest[:1])

    def _delete_version(self, table: str, name: Name, version: str, unused: list[str]) -> None:
        rows = f"FROM {table} {NAMED} AND version = ?"
        for (file,) in self._catalog.execute(f"SELECT file {rows}", (*name, version)).fetchall():
            self._catalog.execute(f"DELETE {rows}", (*name, version))
            if file:
                unused.append(file)

    def _insert(self, table: str, name: Name, entry: Entry) -> None:
        self._catalog.execute(f"REPLACE INTO {table} ({COLUMNS}) VALUES (?{', ?' * 8})", name + astuple(entry))

    def _copy(self, source: str, target: str, where: str, values: tuple[object, ...]) -> None:
        self._catalog.execute(f"INSERT INTO {target} ({COLUMNS}) SELECT {COLUMNS} FROM {source} {where}", values)


def judge(change: Change, etag: str | None) -> str | None:
    if etag is None:
        return None if change.if_match is None else "NoSuchKey"
    return "PreconditionFailed" if change.if_absent or change.if_match not in (None, "*", etag) else None
