"""When a process of a checkout on demand is *narrow*: it polls only its sections of `head`. See docs/on-demand.md.

It only saves bytes. No answer rests on anything here: a process that needs the whole log asks for it, whatever the
checkout's other processes do. Saying so only keeps them from showing rounds that it would then have to chase.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain
from typing import TYPE_CHECKING, Final

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Bucket, Unknown
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.environment import Moment
from bucketlog.errors import Error
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import Descriptor, try_lock
from bucketlog.protocol.head import HeadHeader
from bucketlog.replica.replica import Replica

if TYPE_CHECKING:
    from bucketlog.local.thin import Place
    from bucketlog.protocol.channels import Channels
    from bucketlog.replica.narrow_follower import SectionFollower
    from bucketlog.replica.narrow_gap import IndexBy

MOST_SECTIONS: Final = 4  # each costs a request at every poll
_MOST_SHARES: Final = 3  # times `narrow_share`: of the log's bytes, with the polls' own to begin, and without to stay
_POLL_SHARE: Final = 0.7  # of the time for which a section keeps its entries
_TOPIC: Final = "wide"
_TELL_EVERY_S, _TOLD_FOR_S = 5.0, 15.0

_IN_USE: Final = "a write, lease, job or read has lately needed the whole log"
_SHARED: Final = "another checkout on this machine follows the whole log"
_QUIET: Final = "the log is quiet"
_UNTRIED: Final = "no process has followed the log for long enough"


class Narrowing:
    index_by: "IndexBy"  # which its `Log` sets

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica, interval_s: float | None) -> None:
        self._client, self._env = client, client.env
        self._local, self._replica = local, replica
        self._interval_s = interval_s
        self._follower: SectionFollower | None = None
        self._bucket: Bucket | None = None  # at which it was made
        self._needed_until = -math.inf
        self._holders = self._passers = 0  # blocks that stay wide, and those of them that do not linger
        self._watched: list[Collection[bytes]] = []
        self._lock: Descriptor | None = None
        self._sample: tuple[int, float, int] | None = None  # the log's bytes, the time, and those that it had received
        self._measure_at = self._told_at = -math.inf
        self._refusal = ""  # why it last chose no sections
        self.is_on = False  # as last decided

    # Demands

    def widen(self, for_s: float | None = None) -> None:
        """Something needs the whole log. Safe from any thread."""
        until = self._env.now() + (self._env.tuning.narrow_after_s if for_s is None else for_s)
        self._needed_until, self.is_on = max(self._needed_until, until), False

    @contextmanager
    def staying_wide(self, *, lingers: bool = True) -> Iterator[None]:
        self._holders, self._passers, self.is_on = self._holders + 1, self._passers + (not lingers), False
        try:
            yield
        finally:
            self._holders, self._passers = self._holders - 1, self._passers - (not lingers)
            if lingers:
                self.widen()

    def note_demand(self) -> None:
        """For an ordinary poll or read. Within `staying_wide`, that says how long it lasts."""
        if not self._holders:
            self.widen()

    @contextmanager
    def covering(self, prefixes: Collection[bytes]) -> Iterator[None]:
        """It is narrow only on sections that have these too. They may change meanwhile."""
        self._watched.append(prefixes)
        try:
            yield
        finally:
            self._watched = [each for each in self._watched if each is not prefixes]

    def rest(self) -> None:
        """The process has stopped polling."""
        if lock := self._lock:
            self._lock = None
            lock.close()

    # Decisions

    def follower(self) -> "SectionFollower | None":
        return self._follower if self.is_on else None

    @property
    def has_chosen(self) -> bool:
        """Whether it has sections to poll, once nothing needs the whole log."""
        return self._follower is not None

    @property
    def section_count(self) -> int:
        return len(follower.reader.scopes) if (follower := self.follower()) else 0

    @property
    def longest_gap_s(self) -> float:
        """Between polls, or a section would no longer have all the rounds since the last."""
        return _POLL_SHARE * self._kept_s(self._replica.newest_header)

    def _kept_s(self, header: HeadHeader | None) -> float:
        from bucketlog.protocol.section_layout import kept_s

        return kept_s(header.pace_ms if header else 0, self._env.tuning)

    def decide(self, is_lasting: bool) -> bool:
        """Whether its next poll is for sections. A process that `is_lasting` keeps its neighbours wide if it is."""
        header = self._replica.newest_header
        if not (self._local.has_thin or (header and header.sections_end)):
            self.rest()
            self.is_on = False
            return False
        is_needed, is_whole = self._is_needed, self._local.keep_prefixes is None
        will_stay = self._holders > self._passers or self._env.now() < self._needed_until
        try:
            self._hold_lock(will_stay and is_lasting and not is_whole)
            if is_lasting and (will_stay or is_whole or self._refusal):
                self._tell_neighbours()
            self.is_on = not (is_needed or is_whole) and self._has_follower() and not self._others_reason()
        except (Error, OSError):  # the ordinary poll will meet it too
            self.is_on = False
        return self.is_on

    async def poll(self) -> bool:
        if (follower := self._follower) is None:
            return await self._replica.read_head(whole=False)
        succeeded, tuning = await follower.poll(), self._env.tuning
        if follower.is_lost:
            self._follower = self._sample = None
        elif (rates := self._rates(tuning.narrow_window_s)) and rates[1] > _MOST_SHARES * tuning.narrow_share * rates[
            0
        ]:
            self._follower = None
            self.widen()
        return succeeded

    def is_worth_considering(self) -> bool:
        """Ask after each ordinary poll of a process that follows the log."""
        header, due_at = self._replica.known.header, max(self._needed_until, self._measure_at)
        may_choose = header is not None and header.sections_end > 0 and self._local.keep_prefixes is not None
        is_due = not self._follower and self._env.now() + self._env.tuning.narrow_sample_s >= due_at
        self._sample = self._sample if may_choose and is_due else None
        return may_choose and is_due

    async def consider(self) -> None:
        """Once it has measured the log, it may read the directory, and choose its sections."""
        header, tuning = self._replica.known.header, self._env.tuning
        if header and (rates := self._rates(tuning.narrow_sample_s * self._env.random.uniform(1, 3))):
            with suppress(Error):
                self._refusal = await self._choose(header, rates[0])
            self._measure_at = self._env.now() + tuning.narrow_window_s * (self._refusal not in ("", _QUIET))

    def why_wide(self) -> str | None:
        """Unless there is an `obstacle`. None if a process of the checkout is narrow. Ask before you widen it."""
        with suppress(Error):
            if self.is_on or self._recent_places():
                return None
        return _IN_USE if self._is_needed else self._others_reason() or self._refusal or _UNTRIED

    @property
    def _is_needed(self) -> bool:
        return self._holders > 0 or self._env.now() < self._needed_until

    def _prefixes(self) -> Sequence[bytes]:
        return [*(self._local.keep_prefixes or ()), *chain.from_iterable(self._watched)]

    def _channels(self) -> "Channels":
        from bucketlog.protocol.channels import Channels  # most stores have none

        return Channels.of(self._local.view())

    def obstacle(self, header: HeadHeader | None) -> str:
        """Empty if only the traffic can decide."""
        channels, prefixes = self._channels(), self._prefixes()
        if not channels.scopes:
            return "the store has no channels"
        if not prefixes:
            return "it keeps no prefix"
        if (scopes := channels.covering(prefixes)) is None:
            return "no channel has all that it keeps and watches"
        if len(scopes) > MOST_SECTIONS:
            return f"its prefixes lie in more than {MOST_SECTIONS} sections"
        if header and may_swap_twice(self._client.bucket):
            return "only Amazon S3 is known to be exact enough"
        if self._interval_s and self._interval_s * max(1, header.pace_ms / 1000 if header else 0) > self.longest_gap_s:
            return "it polls too seldom"
        return _QUIET if header and not header.sections_end else ""

    async def _choose(self, header: HeadHeader, log_bytes_per_s: float) -> str:
        """Gives why it stays wide, if it does."""
        from bucketlog.replica.narrow_reader import POLL_BYTES, fetch_directory

        tuning, channels = self._env.tuning, self._channels()
        if obstacle := self.obstacle(header):
            return obstacle
        if log_bytes_per_s < tuning.narrow_from_bytes_per_s:
            return _QUIET
        if isinstance(rows := await fetch_directory(self._replica.requests, len(channels.scopes)), Unknown):
            return ""
        scopes = channels.covering(self._prefixes(), {id: row.bytes_per_s for id, row in rows.items()})
        if not scopes or len(scopes) > MOST_SECTIONS or any(scope.id not in rows for scope in scopes):
            return ""
        own = sum(rows[scope.id].bytes_per_s for scope in scopes)
        pace_s = header.mirror.pace_ms / 1000 if header.mirror else self._replica.known.pace_s(tuning)
        added = len(scopes) * POLL_BYTES / pace_s
        is_outrun = self._replica.requests.is_behind(self._replica.known)  # then any saving is worth the requests
        if max(own * (not is_outrun), (own + added) / _MOST_SHARES) > tuning.narrow_share * log_bytes_per_s:
            return "its channel is too much of the log"
        self._follow([(scope, rows[scope.id].offset) for scope in scopes])
        return ""

    def _follow(self, places: "list[Place]") -> None:
        from bucketlog.replica.narrow_follower import SectionFollower
        from bucketlog.replica.narrow_reader import SectionReader

        reader = SectionReader(self._replica.requests, places, len(self._channels().scopes), self._env.now)
        self._follower = SectionFollower(
            self._client, self._local, self._replica, reader, self._prefixes, self.index_by
        )
        self._bucket, self._sample, self._refusal = self._client.bucket, None, ""

    def _has_follower(self) -> bool:
        """A process that finds its checkout narrow goes on from there."""
        if self._follower is None and not self._interval_s and (places := self._recent_places()):
            self._follow(places)
        if follower := self._follower:
            scopes = follower.reader.scopes
            is_enough = all(any(scope.covers(prefix) for scope in scopes) for prefix in self._prefixes())
            if not is_enough or self._bucket is not self._client.bucket:
                self._follower = None
                self.widen()
        return self._follower is not None

    def _recent_places(self) -> "list[Place]":
        if (thin := self._local.thin_state()) is None or thin.boot_id != self._env.boot_id():
            return []
        age_s = self._env.age_s(Moment(thin.confirmed_at, thin.confirmed_wall))
        return thin.places if age_s < self._kept_s(thin.header) else []

    def _rates(self, least_s: float) -> tuple[float, float] | None:
        """Of the log's bytes and of its own, since the last time that it gave them. None until that is so long ago."""
        if (header := self._replica.newest_header) is None:
            return None
        new = header.position.log_bytes, self._env.now(), self._follower.reader.received_bytes if self._follower else 0
        old = self._sample = self._sample or new
        if (seconds := new[1] - old[1]) <= least_s:
            return None
        self._sample = new
        return (new[0] - old[0]) / seconds, (new[2] - old[2]) / seconds

    # The machine's other processes

    def _hold_lock(self, is_wanted: bool) -> None:
        if not is_wanted:
            self.rest()
        elif self._lock is None:
            self._lock = try_lock(self._local.folder / "wide.lock", shared=True, create=True)

    def _tell_neighbours(self) -> None:
        bulletin, now = self._replica.bulletin, self._env.now()
        if bulletin and bulletin.has_neighbours and now >= self._told_at + _TELL_EVERY_S:
            self._told_at = now
            bulletin.write(_TOPIC, now)

    def _others_reason(self) -> str:
        """The whole log costs it nothing while one of them follows that."""
        with suppress(OSError):
            if (lock := try_lock(self._local.folder / "wide.lock")) is None:
                return _IN_USE
            lock.close()
        bulletin = self._replica.bulletin
        told_at = bulletin.read(_TOPIC, float) if bulletin and bulletin.has_neighbours else None
        is_told = told_at is not None and told_at != self._told_at and 0 <= self._env.now() - told_at < _TOLD_FOR_S
        return _SHARED if is_told else ""
