"""What a narrow checkout has heard from its sections: thin rounds, in a file of their own, on top of its copy.

The copy beneath stays an ordinary one on demand, which is merely behind. So only code that asks for thin rounds meets
them. They count while they pass through the copy's position and end beyond it.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Final, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt
from bucketlog.local.disk import damaged, disk_errors, sync
from bucketlog.local.merge import concatenate, select
from bucketlog.local.state import THIN_FOLDER, Confirmation, CopyState
from bucketlog.local.state_file import EVERY_ROUND, Change, Contents, StateFile
from bucketlog.protocol.channels import Scope
from bucketlog.protocol.encoding import Kind, intact_envelopes, pack, unpack, unwrap, wrap
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.outlines import Outline
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Changes, prefix_end, shared_prefix
from bucketlog.protocol.sections import MARK_BYTES

T = TypeVar("T")

_NONE: Final = b"no thin rounds"
_ROUNDS_FACTOR: Final = 8  # most of them are empty, and each move to a snapshot costs its live records

Place = tuple[Scope, int]  # a section, and its offset in `head`


class Reach(Struct, frozen=True, array_like=True):
    """The keys of which some rounds have every change."""

    followed: tuple[tuple[Scope, ...], ...]  # each set of sections that any of them came from
    unread: tuple[Outline, ...] = ()  # of their attachments that were not fetched

    def holds(self, key: bytes) -> bool:
        is_followed = all(any(scope.holds(key) for scope in scopes) for scopes in self.followed)
        return is_followed and not any(outline.may_hold(key) for outline in self.unread)

    def covers(self, start: bytes, end: bytes) -> bool:
        prefix = shared_prefix(start, end)
        is_followed = all(any(scope.covers(prefix) for scope in scopes) for scopes in self.followed)
        return is_followed and not any(outline.may_reach(start, end) for outline in self.unread)

    def keeps(self, prefixes: Sequence[bytes]) -> bool:
        return all(self.covers(prefix, prefix_end(prefix)) for prefix in prefixes)

    @classmethod
    def common(cls, reaches: Sequence["Reach"]) -> "Reach":
        followed = dict.fromkeys(scopes for reach in reaches for scopes in reach.followed)
        return cls(tuple(followed), tuple(outline for reach in reaches for outline in reach.unread))


class Stretch(Struct, frozen=True, array_like=True):
    """Consecutive thin rounds. They say nothing of any write's id, or of any key beyond their reach."""

    position: Position  # of the last
    marks: bytes  # the start of each one's chain, after that of the round before them
    reach: Reach
    changes: Changes  # in order

    @property
    def after_round(self) -> int:
        return self.position.round + 1 - len(self.marks) // MARK_BYTES

    def mark_of(self, round: int) -> bytes:
        at = MARK_BYTES * (round - self.after_round)
        return self.marks[at : at + MARK_BYTES]

    def passes(self, round: int, chain: bytes) -> bool:
        return round >= self.after_round and self.mark_of(round) == chain[:MARK_BYTES]

    def since(self, at: Position) -> "Stretch":
        """It must pass there."""
        marks = self.marks[MARK_BYTES * (at.round - self.after_round) :]
        return replace(self, marks=marks, changes=self.changes_between(at.commit, self.position.commit))

    def changes_between(self, after: int, through: int) -> Changes:
        return select(self.changes, [after < version <= through for version in self.changes.versions])


class ThinState(Struct, frozen=True, array_like=True):
    header: HeadHeader  # of the last round
    began: tuple[str, float] | None  # as in the copy that they lie on
    after_round: int
    change_count: int
    size: int
    places: list[Place]  # a hint for the checkout's other processes
    boot_id: str
    confirmed_at: float
    confirmed_wall: float

    @property
    def position(self) -> Position:
        return self.header.position


