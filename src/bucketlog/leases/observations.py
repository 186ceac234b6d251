"""What a watcher has seen, and since when by its own clock. Expiry compares no two machines' clocks."""

from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.leases.folder import leases_folder, write_note
from bucketlog.leases.grants import RECOVERY, Grant
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.records import State, version_of


class Sighting(Struct, frozen=True, array_like=True, gc=False):
    key: bytes  # the record that it is about,
    version: int  # for as long as that has this version
    etag: str  # of the heartbeat; CREATE if none has been seen
    since: float  # when the reply that first showed it was received


class _Saved(Struct, array_like=True):
    boot_id: str
    sightings: dict[str, Sighting]


class Observations:
    """Losing them costs time, and never safety."""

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

    def note(self, grant: Grant, etag: str) -> None:
        """Call it after the reply has arrived: the version may have been written just before."""
        if self.of(grant).etag != etag:
            self._begin(grant.token, grant.key, grant.generation, etag)

    def time_left_s(self, grant: Grant) -> float:
        """Until the version that was seen may be swapped for "revoked"."""
        return self.of(grant).since + grant.ttl_s - self._now()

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


def _is_better(one: Sighting, other: Sighting) -> bool:
    """The earlier sight of one version, or else the sight of the later version."""
    return one.since < other.since if one.etag == other.etag else one.since > other.since
