"""Where `recover --to` may start the store. A used place would pass on its old settings and erased values."""

import shlex
from contextlib import aclosing, suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE
from bucketlog.errors import Conflict, Corrupt, JoinRefused, Unavailable
from bucketlog.places.residence import has_remains
from bucketlog.protocol import names
from bucketlog.protocol.places import FORWARD_BYTES, Forward, forward_in, recovery_reservation
from bucketlog.recovery.head_status import occupied
from bucketlog.recovery.outputs import list_outputs
from bucketlog.recovery.strangers import require_no_strangers
from bucketlog.recovery.succession import Place
from bucketlog.tasks import run_each


async def was_going_to(target: Place, earlier: list[Place], since: int) -> bool:
    """Whether a move or a recovery closed one of those places for it, at that round or later."""
    if _is_awaited(target, target.awaited_after):
        return True
    for place in earlier if await _is_used(target) else ():
        for forward in [] if place.found.forward else await _addresses_at(place, since):
            if place.onward(forward) == target.address and _is_awaited(target, forward.round):
                return True
    return False


async def require_unused(to: BucketClient, target: Place, store_id: bytes) -> None:
    if (found := target.found).body == recovery_reservation(store_id):
        return
    if not await _is_used(target):
        return await require_no_strangers(to)
    if target.is_live:
        raise Conflict(
            f"{target.url} already takes this store's writes, so nothing was changed. "
            "If it was a rehearsal or was rolled back, recover at an empty prefix. If it is the real store, join it."
        )
    if found.forward:
        raise occupied(to.bucket, f"the forwarding address to {found.forward.url}")
    if not found.store_id:
        raise occupied(to.bucket, "the remains of a store")
    raise JoinRefused(
        f"{target.url} holds a backup or copy, and a recovery needs an empty prefix, so nothing was changed",
        advice=f"Recover at one in a checkout of that copy, or here with `--output-from {shlex.quote(target.url)}`.",
    )


async def _is_used(place: Place) -> bool:
    async with aclosing(place.client()) as client:
        return place.found.replaces != CREATE or await has_remains(client) or bool(await list_outputs(client))


def _is_awaited(target: Place, round: int) -> bool:
    """By a forwarding address of that round. What has come further is a later copy, unless it is the store itself."""
    return round >= 0 and (target.is_live or target.found.round <= round)


async def _addresses_at(place: Place, since: int) -> list[Forward]:
    """End marks and kept heads still say where the store went, if `head` was lost or put back after the closing."""
    forwards: list[Forward] = []

    async def read(key: str) -> None:
        with suppress(Corrupt, Unavailable):  # without one, the place is refused
            if forward := await client.read(key, forward_in):
                forwards.append(forward)

    async with aclosing(place.client()) as client:
        later = [it for it in await client.whole_listing(names.LINEAGES) if (names.round_of(it.key) or 0) >= since]
        marks = [it.key for it in later if "/segments/" in it.key and it.size <= FORWARD_BYTES]
        await run_each([*marks, *(it.key for it in later if "/heads/" in it.key)], read)
    return forwards
