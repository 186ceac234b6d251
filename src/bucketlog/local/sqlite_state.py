"""Reads the SQLite database in which release 0.1.0 kept a copy's state and newest rounds."""

import sqlite3
from contextlib import closing
from pathlib import Path

from bucketlog.local.disk import damaged, unusable
from bucketlog.local.state_file import Change

_PASSING = [getattr(sqlite3, f"SQLITE_{name}") for name in ("BUSY", "PROTOCOL", "CANTOPEN", "FULL", "READONLY")]


def read_changes(path: Path) -> list[Change]:
    """What makes a state file with the same contents. Whoever reads that checks each value."""
    try:
        with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as database:
            database.execute("BEGIN")
            states = database.execute("SELECT CAST(data AS BLOB) FROM state WHERE length(data)").fetchall()
            rows = database.execute("SELECT last_round, frames, attachments FROM rounds ORDER BY 1").fetchall()
    except (sqlite3.Error, UnicodeDecodeError) as error:
        is_passing = getattr(error, "sqlite_errorcode", 0) & 0xFF in _PASSING
        raise unusable(path, error) if is_passing else damaged(f"{path}: {error}") from error
    if len(states) != 1 or not all(tuple(map(type, row)) == (int, bytes, bytes) and row[0] > 0 for row in rows):
        raise damaged(f"{path} is malformed")
    return [*(Change(b"", -1, *row) for row in rows), Change(states[0][0])]
