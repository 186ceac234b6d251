"""Giving a job's lease up without a commit, in a way that its watchers can tell from silence."""

from typing import Final

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Hint, Stored
from bucketlog.checkout import Checkout
from bucketlog.leases.heartbeat import Exclusion, Exclusions, Heartbeat, Renewed
from bucketlog.leases.holding.held_lease import HeldLease

_MOST_RACES: Final = 4


async def give_up_openly(checkout: Checkout, lease: HeldLease, *, is_unused: bool = False) -> bool:
    """The lease is ended only if its heartbeat has come to say so. Only a lost race is tried again."""
    leaving, token = lease.heartbeat.leaving, lease.grant.token
    exclusion = leaving[token] = Exclusion(checkout.clock.time(), 0, is_unused)
    try:
        is_excluded = await _exclude(Heartbeat(checkout, lease.grant.heartbeat), token, leaving)
    finally:
        del leaving[token]
    if is_excluded:
        lease.exclusion = exclusion
        lease.stop("its runner cannot commit")
    return is_excluded


async def _exclude(heartbeat: Heartbeat, token: str, leaving: Exclusions) -> bool:
    """Jobs that end together race for one heartbeat, so the winner names them all."""
    for _ in range(_MOST_RACES):
        if not isinstance(found := await heartbeat.read(), Renewed):
            break
        if found.exclusions.get(token) == leaving[token]:
            return True
        if isinstance(reply := await heartbeat.exclude(found, leaving, REQUEST_TIMEOUT_S), Stored):
            return True
        if reply.hint is not Hint.RACED:
            break
    return False
