"""A copy's state and its newest rounds, as they are stored in its state file."""

from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Diverged, NotRestored
from bucketlog.local.disk import damaged, disk_errors, exists
from bucketlog.local.footprints import leads_on, note_rounds
from bucketlog.local.owed import OwedRound
from bucketlog.local.state import CopyState
from bucketlog.local.state_file import EVERY_ROUND, Change, Contents, StateFile
from bucketlog.local.table_set import sealed_positions
from bucketlog.local.tail import Rounds
from bucketlog.protocol.encoding import (
    FORMAT_VERSION,
    NO_LINEAGE,
    Kind,
    intact_envelopes,
    pack,
    unpack,
    unwrap,
    unwrap_first,
    wrap,
)
from bucketlog.protocol.features import require_readable
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.position import Position

STATE_FOLDER: Final = "state"

_NEVER_RESTORED: Final = b"never restored"


class _Attachments(Struct, array_like=True):
    payloads: dict[str, bytes]


def _encode(state: CopyState | None) -> bytes:
    if state is None:
        return _NEVER_RESTORED
    return wrap(Kind.LOCAL_STATE, state.position.store_id, state.position.lineage, pack(state))


def _decode(data: bytes) -> CopyState | None:
    if data == _NEVER_RESTORED:
        return None
    state = unpack((envelope := unwrap_first(Kind.LOCAL_STATE, data)).payload, CopyState)
    require_readable(state.features.to_read)  # a later release may share the checkout
    return state if envelope.version == FORMAT_VERSION else replace(state, origins=None)  # as its `head` now reads


def _change(state: CopyState, added: Rounds | None, forget_through: int) -> Change:
    if not (added and added.frames):
        return Change(_encode(state), forget_through)
    last, attachments = added.frames[-1], b""
    if added.attachments:  # tied to these frames by their chain hash
        attachments = wrap(Kind.LOCAL_STATE, last.chain, NO_LINEAGE, pack(_Attachments(added.attachments)))
    return Change(_encode(state), forget_through, last.round, b"".join([f.data for f in added.frames]), attachments)


def _furthest(contents: list[bytes]) -> Position | None:
    positions = []
    for envelope in (each for data in contents for each in intact_envelopes(Kind.LOCAL_STATE, data)):
        with suppress(Corrupt):  # attachments are of the same kind
            positions.append(unpack(envelope.payload, CopyState).position)
    return max(positions, key=lambda position: position.round, default=None)


