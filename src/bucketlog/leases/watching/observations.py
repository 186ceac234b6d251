"""Which version of each heartbeat a watcher has seen, and since when by its own clock. Kept on disk."""

import math
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import RECOVERY, Grant
from bucketlog.leases.heartbeat import Exclusion, Renewed, Revoked
from bucketlog.leases.notes import leases_folder, write_note
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.records import State, version_of

_FIRST_WRITE_SLACK_S = 0.75
_LONGEST_UNWATCHED_S = 10.0  # beyond the slowest sweeper's pace


class Sighting(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    key: bytes  # the record that it is about,
    version: int  # for as long as that has this version
    etag: str  # of the heartbeat; CREATE if none has been seen
    since: float  # when the reply that first showed it was received
    # An absence is no version: a heartbeat may have been written, renewed and deleted while nobody looked.
    watched: tuple[float, float] | None = None  # the first and last of the latest run of looks that found none
    stands_for: str = ""
    exclusion: Exclusion | None = None
    finished: tuple[str, ...] = ()  # of all the heartbeat's grants, since revoking it must not erase their marks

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
        self._reads: dict[str, tuple[str, float]] = {}  # the version that each last read gave, and when it was sent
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
        new = replace(new, finished=found.finished or seen.finished)  # a move erases them
        if new.subject == seen.subject:
            new = replace(new, since=seen.since)
        self._sightings[grant.token], self._has_news = new, True

    def note_revoked(self, grant: Grant, found: Revoked) -> None:
        """The count for a finished grant goes on."""
        if found.finished:
            seen = replace(self.of(grant), etag=found.etag, finished=found.finished)
            self._sightings[grant.token], self._has_news = seen, True

    def note_read(self, grant: Grant, found: Renewed, asked_at: float) -> None:
        self.note(grant, found)
        self._reads[grant.token] = found.etag, asked_at

    def has_outlasted_ttl(self, grant: Grant) -> bool:
        """Whether a read has shown that the version seen was still there a TTL later."""
        seen, (etag, asked_at) = self.of(grant), self._reads.get(grant.token, ("", -math.inf))
        return etag == seen.etag and not seen.exclusion and asked_at >= seen.since + grant.ttl_s

    def start_again(self, grant: Grant) -> None:
        self._begin(grant.token, grant.key, grant.generation)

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
        """The time until the version seen may be swapped for "revoked", or the exclusion has outlasted the holder."""
        return self.counts_from(grant) + grant.ttl_s - self._now()

    def marker_due_in_s(self, grant: Grant) -> float:
        """The time until a live holder should have written its heartbeat. The bucket's clock only saves time here."""
        if (seen := self.of(grant)).etag != CREATE:
            return math.inf
        age_s = max(self._now() - seen.since, self._checkout.clock.time() - grant.granted_at)
        return _timing(grant).first_write_s + _FIRST_WRITE_SLACK_S - age_s

    def seems_still(self, grant: Grant) -> bool:
        """Whether it looks as it did a TTL ago."""
        return self.of(grant).since + grant.ttl_s <= self._now()

    def recovery_left_s(self, version: int) -> float:
        """The time until every holder from before the `recover` that wrote this version has stopped."""
        name = f"recovery {version}"
        sighting = self._sightings.get(name) or self._begin(name, RECOVERY, version)
        return sighting.since + self._checkout.env.tuning.max_ttl_s - self._now()

    def forget_closed(self, state: State) -> None:
        self._sightings = {
            name: seen for name, seen in self._sightings.items() if version_of(state, seen.key) == seen.version
        }
        self._reads = {name: read for name, read in self._reads.items() if name in self._sightings}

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
