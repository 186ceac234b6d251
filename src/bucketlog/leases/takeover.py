"""Finding out whether a holder is alive, and making sure of one that is not. An error leaves the lease held."""

import enum

from bucketlog.bucket.interface import CREATE, Hint, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.leases.grants import Grant
from bucketlog.leases.heartbeat import Damaged, Heartbeat, Renewed, Revoked
from bucketlog.leases.observations import Observations


class Sighting(enum.Enum):
    HELD = enum.auto()  # its TTL has not been seen to pass
    REVOKED = enum.auto()  # anyone may close the grant or replace it
    UNKNOWN = enum.auto()


async def examine(checkout: Checkout, grant: Grant, observations: Observations) -> Sighting:
    """Read the heartbeat, and revoke it if it has stood still for the TTL."""
    observations.of(grant)
    finding, may_revoke = await _read(checkout, grant, observations)
    if may_revoke and observations.time_left_s(grant) <= 0:
        return await revoke(checkout, grant, observations)
    return finding


async def revoke(checkout: Checkout, grant: Grant, observations: Observations) -> Sighting:
    """Test what was observed with a swap, which fails if the holder has renewed since."""
    if observations.time_left_s(grant) > 0:
        return Sighting.HELD
    reply = await Heartbeat(checkout, grant).revoke(observations.of(grant).etag)
    if isinstance(reply, Stored):
        return Sighting.REVOKED
    checkout.client.note_failure("revoke a lease", reply)
    if reply.hint is Hint.MISSING:  # perhaps deleted by hand after a renewal, so the wait starts again
        observations.note(grant, CREATE)
    elif reply.hint is Hint.RACED:
        finding, _ = await _read(checkout, grant, observations)
        if finding is Sighting.REVOKED or observations.time_left_s(grant) > 0:
            return finding
    return Sighting.UNKNOWN


async def seems_abandoned(checkout: Checkout, grant: Grant) -> bool:
    """Whether the bucket's clock says that a TTL has passed with no renewal. It is a reason to watch, and no more."""
    stale_before = checkout.client.time() - grant.ttl_s
    if grant.granted_at >= stale_before:
        return False
    written_at = await Heartbeat(checkout, grant).written_at(if_absent=grant.granted_at)
    return written_at is not None and written_at < stale_before


async def _read(checkout: Checkout, grant: Grant, observations: Observations) -> tuple[Sighting, bool]:
    """What the heartbeat shows, and whether a swap is worth trying once the TTL has passed."""
    match await Heartbeat(checkout, grant).read():
        case Revoked():
            return Sighting.REVOKED, False
        case Renewed(etag):
            observations.note(grant, etag)
            return Sighting.HELD, True
        case Damaged(etag):
            observations.note(grant, etag)
            checkout.client.note_failure("read a lease", Unknown(Hint.FAILED, f"{grant.heartbeat} is damaged"))
            return Sighting.UNKNOWN, True
        case Unknown(Hint.MISSING):  # as before a first renewal; the log is the evidence that it is held
            return Sighting.HELD, True
        case failure:
            checkout.client.note_failure("read a lease", failure)
            return Sighting.UNKNOWN, False
