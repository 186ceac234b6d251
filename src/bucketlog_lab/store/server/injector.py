"""Decide which faults strike a request, and how long the profile makes it take."""

import asyncio
import math
import random
import time
from collections.abc import Container

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from bucketlog_lab.store.faults import Fault, bucket_in, key_in_bucket
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.server.links import Route, Wire
from bucketlog_lab.store.server.tallies import EXPRESS_LIMIT_SLOTS, LIMIT_SLOTS, LINK_SLOTS, Slot, Tallies
from bucketlog_lab.store.settings import EXPRESS_PROFILES, PROFILES, Profile, Settings, site_of

READS = ("GET", "HEAD", "LIST", "SESSION")


class Orders(Struct, frozen=True):
    """What the coordinator tells every worker."""

    settings: Settings
    faults: list[tuple[int, Fault]]  # each with the number of its slot


class Armed:
    def __init__(self, fault: Fault, slot: Slot, seed: str) -> None:
        self.fault = fault
        self.slot = slot
        self.seed = seed
        self.in_force = True
        self.holding: list[asyncio.Future[None]] = []
        self.occupied: dict[str, list[Request]] = {}  # by path: the PUTs that this fault is holding up
        self._methods = fault.methods()
        self._bucket = bucket_in(fault.prefix)
        self._prefix = key_in_bucket(fault.prefix)

    def aims_at(self, request: Request) -> bool:
        return (
            request.kind in self._methods
            and self.fault.client in (None, request.client)
            and self._bucket in (None, request.bucket)
            and (not self._prefix or any(subject.startswith(self._prefix) for subject in request.subjects))
        )

    def draw(self, request: Request) -> bool:
        """The fate of a fault's nth request depends on the seed and n, whichever worker serves it."""
        fault, slot = self.fault, self.slot
        ordinal = slot.seen.total()
        slot.seen.add()
        if ordinal < fault.skip or self.spent():
            return False
        if xxh3_64_intdigest(f"{self.seed} {ordinal}".encode()) >= fault.probability * 2**64:
            return False
        if fault.kind == "rate_limit" and slot.admit(fault.per_second, len(request.subjects)):
            return False
        slot.fired.add()
        return True

    def spent(self) -> bool:
        return self.fault.count is not None and self.slot.fired.total() >= self.fault.count

    async def hold(self) -> None:
        self.holding.append(released := asyncio.get_running_loop().create_future())
        await released

    def release(self) -> None:
        while self.holding:
            self.holding.pop(0).set_result(None)


class Injector:
    def __init__(self, tallies: Tallies, worker: int) -> None:
        self.settings = Settings()
        self.profile: Profile | None = None
        self.armed: dict[int, Armed] = {}
        self.routes: dict[str, Route] = {}  # by site
        self.busy_keys = tallies.busy_keys
        self._tallies = tallies
        self._worker = worker
        self._limits = [tallies.slot(number, worker) for number in LIMIT_SLOTS]
        self._express_limits = [tallies.slot(number, worker) for number in EXPRESS_LIMIT_SLOTS]
        self._latencies = random.Random(f"0 {worker}")

    def obey(self, orders: Orders) -> None:
        settings = orders.settings
        if settings.seed != self.settings.seed:
            self._latencies.seed(f"{settings.seed} {self._worker}")
        self.settings = settings
        self.profile = PROFILES[settings.profile] if settings.profile else None
        slots = (self._tallies.slot(number, self._worker) for number in LINK_SLOTS)
        self.routes = {
            site: Route(link.round_trip_s, Wire(next(slots), link.bytes_per_s), Wire(next(slots), link.bytes_per_s))
            for site, link in settings.links.items()
            if not link.is_real
        }
        before = self.armed
        self.armed = {
            number: before.get(number)
            or Armed(fault, self._tallies.slot(number, self._worker), f"{settings.seed} {position}")
            for position, (number, fault) in enumerate(orders.faults)
        }
        for armed in [armed for number, armed in before.items() if number not in self.armed]:
            armed.in_force = False
            armed.release()

    def now(self) -> float:
        return time.time() + self.settings.clock_offset_s

    def date(self) -> int:
        """S3 rounds its dates up, and so does a store with a profile. Other servers round down."""
        return math.ceil(self.now()) if self.settings.profile else int(self.now())

    def aimed_at(self, request: Request) -> list[Armed]:
        return [armed for armed in self.armed.values() if armed.aims_at(request)]

    def strike(self, candidates: list[Armed], kinds: Container[str], request: Request) -> Armed | None:
        """The first fault of these kinds to strike. Later ones do not see the request, so no count is wasted."""
        for armed in candidates:
            if armed.fault.kind not in kinds or not armed.in_force or armed.spent():
                continue
            if armed.fault.count is None and not armed.fault.skip:
                struck = armed.draw(request)
            else:
                with self._tallies.locked():
                    struck = armed.draw(request)
            if struck:
                return armed
        return None

    def profile_of(self, request: Request) -> Profile | None:
        name = self.settings.profile
        return EXPRESS_PROFILES[name] if name and request.is_express else self.profile

    def latency_s(self, profile: Profile, request: Request) -> float:
        if request.kind in ("LIST", "SESSION"):
            latency = profile.listing
        elif request.kind in READS:
            latency = profile.read
        else:
            latency = (request.is_conditional_put() and profile.conditional_write) or profile.write
        return self._latencies.lognormvariate(*latency.lognormal())

    def admit(self, profile: Profile, request: Request) -> bool:
        reads, writes = self._express_limits if request.is_express else self._limits
        if request.kind in READS:
            weights = self.settings.read_weights
            weight = weights.get(request.client, weights.get(site_of(request.client), 1)) if weights else 1
            return reads.admit(profile.reads_per_s, weight)
        return writes.admit(profile.writes_per_s, len(request.subjects))
