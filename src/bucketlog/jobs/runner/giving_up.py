"""Giving a job's lease up without a commit, in a way that its watchers can tell from silence."""

from contextlib import suppress
from typing import Final

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Fetched, Hint, Stored
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases.heartbeat import Exclusion, Exclusions, Heartbeat, Renewed
from bucketlog.leases.holder import HeldLease
from bucketlog.protocol.head import HEADER_ROOM, HeadBytes
from bucketlog.protocol.names import HEAD

_MOST_RACES: Final = 4


async def newest_commit(checkout: Checkout) -> int:
    """The local copy may be waiting for a spare that it cannot read, so this looks at `head` itself.

    That commit need not be saved. But no round follows one that lacks its spare, so two rises show that commits work.
    """
    with suppress(Error):
        if isinstance(reply := await checkout.client.get_start(HEAD, HEADER_ROOM), Fetched):
            return HeadBytes(reply.body).header.position.commit
    return checkout.position.commit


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
