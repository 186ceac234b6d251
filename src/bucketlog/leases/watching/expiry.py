"""Finding out whether a holder is alive, and making sure of one that is not.

A watcher goes by what it has seen, and since when by its own clock. An error leaves the lease held.
"""

import enum
import math
from collections.abc import Callable
from contextlib import suppress

from msgspec import Struct

from bucketlog.bucket.interface import CREATE, Bucket, Hint, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases.grants import Grant, open_grants
from bucketlog.leases.heartbeat import (
    MARKER_BYTES,
    REVOKED_BYTES,
    Damaged,
    Departed,
    Heartbeat,
    Reading,
    Renewed,
    Revoked,
)
from bucketlog.leases.watching.observations import Observations
from bucketlog.local.view import LocalView
from bucketlog.protocol.names import HEARTBEATS, round_of
from bucketlog.tasks import run_each

_EXCLUSIONS_TIMEOUT_S = 2.0  # every other grant's watching waits for these reads
_READS_AT_ONCE = 64
_LONGEST_PAUSE_S = 0.25  # watchers are few, and one whose listing is slow must take that for an outage


class Liveness(enum.Enum):
    HELD = enum.auto()  # its TTL has not been seen to pass
    REVOKED = enum.auto()  # with every other grant of its heartbeat
    EXCLUDED = enum.auto()  # for a TTL, by a heartbeat that may keep others
    UNKNOWN = enum.auto()

    @property
    def has_stopped(self) -> bool:
        """Whether anyone may close the grant or replace it."""
        return self in (Liveness.REVOKED, Liveness.EXCLUDED)


async def examine(
    checkout: Checkout, grant: Grant, observations: Observations, until: float = math.inf, *, is_last_look: bool = False
) -> Liveness:
    """Read the heartbeat, and revoke it if it has stood still for the TTL, unless the read ends after `until`."""
    observations.of(grant)
    finding, may_revoke = await _read(checkout, grant, observations)
    if may_revoke and checkout.env.now() <= until and observations.time_left_s(grant) <= 0:
        return await revoke(checkout, grant, observations, lambda: checkout.env.now() <= until)
    if may_revoke and observations.marker_due_in_s(grant) < (math.inf if is_last_look else 0):
        await mark_absent(checkout, grant, observations)  # if that fails, the lease is held all the same
    return finding


async def mark_absent(checkout: Checkout, grant: Grant, observations: Observations) -> Liveness:
    """Write a version to count from. No swap can test an absence: a renewal may have come and been deleted."""
    reply = await Heartbeat(checkout, grant.heartbeat).place_marker(1 + checkout.env.random.getrandbits(63))
    if isinstance(reply, Stored):
        observations.note(grant, Renewed(reply.etag, 0))
        return Liveness.HELD
    if reply.hint is Hint.RACED:
        return (await _read(checkout, grant, observations))[0]
    checkout.client.note_failure("watch a lease", reply)
    return Liveness.UNKNOWN


async def revoke(
    checkout: Checkout, grant: Grant, observations: Observations, may_swap: Callable[[], bool] = lambda: True
) -> Liveness:
    """Test what was observed with a read after the TTL, and then with a swap, which fails if the holder has renewed.

    The swap alone is no proof on servers such as MinIO, where it succeeds if a later renewal has been deleted.
    """
    if observations.time_left_s(grant) > 0:
        return Liveness.HELD
    if observations.of(grant).etag == CREATE:
        return await mark_absent(checkout, grant, observations)
    if observations.of(grant).exclusion:
        return await _confirm_exclusion(checkout, grant, observations)
    place = checkout.bucket
    if not observations.has_outlasted_ttl(grant):
        finding = await _read_or_mark(checkout, grant, observations)
        if not (observations.has_outlasted_ttl(grant) and may_swap()):
            return finding
    seen = observations.of(grant)
    reply = await Heartbeat(checkout, grant.heartbeat).revoke(seen.etag, seen.finished)
    if isinstance(reply, Stored):
        return await _found_at(place, checkout, Liveness.REVOKED)
    checkout.client.note_failure("revoke a lease", reply)
    if reply.hint is Hint.MISSING:  # perhaps deleted by hand after a renewal, so the wait starts again
        observations.start_again(grant)
    elif reply.hint is Hint.RACED:
        finding = await _read_or_mark(checkout, grant, observations)
        if finding is Liveness.REVOKED or observations.time_left_s(grant) > 0:
            return finding
    return Liveness.UNKNOWN


