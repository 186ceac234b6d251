"""Going on with a lapsed heartbeat while its delegate cannot, as with a live one."""

from collections.abc import Callable

from bucketlog.leases.deadline import OutlastingDeadline
from bucketlog.leases.heartbeat import Exclusions
from bucketlog.leases.holding.renewal import Renewal
from bucketlog.leases.holding.side_keeper import Renewable
from bucketlog.leases.holding.side_loop import SideLoop


class LapsedRenewal:
    """A `Renewable`, made on the side loop. `is_needed` is asked at every tick, and `is_wanted` before every write."""

    def __init__(
        self, side: SideLoop, lapsed: Renewable, is_needed: Callable[[], bool], is_wanted: Callable[[], bool]
    ) -> None:
        self._side, self._lapsed, self._is_needed, self._is_wanted = side, lapsed, is_needed, is_wanted
        self.key, self.generation, self.lineage = lapsed.key, lapsed.generation, lapsed.lineage
        self.deadline = OutlastingDeadline(lapsed.deadline.timing, side.env, lapsed.deadline.began_at)
        self.deadline.adopt(lapsed.deadline.renewed_at, lapsed.deadline.seen_open_at)
        self.renewal = Renewal(side, self, is_wanted)

    def exclusions(self) -> Exclusions:
        return self._lapsed.exclusions()

    def note_exclusions(self, found: Exclusions) -> None:
        self._lapsed.note_exclusions(found)

    def keep_renewing(self) -> None:
        if self._is_wanted():
            (self._side.start if self._is_needed() else self._side.cancel)(self.renewal.run)
        else:
            self.stop("it was withdrawn")

    def stop(self, reason: str) -> None:
        self.deadline.end(reason)
        self._side.cancel(self.renewal.run)
