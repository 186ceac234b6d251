"""Going on with the heartbeat of a lapsed lease while its delegate cannot, as with that of a live one."""

from collections.abc import Callable

from bucketlog.leases.deadline import LeaseDeadline, OutlastingDeadline
from bucketlog.leases.grants import Grant
from bucketlog.leases.heartbeat import Renewal
from bucketlog.leases.side_loop import SideLoop


class LapsedRenewal:
    """A `Renewable`, made on the side loop. `is_needed` is asked at every tick, and `is_wanted` before every write."""

    def __init__(
        self,
        side: SideLoop,
        grant: Grant,
        lineage: bytes,
        lapsed: LeaseDeadline,
        is_needed: Callable[[], bool],
        is_wanted: Callable[[], bool],
    ) -> None:
        self._side, self._is_needed, self._is_wanted = side, is_needed, is_wanted
        self.generation, self.lineage = grant.generation, lineage
        self.deadline = OutlastingDeadline(grant.name, lapsed.timing, side.env, lapsed.began_at)
        self.deadline.adopt(lapsed.renewed_at, lapsed.seen_open_at)
        self.renewal = Renewal(side, grant, self.deadline, is_wanted)

    def keep_renewing(self) -> None:
        if self._is_wanted():
            (self._side.start if self._is_needed() else self._side.cancel)(self.renewal.run)
        else:
            self.stop("it was withdrawn")

    def stop(self, reason: str) -> None:
        self.deadline.end(reason)
        self._side.cancel(self.renewal.run)
