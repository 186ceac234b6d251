"""Finding out whether a holder is alive, and making sure of one that is not.

A watcher goes by what it has seen, and since when by its own clock. An error leaves the lease held.
"""

import enum
import math
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.bucket.interface import CREATE, Bucket, Hint, Stored, Unknown
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Error
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import RECOVERY, Grant, open_grants
from bucketlog.leases.heartbeat import (
    MARKER_BYTES,
    REVOKED_BYTES,
    Damaged,
    Departed,
    Exclusion,
    Heartbeat,
    Reading,
    Renewed,
    Revoked,
)
from bucketlog.leases.notes import leases_folder, write_note
from bucketlog.local.view import LocalView
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.names import HEARTBEATS, round_of
from bucketlog.protocol.records import State, version_of
from bucketlog.tasks import in_lanes

_LONGEST_UNWATCHED_S = 10.0  # beyond the slowest sweeper's pace
_FIRST_WRITE_SLACK_S = 0.75
_DATES_ERROR_S = 2.5  # between two machines' ideas of the bucket's time
_EXCLUSIONS_TIMEOUT_S = 2.0  # every other grant's watching waits for these reads
_READS_AT_ONCE = 64
_LONGEST_PAUSE_S = 0.25  # watchers are few, and one whose listing is slow must take that for an outage


