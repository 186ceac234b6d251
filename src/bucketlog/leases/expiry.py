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
from bucketlog.errors import Corrupt
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import RECOVERY, Grant, open_grants
from bucketlog.leases.heartbeat import Broken, Damaged, Departed, Heartbeat, Renewed, Revoked
from bucketlog.leases.notes import leases_folder, write_note
from bucketlog.local.view import LocalView
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.names import HEARTBEATS, round_of
from bucketlog.protocol.records import State, version_of

_LONGEST_UNWATCHED_S = 10.0  # beyond the slowest sweeper's pace
_FIRST_WRITE_SLACK_S = 0.75
_DATES_ERROR_S = 2.5  # between two machines' ideas of the bucket's time
_LONGEST_PAUSE_S = 0.25  # watchers are few, and one whose listing is slow must take that for an outage


class Sighting(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    key: bytes  # the record that it is about,
    version: int  # for as long as that has this version
    etag: str  # of the heartbeat; CREATE if none has been seen
    since: float  # when the reply that first showed it was received
    # An absence is no version: a heartbeat may have been written, renewed and deleted while nobody looked.
    watched: tuple[float, float] | None = None  # the first and last of the latest run of looks that found none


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
        seen = self._sightings.get(grant.token) or self._begin(grant.token, grant.key, grant.generation, CREATE)
        if seen.version < grant.generation:  # a rewritten grant keeps its heartbeat
            seen = self._sightings[grant.token] = replace(seen, version=grant.generation)
        return seen

    def note(self, grant: Grant, etag: str, is_marker: bool = False) -> None:
        """Call it after the reply has arrived: the version may have been written just before."""
        if (seen := self.of(grant)).etag == etag:
            return
        sighting = self._begin(grant.token, grant.key, grant.generation, etag)
        if is_marker and seen.etag == CREATE and self._is_before_first_renewal(grant):
            self._sightings[grant.token] = replace(sighting, since=seen.since)

    def _is_before_first_renewal(self, grant: Grant) -> bool:
        """Then none can have been deleted. The bucket's clock is trusted for nothing else."""
        age_s = self._checkout.clock.time() - grant.granted_at
        return -_DATES_ERROR_S < age_s < _timing(grant).soonest_renewal_s - _DATES_ERROR_S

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
        """Until the version that was seen may be swapped for "revoked"."""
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
        subject = f"recovery {version}"
        sighting = self._sightings.get(subject) or self._begin(subject, RECOVERY, version, CREATE)
        return sighting.since + self._checkout.env.tuning.max_ttl_s - self._now()

    def forget_closed(self, state: State) -> None:
        self._sightings = {
            subject: seen for subject, seen in self._sightings.items() if version_of(state, seen.key) == seen.version
        }

    def load(self) -> None:
        """Take in what this checkout's other processes have seen during this boot."""
        with suppress(OSError, Corrupt):
            saved = unpack(unwrap(Kind.LOCAL_STATE, self._checkout.store_id, self._path.read_bytes()), _Saved)
            if saved.boot_id == self._checkout.env.boot_id():
                for subject, theirs in saved.sightings.items():
                    ours = self._sightings.get(subject)
                    if theirs.since <= self._now() and (ours is None or _is_better(theirs, ours)):
                        self._sightings[subject] = theirs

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

    def _begin(self, subject: str, key: bytes, version: int, etag: str) -> Sighting:
        self._has_news = True
        sighting = self._sightings[subject] = Sighting(key, version, etag, self._now())
        return sighting


def _timing(grant: Grant) -> Timing:
    return Timing(grant.ttl_s, grant.ttl_s)


def _is_better(one: Sighting, other: Sighting) -> bool:
    """The earlier sight of one version, or else the sight of the later version."""
    if one.etag == other.etag == CREATE and one.since == other.since:  # the same sight, watched for longer
        return (one.watched or (0, 0))[1] > (other.watched or (0, 0))[1]
    return one.since < other.since if one.etag == other.etag else one.since > other.since


class Liveness(enum.Enum):
    HELD = enum.auto()  # its TTL has not been seen to pass
    REVOKED = enum.auto()  # anyone may close the grant or replace it
    UNKNOWN = enum.auto()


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
    reply = await Heartbeat(checkout, grant).place_marker(1 + checkout.env.random.getrandbits(63))
    if isinstance(reply, Stored):
        observations.note(grant, reply.etag, is_marker=True)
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
    place = checkout.bucket
    reply = await Heartbeat(checkout, grant).revoke(observations.of(grant).etag)
    if isinstance(reply, Stored):
        return await _revoked_at(place, checkout)
    checkout.client.note_failure("revoke a lease", reply)
    if reply.hint is Hint.MISSING:  # perhaps deleted by hand after a renewal, so the wait starts again
        observations.note(grant, CREATE)
    elif reply.hint is Hint.RACED:
        finding, _ = await _read(checkout, grant, observations)
        if finding is Liveness.REVOKED or observations.time_left_s(grant) > 0:
            return finding
    return Liveness.UNKNOWN


async def _revoked_at(place: Bucket, checkout: Checkout) -> Liveness:
    """A heartbeat speaks for its holder only while the store is at that place."""
    await checkout.sync()
    return Liveness.REVOKED if checkout.bucket is place else Liveness.UNKNOWN


async def seems_abandoned(checkout: Checkout, grant: Grant) -> bool:
    """Whether the bucket's clock says that a TTL has passed with no renewal. It is a reason to watch, and no more."""
    stale_before = checkout.clock.time() - grant.ttl_s
    if grant.granted_at >= stale_before:
        return False
    written_at = await Heartbeat(checkout, grant).written_at(if_absent=grant.granted_at)
    return written_at is not None and written_at < stale_before


async def _read(checkout: Checkout, grant: Grant, observations: Observations) -> tuple[Liveness, bool]:
    """What the heartbeat shows, and whether a swap is worth trying once the TTL has passed."""
    place, asked_at = checkout.bucket, checkout.env.now()
    match found := await Heartbeat(checkout, grant).read():
        case Revoked():
            return await _revoked_at(place, checkout), False
        case Departed():
            return Liveness.UNKNOWN, False
        case Renewed(etag) | Broken(etag):
            observations.note(grant, etag, is_marker=isinstance(found, Renewed) and found.is_marker)
            return Liveness.HELD, True
        case Damaged(etag):
            observations.note(grant, etag)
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
    revoked_size = Heartbeat(checkout, grants[0]).revoked_size if grants else 0
    marker_size = Heartbeat(checkout, grants[0]).marker_size if grants else 0
    seem_revoked = []
    for grant in grants:
        observations.of(grant)
        if entry := listed.pop(grant.heartbeat, None):
            observations.note(grant, entry.etag, is_marker=entry.size == marker_size)
            if entry.size == revoked_size:
                seem_revoked.append(grant)
        else:
            observations.note_absent(grant, asked_at)
    dead = [key for key in listed if (last_round := round_of(key)) is not None and last_round <= view.position.round]
    return Survey(view, grants, seem_revoked, dead if _was_confirmed_lately(checkout, view) else [])


def _was_confirmed_lately(checkout: Checkout, view: LocalView) -> bool:
    """An older copy may be from before a `recover` and ahead in rounds: it would take the new grants for dead."""
    return view.status.age_s(checkout.env) < checkout.env.tuning.max_ttl_s
