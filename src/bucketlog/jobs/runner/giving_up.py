"""Giving a job's lease up without a commit, in a way that its watchers can tell from silence."""

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Stored
from bucketlog.checkout import Checkout
from bucketlog.leases.heartbeat import Exclusion, Heartbeat, Renewed
from bucketlog.leases.holder import HeldLease


async def give_up_openly(checkout: Checkout, lease: HeldLease, *, is_unused: bool = False) -> bool:
    """One try. The lease is ended only if its heartbeat has come to say so."""
    heartbeat, exclusion = Heartbeat(checkout, lease.grant.heartbeat), Exclusion(checkout.clock.time(), 0, is_unused)
    if not isinstance(found := await heartbeat.read(), Renewed):
        return False
    if not isinstance(await heartbeat.exclude(found, {lease.grant.token: exclusion}, REQUEST_TIMEOUT_S), Stored):
        return False
    lease.exclusion = exclusion
    lease.stop("its runner cannot commit")
    return True
