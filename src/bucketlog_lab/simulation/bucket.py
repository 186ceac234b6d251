"""An in-memory bucket on virtual time, with a handle for each client."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from copy import copy
from dataclasses import dataclass
from hashlib import md5
from pathlib import Path
from random import Random
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from bucketlog.bucket.interface import (
    CREATE,
    DIRECTORY,
    GENERAL_PURPOSE,
    WHATEVER,
    WITHHELD,
    Deleted,
    Fetched,
    Hint,
    Listed,
    MaySend,
    NotModified,
    Page,
    Stored,
    Traffic,
    Unknown,
    Version,
)
from bucketlog.bucket.traits import Traits, TraitSource
from bucketlog_lab.simulation.environment import EPOCH_S
from bucketlog_lab.simulation.loop import running_loop, true_time
from bucketlog_lab.simulation.request_faults import FALSE_REPORTS, REFUSALS, Fault

T = TypeVar("T")

EXPRESS_URL = "s3://virtual--lab1-az1--x-s3/mirror"
EXPRESS = "express:"  # comes before a directory bucket's keys, for faults and in `requests`

_S3_LATENCY_S = {"GET": (0.025, 0.09), "PUT": (0.06, 0.16), "LIST": (0.06, 0.18), "DELETE": (0.06, 0.16)}  # p50, p99
_S3_PER_SECOND = {"read": 5500.0, "write": 3500.0}
_S3_BYTES_PER_SECOND = 80e6
# A directory bucket's limits are documented, and its latencies are assumed.
_EXPRESS_LATENCY_S = {"GET": (0.004, 0.012), "PUT": (0.016, 0.037), "LIST": (0.015, 0.05), "DELETE": (0.008, 0.02)}
_EXPRESS_PER_SECOND = {"read": 200_000.0, "write": 100_000.0}
_P99_SIGMAS = 2.326
_PRECONDITION_FAILED = FALSE_REPORTS["resent"]
_TIMED_OUT = Unknown(Hint.FAILED, "no answer in time", is_timeout=True)
_HTML = b"<html><body>Please sign in to the network.</body></html>"


class StoredObject(NamedTuple):
    body: bytes
    etag: str
    modified: float


class Request(NamedTuple):
    time: float
    client: str
    method: str
    key: str
    fault: str


@dataclass(eq=False)
class Downlink:
    """A narrow link from the bucket, which bodies cross one after another. None times out, since its bytes move."""

    bytes_per_s: float
    carried_bytes: int = 0
    _free_at: float = 0.0

    async def carry(self, size: int, traffic: Traffic) -> None:
        self.carried_bytes += size
        self._free_at = done_at = max(self._free_at, true_time()) + size / self.bytes_per_s
        while done_at - true_time() > 1:
            await asyncio.sleep(1)
            traffic.moved_bytes += 1
        await asyncio.sleep(done_at - true_time())


class VirtualBucket:
    def __init__(
        self,
        seed: int = 0,
        *,
        profile: str | None = None,
        latency_s: float = 0.01,
        url: str = "s3://virtual/store",
        endpoint: str = "virtual",
    ) -> None:
        """A request takes 0.5 to 1.5 times `latency_s`, unless the profile is "s3". An empty endpoint is Amazon's."""
        self.url = url
        self.endpoint = endpoint
        self.places = {(self.endpoint, url): self}  # by endpoint and URL, with every other that `place` has made
        self.profile = profile
        self.latency_s = latency_s
        self.has_scatter = True  # without it, each request takes its profile's median
        self.distances_s: dict[str, float] = {}  # by machine: added to each of its round trips
        self.downlinks: dict[str, Downlink] = {}  # by machine
        self.page_keys = 1000
        self.denies_missing = False  # as S3 does under a narrow policy
        self.refuses_missing_swap_as_raced = False  # with a 412, as SeaweedFS does
        self.is_like_minio = False  # it ignores `If-Match` for a missing key, and is not trusted as S3 is
        self.is_behind_proxy = False  # which hides its name, so readers there wait for spares too
        self.has_md5_etags = True  # under KMS they are not
        self.has_checksums = True  # besides the ETags, as S3 has
        self.is_versioned = False
        self.is_directory = False  # of S3 Express, by its name: it is quick, with random ETags and unsorted listings
        self.replaced: dict[str, list[StoredObject]] = {}  # by key, oldest first, while it is versioned
        self.clock_error_s = 0.0
        self.objects: dict[str, StoredObject] = {}  # copy it, and put the copy back to roll the bucket back
        self.faults: list[Fault] = []
        self.requests: list[Request] = []
        self.bytes: Counter[str] = Counter()  # by method
        self.on_request: Callable[[str, str, str], None] | None = (
            None  # client, method and key, in the sender's process
        )
        self.on_fault: Callable[[str, Fault], None] | None = None  # the client whose request it strikes
        self.on_write: Callable[[str, bytes], None] | None = None
        self.on_delete: Callable[[str], None] | None = None
        self.may_write: Callable[[str, str], bool] | None = None  # client and key, as a PUT arrives
        self.random = Random(f"bucket {seed}")
        self._busy_until = {"read": 0.0, "write": 0.0}

    def client(self, name: str = "client") -> "BucketClient":
        return BucketClient(self, name)

    def place(self, url: str, endpoint: str | None = None) -> "VirtualBucket":
        """Another prefix, empty at first. It has its own objects and hooks, and shares all else, faults included."""
        address = self.endpoint if endpoint is None else endpoint, url
        if address not in self.places:
            place = self.places[address] = copy(self)
            (place.endpoint, place.url), place.objects, place.replaced = address, {}, {}
            place.on_write = place.on_delete = place.may_write = None
            place.is_directory = url.split("/")[2].endswith("--x-s3")
            if place.is_directory:
                place._busy_until, place.is_like_minio = dict.fromkeys(self._busy_until, 0.0), False
                place.is_versioned = place.denies_missing = False
        return self.places[address]

    def inject(self, kind: str, method: str | None = None, prefix: str = "", **aim: Any) -> Fault:
        """Add a `Fault`. The first that strikes a request is the only one."""
        self.faults.append(fault := Fault(kind, method, prefix, **aim))
        return fault

    def heal(self, *faults: Fault) -> None:
        """Remove these faults, or all, and release what they hold."""
        for fault in faults or tuple(self.faults):
            if fault in self.faults:
                self.faults.remove(fault)
            fault.release()

    def count(self, method: str | None = None, prefix: str = "", client: str | None = None) -> int:
        return sum(
            method in (None, sent.method) and client in (None, sent.client) and sent.key.startswith(prefix)
            for sent in self.requests
        )

    def time(self) -> float:
        return EPOCH_S + true_time() + self.clock_error_s

    # Raw access: instant, uncounted and free of faults.

    def read(self, key: str) -> bytes | None:
        return self.objects[key].body if key in self.objects else None

    def write(self, key: str, body: bytes) -> None:
        modified = float(int(self.time()))
        etag = md5(body if self.has_md5_etags else b"encrypted" + body).hexdigest()
        etag = self.random.randbytes(16).hex() if self.is_directory else etag
        self._keep_version(key)
        self.objects[key] = StoredObject(body, f'"{etag}"', modified)
        if self.on_write is not None:
            self.on_write(key, body)

    def delete(self, key: str) -> None:
        self._keep_version(key)
        if self.objects.pop(key, None) and self.on_delete is not None:
            self.on_delete(key)

    def _keep_version(self, key: str) -> None:
        if self.is_versioned and key in self.objects:
            self.replaced.setdefault(key, []).append(self.objects[key])

    def keys(self, prefix: str = "") -> list[str]:
        return sorted(key for key in self.objects if key.startswith(prefix))

    # The way of one request.

    def fault_for(self, client: str, method: str, key: str) -> Fault | None:
        for fault in self.faults:
            if fault.aims_at(client, method, key):
                if fault.skip:
                    fault.skip -= 1
                elif fault.probability >= 1 or self.random.random() < fault.probability:
                    fault.strike()
                    if self.on_fault is not None:
                        self.on_fault(client, fault)
                    return fault
        return None

    def round_trip_s(self, method: str) -> float:
        if self.profile != "s3":
            return self.latency_s * (0.5 + self.random.random())
        median_s, p99_s = (_EXPRESS_LATENCY_S if self.is_directory else _S3_LATENCY_S)[method]
        return median_s * math.exp(self.has_scatter * self.random.gauss(0, math.log(p99_s / median_s) / _P99_SIGMAS))

    def transfer_s(self, method: str, size: int) -> float:
        self.bytes[method] += size
        return size / _S3_BYTES_PER_SECOND if self.profile == "s3" else 0.0

    def admits(self, request: Request, cost: int) -> bool:
        """A token bucket that holds one second's requests."""
        if self.profile != "s3":
            return True
        kind, now = "read" if request.method in ("GET", "LIST") else "write", true_time()
        per_second = (_EXPRESS_PER_SECOND if self.is_directory else _S3_PER_SECOND)[kind]
        busy_until = max(self._busy_until[kind], now) + cost / per_second
        if busy_until > now + 1:
            return False
        self._busy_until[kind] = busy_until
        return True


