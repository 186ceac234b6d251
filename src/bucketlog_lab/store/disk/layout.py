"""The files in a store's folder, and the records that pass between its readers and its writer."""

import sqlite3
from pathlib import Path
from typing import Final

from msgspec import Struct

INLINE_BYTES: Final = 16 * 1024  # smaller bodies stay in the catalog, where they share one sync

SCHEMA: Final = """
CREATE TABLE IF NOT EXISTS objects (
    bucket TEXT NOT NULL, key TEXT NOT NULL, etag TEXT NOT NULL, size INTEGER NOT NULL, modified INTEGER NOT NULL,
    headers TEXT NOT NULL, file TEXT, inline BLOB NOT NULL, PRIMARY KEY (bucket, key)
);
-- A listing reads a few pages of this, and none of the pages that hold bodies.
CREATE INDEX IF NOT EXISTS listing ON objects (bucket, key, etag, size, modified);
-- Old versions and delete markers. A key's current version is in `objects` alone.
CREATE TABLE IF NOT EXISTS versions (
    ordinal INTEGER PRIMARY KEY AUTOINCREMENT, bucket TEXT NOT NULL, key TEXT NOT NULL, etag TEXT NOT NULL,
    size INTEGER NOT NULL, modified INTEGER NOT NULL, headers TEXT NOT NULL, file TEXT, inline BLOB NOT NULL,
    version TEXT NOT NULL
);
CREATE INDEX IF NOT EXISTS newest_first ON versions (bucket, key, ordinal DESC);
CREATE INDEX IF NOT EXISTS by_version ON versions (bucket, key, version);
"""
# A step of its own, so that a folder from before there were versions gets it too.
VERSION_COLUMN: Final = "ALTER TABLE objects ADD COLUMN version TEXT NOT NULL DEFAULT 'null'"
ENTRY_COLUMNS: Final = "etag, size, modified, headers, file, inline, version"

NULL_VERSION: Final = "null"  # of what is written while versioning is not enabled
DELETE_MARKER: Final = ""  # in place of an ETag

# Bookkeeping is kept as objects of buckets whose names no client can use.
BUCKETS: Final = ".buckets"
BUCKET_CONFIGS: Final = ".configs"
UPLOADS: Final = ".uploads"


class Entry(Struct, frozen=True, array_like=True, gc=False):
    etag: str  # without quotes
    size: int
    modified: int  # Unix seconds
    headers: str = ""  # HTTP header lines to send back with the body
    file: str | None = None
    inline: bytes = b""
    version: str = NULL_VERSION


class Change(Struct, frozen=True, array_like=True, gc=False):
    """Store `entry` under the keys, or with None delete them, if the conditions hold.

    What it displaces is kept as an old version, unless it has the version id of the entry or marker that is new.
    """

    bucket: str
    keys: list[str]
    entry: Entry | None
    if_match: str | None = None
    if_absent: bool = False
    marker: Entry | None = None  # what a delete leaves in a versioned bucket
    versions: list[str] = []  # for a delete, beside each key: the one version to remove for good, or ""


def bodies_folder(folder: Path) -> Path:
    return folder / "bodies"


def connect(folder: Path) -> sqlite3.Connection:
    return sqlite3.connect(folder / "catalog.sqlite", isolation_level=None, timeout=60)
