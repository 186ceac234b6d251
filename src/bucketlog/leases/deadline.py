"""The holder's deadline. It moves only forwards, and only while it has not passed: lost is final."""

import asyncio
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import copy
from typing import Final

from msgspec import Struct

from bucketlog.environment import Environment, Moment
from bucketlog.leases.grants import TOO_LATE, lease_lost
from bucketlog.tasks import Signal, call_on

GRANT_CLOSED: Final = "the log shows its grant closed"
LOG_GONE: Final = "the bucket no longer holds the log that granted it"
LOG_UNREAD: Final = "the log could not be read in time"

_RENEWAL_TRIP_S: Final = 0.5
_PENDING: Final = Moment(math.inf, math.inf)  # no work starts while the grant is pending, so `head` sets no limit yet


class Timing(Struct, frozen=True):
    """Every interval that follows from a TTL."""

    ttl_s: float
    max_ttl_s: float

    @property
    def margin_s(self) -> float:
        """The holder stops this long before the TTL ends, which allows for clocks that run at different rates."""
        return max(0.25, self.ttl_s / 25)

    @property
    def grace_s(self) -> float:
        """A child process gets SIGTERM this long before the deadline."""
        return min(5.0, 0.15 + self.ttl_s / 10)

    @property
    def renewal_s(self) -> float:
        return self.ttl_s / 3

    @property
    def soonest_renewal_s(self) -> float:
        """Grants made together, as at midnight, drift apart."""
        return 0.9 * self.renewal_s

    @property
    def least_left_s(self) -> float:
        """The least time that a deadline has left while its renewals are on time."""
        return self.ttl_s - self.margin_s - self.renewal_s - _RENEWAL_TRIP_S

    @property
    def first_write_s(self) -> float:
        """The time within which a holder writes a marker or a renewal. If not, a watcher writes a marker."""
        return 2.0 if self.renewal_s > 2.5 else self.renewal_s

    @property
    def longest_retry_s(self) -> float:
        """It leaves room for over 30 tries at the default TTL: enough for a fleet when half of them fail."""
        return self.ttl_s / 60

    @property
    def login_pause_s(self) -> float:
        """The longest between the runs of a failing `credential_process`. After an outage, others wait only a TTL."""
        return self.ttl_s / 6

    @property
    def overtake_s(self) -> float:
        """A renewal that is unanswered for this long is joined by another."""
        return max(0.4, self.ttl_s / 30)

    @property
    def head_check_s(self) -> float:
        """The holder reads `head` itself when nothing else has confirmed it for this long."""
        return min(20.0, self.head_trust_s / 3)

    @property
    def head_trust_s(self) -> float:
        """No renewal carries a deadline further than this past the last `head` that showed the grant open."""
        return min(self.max_ttl_s, 2 * self.ttl_s)


