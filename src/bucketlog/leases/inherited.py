"""The leases of parent processes, which reach a child through a variable and a deadline file."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.folder import is_abandoned
from bucketlog.leases.grants import lease_key

FENCES_VARIABLE: Final = "BUCKETLOG_FENCES"
TOO_LATE: Final = "no renewal was confirmed in time"

_SUSPENDED_POLL_S = 0.1


class ParentLease(Struct, frozen=True):
    """An entry of `FENCES_VARIABLE`."""

    store_id: str
    name: str
    generation: int
    deadline_file: str


class Stamp(Struct, frozen=True):
    """The content of a deadline file. Its times are on the clock that `boot_id` names."""

    boot_id: str
    generation: int
    warn_at: float  # when processes get SIGTERM, unless it `can_resume`
    deadline: float
    booted_at: float | None = None  # the wall clock less that clock
    can_resume: bool = False  # past the deadline the work is suspended, and may go on under a later generation

    def slept_s(self, now: float, wall_time: float) -> float:
        """How far the wall clock has jumped ahead since. In some virtual machines nothing else shows a sleep."""
        return 0.0 if self.booted_at is None else max(0.0, wall_time - now - self.booted_at)


def marker_of(deadline_file: Path) -> Path:
    """The file that the command's keeper holds a lock on."""
    return deadline_file.with_name(deadline_file.name.replace("deadline-", "command-", 1))


class InheritedFence:
    """A parent's lease. Another store's log cannot judge it, so there only its deadline holds."""

    def __init__(self, parent: ParentLease, store_id: bytes, env: Environment) -> None:
        self._parent = parent
        self._env = env
        self._is_ours = parent.store_id == store_id.hex()
        self._asked_under = parent.generation
        self.key = lease_key(parent.name if self._is_ours else "")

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
            raise lease_lost(self._parent.name, TOO_LATE)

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
        try:
            stamp = msgspec.json.decode(Path(parent.deadline_file).read_bytes(), type=Stamp)
        except (OSError, ValueError) as error:
            raise lease_lost(parent.name, "it has ended, or its deadline file cannot be read") from error
        is_resumed = stamp.can_resume and stamp.generation > parent.generation
        if stamp.boot_id != self._env.boot_id() or not (is_resumed or stamp.generation == parent.generation):
            raise lease_lost(parent.name, "its deadline file is from another boot or grant")
        has_time = now + stamp.slept_s(now, wall_time) < stamp.deadline
        if not has_time and not stamp.can_resume:
            raise lease_lost(parent.name, TOO_LATE)
        return stamp, has_time


def parent_leases() -> list[ParentLease]:
    """Outermost first."""
    if not (text := os.environ.get(FENCES_VARIABLE)):
        return []
    try:
        return msgspec.json.decode(text, type=list[ParentLease])
    except ValueError as error:
        raise LeaseLost(f"{FENCES_VARIABLE} is damaged, so the lease it names counts as lost: {error}.") from error


def inherited_fences(checkout: Checkout) -> list[InheritedFence]:
    return [InheritedFence(parent, checkout.store_id, checkout.env) for parent in parent_leases()]
