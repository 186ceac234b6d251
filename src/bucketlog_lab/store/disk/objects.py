"""A worker's access to objects. It reads the catalog itself and sees a write only once that is synced."""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable, Iterable
from io import FileIO
from pathlib import Path
from typing import NamedTuple

from bucketlog_lab.store.disk.bodies import write_body
from bucketlog_lab.store.disk.layout import BUCKETS, ENTRY_COLUMNS, INLINE_BYTES, Change, Entry, bodies_folder, connect

Listed = tuple[str, str, int, int]  # key, ETag, size, modified

CURRENT = 2**62  # the ordinal of a current version, which is newer than any other
VERSIONS = f"""
SELECT key, version, ordinal = {CURRENT} OR NOT EXISTS (
        SELECT 1 FROM objects WHERE bucket = :bucket AND key = found.key
        UNION ALL SELECT 1 FROM versions WHERE bucket = :bucket AND key = found.key AND ordinal > found.ordinal
    ), etag, size, modified
FROM (
    SELECT bucket, key, {CURRENT} AS ordinal, version, etag, size, modified FROM objects
    UNION ALL SELECT bucket, key, ordinal, version, etag, size, modified FROM versions
) AS found
WHERE bucket = :bucket AND key >= CAST(:lowest AS TEXT) AND key < CAST(:end AS TEXT)
    AND (key != :after OR ordinal < :ordinal)
ORDER BY key, ordinal DESC LIMIT :limit
"""


class ListedVersion(NamedTuple):
    key: str
    version: str
    is_latest: bool
    etag: str
    size: int
    modified: int


class Objects:
    def __init__(self, folder: Path, commit: Callable[[Change], Awaitable[str | None]]) -> None:
        self.commit = commit
        self._catalog = connect(folder)
        self._bodies = bodies_folder(folder)
        self._known_buckets: set[str] = set()

    def has_bucket(self, bucket: str) -> bool:
        if bucket not in self._known_buckets and self.find(BUCKETS, bucket):
            self._known_buckets.add(bucket)
        return bucket in self._known_buckets

    def find(self, bucket: str, key: str) -> Entry | None:
        row = self._catalog.execute(
            f"SELECT {ENTRY_COLUMNS} FROM objects WHERE bucket = ? AND key = ?", (bucket, key)
        ).fetchone()
        return Entry(*row) if row else None

    def find_version(self, bucket: str, key: str, version: str) -> Entry | None:
        named = "WHERE bucket = :bucket AND key = :key AND version = :version"
        row = self._catalog.execute(
            f"SELECT {ENTRY_COLUMNS} FROM objects {named} UNION ALL SELECT {ENTRY_COLUMNS} FROM versions {named}",
            {"bucket": bucket, "key": key, "version": version},
        ).fetchone()
        return Entry(*row) if row else None

    def open(self, entry: Entry) -> FileIO:
        """Raises FileNotFoundError if the object has been replaced since it was found."""
        return FileIO(f"{self._bodies}/{entry.file}")

    def read(self, entry: Entry) -> bytes:
        if entry.file is None:
            return entry.inline
        with self.open(entry) as file:
            return file.readall()

    def scan(self, bucket: str, prefix: str, start: bytes = b"", limit: int = -1) -> list[Listed]:
        """The keys with `prefix` from `start` on, in the order of their UTF-8 bytes."""
        lowest = prefix.encode()
        return self._catalog.execute(
            "SELECT key, etag, size, modified FROM objects INDEXED BY listing"
            " WHERE bucket = ? AND key >= CAST(? AS TEXT) AND key < CAST(? AS TEXT) ORDER BY key LIMIT ?",
            (bucket, max(lowest, start), lowest + b"\xff", limit),
        ).fetchall()

    def scan_versions(self, bucket: str, prefix: str, after: str, version: str, limit: int) -> list[ListedVersion]:
        """Each key's versions, newest first, from just past `version` of the key `after`, or past all of its own."""
        old = self._catalog.execute(
            "SELECT ordinal FROM versions WHERE bucket = ? AND key = ? AND version = ?", (bucket, after, version)
        ).fetchone()
        bounds = {"lowest": max(prefix.encode(), after.encode()), "end": prefix.encode() + b"\xff", "after": after}
        ordinal = old[0] if old else CURRENT if version else 0
        rows = self._catalog.execute(VERSIONS, {"bucket": bucket, "ordinal": ordinal, "limit": limit, **bounds})
        return [ListedVersion(*row) for row in rows]

    async def stage(self, body: bytes, now: float, headers: str = "") -> Entry:
        """Make an entry that is ready to commit."""
        if len(body) <= INLINE_BYTES:
            return Entry(hashlib.md5(body).hexdigest(), len(body), int(now), headers, None, body)
        file, md5 = await self.stage_file([body])
        return Entry(md5, len(body), int(now), headers, file)

    async def stage_file(self, chunks: Iterable[bytes]) -> tuple[str, str]:
        return await asyncio.to_thread(write_body, self._bodies, chunks)
