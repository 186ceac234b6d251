"""The SQLite database that holds the state and the newest rounds.

Every write is one compare-and-swap statement, so no lock is ever held while Python code runs.
SQLite checks none of its pages, so each value carries its own checksum.
"""

from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Diverged
from bucketlog.local.connection import WAL_BYTES, SqliteConnection, create_database
from bucketlog.local.disk import damaged, disk_errors, entries, require_room, sync, try_lock
from bucketlog.local.state import CopyState
from bucketlog.local.table_set import TableSet
from bucketlog.local.tail import Rounds
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, unwrap_first, wrap
from bucketlog.protocol.frames import decode_frames

STATE_FOLDER: Final = "state"

_EVERY_ROUND: Final = 1 << 62
_FILE: Final = "state.db"
_NEVER_RESTORED: Final = b"never restored"
_SPARE_PAGES: Final = 4096  # more than a tail leaves behind
_EMPTY_BYTES: Final = 64 << 10
_ROWS_PER_READ: Final = 64
_SCHEMA: Final = f"""
PRAGMA synchronous = OFF;
CREATE TABLE state(data BLOB);
INSERT INTO state VALUES (X'{_NEVER_RESTORED.hex()}');
CREATE TABLE rounds(last_round INTEGER PRIMARY KEY, frames BLOB, attachments BLOB);
CREATE VIEW swap(expected, data, forget_through, last_round, frames, attachments) AS SELECT 0, 0, 0, 0, 0, 0;
CREATE TRIGGER swap INSTEAD OF INSERT ON swap BEGIN
    SELECT RAISE(ABORT, 'raced') WHERE (SELECT data FROM state) IS NOT NEW.expected;
    UPDATE state SET data = NEW.data;
    DELETE FROM rounds WHERE last_round <= NEW.forget_through;
    INSERT OR REPLACE INTO rounds SELECT NEW.last_round, NEW.frames, NEW.attachments WHERE NEW.last_round;
END;
PRAGMA journal_mode = WAL;
"""


class _Attachments(Struct, array_like=True):
    payloads: dict[str, bytes]


def _encode(state: CopyState | None) -> bytes:
    if state is None:
        return _NEVER_RESTORED
    return wrap(Kind.LOCAL_STATE, state.position.store_id, state.position.lineage, pack(state))