class Sighting(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    key: bytes  # the record that it is about,
    version: int  # for as long as that has this version
    etag: str  # of the heartbeat; CREATE if none has been seen
    since: float  # when the reply that first showed it was received
    # An absence is no version: a heartbeat may have been written, renewed and deleted while nobody looked.
    watched: tuple[float, float] | None = None  # the first and last of the latest run of looks that found none
    stands_for: str = ""
    exclusion: Exclusion | None = None

    @property
    def subject(self) -> Exclusion | str:
        """What has stood `since` then."""
        return self.exclusion or self.stands_for or self.etag


class _Saved(Struct, array_like=True):
    boot_id: str
    sightings: dict[str, Sighting]


class Observations:
    """The heartbeats' versions that a watcher has seen. Losing them costs time, and never safety."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._now = checkout.env.now
        self._path = leases_folder(checkout) / "observations"
        self._sightings: dict[str, Sighting] = {}
        self._has_news = False

    def of(self, grant: Grant) -> Sighting:
        """A grant that is met for the first time is guessed to have no heartbeat."""
        seen = self._sightings.get(grant.token) or self._begin(grant.token, grant.key, grant.generation)
        if seen.version < grant.generation:  # a rewritten grant keeps its heartbeat
            seen = self._sightings[grant.token] = replace(seen, version=grant.generation)
        return seen

    def note(self, grant: Grant, found: Renewed) -> None:
        """Call it after the reply has arrived: the version may have been written just before."""
        if (seen := self.of(grant)).etag == found.etag:
            return
        exclusion = found.exclusions.get(grant.token)
        new = Sighting(grant.key, grant.generation, found.etag, self._now(), None, found.stands_for, exclusion)
        is_first = found.is_marker and seen.etag == CREATE and self._is_before_first_renewal(grant)
        if is_first or new.subject == seen.subject:
            new = replace(new, since=seen.since)
        self._sightings[grant.token], self._has_news = new, True

    def start_again(self, grant: Grant) -> None:
        self._begin(grant.token, grant.key, grant.generation)

    def _is_before_first_renewal(self, grant: Grant) -> bool:
        """Then none can have been deleted. The bucket's clock is trusted for nothing else."""
        age_s = self._checkout.clock.time() - grant.granted_at
        return not grant.first_token and -_DATES_ERROR_S < age_s < _timing(grant).soonest_renewal_s - _DATES_ERROR_S

    def note_absent(self, grant: Grant, asked_at: float) -> None:
        """It leaves a version that was seen as it is, since a swap will test that."""
        if (seen := self.of(grant)).etag == CREATE:
            self._has_news = True
            self._sightings[grant.token] = replace(seen, watched=(self.counts_from(grant, asked_at), self._now()))

    def counts_from(self, grant: Grant, asked_at: float = math.inf) -> float:
        if (seen := self.of(grant)).etag != CREATE:
            return seen.since
        first, last = seen.watched or (seen.since, seen.since)
        unwatched_s = min(asked_at, self._now()) - last
        return first if unwatched_s <= max(_LONGEST_UNWATCHED_S, grant.ttl_s / 3) else self._now()

    def time_left_s(self, grant: Grant) -> float:
        """Until the version that was seen may be swapped for "revoked", or the exclusion has outlasted the holder."""
        return self.counts_from(grant) + grant.ttl_s - self._now()

    def marker_due_in_s(self, grant: Grant) -> float:
        """Until a live holder should have written its heartbeat. The bucket's clock only saves time here."""
        if (seen := self.of(grant)).etag != CREATE:
            return math.inf
        age_s = max(self._now() - seen.since, self._checkout.clock.time() - grant.granted_at)
        return _timing(grant).first_write_s + _FIRST_WRITE_SLACK_S - age_s

    def seems_still(self, grant: Grant) -> bool:
        """Whether it looks as it did a TTL ago."""
        return self.of(grant).since + grant.ttl_s <= self._now()

    def recovery_left_s(self, version: int) -> float:
        """Until every holder from before the `recover` that wrote this version has stopped."""
        name = f"recovery {version}"
        sighting = self._sightings.get(name) or self._begin(name, RECOVERY, version)
        return sighting.since + self._checkout.env.tuning.max_ttl_s - self._now()

    def forget_closed(self, state: State) -> None:
        self._sightings = {
            name: seen for name, seen in self._sightings.items() if version_of(state, seen.key) == seen.version
        }

    def load(self) -> None:
        """Take in what this checkout's other processes have seen during this boot."""
        with suppress(OSError, Corrupt):
            saved = unpack(unwrap(Kind.LOCAL_STATE, self._checkout.store_id, self._path.read_bytes()), _Saved)
            if saved.boot_id == self._checkout.env.boot_id():
                for name, theirs in saved.sightings.items():
                    ours = self._sightings.get(name)
                    if theirs.since <= self._now() and (ours is None or _is_better(theirs, ours)):
                        self._sightings[name] = theirs

    def save(self, state: State) -> None:
        if not self._has_news:
            return
        self.load()
        self.forget_closed(state)
        env = self._checkout.env
        payload = pack(_Saved(env.boot_id(), self._sightings))
        try:
            write_note(self._path, wrap(Kind.LOCAL_STATE, self._checkout.store_id, NO_LINEAGE, payload))
            self._has_news = False
        except OSError as error:
            logger.warning("cannot keep what was seen of leases, so only a command that waits sees one end: %s", error)

    def _begin(self, name: str, key: bytes, version: int) -> Sighting:
        self._has_news = True
        sighting = self._sightings[name] = Sighting(key, version, CREATE, self._now())
        return sighting


def _timing(grant: Grant) -> Timing:
    return Timing(grant.ttl_s, grant.ttl_s)


def _is_better(one: Sighting, other: Sighting) -> bool:
    """The earlier sight of one version, or else the sight of the later version."""
    if one.etag == other.etag == CREATE and one.since == other.since:  # the same sight, watched for longer
        return (one.watched or (0, 0))[1] > (other.watched or (0, 0))[1]
    return one.since < other.since if one.subject == other.subject else one.since > other.since


class Liveness(enum.Enum):
    HELD = enum.auto()  # its TTL has not been seen to pass
    REVOKED = enum.auto()  # with every other grant of its heartbeat
    EXCLUDED = enum.auto()  # for a TTL, by a heartbeat that may keep others
    UNKNOWN = enum.auto()

    @property
    def has_stopped(self) -> bool:
        """Then anyone may close the grant or replace it."""
        return self in (Liveness.REVOKED, Liveness.EXCLUDED)


async def examine(
    checkout: Checkout, grant: Grant, observations: Observations, until: float = math.inf, *, is_last_look: bool = False
) -> Liveness:
    """Read the heartbeat, and revoke it if it has stood still for the TTL, unless the read ends after `until`."""
    observations.of(grant)
    finding, may_revoke = await _read(checkout, grant, observations)
    if may_revoke and checkout.env.now() <= until and observations.time_left_s(grant) <= 0:
        return await revoke(checkout, grant, observations)
    if may_revoke and observations.marker_due_in_s(grant) < (math.inf if is_last_look else 0):
        await mark_absent(checkout, grant, observations)  # if that fails, the lease is held all the same
    return finding


async def mark_absent(checkout: Checkout, grant: Grant, observations: Observations) -> Liveness:
    """Write a version to count from. No swap can test an absence: a renewal may have come and been deleted."""
    reply = await Heartbeat(checkout, grant.heartbeat).place_marker(1 + checkout.env.random.getrandbits(63))
    if isinstance(reply, Stored):
        observations.note(grant, Renewed(reply.etag, 0, is_marker=True))
        return Liveness.HELD
    if reply.hint is Hint.RACED:
        return (await _read(checkout, grant, observations))[0]
    checkout.client.note_failure("watch a lease", reply)
    return Liveness.UNKNOWN


async def revoke(checkout: Checkout, grant: Grant, observations: Observations) -> Liveness:
    """Test what was observed with a swap, which fails if the holder has renewed since."""
    if observations.time_left_s(grant) > 0:
        return Liveness.HELD
    if observations.of(grant).etag == CREATE:
        return await mark_absent(checkout, grant, observations)
    if observations.of(grant).exclusion:
        return await _confirm_exclusion(checkout, grant, observations)
    place = checkout.bucket
    reply = await Heartbeat(checkout, grant.heartbeat).revoke(observations.of(grant).etag)
    if isinstance(reply, Stored):
        return await _found_at(place, checkout, Liveness.REVOKED)
    checkout.client.note_failure("revoke a lease", reply)
    if reply.hint is Hint.MISSING:  # perhaps deleted by hand after a renewal, so the wait starts again
        observations.start_again(grant)
    elif reply.hint is Hint.RACED:
        finding, _ = await _read(checkout, grant, observations)
        if finding is Liveness.REVOKED or observations.time_left_s(grant) > 0:
            return finding
    return Liveness.UNKNOWN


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
            return await _found_at(place, checkout, Liveness.REVOKED), False
        case Departed():
            return Liveness.UNKNOWN, False
        case Renewed():
            observations.note(grant, found)
            return Liveness.HELD, True
        case Damaged(etag):
            observations.note(grant, Renewed(etag, 0))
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


async def survey(checkout: Checkout, observations: Observations) -> Survey:
    """Raises unless the listing is complete. A heartbeat that it lacks leaves a version that was seen as it is."""
    asked_at = checkout.env.now()
    pages = checkout.client.pages(HEARTBEATS, longest_pause_s=_LONGEST_PAUSE_S)
    listed = {entry.key: entry async for page in pages for entry in page}
    view, grants = await checkout.read(lambda view: (view, open_grants(view)), None)
    sharers, seem_revoked = by_heartbeat(grants), []
    unread: list[Heartbeat] = []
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
                observations.note(grant, Renewed(entry.etag, 0, is_marker=entry.size == MARKER_BYTES))
        elif etags != {entry.etag}:
            unread.append(heartbeat)

    async def read_exclusions(heartbeat: Heartbeat) -> None:
        """A failure leaves what was seen as it is, since a swap will test that."""
        if isinstance(found := await heartbeat.read(_EXCLUSIONS_TIMEOUT_S), Renewed | Damaged):
            for grant in sharers[heartbeat.key]:
                observations.note(grant, found if isinstance(found, Renewed) else Renewed(found.etag, 0))

    await in_lanes(unread, read_exclusions, min(len(unread), _READS_AT_ONCE))
    dead = [key for key in listed if (last_round := round_of(key)) is not None and last_round <= view.position.round]
    return Survey(view, grants, seem_revoked, dead if _was_confirmed_lately(checkout, view) else [])


def by_heartbeat(grants: list[Grant]) -> dict[str, list[Grant]]:
    sharers: dict[str, list[Grant]] = {}
    for grant in grants:
        sharers.setdefault(grant.heartbeat, []).append(grant)
    return sharers


async def delete_if_spent(checkout: Checkout, key: str) -> None:
    """After closing one of its grants. Unless it is revoked, its holder may have another on the way."""
    with suppress(Error):  # what is left behind, a sweeper deletes
        is_in_use = key in by_heartbeat(await checkout.read(open_grants, None))
        if not is_in_use and isinstance(await (heartbeat := Heartbeat(checkout, key)).read(), Revoked):
            await heartbeat.delete()


def _was_confirmed_lately(checkout: Checkout, view: LocalView) -> bool:
    """An older copy may be from before a `recover` and ahead in rounds: it would take the new grants for dead."""
    return view.status.age_s(checkout.env) < checkout.env.tuning.max_ttl_s