class HeartbeatDeadline:
    """That of all the leases that one heartbeat keeps. Safe from any thread.

    It needs no lock: every value that a race can leave was confirmed by the bucket, and an end is never undone.
    """

    def __init__(self, timing: Timing, env: Environment, began_at: Moment | None = None) -> None:
        """Make it before the first grant is sent: a watcher that finds no heartbeat counts from seeing that grant."""
        self.timing = timing
        self._env = env
        self.listeners: list[Callable[[], object]] = []  # called when it moves or is ended
        self.refresh: Callable[[], object] = lambda: None  # has it `adopt` what another process has learnt
        self.on_end: Callable[[], object] = lambda: None  # by `end`, and not by time
        self.ended_by: str | None = None
        self.has_lapsed = False  # and gone on, as only an `OutlastingDeadline` does
        self.began_at = began_at or env.moment()
        self.renewed_at = self.began_at  # when the newest confirmed bytes were sent
        self.seen_open_at = _PENDING

    @property
    def at(self) -> float:
        """On the boot clock."""
        return self._after(self.renewed_at.uptime, self.seen_open_at.uptime)

    @property
    def wall_at(self) -> float:
        """On the wall clock, which can bring the end forward but never put it off."""
        return self._after(self.renewed_at.wall, self.seen_open_at.wall)

    @property
    def left_s(self) -> float:
        return -self._env.age_s(Moment(self.at, self.wall_at))

    @property
    def is_pending(self) -> bool:
        return self.seen_open_at == _PENDING

    @property
    def has_recent_head(self) -> bool:
        return self._env.age_s(self.seen_open_at) < self.timing.head_trust_s

    @property
    def has_ended(self) -> bool:
        if self.ended_by is None and self.left_s <= 0:
            self.refresh()
        if self.ended_by is None and self.left_s <= 0:
            is_renewed = self._env.age_s(self.renewed_at) < self.timing.ttl_s - self.timing.margin_s
            self.ended_by = LOG_UNREAD if is_renewed else TOO_LATE
        return self.ended_by is not None

    def note_renewal(self, sent_at: Moment) -> None:
        if not self.has_ended and sent_at.uptime > self.renewed_at.uptime:
            self.renewed_at = sent_at
            self._announce()

    def note_open(self, sent_at: Moment) -> None:
        """A request for `head` that was sent at that time showed the grant open."""
        seen_at, age_s = self.seen_open_at, self._env.age_s
        if seen_at is _PENDING:  # the `head` that took the grant is no older than the grant
            sent_at = min(sent_at, self.began_at, key=age_s)
        if sent_at != seen_at and not self.has_ended and (seen_at is _PENDING or age_s(sent_at) < age_s(seen_at)):
            before, self.seen_open_at = (self.at, self.wall_at), sent_at
            if (self.at, self.wall_at) != before:
                self._announce()

    def adopt(self, renewed_at: Moment, seen_open_at: Moment, ended_by: str | None = None) -> None:
        """Takes over another process's deadline for this heartbeat. That moved in time, however late we hear of it."""
        before = self.renewed_at, self.seen_open_at
        if self.ended_by is None:
            self.renewed_at = max(self.renewed_at, renewed_at)
            if seen_open_at != _PENDING:
                self.seen_open_at = seen_open_at if self.is_pending else max(self.seen_open_at, seen_open_at)
            if ended_by:
                self.ended_by = ended_by
            if ended_by or (self.renewed_at, self.seen_open_at) != before:
                self._announce()

    def end(self, reason: str) -> None:
        if not self.has_ended:
            self.ended_by = reason
        self.on_end()
        self._announce()

    def _after(self, renewed_at: float, seen_open_at: float) -> float:
        timing = self.timing
        return min(renewed_at + timing.ttl_s, seen_open_at + timing.head_trust_s) - timing.margin_s

    def _announce(self) -> None:
        for listener in self.listeners.copy():
            listener()


class OutlastingDeadline(HeartbeatDeadline):
    """Time does not end it, so the heartbeat goes on after an outage, and keeps watchers off until the holder can act.

    Those renewals move no deadline of the holder's: once this `has_lapsed`, only its writes may use them.
    """

    @property
    def has_ended(self) -> bool:
        self.has_lapsed = self.has_lapsed or self.left_s <= 0
        return self.ended_by is not None


class LeaseDeadline:
    """One lease's deadline, which is its heartbeat's until it is ended. Safe from any thread, except for `ended`."""

    def __init__(self, name: str, shared: HeartbeatDeadline, env: Environment) -> None:
        self._name, self._shared, self._env = name, shared, env
        self._loop = asyncio.get_running_loop()
        self._times = shared  # and from its end on, a copy
        self._ended = Signal()
        self.on_end: Callable[[], object] = lambda: None  # by `end`, and not by time
        self.ended_by: str | None = None
        self._listeners: list[Callable[[], object]] = []

    @property
    def at(self) -> float:
        return self._times.at

    @property
    def wall_at(self) -> float:
        return self._times.wall_at

    @property
    def left_s(self) -> float:
        return self._times.left_s

    @property
    def renewed_at(self) -> Moment:
        return self._times.renewed_at

    @property
    def has_ended(self) -> bool:
        if self.ended_by is None and self._shared.has_ended:
            self.ended_by = self.ended_by or self._shared.ended_by
        return self.ended_by is not None  # read last, since a break is noted before the shared deadline moves

    def check(self) -> None:
        if self.has_ended:
            raise lease_lost(self._name, str(self.ended_by))

    def end(self, reason: str) -> None:
        self.detach(str(self.ended_by) if self.has_ended else reason)
        self.on_end()

    def detach(self, reason: str) -> None:
        """End it, and follow the heartbeat no further."""
        self.ended_by, self._times = self.ended_by or reason, copy(self._times)
        for listener in self._listeners.copy():
            listener()
        self.wake()

    def wake(self) -> None:
        call_on(self._loop, self._ended.notify)

    async def ended(self) -> None:
        while not self.has_ended:
            # Timers do not count suspend, so none is trusted for long.
            await self._ended.wait(min(1.0, self.left_s))

    @contextmanager
    def listening(self, listener: Callable[[], object]) -> Iterator[None]:
        """Call `listener` on whichever thread moves or ends the deadline. It must neither block nor raise."""
        for listeners in self._listeners, self._shared.listeners:
            listeners.append(listener)
        try:
            yield
        finally:
            for listeners in self._listeners, self._shared.listeners:
                listeners.remove(listener)