class StateDb:
    """A copy's state and its newest rounds, which change together or not at all."""

    def __init__(self, folder: Path, env: Environment, store_id: bytes | None = None) -> None:
        self._store_id = store_id
        self._folder = folder
        self._env = env
        self.path = folder / STATE_FOLDER / _FILE
        self._wal = self.path.with_name(f"{_FILE}-wal")
        self._reader = SqliteConnection(self.path, "ro")
        self._writer = SqliteConnection(self.path, "rw")
        self._decoded: tuple[bytes, CopyState | None] = _NEVER_RESTORED, None

    def close(self) -> None:
        # A writer that closed last would checkpoint under a lock that shuts out readers.
        self._writer.close()
        self._reader.close()

    def create(self) -> None:
        """Make sure that there is a database, if only to say that the copy has never been restored."""
        if not self.path.exists():
            self._install(lambda: not self.path.exists())

    def restart(self, expected: CopyState | None, state: CopyState, added: Rounds, *, may_replace: bool) -> bool:
        """A `swap` that forgets every round. With `may_replace`, a damaged database is replaced whole."""
        if may_replace and self._is_damaged() and self._install(self._is_damaged, state, added):
            return True
        attempt = partial(self.swap, expected, state, added, _EVERY_ROUND)

        def still_fails() -> bool:
            with suppress(Corrupt):
                attempt()
                return False
            return True

        try:
            return attempt()
        except Corrupt:  # SQLite's own check misses some damage that a write meets
            if not may_replace:
                raise
            return self._install(still_fails, state, added)

    def _install(
        self, is_needed: Callable[[], bool], state: CopyState | None = None, added: Rounds | None = None
    ) -> bool:
        """Builds aside, so that the database appears whole. False if another process has done it meanwhile."""
        with disk_errors(self._folder):
            aside = TableSet.create(self._folder, self._env)
            with closing(StateDb(aside.path, self._env)) as built:
                built._initialise()
                if state:
                    built.swap(None, state, added)
            for path in *entries(built.path.parent), built.path.parent:
                sync(path)
            try:
                built.path.parent.rename(self.path.parent)  # which fails if that holds anything
            except OSError:
                lock = try_lock(self._folder / "repair.lock", create=True)
                if not is_needed():
                    return False
                if lock is None:
                    raise DiskError(f"Another process is repairing {self._folder}", advice="Try again.") from None
                self.path.parent.rename(aside.path / "old")
                built.path.parent.rename(self.path.parent)
            for folder in self._folder, self._folder.parent:
                sync(folder)
        return True

    def _initialise(self) -> None:
        require_room(self._env, self._folder, _EMPTY_BYTES)
        self.path.parent.mkdir()
        create_database(self.path, _SCHEMA)

    def check(self) -> None:
        if self._is_damaged():
            raise damaged(f"{self.path} is malformed")
        for _ in self.rounds(0, _EVERY_ROUND):
            pass

    def _is_damaged(self) -> bool:
        with closing(SqliteConnection(self.path, "rw")) as fresh:  # with no pages cached
            try:
                self.state()
                fresh.run("INSERT INTO swap VALUES (NULL, NULL, 0, 0, NULL, NULL)")  # loses its race, unless it fails
                schema = fresh.run("SELECT sql FROM sqlite_master") or []
                is_ours = len(schema) == _SCHEMA.count("CREATE") and all(f"{sql};" in _SCHEMA for (sql,) in schema)
                return not is_ours or fresh.run("PRAGMA quick_check(1)") != [("ok",)]
            except Corrupt:
                return True

    def state(self) -> CopyState | None:
        rows = self._reader.run("SELECT data FROM state")
        if rows is None:
            return None
        data, state = self._decoded
        if rows != [(data,)]:
            if len(rows) != 1 or not isinstance(data := rows[0][0], bytes):
                raise damaged(f"{self.path} holds no position")
            try:
                state = (
                    None if data == _NEVER_RESTORED else unpack(unwrap_first(Kind.LOCAL_STATE, data).payload, CopyState)
                )
            except Corrupt as error:
                raise damaged(f"{self.path}: {error}") from error
            if state and self._store_id not in (None, state.position.store_id):
                raise Diverged(
                    f"{self._folder} now holds store {state.position.store_id.hex()}, which is not the one that it "
                    "was opened for. Open it again, or run `bucketlog join URL`."
                )
            self._decoded = data, state
        return state

    @property
    def last_state(self) -> CopyState | None:
        """What this process last read or wrote. It costs no system call, and may be out of date."""
        return self._decoded[1]

    def swap(
        self, expected: CopyState | None, state: CopyState, added: Rounds | None = None, forget_through: int = -1
    ) -> bool:
        """False, with nothing written, unless the state is still `expected`."""
        data, last_round, frames, attachments = _encode(state), 0, b"", b""
        if added and added.frames:
            last = added.frames[-1]
            last_round, frames = last.round, b"".join([frame.data for frame in added.frames])
            if added.attachments:  # tied to these frames by their chain hash
                attachments = wrap(Kind.LOCAL_STATE, last.chain, NO_LINEAGE, pack(_Attachments(added.attachments)))
        require_room(self._env, self._folder, len(data) + len(frames) + len(attachments))
        last_data, last_state = self._decoded
        expected_data = last_data if last_state is expected else _encode(expected)
        row = expected_data, data, forget_through, last_round, frames, attachments
        if self._writer.run("INSERT INTO swap VALUES (?, ?, ?, ?, ?, ?)", row) is None:
            # A reader's cached page can hide damage that the writer meets. Retrying would then never end.
            self._reader.forget_pages()
            return False
        self._decoded = data, state
        return True

    def rounds(self, after: int, through: int, *, with_attachments: bool = True) -> Iterator[Rounds]:
        """Whichever of the rounds in (after, through] are held, as they were appended. The caller checks the chain."""
        columns = f"last_round, frames, {'attachments' if with_attachments else 'NULL'}"
        while after < through:
            sql = f"SELECT {columns} FROM rounds WHERE last_round > ? ORDER BY last_round LIMIT ?"
            rows = self._reader.run(sql, (after, min(_ROWS_PER_READ, through - after)))
            if not rows:
                return
            for last_round, data, attachments in rows:
                rounds = self._decode(data, attachments)
                if not after < last_round == rounds.frames[-1].round:
                    raise damaged(f"{self.path} holds a round out of place")
                rounds.frames = [frame for frame in rounds.frames if after < frame.round <= through]
                after = last_round
                if rounds.frames:
                    yield rounds

    def _decode(self, data: object, attachments: object) -> Rounds:
        try:
            if not isinstance(data, bytes) or not isinstance(attachments, bytes | None):
                raise Corrupt("a round has the wrong type")
            frames = decode_frames(data)
            packed = attachments and unwrap(Kind.LOCAL_STATE, frames[-1].chain, attachments)
            return Rounds(frames, unpack(packed, _Attachments).payloads if packed else {})
        except Corrupt as error:
            raise damaged(f"{self.path}: {error}") from error

    def newest_forgettable(self, newest_round: int) -> int:
        """Rounds up to this one are beyond what `kept_rounds` and `kept_bytes` ask for."""
        tuning = self._env.tuning
        oldest, size = newest_round - tuning.kept_rounds, 0
        sql = "SELECT last_round, length(frames) + length(attachments) FROM rounds WHERE last_round > ? ORDER BY 1 DESC"
        for last_round, row_bytes in self._reader.run(sql, (oldest,)) or []:
            if size >= tuning.kept_bytes:
                return int(last_round)
            size += row_bytes or 0
        return oldest

    def last_round_stored_with(self, round: int) -> int:
        """Rounds are forgotten a row at a time."""
        rows = self._reader.run("SELECT min(last_round) FROM rounds WHERE last_round >= ?", (round,))
        return int(rows[0][0] or round) if rows else round

    def erase_free_space(self) -> bool:
        """Deleted rows stay in free pages and in the write-ahead log. False if a reader held on to the log."""
        with closing(SqliteConnection(self.path, "rw")) as own:
            own.run("VACUUM")
            own.run("PRAGMA busy_timeout = 50")  # appends wait for this, and give up after a second
            result = own.run("PRAGMA wal_checkpoint(TRUNCATE)")
        return bool(result and not result[0][0])

    def make_durable(self) -> None:
        with disk_errors(self._wal), suppress(FileNotFoundError):
            sync(self._wal)  # never the database itself: closing any descriptor of it drops SQLite's locks
            sync(self._wal.parent)

    def needs_checkpoint(self) -> bool:
        try:
            return self._wal.stat().st_size > WAL_BYTES
        except OSError:
            return False

    def checkpoint(self) -> None:
        with closing(SqliteConnection(self.path, "rw")) as own:  # appends go on meanwhile
            spare = own.run("PRAGMA freelist_count")
            if spare and spare[0][0] > _SPARE_PAGES:
                own.run("VACUUM")
            own.run("PRAGMA wal_checkpoint(PASSIVE)")
            own.run("PRAGMA user_version = 1")  # the next write is what cuts the log back
