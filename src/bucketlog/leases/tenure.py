"""The leases under which one piece of work runs, one after another."""

import asyncio

from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.holder import HeldLease
from bucketlog.tasks import Signal

_SUSPENDED_LOOK_S = 0.1  # a write may wait on another handle's loop, which `changed` cannot wake


class Tenure:
    """A `Fence` for work that can outlast a lease.

    While its lease is lost the work is suspended, and nothing is written. Its owner then either resumes it under a
    new lease, having proved that nobody else had one in between, or ends it.
    """

    def __init__(self, lease: HeldLease) -> None:
        self.lease = lease
        self.key = lease.key
        self.changed = Signal()  # it was resumed or ended
        self._ended_by: str | None = None

    @property
    def generation(self) -> int:
        return self.lease.generation

    @property
    def has_ended(self) -> bool:
        return self._ended_by is not None

    @property
    def is_suspended(self) -> bool:
        return self.lease.is_lost and not self.has_ended

    def check(self) -> None:
        """Raises `LeaseLost` while it is suspended, and once it has ended. Safe from any thread."""
        if self._ended_by is not None:
            raise lease_lost(self.lease.name, self._ended_by)
        self.lease.check()

    def resume(self, lease: HeldLease) -> None:
        self.lease = lease
        self.changed.notify()

    def end(self, reason: str) -> None:
        self._ended_by = self._ended_by or reason
        self.changed.notify()

    async def goes_on_after(self, generation: int) -> bool:
        while self.is_suspended:
            await asyncio.sleep(_SUSPENDED_LOOK_S)
        return not self.has_ended and self.generation != generation