class _NoTraits(TraitSource):
    """A virtual PUT has no headers, so there is nothing to read or to note."""

    def note_in(self, folder: Path) -> None:
        pass

    async def refresh(self, timeout_s: float) -> Traits:
        return Traits()


class BucketClient:
    """Implements `Bucket`. A request that has been sent goes on without its sender."""

    is_portable = False
    keys_and_settings = None

    def __init__(self, bucket: VirtualBucket, name: str) -> None:
        self.url, self.endpoint = bucket.url, bucket.endpoint
        self.name = name
        self.server = "envoy" if bucket.is_behind_proxy else "MinIO" if bucket.is_like_minio else "AmazonS3"
        self.capabilities = DIRECTORY if bucket.is_directory else GENERAL_PURPOSE
        self.traffic = Traffic()
        self.traits: TraitSource = _NoTraits(self)
        self._bucket = bucket
        self._clock_offset_s: float | None = None

    def has_current_keys(self, printed: bytes = b"") -> bool:
        return True

    def needing_keys_within(self, seconds: float) -> AbstractContextManager[None]:
        return nullcontext()

    def address(self) -> str:
        return f"{self._bucket.endpoint} {self.url}"

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> "BucketClient":
        return self._bucket.place(url, endpoint).client(self.name)

    def twin(self) -> "BucketClient":
        return self.at(self.url)

    async def get(
        self,
        key: str,
        *,
        timeout_s: float,
        unless_etag: str | None = None,
        start: int = 0,
        length: int | None = None,
        last: int = 0,
    ) -> Fetched | NotModified | Unknown:
        def effect(fault: str) -> Fetched | NotModified | Unknown:
            if fault == "html_200":
                return Fetched(_HTML, '"html"', len(_HTML))
            if (found := self._bucket.objects.get(key)) is None:
                return REFUSALS["denied" if self._bucket.denies_missing else "missing"]
            if found.etag == unless_etag:
                return NotModified()
            size = len(found.body)
            if start >= size and (start or length is not None):
                return Unknown(Hint.FAILED, "416 InvalidRange", 416, "InvalidRange")
            body = found.body[-last:] if last else found.body[start : None if length is None else start + length]
            if body and fault in ("corrupt_body", "stuck_bit", "short_body"):
                at = len(body) // 2 if fault == "stuck_bit" else self._bucket.random.randrange(len(body))
                if fault == "short_body":
                    return Fetched(body[:at], found.etag, start + at)
                body = body[:at] + bytes([body[at] ^ 1 << at % 8]) + body[at + 1 :]
            return Fetched(body, found.etag, size, modified=found.modified)

        reply = await self._send("GET", key, timeout_s, effect)
        if isinstance(reply, Fetched) and (link := self._bucket.downlinks.get(self.name.partition(".")[0])):
            await link.carry(len(reply.body), self.traffic)
        return reply

    async def old_versions(self, key: str, *, timeout_s: float, after: str = "") -> Sequence[Version] | Unknown:
        def effect(fault: str) -> Sequence[Version]:
            older = self._bucket.replaced.get(key, [])[: int(after) if after else None]
            return [Version(str(id), each.etag) for id, each in enumerate(older)][::-1][: self._bucket.page_keys]

        return await self._send("LIST", f"{key}?versions", timeout_s, effect)

    async def get_version(self, key: str, id: str, *, timeout_s: float) -> Fetched | Unknown:
        def effect(fault: str) -> Fetched:
            found = self._bucket.replaced[key][int(id)]
            body = {"html_200": _HTML, "corrupt_body": found.body[::-1], "short_body": found.body[:-1]}
            return Fetched(body.get(fault, found.body), found.etag, len(found.body))

        return await self._send("GET", f"{key}?versionId={id}", timeout_s, effect)

    async def vouches_for(self, key: str, body: bytes, *, timeout_s: float, version: Version | None = None) -> bool:
        def effect(fault: str) -> bool:
            return body == (self._bucket.replaced[key][int(version.id)].body if version else self._bucket.read(key))

        is_same = await self._send("GET", key, timeout_s, effect)
        return is_same is True and self._bucket.has_checksums

    async def put(
        self, key: str, body: bytes, *, replaces: str, timeout_s: float, may_send: MaySend | None = None
    ) -> Stored | Unknown:
        def effect(fault: str) -> Stored | Unknown:
            if self._bucket.may_write is not None and not self._bucket.may_write(self.name, key):
                return REFUSALS["denied"]
            found = self._bucket.objects.get(key)
            if replaces == CREATE:
                if found is not None and fault != "ignore_if_none_match":
                    return _PRECONDITION_FAILED
            elif replaces != WHATEVER and fault != "ignore_if_match":
                if found is None and not self._bucket.is_like_minio:
                    return _PRECONDITION_FAILED if self._bucket.refuses_missing_swap_as_raced else REFUSALS["missing"]
                if found and found.etag != replaces:
                    return _PRECONDITION_FAILED
            self._bucket.write(key, bytes(body))
            return Stored(self._bucket.objects[key].etag)

        if may_send and not may_send():
            return WITHHELD
        return await self._send("PUT", key, timeout_s, effect, size=len(body))

    async def list(
        self, prefix: str, *, timeout_s: float, after: str = "", token: str | None = None, names: int = 0
    ) -> Page | Unknown:
        def effect(fault: str) -> Page | Unknown:
            bucket, first_after = self._bucket, after if token is None else token.removeprefix(">")
            if bucket.is_directory and (after or not (prefix or "/").endswith("/")):
                return Unknown(Hint.FAILED, "400 InvalidRequest", 400, "InvalidRequest")
            order: Callable[[str], str] = _scattered if bucket.is_directory else str
            keys = sorted((key for key in bucket.keys(prefix) if order(key) > order(first_after)), key=order)
            if fault == "empty_page":
                return Page([], f">{first_after}")
            shown = keys[: min(bucket.page_keys, names or bucket.page_keys)]
            if fault == "short_page" and shown:
                shown = shown[: bucket.random.randint(1, len(shown))]
            if fault == "false_end" and shown:
                keys = shown = shown[: bucket.random.randrange(len(shown))]
            found = [(key, bucket.objects[key]) for key in shown]
            entries = [Listed(key, each.etag, len(each.body), each.modified) for key, each in found]
            if fault == "garbled_key" and entries:
                key = entries[which := bucket.random.randrange(len(entries))].key
                if (at := bucket.random.randrange(len(key))) < len(prefix):
                    return Unknown(Hint.FAILED, "an entry is outside the prefix", 200)
                entries[which] = replace(entries[which], key=key[:at] + chr(ord(key[at]) ^ 1) + key[at + 1 :])
            return Page(entries, f">{shown[-1]}" if len(shown) < len(keys) else None)

        return await self._send("LIST", prefix, timeout_s, effect)

    async def delete(self, keys: Sequence[str], *, timeout_s: float) -> Deleted | Unknown:
        doomed = tuple(keys)
        if len(doomed) > 1000:
            return Unknown(Hint.FAILED, "400 MalformedXML", 400, "MalformedXML")

        def effect(fault: str) -> Deleted:
            for key in doomed:
                self._bucket.delete(key)
            return Deleted()

        return await self._send("DELETE", doomed[0] if doomed else "", timeout_s, effect, cost=len(doomed))

    async def lifecycle_threat(self, *, timeout_s: float) -> str:
        return ""

    def time(self) -> float | None:
        return None if self._clock_offset_s is None else self._clock_offset_s + true_time()

    async def close(self) -> None:
        pass

    async def _send(
        self, method: str, key: str, timeout_s: float, effect: Callable[[str], T], size: int = 0, cost: int = 1
    ) -> T | Unknown:
        bucket, loop = self._bucket, running_loop()
        key = EXPRESS + key if bucket.is_directory else key
        if bucket.on_request is not None:
            bucket.on_request(self.name, method, key)
        fault = bucket.fault_for(self.name, method, key)
        kind, extra_s = (fault.kind, fault.seconds) if fault else ("", 0.0)
        bucket.requests.append(request := Request(loop.true_time, self.name, method, key, kind))
        one_way_s = (bucket.round_trip_s(method) + bucket.distances_s.get(self.name.partition(".")[0], 0.0)) / 2
        future: asyncio.Future[T | Unknown] = loop.create_future()

        def deliver(reply: T | Unknown) -> None:
            if not future.done():
                if not isinstance(reply, Unknown) or reply.status:
                    self._clock_offset_s = EPOCH_S + bucket.clock_error_s + (extra_s if kind == "wrong_date" else 0.0)
                future.set_result(reply)

        def arrive() -> None:
            reply: T | Unknown
            if kind in REFUSALS:
                reply = REFUSALS[kind]
            elif kind == "html_200" and method != "GET":
                reply = Unknown(Hint.FAILED, "200 that is not from S3", 200)
            elif not bucket.admits(request, cost):
                reply = REFUSALS["slow_down"]
            else:
                reply = effect(kind)
            if kind in FALSE_REPORTS and (kind != "resent" or method == "PUT"):
                reply = FALSE_REPORTS[kind]
            back_s = one_way_s + (extra_s if kind in ("slow_reply", "drip_body") else 0.0)
            if fault and len(reply.body if isinstance(reply, Fetched) else b"") <= fault.spared_bytes:
                back_s = one_way_s
            if isinstance(reply, Fetched):
                back_s += bucket.transfer_s(method, len(reply.body))
            elif isinstance(reply, Page) and bucket.profile == "s3":
                back_s += 1e-4 * len(reply.entries)
            if fault and kind == "hold_reply":
                fault.hold(lambda: deliver(reply))
            elif kind != "hang_reply":
                loop.call_outside(back_s, deliver, reply)

        there_s = one_way_s + bucket.transfer_s(method, size)
        if fault and kind == "hold":
            fault.hold(arrive)
        elif kind != "hang":
            loop.call_outside(there_s + (extra_s if kind in ("latency", "late_write") else 0.0), arrive)
        if kind == "late_write":
            loop.call_outside(one_way_s, deliver, REFUSALS["outage"])
        timer = loop.call_later(timeout_s + (extra_s if kind == "drip_body" else 0.0), deliver, _TIMED_OUT)
        dripping = asyncio.create_task(self._drip()) if kind == "drip_body" else None
        try:
            return await future
        finally:
            timer.cancel()
            if dripping:
                dripping.cancel()

    async def _drip(self) -> None:
        await asyncio.sleep(1)
        self.traffic.under_way += 1
        try:
            while True:
                self.traffic.moved_bytes += 1
                await asyncio.sleep(0.5)
        finally:
            self.traffic.under_way -= 1
            self.traffic.ended += 1


def _scattered(key: str) -> str:
    return key and md5(key.encode()).hexdigest()