async def _read_or_mark(checkout: Checkout, grant: Grant, observations: Observations) -> Liveness:
    """If the version that was seen has been deleted, a renewal may have followed it, so a marker restarts the wait."""
    place, asked_at = checkout.bucket, checkout.env.now()
    found = await Heartbeat(checkout, grant.heartbeat).read()
    if isinstance(found, Unknown) and found.hint is Hint.MISSING and await checkout.read(grant.is_open, 0):
        return await mark_absent(checkout, grant, observations)
    return (await _judge(checkout, grant, observations, found, place, asked_at))[0]


async def _confirm_exclusion(checkout: Checkout, grant: Grant, observations: Observations) -> Liveness:
    """Once it has stood for a TTL. Nothing is swapped, since the heartbeat may keep other grants."""
    place, asked_at, exclusion = checkout.bucket, checkout.env.now(), observations.of(grant).exclusion
    match found := await Heartbeat(checkout, grant.heartbeat).read():
        case Renewed(exclusions=exclusions) if exclusions.get(grant.token) == exclusion:
            return await _found_at(place, checkout, Liveness.EXCLUDED)
        case Unknown(Hint.MISSING):
            observations.start_again(grant)
    return (await _judge(checkout, grant, observations, found, place, asked_at))[0]


async def _found_at(place: Bucket, checkout: Checkout, finding: Liveness) -> Liveness:
    """A heartbeat speaks for its holder only while the store is at that place."""
    await checkout.sync()
    return finding if checkout.bucket is place else Liveness.UNKNOWN


async def seems_abandoned(checkout: Checkout, grant: Grant, observations: Observations) -> bool:
    """Whether the bucket's clock says that a TTL has passed with no renewal. It is a reason to watch, and no more."""
    stale_before = checkout.clock.time() - grant.ttl_s
    if grant.granted_at >= stale_before:
        return False
    if exclusion := observations.of(grant).exclusion:
        return exclusion.made_at < stale_before
    written_at = await Heartbeat(checkout, grant.heartbeat).written_at(if_absent=grant.granted_at)
    return written_at is not None and written_at < stale_before


async def _read(checkout: Checkout, grant: Grant, observations: Observations) -> tuple[Liveness, bool]:
    """What the heartbeat shows, and whether a swap is worth trying once the TTL has passed."""
    place, asked_at = checkout.bucket, checkout.env.now()
    found = await Heartbeat(checkout, grant.heartbeat).read()
    return await _judge(checkout, grant, observations, found, place, asked_at)


async def _judge(
    checkout: Checkout, grant: Grant, observations: Observations, found: Reading, place: Bucket, asked_at: float
) -> tuple[Liveness, bool]:
    match found:
        case Revoked():
            observations.note_revoked(grant, found)
            return await _found_at(place, checkout, Liveness.REVOKED), False
        case Departed():
            return Liveness.UNKNOWN, False
        case Renewed():
            observations.note_read(grant, found, asked_at)
            return Liveness.HELD, True
        case Damaged(etag):
            observations.note_read(grant, Renewed(etag, 0), asked_at)
            checkout.client.note_failure("read a lease", Unknown(Hint.FAILED, f"{grant.heartbeat} is damaged"))
            return Liveness.UNKNOWN, True
        case Unknown(Hint.MISSING):  # as before a first renewal; the log is the evidence that it is held
            observations.note_absent(grant, asked_at)
            return Liveness.HELD, True
        case failure:
            checkout.client.note_failure("read a lease", failure)
            return Liveness.UNKNOWN, False


