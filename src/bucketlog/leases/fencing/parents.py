"""The leases of the processes that started this one. Each reaches it through a variable and a deadline file."""

import asyncio
import hashlib
import math
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bucketlog.checkout import Lapse
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput, LeaseLost
from bucketlog.leases.fencing.endings import BlockEnding, read_ending
from bucketlog.leases.grants import TOO_LATE, lease_key, lease_lost
from bucketlog.leases.notes import Stamp, is_abandoned, marker_of, write_note

FENCES_VARIABLE: Final = "BUCKETLOG_FENCES"

_SUSPENDED_POLL_S = 0.1
_LONGEST_VARIABLE: Final = 100_000  # Linux takes 128 KiB
_IN_A_FILE: Final = "@"


class ParentLease(Struct, frozen=True, omit_defaults=True):
    """An entry of `FENCES_VARIABLE`."""

    store_id: str
    name: str
    generation: int
    deadline_file: str  # empty if a block could leave none, so that the log alone judges
    is_block: bool = False  # of Python, whose programs may outlive it
    ending_at: int | None = None  # the place of a block's ending, if it has a deadline file
    is_certain: bool = True  # otherwise the work may be anyone's, and an exception lets it go too
    holder: str = ""  # a process whose other leases on that store do not apply while this one does
    is_lost: bool = False  # before it was handed on

    def as_likely(self) -> "ParentLease":
        return replace(self, is_certain=False, holder="")

    def binds(self) -> bool:
        if self.ending_at is None:
            return True
        return not read_ending(Path(self.deadline_file), self.ending_at).lets_go(self.is_certain)


def require_text_path(folder: Path) -> None:
    """Programs are given the paths of its deadline files in JSON."""
    try:
        str(folder).encode()
    except UnicodeEncodeError:
        raise InvalidInput(f"Nothing runs under a lease in {folder.parent}, which is not UTF-8. Rename it.") from None


def encode_parents(parents: Sequence[ParentLease]) -> str:
    """The value of `FENCES_VARIABLE`: JSON, or the name of a file with it if that is too long for a variable."""
    encoded = msgspec.json.encode(list(dict.fromkeys(parents)))
    if len(encoded) > _LONGEST_VARIABLE and (beside := max(parent.deadline_file for parent in parents)):
        path = Path(beside).with_name(f"fences-{hashlib.sha256(encoded).hexdigest()[:32]}")
        with suppress(OSError):
            if not path.exists():
                write_note(path, encoded)
            return f"{_IN_A_FILE}{path}"
    return encoded.decode()


def decode_parents(text: str) -> list[ParentLease]:
    """Outermost first."""
    try:
        encoded = Path(text.removeprefix(_IN_A_FILE)).read_bytes() if text.startswith(_IN_A_FILE) else text
        return msgspec.json.decode(encoded, type=list[ParentLease]) if text else []
    except (OSError, ValueError) as error:
        raise LeaseLost(f"{FENCES_VARIABLE} is damaged, so the lease it names counts as lost: {error}.") from error


class InheritedFence:
    """A parent's lease. Another store's log cannot judge it, so there only its deadline holds."""

    def __init__(self, parent: ParentLease, store_id: bytes, env: Environment) -> None:
        self.parent = parent
        self._env = env
        self._is_ours = parent.store_id == store_id.hex()
        self._asked_under = parent.generation
        self._is_let_go = self._is_undecided = False
        self.is_block = parent.is_block

    @property
    def key(self) -> bytes:
        return lease_key(self.parent.name if self._is_ours and not self._is_let_go else "")

    @property
    def generation(self) -> int:
        """That of the parent's latest grant."""
        with suppress(LeaseLost):  # `check` reports it
            self._asked_under = self.stamp().generation
        return self._asked_under if self._is_ours else 0

    def stamp(self) -> Stamp:
        """Raises `LeaseLost` unless the file shows time left, or work that is only suspended."""
        return self._read()[0]

    @property
    def lapse(self) -> Lapse | None:
        """Only the lease's own log can judge a write after a lapse, and only a living holder's word is current."""
        with suppress(LeaseLost):
            lapsed = self.stamp().lapsed if self._is_ours else None
            if lapsed and not is_abandoned(marker_of(Path(self.parent.deadline_file))):
                return lapsed.state(self._env)
        return None

    @property
    def is_held_resumably(self) -> bool:
        with suppress(LeaseLost):
            stamp, has_time = self._read()
            return stamp.can_resume and has_time
        return False

    def check(self) -> None:
        if not self._read()[1]:
            raise self._lost(TOO_LATE)

    async def goes_on_after(self, generation: int) -> bool:
        """Also true if it waited and the same grant turned out to have been renewed."""
        has_waited = False
        while True:
            try:
                stamp, has_time = self._read()
            except LeaseLost:
                return False
            if has_time and not self._is_undecided:
                return has_waited or stamp.generation != (generation if self._is_ours else self._asked_under)
            if is_abandoned(marker_of(Path(self.parent.deadline_file))):
                self._read_ending()  # the holder lets go of its marker once it has written that
                return self._is_let_go
            has_waited = True
            await asyncio.sleep(_SUSPENDED_POLL_S)

    def _read(self) -> tuple[Stamp, bool]:
        """The stamp, and whether it shows time left."""
        parent = self.parent
        if parent.is_lost:
            raise self._lost("it has ended")
        # The clocks come first: a process that is frozen after reading the file would wake to find it expired.
        wall_time, now = self._env.wall_time(), self._env.now()
        self._read_ending()
        if self._is_let_go or (parent.is_block and not parent.deadline_file):
            return self._without_deadline(), True
        try:
            stamp = msgspec.json.decode(Path(parent.deadline_file).read_bytes(), type=Stamp)
        except (OSError, ValueError) as error:
            if parent.is_block and isinstance(error, FileNotFoundError):
                self._read_ending()
                return self._without_deadline(), True
            raise self._lost("it has ended, or its deadline file cannot be read") from error
        stamp = stamp.extended(parent.deadline_file)
        is_resumed = stamp.can_resume and stamp.generation > parent.generation
        if stamp.boot_id != self._env.boot_id() or not (is_resumed or stamp.generation == parent.generation):
            raise self._lost("its deadline file is from another boot or grant")
        has_time = stamp.has_time(now, wall_time)
        if not has_time and not stamp.can_resume:
            self._read_ending()  # which is written before the last stamp
            if self._is_let_go:
                return self._without_deadline(), True
            if not self._is_undecided:
                raise self._lost("it has ended" if parent.is_block else TOO_LATE)
        return stamp, has_time

    def _read_ending(self) -> None:
        parent = self.parent
        if parent.ending_at is not None and not self._is_let_go:
            ending = read_ending(Path(parent.deadline_file), parent.ending_at)
            self._is_let_go, self._is_undecided = ending.lets_go(parent.is_certain), ending is BlockEnding.UNDECIDED

    def _without_deadline(self) -> Stamp:
        """Unless the work is let go, the log alone judges."""
        return Stamp(self._env.boot_id(), 0 if self._is_let_go else self._asked_under, math.inf, math.inf)

    def _lost(self, reason: str) -> LeaseLost:
        error = lease_lost(self.parent.name, reason)
        if self.is_block:
            return LeaseLost(f"{error} If this program is no part of that work, start it in `db.unfenced()`.")
        return error
