"""The leases of parent processes, which reach a child through a variable and a deadline file."""

import os
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.grants import lease_key
from bucketlog.log.checkout import Checkout

FENCES_VARIABLE: Final = "BUCKETLOG_FENCES"


class ParentLease(Struct, frozen=True):
    """An entry of `FENCES_VARIABLE`."""

    store_id: str
    name: str
    generation: int
    deadline_file: str


class Stamp(Struct, frozen=True):
    """The content of a deadline file. Its times are on the clock of that boot."""

    boot_id: str
    generation: int
    warn_at: float  # when processes get SIGTERM
    deadline: float


class InheritedFence:
    """A parent's lease. Another store's log cannot judge it, so there only its deadline holds."""

    def __init__(self, parent: ParentLease, store_id: bytes, env: Environment) -> None:
        self._parent = parent
        self._env = env
        is_ours = parent.store_id == store_id.hex()
        self.key = lease_key(parent.name if is_ours else "")
        self.generation = parent.generation if is_ours else 0

    def stamp(self) -> Stamp:
        """Raises `LeaseLost` unless the file shows time left."""
        parent = self._parent
        try:
            stamp = msgspec.json.decode(Path(parent.deadline_file).read_bytes(), type=Stamp)
        except (OSError, ValueError) as error:
            raise lease_lost(parent.name, "it has ended, or its deadline file cannot be read") from error
        if (stamp.boot_id, stamp.generation) != (self._env.boot_id(), parent.generation):
            raise lease_lost(parent.name, "its deadline file is from another boot or grant")
        if self._env.now() >= stamp.deadline:
            raise lease_lost(parent.name, "no renewal was confirmed in time")
        return stamp

    def check(self) -> None:
        self.stamp()

    async def goes_on_after(self, generation: int) -> bool:
        return False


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
