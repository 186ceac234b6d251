"""A job's hold on its work, which is suspended when its lease lapses and may go on under the next."""

import asyncio
import math
from collections.abc import Callable

from msgspec.structs import replace

from bucketlog.checkout import Lapse, blocked_loop
from bucketlog.job_clock import JobClockState
from bucketlog.leases.grants import lease_lost
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.notes import LapsedHeartbeat, Stamp
from bucketlog.tasks import Signal

_CLOCK_TICK_S = 1.0
_BLOCKED_S = 2 * _CLOCK_TICK_S
_SUSPENDED_LOOK_S = 0.1  # a write may wait on another handle's loop, which `changed` cannot wake


class Tenure:
    """A `Fence` for work that can outlast a lease.

    While its lease is lost the work is suspended, and nothing is written but as its `lapse` allows. Its owner then
    resumes it under a new lease, having proved that nobody else had one in between, or ends it. It also sets the
    work's clock.
    """

    def __init__(self, lease: HeldLease) -> None:
        self.lease, lease.is_awaited = lease, True
        self.name, self.key, self.ttl_s = lease.name, lease.key, lease.ttl_s
        self._loop = asyncio.get_running_loop()
        self.changed = Signal()  # it was resumed or ended
        self._ended_by: str | None = None
        self.clock_state = JobClockState(runs_until=lease.env.now(), sound_until=-math.inf)
        self.on_change: Callable[[], object] = lambda: None  # the same, or its clock or `closing_ids` was updated
        lease.on_change = lambda: self.on_change()
        self._tick()

    def clock(self, now: float) -> JobClockState:
        """A `JobClock`. Safe from any thread."""
        return self.clock_state

    def stamp(self) -> Stamp:
        stamp = self.lease.stamp()
        if self.has_ended:
            return replace(stamp, warn_at=0.0, deadline=0.0)
        return replace(stamp, can_resume=True, lapsed=self._after_lapse())

    @property
    def lapse(self) -> Lapse | None:
        """Safe from any thread."""
        lapsed = None if self.has_ended else self._after_lapse()
        return lapsed.state(self.lease.env) if lapsed else None

    def _after_lapse(self) -> LapsedHeartbeat | None:
        """While the loop is running, writes wait for the lease that it will take, however long that needs."""
        lease = self.lease
        if (lapsed := lease.after_lapse()) and lease.env.now() < self._updated_at + _BLOCKED_S:
            return LapsedHeartbeat(lease.asked_at, has_ended=False)
        return lapsed

    def _tick(self) -> None:
        touch = (math.inf, math.inf, 0.0) if self.has_ended else self.lease.touch()
        self._updated_at = self.lease.env.now()
        self.clock_state = self.clock_state.updated(self._updated_at, *touch)
        self.on_change()
        if not self.has_ended:
            asyncio.get_running_loop().call_later(_CLOCK_TICK_S, self._tick)

    @property
    def generation(self) -> int:
        return self.lease.generation

    @property
    def closing_ids(self) -> tuple[bytes, ...]:
        return self.lease.closing_ids

    @property
    def has_ended(self) -> bool:
        return self._ended_by is not None

    @property
    def is_lost(self) -> bool:
        return self.has_ended

    async def lost(self) -> None:
        while not self.has_ended:
            await self.changed.wait()

    @property
    def is_suspended(self) -> bool:
        return self.lease.is_lost and not self.has_ended

    @property
    def is_held_resumably(self) -> bool:
        return not (self.lease.is_lost or self.has_ended)

    @property
    def freezes(self) -> bool:
        """Whether a coroutine that runs under it is to be held back."""
        return self.is_suspended

    def check(self) -> None:
        """Raises `LeaseLost` while it is suspended, and once it has ended. Safe from any thread."""
        if self._ended_by is not None:
            raise lease_lost(self.lease.name, self._ended_by)
        self.lease.check()

    def check_for_good(self) -> None:
        self.check()

    def resume(self, lease: HeldLease) -> None:
        former, self.lease, lease.is_awaited = self.lease, lease, not self.has_ended
        lease.on_change = former.on_change
        former.stop_awaiting()
        self.changed.notify()
        self.on_change()

    def end(self, reason: str) -> None:
        self._ended_by = self._ended_by or reason
        self.lease.stop_awaiting()
        self.changed.notify()
        self.on_change()

    async def goes_on_after(self, generation: int) -> bool:
        while self.is_suspended:
            if blocked_loop() is self._loop:  # which alone could resume it
                return False
            await asyncio.sleep(_SUSPENDED_LOOK_S)
        return not self.has_ended and self.generation != generation