class StateDb:
    """A copy's state and its newest rounds, which change together or not at all."""

    def __init__(self, folder: Path, env: Environment, store_id: bytes | None = None) -> None:
        self._store_id = store_id
        self._folder = folder
        self._env = env
        self.path = folder / STATE_FOLDER / "log"
        self._sqlite = self.path.with_name("state.db")
        self._file = file = StateFile(self.path, env)
        self._decoded: tuple[bytes, CopyState | None] = _NEVER_RESTORED, None
        self.close, self.make_durable = file.close, file.make_durable
        self.needs_rewriting, self.rewrite = file.needs_rewriting, file.rewrite

    def exists(self) -> bool:
        return exists(self._sqlite) or exists(self.path)  # in this order, since one goes after the other has come

    def create(self) -> None:
        """Make sure that there is a file, if only to say that the copy has never been restored."""
        if not self.exists():
            self._file.install([Change(_NEVER_RESTORED)], lambda: not self.exists())

    def _contents(self) -> Contents | None:
        if contents := self._file.contents():
            return contents
        if exists(self._sqlite):
            from bucketlog.local.sqlite_state import read_changes

            try:
                changes = read_changes(self._sqlite)
                if (reached := self.furthest_position()) and reached != _furthest([changes[-1].state]):
                    OwedRound(self._folder).add(reached.round)  # SQLite passes over a damaged end of its log in silence
                self._file.install(changes, lambda: not exists(self.path))
            except (Corrupt, DiskError):
                if not exists(self.path):  # or another process has converted it under us
                    raise
        return self._file.contents()

    def furthest_position(self) -> Position | None:
        """Slow. If no state is left, the tables show how far they reach."""
        return self.furthest_stated() or max(sealed_positions(self._folder), key=lambda at: at.round, default=None)

    def furthest_stated(self) -> Position | None:
        """Slow. Each state has a checksum of its own, so even a damaged file shows how far the copy has come."""
        contents = []
        for path in self.path, self._sqlite, self._sqlite.with_suffix(".db-wal"):
            with suppress(OSError):
                contents.append(path.read_bytes())
        return _furthest(contents)

    def restart(self, expected: CopyState | None, state: CopyState, added: Rounds, *, may_replace: bool) -> bool:
        """A `swap` that forgets every round. With `may_replace`, a file with no sound position is replaced whole.

        Otherwise damage to a first position would pass for a torn entry, and the copy for one that never had any.
        """
        if may_replace and self._file.install([_change(state, added, EVERY_ROUND)], self._lacks_position):
            return True
        return self.swap(expected, state, added, EVERY_ROUND)

    def check(self) -> None:
        for _ in self.rounds(0, EVERY_ROUND):
            pass

    def _lacks_position(self) -> bool:
        self._file.close()  # what was read before it was damaged would hide that
        with suppress(Corrupt):
            state = self.state()
            self._file.writable()
            return state is None
        return True

    def state(self) -> CopyState | None:
        data, state = self._decoded
        if (contents := self._contents()) is None:
            if state and not self._folder.exists():
                raise NotRestored(
                    f"{self._folder} was removed while it was in use, as `git clean -ffdx` does unless given "
                    f"`-e {self._folder.name}`. No saved write is lost",
                    advice="Run `bucketlog join URL`.",
                )
            return None
        if contents.state != data:
            data = contents.state
            try:
                state = _decode(data)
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
        self,
        expected: CopyState | None,
        state: CopyState,
        added: Rounds | None = None,
        forget_through: int = -1,
        before: Callable[[], None] | None = None,
    ) -> bool:
        """False, with nothing written, unless the state is still `expected`."""
        if expected and forget_through >= 0:
            note_rounds(self._folder, state.position.store_id, self.readable_frames(forget_through))
        change, (last_data, last_state) = _change(state, added, forget_through), self._decoded
        if not self._file.swap(last_data if last_state is expected else _encode(expected), change, before):
            return False
        self._decoded = change.state, state
        return True

    def rounds(self, after: int, through: int, *, with_attachments: bool = True) -> Iterator[Rounds]:
        """Whichever of the rounds in (after, through] are held, as they were appended. The caller checks the chain."""
        if after >= through or (contents := self._contents()) is None:
            return
        for row in contents.rows_after(after):
            with disk_errors(self.path):
                rounds = self._decode(*contents.read(row, with_attachments))
            if not after < row.last_round == rounds.frames[-1].round:
                raise damaged(f"{self.path} holds a round out of place")
            rounds.frames = [frame for frame in rounds.frames if after < frame.round <= through]
            if rounds.frames:
                yield rounds
            if (after := row.last_round) >= through:
                return

    def readable_frames(self, through: int) -> Iterator[Frame]:
        with suppress(Corrupt, DiskError):
            for rounds in self.rounds(0, through, with_attachments=False):
                yield from rounds.frames

    def _decode(self, data: bytes, attachments: bytes) -> Rounds:
        try:
            frames = decode_frames(data)
            packed = attachments and unwrap(Kind.LOCAL_STATE, frames[-1].chain, attachments)
            return Rounds(frames, unpack(packed, _Attachments).payloads if packed else {})
        except Corrupt as error:
            raise damaged(f"{self.path}: {error}") from error

    def newest_forgettable(self, newest_round: int) -> int:
        """Rounds up to this one are beyond what `kept_rounds` and `kept_bytes` ask for."""
        tuning, contents = self._env.tuning, self._contents()
        oldest, size = newest_round - tuning.kept_rounds, 0
        for row in reversed(contents.rows_after(oldest) if contents else ()):
            if size >= tuning.kept_bytes:
                return row.last_round
            size += row.frames_bytes + row.attachments_bytes
        return oldest

    def last_round_stored_with(self, round: int) -> int:
        """Rounds are forgotten a row at a time."""
        contents = self._contents()
        return rows[0].last_round if contents and (rows := contents.rows_after(round - 1)) else round


def has_come_from(folder: Path, env: Environment, start: Position, is_goal: Callable[[int, bytes], object]) -> bool:
    """Slow. Whether that checkout's footprints lead from there to a round and a mark that `is_goal` accepts."""
    with closing(StateDb(folder, env)) as database:
        return leads_on(folder, database.readable_frames(EVERY_ROUND), start, is_goal)