class ThinTail:
    """Any number of threads and processes may use it at once."""

    def __init__(self, folder: Path, env: Environment) -> None:
        self._env = env
        self._file = StateFile(folder / THIN_FOLDER / "log", env)
        self._decoded: tuple[bytes, ThinState | None] = _NONE, None
        self.contents, self.close = self._file.contents, self._file.close

    def ahead_of(self, copy: CopyState, contents: Contents | None) -> ThinState | None:
        """None unless the checkout has shown a later round than the copy's.

        Take `contents` first: rounds are dropped only once the copy has reached them.
        """
        state = self._state_in(contents, copy)
        if state is None or state.position.round <= copy.position.round or state.began != copy.began:
            return None
        was_cut_off = state.after_round > copy.position.round and state.boot_id != self._env.boot_id()
        return None if was_cut_off else state  # a power cut may take any copy back

    def furthest_beyond(self, at: Position) -> ThinState | None:
        """For a repair. Each state has a checksum of its own, so even a damaged file shows how far they had come."""
        states = []
        with suppress(OSError):
            for envelope in intact_envelopes(Kind.LOCAL_STATE, self._file.path.read_bytes()):
                with suppress(Corrupt):  # rows are of the same kind
                    states.append(unpack(envelope.payload, ThinState))
        ahead = (it for it in states if it.position.store_id == at.store_id and it.position.round > at.round)
        return max(ahead, key=lambda it: it.position.round, default=None)

    def after(self, contents: Contents, store_id: bytes, round: int, chain: bytes) -> Stretch | None:
        """From that round, or a little before it. None unless they pass there, and go on."""
        with disk_errors(self._file.path):
            rows = [self._decode(store_id, contents.read(row)[0], Stretch) for row in contents.rows_after(round)]
        if not (rows and rows[0].passes(round, chain)):
            return None
        if any(row.after_round != before.position.round for before, row in pairwise(rows)):
            raise damaged(f"{self._file.path} holds a round out of place")
        marks = b"".join([rows[0].marks, *(row.marks[MARK_BYTES:] for row in rows[1:])])
        reach, changes = Reach.common([row.reach for row in rows]), concatenate(row.changes for row in rows)
        return Stretch(rows[-1].position, marks, reach, changes)

    def fullness(self, state: ThinState) -> float:
        """From 1 on, the copy should move to a newer snapshot."""
        tuning, rounds = self._env.tuning, state.position.round - state.after_round
        most_rounds = _ROUNDS_FACTOR * tuning.tail_rounds
        return max(state.change_count / tuning.tail_changes, state.size / tuning.tail_bytes, rounds / most_rounds)

    def writable(self) -> Contents:
        while (contents := self._file.writable()) is None:
            self._file.install([Change(_NONE)], lambda: self.contents() is None)
        return contents

    def interrupt(self) -> None:
        """No `extend` of earlier contents succeeds after this. Another's entry, if it comes first, does as well."""
        self._file.follow(contents := self.writable(), Change(contents.state))

    def extend(
        self,
        contents: Contents,
        copy: CopyState,
        stretch: Stretch,
        header: HeadHeader,
        told: Confirmation,
        places: list[Place],
    ) -> bool:
        """They must pass through what the checkout shows. False, with nothing changed, if the file has moved on."""
        boot_id, old = self._env.boot_id(), self.ahead_of(copy, contents)
        at = old.position if old else copy.position
        stamp: tuple[float, float] = told.vouched or (told.sent_at, told.sent_wall)
        if old and old.boot_id == boot_id:
            stamp = max(stamp, (old.confirmed_at, old.confirmed_wall))
        added = stretch.since(at)
        row = _encode(at, added) if added.position.round > at.round else b""
        after_round, count, size = (old.after_round, old.change_count, old.size) if old else (at.round, 0, 0)
        sizes = count + len(added.changes.keys), size + len(row)
        new = ThinState(header, copy.began, after_round, *sizes, places, boot_id, *stamp)
        change = Change(_encode(at, new), -1 if old else EVERY_ROUND, stretch.position.round * bool(row), row)
        return self._file.follow(contents, change)

    def is_untidy(self, copy: CopyState) -> bool:
        """As this process last saw it."""
        state = self._decoded[1]
        return self._file.needs_rewriting() or (state is not None and state.after_round < copy.position.round)

    def tidy(self, copy: CopyState) -> None:
        """Slow. Leave no byte of the rounds that the copy has reached."""
        at = copy.position
        while contents := self.contents():
            change, old = Change(_NONE, EVERY_ROUND), self._state_in(contents, copy)
            if old and self.ahead_of(copy, contents):
                change = Change(_encode(at, replace(old, after_round=max(at.round, old.after_round))), at.round)
                if old.after_round < at.round and (kept := self.after(contents, at.store_id, at.round, at.chain)):
                    row = _encode(at, kept := kept.since(at))
                    new = replace(old, after_round=at.round, change_count=len(kept.changes.keys), size=len(row))
                    change = Change(_encode(at, new), EVERY_ROUND, kept.position.round, row)
                elif old.after_round < at.round:  # they are of another history, and only their position still matters
                    change = change._replace(forget_through=EVERY_ROUND)
            if self._file.swap(contents.state, change) and self._file.rewrite():
                self._state_in(self.contents(), copy)
                return

    def check(self, copy: CopyState) -> None:
        if (contents := self.contents()) and self._state_in(contents, copy):
            self.after(contents, copy.position.store_id, 0, b"")

    def make_durable(self) -> None:
        with disk_errors(self._file.path):
            sync(self._file.path)

    def drop(self) -> None:
        with disk_errors(self._file.path):
            self._file.path.unlink(missing_ok=True)
        self._file.close()

    def drop_if_damaged(self, copy: CopyState) -> None:
        self._file.close()  # what was read before it was damaged would hide that
        with suppress(Corrupt):
            self._file.writable()
            return self.check(copy)
        self.drop()

    def _state_in(self, contents: Contents | None, copy: CopyState) -> ThinState | None:
        data, (known, state) = contents.state if contents else _NONE, self._decoded
        if data != known:
            state = None if data == _NONE else self._decode(copy.position.store_id, data, ThinState)
            self._decoded = data, state
        return state

    def _decode(self, store_id: bytes, data: bytes, kind: type[T]) -> T:
        try:
            return unpack(unwrap(Kind.LOCAL_STATE, store_id, data), kind)
        except Corrupt as error:
            raise damaged(f"{self._file.path}: {error}") from error


def _encode(at: Position, content: ThinState | Stretch) -> bytes:
    return wrap(Kind.LOCAL_STATE, at.store_id, at.lineage, pack(content))
