"""Every open grant beside its heartbeat, from one listing."""

from msgspec import Struct

from bucketlog.checkout import Checkout, LocalView
from bucketlog.leases.grants import Grant, open_grants
from bucketlog.leases.heartbeat import Heartbeat
from bucketlog.leases.observations import Observations
from bucketlog.protocol.names import HEARTBEATS, round_of


class Survey(Struct):
    view: LocalView
    grants: list[Grant]
    seem_revoked: list[Grant]  # by their size: only their bytes are evidence
    dead: list[str]  # heartbeats whose grant is not open and never can be


async def survey(checkout: Checkout, observations: Observations) -> Survey:
    """Raises unless the listing is complete. A heartbeat that it lacks leaves what was observed as it is."""
    listed = {entry.key: entry for entry in await checkout.client.listing(HEARTBEATS)}
    view, grants = await checkout.read(lambda view: (view, open_grants(view)), None)
    revoked_size = Heartbeat(checkout, grants[0]).revoked_size if grants else 0
    seem_revoked = []
    for grant in grants:
        observations.of(grant)
        if entry := listed.pop(grant.heartbeat, None):
            observations.note(grant, entry.etag)
            if entry.size == revoked_size:
                seem_revoked.append(grant)
    dead = [key for key in listed if (last_round := round_of(key)) is not None and last_round <= view.position.round]
    return Survey(view, grants, seem_revoked, dead if _was_confirmed_lately(checkout, view) else [])


def _was_confirmed_lately(checkout: Checkout, view: LocalView) -> bool:
    """An older copy may be from before a `recover` and ahead in rounds: it would take the new grants for dead."""
    return view.status.age_s(checkout.env) < checkout.env.tuning.max_ttl_s