class Survey(Struct):
    """Every open grant beside its heartbeat, from one listing."""

    view: LocalView
    grants: list[Grant]
    seem_revoked: list[Grant]  # by their size: only their bytes are evidence
    dead: list[str]  # heartbeats whose grant is not open and never can be
    renewed_at: dict[str, float]  # by each grant's token. It is the bucket's date, and so only a reason to watch.


async def survey(checkout: Checkout, observations: Observations) -> Survey:
    """Raises unless the listing is complete. A heartbeat that it lacks leaves a version that was seen as it is."""
    asked_at = checkout.env.now()
    pages = checkout.client.pages(HEARTBEATS, longest_pause_s=_LONGEST_PAUSE_S)
    listed = {entry.key: entry async for page in pages for entry in page}
    view, grants = await checkout.read(lambda view: (view, open_grants(view)), None)
    sharers, seem_revoked = by_heartbeat(grants), []
    unread: list[Heartbeat] = []
    written_at = {key: entry.modified for key, entry in listed.items() if entry.size != MARKER_BYTES}
    for key, its_grants in sharers.items():
        heartbeat, etags = Heartbeat(checkout, key), {observations.of(grant).etag for grant in its_grants}
        if not (entry := listed.pop(key, None)):
            for grant in its_grants:
                observations.note_absent(grant, asked_at)
            continue
        if entry.size == REVOKED_BYTES:
            seem_revoked += its_grants
        if entry.size <= MARKER_BYTES:
            for grant in its_grants:
                observations.note(grant, Renewed(entry.etag, 0))
        elif etags != {entry.etag}:
            unread.append(heartbeat)

    async def read_exclusions(heartbeat: Heartbeat) -> None:
        """A failure leaves what was seen as it is, since a swap will test that."""
        found = await heartbeat.read(_EXCLUSIONS_TIMEOUT_S)
        for grant in sharers[heartbeat.key]:
            if isinstance(found, Renewed | Damaged):
                observations.note(grant, found if isinstance(found, Renewed) else Renewed(found.etag, 0))
            elif isinstance(found, Revoked):
                observations.note_revoked(grant, found)
                seem_revoked.append(grant)

    def renewed_at(grant: Grant) -> float:
        exclusion = observations.of(grant).exclusion
        return exclusion.made_at if exclusion else written_at.get(grant.heartbeat, grant.granted_at)

    await run_each(unread, read_exclusions, min(len(unread), _READS_AT_ONCE))
    dead = [key for key in listed if (last_round := round_of(key)) is not None and last_round <= view.position.round]
    dates = {grant.token: renewed_at(grant) for grant in grants}
    return Survey(view, grants, seem_revoked, dead if _was_confirmed_lately(checkout, view) else [], dates)


def by_heartbeat(grants: list[Grant]) -> dict[str, list[Grant]]:
    sharers: dict[str, list[Grant]] = {}
    for grant in grants:
        sharers.setdefault(grant.heartbeat, []).append(grant)
    return sharers


async def delete_if_spent(checkout: Checkout, key: str) -> None:
    """Deletes a revoked heartbeat that no grant uses. Unless it is revoked, its holder may have another on the way."""
    with suppress(Error):  # what is left behind, a sweeper deletes
        is_in_use = key in by_heartbeat(await checkout.read(open_grants, None))
        if not is_in_use and isinstance(await (heartbeat := Heartbeat(checkout, key)).read(), Revoked):
            await heartbeat.delete()


def _was_confirmed_lately(checkout: Checkout, view: LocalView) -> bool:
    """An older copy may be from before a `recover` and ahead in rounds: it would take the new grants for dead."""
    return view.status.age_s(checkout.env) < checkout.env.tuning.max_ttl_s
