"""Hosts never talk to each other. They meet in the test store, under a prefix that is neither counted nor faulted."""

import itertools
import time
from collections.abc import Callable
from typing import Any, TypeVar

import zstandard
from msgspec import Struct, convert, msgpack

from bucketlog_lab.fleet.processes import FleetError
from bucketlog_lab.store import StoreControl, StoreError
from bucketlog_lab.store.control import Clock

T = TypeVar("T")

POLL_S = 0.1
MEETING_TIMEOUT_S = 3600.0  # another host may be seeding or restoring a large store
OUTAGE_S, OUTAGE_CALL_S = 900.0, 5.0
START_LEAD_S = 1.0  # for every member to hear the start time and go back to sleep
START_LEAD_TRIPS = 10  # of the furthest host, which hears in four


class Start(Struct):
    """What the hosts agree on."""

    at: float  # on the store's clock
    unix_time: float
    commit: int  # the run's own come after it


class Hosts:
    """This host's place among `count`, and the barrier and clock that they share.

    With `may_fail`, the store may be down for a while, and a host may die and come back into the same run.
    """

    def __init__(self, endpoint: str, prefix: str, index: int, count: int, *, may_fail: bool = False) -> None:
        self.index = index
        self.count = count
        self.clock = Clock(0.0, 0.0, 0.0)
        self._store = StoreControl(endpoint)
        self._prefix = prefix
        self._may_fail = may_fail
        self._exchanges = itertools.count(1)
        if may_fail:
            self._store.timeout_s = OUTAGE_CALL_S
        elif count > 1 and self._read(f"1/{index}"):
            raise FleetError("This run's name has been used on this store. Give every host a new --run.")

    @property
    def leads(self) -> bool:
        """Whether this host does what only one may: seeding, setting faults, reading the store's counts."""
        return self.index == 0

    def now(self) -> float:
        """The store's monotonic clock. Setting a host's date does not move it."""
        return time.monotonic() + self.clock.offset_s

    def sleep_until(self, moment: float) -> None:
        time.sleep(max(0.0, moment - self.now()))

    def measure_clock(self) -> None:
        """A lone host keeps its own clock, which has no error."""
        clock = self.patiently(self._store.clock)
        self.clock = clock if self.count > 1 else Clock(0.0, 0.0, clock.offset_s + clock.epoch_s)

    def drift_s(self) -> float:
        """Since the clock was measured. Two hosts' clocks may part by 3 ms a minute."""
        return abs(self.patiently(self._store.clock).offset_s - self.clock.offset_s) if self.count > 1 else 0.0

    def meet(self, name: str, value: Any, decide: Callable[[list[Any]], Any], patience_s: float | None = None) -> Any:
        """The barrier. Host 0 decides from every host's value, or from those that came within `patience_s`.

        The others read only the decision, so a far host leaves as soon among a hundred hosts as among two.
        """
        if self.count == 1:
            return decide([value])
        self._write(f"{name}/{self.index}", value)
        began = time.monotonic()
        while not (decision := self._read(f"{name}-decided")):
            waited_s = time.monotonic() - began
            arrived = self._arrivals(name) if self.leads else []
            if len(arrived) == self.count or (self.leads and patience_s is not None and waited_s > patience_s):
                values = [value for index in arrived for value in self._read(f"{name}/{index}")]
                self._write(f"{name}-decided", decide(values))
            elif reason := self._read("abandoned"):
                raise FleetError(reason[0])
            elif waited_s > MEETING_TIMEOUT_S:
                raise FleetError("A host did not arrive. Give every host the same --run and --hosts.")
            else:
                time.sleep(POLL_S)
        return decision[0]

    def have_met(self, name: str) -> bool:
        return self.count > 1 and bool(self._read(f"{name}-decided"))

    def exchange(self, value: Any = None) -> list[Any]:
        """Every host's value, in the hosts' order. Every host must call this at the same points of a run."""
        return list(self.meet(str(next(self._exchanges)), value, list))

    def agree_on_start(self, commit: int, delay_s: float, patience_s: float | None = None) -> Start:
        """A moment that comes at least `delay_s` after the furthest host has heard of it."""

        def decide(values: list[tuple[int, float]]) -> Start:
            commits, round_trips_s = zip(*values, strict=True)
            lead_s = delay_s + START_LEAD_S + START_LEAD_TRIPS * max(round_trips_s)
            return Start(self.now() + lead_s, time.time() + lead_s, max(commits))

        self.measure_clock()
        return convert(self.meet("start", (commit, 2 * self.clock.error_s), decide, patience_s), Start)

    def abandon(self, reason: str) -> None:
        """Release the hosts that would wait for this one, unless it may come back."""
        if self.count > 1 and not self._may_fail and not self._read("abandoned"):
            self._write("abandoned", f"Host {self.index} gave up: {reason}")

    def patiently(self, call: Callable[[], T]) -> T:
        """Make a call to the store, through any outage that the run allows."""
        give_up_at = time.monotonic() + (OUTAGE_S if self._may_fail else 0)
        while True:
            try:
                return call()
            except StoreError:
                if time.monotonic() >= give_up_at:
                    raise
            time.sleep(POLL_S)

    def _arrivals(self, name: str) -> list[int]:
        keys = self.patiently(lambda: self._store.list(f"{self._prefix}/{name}/"))
        return sorted(int(key.rpartition("/")[2]) for key in keys)

    def _read(self, name: str) -> list[Any]:
        """The value alone in a list, since it may be None, or an empty list."""
        body = self.patiently(lambda: self._store.read(f"{self._prefix}/{name}"))
        return [] if body is None else [msgpack.decode(zstandard.decompress(body))]

    def _write(self, name: str, value: Any) -> None:
        body = zstandard.compress(msgpack.encode(value))
        self.patiently(lambda: self._store.write(f"{self._prefix}/{name}", body))
