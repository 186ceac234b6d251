"""The leases of the processes that started this one. Each reaches it through a variable and a deadline file."""

import asyncio
import math
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.grants import TOO_LATE, lease_key, lease_lost
from bucketlog.leases.notes import Stamp, is_abandoned, marker_of

FENCES_VARIABLE: Final = "BUCKETLOG_FENCES"

_SUSPENDED_POLL_S = 0.1


class ParentLease(Struct, frozen=True, omit_defaults=True):
    """An entry of `FENCES_VARIABLE`."""

    store_id: str
    name: str
    generation: int
    deadline_file: str  # empty if a block could leave none, so that the log alone judges
    is_block: bool = False  # of Python, whose programs may outlive it. It removes its file to let them go


def encode_parents(parents: Sequence[ParentLease]) -> str:
    return msgspec.json.encode(list(dict.fromkeys(parents))).decode()


def decode_parents(text: str) -> list[ParentLease]:
    """Outermost first."""
    try:
        return msgspec.json.decode(text, type=list[ParentLease]) if text else []
    except ValueError as error:
        raise LeaseLost(f"{FENCES_VARIABLE} is damaged, so the lease it names counts as lost: {error}.") from error


class InheritedFence:
    """A parent's lease. Another store's log cannot judge it, so there only its deadline holds."""

    def __init__(self, parent: ParentLease, store_id: bytes, env: Environment) -> None:
        self._parent = parent
        self._env = env
        self._is_ours = parent.store_id == store_id.hex()
        self._asked_under = parent.generation
        self._is_let_go = False
        self.is_block = parent.is_block

    @property
    def key(self) -> bytes:
        return lease_key(self._parent.name if self._is_ours and not self._is_let_go else "")

    @property
    def generation(self) -> int:
        """That of the parent's latest grant."""
        with suppress(LeaseLost):  # `check` reports it
            self._asked_under = self.stamp().generation
        return self._asked_under if self._is_ours else 0

    def stamp(self) -> Stamp:
        """Raises `LeaseLost` unless the file shows time left, or work that is only suspended."""
        return self._read()[0]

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
            if has_time:
                return has_waited or stamp.generation != (generation if self._is_ours else self._asked_under)
            if is_abandoned(marker_of(Path(self._parent.deadline_file))):
                return False
            has_waited = True
            await asyncio.sleep(_SUSPENDED_POLL_S)

    def _read(self) -> tuple[Stamp, bool]:
        """The stamp, and whether it shows time left."""
        parent = self._parent
        # The clocks come first: a process that is frozen after reading the file would wake to find it expired.
        wall_time, now = self._env.wall_time(), self._env.now()
        if parent.is_block and not parent.deadline_file:
            return Stamp(self._env.boot_id(), parent.generation, math.inf, math.inf), True
        try:
            stamp = msgspec.json.decode(Path(parent.deadline_file).read_bytes(), type=Stamp)
        except (OSError, ValueError) as error:
            if parent.is_block and isinstance(error, FileNotFoundError):
                # A block removes only its file. Where the folder is gone too, or out of sight, the log alone judges.
                self._is_let_go = self._is_let_go or os.path.isdir(os.path.dirname(parent.deadline_file))
                generation = 0 if self._is_let_go else self._asked_under
                return Stamp(self._env.boot_id(), generation, math.inf, math.inf), True
            raise self._lost("it has ended, or its deadline file cannot be read") from error
        is_resumed = stamp.can_resume and stamp.generation > parent.generation
        if stamp.boot_id != self._env.boot_id() or not (is_resumed or stamp.generation == parent.generation):
            raise self._lost("its deadline file is from another boot or grant")
        has_time = now + stamp.slept_s(now, wall_time) < stamp.deadline
        if not has_time and not stamp.can_resume:
            raise self._lost("it has ended" if parent.is_block else TOO_LATE)
        return stamp, has_time

    def _lost(self, reason: str) -> LeaseLost:
        error = lease_lost(self._parent.name, reason)
        if self.is_block:
            return LeaseLost(f"{error} If this program is no part of that work, start it in `db.unfenced()`.")
        return error
