"""What has been running or due for longest. Hung work fails nothing, so only its age gives it away."""

from typing import Final, NamedTuple

from bucketlog.checkout import Checkout
from bucketlog.jobs.cron import Mark
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobClaim
from bucketlog.jobs.schedules import schedules
from bucketlog.leases.grants import JOB_LEASES, open_grants
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import prefix_end

OVERDUE_S: Final = 60.0


class Ages(NamedTuple):
    """As they were when the bucket last confirmed the view, so that a stale copy shows nothing as hung."""

    oldest_job: str | None
    oldest_job_s: float
    oldest_lease: str | None  # other than a job's
    oldest_lease_s: float
    overdue_schedules: dict[str, float]

    @classmethod
    def of(cls, checkout: Checkout, view: LocalView) -> "Ages":
        now = confirmed_time(checkout, view)
        rows = view.scan(keys.RUNNING, prefix_end(keys.RUNNING))
        jobs = {key[len(keys.RUNNING) :].decode(): ledger.decode(claim, JobClaim).started_at for key, claim, _ in rows}
        grants = (grant for grant in open_grants(view) if not grant.name.startswith(JOB_LEASES))
        leases = {grant.name.split("/", 1)[-1]: grant.granted_at for grant in grants}
        marks = {name: schedules.load(view, name).mark for name in schedules.stored_names(view)}
        late = {name: round(now - mark.slot, 3) for name, mark in marks.items() if isinstance(mark, Mark)}
        overdue = {name: late_s for name, late_s in late.items() if late_s >= OVERDUE_S}
        return cls(*_oldest(jobs, now), *_oldest(leases, now), overdue)


def confirmed_time(checkout: Checkout, view: LocalView) -> float:
    """When the view was last known to be current, by the bucket's clock."""
    return max(view.position.time, checkout.clock.time() - view.status.age_s(checkout.env))


def _oldest(began_at: dict[str, float], now: float) -> tuple[str | None, float]:
    name = min(began_at, key=began_at.__getitem__, default=None)
    return name, 0.0 if name is None else round(max(0.0, now - began_at[name]), 3)
